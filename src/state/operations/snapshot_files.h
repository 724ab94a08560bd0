#pragma once

// The files below `.snapshot`: how they are read, and who may read them.

#include "state/model/compound.h"
#include "storage/snapshot_browser.h"

namespace rangefs {

struct PathStep {
  std::string name;  ///< Empty for the root.
  FileMetadata metadata;
};

struct SnapshotFile {
  SnapshotLocation location;
  /// From the snapshot's root to the file. For `.snapshot` itself, the current path of its anchor.
  std::vector<PathStep> path;
  uint64_t cookie = 0;  ///< With `name`, its entry, if it was found in a directory.
  std::string name;

  [[nodiscard]] const FileMetadata& get_metadata() const { return path.back().metadata; }
};

/// The input and the results of a read. Only the task uses it until `is_complete`.
struct SnapshotRead {
  SnapshotFile file;
  /// Null for `.snapshot` itself. Both are valid only during the task.
  SnapshotTree* tree = nullptr;
  SnapshotBrowser* browser = nullptr;

  std::vector<SnapshotFile> children;
  std::string data;
  uint64_t offset = 0;
  ExtendedAttributes extended_attributes;

  StoreResult<void> path_result;
  StoreResult<void> task_result;
  std::atomic<bool> is_complete = false;

  /// Appends the entry `name` of `file` to `children`.
  StoreResult<void> find_child(std::string_view name);
  /// Appends up to `max_count` entries of `file` that follow `cookie`.
  StoreResult<void> list_children(uint64_t cookie, size_t max_count);
};

/// Runs on a store thread, so it must own what it captures.
using SnapshotTask = std::function<StoreResult<void>(SnapshotRead&)>;

/// Finds the current file and runs `task`, if there is one, on it. That takes a store thread, so
/// the first call returns kSuspended. Fails unless `check_snapshot_access` passes with `required`.
/// The result is valid until the operation ends, and an operation has only one read.
NfsResult<const SnapshotRead*> read_snapshot_file(Compound& compound, AccessMask required,
                                                  SnapshotTask task = {});

/// Whether the caller may reach the file and has `required` on it. Each step of the path must allow
/// that three times: as it is in the snapshot, as the file with its path is now, and as the same
/// file is now, wherever it has moved. The client's rule must allow reading both paths.
Status check_snapshot_access(Compound& compound, const SnapshotFile& file, AccessMask required);

nfs::Attributes get_snapshot_attributes(const Compound& compound, const SnapshotFile& file,
                                        const nfs::Bitmap& mask);

}  // namespace rangefs
