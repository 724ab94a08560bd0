#include "state/model/pause_history.h"

#include <algorithm>

#include "state/model/timer_queue.h"

namespace rangefs {
namespace {

constexpr size_t kMaxPauseCount = 1024;

}  // namespace

void PauseHistory::record_tick(TimePoint now, Duration step) {
  const Pause pause{get_tick_time() + step, now};
  if (pause.start >= pause.end) {
    tick_time_ = std::max(get_tick_time(), now);
    return;
  }
  const std::scoped_lock lock{mutex_};
  tick_time_ = now;
  if (!pauses_.empty() && pauses_.back().end == pause.start) {
    pauses_.back().end = pause.end;
  } else {
    pauses_.push_back(pause);
  }
  if (pauses_.size() > kMaxPauseCount) pauses_.pop_front();
}

Duration PauseHistory::get_paused_duration(TimePoint start, TimePoint now) const {
  const auto get_overlap = [&](Pause pause) {
    return std::max(std::min(pause.end, now) - std::max(pause.start, start), Duration{});
  };
  const std::scoped_lock lock{mutex_};
  Duration duration = get_overlap({get_tick_time() + kMaxTickGap, now});
  for (auto pause = pauses_.rbegin(); pause != pauses_.rend() && pause->end > start; ++pause) {
    duration += get_overlap(*pause);
  }
  return duration;
}

}  // namespace rangefs
