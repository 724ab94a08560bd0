#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <thread>

#include "base/time.h"
#include "base/unique_fd.h"
#include "client/driver/event_loop.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/fuse/poll_policy.h"

namespace rangefs::mount {

/// The one thread that reads FUSE requests and the servers' replies, and runs the handlers and the
/// client's callbacks, which never block. It keeps the kernel's order, so the RELEASE of a closed
/// file precedes every later lock request.
class RequestLoop {
 public:
  /// Starts the thread. `session` must be mounted. The arguments must outlive `join_thread`.
  RequestLoop(client::Client& client, fuse_session* session, KernelChannel& channel);
  ~RequestLoop() { join_thread(); }

  /// Becomes readable when the thread ends, as it does when the file system is unmounted.
  [[nodiscard]] int get_stop_descriptor() const { return stop_event_.get(); }
  /// Ends dispatching.
  void join_thread();

 private:
  void run_thread();
  /// Handles a batch of requests. Returns false if the file system is unmounted.
  bool handle_requests(fuse_buf& buffer);
  /// Returns false if a helper has a request or a task, which would not end a wait in epoll.
  [[nodiscard]] bool try_prepare_wait();
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] TimePoint get_poll_deadline() const;

  client::EventLoop client_loop_;
  fuse_session* session_;
  ReplyWriter& replies_;
  RequestReader& reader_;
  OffloadQueue& offload_queue_;
  UniqueFd stop_event_;
  std::atomic<bool> is_stopping_ = false;
  size_t run_request_count_ = 0;  // Since the latest pause.
  TimePoint last_request_time_;
  TimePoint last_activity_time_;
  PollPolicy poll_policy_;
  std::thread thread_;
};

}  // namespace rangefs::mount
