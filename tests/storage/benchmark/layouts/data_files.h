#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>

#include "base/unique_fd.h"
#include "storage/disk.h"

namespace rangefs {

/// The sparse files of one directory, named by file ID, behind a bounded cache of descriptors.
/// Implements the data calls of Disk. Thread-safe, but only one thread at a time may change a file.
class DataFiles {
 public:
  DataFiles(std::filesystem::path path, UniqueFd directory, size_t max_open_files);

  IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output, ReadMode mode);
  void read_ahead(FileId file_id, DataExtent extent);
  IoResult<> write_data(FileId file_id, uint64_t offset, std::string_view data);
  IoResult<> truncate_data(FileId file_id, uint64_t size);
  IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset);
  IoResult<std::vector<FileId>> list_files();
  void write_back_files(Disk::ProgressCallback on_progress);
  IoResult<> sync_files();

 private:
  enum class OpenMode : uint8_t { kCachedOnly, kExisting, kCreate };
  using Descriptor = std::shared_ptr<UniqueFd>;

  struct alignas(64) Shard {
    using Entries = std::list<std::pair<FileId, Descriptor>>;

    /// Removes the entry, and returns its descriptor to be closed outside the mutex.
    Descriptor take_entry(FileId file_id);

    std::mutex mutex;
    Entries entries;  ///< The most recently used one is first.
    absl::flat_hash_map<FileId, Entries::iterator> entries_by_file_id;
    uint64_t deletion_count = 0;
  };
  static constexpr size_t kShardCount = 32;

  struct DirtyRange {
    FileId file_id = 0;
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    auto operator<=>(const DirtyRange&) const = default;
  };

  /// The ranges written since the last call: sorted, and merged where they touch.
  std::vector<DirtyRange> take_dirty_ranges();
  /// Writes the batches that `take_batch` returns, up to an empty one.
  void write_back_batches(absl::FunctionRef<std::span<const DirtyRange>()> take_batch,
                          size_t queue_depth);

  /// Null if the file does not exist.
  IoResult<Descriptor> open_file(FileId file_id, OpenMode mode);
  [[nodiscard]] int open_descriptor(FileId file_id, OpenMode mode) const;
  void evict_from_each_shard();
  [[nodiscard]] tl::unexpected<IoError> make_file_error(int error_number, std::string_view action,
                                                        FileId file_id) const;

  std::filesystem::path path_;
  UniqueFd directory_;
  size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
  std::mutex dirty_mutex_;
  std::vector<DirtyRange> dirty_ranges_;
};

}  // namespace rangefs
