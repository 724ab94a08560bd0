#pragma once

// The quotas of an exported tree are in a text file at its top. Each line is "tree BYTES FILES
// PATH" or "user BYTES FILES UID". A limit may be "none", and the relative PATH has C escapes.

#include "backup/transfer_report.h"
#include "storage/log_store.h"

namespace rangefs {

inline constexpr std::string_view kQuotaManifestName = ".rangefs-quotas";

/// Writes the quotas of the trees at or below `directory_id` and, for the root, those of users.
/// Creates no file if there are none.
IoResult<> export_quotas(const Store& store, FileId directory_id,
                         const std::filesystem::path& output_directory);

/// Sets the quotas of the source's manifest, if it has one, and reports those that it cannot set.
void import_quotas(Store& store, FileId directory_id, const std::filesystem::path& source_directory,
                   bool overwrites_limits, TransferReport& report);

}  // namespace rangefs
