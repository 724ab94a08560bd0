#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/unique_fd.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// Reads and dispatches FUSE requests in the leader/followers pattern. One thread, the leader,
/// starts all requests in the kernel's order, so the RELEASE of a closed file precedes every later
/// lock request. A handler that has to block calls `release_leadership` first.
class RequestLoop {
 public:
  /// The client calls of requests that arrive together are sent together.
  explicit RequestLoop(client::Client& client);
  ~RequestLoop() { join_threads(); }

  /// `session` must be mounted, and must outlive `join_threads`.
  void start_threads(fuse_session* session);

  /// Lets another thread dispatch requests. The caller must not use leader-only state afterwards.
  /// Does nothing on a thread that is not the leader.
  void release_leadership();

  /// Ends dispatching. Thread-safe. Also happens when the file system is unmounted.
  void request_stop();
  /// Becomes readable when a stop was requested.
  [[nodiscard]] int get_stop_descriptor() const { return stop_event_.get(); }
  /// Requests a stop and waits for running handlers.
  void join_threads();

 private:
  void run_thread();
  bool acquire_leadership();
  bool receive_request(fuse_buf& buffer);
  void record_caller(uint32_t thread_id);
  void end_batch();

  client::Client& client_;
  fuse_session* session_ = nullptr;
  UniqueFd stop_event_;
  std::atomic<bool> is_stopping_ = false;

  // Leader only.
  size_t batch_size_ = 0;
  uint32_t last_thread_id_ = 0;
  size_t same_caller_count_ = 0;

  std::mutex mutex_;
  std::condition_variable leadership_released_;
  bool has_leader_ = false;
  size_t follower_count_ = 0;
  std::vector<std::thread> threads_;
};

}  // namespace rangefs::mount
