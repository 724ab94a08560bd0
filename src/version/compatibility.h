#pragma once

// The running programs that this one works with. Stored data of every release opens.

#include <cstdint>
#include <string_view>

namespace rangefs {

/// The first release whose library, mount and commands get the private extensions. It is the first
/// with `nfs::kExtensionsVersion1`.
inline constexpr std::string_view kMinClientVersion = "0.4.0";

/// Of replication. Increase it with each change of the log, of snapshots, of the log stream or of
/// the commit rule that an earlier program cannot follow.
inline constexpr uint32_t kProtocolVersion = 7;

/// A member follows primaries from this version on, and refuses the connections of earlier ones.
inline constexpr uint32_t kMinPeerProtocolVersion = 6;
/// The first release with `kMinPeerProtocolVersion`.
inline constexpr std::string_view kMinPeerRelease = "0.5.0";

}  // namespace rangefs
