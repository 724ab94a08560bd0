#pragma once

#include "simulation/model/world.h"
#include "state/nfs_server.h"

namespace rangefs::simulation {

/// Checks for one server instance that a lock waits for the grace period only where a missing
/// client may hold something. It learns what a silent client holds from the reports of the instance
/// that served it, and reads no reclaim bounds.
class GraceChecker {
 public:
  GraceChecker(World& world, size_t volume_index, const NfsServer& server, const Store& store);

  /// The client has sent a message, or has been sent a reply. Times are serving times.
  void record_activity(size_t client_index, Time now);
  void advance_time(Time now);
  /// Call after the server has handled a request for a lock at `now` on its own clock.
  void check_lock_request(size_t client_index, TimePoint now);

 private:
  struct Silence {
    std::optional<Time> step_time;
    size_t step_count = 0;  ///< Consecutive steps at which none of its requests waited.
    ClientHoldings holdings;
    LogPosition position = 0;  ///< Of the log when `holdings` were listed.
  };

  [[nodiscard]] bool has_pending_work(size_t client_index) const;
  [[nodiscard]] ClientHoldings list_holdings(size_t client_index) const;
  [[nodiscard]] std::optional<ClientHoldings>& get_holdings(size_t client_index) const;

  World& world_;
  size_t volume_index_;
  const NfsServer& server_;
  const Store& store_;
  std::vector<Silence> silences_;
};

}  // namespace rangefs::simulation
