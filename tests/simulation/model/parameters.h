#pragma once

#include <array>
#include <bitset>

#include "simulation/model/scheduler.h"

namespace rangefs::simulation {

/// A part of the workload that each seed turns on or off.
enum Feature : uint8_t {
  kGuardedData,          ///< Locks in one file guard the records of another.
  kSecondVolume,         ///< Some files are on a second, independent server.
  kUnlockedAccess,       ///< Reads and writes without a lock.
  kUsers,                ///< Several users, while an administrator changes modes and owners.
  kRenames,              ///< An administrator renames and links files that are in use.
  kAppends,              ///< Appends to one more file, the journal, without a lock.
  kDeathProofs,          ///< A process proves the death of its predecessors.
  kRefusals,             ///< A server restarts with a rule that makes it read-only for one client.
  kLateCallbackReplies,  ///< Client 0 takes about half a lease to answer each callback.
  kTruncatingOpens,      ///< Opens that truncate, which can time out or be cancelled.
  kScans,                ///< Shared locks and reads of one record after another.
  kMassCloses,  ///< A thread of each client opens all files, and closes them in succession.
  kFeatureCount
};
inline constexpr std::array<std::string_view, kFeatureCount> kFeatureNames = {
    "guarded_data",
    "second_volume",
    "unlocked_access",
    "users",
    "renames",
    "appends",
    "death_proofs",
    "refusals",
    "late_callback_replies",
    "truncating_opens",
    "scans",
    "mass_closes"};
using FeatureSet = std::bitset<kFeatureCount>;

/// How the library clients share the files.
enum class Sharing : uint8_t {
  kUniform,   ///< All applications behave alike.
  kVisitors,  ///< Each ledger has one busy client. The others lock a record now and then.
  kReaders,   ///< Busy readers, and one client that writes now and then.
};

struct FileLayout {
  size_t volume_index = 0;
  /// The file with the records that this file's locks guard.
  size_t data_file_index = 0;
};

/// Of a call or a callback reply that later messages overtake.
inline constexpr Duration kMaxMessageDelay = std::chrono::milliseconds{300};

/// Drawn from the seed, so that schedules differ in kind as well as in order.
struct Parameters {
  std::chrono::seconds lease{};
  size_t library_client_count = 0;
  /// Applications lock the first `ledger_count` of `files`. Guarded files and the journal follow.
  size_t ledger_count = 0;
  uint64_t record_size = 0;
  Duration max_latency{};
  Duration max_disk_latency{};
  Duration max_think_time{};
  Duration max_delegation_holdoff{};
  uint64_t log_bytes = 0;
  size_t stable_write_percent = 0;
  size_t extra_write_percent = 0;
  size_t close_percent = 0;
  size_t request_fault_permille = 0;
  size_t late_call_percent = 0;
  size_t unawaited_write_percent = 0;
  Sharing sharing = Sharing::kUniform;
  bool opens_data_files_briefly = false;
  bool has_range_delegations = true;
  bool has_server_wide_grace = false;
  bool commits_on_all = false;       ///< See GroupMemberOptions.
  bool is_group = false;             ///< Volume 0 has three replicas.
  bool has_host_clients = false;     ///< See `is_on_server_host`.
  bool has_scattered_locks = false;  ///< Client 0 has a ScatteredLocker.
  FeatureSet features;
  std::vector<FileLayout> files;

  /// The library clients, then one client without a lease deadline, then the auditor.
  [[nodiscard]] size_t get_client_count() const { return library_client_count + 2; }
  [[nodiscard]] size_t get_volume_count() const { return features[kSecondVolume] ? 2 : 1; }
  /// Such a client uses the HostWitness. For it, a server's power loss stands for the end of the
  /// process before a write of the log.
  [[nodiscard]] bool is_on_server_host(size_t client_index) const {
    return has_host_clients && client_index % 2 == 1;
  }
  /// Precondition: `features[kAppends]`.
  [[nodiscard]] size_t get_journal_index() const { return files.size() - 1; }
  /// If true, a visitor has the file open for one transaction, so that most visits are handoffs.
  [[nodiscard]] bool has_brief_visits() const {
    return max_delegation_holdoff < 1s && close_percent > 1;
  }
  /// If true, the administrator creates all files.
  [[nodiscard]] bool has_administrator() const { return features[kUsers] || features[kRenames]; }
};

/// Turns on a random subset of `allowed_features`.
Parameters draw_parameters(Scheduler& scheduler, bool is_group, FeatureSet allowed_features);

inline std::string make_file_name(size_t file_index) { return fmt::format("file{}", file_index); }

}  // namespace rangefs::simulation
