#pragma once

#include <absl/container/node_hash_map.h>
#include <liburing.h>

#include <atomic>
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
  static NetResult<std::unique_ptr<EventLoop>> start(TransportContext& context);
  ~EventLoop();

  /// Disconnects every connection and joins the thread.
  void stop();

  void add_connection(AcceptedSocket accepted);
  /// Passes the write token of one of this loop's connections to the calling thread if that is an
  /// event loop, and otherwise to this loop.
  void schedule_write(std::shared_ptr<SocketConnection> connection);
  void schedule_resume(std::shared_ptr<SocketConnection> connection);
  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }

 private:
  enum class TaskKind : uint8_t { kAdd, kWrite, kResume, kStop };
  struct Task {
    TaskKind kind;
    std::shared_ptr<SocketConnection> connection;
  };
  struct Entry {
    std::shared_ptr<Connection> handle;
    SocketConnection* connection = nullptr;
    bool is_receiving = false;  ///< A multishot receive refers to this entry.
    bool is_cancelling = false;
    bool is_open = true;
  };

  EventLoop(TransportContext& context, UniqueFd wakeup);

  void post_task(Task task);
  void run_loop();
  bool prepare_to_sleep();
  void run_tasks(TimePoint now);
  void register_connection(const std::shared_ptr<SocketConnection>& connection);
  void create_ring();
  io_uring_sqe* get_submission();
  void handle_completion(const io_uring_cqe& completion);
  void handle_receive(Entry& entry, const io_uring_cqe& completion);
  void provide_buffer(uint16_t index);
  void finish_event(Entry& entry, bool is_open);
  void write_pending_output();
  void write_output(std::shared_ptr<SocketConnection> connection);
  void check_timeouts(TimePoint now);
  void disconnect_entry(Entry& entry);

  TransportContext& context_;
  io_uring ring_{};
  io_uring_buf_ring* buffer_ring_ = nullptr;
  size_t send_count_ = 0;
  UniqueFd wakeup_;
  std::atomic<size_t> connection_count_ = 0;

  // Used only by the loop's thread.
  absl::node_hash_map<SocketConnection*, Entry> entries_;
  std::vector<std::shared_ptr<SocketConnection>> pending_writes_;
  std::vector<Task> running_tasks_;
  std::vector<char> input_buffer_;
  bool is_stopping_ = false;

  alignas(64) std::mutex task_mutex_;
  std::vector<Task> tasks_;
  bool is_sleeping_ = false;

  std::thread thread_;
};

}  // namespace rangefs
