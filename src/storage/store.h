#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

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

struct FileMetadata {
  FileId file_id = 0;
  uint64_t generation = 0;  ///< Random: makes the filehandle unguessable. 0 for the root.
  FileId parent_id = 0;     ///< For directories. The root is its own parent.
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
};

struct MetadataUpdate {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;  ///< Also sets `modify_time` to now, unless that is given.
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modify_time;
};

struct NewFile {
  FileType type = FileType::kRegular;
  MetadataUpdate metadata;  ///< Absent fields are 0, or now for times.
  std::string_view symlink_target;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint64_t create_verifier = 0;
  std::optional<uint32_t> volume_id;  ///< Makes a new directory the root of this volume.
};

enum class StoreError : uint8_t {
  kStale,  ///< No file has this ID.
  kNotFound,
  kExists,  ///< Also a rename onto a file of an incompatible type.
  kNotDirectory,
  kIsDirectory,
  kNotEmpty,
  kInvalid,      ///< For example, renaming a directory into its own subtree.
  kCrossVolume,  ///< A link or rename between volumes, or of a volume's root.
  kTooManyLinks,
  kFileTooLarge,
  kNoSpace,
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

struct ReadOutcome {
  size_t byte_count = 0;
  bool is_end_of_file = false;
};

struct SpaceUsage {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t file_count = 0;
  uint64_t available_file_count = 0;
};

/// Which files a client may hold state on. Opaque to the store apart from the keys.
struct ClientRecord {
  uint64_t record_id = 0;
  std::string identity;
  std::vector<FileId> file_ids;
};

/// Proof that a client's call took effect. A mutation that is given one stores it atomically, in
/// place of the earlier record with the same ID.
struct CallRecord {
  /// Set in every `record_id`, and in no ClientRecord's.
  static constexpr uint64_t kIdFlag = uint64_t{1} << 63;

  uint64_t record_id = kIdFlag;
  uint64_t serial = 0;
  uint64_t result = 0;  ///< `create_file` stores the new file's ID instead.
  int64_t time_seconds = 0;
};

struct RecoveryRecords {
  uint32_t lease_seconds = 0;  ///< The last value of `put_lease_seconds`, or 0.
  std::vector<ClientRecord> clients;
};

/// Files, directories and lock recovery records behind one ordered log.
///
/// Thread-safe. No call waits for the disk, and no call runs a callback before it returns, so a
/// caller may hold its own mutexes. A mutation is atomic and visible at once; it survives a crash
/// once its position is durable, as does every earlier mutation. The store checks no permissions
/// and does not validate names.
class Store {
 public:
  static constexpr uint64_t kMaxFileSize = (uint64_t{1} << 44) - 4096;

  virtual ~Store() = default;

  /// Random, fixed at initialization, and the same on every replica.
  [[nodiscard]] virtual std::array<uint8_t, 16> get_store_id() const = 0;
  /// The wall-clock time that the store uses for timestamps.
  [[nodiscard]] virtual Timestamp get_current_time() const = 0;
  [[nodiscard]] virtual SpaceUsage get_space_usage() const = 0;

  /// Called for nearly every request, from every thread: takes no store-wide lock.
  [[nodiscard]] virtual StoreResult<FileMetadata> get_metadata(FileId file_id) const = 0;
  [[nodiscard]] virtual StoreResult<FileId> lookup_name(FileId directory_id,
                                                        std::string_view name) const = 0;
  /// Up to `max_count` entries with cookies above `cookie`, in cookie order.
  [[nodiscard]] virtual StoreResult<std::vector<StoredEntry>> list_directory(
      FileId directory_id, uint64_t cookie, size_t max_count) const = 0;
  [[nodiscard]] virtual StoreResult<std::string> read_symlink(FileId file_id) const = 0;
  /// Passes the path of each link of the file to `visit`, until that returns false: such as "/a/b",
  /// or "/" for the root. An orphan or an unknown file has none. Takes no store-wide lock, so a
  /// concurrent rename may show under both names. A `max_size` cuts each path to that many bytes,
  /// and each ancestor is then read only once.
  virtual void visit_paths(FileId file_id, std::optional<size_t> max_size,
                           const std::function<bool(std::string)>& visit) const = 0;
  /// The first `max_count` of those paths. All of them together can exceed the server's memory.
  [[nodiscard]] std::vector<std::string> list_paths(FileId file_id, size_t max_count = 2) const {
    std::vector<std::string> paths;
    visit_paths(file_id, std::nullopt, [&](std::string path) {
      paths.push_back(std::move(path));
      return paths.size() < max_count;
    });
    return paths;
  }

