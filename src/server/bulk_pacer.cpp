#include "server/bulk_pacer.h"

#include <algorithm>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// For this long after a callback, bulk writes pause for a multiple of the time that they take.
constexpr auto kPacingDuration = 3ms;
constexpr int kPauseFactor = 4;
/// A storm lasts this long beyond its last callback.
constexpr auto kStormDuration = 30ms;
/// If this many callbacks in a row are answered this late, the network, the clients or the
/// server's input are congested. No write priority helps there.
constexpr size_t kMinLateReplyCount = 8;
constexpr auto kLateReplyDelay = 10ms;
/// Replies are read by the holder's loop, so a loop may never see the prompt ones that follow.
constexpr auto kLateReplyLifetime = 250ms;
/// Under congestion, every connection can still get one reply in this time, which is well below the
/// library's failover timeout.
constexpr auto kCongestedReplyInterval = 400ms;
/// A loop that is late catches up on the writes of at most this long.
constexpr auto kMaxCatchUpDuration = 10ms;

}  // namespace

void BulkPacer::record_callback_reply(TimePoint now, Duration delay) {
  if (now - last_reply_time_ >= kLateReplyLifetime) late_reply_count_ = 0;
  last_reply_time_ = now;
  late_reply_count_ = delay >= kLateReplyDelay ? late_reply_count_ + 1 : 0;
}

void BulkPacer::record_writes(TimePoint start_time, TimePoint end_time) {
  static const bool is_disabled = getenv("RANGEFS_NO_PACING") != nullptr;
  if (is_disabled) return;
  if (is_congested(start_time)) {
    next_write_time_ = start_time + kMaxPause;
  } else if (start_time < last_callback_time_ + kPacingDuration) {
    next_write_time_ =
        end_time + std::min<Duration>(kPauseFactor * (end_time - start_time), kMaxPause);
  }
}

bool BulkPacer::is_in_storm(TimePoint now) const {
  return now < last_callback_time_ + kStormDuration;
}

bool BulkPacer::is_congested(TimePoint now) const {
  static const bool is_disabled = getenv("RANGEFS_NO_PACING") || getenv("RANGEFS_NO_CONGESTION");
  return !is_disabled && late_reply_count_ >= kMinLateReplyCount && now - last_reply_time_ < kLateReplyLifetime &&
         is_in_storm(now);
}

size_t BulkPacer::get_write_limit(TimePoint now, size_t batch_size, size_t connection_count) const {
  if (is_paused(now)) return 0;
  if (!is_congested(now)) return batch_size;
  const Duration interval =
      std::min<Duration>(now - next_write_time_ + kMaxPause, kMaxCatchUpDuration);
  return 1 + interval * connection_count / kCongestedReplyInterval;
}

}  // namespace rangefs
