#pragma once
#include <cstdio>
#include <cstdlib>

#include "base/time.h"
namespace rangefs {
struct Trace {
  const char* name;
  long min_us = 2000;
  TimePoint start = BootClock::now();
  ~Trace() {
    static const bool is_on = getenv("RFS_TRACE");
    const long us = (BootClock::now() - start).count() / 1000;
    if (is_on && us >= min_us)
      fprintf(stderr, "TRACE %s %ld %ld\n", name, start.time_since_epoch().count() / 1000, us);
  }
};
inline long get_switch(const char* name, long value) {
  const char* text = getenv(name);
  return text != nullptr ? atol(text) : value;
}
}  // namespace rangefs
