#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/unique_fd.h"
#include "net/socket.h"

namespace rangefs {

class SocketConnection;
struct ConnectionSlot;

/// One step of work on one connection.
struct ConnectionJob {
  enum class Kind : uint8_t {
    kSocketEvent,
    kWrite,  ///< Holds the connection's write token.
    kResumeInput,
  } kind = Kind::kSocketEvent;
  /// Null for kSocketEvent.
  std::shared_ptr<SocketConnection> connection;
  /// For kSocketEvent.
  ConnectionSlot* slot = nullptr;
  uint32_t events = 0;
};

/// The jobs of all connections, first come, first served. Thread-safe.
///
/// Any event loop takes the next job, so a loop that loses its CPU delays only the job that it has.
/// Waking a thread costs about as much as a job, so only as many loops are awake as the backlog
/// needs. One of them at a time polls the sockets. One sleeping loop, the standby, wakes on a timer
/// and takes over if the others make no progress.
class EventQueue {
 public:
  struct Loop {
    std::condition_variable condition;
    bool is_woken = false;
  };

  static NetResult<std::unique_ptr<EventQueue>> create();

  /// Edge-triggered. `operation` is that of epoll_ctl; EPOLL_CTL_MOD also repeats the event of a
  /// socket that is ready, behind the events that are already queued.
  bool watch_socket(int operation, int socket, uint32_t events, ConnectionSlot& slot);
  void push_job(ConnectionJob job);

  /// The result is valid as long as the queue, for one thread.
  Loop& add_loop();
  /// Waits for a job. After `stop`, returns the jobs that are queued and then nothing.
  std::optional<ConnectionJob> take_job(Loop& loop);
  /// Ends the polling of the sockets, and wakes all loops.
  void stop();

 private:
  using Lock = std::unique_lock<std::mutex>;

  EventQueue(UniqueFd epoll, UniqueFd wakeup)
      : epoll_(std::move(epoll)), wakeup_(std::move(wakeup)) {}

  void poll_sockets(Lock& lock, bool may_wait);
  void sleep_until_needed(Lock& lock, Loop& sleeper);
  bool watch_progress(Lock& lock, Loop& sleeper);
  Loop* choose_loop_to_wake();

  const UniqueFd epoll_;
  /// Interrupts a poll that waits.
  const UniqueFd wakeup_;

  alignas(64) std::mutex mutex_;  ///< Guards the members below.
  std::deque<ConnectionJob> jobs_;
  std::deque<Loop> loops_;
  uint64_t taken_job_count_ = 0;
  /// Loops that have a job, or are about to take one.
  size_t working_count_ = 0;
  /// Loops that were woken and have not run yet.
  size_t waking_count_ = 0;
  /// The last one is woken first, because its CPU is the least likely to be in a deep idle state.
  /// The first one is the standby.
  std::vector<Loop*> sleepers_;
  bool is_standby_suspended_ = false;
  bool has_poller_ = false;
  bool is_poller_waiting_ = false;
  bool is_stopped_ = false;
};

}  // namespace rangefs
