#pragma once

#include "simulation/model/world.h"
#include "state/nfs_server.h"
#include "storage/schema/tables.h"

namespace rangefs::simulation {

/// Checks for one server instance that the stored reclaim bounds cover all that a client may still
/// reclaim. It uses no bounds code of the product.
class BoundsChecker {
 public:
  BoundsChecker(Scheduler& scheduler, const NfsServer& server, const Store& store);

  /// A client that has not ended its reclaim keeps all that its record covered at the start.
  void check_unreclaimed_bounds();
  /// Each lock that this instance has granted is in its client's record.
  void check_granted_locks() const;

 private:
  Scheduler& scheduler_;
  const NfsServer& server_;
  const Store& store_;
  std::vector<KeyedRow<ClientFileRow>> initial_rows_;  ///< Empty after the grace period.
};

}  // namespace rangefs::simulation
