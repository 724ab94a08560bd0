#pragma once

#include "storage/format.h"
#include "storage/restore_record.h"

namespace rangefs {

/// The partly restored file, if the row is a mark. A backup has no other client rows.
inline std::optional<FileId> decode_restore_mark(const MetadataKey& key, std::string_view value) {
  if (key != make_client_key(key.id) || key.id >= CallRecord::kIdFlag) return std::nullopt;
  return decode_restore_mark(value);
}

}  // namespace rangefs
