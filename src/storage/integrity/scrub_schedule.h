#pragma once

#include "base/time.h"
#include "storage/integrity/scrubber.h"

namespace rangefs {

/// Decides what the background scrub verifies next, and when. Suspected damage comes first, then
/// known damage at an interval, then the pass over all files, which continues across restarts.
/// Not thread-safe.
class ScrubSchedule {
 public:
  /// The references must outlive the schedule.
  ScrubSchedule(AppliedState& state, Repairer& repairer, const StoreOptions& options)
      : state_(state), options_(options), repairer_(repairer), scrubber_(state, repairer) {}

  /// Verifies one part. Returns the bytes that it read, or nothing if there was nothing to do.
  std::optional<uint64_t> run_step(TimePoint now, int64_t time_seconds);
  /// The same, but only for damage that is suspected and not yet confirmed.
  bool check_suspected_damage();

 private:
  /// Resumes the recorded pass, or starts one if it is due.
  void begin_due_pass(int64_t time_seconds);

  AppliedState& state_;
  const StoreOptions& options_;
  Repairer& repairer_;
  Scrubber scrubber_;
  TimePoint listing_time_;
  TimePoint recheck_time_;
  TimePoint recheck_start_time_;
  TimePoint collection_time_;
};

}  // namespace rangefs
