#pragma once

#include <set>

#include "cluster/volume_map.h"
#include "storage/store_reader.h"

namespace rangefs {

/// Finds the referrals and volume roots in a store, to tell which of them the map has lost. The
/// store has no index of them, so this walks the directories outside the volumes, in bounded steps.
/// Not thread-safe.
class VolumeRootFinder {
 public:
  /// `store` must outlive this object.
  explicit VolumeRootFinder(const StoreReader& store) : store_(store) {}

  /// Reads a bounded number of directory entries. Does nothing once the walk has ended.
  void continue_walk();
  [[nodiscard]] bool is_complete() const { return cursors_.empty(); }
  /// Whether a root that is not at `path` has this stored ID.
  [[nodiscard]] bool has_other_root(uint32_t volume_id, const std::string& path) const;
  /// For a root that may have been created after the walk.
  void add_root(FileId directory_id) { root_ids_.insert(directory_id); }
  /// The paths of the referrals, and of the roots with entries, that are no volume of `map`.
  [[nodiscard]] std::vector<std::string> list_lost_volumes(const VolumeMap& map) const;
  /// The paths of the roots with entries that are no active volume of `map`.
  [[nodiscard]] std::vector<std::string> list_inactive_roots(const VolumeMap& map) const;

 private:
  struct Cursor {
    FileId directory_id = 0;
    uint64_t cookie = 0;
  };

  const StoreReader& store_;
  std::vector<Cursor> cursors_{{kRootFileId}};
  std::set<FileId> root_ids_;
};

}  // namespace rangefs
