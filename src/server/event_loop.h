#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "server/socket_connection.h"

namespace rangefs {

/// One thread that reads requests from its connections, runs the handler and writes replies.
/// The public methods are thread-safe, and do nothing after `stop`.
class EventLoop {
 public:
  /// `index` selects the loop's share of the CPUs: at most the option `thread_count`.
  static NetResult<std::unique_ptr<EventLoop>> start(TransportContext& context, size_t index);
  ~EventLoop();

  /// Disconnects every connection and joins the thread.
  void stop();

  void add_connection(AcceptedSocket accepted);
  /// Whether the calling thread is an event loop that is delivering the input of `connection`.
  static bool is_reading_from(const SocketConnection& connection);
  /// For one of this loop's connections. kUrgent passes its write token to the calling thread if
  /// that is an event loop, and otherwise to this loop. Other priorities require `is_reading_from`.
  void schedule_write(std::shared_ptr<SocketConnection> connection, WritePriority priority);
  /// If the calling thread is an event loop, it paces its bulk writes for a short time.
  static void record_callback();
  void schedule_resume(std::shared_ptr<SocketConnection> connection);
  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }

 private:
  enum class TaskKind : uint8_t { kAdd, kWrite, kResume, kStop };
  struct Task {
    TaskKind kind;
    std::shared_ptr<SocketConnection> connection;
  };
  using WriteQueue = std::deque<std::shared_ptr<SocketConnection>>;
  struct Entry {
    std::shared_ptr<Connection> handle;
    SocketConnection* connection = nullptr;
    uint32_t events = 0;
    bool has_large_input = false;
    bool is_write_blocked = false;  ///< This entry holds the write token.
  };

  EventLoop(TransportContext& context, size_t index, UniqueFd epoll, UniqueFd wakeup);

  void post_task(Task task);
  void run_loop(size_t loop_index);
  bool prepare_to_sleep();
  void run_tasks(TimePoint now);
  void register_connection(const std::shared_ptr<SocketConnection>& connection);
  void handle_events(Entry& entry, uint32_t events);
  bool read_input(Entry& entry);
  void finish_event(Entry& entry, bool is_open);
  void write_urgent_output();
  void write_queued_output();
  size_t write_from_queue(WriteQueue& queue, size_t max_count);
  void write_output(std::shared_ptr<SocketConnection> connection);
  void update_events(Entry& entry);
  void check_timeouts(TimePoint now);
  void disconnect_entry(Entry& entry);

  TransportContext& context_;
  UniqueFd epoll_;
  UniqueFd wakeup_;
  std::atomic<size_t> connection_count_ = 0;

  // Used only by the loop's thread.
  absl::node_hash_map<SocketConnection*, Entry> entries_;
  std::vector<std::shared_ptr<SocketConnection>> urgent_writes_;
  WriteQueue interactive_writes_;
  WriteQueue bulk_writes_;
  TimePoint last_callback_time_;
  TimePoint next_bulk_time_;
  std::vector<Task> running_tasks_;
  std::vector<char> input_buffer_;
  bool is_stopping_ = false;

  alignas(64) std::mutex task_mutex_;
  std::vector<Task> tasks_;
  bool is_sleeping_ = false;

  std::thread thread_;
};

}  // namespace rangefs
