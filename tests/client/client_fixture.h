#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <mutex>

#include "rangefs/client.h"
#include "support/server_process.h"
#include "support/wait.h"

namespace rangefs::client {

inline constexpr uint64_t kRecordSize = 4096;

inline Range get_record(uint64_t index) { return {index * kRecordSize, kRecordSize}; }

inline LockRequest make_try_lock(Range range, LockType type = LockType::kExclusive,
                                 uint64_t owner_id = 0) {
  return {range, type, {owner_id}, kNoWait};
}

/// Returns the value, or fails the test with the error.
template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error{format_error(result.error())};
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional{result.error().code};
}

/// Returns 0 for success.
template <typename T>
int get_result_errno(const Result<T>& result) {
  return result ? 0 : get_errno(result.error());
}

inline Result<void> write_text(const File& file, uint64_t offset, std::string_view text,
                               Stability stability = Stability::kStable) {
  return file.write(offset, std::as_bytes(std::span{text}), stability);
}

inline std::string read_text(const File& file, uint64_t offset, size_t size) {
  std::string text(size, '?');
  text.resize(get_value(file.read(offset, std::as_writable_bytes(std::span{text}))));
  return text;
}

/// The result of an asynchronous call.
template <typename T>
class PendingResult {
 public:
  Callback<T> make_callback() {
    return [promise = promise_](Result<T> result) { promise->set_value(std::move(result)); };
  }
  [[nodiscard]] bool is_ready() const {
    return future_.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
  }
  Result<T> wait_for_result() {
    if (future_.wait_for(kTestTimeout) != std::future_status::ready) {
      throw std::runtime_error{"the callback did not run"};
    }
    return future_.get();
  }

 private:
  std::shared_ptr<std::promise<Result<T>>> promise_ = std::make_shared<std::promise<Result<T>>>();
  std::future<Result<T>> future_ = promise_->get_future();
};

class EventLog {
 public:
  std::function<void(const Event&)> make_handler() {
    return [this](const Event& event) {
      const std::lock_guard lock{mutex_};
      types_.push_back(event.type);
    };
  }
  [[nodiscard]] std::vector<EventType> get_types() {
    const std::lock_guard lock{mutex_};
    return types_;
  }
  [[nodiscard]] bool wait_for_event(EventType type) {
    return wait_until([&] {
      const std::vector<EventType> types = get_types();
      return std::find(types.begin(), types.end(), type) != types.end();
    });
  }

 private:
  std::mutex mutex_;
  std::vector<EventType> types_;
};

/// A real server, and clients of it.
class ClientFixture : public testing::Test {
 protected:
  explicit ClientFixture(ServerProcessOptions options = {}) : server_(std::move(options)) {}

  Client& connect_client(ClientOptions options = {}) {
    if (options.addresses.empty()) options.addresses = {server_.get_address()};
    options.connect_timeout = kTestTimeout;
    return *clients_.emplace_back(get_value(Client::connect(std::move(options))));
  }
  static File open_file(Client& client, std::string_view path = "ledger") {
    return get_value(client.open(path, {.creation = Creation::kCreateIfMissing, .mode = 0644}));
  }
  /// Opens the file in a new client that takes every lock at the server.
  File open_undelegated(std::string_view path = "ledger") {
    return open_file(connect_client({.use_delegations = false}), path);
  }
  /// The same, and makes the file's holder return all of it.
  File open_and_recall(std::string_view path = "ledger") {
    File file = open_undelegated(path);
    get_value(file.test_lock({}));
    return file;
  }

  ServerProcess server_;
  EventLog events_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace rangefs::client
