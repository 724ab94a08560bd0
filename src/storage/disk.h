#pragma once

#include <filesystem>
#include <memory>

#include "base/time.h"
#include "storage/store_view.h"

namespace rangefs {

/// The unit of allocation and of checksums, and the alignment of every log offset, length and
/// buffer address passed to a Disk.
inline constexpr size_t kBlockSize = 4096;

constexpr uint64_t count_blocks(uint64_t size) { return (size + kBlockSize - 1) / kBlockSize; }
constexpr uint64_t round_up_to_block(uint64_t size) { return count_blocks(size) * kBlockSize; }

/// The block calls of Disk address the pool below this offset, and from it on the history files,
/// which hold the old versions of rows and block maps.
inline constexpr uint64_t kHistoryOffset = uint64_t{1} << 48;

enum class ReadMode : uint8_t {
  kBlocking,
  kCachedOnly,  ///< Fails with kWouldBlock instead of waiting for the device.
  kDirect,      ///< Reads the device even if the data is cached, and does not cache it.
};

/// The files of a store of format version 1: a metadata table, and one sparse data file without
/// checksums for each regular file. They are only read and shortened. Thread-safe.
class LegacyFiles {
 public:
  virtual ~LegacyFiles() = default;

  /// Visits every row in key order, and stops at the first error. There are none after the first
  /// `Disk::replace_checkpoints`.
  virtual IoResult<> scan_rows(StoreView::RowVisitor visitor) = 0;
  virtual IoResult<std::vector<FileId>> list_data_files() = 0;
  /// 0 for an absent file.
  virtual IoResult<uint64_t> get_data_size(FileId file_id) = 0;
  /// Fails with kCorrupt if the file is absent or too short.
  virtual IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output,
                               ReadMode mode) = 0;
  /// The first range at or after `offset` that is not a hole. Its length is 0 if there is none.
  virtual IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) = 0;
  /// Discards the bytes from `size` on, if there are any. Size 0 deletes the file.
  virtual IoResult<> truncate_data(FileId file_id, uint64_t size) = 0;
  /// Deletes the directory of the data files, which must be empty.
  virtual IoResult<> remove_directory() = 0;
};

/// Everything that a LogStore persists: a circular log, a pool of blocks, and a sequence of
/// checkpoint records. Calls block. Thread-safe.
///
/// A crash may drop or tear any write that precedes its `sync_log` or `sync_blocks`.
class Disk {
 public:
  using RecordVisitor = absl::FunctionRef<IoResult<>(std::string_view record)>;
  /// Returns whether to continue.
  using ProgressCallback = absl::FunctionRef<bool(double completed_fraction)>;

  virtual ~Disk() = default;

  /// Names the disk in messages.
  [[nodiscard]] virtual std::string get_name() const = 0;
  /// If true, the log cannot be written.
  [[nodiscard]] virtual bool is_read_only() const { return false; }
  /// Fills `total_bytes`, `available_bytes` and `available_file_count`.
  virtual IoResult<SpaceUsage> query_space() = 0;
  /// Sets the size of a file whose only purpose is to hold space that can be released later.
  virtual IoResult<> resize_reserve(uint64_t byte_count) = 0;

  /// Durably gives the log `byte_count` allocated bytes of unspecified contents.
  virtual IoResult<> create_log(uint64_t byte_count) = 0;
  /// Truncates the log, or allocates more of it. The next `sync_log` makes that durable.
  virtual IoResult<> resize_log(uint64_t byte_count) = 0;
  virtual IoResult<> read_log(uint64_t offset, std::span<char> output) = 0;
  virtual IoResult<> write_log(uint64_t offset, std::string_view data) = 0;
  virtual IoResult<> sync_log() = 0;
  /// Durably replaces a value of at most 512 bytes that is stored apart from the log.
  virtual IoResult<> write_log_mark(std::string_view mark) = 0;
  /// Empty if there is none.
  virtual IoResult<std::string> read_log_mark() = 0;
  /// Durably replaces a second such value.
  virtual IoResult<> write_log_mark_copy(std::string_view /*mark*/) { return {}; }
  /// Empty if there is none.
  virtual std::string read_log_mark_copy() { return {}; }

