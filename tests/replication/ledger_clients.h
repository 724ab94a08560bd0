#pragma once

// Applications for the tests of a group. Failures of the library throw std::runtime_error.

#include <atomic>
#include <future>
#include <list>

#include "rangefs/client.h"

namespace rangefs {

template <typename T>
T get_value(client::Result<T> result) {
  if (!result) throw std::runtime_error(format_error(result.error()));
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

constexpr client::Range get_record_range(uint64_t index) { return {index * 4096, 4096}; }

std::unique_ptr<client::Client> connect_client(const std::vector<std::string>& addresses);
/// Returns once the server has committed everything so far. A crash just after a client has ended
/// can otherwise lose that fact, and then the client's files stay in grace for a lease.
void wait_for_commit(const std::vector<std::string>& addresses);
/// Creates the file if it is missing.
client::File open_ledger(client::Client& client, const std::string& name,
                         bool want_delegation = true);
uint64_t read_counter(const client::File& file, uint64_t record_index = 0);
void write_counter(const client::File& file, uint64_t value, uint64_t record_index = 0);

/// Three clients that increment one counter under a lock, with stable writes.
class CounterWorkload {
 public:
  explicit CounterWorkload(const std::vector<std::string>& addresses);
  ~CounterWorkload();

  /// Waits until each client has completed `count` more increments.
  void wait_for_increments(uint64_t count = 20);
  /// Stops the clients, and expects the counter to equal the number of increments.
  void stop_and_verify();

 private:
  struct Worker {
    std::unique_ptr<client::Client> client;
    client::File file;
    std::atomic<uint64_t> increment_count = 0;
    std::future<void> result;
  };

  std::vector<std::string> addresses_;
  std::atomic<bool> is_stopping_ = false;
  std::list<Worker> workers_;
};

}  // namespace rangefs
