#pragma once

// The record tables: every type that `RecoveryStore::put_row` accepts. Their fields are the on-disk
// format, in XDR. The rows are logged and replicated, and are in no named snapshot.
//
// To add a table, define its row with an unused `kTable` and list it in `RecordRows`. That needs no
// new format version: a release refuses a checkpoint, log entry, snapshot stream or backup with a
// table that it does not list. To change a released row, add a table and convert the old one.

#include <tuple>

#include "storage/quota_types.h"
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

  /// See state/model/reclaim_bounds.h.
  struct Bounds {
    struct Extent {
      uint64_t first_offset = 0;
      uint64_t last_offset = 0;
    };

    bool is_delegated = false;
    bool caches_size = false;
    bool caches_pages = false;
    std::vector<Extent> extents;
  };

  uint32_t access = 0;  ///< The kShare* bits that the client may reclaim.
  /// A row that ends after `access`, like every row of format version 5, is unbounded.
  std::optional<Bounds> bounds;

  static void code_fields(XdrWriter& writer, const ClientFileRow& row) {
    writer(row.access);
    if (row.bounds) writer(*row.bounds);
  }
  static void code_fields(XdrReader& reader, ClientFileRow& row) {
    reader(row.access);
    if (!reader.get_remaining().empty()) row.bounds = reader.read_value<Bounds>();
  }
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

/// Another replica group's part of the namespace; see cluster/peer_groups.h. The key is a hash of
/// `path`.
struct PeerVolumeRow {
  static constexpr MetadataTable kTable{44};

  std::string root_group;
  std::string path;  ///< "/" for the root group's own part.
  std::string group;
  bool was_active = false;
  bool exchanges_fences = false;  ///< `group` has had an entry in the FenceTable.

  bool operator==(const PeerVolumeRow&) const = default;
};

/// One boot of a kernel client that may have a session. The key is its fence ID.
struct KernelHostRow {
  static constexpr MetadataTable kTable{43};

  uint64_t owner_hash = 0;  ///< Of the client owner and the principal, so the same for each boot.
  uint64_t creation_position = 0;
  bool is_overdue = false;  ///< See state/linux_compat/host_drains.h.
};

/// The boot ID of a KernelHostRow; see state/linux_compat/fences.h. The key is that row's.
struct KernelBootRow {
  static constexpr MetadataTable kTable{88};

  uint64_t boot_id = 0;
};

/// The latest client ID of the mount that a KernelClientRow stands for. The key is that row's.
struct KernelMountRow {
  static constexpr MetadataTable kTable{89};

  uint64_t client_id = 0;
};

/// A fence of a host that a restored group knows only by an ID, which is the key. See
/// state/linux_compat/former_hosts.h.
struct FormerHostFenceRow {
  static constexpr MetadataTable kTable{90};
};

/// A replica group that has listed its kernel clients to the root group; see
/// cluster/host_registry.h. The key is a hash of `group`.
struct HostListRow {
  static constexpr MetadataTable kTable{91};

  std::string group;
  bool is_complete = false;  ///< The children include every host of the group's first list.
};

/// The key is that of the HostListRow, and the host's ID.
struct ListedHostRow {
  using Parent = HostListRow;
  static constexpr MetadataTable kTable = Parent::kTable;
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

/// Written by a primary after its last reply: only these directories may be under its leases. See
/// `nfs::DirectoryPart`. The key is 0.
struct LeasedDirectoriesRow {
  static constexpr MetadataTable kTable{60};
  static constexpr bool kStartsSync = true;

  std::vector<FileId> content_ids;
  std::vector<FileId> location_ids;
};

/// An event that the audit log may lack; see state/mutation/audit_records.h. The key is its ID.
struct AuditEventRow {
  static constexpr MetadataTable kTable{48};

  /// While this file has this change attribute, the audited change has not taken effect.
  FileId changed_file_id = 0;
  uint64_t previous_change = 0;
  std::string line;
};

// See state/recovery/witness_recovery.h for the next three.

/// A client that may have witnessed entries. The key is that of its ClientRow.
struct WitnessRow {
  static constexpr MetadataTable kTable{56};

  std::array<uint8_t, 8> verifier{};  ///< Of the instance that has them.
};

/// A client that may have entries which only a witness has. The key is that of its ClientRow.
struct VisitorRow {
  static constexpr MetadataTable kTable{57};

  struct User {
    uint32_t uid = 0;
    uint32_t gid = 0;
    std::vector<uint32_t> groups;
  };

  std::vector<User> users;  ///< Of those opens.
};

/// A file on which any visitor may hold state. The key is the file ID.
struct ReservedFileRow {
  static constexpr MetadataTable kTable{58};
};

// See storage/engine/block_accounting.h for the next three.

/// A file with both allocated blocks and holes. The key is the file ID.
struct SparseFileRow {
  static constexpr MetadataTable kTable{72};

  /// The children in this range are obsolete, and the next mutations erase them.
  uint64_t first_erased_id = 0;
  uint64_t end_erased_id = 0;
};

/// The allocated blocks in 16 MiB of a file. The key is the file ID, and 1 + the chunk's index.
struct AllocationChunkRow {
  using Parent = SparseFileRow;
  static constexpr MetadataTable kTable = Parent::kTable;
  static constexpr uint64_t kBlockCount = 4096;

  /// For the chunks from here to the next row. Those before the first row are holes.
  bool is_rest_allocated = false;
  /// A bitmap of 512 bytes, or else the first and the end index of each run, in 16 bits each.
  std::string_view blocks;
};

/// The files whose `space_used` is only an upper bound. Without this row, all are. The key is 0.
struct UncountedFilesRow {
  static constexpr MetadataTable kTable{73};

