#pragma once

// The messages between a test and system_call_agent. Both run on the same architecture.

#include <array>
#include <cstdint>

namespace rangefs {

/// An agent sends this first. Another test's client can connect to the same port, if that was its
/// server's.
inline constexpr char kAgentGreeting = '\xa9';

/// Followed by the contents of its buffers. The reply is an int64_t, the result or the negated
/// errno, followed by the contents of the buffers after the call.
struct SystemCallRequest {
  int64_t number = 0;
  /// For a buffer, its size; the agent substitutes its address.
  std::array<int64_t, 6> arguments{};
  std::array<bool, 8> is_buffer{};
};

/// Not a system call: forks, and the child opens a connection of its own.
inline constexpr int64_t kForkAgent = -1;

}  // namespace rangefs
