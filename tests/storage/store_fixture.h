#pragma once

#include <gtest/gtest.h>

#include <future>

#include "storage/schema/tables.h"
#include "storage/support/memory_disk.h"

namespace rangefs {

/// The value, or an exception with the error's message, which fails the test.
template <typename T>
T unwrap(IoResult<T> result) {
  if (!result) throw std::runtime_error{result.error().message};
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T, typename Error>
std::optional<Error> get_error(const tl::expected<T, Error>& result) {
  return result ? std::nullopt : std::optional{result.error()};
}

template <typename T>
std::optional<IoErrorKind> get_error_kind(const IoResult<T>& result) {
  return result ? std::nullopt : std::optional{result.error().kind};
}

inline FileId create_file(Store& store, std::string_view name, FileType type = FileType::kRegular,
                          FileId directory_id = kRootFileId) {
  return store.create_file(directory_id, name, {.type = type, .metadata = {.mode = 0700}})
      .value()
      .metadata.file_id;
}

/// Blocks until a store with threads calls the callback that `start` passes to it.
template <typename Start>
void wait_for_callback(const Start& start) {
  const auto promise = std::make_shared<std::promise<void>>();
  auto future = promise->get_future();
  start([promise](auto...) { promise->set_value(); });
  future.get();
}

inline void wait_until_durable(Store& store) {
  wait_for_callback(
      [&](auto callback) { store.call_when_durable(store.get_last_position(), callback); });
}

/// Writes to a store with threads, waiting while its buffer is full.
inline LogPosition write_blocking(Store& store, FileId file_id, uint64_t offset,
                                  std::string_view data) {
  for (WriteTicket ticket = kNoWriteTicket;;) {
    const auto position = store.write_file(file_id, offset, data, nullptr, nullptr, ticket);
    if (get_error(position) != StoreError::kWouldBlock) return position.value();
    wait_for_callback([&](auto callback) { store.queue_write(ticket, data.size(), callback); });
  }
}

/// Without threads, the range must be cached.
inline std::string read_range(Store& store, FileId file_id, uint64_t offset, size_t length) {
  std::string data(length, '?');
  while (true) {
    const auto outcome = store.read_file(file_id, offset, data);
    if (get_error(outcome) != StoreError::kWouldBlock) {
      return data.substr(0, outcome.value().byte_count);
    }
    bool has_failed = false;
    wait_for_callback([&](auto callback) {
      store.prefetch_range(file_id, offset, length, [&, callback](bool has_load_failed) {
        has_failed = has_load_failed;
        callback();
      });
    });
    if (has_failed) throw std::runtime_error{"the range is unreadable"};
  }
}

inline std::string read_all(Store& store, FileId file_id) {
  return read_range(store, file_id, 0, store.get_metadata(file_id).value().size);
}

/// A store without threads on a MemoryDisk.
class SteppedStoreTest : public testing::Test {
 protected:
  SteppedStoreTest() {
    options_.on_failure = [this](const IoError& error) { failures_.push_back(error); };
    store_ = unwrap(LogStore::open(disk_, options_));
  }

  void restart_after_power_loss(uint64_t seed = 1) {
    store_.reset();
    disk_->crash(seed);
    store_ = unwrap(LogStore::open(disk_, options_));
  }

  void commit_log() {
    while (store_->run_task(StoreTask::kWriteLog)) store_->run_task(StoreTask::kSyncLog);
  }

  std::shared_ptr<MemoryDisk> disk_ = std::make_shared<MemoryDisk>();
  StoreOptions options_ = make_stepped_options();
  std::vector<IoError> failures_;
  std::unique_ptr<LogStore> store_;
};

}  // namespace rangefs
