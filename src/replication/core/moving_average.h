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

}  // namespace rangefs
