#pragma once

#include <string_view>

#include "storage/io_error.h"
#include "storage/schema/metadata_key.h"

namespace rangefs {

/// Whether `table` is kLegacyRecords or that of a type in `RecordRows`.
[[nodiscard]] bool is_record_table(MetadataTable table);

/// Fails with kInvalid unless this release knows `table`.
IoResult<> check_table_is_known(MetadataTable table);

/// Whether `value` is exactly one row of the type for `key`. Precondition: `is_record_table`.
[[nodiscard]] bool is_valid_record(const MetadataKey& key, std::string_view value);

}  // namespace rangefs
