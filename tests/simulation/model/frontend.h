#pragma once

#include "simulation/model/bounds_checker.h"
#include "simulation/model/grace_checker.h"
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
  [[nodiscard]] Time get_start_time() const { return true_start_time_; }
  [[nodiscard]] NfsServer& get_server() { return *server_; }
  /// Administrative commands. Without `client_index`, the client is random.
  void revoke_client(std::optional<size_t> client_index);
  /// Trims the reclaim bounds, which must be safe at any time.
  void prepare_stop();
  /// Also calls `prepare_stop`.
  void recall_random_file();

 private:
  class SimulatedConnection;

  /// The times are from `get_serving_time`.
  struct ClientActivity {
    Time renewal_time{};
    Time arrival_time{};  ///< Of the latest record.
    size_t unanswered_call_count = 0;
    bool is_reclaim_complete = false;
    std::map<uint32_t, Time> read_only_call_times;  ///< Arrivals on read-only connections, by XID.
  };

  void record_revocation(const Revocation& revocation) override;
  void record_overdue_recall(const DelegationReport& delegation) override;
  void report_open_beside_delegation();
  void run_tick();
  /// Whether faults have kept the client from ending its reclaim for two grace periods.
  [[nodiscard]] bool check_reclaim_progress(size_t client_index) const;
  /// True time, without the pauses of this process.
  [[nodiscard]] Time get_running_time() const;
  /// Also without the time in which the server would not answer, and clients are not silent.
  [[nodiscard]] Time get_serving_time() const { return get_running_time() - refusal_duration_; }

  World& world_;
  ServerAddress& address_;
  Host& host_;
  std::function<bool()> may_reply_;
  Action on_activity_;
  /// Events hold a weak reference, because they can outlive this object.
  std::shared_ptr<NfsServer> server_;
  std::unique_ptr<GraceChecker> grace_checker_;
  std::unique_ptr<BoundsChecker> bounds_checker_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;
  std::vector<ClientActivity> activities_;
  Time tick_time_ = get_running_time();
  Duration refusal_duration_{};
  Time start_time_ = get_serving_time();
  Time true_start_time_ = world_.scheduler.get_time();
};

}  // namespace rangefs::simulation
