#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "storage/file_io.h"

namespace rangefs {

/// Reads of the pool that never wait for the device, on a file system without RWF_NOWAIT. Where
/// mincore(2) sees the file system's cache, as on overlayfs and tmpfs, it decides. ZFS has a cache
/// of its own, so this class also keeps the blocks that blocking reads loaded last. Thread-safe.
class ResidencyReader {
 public:
  /// A mapping for `is_resident`, which is never accessed. Null if the file supports RWF_NOWAIT.
  static IoResult<std::shared_ptr<char>> map_file(int descriptor, uint64_t size,
                                                  const std::filesystem::path& path);
  /// Whether all pages of that part of a mapping are in the page cache.
  static bool is_resident(char* address, size_t size);

  /// Keeps what `read_file` puts into `output`, except the blocks that are written meanwhile.
  /// Offsets are those of the pool.
  IoResult<> load_blocks(uint64_t offset, std::span<char> output,
                         absl::FunctionRef<IoResult<>()> read_file);
  /// Call after a write.
  void erase_blocks(DataExtent extent);
  /// Returns false unless it has kept every block.
  bool read_blocks(uint64_t offset, std::span<char> output) const;

 private:
  /// Twice what the prefetch threads can load at once.
  static constexpr size_t kMaxBlockCount = (size_t{128} << 20) / kBlockSize;

  struct Block {
    uint64_t offset = 0;
    std::array<char, kBlockSize> data;
  };

  void keep_block(uint64_t offset, const char* data);

  mutable std::mutex mutex_;
  std::deque<Block> blocks_;  ///< Oldest first.
  absl::flat_hash_map<uint64_t, const Block*> blocks_by_offset_;
  /// By offset, the output of the latest load that is in progress.
  absl::flat_hash_map<uint64_t, const char*> loads_;
};

}  // namespace rangefs
