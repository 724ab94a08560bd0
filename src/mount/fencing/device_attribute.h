#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

namespace rangefs::mount {

/// A mount of 0.4.0 has no MountRecord, but leaves its device in an extended attribute of the
/// directory that it covers. Turns that into a record if the file system can still be in use. The
/// error is a message for the user.
[[nodiscard]] tl::expected<void, std::string> record_mount_of_0_4_0(
    const std::filesystem::path& mountpoint);

}  // namespace rangefs::mount
