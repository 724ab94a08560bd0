#include "storage/log/log_reader.h"

namespace rangefs {

void LogReader::add_frame(const Frame& frame) {
  const std::lock_guard lock{mutex_};
  end_offset_ = frame.get_end_offset();
  last_cursor_ = frame.last;
  while (!frames_.empty() &&
         end_offset_ - frames_.front().frame.log_offset > file_.get_capacity()) {
    frames_.pop_front();
  }
  if (frame.payload_size == 0) return;
  frames_.push_back({frame, frame.data});
  frames_.back().frame.data.reset();
}

// Start-up reads only the frames after the checkpoint. A standby may need older ones.
IoResult<> LogReader::index_earlier_frames(LogPosition position) {
  const auto is_needed = [&] {
    const LogCursor& oldest = frames_.empty() ? last_cursor_ : frames_.front().frame.previous;
    return position < oldest.position && end_offset_ - indexed_offset_ < file_.get_capacity();
  };
  std::unique_lock lock{mutex_};
  if (!is_needed()) return {};
  const uint64_t end_offset = indexed_offset_;
  lock.unlock();
  return file_.visit_earlier_frames(end_offset, [&](Frame frame) {
    const std::lock_guard frame_lock{mutex_};
    if (is_needed() && frame.get_end_offset() == indexed_offset_) {
      indexed_offset_ = frame.log_offset;
      if (frame.payload_size > 0) frames_.push_front({std::move(frame)});
    }
    return is_needed();
  });
}

IoResult<LogBatch> LogReader::read_batch(const LogCursor& cursor) {
  RANGEFS_RETURN_IF_ERROR(index_earlier_frames(cursor.position));
  std::unique_lock lock{mutex_};
  if (cursor == last_cursor_) return LogBatch{cursor, cursor};
  const auto first = std::partition_point(frames_.begin(), frames_.end(), [&](const auto& other) {
    return other.frame.last.position <= cursor.position;
  });
  Frame frame;
  std::vector<Frame> stored_frames;
  if (first != frames_.end() && first->frame.previous.position <= cursor.position) {
    frame = first->frame;
    frame.data = first->data.lock();
    // One read per frame would be no faster than the writer, and a standby would never catch up.
    for (auto next = first;
         !frame.data && next != frames_.end() && next->data.expired() &&
         next->frame.get_end_offset() - frame.log_offset <= file_.get_max_frame_size();
         ++next) {
      stored_frames.push_back(next->frame);
    }
  }
  lock.unlock();

  if (!stored_frames.empty()) {
    auto merged_frame = file_.reload_frames(stored_frames);
    RANGEFS_RETURN_IF_ERROR(merged_frame);
    frame = std::move(*merged_frame);
  }
  return skip_to_cursor(frame.data ? make_batch(frame) : LogBatch{}, cursor);
}

IoResult<LogBatch> skip_to_cursor(LogBatch batch, const LogCursor& cursor) {
  while (!batch.bytes.empty()) {
    if (batch.previous == cursor) return batch;
    batch.previous = take_mutation(batch.bytes)->cursor;
  }
  return make_io_error(IoErrorKind::kNotInLog,
                       "the log does not continue from position {}: it is too old or has diverged",
                       cursor.position);
}

}  // namespace rangefs
