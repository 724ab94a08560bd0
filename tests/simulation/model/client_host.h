#pragma once

#include "simulation/model/frontend.h"

namespace rangefs::simulation {

/// A client machine. It keeps one connection, trying the servers in turn, and checks the recalls
/// that pass over it.
class ClientHost {
 public:
  ClientHost(World& world, size_t client_index);
  virtual ~ClientHost() = default;

  void start_process();
  /// Injects one random fault, whose cause ends after `duration`.
  void inject_fault(Duration duration);
  /// Describes the unfinished work. Empty once the process has released all its state.
  [[nodiscard]] virtual std::string describe_pending_work() const = 0;

 protected:
  virtual void handle_start() = 0;
  /// The process has been killed.
  virtual void handle_kill() = 0;
  virtual void handle_connect() = 0;
  virtual void handle_disconnect() = 0;
  virtual void handle_record(std::string_view record) = 0;

  /// `record` starts with its record marker.
  void transmit_record(std::string_view record);
  /// Closes the connection without calling `handle_disconnect`.
  void reconnect();

  World& world_;
  Scheduler& scheduler_;
  size_t client_index_;
  Host host_;
  /// Until when this client may be slow because of its own faults.
  Time fault_end_{};

 private:
  void connect_to_server();
  void receive_record(std::string_view record);
  void check_received_record(std::string_view record);

  size_t server_index_ = 0;
  std::shared_ptr<Link> link_;
  RecordHandler send_to_server_;
  Time callback_delay_end_{};
  Time reply_delay_end_{};
  /// All replies to this process: a stateid is known to it if the bytes occur here.
  std::string received_replies_;
  /// By transaction ID: the stateids of recalls that arrived before their grant.
  std::map<uint32_t, std::string> early_recalls_;
  std::set<std::string> rejected_states_;
};

}  // namespace rangefs::simulation
