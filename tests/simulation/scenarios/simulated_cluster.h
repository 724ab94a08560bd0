#pragma once

#include <gtest/gtest.h>

#include "simulation/model/service.h"
#include "simulation/scenarios/scripted_client.h"

namespace rangefs::simulation {

inline constexpr std::chrono::seconds kScenarioLease{20};

enum class Deployment : uint8_t { kSingleServer, kGroup, kTwoVolumes };

/// The production servers and three clients in virtual time, with no fault but those that a
/// scenario injects. Messages and syncs take up to 1 ms. A scenario also fails if the simulator
/// reports a violation. `RANGEFS_TRACE=1` prints every message.
class SimulatedCluster : public testing::Test {
 protected:
  explicit SimulatedCluster(Deployment deployment);
  /// The servers refer to the hosts of the clients when they are destroyed.
  ~SimulatedCluster() override {
    second_volume_.reset();
    service_.reset();
  }
  void TearDown() override;

  void advance_time(Duration duration);
  /// These act on the server that currently serves.
  void crash_primary(Duration downtime);
  void pause_primary(Duration duration);
  /// Cuts it off from the other members and etcd, but not from the clients.
  void isolate_primary(Duration duration);
  void revoke_client(const ScriptedClient& client);
  void switch_over() { service_->switch_over(); }
  void stall_all_disks(Duration duration);
  void cut_all_power(Duration downtime);

 private:
  ServerAddress& get_primary();
  /// The servers' checks of waits then excuse that time, and the grace period after it.
  void record_server_fault(Duration duration);

  Scheduler scheduler_;
  World world_;
  std::unique_ptr<Service> service_;
  std::unique_ptr<Service> second_volume_;

 protected:
  ScriptedClient desktop_{world_, 0, /*uses_delegations=*/true};
  ScriptedClient clerk_{world_, 1, /*uses_delegations=*/true};
  /// Takes all its locks at the server.
  ScriptedClient batch_job_{world_, 2, /*uses_delegations=*/false};
};

class ServerScenario : public SimulatedCluster {
 protected:
  ServerScenario() : SimulatedCluster(Deployment::kSingleServer) {}
};

class GroupScenario : public SimulatedCluster {
 protected:
  GroupScenario() : SimulatedCluster(Deployment::kGroup) {}
};

/// Two independent servers. The faults act on that of volume 0.
class TwoVolumeScenario : public SimulatedCluster {
 protected:
  TwoVolumeScenario() : SimulatedCluster(Deployment::kTwoVolumes) {}
};

}  // namespace rangefs::simulation
