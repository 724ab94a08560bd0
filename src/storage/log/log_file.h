#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "storage/file_io.h"
#include "storage/format.h"
#include "storage/log/helper_thread.h"

namespace rangefs {

/// Writes zeros to a range of the log file. A first write to an allocated block changes file system
/// metadata, which a commit would have to sync as well.
IoResult<> zero_log(Disk& disk, DataExtent extent);

/// The anchor of an empty log. Fails with kInvalid for a wrong size.
IoResult<LogAnchor> make_log_anchor(uint64_t log_bytes, uint64_t log_salt);

/// Recycles log buffers of one size, so that a mutation does not pay for page faults while it holds
/// the LogWriter's mutex. Thread-safe.
class LogBufferPool : public std::enable_shared_from_this<LogBufferPool> {
 public:
  explicit LogBufferPool(size_t buffer_size) : buffer_size_(buffer_size) {}
  /// The buffer returns to the pool with its last reference.
  std::shared_ptr<char> take_buffer();
  /// Adds one spare buffer whose pages are resident, unless the pool has `byte_count` in all.
  /// Returns whether it did.
  bool add_spare_buffer(uint64_t byte_count);

 private:
  size_t buffer_size_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<char>> spare_buffers_;
  std::atomic<size_t> buffer_count_ = 0;  ///< Including those in use.
};

/// The unit of group commit: a header, mutations and zero padding to a block boundary, so that a
/// torn write cannot damage an earlier frame.
struct Frame {
  static constexpr size_t kHeaderSize = 40;

  std::shared_ptr<char> data;  ///< Points at the header. May share a buffer with other frames.
  size_t payload_size = 0;
  uint64_t log_offset = 0;
  LogCursor previous;
  LogCursor last;

  [[nodiscard]] std::string_view get_payload() const {
    return {data.get() + kHeaderSize, payload_size};
  }
  [[nodiscard]] size_t get_size() const { return round_up_to_block(kHeaderSize + payload_size); }
  [[nodiscard]] uint64_t get_end_offset() const { return log_offset + get_size(); }
};

/// Reads and writes frames in the circular log of a disk. Thread-safe.
///
/// Damage to the last frame must not pass for a torn write once it is acknowledged. So a frame has
/// either a copy in the free part of the log, which shares its sync, or a mark after its sync.
class LogFile {
 public:
  /// Each rewind adds 1 to the salt. `visit_earlier_frames` reads back through this many.
  static constexpr uint64_t kMaxRewindCount = 16;

  LogFile(Disk& disk, const LogAnchor& anchor)
      : disk_(disk),
        salt_(anchor.log_salt),
        initial_capacity_(anchor.log_bytes),
        capacity_(anchor.log_bytes),
        capacities_by_offset_{{0, anchor.log_bytes}} {}

  /// The size that the latest checkpoint records.
  [[nodiscard]] uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] size_t get_max_frame_size() const {
    return compute_max_frame_size(initial_capacity_);
  }
  [[nodiscard]] size_t get_max_write_size() const {
    return std::min<uint64_t>(kMaxBatchBytes / 2, initial_capacity_ / 16);
  }

  /// From the frame at `start_offset` on, which must not be written yet, frames can be replayed
  /// with either capacity. `capacity` must be a multiple of the current one: a frame's two
  /// locations are then equal, or the second is beyond the current log.
  void begin_growth(uint64_t capacity, uint64_t start_offset);
  /// What a checkpoint at `log_offset` must record: the new capacity once it is past
  /// `start_offset`.
  [[nodiscard]] uint64_t get_checkpoint_capacity(uint64_t log_offset) const;
  /// Call when a checkpoint has recorded `capacity`.
  void set_capacity(uint64_t capacity) { capacity_ = capacity; }

