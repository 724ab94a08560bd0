#pragma once

#include "storage/apply/retained_blocks.h"
#include "storage/apply/version_archive.h"
#include "storage/blocks/block_release.h"

namespace rangefs {

/// Tells whether another version of a file, or a retained block, may refer to a block of one
/// version. For a version that follows the archived ones, the cost does not depend on their number.
/// The other versions must not change while it exists. Not thread-safe.
class OtherVersions {
 public:
  /// The references must outlive the object.
  OtherVersions(const BlockSource& source, const VersionTable<SharedBlockMap>& maps,
                VersionArchive& archive, const RetainedBlocks& retained, const VersionKey& key);
  OtherVersions(const OtherVersions&) = delete;

  bool may_contain(const LocatedBlock& block);

 private:
  bool may_history_contain(const LocatedBlock& block);

  const BlockSource& source_;
  VersionArchive& archive_;
  const RetainedBlocks& retained_;
  const FileId file_id_;
  /// The start of the newest archived version, which no change in any archived version exceeds.
  std::optional<LogPosition> archived_position_;
  bool follows_archive_ = false;
  BlockMap archived_tree_;
  std::optional<BlockReferences> resident_references_;
  SharedHistory history_;
  std::optional<BlockReferences> archived_references_;
};

}  // namespace rangefs
