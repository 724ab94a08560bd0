#pragma once

#include <set>

#include "simulation/model/frontend.h"

namespace rangefs::simulation {

/// A client's connection to one volume. It tries that volume's servers in turn, and checks the
/// recalls that pass over it.
class ClientConnection {
 public:
  struct Handlers {
    Action handle_connect;
    Action handle_disconnect;
    RecordHandler handle_record;
  };

  ClientConnection(World& world, Host& host, size_t client_index, size_t volume_index,
                   Handlers handlers);

  /// `record` starts with its record marker.
  void transmit_record(std::string_view record);
  /// Closes the connection without calling `handle_disconnect`, and connects again.
  void reconnect();
  /// The process has been killed.
  void erase_link();
  /// Whether the current server started after every other one that this connection has reached.
  [[nodiscard]] bool is_server_new() const { return is_server_new_; }

  void delay_callbacks(Duration duration);
  void delay_callback_replies(Duration duration);
  void delay_replies(Duration duration);
  /// Delays what this client sends to the volume's servers.
  void block_output(Duration duration);
  /// Blocks both directions between this client and the volume's servers.
  void block_servers(Duration duration);
  /// What the client has sent is lost, or arrives after `output_delay`.
  void reset_link(std::optional<Duration> output_delay);

 private:
  void connect_to_server();
  void receive_record(std::string_view record, Duration callback_latency);
  void check_received_record(std::string_view record);

  Scheduler& scheduler_;
  Host& host_;
  size_t client_index_;
  size_t late_call_percent_;
  Duration callback_latency_{};  // From the arrival of each callback until the client handles it.
  Handlers handlers_;
  std::vector<const ServerAddress*> servers_;
  size_t server_index_ = 0;
  Time server_start_time_ = Time::min();  // The latest.
  bool is_server_new_ = false;
  std::shared_ptr<Link> link_;
  RecordHandler send_to_server_;
  Time callback_delay_end_{};
  Time answer_delay_end_{};  // For the replies to callbacks.
  Time reply_delay_end_{};
  /// All replies to this process: a stateid is known to it if the bytes occur here.
  std::string received_replies_;
  /// By transaction ID: the stateids of recalls that arrived before their grant.
  std::map<uint32_t, std::string> early_recalls_;
  std::set<std::string> rejected_states_;
};

}  // namespace rangefs::simulation
