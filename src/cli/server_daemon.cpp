#include "cli/server_daemon.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <future>

#include "backup/backup_service.h"
#include "backup/snapshot_service.h"
#include "base/thread_start.h"
#include "cli/group/replication_admin.h"
#include "cluster/mount_hosts.h"
#include "net/local_peer.h"
#include "replication/membership/replica_disk.h"
#include "replication/membership/store_id_file.h"

namespace rangefs {
namespace {

[[noreturn]] void exit_after_failure(const std::string& message) {
  spdlog::critical("{}", message);
  std::_Exit(1);
}

void announce_endpoints(const Transport& transport, const AccessPolicy& policy) {
  for (const Endpoint& endpoint : transport.get_endpoints()) {
    if (endpoint.is_unix() && endpoint.unix_path == policy.administrator_socket_path) continue;
    fmt::print("listening on {}\n", format_endpoint(endpoint));
    const auto addresses = resolve_endpoint(endpoint);
    if (addresses && !is_local_address(addresses->front()) && policy.allowed_networks.empty()) {
      spdlog::warn("{} accepts only loopback clients until allow_network (--allow-network) is set",
                   format_endpoint(endpoint));
    }
  }
  std::fflush(stdout);
}

}  // namespace

ServerDaemon::ServerDaemon(ServeConfig config, AccessService::ConfigLoader load_config)
    : config_(std::move(config)), load_config_(std::move(load_config)) {
  config_.store.on_damage = std::bind_front(&StoreMonitor::report_damage, &store_monitor_);
  if (!config_.mountpoint.empty()) {
    config_.transport.listen_endpoints.push_back(config_.get_mount_endpoint());
  }
}

ServerDaemon::~ServerDaemon() {
  take_mount();
  node_ ? node_->stop() : trim_reclaim_bounds();
  standby_listener_.reset();
  store_monitor_.detach_admin();
  if (admin_) admin_->stop();
  stop_service();
  if (host_witness_) host_witness_->remove_if_unused(store_ ? store_->get_durable_position() : 0);
  shared_rules_.reset();
  volumes_.reset();
}

tl::expected<void, std::string> ServerDaemon::start() {
  if (!std::ranges::all_of(config_.transport.listen_endpoints, &Endpoint::is_unix)) {
    RANGEFS_RETURN_IF_ERROR(check_tcp_peer_lookup());
  }
  if (!config_.mountpoint.empty()) {
    RANGEFS_RETURN_IF_ERROR(MountSupervisor::check_data_directory(config_.data_directory));
    RANGEFS_RETURN_IF_ERROR(
        MountSupervisor::prepare_mountpoint(config_.data_directory, config_.mountpoint));
  }
  auto saved_rules = read_saved_rules(config_.data_directory);
  RANGEFS_RETURN_IF_ERROR(saved_rules);
  saved_rules_ = std::move(*saved_rules);
  return config_.group_config.empty() ? start_single_server() : start_group_member();
}

tl::expected<void, std::string> ServerDaemon::start_single_server() {
  RANGEFS_RETURN_IF_ERROR(check_not_group_member(config_.data_directory));
  if (const auto ended = end_membership(config_.data_directory); !ended) {
    return tl::make_unexpected(ended.error().message);
  }
  config_.store.on_failure = [](const IoError& error) { exit_after_failure(error.message); };
  auto store = open_recorded_store(config_.data_directory, config_.store_id_file, config_.store);
  if (!store) return tl::make_unexpected(store.error().message);
  store_ = std::move(*store);
  complete_membership_end(config_.data_directory, *store_);
  host_witness_ = HostWitnessFile::open_file(
      config_.data_directory,
      std::ranges::any_of(config_.transport.listen_endpoints, &Endpoint::is_unix));
  // In advance, because a service that fails to start stops the store.
  store_->record_failed_start();
  RANGEFS_RETURN_IF_ERROR(start_admin());
  RANGEFS_RETURN_IF_ERROR(start_service(*store_, {}));
  return start_mount({format_endpoint(config_.get_mount_endpoint())});
}

tl::expected<void, std::string> ServerDaemon::start_group_member() {
  auto node = ReplicaNode::start(
      {config_.group_config, config_.node_name, config_.data_directory, config_.store,
       config_.store_id_file},
      {.start_service = std::bind_front(&ServerDaemon::start_service, this),
       .prepare_handover = [this] { trim_reclaim_bounds(); },
       .finish_handover = [this] { service_->get_server().record_leased_directories(); },
       .get_rule_times = [this] { return shared_rules_->get_applied_times(); },
       .stop_service =
           [this] {
             stop_service();
             standby_listener_->resume_listening();
           },
       .is_service_ready = [this] { return is_service_ready(); },
       .on_failure = exit_after_failure});
  if (!node) return tl::make_unexpected(node.error());
  node_ = std::move(*node);
  // A successor on another host would lack new entries. Those of a former single server remain.
  host_witness_ = HostWitnessFile::open_file(config_.data_directory, /*accepts_entries=*/false);
  exit_notifier_.emplace(node_->get_exit_watch());
  RANGEFS_RETURN_IF_ERROR(start_admin());
  add_replication_admin(*admin_, *node_);
  config_.transport.on_send = [this](size_t byte_count) { node_->record_reply(byte_count); };
  config_.transport.list_members = [this] { return node_->get_member_list(); };
  config_.transport.mount_key.emplace(derive_mount_secret(node_->get_config().secret));
  config_.transport.member_name = config_.node_name;
  config_.transport.has_other_root_group =
      node_->get_config().root_group != node_->get_config().name;

  // The mount shows the whole namespace, so it starts at the root group.
  const GroupConfig& group = node_->get_config();
  VolumeServiceOptions volume_options{group, config_.node_name, config_.monitor};
  volume_options.has_lease = [this] { return node_->get_status().is_serving; };
  volume_options.has_tls_certificate = [this] {
    return access_->get_control()->get_policy()->tls.has_value();
  };
  if (group.root_group == group.name) {
    std::vector<std::string> addresses = {format_endpoint(config_.get_mount_endpoint())};
    for (const auto& member : group.members) {
      if (member.name != config_.node_name) addresses.push_back(member.nfs_address);
    }
    RANGEFS_RETURN_IF_ERROR(start_mount(addresses));
  } else {
    volume_options.on_root_addresses = [this](const std::vector<std::string>& addresses) {
      if (const auto started = start_mount(addresses); !started) spdlog::error(started.error());
    };
  }
  volumes_ = std::make_unique<VolumeService>(std::move(volume_options));
  config_.transport.exchange_drains = [this](const ExchangeArgs& args) {
    return volumes_->get_drains().serve_exchange(args);
  };
  standby_listener_ = std::make_unique<StandbyListener>(
      config_.transport, [this] { return node_->is_group_serving(); });
  admin_->add_health_source([this](Health& health) {
    for (const std::string& path : volumes_->list_lost_volumes()) {
      health.problems.push_back(
          fmt::format("the volume map in etcd lacks the volume {0}; enter it again with `rangefs "
                      "cluster add-volume {0} --group GROUP`",
                      path));
    }
  });
  SharedRulesOptions rule_options{
      .etcd = group.etcd,
      .root_group = group.root_group,
      .group = group.name,
      .member_name = config_.node_name,
      .data_directory = config_.data_directory,
      .get_own_rules = [this] { return access_->get_own_rule_text(); },
      .is_primary =
          [this] {
            if (!node_->get_status().is_serving) return false;
            const std::lock_guard lock(service_mutex_);
            return service_ != nullptr;
          },
      .on_rules_changed = [this](const std::string& rules) { access_->inherit_rules(rules); }};
  rule_options.update_mount_hosts = [this, group](EtcdClient& etcd, bool is_primary) {
    return exchange_mount_hosts(etcd, group,
                                {config_.node_name, !config_.mountpoint.empty(), is_primary})
        .and_then([this](ClusterMountKeys keys) -> EtcdClient::Result<void> {
          access_->get_control()->set_mount_hosts(std::move(keys.hosts));
          volumes_->get_drains().set_keys(std::move(keys.keys_by_group));
          if (config_.mountpoint.empty()) return {};
          return MountSupervisor::write_server_keys(config_.data_directory, keys.server_keys);
        });
  };
  shared_rules_ = std::make_unique<SharedRules>(std::move(rule_options), saved_rules_);
  access_->set_copy_waiter([this] { return shared_rules_->wait_until_copied(); });
  access_->set_rule_replicator(
      std::bind_front(&SharedRules::replicate_own_rules, shared_rules_.get()));
  admin_->add_health_source([this](Health& health) { shared_rules_->check_health(health); });
  node_->run();
  return {};
}

tl::expected<void, std::string> ServerDaemon::start_admin() {
  const Endpoint monitor = config_.monitor.value_or(Endpoint{});
  auto admin = AdminService::start({.data_directory = config_.data_directory,
                                    .monitor_host = monitor.host,
                                    .monitor_port = monitor.port});
  if (!admin) return tl::make_unexpected(admin.error());
  admin_ = std::move(*admin);
  access_ = std::make_unique<AccessService>(config_, load_config_, *admin_);
  access_->inherit_rules(saved_rules_.get_inherited_rules());
  config_.transport.access = access_->get_control();
  config_.transport.listen_endpoints.push_back(access_->get_administrator_endpoint());
  add_backup_command(*admin_, config_.data_directory, [this] { return acquire_current_store(); });
  const bool serves_root = !node_ || node_->get_config().root_group == node_->get_config().name;
  add_snapshot_commands(*admin_, config_.data_directory, serving_slot_, serves_root, [this] {
    return volumes_ ? volumes_->list_local_paths() : std::vector<std::string>{};
  });
  store_monitor_.attach_admin(*admin_, [this](const auto& visit_store) {
    if (store_) return visit_store(*store_);
    if (const auto reference = node_->acquire_current_store()) visit_store((*reference)->store);
  });
  admin_->add_metrics([this] { return collect_metrics(); });
  admin_->add_health_check([this] { return check_health(); });
  if (!config_.mountpoint.empty()) {
    admin_->add_health_source(std::bind_front(&MountSupervisor::check_health,
                                              config_.data_directory, config_.mountpoint));
  }
  if (config_.monitor) {
    config_.monitor->port = admin_->get_monitor_port();
    fmt::print("monitor on http://{}/\n", format_endpoint(*config_.monitor));
    std::fflush(stdout);
  }
  return {};
}

tl::expected<void, std::string> ServerDaemon::start_mount(
    const std::vector<std::string>& addresses) {
  const std::lock_guard lock(mount_mutex_);
  if (config_.mountpoint.empty() || is_stopping_) return {};
  return MountSupervisor::start(
             {.data_directory = config_.data_directory,
              .mountpoint = config_.mountpoint,
              .server_address = fmt::to_string(fmt::join(addresses, ",")),
              .mount_secret = node_ ? derive_mount_secret(node_->get_config().secret) : "",
              .allows_shared_mappings = config_.mount_allows_shared_mappings})
      .map([this](auto supervisor) { mount_ = std::move(supervisor); });
}

bool ServerDaemon::poll_readiness() {
  constexpr std::chrono::seconds kUnavailabilityTimeout{10};
  if (!config_.mountpoint.empty() &&
      !MountSupervisor::is_mounted(config_.data_directory, config_.mountpoint)) {
    return false;
  }
  if (!node_) return true;
  const GroupStatus status = node_->get_status();
  if (!status.unavailability_reason.empty()) {
    const TimePoint now = BootClock::now();
    unavailability_start_time_ = unavailability_start_time_.value_or(now);
    return now - *unavailability_start_time_ >= kUnavailabilityTimeout;
  }
  unavailability_start_time_.reset();
  return std::ranges::any_of(status.members, [&](const MemberStatus& member) {
    return member.name == status.node && member.is_in_sync;
  });
}

std::unique_ptr<MountSupervisor> ServerDaemon::take_mount() {
  const std::lock_guard lock(mount_mutex_);
  is_stopping_ = true;
  return std::move(mount_);
}

void ServerDaemon::release_mount(bool should_unmount) {
  const auto mount = take_mount();
  if (!mount || (should_unmount && mount->unmount_if_unused())) return;
  spdlog::info("{0} stays mounted, so that its locks survive a restart; `umount {0}` removes it",
               config_.mountpoint.native());
}

tl::expected<void, std::string> ServerDaemon::start_service(LogStore& store,
                                                            std::function<bool()> may_reply) {
  const std::function<bool()> has_lease = may_reply;
  if (shared_rules_) {
    const auto entries = node_->read_etcd_entries(shared_rules_->list_keys());
    shared_rules_->confirm_rules(entries, node_->get_predecessor_rule_times());
    shared_rules_->attach_store(store);
    may_reply = [this, has_lease] { return is_service_ready() && has_lease(); };
  }
  NfsServerOptions options = config_.nfs;
  options.may_reply = may_reply;
  options.observer = &admin_->get_observer();
  if (host_witness_) options.host_witness = &host_witness_->get_witness();
  auto service = std::make_unique<NfsService>(store, std::move(options));
  // First, because `may_reply` needs the volume map, and waiting clients are notified at once.
  if (volumes_) volumes_->attach_server(service->get_server(), store);
  const NetResult<void> started =
      standby_listener_ ? standby_listener_->take_transport().and_then(
                              std::bind_front(&NfsService::promote_transport, service.get()))
                        : service->start_transport(config_.transport);
  if (!started) {
    if (volumes_) volumes_->detach_server();
    if (shared_rules_) shared_rules_->detach_store();
    return tl::make_unexpected(started.error().message);
  }
  store.record_epoch_id();
  admin_->attach_server(service->get_server(), store, std::move(may_reply));
  serving_slot_.attach_store(store, has_lease);
  announce_endpoints(service->get_transport(), *access_->get_control()->get_policy());
  const std::lock_guard lock(service_mutex_);
  service_ = std::move(service);
  return {};
}

bool ServerDaemon::is_service_ready() const {
  return shared_rules_->are_rules_known() && volumes_->is_map_applied();
}

void ServerDaemon::trim_reclaim_bounds() {
  // The wider bounds are correct too, so neither a slow log nor a file that is locked during a
  // stalled read must delay the stop.
  constexpr std::chrono::milliseconds kCommitTimeout{200};
  constexpr std::chrono::seconds kTrimTimeout{1};
  const std::lock_guard trim_lock(trim_mutex_);
  if (trim_task_.valid() && trim_task_.wait_for(Duration{}) != std::future_status::ready) return;
  trim_task_ = try_start_task([this, kCommitTimeout] {
    const auto is_durable = std::make_shared<std::promise<void>>();
    const std::future<void> future = is_durable->get_future();
    {
      const std::lock_guard lock(service_mutex_);
      if (!service_) return;
      service_->get_server().trim_reclaim_bounds([is_durable] { is_durable->set_value(); });
    }
    future.wait_for(kCommitTimeout);
  });
  if (trim_task_.valid()) trim_task_.wait_for(kTrimTimeout);
}

void ServerDaemon::stop_service() {
  serving_slot_.detach_store();
  if (admin_) admin_->detach_server();
  if (volumes_) volumes_->detach_server();
  if (shared_rules_) shared_rules_->detach_store();
  const std::lock_guard lock(service_mutex_);
  service_.reset();
}

IoResult<std::shared_ptr<StoreSlot::Reference>> ServerDaemon::acquire_current_store() {
  if (node_) {
    RANGEFS_RETURN_IF_ERROR(node_->wait_for_acknowledged_entries());
    return node_->acquire_current_store();
  }
  if (auto reference = serving_slot_.acquire_store()) return reference;
  return make_io_error(IoErrorKind::kIo, "the server is starting or stopping");
}

std::vector<MetricSample> ServerDaemon::collect_metrics() {
  const std::lock_guard lock(service_mutex_);
  if (!service_) return {};
  std::vector<MetricSample> samples;
  const auto add = [&samples](const char* name, const char* help, double value) {
    samples.push_back({.name = name, .help = help, .value = value});
  };
  const TransportStatistics& transport = service_->get_transport().get_statistics();
  add("connections", "Open client connections", transport.connections);
  add("connection_buffer_bytes", "Incomplete requests and unsent replies",
      transport.buffered_bytes);
  add("connections_accepted_total", "Connections accepted", transport.accepted_connections);
  add("connections_refused_total", "Connections refused by network or by a connection limit",
      transport.refused_connections);
  add("connections_dropped_total", "Connections closed for bad input, a timeout or a buffer limit",
      transport.dropped_connections);
  const StoreStatistics store = service_->get_store().get_statistics();
  add("log_syncs_total", "Syncs of the log", store.log_sync_count);
  add("log_sync_seconds_total", "Time spent in syncs of the log", store.log_sync_nanoseconds / 1e9);
  add("log_written_bytes_total", "Bytes written to the log", store.log_written_bytes);
  add("log_capacity_bytes", "Size of the log", store.log_capacity_bytes);
  add("log_used_bytes", "Bytes of the log that a restart would replay", store.log_used_bytes);
  add("checkpoints_total", "Checkpoints completed", store.checkpoint_count);
  add("blocked_writes_total", "Writes that waited for the write buffer", store.blocked_write_count);
  add("write_buffer_bytes", "Logged bytes not yet in the block pool", store.buffered_bytes);
  return samples;
}

std::optional<std::string> ServerDaemon::check_health() {
  const std::lock_guard lock(service_mutex_);
  if (!service_) return std::nullopt;
  const LogStore& store = service_->get_store();
  if (store.get_space_usage().available_bytes > 0) return std::nullopt;
  return fmt::format("the disk of the data directory is full: writes are refused{}",
                     store.get_statistics().is_out_of_space ? "" : ", other than overwrites");
}

}  // namespace rangefs
