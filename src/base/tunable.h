#pragma once
#include <cstdlib>
#define TUNABLE(name, value)                                                  \
  ([] {                                                                       \
    static const long result = getenv(#name) ? atol(getenv(#name)) : (value); \
    return result;                                                            \
  }())
