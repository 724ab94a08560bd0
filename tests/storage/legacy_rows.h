#pragma once

// Records as format versions 1 to 4 stored them.

#include "storage/schema/tables.h"

namespace rangefs {

struct LegacyClientRecord {
  static constexpr MetadataTable kTable = MetadataTable::kLegacyRecords;

  uint32_t tag = 1;
  std::string owner;
  uint32_t uid = 0;
  std::string peer_identity;
  std::string host;
  std::string address;
};

/// Its `child_id` is 1 more than a file ID with flags.
struct LegacyFileEntry {
  using Parent = LegacyClientRecord;
  static constexpr MetadataTable kTable = MetadataTable::kLegacyRecords;
};

}  // namespace rangefs
