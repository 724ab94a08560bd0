#pragma once

// The record tables: every type that `RecoveryStore::put_row` accepts. Their fields are the on-disk
// format, in XDR. The rows are logged and replicated, and are in no named snapshot.
//
// To add a table, define its row with an unused `kTable` and list it in `RecordRows`. That needs no
// new format version: a release refuses a checkpoint, log entry, snapshot stream or backup with a
// table that it does not list. To change a released row, add a table and convert the old one.

#include <tuple>

#include "storage/recovery_store.h"

namespace rangefs {

/// Who a client is. The key is its record ID.
struct ClientRow {
  static constexpr MetadataTable kTable{18};

  enum class State : uint32_t {
    kMayReclaim = 1,
    /// It may not reclaim, but may grant locks until it learns that or its lease ends.
    kFenced = 2,
    /// Stands for the clients of another copy of the store, such as a backup's source, whose leases
    /// may not have ended. The other fields are empty.
    kUnknownClients = 3,
  };

  State state = State::kMayReclaim;
  std::string owner;  ///< No client matches an empty one.
  uint32_t uid = 0;
  std::string peer_identity;
  std::string host;
  std::string address;
  std::optional<std::array<uint8_t, 8>> verifier;
};

/// A file on which a client may hold state. The key is the client's record ID and the file ID.
struct ClientFileRow {
  using Parent = ClientRow;
  static constexpr MetadataTable kTable = Parent::kTable;
  /// The OPEN may first wait for a recall, during which the row becomes durable.
  static constexpr bool kStartsSync = true;

  uint32_t access = 0;  ///< The kShare* bits that the client may reclaim.
};

/// Tells standbys that clients may still resend unstable writes to the primary. The key is 0.
struct GraceRow {
  static constexpr MetadataTable kTable{19};
};

/// A partly restored file; see state/recovery/restore_marks.h. The key is the file ID. Backups
/// include this table.
struct RestoreMarkRow {
  static constexpr MetadataTable kTable{20};
};

/// The last path of an open file without a name. The key is the file ID.
struct LastPathRow {
  static constexpr MetadataTable kTable{21};

  std::string path;
};

/// A part of the protection against a kernel client's stale pages. The key is a record ID; that of
/// the kGuard is the lowest of its parts.
struct StalePageRow {
  static constexpr MetadataTable kTable{22};

  enum class Kind : uint32_t { kGuard = 1, kExtent = 2, kUntrackedRange = 3 };

  Kind kind = Kind::kGuard;
  FileId file_id = 0;
  uint64_t client_record_id = 0;
  uint64_t returned_size = 0;
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  uint64_t previous_hash = 0;
};

/// A kernel client that may hold locks. The key is a record ID.
struct KernelClientRow {
  static constexpr MetadataTable kTable{23};

  std::string owner;  ///< If empty, the row stands for all unknown lock users.
  uint32_t uid = 0;
  std::string peer_identity;
  std::optional<std::array<uint8_t, 8>> verifier;
  bool is_fenced = false;
  std::string host;
  std::string address;
};

/// Every server that stores this row also records its lock users. The key is 0.
struct LockUsersRecordedRow {
  static constexpr MetadataTable kTable{40};
};

/// Another replica group's fence of a kernel client. The key is a hash of the fields.
struct ImportedFenceRow {
  static constexpr MetadataTable kTable{41};

  std::string group;
  uint64_t fence_id = 0;
};

/// A kernel client that has had a PendingChangeRow. The key is that of its ClientRow.
struct ChangingClientRow {
  static constexpr MetadataTable kTable{42};

  std::array<uint8_t, 8> verifier{};  ///< Of the boot that sent the changes.
};

/// Requests that a kernel client will send again; see state/linux_compat/stored_changes.h. The key
/// is the client's record ID and a hash of the request.
struct PendingChangeRow {
  using Parent = ChangingClientRow;
  static constexpr MetadataTable kTable = Parent::kTable;

  uint32_t retry_count = 0;
  uint32_t refused_retry_count = 0;
  bool is_superseded = false;
  FileId written_file_id = 0;  ///< 0 unless the request is a WRITE.
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;

  bool operator==(const PendingChangeRow&) const = default;
};

/// A range that a kernel client has changed from exclusive to shared. The key is a record ID.
struct DowngradeRow {
  static constexpr MetadataTable kTable{24};

  uint64_t client_record_id = 0;
  FileId file_id = 0;
  std::string owner;
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
};

/// An event that the audit log may lack; see state/mutation/audit_records.h. The key is its ID.
struct AuditEventRow {
  static constexpr MetadataTable kTable{48};

  /// While this file has this change attribute, the audited change has not taken effect.
  FileId changed_file_id = 0;
  uint64_t previous_change = 0;
  std::string line;
};

// Only a store that version 0.3.0 served has the next three. See state/recovery/wildcard_records.h.

/// The key is a record ID.
struct WildcardRow {
  static constexpr MetadataTable kTable{25};

  uint64_t client_record_id = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
};

/// The permissions of a covered file when it became covered. The key is the file ID.
struct CoveredFileRow {
  static constexpr MetadataTable kTable{26};

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

/// A file that no wildcard record covers. The key is the file ID.
struct UndelegatedFileRow {
  static constexpr MetadataTable kTable{27};
};

using RecordRows = std::tuple<CallRecord, ClientRow, ClientFileRow, GraceRow, RestoreMarkRow,
                              LastPathRow, StalePageRow, KernelClientRow, LockUsersRecordedRow,
                              ImportedFenceRow, DowngradeRow, ChangingClientRow, PendingChangeRow,
                              AuditEventRow, WildcardRow, CoveredFileRow, UndelegatedFileRow>;

}  // namespace rangefs