  /// Lets `write_frame` write a frame and its copy at the same time.
  void start_thread() { copy_thread_.start_thread("store-log-copy"); }
  /// Whether `frame` is small enough for a copy, which overwrites nothing from `start_offset` on.
  [[nodiscard]] bool can_copy_frame(const Frame& frame, uint64_t start_offset) const;
  /// Fills in the header and the padding, and writes the frame without syncing it. The previous
  /// frame must be durable: recovery relies on that to tell a torn tail from corruption.
  IoResult<> write_frame(const Frame& frame, bool has_copy = false) const;
  /// Reads consecutive frames again, given all their fields but `data`, and joins their payloads in
  /// one frame. kNotInLog if they were overwritten.
  IoResult<Frame> reload_frames(std::span<const Frame> frames) const;
  /// Durably records, apart from the log, that the frames up to `log_offset` are durable.
  IoResult<> write_mark(uint64_t log_offset) const;
  /// The same in a second file.
  IoResult<> write_mark_copy(uint64_t log_offset) const;
  /// Visits the frames that follow the checkpoint and are intact or have an intact copy, and
  /// returns the offset after them.
  IoResult<uint64_t> visit_frames(const LogAnchor& anchor,
                                  absl::FunctionRef<IoResult<>(Frame)> visitor) const {
    return visit_frames(anchor, visitor, /*is_replay=*/false);
  }
  /// The same, but fails with kCorrupt if the mark or a later frame proves that a damaged one
  /// was once durable. Otherwise it rewrites that frame from its copy, without a sync.
  IoResult<> replay_frames(const LogAnchor& anchor,
                           absl::FunctionRef<IoResult<>(Frame)> visitor) const;

  /// Visits, newest first and without their data, the frames that precede `end_offset` and have not
  /// been overwritten, until `visitor` returns false. The oldest one is left out, because only its
  /// predecessor could supply its `previous`.
  IoResult<> visit_earlier_frames(uint64_t end_offset,
                                  absl::FunctionRef<bool(Frame)> visitor) const;

 private:
  class Window;

  [[nodiscard]] static uint64_t compute_max_frame_size(uint64_t capacity) {
    return std::min<uint64_t>(kMaxBatchBytes, round_up_to_block(capacity / 8));
  }
  /// The capacity by which `log_offset` is read, and the log offset up to which it applies.
  [[nodiscard]] std::pair<uint64_t, uint64_t> find_capacity(uint64_t log_offset) const;
  IoResult<> write_blocks(uint64_t log_offset, std::string_view bytes, uint64_t capacity) const;
  /// How far after a frame its copy is. The next frame cannot reach it.
  [[nodiscard]] uint64_t get_copy_distance() const;
  /// Reads the frame that follows `previous` at `log_offset`, from `distance` bytes after there.
  /// Nothing if it is not intact.
  IoResult<std::optional<Frame>> read_frame(Window& window, uint64_t log_offset,
                                            const LogCursor& previous, uint64_t distance) const;
  IoResult<uint64_t> visit_frames(const LogAnchor& anchor,
                                  absl::FunctionRef<IoResult<>(Frame)> visitor,
                                  bool is_replay) const;
  IoResult<> read_blocks(uint64_t log_offset, std::span<char> output) const;
  [[nodiscard]] std::string encode_mark(uint64_t log_offset) const;
  /// Nothing if the mark is absent, damaged or of an earlier log.
  [[nodiscard]] std::optional<uint64_t> decode_mark(std::string_view mark) const;
  /// Fails if the log is known to have continued past the damaged frame at `log_offset`.
  IoResult<> check_log_end(uint64_t log_offset, uint64_t limit_offset) const;
  /// The frame that the header at `data` describes, if it was written for `log_offset`.
  [[nodiscard]] std::optional<Frame> decode_header(const char* data, uint64_t log_offset,
                                                   uint64_t max_rewind_count = 0) const;

  Disk& disk_;
  const uint64_t salt_;
  const uint64_t initial_capacity_;
  std::atomic<uint64_t> capacity_;
  mutable std::mutex mutex_;
  /// Frames from before a growth stay where they are, for standbys and snapshots.
  std::map<uint64_t, uint64_t> capacities_by_offset_;
  mutable HelperThread copy_thread_;
};

}  // namespace rangefs
