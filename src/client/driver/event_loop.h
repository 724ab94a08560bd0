#pragma once

#include "base/unique_fd.h"
#include "rangefs/client.h"

namespace rangefs::client {

/// Lets one thread serve a descriptor of its own and the sockets of a client, so that neither a
/// call nor its reply changes threads. Between `attach_thread` and `detach_thread`, every callback
/// that does not run inside its initiating call runs on that thread.
///
/// The client's background thread keeps the timers, so the lease is renewed while the thread is
/// blocked. Only `wake_thread` may be called by other threads.
class EventLoop {
 public:
  /// `descriptor` must outlive the loop. A client can have one attached loop.
  EventLoop(Client& client, int descriptor);

  void attach_thread();
  /// Runs the pending callbacks, and returns the sockets to the background thread.
  void detach_thread();

  struct Activity {
    bool is_descriptor_readable = false;
    bool has_client_event = false;
  };
  /// Handles what the servers have sent, and runs the callbacks. With `may_block`, first waits for
  /// that, for the descriptor or for `wake_thread`.
  Activity handle_events(bool may_block);
  /// The asynchronous calls that the thread has started outside callbacks wait for this, so that
  /// they share one socket write.
  void flush_calls();
  /// As of the latest `handle_events` or `flush_calls`.
  [[nodiscard]] bool has_calls_in_flight() const { return has_calls_in_flight_; }
  void wake_thread();

 private:
  std::shared_ptr<Driver> driver_;
  UniqueFd epoll_;
  UniqueFd wakeup_;
  bool has_calls_in_flight_ = false;
};

}  // namespace rangefs::client
