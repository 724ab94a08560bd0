#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "base/file_security.h"

namespace rangefs {

/// Never reused, and below 2^48.
using FileId = uint64_t;
inline constexpr FileId kRootFileId = 1;

/// Increases with each mutation. Position 0 is always durable.
using LogPosition = uint64_t;

/// The values are those of nfs_ftype4.
enum class FileType : uint32_t {
  kRegular = 1,
  kDirectory = 2,
  kBlockDevice = 3,
  kCharacterDevice = 4,
  kSymlink = 5,
  kSocket = 6,
  kFifo = 7,
};

struct Timestamp {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
  auto operator<=>(const Timestamp&) const = default;
};

struct WriteTimes {
  Timestamp modify_time;
  Timestamp change_time;
};

struct FileAcls {
  Acl access_acl;  ///< If there is one, it is extended and agrees with the file's mode.
  Acl default_acl;

  bool operator==(const FileAcls&) const = default;
  /// They are not in the row of the FileMetadata: see storage/extension_row.h.
  static void code_fields(auto& /*coder*/, auto& /*self*/) {}
};

/// The values of a file's "user." attributes, by their names without that prefix.
using ExtendedAttributes = std::map<std::string, std::string, std::less<>>;
/// What `attributes` count toward the two limits below.
[[nodiscard]] size_t get_charged_size(const ExtendedAttributes& attributes);
/// For one file.
inline constexpr size_t kMaxExtendedAttributesSize = size_t{64} << 10;
/// For a store, which keeps them in memory.
inline constexpr size_t kMaxTotalExtendedAttributesSize = size_t{256} << 20;

struct FileMetadata {
  FileId file_id = 0;
  uint64_t generation = 0;  ///< Random: makes the filehandle unguessable. 0 for the root.
  FileId parent_id = 0;     ///< For directories and orphans. The root is its own parent.
  uint32_t volume_id = 0;   ///< Inherited from the parent directory. 0 for the root.
  FileType type = FileType::kRegular;
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint64_t size = 0;
  uint64_t space_used = 0;
  uint64_t change = 0;           ///< Increases with each change; never repeats, even after a crash.
  uint64_t create_verifier = 0;  ///< From an exclusive create, or 0.
  Timestamp access_time;
  Timestamp modify_time;
  Timestamp change_time;
  FileAcls acls;
};

inline FileSecurity get_security(const FileMetadata& file) {
  return {file.mode, file.uid, file.gid, file.acls.access_acl};
}

struct MetadataUpdate {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;  ///< Also sets `modify_time` to now, unless that is given.
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modify_time;
  /// An empty Acl removes the file's. Any other overrides the permission bits of `mode`.
  std::optional<Acl> access_acl;
  std::optional<Acl> default_acl;
  std::optional<ExtendedAttributes> extended_attributes;  ///< Replace all of the file's.
};

/// Gives `file` the mode, the owners and the ACLs that it has after `update`.
void apply_security_update(const MetadataUpdate& update, FileMetadata& file);

struct NewFile {
  FileType type = FileType::kRegular;
  MetadataUpdate metadata;  ///< Absent fields are 0, or now for times.
  std::string_view symlink_target;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint64_t create_verifier = 0;
  std::optional<uint32_t> volume_id;  ///< Makes a new directory the root of this volume.
  bool ignores_quotas = false;
  uint32_t umask = 0;  ///< For `authorize_creation`. The store ignores it.
};

enum class StoreError : uint8_t {
  kStale,  ///< No file has this ID.
  kNotFound,
  kExists,  ///< Also a rename onto a file of an incompatible type.
  kNotDirectory,
  kIsDirectory,
  kNotEmpty,
  kInvalid,      ///< For example, renaming a directory into its own subtree.
  kCrossVolume,  ///< A link or rename between volumes or quota trees, or of a volume's root.
  kTooManyLinks,
  kFileTooLarge,
  kNoSpace,
  kQuotaExceeded,
  kIo,
  kWouldBlock,  ///< Nothing was done. See `read_file` and `write_file`.
};

template <typename T>
using StoreResult = tl::expected<T, StoreError>;

struct CreatedFile {
  FileMetadata metadata;
  LogPosition position = 0;
};

struct StoredEntry {
  uint64_t cookie = 0;  ///< At least 3, below 2^63, and stable while the entry exists.
  std::string name;
  FileId file_id = 0;
};

struct DataExtent {
  uint64_t offset = 0;
  uint64_t length = 0;
  bool operator==(const DataExtent&) const = default;
};

struct NamedSnapshot {
  LogPosition position = 0;  ///< Of the mutation that created it. The same on every replica.
  std::string name;
  Timestamp create_time;
};

struct ReadOutcome {
  size_t byte_count = 0;
  bool is_end_of_file = false;
  /// Once this is durable, no crash can undo the result. It may exceed the last position.
  LogPosition position = 0;
};

/// Identifies a queued change across its attempts. Tickets ascend in the order of arrival.
using WriteTicket = uint64_t;
inline constexpr WriteTicket kNoWriteTicket = 0;

struct SpaceUsage {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t file_count = 0;
  uint64_t available_file_count = 0;
  /// What other files must leave free in the store's file system, so that a deletion frees space.
  uint64_t min_unallocated_bytes = 0;
};

}  // namespace rangefs
