#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/time.h"

namespace rangefs::simulation {

using namespace std::chrono_literals;

/// True time since the start of a schedule. Hosts see it only through their own clocks.
using Time = Duration;
using Action = std::function<void()>;

/// The virtual time, event queue, random source and verdict of one schedule.
class Scheduler {
 public:
  Scheduler(uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {}

  [[nodiscard]] Time get_time() const { return time_; }
  /// Events with equal times run in the order in which they were scheduled.
  void schedule(Duration delay, Action action);
  /// Runs events until `is_done`, a violation or `deadline`. Returns `is_done()`.
  bool run_until(Time deadline, const std::function<bool()>& is_done);

  uint64_t draw_bits() { return random_(); }
  /// Uniform from 0 to `count` - 1.
  size_t draw_index(size_t count) { return random_() % count; }
  bool draw_percent(size_t percent) { return draw_index(100) < percent; }
  /// Uniform from `minimum` to `maximum`.
  Duration draw_duration(Duration minimum, Duration maximum);
  /// Up to `maximum`, with each of ten binary orders of magnitude equally likely.
  Duration draw_skewed_duration(Duration maximum);
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return choices.begin()[draw_index(choices.size())];
  }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) print_trace(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  /// Keeps the first violation, which ends the schedule.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation_.empty()) return;
    violation_ = fmt::format(format, std::forward<Arguments>(arguments)...);
    trace("violation: {}", violation_);
  }
  void count_event(const char* name, uint64_t count = 1) { counters_[name] += count; }

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  [[nodiscard]] const auto& get_counters() const { return counters_; }

 private:
  struct Event {
    Time time;
    uint64_t sequence = 0;
    Action action;
  };

  void print_trace(const std::string& message) const;

  std::mt19937_64 random_;
  bool is_tracing_;
  Time time_{};
  uint64_t event_count_ = 0;
  std::vector<Event> heap_;
  std::string violation_;
  std::map<std::string_view, uint64_t> counters_;
};

}  // namespace rangefs::simulation
