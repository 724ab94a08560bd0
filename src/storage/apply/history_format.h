#pragma once

// The history of a file: the old versions of its rows and of its block map, as one sequence of
// records. Each record omits what equals the previous one of its kind.

#include "storage/apply/version_table.h"
#include "storage/blocks/block_map.h"

namespace rangefs {

using RowVersion = KeyedVersion<std::string>;
using MapVersion = KeyedVersion<SharedBlockMap>;

struct FileHistory {
  std::vector<RowVersion> rows;
  std::vector<MapVersion> maps;

  bool operator==(const FileHistory&) const = default;
  [[nodiscard]] size_t get_version_count() const { return rows.size() + maps.size(); }
};

/// Remembers the last records that it has encoded or decoded. What a new codec encodes depends on
/// no earlier record. Not thread-safe.
class HistoryCodec {
 public:
  void encode_versions(const FileHistory& history, XdrWriter& writer);
  /// Appends to `history`. Returns false if `bytes` are malformed.
  [[nodiscard]] bool decode_versions(FileId file_id, std::string_view bytes, FileHistory& history);

 private:
  void encode_map(const SharedBlockMap& map, XdrWriter& writer);
  SharedBlockMap decode_map(XdrReader& reader, bool is_long);

  std::string previous_row_;
  std::string previous_map_fields_;
  SharedBlockMap previous_map_ = std::make_shared<BlockMap>();
};

}  // namespace rangefs
