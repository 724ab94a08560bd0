#pragma once

// Up to format version 4, every record was a row of the table kLegacyRecords. Its first word or its
// text told the kind, and the IDs of its children were file IDs with flags.

#include "storage/format.h"

namespace rangefs {

using ConvertedRowVisitor = absl::FunctionRef<void(const MetadataKey&, std::string_view value)>;

/// Visits the rows of schema/tables.h that replace one legacy record, each parent before its
/// children. The result depends only on the arguments. A record that serves no purpose has none.
void convert_legacy_record(uint64_t record_id, std::string_view value,
                           std::span<const uint64_t> child_ids, ConvertedRowVisitor visitor);

/// The partly restored file, if the row is a RestoreMarkRow or the legacy form of one.
std::optional<FileId> decode_restore_mark(const MetadataKey& key, std::string_view value);

}  // namespace rangefs
