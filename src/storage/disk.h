#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <compare>
#include <filesystem>
#include <memory>

#include "storage/store_view.h"

namespace rangefs {

/// The alignment of every log offset, length and buffer address passed to a Disk.
inline constexpr size_t kLogBlockSize = 4096;

/// One transaction: first the erasures, then `rows`.
struct MetadataDelta {
  bool erases_all_rows = false;
  absl::btree_set<MetadataKey> erased_keys;  ///< Each erases every row that it covers.
  absl::btree_map<MetadataKey, std::string> rows;
};

enum class ReadMode : uint8_t { kBlocking, kCachedOnly };

/// Everything that a LogStore persists: a fixed-size log file, one sparse data file per regular
/// file, and a transactional metadata table. Calls block. Thread-safe.
///
/// A crash may drop or tear any write that precedes its `sync_log` or `sync_data`.
class Disk {
 public:
  using RowVisitor = absl::FunctionRef<IoResult<>(const MetadataKey&, std::string_view value)>;
  using ProgressCallback = absl::FunctionRef<void(double completed_fraction)>;

  virtual ~Disk() = default;

  /// Names the disk in messages.
  [[nodiscard]] virtual std::string get_name() const = 0;
  /// Fills `total_bytes`, `available_bytes` and `available_file_count`.
  virtual IoResult<SpaceUsage> query_space() = 0;
  /// Sets the size of a file whose only purpose is to hold space that can be released later.
  virtual IoResult<> resize_reserve(uint64_t byte_count) = 0;

  /// Durably replaces the log with `byte_count` allocated zero bytes.
  virtual IoResult<> create_log(uint64_t byte_count) = 0;
  /// Truncates the log, or allocates more of it. The next `sync_log` makes that durable.
  virtual IoResult<> resize_log(uint64_t byte_count) = 0;
  virtual IoResult<> read_log(uint64_t offset, std::span<char> output) = 0;
  virtual IoResult<> write_log(uint64_t offset, std::string_view data) = 0;
  virtual IoResult<> sync_log() = 0;
  /// A read-only view of the whole log that occupies only page cache, or null if there is none.
  virtual std::shared_ptr<char> map_log() { return nullptr; }

  /// Holes, bytes past the end and absent files read as zeros. With kCachedOnly, fails with
  /// kWouldBlock instead of waiting for the device.
  virtual IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output,
                               ReadMode mode) = 0;
  /// Starts to load a range into the page cache, without waiting for it. Guarantees nothing.
  virtual void read_ahead(FileId /*file_id*/, DataExtent /*extent*/) {}
  /// Creates the data file if it is absent.
  virtual IoResult<> write_data(FileId file_id, uint64_t offset, std::string_view data) = 0;
  /// Discards the bytes from `size` on. Size 0 deletes the data file; any other size creates it.
  virtual IoResult<> truncate_data(FileId file_id, uint64_t size) = 0;
  /// The first range at or after `offset` that is not a hole. Its length is 0 if there is none.
  virtual IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) = 0;
  virtual IoResult<std::vector<FileId>> list_data_files() = 0;
  /// Writes recently changed data to the device, a few blocks at a time, so that `sync_data` has
  /// little left to queue in front of log writes. Guarantees nothing; `sync_data` reports errors.
  /// `on_progress` runs before each few requests, on any thread, and may block to postpone them.
  virtual void write_back_data(ProgressCallback /*on_progress*/) {}
  /// Makes every completed `write_data` and `truncate_data` durable.
  virtual IoResult<> sync_data() = 0;

  /// Visits every row in key order, and stops at the first error.
  virtual IoResult<> scan_metadata(RowVisitor visitor) = 0;
  /// Atomic and durable.
  virtual IoResult<> commit_metadata(const MetadataDelta& delta) = 0;
};

struct DirectoryOptions {
  /// If false, a directory that holds no store is an error.
  bool may_create = true;
  /// The most data files kept open. 0: two fifths of the descriptor limit of the process.
  size_t max_open_files = 0;
};

/// Opens a data directory, sets its mode to 0700 and locks it until the Disk is destroyed.
/// Fails with kLocked if it is in use, and with kInvalid if it holds files but no store.
IoResult<std::shared_ptr<Disk>> open_data_directory(const std::filesystem::path& path,
                                                    const DirectoryOptions& options = {});

}  // namespace rangefs
