#pragma once

// Private operations about the processes behind a client: their groups, their locks on other
// servers, their death, and their waits for each other. See docs/protocol.md.

#include <algorithm>
#include <string_view>
#include <vector>

#include "wire/state_types.h"

namespace rangefs::nfs {

/// Replaces the caller's groups for the rest of the compound. AUTH_SYS carries only 16.
struct SetGroupsArgs {
  static constexpr Op kOp = Op::kSetGroups;
  static constexpr size_t kMaxGroupCount = 1024;

  uint32_t gid = 0;
  std::vector<uint32_t> groups;
};

/// Makes the compound's changes of file data fail with NFS4ERR_DELAY from `server_time_ns` on. A
/// lock on another server may guard them. The result is the server's time, on the same clock.
struct SetDeadlineArgs {
  static constexpr Op kOp = Op::kSetDeadline;

  int64_t server_time_ns = 0;
};

/// Names the process of a client, so that its waits can be followed across clients and servers.
struct RegisterProcessArgs {
  static constexpr Op kOp = Op::kRegisterProcess;

  uint64_t secret = 0;  ///< The same in all clients of one process. Its hash is the process's tag.
  bool serves_other_processes = false;  ///< The names of its lock owners tell which.
};

/// Lists the instance names of the clients that have state and no connection, and the caller's host
/// name and principal.
struct ListDisconnectedArgs {
  static constexpr Op kOp = Op::kListDisconnected;
  static constexpr size_t kMaxNameCount = 256;
};

/// Revokes those of the listed clients whose instance token is in `tokens`. Skips those that may
/// have used another replica group.
struct ReleaseDeadArgs {
  static constexpr Op kOp = Op::kReleaseDead;

  std::vector<std::string_view> tokens;
};

/// Refuses all further requests of the clients with the caller's host name and principal and this
/// instance token, connected or not. Fails with NFS4ERR_DELAY while one of their requests executes,
/// and with NFS4ERR_ACCESS if a client with the token has another host name or principal.
struct FenceDeadArgs {
  static constexpr Op kOp = Op::kFenceDead;

  std::string_view token;
  bool releases_state = false;  ///< The process is fenced in every other group that it used.
};

/// An instance token is a public name followed by a secret of the same size, in hexadecimal.
inline constexpr size_t kInstanceNameSize = 16;
/// As the name in the token of FENCE_DEAD: all clients with that secret, which are of one process.
inline constexpr std::string_view kAnyInstanceName = "****************";

/// The token that begins the last word of a client owner, or nothing if the client has none.
inline std::string_view find_instance_token(std::string_view client_owner) {
  std::string_view word = client_owner.substr(client_owner.rfind(' ') + 1);
  word = word.substr(0, word.find('.'));
  return word.size() == 2 * kInstanceNameSize ? word : std::string_view{};
}

/// Lists the registered holders, in other clients, of the locks that conflict with this one.
struct ListBlockersArgs {
  static constexpr Op kOp = Op::kListBlockers;
  static constexpr size_t kMaxBlockerCount = 128;

  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_exclusive = false;
};

struct Blocker {
  uint64_t process_tag = 0;
  std::string_view owner;  ///< The lock owner. Empty unless its client serves other processes.
};

struct ProcessName {
  uint64_t tag = 0;         ///< 0 stands for the sender's.
  uint32_t process_id = 0;  ///< 0 unless the client serves other processes.
  auto operator<=>(const ProcessName&) const = default;
};

/// Says that a process can do nothing until one of its lock requests is granted. The result is an
/// optional index: that request is part of a deadlock, and must fail.
struct ReportWaitsArgs {
  static constexpr Op kOp = Op::kReportWaits;

  uint32_t process_id = 0;
  uint64_t wait_set_id = 0;                        ///< Changes whenever the process has run.
  uint64_t wait_age_ms = 0;                        ///< Of its latest request.
  std::vector<std::vector<ProcessName>> blockers;  ///< For each request.
};

}  // namespace rangefs::nfs
