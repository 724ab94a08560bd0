#include "simulation/scenarios/simulated_cluster.h"

#include <spdlog/spdlog.h>

namespace rangefs::simulation {
namespace {

Parameters make_parameters(Deployment deployment) {
  return {.lease = kScenarioLease,
          .library_client_count = 3,
          .record_size = kScenarioRecordSize,
          .max_latency = 1ms,
          .max_disk_latency = 1ms,
          .max_delegation_holdoff = 3s,
          .log_bytes = 256 << 10,
          .is_group = deployment == Deployment::kGroup,
          .features = FeatureSet{}.set(kSecondVolume, deployment == Deployment::kTwoVolumes)};
}

std::unique_ptr<Service> start_service(World& world) {
  spdlog::set_level(world.scheduler.is_tracing() ? spdlog::level::info : spdlog::level::off);
  world.record_server_fault({});
  return world.parameters.is_group ? make_group(world) : make_single_server(world, 0);
}

}  // namespace

SimulatedCluster::SimulatedCluster(Deployment deployment)
    : scheduler_(/*seed=*/0, secure_getenv("RANGEFS_TRACE") != nullptr),
      world_{scheduler_, make_parameters(deployment)},
      service_(start_service(world_)),
      second_volume_(deployment == Deployment::kTwoVolumes ? make_single_server(world_, 1)
                                                           : nullptr) {
  for (ScriptedClient* client : {&desktop_, &clerk_, &batch_job_}) client->start_process();
  advance_time(10s);
}

void SimulatedCluster::TearDown() { EXPECT_EQ(scheduler_.get_violation(), ""); }

void SimulatedCluster::advance_time(Duration duration) {
  scheduler_.schedule(duration, [] {});
  scheduler_.run_until(scheduler_.get_time() + duration, [] { return false; });
}

ServerAddress& SimulatedCluster::get_primary() {
  for (ServerAddress& server : world_.servers) {
    if (server.frontend != nullptr) return server;
  }
  throw std::logic_error{"no server is serving"};
}

void SimulatedCluster::record_server_fault(Duration duration) {
  world_.record_server_fault(scheduler_.get_time() + duration);
}

void SimulatedCluster::crash_primary(Duration downtime) {
  record_server_fault(downtime);
  service_->kill_server(*get_primary().host, downtime);
}

void SimulatedCluster::pause_primary(Duration duration) {
  record_server_fault(duration);
  get_primary().host->pause_process(duration);
}

void SimulatedCluster::isolate_primary(Duration duration) {
  record_server_fault(duration);
  service_->isolate_server(*get_primary().host, duration);
}

void SimulatedCluster::revoke_client(const ScriptedClient& client) {
  get_primary().frontend->revoke_client(client.get_index());
}

void SimulatedCluster::stall_all_disks(Duration duration) {
  record_server_fault(duration);
  service_->stall_all_disks(duration);
}

void SimulatedCluster::cut_all_power(Duration downtime) {
  record_server_fault(downtime);
  service_->cut_all_power(downtime);
}

}  // namespace rangefs::simulation
