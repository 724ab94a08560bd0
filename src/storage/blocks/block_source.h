#pragma once

#include "storage/blocks/block_map.h"

namespace rangefs {

/// Reads blocks of the pool in one ReadMode. Thread-safe.
class BlockSource {
 public:
  BlockSource(Disk& disk, ReadMode mode) : disk_(disk), mode_(mode) {}
  virtual ~BlockSource() = default;

  [[nodiscard]] Disk& get_disk() const { return disk_; }
  [[nodiscard]] ReadMode get_mode() const { return mode_; }

  /// Reads consecutive blocks without verifying them.
  virtual IoResult<> read_unverified(uint64_t address, std::span<char> output) const {
    return disk_.read_blocks(get_pool_offset(address), output, mode_);
  }
  /// Starts to load blocks that a blocking read will need.
  void read_ahead(uint64_t address, uint64_t block_count) const {
    if (mode_ != ReadMode::kBlocking) return;
    disk_.read_ahead({get_pool_offset(address), block_count * kBlockSize});
  }
  /// Precondition: `pointer.is_stored()`.
  IoResult<> read_block(const BlockPointer& pointer, std::span<char> output) const {
    RANGEFS_RETURN_IF_ERROR(read_unverified(pointer.address, output));
    return verify_block(pointer, {output.data(), output.size()});
  }
  static IoResult<> verify_block(const BlockPointer& pointer, std::string_view block) {
    if (compute_checksum(block) == pointer.checksum) return {};
    return make_io_error(IoErrorKind::kCorrupt,
                         "the block at byte {} of the block pool has a wrong checksum",
                         get_pool_offset(pointer.address));
  }

 private:
  Disk& disk_;
  const ReadMode mode_;
};

}  // namespace rangefs