  FileId first_file_id = 0;
  FileId end_file_id = 0;
};

/// The key is the directory's file ID. Backups include this table and the next.
struct TreeQuotaRow {
  static constexpr MetadataTable kTable{74};

  QuotaLimits limits;
};

/// The key is the uid.
struct UserQuotaRow {
  static constexpr MetadataTable kTable{75};

  QuotaLimits limits;
};

constexpr MetadataKey make_quota_key(QuotaTarget target) {
  return {target.kind == QuotaTarget::Kind::kTree ? TreeQuotaRow::kTable : UserQuotaRow::kTable,
          target.id};
}

/// See backup/snapshot_schedules.h. The key is a serial number. Backups include this table.
struct SnapshotScheduleRow {
  static constexpr MetadataTable kTable{76};

  std::string name;
  int64_t interval_seconds = 0;
  int64_t offset_seconds = 0;  ///< The Unix time at which one of the intervals starts.
  uint32_t keep_count = 0;
  int64_t last_start_seconds = 0;  ///< Of the interval that had a snapshot last.
};

/// See backup/snapshot_retention.h. The key is the snapshot's position.
struct SnapshotRetentionRow {
  static constexpr MetadataTable kTable{77};

  int64_t end_time_seconds = 0;    ///< Unix time.
  int64_t end_served_seconds = 0;  ///< On the RetentionClockRow.

  /// The snapshot is retained while this is positive.
  [[nodiscard]] int64_t get_remaining_seconds(int64_t time_seconds, int64_t served_seconds) const {
    return std::max(end_time_seconds - time_seconds, end_served_seconds - served_seconds);
  }
};

/// A clock that cannot be set, and runs only while a primary serves. The key is 0.
struct RetentionClockRow {
  static constexpr MetadataTable kTable{78};

  int64_t served_seconds = 0;
};

/// A FileSecurity as a field of a row.
struct StoredSecurity : FileSecurity {
  static void code_fields(XdrWriter& writer, const StoredSecurity& security) {
    const auto entries = security.acl.get_entries();
    writer(security.mode, security.uid, security.gid,
           std::vector<AclEntry>{entries.begin(), entries.end()});
  }
  static void code_fields(XdrReader& reader, StoredSecurity& security) {
    reader(security.mode, security.uid, security.gid);
    const Acl::Result acl = Acl::create(reader.read_value<std::vector<AclEntry>>());
    if (!acl) return reader.fail();
    security.acl = *acl;
  }
};

/// The directory from which files were deleted, as it was then. The key is a hash of the fields.
struct DeletionPathRow {
  static constexpr MetadataTable kTable{100};

  LogPosition snapshot_position = 0;         ///< Of the newest named snapshot at that time.
  std::string text;                          ///< Empty for the root.
  std::vector<StoredSecurity> restrictions;  ///< Of its directories that not everyone could search.
};

/// A file that a named snapshot has, as it was when it lost its last name. The key is the file ID.
struct DeletedFileRow {
  static constexpr MetadataTable kTable{101};

  LogPosition snapshot_position = 0;  ///< As in its DeletionPathRow.
  uint64_t path_id = 0;
  std::string name;
  StoredSecurity security;
};

/// See cluster/parent_history.h. The key is a serial number.
struct ParentPeriodRow {
  static constexpr MetadataTable kTable{104};

  FileId directory_id = 0;
  LogPosition start_position = 0;
  LogPosition end_position = 0;  ///< Inclusive.
  StoredSecurity security;
};

/// The ParentPeriodRows have been complete once. There is one row.
struct ParentHistoryRow {
  static constexpr MetadataTable kTable{97};
};

/// The highest `VolumeMap::parents_version` that this group has applied. There is one row.
struct ParentsVersionRow {
  static constexpr MetadataTable kTable{106};

  uint64_t version = 0;
};

/// See cluster/reassignments.h. The key is a hash of `root_group` and `path`.
struct ReassignmentRow {
  static constexpr MetadataTable kTable{96};

  std::string root_group;
  std::string path;
  std::string group;
  uint64_t version = 0;
};

/// See cluster/stored_rules.h. The key is the publication's time.
struct UnsharedRulesRow {
  static constexpr MetadataTable kTable{105};

  uint64_t size = 0;  ///< Of all its parts.
};

/// The child ID is one more than the offset of `bytes`.
struct UnsharedRulesPartRow {
  static constexpr MetadataTable kTable = UnsharedRulesRow::kTable;
  using Parent = UnsharedRulesRow;

  std::string bytes;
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

using RecordRows = std::tuple<
    CallRecord, ClientRow, ClientFileRow, UnsharedRulesRow, UnsharedRulesPartRow, ParentPeriodRow,
    GraceRow, RestoreMarkRow, LastPathRow, StalePageRow, KernelClientRow, LockUsersRecordedRow,
    ImportedFenceRow, KernelHostRow, KernelBootRow, KernelMountRow, FormerHostFenceRow, HostListRow,
    ListedHostRow, DowngradeRow, ChangingClientRow, PendingChangeRow, AuditEventRow, WitnessRow,
    VisitorRow, ReservedFileRow, SparseFileRow, AllocationChunkRow, UncountedFilesRow, TreeQuotaRow,
    UserQuotaRow, SnapshotScheduleRow, WildcardRow, CoveredFileRow, DeletionPathRow, DeletedFileRow,
    UndelegatedFileRow, LeasedDirectoriesRow, SnapshotRetentionRow, RetentionClockRow,
    PeerVolumeRow, ParentsVersionRow, ReassignmentRow, ParentHistoryRow>;

}  // namespace rangefs
