#pragma once

// The private RPC procedure that names the members of a replica group. See docs/protocol.md.

#include <cstdint>
#include <string>
#include <vector>

namespace rangefs {

/// A procedure of the NFS program. It needs no session, and returns a MemberList. Its optional
/// argument is a public MountKey: a server that accepts it replies with its own, and starts TLS.
/// From 0.5.0, the name of the member follows the list.
inline constexpr uint32_t kListMembersProcedure = 0x52460051;
/// Has the same result, which the member sends only once it serves. A member that reports its name
/// has this procedure.
inline constexpr uint32_t kAwaitPrimaryProcedure = 0x52460053;

struct MemberList {
  bool is_serving = false;  ///< Whether the sender is the primary and holds its lease.
  std::string store_id;     ///< Identifies the group.
  uint64_t version = 0;     ///< The epoch in which the group had these `addresses`.
  std::vector<std::string> addresses;
};

}  // namespace rangefs
