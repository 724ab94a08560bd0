#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

namespace rangefs::client {

/// An epoll event's data is a group index, or one of these.
inline constexpr uint32_t kTimerEvent = 0xffffffff;
inline constexpr uint32_t kWakeupEvent = 0xfffffffe;
inline constexpr uint32_t kApplicationEvent = 0xfffffffd;
/// Added to a group index: one of the connections to that group's standbys.
inline constexpr uint32_t kStandbyEventOffset = 0x80000000;

using EventBuffer = std::array<epoll_event, 32>;

inline bool watch_descriptor(int epoll, int descriptor, uint32_t events, uint32_t data) {
  epoll_event event{.events = events, .data = {.u32 = data}};
  return epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

inline void unwatch_descriptor(int epoll, int descriptor) {
  epoll_ctl(epoll, EPOLL_CTL_DEL, descriptor, nullptr);
}

/// Returns the part of `buffer` that it has filled.
inline std::span<const epoll_event> wait_for_epoll(int epoll, EventBuffer& buffer, bool may_block,
                                                   int timeout_ms = -1) {
  const int count =
      epoll_wait(epoll, buffer.data(), static_cast<int>(buffer.size()), may_block ? timeout_ms : 0);
  return std::span{buffer}.first(std::max(count, 0));
}

}  // namespace rangefs::client
