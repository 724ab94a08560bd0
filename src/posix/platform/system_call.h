#pragma once

#include <array>
#include <cstdint>

namespace rangefs::posix {

struct SystemCall {
  static constexpr int kUnknown = -1;

  /// A call of a 32-bit program has the number and the arguments of its native counterpart, if the
  /// mount has a use for it, and otherwise a number that no native call has.
  int number = kUnknown;
  std::array<uint64_t, 6> arguments{};
  bool is_32_bit = false;  ///< The size of the pointers in the caller's memory.

  bool operator==(const SystemCall&) const = default;
};

}  // namespace rangefs::posix
