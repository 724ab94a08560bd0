#include "client/driver/event_loop.h"

#include <sys/eventfd.h>

#include "base/check.h"
#include "client/driver/driver.h"
#include "client/driver/epoll_events.h"

namespace rangefs::client {

EventLoop::EventLoop(Client& client, int descriptor)
    : driver_(client.driver_),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  RANGEFS_CHECK(watch_descriptor(epoll_.get(), wakeup_.get(), EPOLLIN | EPOLLET, kWakeupEvent));
  RANGEFS_CHECK(watch_descriptor(epoll_.get(), descriptor, EPOLLIN, kApplicationEvent));
}

void EventLoop::attach_thread() {
  driver_->set_event_loop(
      Driver::LoopLink{epoll_.get(), wakeup_.get(), std::this_thread::get_id()});
}

void EventLoop::detach_thread() { driver_->set_event_loop(std::nullopt); }

EventLoop::Activity EventLoop::handle_events(bool may_block) {
  EventBuffer buffer;
  const std::span<const epoll_event> events = wait_for_epoll(epoll_.get(), buffer, may_block);
  Activity activity;
  for (const epoll_event& event : events) {
    (event.data.u32 == kApplicationEvent ? activity.is_descriptor_readable
                                         : activity.has_client_event) = true;
  }
  if (activity.has_client_event) has_calls_in_flight_ = driver_->run_loop_iteration(events);
  return activity;
}

void EventLoop::flush_calls() { has_calls_in_flight_ = driver_->run_loop_iteration({}); }

void EventLoop::wake_thread() { eventfd_write(wakeup_.get(), 1); }

}  // namespace rangefs::client
