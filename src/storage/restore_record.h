#pragma once

#include <string_view>

namespace rangefs {

/// The `identity` of the only ClientRecord of a restored store. It stands for the unknown clients
/// of the backup's source, whose leases may not have ended. Part of the on-disk format.
inline constexpr std::string_view kRestoreRecordIdentity = "restored";

}  // namespace rangefs
