#pragma once

// The private RPC procedure with which one primary of a cluster calls another. See
// docs/protocol.md.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace rangefs {

/// A procedure of the NFS program, on a connection that both sides have authenticated with their
/// groups' MountKeys. Its result is an optional ExchangeResult, which only a primary sets.
inline constexpr uint32_t kExchangeDrainsProcedure = 0x524600b0;

/// The Linux clients that may have a session in a group.
struct HostList {
  std::string group;
  /// Together they order a group's lists: its last log position, and a count of its instance's
  /// lists.
  uint64_t position = 0;
  uint64_t serial = 0;
  std::vector<uint64_t> fence_ids;
};

struct DrainQuery {
  uint64_t fence_id = 0;
  std::optional<uint64_t>
      serial;  ///< From an earlier result on this connection. Absent to start one.
};

struct DrainProgress {
  uint64_t serial = 0;
  bool is_drained = false;
  std::vector<std::string> groups;  ///< From the root group: the others that the host may use.
};

struct ExchangeArgs {
  std::optional<HostList> hosts;  ///< For the root group.
  std::vector<DrainQuery> drains;
};

struct ExchangeResult {
  std::vector<DrainProgress> drains;
};

}  // namespace rangefs
