#pragma once

#include <cmath>

#include "base/time.h"

namespace rangefs {

/// The exponentially weighted mean of a quantity over time.
struct MovingAverage {
  Duration time_constant;
  double value = 0;

  /// The quantity was `sample` during `elapsed`.
  void add_sample(double sample, Duration elapsed) {
    const double weight = std::exp(-std::chrono::duration<double>{elapsed} / time_constant);
    value = weight * value + (1 - weight) * sample;
  }
};

/// The same for the growth of a counter, per second.
struct MovingRate {
  MovingAverage average;
  uint64_t count = 0;

  /// The first count other than 0 only sets the base.
  void add_count(uint64_t new_count, Duration elapsed) {
    if (elapsed <= Duration{}) return;
    const uint64_t growth = count != 0 && new_count > count ? new_count - count : 0;
    count = new_count;
    average.add_sample(static_cast<double>(growth) / std::chrono::duration<double>{elapsed}.count(),
                       elapsed);
  }
};

}  // namespace rangefs
