#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "storage/store_types.h"

namespace rangefs {

class Connection;

/// Runs the retries of the changes that the store has admitted, each as a task of its connection.
/// Those of one file run one at a time, in their order of admission. Thread-safe.
class WriteRetryQueue : public std::enable_shared_from_this<WriteRetryQueue> {
 public:
  /// `retry` must keep `connection` alive. No mutex may be held.
  void add_retry(FileId file_id, Connection& connection, std::function<void()> retry);

 private:
  struct Entry {
    Connection* connection = nullptr;
    std::function<void()> retry;
  };

  void schedule_retry(FileId file_id, const Entry& entry);
  void schedule_next_retry(FileId file_id);

  std::mutex mutex_;
  /// For each file with a scheduled retry, the later ones.
  absl::flat_hash_map<FileId, std::list<Entry>> later_entries_;
};

}  // namespace rangefs
