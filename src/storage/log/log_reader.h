#pragma once

#include <deque>

#include "storage/log/log_file.h"

namespace rangefs {

/// Finds the mutations after a cursor, in memory or in the log file, for as long as the log holds
/// them. Thread-safe.
class LogReader {
 public:
  /// `file` must outlive the reader.
  LogReader(const LogFile& file, const LogAnchor& anchor)
      : file_(file),
        indexed_offset_(anchor.log_offset),
        end_offset_(anchor.log_offset),
        last_cursor_(anchor.cursor) {}

  /// Call for each frame, in order, before it is written. The caller must keep its data until then.
  void add_frame(const Frame& frame);
  /// See `LogStore::read_batch`.
  IoResult<LogBatch> read_batch(const LogCursor& cursor);

 private:
  struct IndexedFrame {
    Frame frame;  ///< Without its data.
    std::weak_ptr<char> data;
  };

  IoResult<> index_earlier_frames(LogPosition position);

  const LogFile& file_;
  std::mutex mutex_;
  std::deque<IndexedFrame> frames_;  ///< The nonempty ones.
  /// Where replay began, or as far back as `index_earlier_frames` has come since.
  uint64_t indexed_offset_;
  uint64_t end_offset_;
  LogCursor last_cursor_;
};

inline LogBatch make_batch(const Frame& frame) {
  return {frame.previous, frame.last, frame.get_payload(), frame.data};
}

/// The part of `batch` that follows `cursor`. Fails with kNotInLog if there is none.
IoResult<LogBatch> skip_to_cursor(LogBatch batch, const LogCursor& cursor);

}  // namespace rangefs
