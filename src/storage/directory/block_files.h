#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "storage/directory/pending_reads.h"
#include "storage/directory/residency_reader.h"
#include "storage/directory/unsynced_writes.h"
#include "storage/worker.h"

namespace rangefs {

/// The block pool, as numbered files in one directory. Implements the block calls of Disk.
/// Thread-safe.
class BlockFiles {
 public:
  /// Opens every file, so that no read has to. A name is `prefix` and a number.
  static IoResult<std::unique_ptr<BlockFiles>> open(const std::filesystem::path& path,
                                                    const std::string& prefix = "",
                                                    bool is_read_only = false);
  ~BlockFiles();

  IoResult<> read_blocks(uint64_t offset, std::span<char> output, ReadMode mode);
  void read_ahead(DataExtent extent);
  [[nodiscard]] Duration get_pending_read_duration() const {
    return pending_reads_.get_longest_duration();
  }
  IoResult<> write_blocks(uint64_t offset, std::string_view data);
  void discard_blocks(DataExtent extent);
  void write_back_blocks(Disk::ProgressCallback on_progress);
  IoResult<> check_write_back();
  [[nodiscard]] IoResult<> check_block_file(uint64_t offset) const;
  void seal_blocks();
  IoResult<> sync_sealed_blocks();
  /// The space that is allocated ahead of a growing pool.
  [[nodiscard]] uint64_t get_prepared_size() const;

 private:
  /// Below the smallest limit of a Linux file system, which is 16 GiB for ext3 with 1 KiB blocks.
  static constexpr uint64_t kFileSize = uint64_t{8} << 30;
  static constexpr size_t kMaxFileCount = 16384;

  struct File {
    std::filesystem::path path;
    UniqueFd descriptor;
    uint64_t initial_size = 0;
    std::shared_ptr<char> mapping;  ///< See `ResidencyReader::map_file`.
  };

  /// Null if the file that holds `offset` does not exist.
  [[nodiscard]] File* find_file(uint64_t offset) const;
  IoResult<File*> open_file(uint64_t index);
  /// Whether a page of `range` is known to be absent from the page cache. Starts no I/O.
  bool is_uncached(const File& file, DataExtent range);
  IoResult<> read_file_part(uint64_t offset, std::span<char> output, ReadMode mode);
  /// `flags` are those of sync_file_range(2).
  void write_back_range(DataExtent range, unsigned flags);
  /// Writes back the queue until `UnsyncedWrites::get_taken_size` has reached `end_size`.
  void write_back_until(uint64_t end_size, Disk::ProgressCallback on_progress);
  void record_sync_error(const File& file, int error_number);
  /// Notes a write that has extended a file. Hold `mutex_`.
  void track_growth(DataExtent extent);
  /// Allocates a part of the file and of the page cache ahead of a growing pool. Returns whether it
  /// did. A virtual machine's first use of a page can cost the writer more than all its other work.
  bool prepare_growth();

  std::filesystem::path path_;
  std::string prefix_;
  bool is_read_only_ = false;
  std::array<std::atomic<File*>, kMaxFileCount> files_{};  ///< Owned.
  /// On overlayfs or with DAX, cachestat(2) never finds a page.
  std::atomic<bool> reports_cached_pages_ = false;
  ResidencyReader residency_reader_;
  PendingReads pending_reads_;  ///< Also the cached ones, which can block on some file systems.
  std::mutex mutex_;
  UnsyncedWrites unsynced_writes_{kFileSize};
  /// The kernel reports a writeback error once, to whichever call waits first.
  IoResult<> write_back_result_;
  std::shared_mutex write_back_mutex_;  ///< Shared from such a call until its error is recorded.
  std::mutex sync_mutex_;  ///< Held from taking the sealed ranges until they are durable.

  std::atomic<uint64_t> growth_end_offset_ = 0;  ///< Of the writes that have extended a file.
  uint64_t growth_size_ = 0;
  std::atomic<uint64_t> prepared_end_offset_ = 0;
  std::mutex preparation_mutex_;  ///< Held while the prepared space grows or is discarded.
  /// After prepared space was discarded, none is prepared until the pool reaches this offset.
  uint64_t preparation_start_offset_ = 0;
  uint64_t slow_end_offset_ = 0;
  uint64_t next_sample_offset_ = 0;  ///< `prepare_growth` allocates no page before it.
  Worker growth_worker_;
};

}  // namespace rangefs
