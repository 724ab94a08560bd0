#include "replication/core/log_stream_sender.h"

namespace rangefs {
namespace {

/// Below this size, a copy costs less than another message and another sync of the standby.
constexpr size_t kMaxMergedSize = 112 << 10;
/// A batch costs about 150 us of CPU time on both ends together, whatever its size. See
/// journal/design/replication/commit-latency.md.
constexpr std::chrono::microseconds kMinBatchInterval{200};

}  // namespace

LogStreamSender::Answer LogStreamSender::answer_request(const LogRequest& request) {
  IoResult<LogBatch> batch = log_.read_batch(request.cursor);
  if (batch) {
    batch_ = std::move(*batch);
    is_batch_taken_ = false;
    return {};
  }
  // A snapshot does not need the unreadable part of the log.
  const std::string error =
      batch.error().kind == IoErrorKind::kNotInLog ? "" : batch.error().message;
  const std::optional<LogPosition> fork = log_.find_fork_position(request.cursor.position);
  if (fork && request.can_rewind) return {Answer::Kind::kRewind, *fork, error};
  return {Answer::Kind::kSnapshot, 0, error};
}

IoResult<std::optional<StreamBatch>> LogStreamSender::take_batch(const CommitPositions& commits,
                                                                 TimePoint now) {
  if (std::exchange(is_batch_taken_, true)) {
    IoResult<LogBatch> batch = log_.read_batch(batch_.last);
    RANGEFS_RETURN_IF_ERROR(batch);
    batch_ = std::move(*batch);
  }
  if (batch_.bytes.empty() && now < keepalive_time_) return std::nullopt;
  RANGEFS_RETURN_IF_ERROR(merge_following_batches());
  keepalive_time_ = now + keepalive_interval_;
  batch_time_ = batch_.bytes.size() < kMaxMergedSize ? now + kMinBatchInterval : TimePoint::min();
  return StreamBatch{commits.get_committed(log_.get_local_durable_position()), batch_.bytes};
}

IoResult<> LogStreamSender::merge_following_batches() {
  while (!batch_.bytes.empty() && batch_.bytes.size() < kMaxMergedSize) {
    const IoResult<LogBatch> next = log_.read_batch(batch_.last);
    RANGEFS_RETURN_IF_ERROR(next);
    if (next->bytes.empty()) break;
    if (batch_.bytes.size() + next->bytes.size() > kMaxBatchBytes) break;
    if (batch_.bytes.data() != merged_bytes_.data()) merged_bytes_ = batch_.bytes;
    batch_.bytes = merged_bytes_.append(next->bytes);
    batch_.last = next->last;
  }
  return {};
}

}  // namespace rangefs
