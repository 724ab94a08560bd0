#pragma once

#include "simulation/model/world.h"
#include "state/nfs_server.h"

namespace rangefs::simulation {

using RecordHandler = std::function<void(std::string_view)>;

/// One instance of the production NfsServer with its listener and timer. Measures each client's
/// silence from the replies on the wire. Destroying it closes its connections.
class Frontend final : private ServerObserver {
 public:
  Frontend(World& world, ServerAddress& address, Store& store, std::function<bool()> may_reply,
           Action on_activity);
  ~Frontend() override;

  /// Returns the function through which the client sends records, without their markers.
  RecordHandler accept_connection(const std::shared_ptr<Link>& link, Host& client_host,
                                  size_t client_index, RecordHandler deliver_to_client);
  /// Runs a random administrative command.
  void revoke_random_client();
  void recall_random_file();

 private:
  class SimulatedConnection;

  void record_revocation(const Revocation& revocation) override;
  void run_tick();
  /// True time, without the pauses of this process.
  [[nodiscard]] Time get_running_time() const;

  World& world_;
  ServerAddress& address_;
  Host& host_;
  std::function<bool()> may_reply_;
  Action on_activity_;
  /// Events hold a weak reference, because they can outlive this object.
  std::shared_ptr<NfsServer> server_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;
  std::vector<Time> renewal_times_;
  Time tick_time_ = get_running_time();
};

}  // namespace rangefs::simulation
