#include "storage/log/log_file.h"

#include "base/check.h"

namespace rangefs {
namespace {

constexpr uint32_t kFrameMagic = 0x52464c01;  // "RFL" and the version.
constexpr uint32_t kMarkMagic = 0x52464b01;   // "RFK" and the version.
constexpr size_t kChecksumOffset = Frame::kHeaderSize - sizeof(uint64_t);
/// How far past a damaged frame recovery looks for a later one: more than the mark lags behind.
constexpr uint64_t kCorruptionScanBytes = 8 * kMaxBatchBytes;

/// For a larger frame, a mark and a second sync take less time than a copy.
constexpr uint64_t kMaxCopiedFrameSize = 256 << 10;

struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint32_t payload_size = 0;
  uint64_t log_offset = 0;
  LogCursor last;
};

}  // namespace

IoResult<LogAnchor> make_log_anchor(uint64_t log_bytes, uint64_t log_salt) {
  if (!is_valid_log_size(log_bytes)) {
    return make_io_error(IoErrorKind::kInvalid,
                         "log_bytes={} must be a multiple of 4096 between 64 KiB and 1 TiB",
                         log_bytes);
  }
  return LogAnchor{.log_bytes = log_bytes, .log_salt = log_salt};
}

IoResult<> zero_log(Disk& disk, DataExtent extent) {
  const size_t buffer_size = std::min(kMaxBatchBytes, extent.length);
  const auto zeros = allocate_aligned_buffer(buffer_size);
  std::fill_n(zeros.get(), buffer_size, '\0');
  for (uint64_t size = 0; size < extent.length; size += buffer_size) {
    RANGEFS_RETURN_IF_ERROR(disk.write_log(
        extent.offset + size, {zeros.get(), std::min(buffer_size, extent.length - size)}));
  }
  return {};
}

std::shared_ptr<char> LogBufferPool::take_buffer() {
  const std::lock_guard lock{mutex_};
  if (spare_buffers_.empty()) {
    spare_buffers_.push_back(allocate_aligned_buffer(buffer_size_));
    ++buffer_count_;
  }
  std::shared_ptr<char> buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  char* data = buffer.get();
  return {data, [pool = shared_from_this(), buffer = std::move(buffer)](char*) mutable {
            const std::lock_guard pool_lock{pool->mutex_};
            pool->spare_buffers_.push_back(std::move(buffer));
          }};
}

bool LogBufferPool::add_spare_buffer(uint64_t byte_count) {
  if (buffer_count_ * buffer_size_ >= byte_count) return false;
  std::shared_ptr<char> buffer = allocate_aligned_buffer(buffer_size_);
  std::fill_n(buffer.get(), buffer_size_, '\0');
  const std::lock_guard lock{mutex_};
  spare_buffers_.insert(spare_buffers_.begin(), std::move(buffer));
  ++buffer_count_;
  return true;
}

/// Serves ascending reads from large sequential ones.
class LogFile::Window {
 public:
  explicit Window(const LogFile& log)
      : log_(log),
        window_size_(2 * log.get_max_frame_size()),
        pool_(std::make_shared<LogBufferPool>(window_size_)) {}

  IoResult<std::shared_ptr<char>> read_range(uint64_t log_offset, size_t size) {
    if (log_offset < start_offset_ || log_offset + size > end_offset_) {
      // An unreadable block fails only the reads that need it.
      if (log_offset < failed_end_offset_) return read_exact_range(log_offset, size);
      std::shared_ptr<char> buffer = pool_->take_buffer();
      if (!log_.read_blocks(log_offset, {buffer.get(), window_size_})) {
        failed_end_offset_ = log_offset + window_size_;
        return read_exact_range(log_offset, size);
      }
      buffer_ = std::move(buffer);
      start_offset_ = log_offset;
      end_offset_ = log_offset + window_size_;
    }
    return std::shared_ptr<char>{buffer_, buffer_.get() + (log_offset - start_offset_)};
  }

 private:
  IoResult<std::shared_ptr<char>> read_exact_range(uint64_t log_offset, size_t size) const {
    std::shared_ptr<char> buffer = allocate_aligned_buffer(size);
    RANGEFS_RETURN_IF_ERROR(log_.read_blocks(log_offset, {buffer.get(), size}));
    return buffer;
  }

