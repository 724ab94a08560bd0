#pragma once

#include "simulation/model/client_connection.h"

namespace rangefs::simulation {

/// A client machine, with one connection to each of the first `volume_count` volumes.
class ClientHost {
 public:
  ClientHost(World& world, size_t client_index, size_t volume_count);
  virtual ~ClientHost() = default;

  void start_process();
  /// The next process starts after `duration`.
  void kill_process(Duration duration);
  /// Delays what the client sends to one volume for `duration`.
  void delay_output(size_t volume_index, Duration duration);
  /// The same for both directions.
  void block_volume(size_t volume_index, Duration duration);
  /// Loses the messages in flight.
  void reset_connection(size_t volume_index);
  /// Kills the process or shuts it down, and starts the next one soon.
  void end_process_after(Duration delay);
  /// Injects one random fault, whose cause ends after `duration`.
  void inject_fault(Duration duration);
  /// Describes the unfinished work. Empty once the process has released all its state.
  [[nodiscard]] virtual std::string describe_pending_work() const = 0;

 protected:
  virtual void handle_start() = 0;
  /// Ends the process in an orderly way, if it has one. The next one starts `duration` afterwards.
  virtual void shut_down_process(Duration duration) { kill_process(duration); }
  /// The process has been killed.
  virtual void handle_kill() = 0;
  virtual void handle_connect(size_t volume_index) = 0;
  virtual void handle_disconnect(size_t volume_index) = 0;
  virtual void handle_record(size_t volume_index, std::string_view record) = 0;

  /// The cause of a fault of this client ends after `duration`.
  void extend_fault(Duration duration);
  ClientConnection& get_connection(size_t volume_index) { return connections_[volume_index]; }

  World& world_;
  Scheduler& scheduler_;
  size_t client_index_;
  Host host_;
  ClientStatus& status_ = world_.clients[client_index_];

 private:
  std::deque<ClientConnection> connections_;
};

}  // namespace rangefs::simulation
