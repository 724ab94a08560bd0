#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "mount/fuse/replies.h"
#include "posix/platform/completion_group.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// Programs do not expect EINTR from file I/O, so only lock requests end on a handled signal; the
/// kernel restarts those under SA_RESTART.
enum class InterruptPolicy : uint8_t {
  kCancelOnSignal,  ///< Any signal runs the cancel action, which causes the reply.
  kCancelOnKill,    ///< The same, but only for a fatal signal.
  kAbandonOnKill,   ///< On a fatal signal the monitor replies, and the result is discarded.
  /// The same, but only while the request's replica group is disconnected.
  kAbandonOnKillInOutage,
};

/// Ends pending FUSE requests whose caller received a signal. Without a reply, not even SIGKILL
/// ends the caller's wait. Thread-safe.
class InterruptMonitor {
 public:
  /// The serial number distinguishes an abandoned request from a later one at the same address.
  struct Ticket {
    fuse_req_t request = nullptr;
    uint64_t serial_number = 0;
  };

  explicit InterruptMonitor(client::Client& client);
  ~InterruptMonitor();

  /// Call before anything can reply to `request`.
  [[nodiscard]] Ticket watch_request(fuse_req_t request, InterruptPolicy policy,
                                     uint32_t group_index = 0);
  /// For `ClientOptions::on_event`.
  void handle_event(const client::Event& event);
  /// `action` runs on the monitor's thread, repeatedly until the request has finished, and can run
  /// once after that. Does nothing if the request has finished.
  void set_cancel_action(Ticket ticket, std::function<void()> action);
  /// The same for an action that cancels a client request.
  void set_request_id(Ticket ticket, client::RequestId request_id);
  /// A stop is requested when the request is finished or abandoned.
  [[nodiscard]] std::stop_token get_stop_token(Ticket ticket);
  /// Call before the request's change is sent: it would take effect after the caller's exit. From
  /// then on the request is not abandoned. Returns false if it has been.
  [[nodiscard]] bool try_begin_change(Ticket ticket);
  /// Call before replying. Returns false if the request was abandoned and must not be used.
  bool finish_request(Ticket ticket);
  /// Calls `start(may_send, callback)`. A fatal signal ends `request` during an outage of its
  /// group, unless the library has sent the change. `on_abandoned` then precedes the reply, and
  /// `finish` does not run.
  template <typename Value>
  void send_change(fuse_req_t request, uint32_t group_index, const auto& start,
                   client::Callback<Value> finish, std::function<void()> on_abandoned = nullptr) {
    const Ticket ticket =
        watch_request(request, InterruptPolicy::kAbandonOnKillInOutage, group_index);
    if (on_abandoned) set_cancel_action(ticket, std::move(on_abandoned));
    start([this, ticket] { return try_begin_change(ticket); },
          [this, ticket, finish = std::move(finish)](client::Result<Value> result) {
            if (finish_request(ticket)) finish(std::move(result));
          });
  }

  /// The completion of a call that has no side effect. From here on a fatal signal abandons the
  /// request, so the call must use copies of inode and handle data.
  template <typename Value>
  auto make_query_callback(Ticket ticket, auto reply) {
    return [this, ticket, reply = std::move(reply)](client::Result<Value> result) {
      if (finish_request(ticket)) reply_result(ticket.request, std::move(result), reply);
    };
  }

  template <typename Value>
  auto make_query_callback(fuse_req_t request, auto reply) {
    return make_query_callback<Value>(watch_request(request, InterruptPolicy::kAbandonOnKill),
                                      std::move(reply));
  }
  /// Replies to an FSYNC or FLUSH. Their calls use no inode or handle, and can complete after the
  /// exit of a caller that is killed while the server is unreachable.
  std::shared_ptr<CompletionGroup> make_commit_reply(fuse_req_t request, const client::File& file);

 private:
  struct Entry {
    uint64_t serial_number = 0;
    InterruptPolicy policy{};
    pid_t thread_id = 0;
    uint32_t group_index = 0;
    std::function<void()> cancel_action{};
    bool is_interrupted = false;
    bool has_begun_change = false;
    std::stop_source stop_source{std::nostopstate};
  };

  static void record_interrupt(fuse_req_t request, void* monitor);
  Entry* find_entry(Ticket ticket);
  bool try_abandon_request(Ticket ticket);
  /// Requires `mutex_`.
  bool remove_entry(Ticket ticket);
  void run_thread();

  client::Client& client_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  absl::flat_hash_map<fuse_req_t, Entry> entries_;
  absl::flat_hash_set<uint32_t> disconnected_group_indexes_;
  uint64_t last_serial_number_ = 0;
  bool has_new_interrupt_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rangefs::mount