  const LogFile& log_;
  const size_t window_size_;
  const std::shared_ptr<LogBufferPool> pool_;
  std::shared_ptr<char> buffer_;
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t failed_end_offset_ = 0;  ///< Of the last window that could not be read whole.
};

uint64_t LogFile::get_copy_distance() const {
  // Also far enough that one damaged extent of the device seldom has both.
  const uint64_t capacity = capacity_;
  const uint64_t max_frame_size = compute_max_frame_size(capacity);
  return std::max(max_frame_size + std::min(max_frame_size, kMaxCopiedFrameSize),
                  round_up_to_block(capacity / 32));
}

bool LogFile::can_copy_frame(const Frame& frame, uint64_t start_offset) const {
  const uint64_t capacity = capacity_;
  const std::lock_guard lock{mutex_};
  const auto& [growth_offset, next_capacity] = *capacities_by_offset_.rbegin();
  // During a growth, recovery may use either capacity, and so either distance. Just after one, a
  // copy could overwrite recent frames, which are still where the old capacity put them.
  const bool is_settled = next_capacity == capacity &&
                          (growth_offset == 0 || frame.log_offset >= growth_offset + capacity / 2);
  static const uint64_t max_size =
      getenv("TRIAL_COPY") ? atoi(getenv("TRIAL_COPY")) << 10 : kMaxCopiedFrameSize;
  return is_settled && frame.get_size() <= max_size &&
         frame.get_end_offset() + get_copy_distance() - start_offset <= capacity;
}

IoResult<> LogFile::write_frame(const Frame& frame, bool has_copy) const {
  XdrWriter header;
  header(FrameHeader{kFrameMagic, static_cast<uint32_t>(frame.payload_size), frame.log_offset,
                     frame.last});
  header(compute_checksum(header.get_bytes(), salt_));
  char* data = frame.data.get();
  header.get_bytes().copy(data, Frame::kHeaderSize);
  std::fill(data + Frame::kHeaderSize + frame.payload_size, data + frame.get_size(), '\0');

  const std::string_view bytes{data, frame.get_size()};
  const uint64_t capacity = capacity_;
  if (has_copy) {
    const uint64_t copy_offset = frame.log_offset + get_copy_distance();
    IoResult<> written;
    IoResult<> copied;
    copy_thread_.run_concurrently(
        [&] { written = write_blocks(frame.log_offset, bytes, capacity); },
        [&] { copied = write_blocks(copy_offset, bytes, capacity); });
    return written ? copied : written;
  }
  RANGEFS_RETURN_IF_ERROR(write_blocks(frame.log_offset, bytes, capacity));
  const uint64_t next_capacity = find_capacity(frame.log_offset).first;
  const bool has_one_location =
      next_capacity == capacity || frame.log_offset % next_capacity + bytes.size() <= capacity;
  return has_one_location ? IoResult<>{} : write_blocks(frame.log_offset, bytes, next_capacity);
}

void LogFile::begin_growth(uint64_t capacity, uint64_t start_offset) {
  RANGEFS_CHECK(capacity % capacity_ == 0);
  const std::lock_guard lock{mutex_};
  capacities_by_offset_[start_offset] = capacity;
}

uint64_t LogFile::get_checkpoint_capacity(uint64_t log_offset) const {
  return log_offset == 0 ? capacity_.load() : find_capacity(log_offset - 1).first;
}

std::pair<uint64_t, uint64_t> LogFile::find_capacity(uint64_t log_offset) const {
  const std::lock_guard lock{mutex_};
  const auto next = capacities_by_offset_.upper_bound(log_offset);
  return {std::prev(next)->second, next == capacities_by_offset_.end() ? UINT64_MAX : next->first};
}

IoResult<> LogFile::write_blocks(uint64_t log_offset, std::string_view bytes,
                                 uint64_t capacity) const {
  const uint64_t file_offset = log_offset % capacity;
  const std::string_view first_part = bytes.substr(0, capacity - file_offset);
  RANGEFS_RETURN_IF_ERROR(disk_.write_log(file_offset, first_part));
  if (first_part.size() == bytes.size()) return {};
  return disk_.write_log(0, bytes.substr(first_part.size()));
}

