#pragma once

#include <list>

#include "storage/engine/store_pipeline.h"
#include "storage/snapshot_browser.h"

namespace rangefs {

/// The implementation of SnapshotBrowser. A snapshot's entries are ordered by cookie only. An entry
/// that still exists has the same cookie in the current directory; for the others, this keeps the
/// listings that were searched last.
class SnapshotIndex final : public SnapshotBrowser {
 public:
  /// The references must outlive the index and its trees.
  SnapshotIndex(const StoreState& state, AppliedState& applied, StorePipeline& pipeline)
      : state_(state), applied_(applied), pipeline_(pipeline) {}

  [[nodiscard]] std::vector<NamedSnapshot> list_snapshots() const override;
  StoreResult<std::unique_ptr<SnapshotTree>> open_snapshot(LogPosition position) override;

 private:
  class Tree;

  struct Listing {
    std::pair<LogPosition, FileId> key;
    std::vector<StoredEntry> entries;  ///< By name.
  };

  StoreResult<std::shared_ptr<const Listing>> load_listing(const StoreView& view,
                                                           FileId directory_id);

  const StoreState& state_;
  AppliedState& applied_;
  StorePipeline& pipeline_;
  std::mutex mutex_;
  std::list<std::shared_ptr<const Listing>> listings_;  ///< Most recently used first.
  size_t entry_count_ = 0;
};

}  // namespace rangefs
