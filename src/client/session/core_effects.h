#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "rangefs/error.h"
#include "rangefs/types.h"
#include "wire/process_names.h"

namespace rangefs::client {

/// The effects of a ClientCore. No method may call back into the core.
class CoreEffects {
 public:
  virtual ~CoreEffects() = default;
  /// Sends one RPC record, which starts with its 4-byte record mark, on the current connection.
  virtual void send_record(std::span<const std::byte> record) = 0;
  /// The connection has been idle, and another call will follow the reply to the next one.
  virtual void expect_next_call() {}
  /// Closes the current connection because the server is silent, sent an invalid record or is not
  /// needed. The core is then disconnected, as after `handle_disconnect`.
  virtual void drop_connection() = 0;
  /// Whether the current connection was made with another effective user ID than the first.
  [[nodiscard]] virtual bool has_user_changed() const { return false; }
  /// False if the connection must lead to another store than the one with this server scope.
  [[nodiscard]] virtual bool is_expected_store(std::string_view /*server_scope*/) { return true; }
  /// The identity in this client's certificate on the current connection, or empty.
  [[nodiscard]] virtual std::string get_own_identity() const { return {}; }
  /// Whether the caller will learn of a failover without the core's probes.
  [[nodiscard]] virtual bool expects_failover_notice() const { return false; }
  virtual void report_event(const Event& event) = 0;
  /// Only with `CoreOptions::may_revoke_processes`.
  virtual void revoke_process(uint32_t /*process_id*/) {}
  /// Only with `CoreOptions::wants_change_reports`. See `ClientOptions::on_files_changed`.
  virtual void report_changed_files(uint32_t /*group_index*/) {}
  /// See `ClientOptions::on_directory_recall`.
  virtual Duration recall_directory(const DirectoryPart& /*part*/) { return {}; }
  /// The user and program of a process or thread of this host, if they are known.
  virtual nfs::ProcessDescription describe_process(uint32_t process_id) { return {process_id}; }
  /// A lock call without a timeout has waited for long, and may be part of a deadlock.
  virtual void report_long_wait() {}
  /// The core has opened its first file, or has just passed its first mutation to `send_record`.
  /// That record must not be transmitted earlier.
  virtual void record_group_use(const std::string& /*server_scope*/) {}
  /// The client's changes no longer expire after kChangeWindow. Precedes the first that does not.
  virtual void record_unbounded_changes() {}
};

/// If a lock in another group may guard it, a change of a client that can be proven dead takes
/// effect within this time of its transmission, or not at all.
inline constexpr std::chrono::seconds kChangeWindow{5};

struct SharedState;

/// What a process of this host has left behind.
struct ProcessExitProof {
  std::string token;  ///< The instance token of wire/process_types.h.
  /// The groups in which it has opened or changed files, as indexes of this client's cores; empty
  /// if there was only one.
  std::vector<uint32_t> group_indexes;
  bool has_bounded_changes = false;  ///< See kChangeWindow.
  bool has_siblings = false;         ///< Other clients have the same secret in their tokens.
};

struct CoreOptions {
  std::string client_owner;  ///< Unique among the server's clients.
  uint64_t verifier = 0;     ///< Differs between instances with the same `client_owner`.
  std::string machine_name;
  uint32_t process_id = 0;
  Credentials credentials;
  uint32_t group_index = 0;  ///< Copied into every Handle.
  bool use_delegations = true;
  bool may_revoke_processes = false;
  bool wants_change_reports = false;
  bool reports_acls = true;
  bool serves_other_processes = false;
  uint64_t process_secret = 0;  ///< For REGISTER_PROCESS. If 0, that is not sent.
  /// Succeeds if the client with this public name is proven dead. May add cores, and may be empty.
  std::function<std::optional<ProcessExitProof>(std::string_view name)> verify_process_exit;
  /// If positive, the core probes the server after half this much silence, or a quarter while a
  /// call is unanswered. It drops the connection another half later, so that the caller can try
  /// another address. Silence counts only while a file is open or a call is in flight.
  Duration failover_timeout{};
  /// The same for all cores of one client. Null is for a client with only this core.
  std::shared_ptr<SharedState> shared_state;
};

}  // namespace rangefs::client