IoResult<> LogFile::read_blocks(uint64_t log_offset, std::span<char> output) const {
  while (!output.empty()) {
    const auto [capacity, end_offset] = find_capacity(log_offset);
    const uint64_t file_offset = log_offset % capacity;
    const size_t size = std::min({output.size(), capacity - file_offset, end_offset - log_offset});
    RANGEFS_RETURN_IF_ERROR(disk_.read_log(file_offset, output.first(size)));
    log_offset += size;
    output = output.subspan(size);
  }
  return {};
}

std::optional<Frame> LogFile::decode_header(const char* data, uint64_t log_offset,
                                            uint64_t max_rewind_count) const {
  XdrReader reader{{data, Frame::kHeaderSize}};
  const auto header = reader.read_value<FrameHeader>();
  const Frame frame{
      .payload_size = header.payload_size, .log_offset = log_offset, .last = header.last};
  if (header.magic != kFrameMagic || header.log_offset != log_offset ||
      frame.get_size() > get_max_frame_size()) {
    return std::nullopt;
  }
  const auto checksum = reader.read_value<uint64_t>();
  for (uint64_t count = 0; count <= max_rewind_count; ++count) {
    if (checksum == compute_checksum({data, kChecksumOffset}, salt_ - count)) return frame;
  }
  return std::nullopt;
}

IoResult<Frame> LogFile::reload_frames(std::span<const Frame> frames) const {
  Frame frame = frames.front();
  const size_t size = frames.back().get_end_offset() - frame.log_offset;
  frame.data = allocate_aligned_buffer(size);
  RANGEFS_RETURN_IF_ERROR(read_blocks(frame.log_offset, {frame.data.get(), size}));
  char* payload = frame.data.get() + Frame::kHeaderSize;
  for (const Frame& next : frames.subspan(1)) {
    std::memmove(payload + frame.payload_size, payload + (next.log_offset - frame.log_offset),
                 next.payload_size);
    frame.payload_size += next.payload_size;
    frame.last = next.last;
  }
  if (verify_mutations(frame.get_payload(), frame.previous) != frame.last) {
    return make_io_error(IoErrorKind::kNotInLog, "the log no longer holds position {}",
                         frame.last.position);
  }
  return frame;
}

IoResult<> LogFile::visit_earlier_frames(uint64_t end_offset,
                                         absl::FunctionRef<bool(Frame)> visitor) const {
  const auto window = allocate_aligned_buffer(get_max_frame_size());
  std::optional<Frame> later_frame;
  while (end_offset > 0) {
    const uint64_t window_size = std::min<uint64_t>(end_offset, get_max_frame_size());
    const uint64_t window_offset = end_offset - window_size;
    RANGEFS_RETURN_IF_ERROR(read_blocks(window_offset, {window.get(), window_size}));
    const uint64_t window_end_offset = end_offset;
    for (uint64_t offset = end_offset; offset > window_offset;) {
      offset -= kBlockSize;
      const auto frame =
          decode_header(window.get() + (offset - window_offset), offset, kMaxRewindCount);
      if (!frame || frame->get_end_offset() != end_offset) continue;
      if (later_frame) later_frame->previous = frame->last;
      if (later_frame && !visitor(*later_frame)) return {};
      later_frame = frame;
      end_offset = offset;
    }
    if (end_offset == window_end_offset) break;
  }
  return {};
}

IoResult<std::optional<Frame>> LogFile::read_frame(Window& window, uint64_t log_offset,
                                                   const LogCursor& previous,
                                                   uint64_t distance) const {
  auto data = window.read_range(log_offset + distance, kBlockSize);
  RANGEFS_RETURN_IF_ERROR(data);
  auto frame = decode_header(data->get(), log_offset);
  if (!frame) return std::nullopt;
  data = window.read_range(log_offset + distance, frame->get_size());
  RANGEFS_RETURN_IF_ERROR(data);
  frame->data = std::move(*data);
  frame->previous = previous;
  if (verify_mutations(frame->get_payload(), previous) != frame->last) return std::nullopt;
  return frame;
}