  virtual StoreResult<CreatedFile> create_file(FileId directory_id, std::string_view name,
                                               const NewFile& file,
                                               const CallRecord* call = nullptr) = 0;
  virtual StoreResult<LogPosition> link_file(FileId file_id, FileId directory_id,
                                             std::string_view name,
                                             const CallRecord* call = nullptr) = 0;
  /// Removes a name or an empty directory. A regular file that loses its last name, here or in
  /// `rename_entry`, remains as an orphan with `link_count` 0 until `delete_orphan`.
  virtual StoreResult<LogPosition> remove_entry(FileId directory_id, std::string_view name,
                                                const CallRecord* call = nullptr) = 0;
  virtual StoreResult<LogPosition> rename_entry(FileId source_directory_id,
                                                std::string_view source_name,
                                                FileId target_directory_id,
                                                std::string_view target_name,
                                                const CallRecord* call = nullptr) = 0;
  /// Does nothing unless the file is an orphan.
  virtual void delete_orphan(FileId file_id) = 0;
  [[nodiscard]] virtual std::vector<FileId> list_orphans() const = 0;
  virtual StoreResult<LogPosition> update_metadata(FileId file_id, const MetadataUpdate& update,
                                                   const CallRecord* call = nullptr) = 0;

  /// Returns kWouldBlock if the data must come from the disk: call `prefetch_range` and retry.
  virtual StoreResult<ReadOutcome> read_file(FileId file_id, uint64_t offset,
                                             std::span<char> output) = 0;
  /// Runs `callback` once, on a store thread, when a retry of the read can make progress.
  virtual void prefetch_range(FileId file_id, uint64_t offset, size_t length,
                              std::function<void()> callback) = 0;
  /// Returns kWouldBlock while the write buffer is full: call `call_when_writable` and retry.
  /// The file gets `times`, or the current time if that is null.
  virtual StoreResult<LogPosition> write_file(FileId file_id, uint64_t offset,
                                              std::string_view data,
                                              const CallRecord* call = nullptr,
                                              const WriteTimes* times = nullptr) = 0;
  /// Whether the mutation at `position`, and so each earlier one, has survived all crashes since.
  [[nodiscard]] virtual bool has_ancestor(LogPosition position) const = 0;
  /// Runs `callback` once, on a store thread, when a retry of the write can make progress.
  virtual void call_when_writable(std::function<void()> callback) = 0;
  /// Makes the part of the range that is within the file a hole. Like a truncation, it is accepted
  /// on a full disk while a few new blocks still fit; a truncation to size 0 always is.
  virtual StoreResult<LogPosition> deallocate_range(FileId file_id, DataExtent range,
                                                    const CallRecord* call = nullptr) = 0;
  /// The first range of 4 KiB blocks at or after `offset` that may hold data, clipped to the file
  /// and to `offset`. A hole or the end of the file follows it. Its length is 0 if there is none.
  /// A hole counts as data if only the disk could tell, or if 256 MiB of data precede it.
  virtual StoreResult<DataExtent> find_data_range(FileId file_id, uint64_t offset) = 0;
  /// At most `max_count` ascending disjoint ranges within the file that cover every byte that
  /// differs from the file when it had the change attribute `since_change`; bytes past its end at
  /// that time count as zeros. Exact to 4 KiB blocks, also across restarts and failovers, but may
  /// cover more: the whole file if `since_change` was lost in a crash. `max_count` must be
  /// positive.
  virtual StoreResult<std::vector<DataExtent>> list_changed_ranges(FileId file_id,
                                                                   uint64_t since_change,
                                                                   size_t max_count) = 0;

  /// Recovery records. These calls are accepted even when writes get kNoSpace or kWouldBlock.
  [[nodiscard]] virtual RecoveryRecords get_recovery_records() const = 0;
  virtual LogPosition put_lease_seconds(uint32_t lease_seconds) = 0;
  /// Creates the record, or replaces its identity and keeps its files.
  virtual LogPosition put_client_record(uint64_t record_id, std::string_view identity) = 0;
  /// Erases the record with all its files.
  virtual LogPosition erase_client_record(uint64_t record_id) = 0;
  /// These two do nothing if the client record does not exist. `file_id` need not exist.
  virtual LogPosition add_client_file(uint64_t record_id, FileId file_id) = 0;
  virtual LogPosition remove_client_file(uint64_t record_id, FileId file_id) = 0;

  /// `erase_client_record` also erases a call record.
  [[nodiscard]] virtual std::optional<CallRecord> find_call_record(uint64_t record_id) const = 0;
  /// Erases up to `max_count` records with an earlier time, and returns their number.
  virtual size_t erase_call_records_before(int64_t time_seconds, size_t max_count) = 0;

  /// The position of the latest mutation.
  [[nodiscard]] virtual LogPosition get_last_position() const = 0;
  /// Every mutation up to this position survives power loss (and, in a group, the loss of any one
  /// machine). One atomic load.
  [[nodiscard]] virtual LogPosition get_durable_position() const = 0;
  /// Runs `callback` once, on a store thread with no store mutex held, after `position` is durable.
  /// The callback may call the store. If the store fails or stops first, it is destroyed uncalled.
  virtual void call_when_durable(LogPosition position, std::function<void()> callback) = 0;
};

}  // namespace rangefs
