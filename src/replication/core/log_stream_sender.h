#pragma once

#include "replication/core/group_options.h"
#include "replication/core/group_types.h"
#include "replication/core/stream_messages.h"

namespace rangefs {

/// The primary's end of the log stream to one standby: what to answer, and what to send next. It
/// reads `log`, and knows no clock, thread or socket. Not thread-safe.
class LogStreamSender {
 public:
  struct Answer {
    enum class Kind : uint8_t {
      kStream,    ///< Send the results of `take_batch`.
      kRewind,    ///< The standby must discard its log after `fork_position`, and ask again.
      kSnapshot,  ///< Record a stream failure, and ask `GroupMember::may_overwrite`.
    };
    Kind kind = Kind::kStream;
    LogPosition fork_position = 0;
    std::string read_error;  ///< Set if the log could not be read.
  };

  /// `log` must outlive this object.
  LogStreamSender(ReplicatedLog& log, const GroupTiming& timing)
      : log_(log), keepalive_interval_(timing.get_stall_timeout() / 4) {}

  [[nodiscard]] Answer answer_request(const LogRequest& request);
  /// The entries that follow those taken so far, or a keepalive, or nothing if neither is due. The
  /// bytes are valid until the next call. After a failure the stream must end.
  [[nodiscard]] IoResult<std::optional<StreamBatch>> take_batch(const CommitPositions& commits,
                                                                TimePoint now);

  /// The last position that was taken.
  [[nodiscard]] LogPosition get_position() const { return batch_.last.position; }
  [[nodiscard]] TimePoint get_keepalive_time() const { return keepalive_time_; }
  /// When to take the next batch at the earliest. While the standby is busy with a small batch, a
  /// short wait lets several commits share the cost of the next one.
  [[nodiscard]] TimePoint get_batch_time(LogPosition acknowledged_position) const {
    return acknowledged_position < get_position() ? batch_time_ : TimePoint::min();
  }

 private:
  IoResult<> merge_following_batches();

  ReplicatedLog& log_;
  Duration keepalive_interval_;
  TimePoint keepalive_time_ = TimePoint::min();
  TimePoint batch_time_ = TimePoint::min();
  LogBatch batch_;
  bool is_batch_taken_ = true;
  std::string merged_bytes_;
};

}  // namespace rangefs
