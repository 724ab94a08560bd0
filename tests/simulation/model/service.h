#pragma once

#include <memory>

#include "simulation/model/world.h"

namespace rangefs::simulation {

/// From the start of a planned stop to the end of the server instance.
inline constexpr Duration kMaxPlannedStopDuration = std::chrono::milliseconds{100};

/// The servers of one volume. It adds its hosts to `World::servers`.
class Service {
 public:
  virtual ~Service() = default;
  /// Injects one random fault, whose cause ends after `duration`.
  virtual void inject_fault(Duration duration) = 0;
  virtual void kill_server(const Host& host, Duration downtime) = 0;
  /// Starts a planned stop. A group switches over instead.
  virtual void stop_server(Duration downtime) = 0;
  /// These two do nothing on a single server. The first cuts `host` off from its peers and etcd.
  virtual void isolate_server(Host& /*host*/, Duration /*duration*/) {}
  virtual void switch_over() {}
  virtual void stall_all_disks(Duration duration) = 0;
  /// Cuts the power of every server for `duration`.
  virtual void cut_all_power(Duration duration) = 0;
};

std::unique_ptr<Service> make_single_server(World& world, size_t volume_index);
/// Three replicas of volume 0, and etcd.
std::unique_ptr<Service> make_group(World& world);

}  // namespace rangefs::simulation
