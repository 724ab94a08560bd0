#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "base/unique_fd.h"
#include "net/socket.h"

namespace rangefs {

class SocketConnection;

/// Work on a connection that no socket event announces.
struct ConnectionJob {
  /// A kWrite job holds the connection's write token.
  enum class Kind : uint8_t { kWrite, kResumeInput } kind = Kind::kWrite;
  std::shared_ptr<SocketConnection> connection;
};

/// The socket events and jobs of all connections, first come, first served. Any event loop takes
/// the next one, so a loop that loses its CPU delays only what it has taken. Thread-safe.
class EventQueue {
 public:
  static NetResult<std::unique_ptr<EventQueue>> create();

  /// Edge-triggered. `operation` is that of epoll_ctl; EPOLL_CTL_MOD also repeats the event of a
  /// socket that is ready, behind the events that are already queued. `target` must not be null.
  bool watch_socket(int operation, int socket, uint32_t events, void* target);
  /// Wakes a loop only if none is awake: each takes the queued jobs before it sleeps.
  void push_job(ConnectionJob job);
  /// Wakes another loop if several jobs remain.
  std::optional<ConnectionJob> pop_job();

  /// A loop calls this once, before its first `wait_for_events`.
  void add_loop() { ++awake_count_; }
  /// Returns the socket events, which are written to `buffer`. Does not wait if a job is queued.
  std::span<const epoll_event> wait_for_events(std::span<epoll_event> buffer);
  /// From now on, `wait_for_events` does not wait.
  void stop_waiting();

 private:
  EventQueue(UniqueFd epoll, UniqueFd wakeup)
      : epoll_(std::move(epoll)), wakeup_(std::move(wakeup)) {}

  void wake_loop();

  const UniqueFd epoll_;
  const UniqueFd wakeup_;
  alignas(64) std::atomic<size_t> awake_count_ = 0;
  std::atomic<size_t> waiting_count_ = 0;
  /// The event of `wakeup_` has not been taken yet.
  alignas(64) std::atomic<bool> is_wakeup_pending_ = false;
  std::atomic<size_t> job_count_ = 0;  ///< Changed under `mutex_`.
  std::mutex mutex_;
  std::deque<ConnectionJob> jobs_;
};

}  // namespace rangefs
