#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "storage/store_types.h"

namespace rangefs {

class Connection;

/// Runs the retries of the changes that the store has admitted, as tasks of their connections.
/// Those of one file run one at a time, in their order of admission. Thread-safe.
class WriteRetryQueue : public std::enable_shared_from_this<WriteRetryQueue> {
 public:
  /// A busy event loop runs a new task only in its next iteration. This many take a few ms.
  static constexpr size_t kMaxRetriesPerTask = 128;

  /// `retry` must keep `connection` alive. No mutex may be held.
  void add_retry(FileId file_id, Connection& connection, std::function<void()> retry);

 private:
  struct Entry {
    Connection* connection = nullptr;
    std::function<void()> retry;
  };

  void schedule_retry(FileId file_id, const Entry& entry);
  void run_later_retries(FileId file_id);

  std::mutex mutex_;
  /// For each file with a scheduled retry, the later ones.
  absl::flat_hash_map<FileId, std::list<Entry>> later_entries_;
};

}  // namespace rangefs
