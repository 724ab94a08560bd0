#pragma once

#include <deque>
#include <functional>
#include <limits>

#include "simulation/model/scheduler.h"

namespace rangefs::simulation {

/// Orders the events that the oracle sees, also those with equal times.
using Step = uint64_t;
inline constexpr Step kUnboundedStep = std::numeric_limits<Step>::max();

/// One write to a record. It takes effect at most once, between `start_step` and `end_step`.
struct Write {
  /// Reads that start after `step` cannot return the value, unless `write` is lost.
  struct Replacement {
    const Write* write = nullptr;
    Step step = 0;
  };

  uint64_t value = 0;  ///< Unique, or 0 for a truncation.
  size_t client_index = 0;
  uint64_t open_id = 0;  ///< Of the open through which it was made.
  /// Of the open with the lock that guards it, or 0.
  uint64_t guard_open_id = 0;
  Time start_time{};
  Step start_step = 0;
  Step end_step = kUnboundedStep;
  /// When a read first returned the value, and how often the server had started by then.
  Step read_step = kUnboundedStep;
  uint64_t read_start_count = 0;
  Step acknowledgement_step = kUnboundedStep;
  Step stable_step = kUnboundedStep;
  uint64_t append_offset = 0;
  bool must_fail = false;
  /// A read after `end_step` returned an earlier value.
  bool is_missed = false;
  std::vector<Replacement> replacements;

  [[nodiscard]] bool is_stable() const { return stable_step != kUnboundedStep; }
  void mark_stable(Step step) { stable_step = std::min(stable_step, step); }
};

/// The writes to one record, and which of them a read may return: any that is not known to
/// precede another one that took effect before the read began.
class RecordHistory {
 public:
  using LossPredicate = std::function<bool(const Write&)>;

  RecordHistory() { writes_.push_back({.end_step = 0, .stable_step = 0}); }

  /// The reference stays valid.
  Write& add_write(Write write) { return writes_.emplace_back(std::move(write)); }
  [[nodiscard]] std::deque<Write>& get_writes() { return writes_; }

  /// The writes that a read may return if it began at `start_step`.
  [[nodiscard]] std::vector<Write*> find_visible_writes(Step start_step,
                                                        const LossPredicate& may_be_lost);
  /// `current` was the content at some step between `start_step` and `end_step`, so it has
  /// replaced each write that ended before. `server_start_count` is as in `Write`.
  void record_content(const Write& current, Step start_step, Step end_step,
                      uint64_t server_start_count);

 private:
  std::deque<Write> writes_;
};

}  // namespace rangefs::simulation
