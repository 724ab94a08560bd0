#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <thread>

#include "base/time.h"
#include "base/unique_fd.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// The one thread that reads FUSE requests and starts their handlers, which never block. It keeps
/// the kernel's order, so the RELEASE of a closed file precedes every later lock request.
class RequestLoop {
 public:
  /// The client calls of requests that arrive together are sent together.
  explicit RequestLoop(client::Client& client);
  ~RequestLoop() { join_thread(); }

  /// `session` must be mounted, and must outlive `join_thread`.
  void start_thread(fuse_session* session);
  /// Becomes readable when the thread ends, as it does when the file system is unmounted.
  [[nodiscard]] int get_stop_descriptor() const { return stop_event_.get(); }
  /// Ends dispatching.
  void join_thread();

 private:
  void run_thread();
  void request_stop();
  bool receive_request(fuse_buf& buffer);
  void end_batch();

  client::Client& client_;
  fuse_session* session_ = nullptr;
  UniqueFd stop_event_;
  std::atomic<bool> is_stopping_ = false;
  size_t batch_size_ = 0;
  bool is_busy_ = false;  // The latest request came soon after the one before.
  TimePoint poll_not_before_;
  std::thread thread_;
};

}  // namespace rangefs::mount
