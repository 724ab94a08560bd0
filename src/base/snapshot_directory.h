#pragma once

#include <cstdint>
#include <string_view>

namespace rangefs {

/// In each directory that has no entry of this name, it leads to the snapshots of that directory.
/// No listing has it.
inline constexpr std::string_view kSnapshotDirectoryName = ".snapshot";
/// Set in the fileid attribute of that directory and of the files below it, and of no others.
inline constexpr uint64_t kSnapshotFileIdFlag = uint64_t{1} << 62;

}  // namespace rangefs
