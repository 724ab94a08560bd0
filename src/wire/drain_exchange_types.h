#pragma once

// The private RPC procedure with which one primary of a cluster calls another. See
// docs/protocol.md.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "wire/xdr.h"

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

/// See state/session/change_leases.h.
struct ExchangedNotice {
  uint64_t id = 0;
  std::vector<uint64_t> mount_ids;
};

struct ExchangeArgs {
  /// Release 0.5.0 neither sends nor reads these fields.
  struct Extension {
    /// A restored group asks for the hosts that may have used it.
    std::optional<std::string> restored_group;
    std::vector<ExchangedNotice> notices;
  };

  std::optional<HostList> hosts;  ///< For the root group.
  std::vector<DrainQuery> drains;
  std::optional<Extension> extension;

  static void code_fields(XdrWriter& writer, const ExchangeArgs& args) {
    writer(args.hosts, args.drains);
    if (args.extension) writer(*args.extension);
  }
  static void code_fields(XdrReader& reader, ExchangeArgs& args) {
    reader(args.hosts, args.drains);
    if (!reader.get_remaining().empty()) args.extension = reader.read_value<Extension>();
  }
};

struct ExchangeResult {
  /// Answers that of the arguments, whose notices have been applied.
  struct Extension {
    bool is_list_durable = true;  ///< If false, the caller must send `hosts` again.
    std::vector<uint64_t> former_host_ids;
  };

  std::vector<DrainProgress> drains;
  std::optional<Extension> extension;

  static void code_fields(XdrWriter& writer, const ExchangeResult& result) {
    writer(result.drains);
    if (result.extension) writer(*result.extension);
  }
  static void code_fields(XdrReader& reader, ExchangeResult& result) {
    reader(result.drains);
    if (!reader.get_remaining().empty()) result.extension = reader.read_value<Extension>();
  }
};

}  // namespace rangefs
