#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "state/model/file_state.h"

namespace rangefs {

class FileTable;

/// Holds the mutex of one FileState. On destruction, removes the state if it is idle.
class LockedFile {
 public:
  LockedFile() = default;
  LockedFile(FileTable& table, std::shared_ptr<FileState> file)
      : table_(&table), file_(std::move(file)) {}
  LockedFile(LockedFile&&) noexcept = default;
  LockedFile& operator=(LockedFile&&) = delete;
  ~LockedFile();

  explicit operator bool() const { return file_ != nullptr; }
  FileState& operator*() const { return *file_; }
  FileState* operator->() const { return file_.get(); }

 private:
  FileTable* table_ = nullptr;
  std::shared_ptr<FileState> file_;
};

/// The FileState of every file that has one. Thread-safe.
class FileTable {
 public:
  explicit FileTable(RecoveryStore& store) : store_(store) {}

  /// Creates the state if there is none.
  LockedFile lock_file(FileId file_id) { return find_and_lock(file_id, true); }
  LockedFile lock_file_if_present(FileId file_id) { return find_and_lock(file_id, false); }
  /// Adds a grace reference to a file that has no state, and gives it none until it is looked up.
  /// Returns whether that is its first reference.
  bool defer_grace_reference(FileId file_id, const ReclaimBounds& bounds);
  /// Locks each file in turn, except those with only deferred references.
  void visit_files(const std::function<void(FileState&)>& visit);
  /// Likewise, but only the files that have waits or lock waiters.
  void visit_files_with_waits(const std::function<void(FileState&)>& visit);

 private:
  friend class LockedFile;
  /// The fields of FileState with the same names.
  struct DeferredGrace {
    size_t grace_count = 0;
    std::vector<ReclaimBounds> grace_bounds;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    boost::unordered_flat_map<FileId, std::shared_ptr<FileState>> files;
    boost::container::small_vector<FileId, 2> file_ids_with_waits;
    boost::unordered_flat_map<FileId, DeferredGrace> deferred_files;
  };

  LockedFile find_and_lock(FileId file_id, bool may_create);
  void remove_file(FileState& file);
  void update_wait_listing(FileState& file);
  void update_quota_exemption(FileState& orphan);
  Shard& get_shard(FileId file_id) { return shards_[file_id % shards_.size()]; }

  RecoveryStore& store_;
  std::array<Shard, 509> shards_;
};

}  // namespace rangefs
