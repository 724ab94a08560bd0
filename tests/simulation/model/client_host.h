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
  /// Injects one random fault, whose cause ends after `duration`.
  void inject_fault(Duration duration);
  /// Describes the unfinished work. Empty once the process has released all its state.
  [[nodiscard]] virtual std::string describe_pending_work() const = 0;

 protected:
  virtual void handle_start() = 0;
  /// The process has been killed.
  virtual void handle_kill() = 0;
  virtual void handle_connect(size_t volume_index) = 0;
  virtual void handle_disconnect(size_t volume_index) = 0;
  virtual void handle_record(size_t volume_index, std::string_view record) = 0;

  ClientConnection& get_connection(size_t volume_index) { return connections_[volume_index]; }

  World& world_;
  Scheduler& scheduler_;
  size_t client_index_;
  Host host_;
  /// Until when this client may be slow because of its own faults.
  Time fault_end_{};

 private:
  std::deque<ClientConnection> connections_;
};

}  // namespace rangefs::simulation