IoResult<uint64_t> LogFile::visit_frames(const LogAnchor& anchor,
                                         absl::FunctionRef<IoResult<>(Frame)> visitor,
                                         bool is_replay) const {
  Window window{*this};
  const uint64_t limit_offset = anchor.log_offset + capacity_;
  uint64_t log_offset = anchor.log_offset;
  LogCursor cursor = anchor.cursor;
  while (log_offset < limit_offset) {
    auto frame = read_frame(window, log_offset, cursor, 0);
    if (!frame || !*frame) {
      if (is_replay) RANGEFS_RETURN_IF_ERROR(check_log_end(log_offset, limit_offset));
      auto copy = read_frame(window, log_offset, cursor, get_copy_distance());
      // An acknowledged frame has a copy or is before the mark, so one unreadable block is
      // harmless.
      if (!frame &&
          (!copy || (!*copy && !(is_replay && decode_mark(disk_.read_log_mark_copy()))))) {
        return make_io_error(frame.error().kind, "the log is unreadable at byte {}: {}",
                             log_offset % capacity_, frame.error().message);
      }
      if (!copy || !*copy) return log_offset;
      frame = std::move(copy);
      if (is_replay && !disk_.is_read_only()) RANGEFS_RETURN_IF_ERROR(write_frame(**frame));
    }
    cursor = (*frame)->last;
    log_offset = (*frame)->get_end_offset();
    RANGEFS_RETURN_IF_ERROR(visitor(std::move(**frame)));
  }
  if (is_replay) RANGEFS_RETURN_IF_ERROR(check_log_end(log_offset, limit_offset));
  return log_offset;
}

IoResult<> LogFile::replay_frames(const LogAnchor& anchor,
                                  absl::FunctionRef<IoResult<>(Frame)> visitor) const {
  return visit_frames(anchor, visitor, /*is_replay=*/true).map([](uint64_t /*end_offset*/) {});
}

std::string LogFile::encode_mark(uint64_t log_offset) const {
  const std::string mark = encode_xdr(kMarkMagic, log_offset);
  return mark + encode_value(compute_checksum(mark, salt_));
}

IoResult<> LogFile::write_mark(uint64_t log_offset) const {
  return disk_.write_log_mark(encode_mark(log_offset));
}

IoResult<> LogFile::write_mark_copy(uint64_t log_offset) const {
  return disk_.write_log_mark_copy(encode_mark(log_offset));
}

std::optional<uint64_t> LogFile::decode_mark(std::string_view mark) const {
  uint32_t magic = 0;
  uint64_t log_offset = 0;
  uint64_t checksum = 0;
  if (XdrReader{mark}(magic, log_offset, checksum) && magic == kMarkMagic &&
      checksum == compute_checksum(encode_xdr(magic, log_offset), salt_)) {
    return log_offset;
  }
  return std::nullopt;
}

IoResult<> LogFile::check_log_end(uint64_t log_offset, uint64_t limit_offset) const {
  const auto make_error = [&](uint64_t later_offset) {
    return make_io_error(IoErrorKind::kCorrupt,
                         "the log is corrupt at byte {}: the frame there is damaged, but the log "
                         "continued to byte {}, so acknowledged changes would be lost; restore "
                         "the data directory from a backup or a replica, or copy what is "
                         "readable with `rangefs export --salvage`",
                         log_offset % capacity_, later_offset % capacity_);
  };
  const std::optional<uint64_t> mark_offset = std::max(
      decode_mark(disk_.read_log_mark().value_or("")), decode_mark(disk_.read_log_mark_copy()));
  if (mark_offset > log_offset) return make_error(*mark_offset);
  if (mark_offset) limit_offset = std::min(limit_offset, log_offset + kCorruptionScanBytes);
  Window window{*this};
  for (uint64_t offset = log_offset + kBlockSize; offset < limit_offset; offset += kBlockSize) {
    const auto data = window.read_range(offset, kBlockSize);
    if (!data && !mark_offset) return tl::make_unexpected(data.error());
    if (data && decode_header(data->get(), offset)) return make_error(offset);
  }
  return {};
}

}  // namespace rangefs
