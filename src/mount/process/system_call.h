#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>

namespace rangefs::mount {

struct SystemCall {
  static constexpr int kUnknown = -1;

  /// A call of a 32-bit program has the number and the arguments of its native counterpart, if the
  /// mount has a use for it, and otherwise a number that no native call has.
  int number = kUnknown;
  std::array<uint64_t, 6> arguments{};
  bool is_32_bit = false;  ///< The size of the pointers in the caller's memory.

  bool operator==(const SystemCall&) const = default;
};

/// The call in which the thread waits. Its number is kUnknown if this process may not trace the
/// thread, or if that is a worker of io_uring.
[[nodiscard]] SystemCall read_system_call(pid_t thread_id);

}  // namespace rangefs::mount
