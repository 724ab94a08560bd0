#pragma once

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "rangefs/client.h"

namespace rangefs {

/// Clients that create files, append to them with stable writes and then extend them, while the
/// server crashes. Nothing is written twice, so a lost acknowledged change stays visible.
class AppendLoad {
 public:
  /// Starts the writers in a new directory of the export. Throws if the server is unreachable.
  AppendLoad(const std::string& address, const std::string& directory, size_t writer_count);
  ~AppendLoad();

  /// The number of acknowledged creations, writes and size changes.
  [[nodiscard]] uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  /// Stops the writers, reads everything back through new clients, and describes each failed call
  /// and each acknowledged change that is missing. The server must be running.
  std::vector<std::string> stop_and_verify();

 private:
  struct Writer {
    std::string path_prefix;
    std::unique_ptr<client::Client> client;
    std::vector<uint64_t> written_sizes;  ///< Of each created file.
    std::vector<std::string> problems;
    std::thread thread;
  };

  client::Result<void> write_file(Writer& writer);
  void verify_files(Writer& writer) const;

  const client::ClientOptions options_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> acknowledged_count_ = 0;
  std::vector<Writer> writers_;
};

}  // namespace rangefs