  /// Ranges of the pool are multiples of `kBlockSize`. One that was never written reads as
  /// unspecified bytes, or fails with kCorrupt.
  virtual IoResult<> read_blocks(uint64_t offset, std::span<char> output, ReadMode mode) = 0;
  /// Starts to load a range into the page cache, without waiting for it. Guarantees nothing.
  virtual void read_ahead(DataExtent /*extent*/) {}
  /// The age of the oldest `read_blocks` that may be waiting for the device.
  [[nodiscard]] virtual Duration get_pending_read_duration() const { return {}; }
  virtual IoResult<> write_blocks(uint64_t offset, std::string_view data) = 0;
  /// Returns the space of a range to the file system, if that supports holes.
  virtual void discard_blocks(DataExtent extent) = 0;
  /// Writes recently changed blocks to the device, a few at a time, so that `sync_blocks` has
  /// little left to queue in front of log writes. Guarantees nothing; `sync_blocks` reports errors.
  /// It takes the oldest first, and `on_progress` runs after each few requests.
  virtual void write_back_blocks(ProgressCallback /*on_progress*/) {}
  /// Fails once `write_back_blocks` has met an error.
  virtual IoResult<> check_write_back() { return {}; }
  /// Fails if the file for `offset` of the pool is absent.
  virtual IoResult<> check_block_file(uint64_t /*offset*/) { return {}; }
  /// Makes every completed `write_blocks` durable.
  virtual IoResult<> sync_blocks() = 0;
  /// `sync_sealed_blocks` makes durable every `write_blocks` that was completed before the latest
  /// `seal_blocks`. Unlike `sync_blocks`, it does not wait for a backlog of later writes.
  virtual void seal_blocks() {}
  virtual IoResult<> sync_sealed_blocks() { return sync_blocks(); }

  /// Visits the verified records, oldest first, and stops at the first error.
  virtual IoResult<> read_checkpoints(RecordVisitor visitor) = 0;
  /// Atomic and durable. Precondition: `read_checkpoints` or `replace_checkpoints` has succeeded.
  virtual IoResult<> append_checkpoint(std::string_view record) = 0;
  /// Atomically and durably makes `record` the only one.
  virtual IoResult<> replace_checkpoints(std::string_view record) = 0;
  /// Starts or continues a second sequence of records, which a start ignores. A failure discards
  /// that sequence, as do `read_checkpoints` and `replace_checkpoints`. The calls that would
  /// continue it then fail with kWouldBlock.
  virtual IoResult<> stage_checkpoint(std::string_view record, bool is_first) = 0;
  /// Atomically and durably makes the staged records the only ones. If it fails with kNoSpace or
  /// kWouldBlock, it has discarded them instead.
  virtual IoResult<> commit_staged_checkpoints() = 0;
  /// Durably makes earlier releases refuse the store, as each checkpoint does too. Precondition:
  /// `read_checkpoints` has visited a record, or `replace_checkpoints` has succeeded.
  virtual IoResult<> raise_format_version() { return {}; }

  /// Null unless the disk had files of format version 1 when it was opened.
  virtual LegacyFiles* get_legacy_files() = 0;
};

struct DirectoryOptions {
  /// If false, a directory that holds no store is an error.
  bool may_create = true;
  /// If true, the directory is not changed: writes stay in memory until the Disk is destroyed.
  bool is_read_only = false;
};

/// Opens a data directory, sets its mode to 0700 and locks it until the Disk is destroyed.
/// Fails with kLocked if it is in use, and with kInvalid if it holds files but no store.
IoResult<std::shared_ptr<Disk>> open_data_directory(const std::filesystem::path& path,
                                                    const DirectoryOptions& options = {});

/// Whether a checkpoint would raise the directory's format version.
bool has_earlier_format(const std::filesystem::path& data_directory);

}  // namespace rangefs
