// A mount and a writer in a cluster of two servers. A lock in the first guards a file in the
// second.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/core/change_requests.h"
#include "simulation/model/core_host.h"
#include "simulation/model/frontend.h"
#include "simulation/model/service.h"

namespace rangefs::simulation {
namespace {

constexpr size_t kLockVolume = 0;
constexpr size_t kDataVolume = 1;
constexpr std::chrono::seconds kLease{20};

/// A client with one file open in each volume. As a mount, it lists the changes when it is told to.
class ClusterClient final : public CoreHost {
 public:
  ClusterClient(World& world, size_t client_index, bool is_mount)
      : CoreHost(world, client_index), is_mount_(is_mount) {}

  /// These return whether the call has succeeded within `timeout`.
  bool open_file(size_t volume_index, Duration timeout = 500ms) {
    return call_core<client::OpenReference>(volume_index, timeout, [&](auto& core, auto callback) {
      core.open({}, {.components = {"file"}},
                {.creation = client::Creation::kCreateIfMissing, .mode = 0666}, host_.read_clock(),
                [=, this](const auto& result) {
                  if (result) files_[volume_index] = *result;
                  callback(result);
                });
    });
  }
  bool lock_guard(Duration timeout = 500ms) {
    ++status_.lock_call_count;
    const bool is_granted =
        call_core<client::Grantor>(kLockVolume, timeout, [&](auto& core, auto callback) {
          core.lock({}, files_[kLockVolume], {.range = {0, 1}}, host_.read_clock(), callback);
        });
    --status_.lock_call_count;
    return is_granted;
  }
  bool append_data(Duration timeout) {
    return call_core<uint64_t>(kDataVolume, timeout, [&](auto& core, auto callback) {
      core.append(files_[kDataVolume], std::as_bytes(std::span{"entry"}),
                  client::Stability::kStable, host_.read_clock(), callback);
    });
  }
  void list_changes() { handle_changed_files(kDataVolume); }
  /// Whether the mount would report a lock without asking the data volume.
  [[nodiscard]] bool has_change_lease() const {
    return get_lease_serial() == applied_serial_ &&
           host_.read_clock() < client::ClientCore::get_lease_deadline(*files_[kDataVolume]);
  }
  [[nodiscard]] std::string describe_pending_work() const override { return ""; }

 private:
  template <typename T, typename Start>
  bool call_core(size_t volume_index, Duration timeout, Start start) {
    const auto is_success = std::make_shared<std::optional<bool>>();
    start(*context_.cores[volume_index],
          [=](const client::Result<T>& result) { *is_success = result.has_value(); });
    finish_core_call();
    scheduler_.schedule(timeout, [] {});
    scheduler_.run_until(scheduler_.get_time() + timeout, [&] { return is_success->has_value(); });
    return *is_success == true;
  }
  [[nodiscard]] uint64_t get_lease_serial() const {
    return context_.shared_state->cores[kDataVolume]
        ->session.get_change_notices()
        .get_lease_serial();
  }

  void handle_changed_files(uint32_t volume_index) override {
    host_.schedule({}, [=, this] {
      const uint64_t serial = get_lease_serial();
      context_.cores[volume_index]->execute(host_.read_clock(), [&](client::CoreState& core) {
        client::list_changed_files(core, client::kWaitForever, [=, this](const auto& changed) {
          if (changed && volume_index == kDataVolume) applied_serial_ = serial;
        });
      });
      finish_core_call();
    });
  }
  void handle_start() override {
    create_cores({.verifier = scheduler_.draw_bits(),
                  .machine_name = host_.get_name(),
                  .use_delegations = false,
                  .wants_change_reports = is_mount_,
                  .shared_state = std::make_shared<client::SharedState>(1 << 20)},
                 fmt::format("{0:016x}{0:016x}", scheduler_.draw_bits()));
  }
  void handle_kill() override { destroy_cores(); }

  bool is_mount_;
  std::array<client::OpenReference, 2> files_;
  std::optional<uint64_t> applied_serial_;
};

class ClusterScenario : public testing::Test {
 protected:
  ClusterScenario() {
    exchange_notices();
    for (ClusterClient* client : {&writer_, &mount_}) client->start_process();
    advance_time(10s);
    for (ClusterClient* client : {&writer_, &mount_}) {
      EXPECT_TRUE(client->open_file(kLockVolume) && client->open_file(kDataVolume));
    }
    mount_.list_changes();
    advance_time(2s);
    EXPECT_TRUE(mount_.has_change_lease());
  }
  /// The servers refer to the hosts of the clients when they are destroyed.
  ~ClusterScenario() override { services_.clear(); }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation(), ""); }

