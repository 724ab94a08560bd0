#pragma once

// Environment switches for the mount's scheduling, and a trace of the first busy second.

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <unordered_map>
#include <vector>

#include "base/scheduling.h"
#include "base/time.h"

namespace rangefs::mount {

inline int get_switch(const char* name, int value) {
  return getenv(name) ? atoi(getenv(name)) : value;
}

inline void apply_scheduling_switches() {
  if (get_switch("X_NICE", 0)) setpriority(PRIO_PROCESS, 0, -get_switch("X_NICE", 0));
  if (get_switch("X_SLICE", 0)) request_short_time_slice();
  if (const sched_param parameters{1}; get_switch("X_FIFO", 0))
    sched_setscheduler(0, SCHED_FIFO, &parameters);
}

struct Trace {
  struct Usage {
    long run = 0, wait = 0;
    rusage usage{};
  };
  static Usage read_usage() {
    Usage value;
    std::ifstream{"/proc/thread-self/schedstat"} >> value.run >> value.wait;
    getrusage(RUSAGE_THREAD, &value.usage);
    return value;
  }
  void record_request(uint64_t id, uint32_t opcode) {
    if (is_done) return;
    const TimePoint now = BootClock::now();
    if (!is_active) {
      if (opcode != 14) return;
      is_active = true;
      start = now;
      first = read_usage();
    }
    if (now > start + std::chrono::seconds{1}) {
      is_done = true;
      last = read_usage();
    }
    ++count;
    pending[id] = {opcode, now};
  }
  void record_reply(uint64_t id) {
    if (pending.empty()) return;
    if (auto node = pending.extract(id))
      times[node.mapped().first].push_back((BootClock::now() - node.mapped().second).count() /
                                           1000);
  }
  void record_iteration(TimePoint begin, TimePoint end) {
    if (is_active && !is_done && end - begin > std::chrono::milliseconds{1})
      stalls.emplace_back((end - begin).count() / 1000, (begin - start).count() / 1000000);
  }
  void print() {
    std::string text = fmt::format(
        "n={} run={} rq={} flt={} sw={}/{} stalls={}", count, (last.run - first.run) / 1000000,
        (last.wait - first.wait) / 1000000, last.usage.ru_minflt - first.usage.ru_minflt,
        last.usage.ru_nvcsw - first.usage.ru_nvcsw, last.usage.ru_nivcsw - first.usage.ru_nivcsw,
        stalls.size());
    std::sort(stalls.rbegin(), stalls.rend());
    for (size_t index = 0; index < std::min<size_t>(3, stalls.size()); ++index)
      text += fmt::format(" {}@{}", stalls[index].first, stalls[index].second);
    for (auto [opcode, name] :
         {std::pair{1, "lk"}, {3, "ga"}, {14, "op"}, {33, "lock"}, {16, "wr"}}) {
      auto& values = times[opcode];
      std::ranges::sort(values);
      if (!values.empty())
        text += fmt::format(" {}:{}x{}/{}", name, values.size(), values[values.size() / 2],
                            values[values.size() * 99 / 100]);
    }
    if (getenv("X_TRACE")) std::ofstream{getenv("X_TRACE")} << text << "\n";
  }
  bool is_active = false, is_done = false;
  TimePoint start;
  Usage first, last;
  size_t count = 0;
  std::unordered_map<uint64_t, std::pair<uint32_t, TimePoint>> pending;
  std::map<uint32_t, std::vector<long>> times;
  std::vector<std::pair<long, long>> stalls;
};
inline thread_local Trace trace;

}  // namespace rangefs::mount
