#pragma once

#include "storage/store_types.h"

namespace rangefs {

/// A position is (epoch << kEpochShift) + index, so positions increase but are not consecutive.
inline constexpr int kEpochShift = 40;
inline constexpr uint64_t kMaxEpoch = (uint64_t{1} << 23) - 1;
constexpr uint64_t get_epoch(LogPosition position) { return position >> kEpochShift; }
/// Since version 0.3.0, only the epochs of a single server have such indexes.
inline constexpr uint64_t kMinStandaloneIndex = uint64_t{1} << (kEpochShift - 1);

}  // namespace rangefs
