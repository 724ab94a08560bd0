#pragma once

// The running programs that this one works with. Stored data of every release opens.

#include <string_view>

namespace rangefs {

/// The first release whose library, mount and commands get the private extensions. It is the first
/// with `nfs::kExtensionsVersion1`.
inline constexpr std::string_view kMinClientVersion = "0.4.0";

}  // namespace rangefs
