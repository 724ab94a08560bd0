#pragma once

#include <filesystem>

#include "storage/store_view.h"

namespace rangefs {

/// Visits, in key order, the rows of the LMDB file in which format version 1 kept its metadata.
/// Fails with kCorrupt if the file is damaged. LMDB itself trusts its file, and crashes instead.
IoResult<> scan_legacy_table(const std::filesystem::path& path, StoreView::RowVisitor visitor);

}  // namespace rangefs
