#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <array>
#include <deque>
#include <set>
#include <span>
#include <vector>

#include "server/socket_connection.h"

namespace rangefs {

/// Connections with one epoll set and queues of tasks and writes, which may be for other sets'
/// connections.
///
/// Thread-safe. One event loop waits for the set, but any loop may serve it. A loop that loses its
/// CPU therefore delays only the connections that it has begun to read, resume or write.
class ConnectionSet final : public ConnectionScheduler {
 public:
  static NetResult<std::unique_ptr<ConnectionSet>> create(TransportContext& context);

  void add_connection(AcceptedSocket accepted);
  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }

  void schedule_write(std::shared_ptr<SocketConnection> connection) override;
  bool wait_until_writable(const SocketConnection& connection) override;
  void schedule_task(std::function<void()> task) override;
  void schedule_resume(const SocketConnection& connection) override;

  // For event loops.

  /// Makes this the set of the calling thread's loop.
  void bind_to_thread();
  /// Reads once from each ready connection, and returns whether there was one.
  bool handle_ready_input(InputBuffers& buffers);
  /// The same, after waiting for input, `wake_up` or a queued write. Only for the set's own loop.
  void wait_for_input(InputBuffers& buffers);
  /// Runs the queued tasks, then the oldest `write_count` writes and all that were queued by
  /// `overdue_time`. Returns whether there were any.
  bool run_queued_jobs(size_t write_count = SIZE_MAX, TimePoint overdue_time = {});
  /// Answers one queued TLS ClientHello, and returns whether there was one. It takes the newest,
  /// because in a backlog the peers of the older ones give up before their handshakes end.
  bool answer_next_hello(InputBuffers& buffers);
  [[nodiscard]] size_t get_queued_hello_count() const { return queued_hello_count_; }
  /// Does the oldest queued write if the set has a backlog. Returns whether it did.
  bool write_from_backlog();
  [[nodiscard]] bool is_waiting() const { return is_waiting_.load(std::memory_order_relaxed); }
  /// Whether the set's loop is awake and has no backlog.
  [[nodiscard]] bool can_work_soon() const;
  void check_timeouts(TimePoint now);
  /// Makes the set's loop continue the connections that wait for `RecordHandler::may_reply`.
  void resume_lease_waiters();
  void wake_up();
  /// Precondition: no loop is running.
  void disconnect_all();

 private:
  struct Entry final : SocketConnection {
    using SocketConnection::SocketConnection;

    /// Held for calls that the connection reserves for its reader. Taken before `mutex_`.
    std::mutex input_mutex;
    /// Changed under both mutexes.
    bool is_input_watched = true;
    bool is_disconnected = false;
    bool has_large_input = false;   ///< Guarded by `input_mutex`.
    bool is_write_blocked = false;  ///< This entry holds the write token. Guarded by `mutex_`.
  };

  struct QueuedWrite {
    std::shared_ptr<SocketConnection> connection;
    TimePoint queue_time;

    void operator()() const { connection->write_queued_output(); }
  };

  ConnectionSet(TransportContext& context, UniqueFd epoll, UniqueFd wakeup);

  std::vector<std::shared_ptr<Entry>> list_entries();
  ConnectionSet& select_worker();
  template <typename Job>
  void push_job(std::deque<Job> ConnectionSet::*queue, Job job);
  template <typename Job>
  bool run_jobs(std::deque<Job>& queue, const auto& is_due);
  void set_job_count(size_t count);
  void wake_if_waiting();
  bool handle_events(std::span<const epoll_event> events, InputBuffers& buffers);
  bool handle_event(Entry& entry, uint32_t events, InputBuffers& buffers);
  void resume_input(Entry& entry);
  void queue_hello(Entry& entry);
  bool read_input(Entry& entry, InputBuffers& buffers);
  bool flush_final_output(Entry& entry);
  void finish_input(Entry& entry, bool is_open);
  bool take_blocked_write(Entry& entry);
  void update_events(const Entry& entry);
  void disconnect_entry(Entry& entry);

  TransportContext& context_;
  const UniqueFd epoll_;
  const UniqueFd wakeup_;
  std::atomic<uint64_t> last_connection_id_ = 0;

  // Changed under `mutex_`.
  alignas(64) std::mutex mutex_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<size_t> job_count_ = 0;
  std::atomic<size_t> queued_hello_count_ = 0;
  std::atomic<bool> is_waiting_ = false;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Entry>> entries_;
  std::deque<QueuedWrite> write_queue_;
  std::deque<std::function<void()>> task_queue_;
  std::vector<std::shared_ptr<Entry>> resumed_entries_;
  std::set<uint64_t> queued_hello_ids_;  ///< Their input is not watched.
  /// Every idle loop polls this, so it has a cache line that rarely changes.
  alignas(64) std::atomic<bool> has_backlog_ = false;
};

}  // namespace rangefs
