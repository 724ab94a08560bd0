#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "storage/store_types.h"

namespace rangefs {

class SnapshotBrowser;

/// The calls of a Store that change nothing.
///
/// Thread-safe. No call waits for the disk, and no call runs a callback before it returns, so a
/// caller may hold its own mutexes.
class StoreReader {
 public:
  static constexpr uint64_t kMaxFileSize = (uint64_t{1} << 44) - 4096;

  virtual ~StoreReader() = default;

  /// Random, fixed at initialization, and the same on every replica.
  [[nodiscard]] virtual std::array<uint8_t, 16> get_store_id() const = 0;
  /// The wall-clock time that the store uses for timestamps.
  [[nodiscard]] virtual Timestamp get_current_time() const = 0;
  /// Of the last creation or deletion of a named snapshot, or of the start or promotion if later.
  [[nodiscard]] virtual Timestamp get_snapshot_change_time() const = 0;
  [[nodiscard]] virtual SpaceUsage get_space_usage() const = 0;
  /// The same, within the tightest quota of the file's trees and of the user.
  [[nodiscard]] virtual SpaceUsage get_usable_space(FileId file_id, uint32_t uid) = 0;

  /// Called for nearly every request, from every thread: takes no store-wide lock.
  [[nodiscard]] virtual StoreResult<FileMetadata> get_metadata(FileId file_id) const = 0;
  [[nodiscard]] virtual StoreResult<FileId> lookup_name(FileId directory_id,
                                                        std::string_view name) const = 0;
  /// Up to `max_count` entries with cookies above `cookie`, in cookie order.
  [[nodiscard]] virtual StoreResult<std::vector<StoredEntry>> list_directory(
      FileId directory_id, uint64_t cookie, size_t max_count) const = 0;
  [[nodiscard]] virtual StoreResult<std::string> read_symlink(FileId file_id) const = 0;
  [[nodiscard]] virtual StoreResult<ExtendedAttributes> get_extended_attributes(
      FileId file_id) const = 0;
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

  /// Returns kWouldBlock if the data must come from the disk: call `prefetch_range` and retry.
  virtual StoreResult<ReadOutcome> read_file(FileId file_id, uint64_t offset,
                                             std::span<char> output) = 0;
  /// Ends the reservation that a woken change has: see `Store::queue_write`.
  virtual void end_reservation(WriteTicket ticket) = 0;
  /// Runs `callback` once, on a store thread, when a retry of the read can make progress, or with
  /// `has_failed` if a part of the range is unreadable. With an empty `callback` it is a hint,
  /// which is dropped while thousands of reads are queued.
  virtual void prefetch_range(FileId file_id, uint64_t offset, size_t length,
                              std::function<void(bool has_failed)> callback) = 0;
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

  /// Runs `task` once, on a store thread, where it may wait for the disk. If the store stops first,
  /// it is destroyed uncalled.
  virtual void browse_snapshots(std::function<void(SnapshotBrowser&)> task) = 0;

  /// Whether the mutation at `position`, and so each earlier one, has survived all crashes since.
  [[nodiscard]] virtual bool has_ancestor(LogPosition position) const = 0;
  /// Runs `callback` once, on a store thread, when the log has room for writes.
  virtual void call_when_writable(std::function<void()> callback) = 0;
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
