#pragma once
// Switches and a request trace, for experiments only.
#include <sys/resource.h>
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <vector>
#include <functional>
#include <string>
#include <sched.h>
#include "base/time.h"
#define X_SWITCH(name, fallback) ([] { static const int value = getenv("X_" #name) ? atoi(getenv("X_" #name)) : (fallback); return value; }())
namespace rangefs::mount {
struct Trace {
  struct Event { int64_t time, kind, unique, opcode, thread_id; };
  std::vector<Event> events = std::vector<Event>(getenv("X_TRACE") ? 1'500'000 : 0);
  std::atomic<size_t> count;
  void add(int kind, uint64_t unique, int64_t opcode = 0, int64_t thread_id = 0) {
    if (events.empty()) return;
    if (const size_t index = count++; index < events.size()) events[index] = {BootClock::now().time_since_epoch().count(), kind, int64_t(unique), opcode, thread_id};
  }
  void dump() {
    if (std::count_if(events.begin(), events.end(), [](const Event& event) { return event.opcode == 33; }) < 100) return;
    FILE* file = fopen(getenv("X_TRACE"), "w");
    fwrite(events.data(), sizeof(Event), std::min(count.load(), events.size()), file);
    fclose(file);
  }
};
inline Trace trace;
inline void emulate_wakeup() { for (auto end = BootClock::now() + Duration{X_SWITCH(WAKE, 0) * 1000}; X_SWITCH(WAKE, 0) && BootClock::now() < end;) {} }
inline std::atomic<TimePoint> hot_time;
struct SpinMutex {
  std::atomic<bool> is_held;
  void lock() { if (X_SWITCH(READERS, 0)) for (int count = 0; is_held || is_held.exchange(true);) if (++count % 2000 == 0) sched_yield(); }
  void unlock() { if (X_SWITCH(READERS, 0)) is_held = false; }
};
inline SpinMutex handler_mutex;
inline std::function<bool()> serve_request;
inline thread_local bool is_reader;
inline thread_local std::vector<std::string> reader_replies;
}