  void advance_time(Duration duration) {
    scheduler_.schedule(duration, [] {});
    scheduler_.run_until(scheduler_.get_time() + duration, [] { return false; });
  }
  void crash_server(size_t volume_index, Duration downtime) {
    services_[volume_index]->kill_server(*world_.servers[volume_index].host, downtime);
  }

 private:
  static Parameters make_parameters() {
    Parameters parameters{.lease = kLease,
                          .library_client_count = 2,
                          .max_latency = 1ms,
                          .max_disk_latency = 1ms,
                          .log_bytes = 256 << 10};
    parameters.features[kSecondVolume] = true;
    return parameters;
  }

  static std::vector<std::unique_ptr<Service>> start_services(World& world) {
    spdlog::set_level(spdlog::level::off);
    world.record_server_fault(Time{} + 1h);
    std::vector<std::unique_ptr<Service>> services;
    for (const size_t index : {kLockVolume, kDataVolume}) {
      services.push_back(make_single_server(world, index));
    }
    return services;
  }

  /// As the FenceService does.
  void exchange_notices() {
    scheduler_.schedule(50ms, [this] { exchange_notices(); });
    for (const ServerAddress& server : world_.servers) {
      if (server.frontend != nullptr) server.frontend->get_server().set_has_peer_groups(true);
    }
    Frontend* const sender = world_.servers[kDataVolume].frontend;
    Frontend* const receiver = world_.servers[kLockVolume].frontend;
    if (sender == nullptr || receiver == nullptr) return;
    for (const LeaseNotice& notice : sender->get_server().list_lease_notices()) {
      receiver->get_server().apply_lease_notice(notice);
      sender->get_server().confirm_lease_notice(notice.id);
    }
  }

  Scheduler scheduler_{/*seed=*/0, secure_getenv("RANGEFS_TRACE") != nullptr};
  World world_{scheduler_, make_parameters()};
  std::vector<std::unique_ptr<Service>> services_ = start_services(world_);

 protected:
  ClusterClient writer_{world_, 0, /*is_mount=*/false};
  ClusterClient mount_{world_, 1, /*is_mount=*/true};
};

TEST_F(ClusterScenario, AMountKeepsTheChangeLeaseOfAGroupThatIsDown) {
  crash_server(kDataVolume, kLease);
  advance_time(kLease / 2);
  EXPECT_TRUE(mount_.lock_guard());
  EXPECT_TRUE(mount_.has_change_lease());
}

TEST_F(ClusterScenario, AMountRegainsItsChangeLeaseAfterAnAppend) {
  EXPECT_TRUE(writer_.append_data(2s));
  advance_time(1s);
  EXPECT_TRUE(mount_.has_change_lease());
}

TEST_F(ClusterScenario, AGrantTellsAMountOfAnAppendBehindAPartition) {
  mount_.block_volume(kDataVolume, kLease);
  EXPECT_TRUE(writer_.append_data(2s));
  EXPECT_TRUE(mount_.lock_guard());
  EXPECT_FALSE(mount_.has_change_lease());
}

TEST_F(ClusterScenario, ARestartOfTheLockGroupLosesNoNotice) {
  mount_.block_volume(kDataVolume, kLease);
  mount_.block_volume(kLockVolume, 3s);
  EXPECT_TRUE(writer_.append_data(2s));
  crash_server(kLockVolume, 10ms);
  EXPECT_TRUE(mount_.lock_guard(6s));
  EXPECT_FALSE(mount_.has_change_lease());
}

TEST_F(ClusterScenario, ARestartOfTheDataGroupLosesNoChangeLease) {
  mount_.block_volume(kDataVolume, kLease);
  crash_server(kDataVolume, 10ms);
  EXPECT_TRUE(writer_.append_data(6s));
  EXPECT_TRUE(mount_.lock_guard());
  EXPECT_FALSE(mount_.has_change_lease());
}

}  // namespace
}  // namespace rangefs::simulation
