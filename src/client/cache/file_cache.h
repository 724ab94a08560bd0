#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <mutex>
#include <optional>
#include <span>

#include "client/cache/block_pool.h"
#include "rangefs/types.h"

namespace rangefs::client {

/// A READ or WRITE in flight. Its data may be stored only if no invalidation and no write of this
/// client has touched its range since it was sent: the server may have executed it before them.
class PendingIo : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 private:
  friend class FileCache;

  uint64_t offset_ = 0;
  uint64_t end_ = 0;
  uint64_t version_ = 0;
  bool is_overtaken_ = false;
};

/// Cached data and attributes of one file. It does not know who may use them: the caller checks its
/// authority first, and invalidates what others have changed before the authority returns.
///
/// `read_data` is thread-safe. All other calls, on all caches of one pool, must be serialized.
class FileCache {
 public:
  /// The cache must be cleared before it or `pool` is destroyed.
  explicit FileCache(BlockPool& pool) : pool_(pool) {}

  /// Fills `buffer`, up to the end of the file if that is known, and returns the number of bytes.
  /// Returns nothing if one of them is not cached.
  [[nodiscard]] std::optional<size_t> read_data(uint64_t offset, std::span<std::byte> buffer,
                                                AccessPattern pattern) const;
  /// The first offset in [offset, end) that a READ would have to fetch, or `end`.
  [[nodiscard]] uint64_t find_missing_offset(uint64_t offset, uint64_t end) const;

  /// These enclose each call that changes `range` or the size. Meanwhile the range, the end of the
  /// file and the attributes are not served: another client may already have seen the change.
  void begin_change(Range range);
  void end_change(Range range);
  [[nodiscard]] bool is_changing() const { return !changing_ranges_.empty(); }

  /// Call it when a request for `size` bytes at `offset` is sent.
  void track_io(PendingIo& io, uint64_t offset, uint64_t size);
  /// Stores the result of a tracked READ, unless it was overtaken.
  void store_read(PendingIo& io, std::span<const std::byte> data, AccessPattern pattern);
  /// Records that the tracked READ, which returned `size` bytes, reached the end of the file.
  void store_end_of_file(const PendingIo& io, size_t size);
  /// Applies a successful WRITE. If it was overtaken or is not tracked, its range is invalidated.
  void store_write(PendingIo& io, uint64_t offset, std::span<const std::byte> data);

  /// Forgets the attributes and `size` bytes at `offset`. `size` may be kToEndOfFile.
  void invalidate_range(uint64_t offset, uint64_t size);
  void clear() { invalidate_range(0, kToEndOfFile); }
  /// Forgets the attributes and the end of the file, and keeps the data.
  void invalidate_attributes();
  /// Frees the blocks that end within `size` bytes at `offset`, if only scans have read them.
  void evict_scanned_blocks(uint64_t offset, uint64_t size);

  struct VersionedAttributes {
    Attributes attributes;
    uint64_t namespace_version = 0;
  };
  /// Changes with each invalidation and write.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  /// Does nothing unless `version`, from the time of the request, is still current.
  void store_attributes(const VersionedAttributes& attributes, uint64_t version);
  [[nodiscard]] const VersionedAttributes* get_attributes() const {
    return attributes_ && changing_ranges_.empty() ? &*attributes_ : nullptr;
  }

 private:
  static constexpr uint64_t kUnknownOffset = std::numeric_limits<uint64_t>::max();

  void store_data(uint64_t offset, std::span<const std::byte> data, AccessPattern pattern);
  /// Null if there is no memory.
  Block* get_or_add_block(uint64_t index, AccessPattern pattern);
  void evict_block(Block& block);
  void erase_data(uint64_t offset, uint64_t end);
  void record_change(uint64_t offset, uint64_t end);
  void set_end_of_file(uint64_t offset);

  BlockPool& pool_;
  /// Taken by `read_data`, and by changes of the blocks and of the next two members.
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Block*> blocks_;
  uint64_t end_of_file_ = kUnknownOffset;  // The file's size is at most this.
  absl::InlinedVector<Range, 2> changing_ranges_;

  boost::intrusive::list<PendingIo, boost::intrusive::constant_time_size<false>> pending_ios_;
  std::optional<VersionedAttributes> attributes_;
  uint64_t version_ = 0;
};

}  // namespace rangefs::client
