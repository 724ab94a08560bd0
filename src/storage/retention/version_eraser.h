#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Erases the old versions in memory that nothing is pinned at any more, and releases their blocks.
/// Not thread-safe.
class VersionEraser {
 public:
  /// `state` must outlive the eraser.
  explicit VersionEraser(AppliedState& state) : state_(state) {}

  /// Erases a few, and returns whether there was anything to do. Locks the state.
  bool erase_versions();

 private:
  /// Frees one of `FileData::get_unreleased_nodes`, if it has become readable.
  bool retry_release(std::unique_lock<std::mutex>& lock);
  void erase_map(std::unique_lock<std::mutex>& lock, VersionKey key);

  AppliedState& state_;
  std::optional<uint64_t> unpin_count_;  ///< At the start of the latest pass.
  /// Where that pass continues, in the rows and in the block maps.
  std::optional<VersionKey> next_row_key_;
  std::optional<VersionKey> next_map_key_;
  size_t failed_retry_count_ = 0;  ///< As many calls of `retry_release` are skipped.
  size_t skipped_retry_count_ = 0;
};

}  // namespace rangefs
