#pragma once

#include <deque>
#include <vector>

#include "server/event_queue.h"
#include "server/socket_connection.h"

namespace rangefs {

/// Where the events of one connection arrive. Slots are reused and never freed, so an event can be
/// that of an earlier connection: its flags are only hints.
struct ConnectionSlot {
  std::mutex mutex;
  /// Null while the slot is free. The reader may use both without the mutex.
  std::shared_ptr<Connection> handle;
  SocketConnection* connection = nullptr;
  /// A thread is the connection's reader.
  bool has_reader = false;
  /// The socket's event must be repeated when the reader has finished.
  bool needs_event = false;
  bool needs_resume = false;
  /// The slot holds the write token until the socket is writable.
  bool is_write_blocked = false;
};

/// All connections of a transport, and the event loop that serves them. Thread-safe.
class ConnectionSet {
 public:
  ConnectionSet(TransportContext& context, std::unique_ptr<EventQueue> queue)
      : context_(context), queue_(std::move(queue)) {}

  void add_connection(AcceptedSocket accepted);
  /// Reads, executes and writes until `stop_loops`. Any number of threads may run it.
  void run_loop();
  void stop_loops() { queue_->stop(); }
  void check_timeouts(TimePoint now);
  /// Precondition: no loop is running.
  void disconnect_all();

 private:
  std::vector<ConnectionSlot*> list_slots();
  void run_job(const ConnectionJob& job, InputBuffers& buffers);
  void serve_slot(ConnectionSlot& slot, uint32_t events, InputBuffers& buffers);
  void end_reading(ConnectionSlot& slot);
  void write_output(SocketConnection& connection);
  bool wait_until_writable(const SocketConnection& connection);
  bool watch_socket(int operation, ConnectionSlot& slot);
  void disconnect_slot(ConnectionSlot& slot);

  TransportContext& context_;
  const std::unique_ptr<EventQueue> queue_;
  std::mutex mutex_;  ///< Guards the two containers.
  std::deque<ConnectionSlot> slots_;
  std::vector<ConnectionSlot*> free_slots_;
};

}  // namespace rangefs
