#include "cluster/drain_exchange.h"

#include <spdlog/spdlog.h>

#include "base/thread_start.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarningDelay = 10s;
/// A drain is polled after an eighth of its age, within these bounds.
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 100ms;
constexpr Duration kRetryInterval = 50ms;
/// Added to it while no client waits.
constexpr Duration kIdleRetryInterval = 500ms;
/// A new instance of the root group has this group's hosts after this long.
constexpr Duration kListInterval = 2s;

}  // namespace

DrainExchange::DrainExchange(std::string group, std::string root_group, MountKey key,
                             std::function<bool()> has_lease)
    : group_(std::move(group)),
      root_group_(std::move(root_group)),
      key_(std::move(key)),
      has_lease_(std::move(has_lease)),
      update_thread_(std::bind_front(&DrainExchange::run_updates, this)) {}

DrainExchange::~DrainExchange() {
  detach_server();  // No thread starts another one then.
  for (auto& [name, thread] : peer_threads_) thread.request_stop();
}

void DrainExchange::attach_server(NfsServer& server, Store& store) {
  const std::scoped_lock lock{mutex_};
  instance_ = std::make_shared<Instance>(Instance{server, store});
  if (group_ == root_group_) instance_->registry.attach_store(store, server.needs_former_hosts());
  server.set_peer_work_handler(
      [this] {
        const std::scoped_lock wakeup_lock{wakeup_mutex_};
        has_server_work_ = true;
        wakeup_condition_.notify_one();
      },
      /*registers_hosts=*/group_ != root_group_);
}

void DrainExchange::detach_server() {
  const std::scoped_lock lock{mutex_};
  instance_.reset();
}

void DrainExchange::add_peer_groups(const std::set<std::string>& groups) {
  const std::scoped_lock lock{mutex_};
  if (!instance_) return;
  if (!instance_->peer_groups) instance_->peer_groups.emplace();
  instance_->peer_groups->insert(groups.begin(), groups.end());
  update_requests();
}

void DrainExchange::request_former_hosts(std::set<std::string> groups) {
  const std::scoped_lock lock{mutex_};
  if (!instance_) return;
  instance_->former_host_groups = std::move(groups);
  instance_->former_host_warning_time = BootClock::now() + kWarningDelay;
}

void DrainExchange::send_notices(const std::vector<LeaseNotice>& notices,
                                 const std::set<std::string>& groups) {
  const std::scoped_lock lock{mutex_};
  if (!instance_ || !instance_->peer_groups) return;
  auto previous_notices = std::exchange(instance_->notices, {});
  for (const LeaseNotice& notice : notices) {
    instance_->notices.insert(previous_notices.extract(notice.id));
    instance_->notices.try_emplace(notice.id, Notice{notice.mount_ids, groups});
  }
  if (!notices.empty()) update_requests();
}

void DrainExchange::set_addresses(std::map<std::string, std::vector<std::string>> addresses) {
  const std::scoped_lock lock{mutex_};
  // The map lacks a group for a moment after etcd has lost its data.
  addresses.merge(addresses_);
  addresses_ = std::move(addresses);
}

void DrainExchange::set_keys(std::map<std::string, std::string> public_keys) {
  const std::scoped_lock lock{mutex_};
  keys_ = std::move(public_keys);
}

std::optional<ExchangeResult> DrainExchange::serve_exchange(const ExchangeArgs& args) {
  const std::scoped_lock lock{mutex_};
  if (!instance_ || (!instance_->peer_groups && !args.drains.empty())) return std::nullopt;
  NfsServer& server = instance_->server;
  const LogPosition list_position = args.hosts ? instance_->registry.add_list(*args.hosts) : 0;
  const bool is_list_durable = instance_->store.get_durable_position() >= list_position;
  ExchangeResult result;
  if (args.extension) {
    result.extension = {.is_list_durable = is_list_durable};
    for (const auto& [id, mount_ids] : args.extension->notices) {
      server.apply_lease_notice({id, mount_ids});
    }
    if (const auto& group = args.extension->restored_group) {
      auto listed_ids = instance_->registry.list_hosts(*group);
      result.extension->former_host_ids = listed_ids ? std::move(*listed_ids) : server.list_hosts();
    }
  } else if (!is_list_durable) {
    return std::nullopt;  // Release 0.5.0 takes any result for a confirmation.
  }
  for (const auto& [fence_id, known_serial] : args.drains) {
    const uint64_t serial = known_serial ? *known_serial : server.request_drain(fence_id);
    DrainProgress& progress =
        result.drains.emplace_back(DrainProgress{serial, server.settle_drain(fence_id, serial)});
    if (group_ != root_group_) continue;
    progress.groups = instance_->registry.list_groups(fence_id, *instance_->peer_groups);
  }
  return result;
}

void DrainExchange::run_updates(const std::stop_token& stop_token) {
  Lock wakeup_lock{wakeup_mutex_};
  while (wakeup_condition_.wait(wakeup_lock, stop_token,
                                [this] { return std::exchange(has_server_work_, false); })) {
    wakeup_lock.unlock();
    if (const std::scoped_lock lock{mutex_}; instance_ && instance_->peer_groups) update_requests();
    wakeup_lock.lock();
  }
}

void DrainExchange::update_requests() {
  Instance& instance = *instance_;
  NfsServer& server = instance.server;
  const std::set<std::string>& peer_groups = *instance.peer_groups;
  const bool has_root_peer = peer_groups.contains(root_group_);
  instance.has_new_host = server.has_unregistered_hosts();
  // A root group of 0.4.0 has no registry.
  if (instance.has_new_host && !has_root_peer) server.confirm_hosts(server.list_hosts());

  std::set<std::string> used_groups = instance.former_host_groups;
  for (const auto& [id, notice] : instance.notices) {
    used_groups.insert(notice.awaited_groups.begin(), notice.awaited_groups.end());
  }
  if (has_root_peer) used_groups.insert(root_group_);
  // A host's next request is listed once its previous one is confirmed.
  for (bool has_confirmed = true; std::exchange(has_confirmed, false);) {
    for (const DrainRequest& listed : server.list_peer_drains()) {
      const auto [entry, is_new] =
          instance.requests.try_emplace(listed.id, Request{listed.fence_id, listed.boot_id});
      Request& request = entry->second;
      if (is_new && has_root_peer) {
        request.awaited_groups = {root_group_};
      } else if (is_new) {
        for (const uint64_t id : {listed.fence_id, listed.boot_id}) {
          const auto groups = instance.registry.list_groups(id, peer_groups);
          request.awaited_groups.insert(groups.begin(), groups.end());
        }
      }
      used_groups.insert(request.awaited_groups.begin(), request.awaited_groups.end());
      if (!request.awaited_groups.empty()) continue;
      server.confirm_peer_drain(listed);
      instance.requests.erase(entry);
      has_confirmed = true;
    }
  }
  for (const std::string& name : used_groups) {
    std::jthread& thread = peer_threads_[name];
    if (thread.joinable()) continue;
    // If it cannot start, the next update tries again.
    thread = try_start_thread(
        [this, name](const std::stop_token& stop_token) { run_peer(stop_token, name); });
  }
  ++update_count_;
  work_condition_.notify_all();
}

TimePoint DrainExchange::get_list_time(const Peer& peer) const {
  // A list would replace the one with the former hosts.
  if (peer.name != root_group_ || !instance_->peer_groups->contains(root_group_) ||
      !instance_->former_host_groups.empty()) {
    return TimePoint::max();
  }
  return instance_->has_new_host && !instance_->undurable_list ? TimePoint{}
                                                               : instance_->next_list_time;
}

TimePoint DrainExchange::get_call_time(const Peer& peer) const {
  TimePoint time = get_list_time(peer);
  for (const auto& [id, request] : instance_->requests) {
    if (!request.awaited_groups.contains(peer.name)) continue;
    time = std::min(time, peer.serials.contains(id) ? peer.next_call_time : TimePoint{});
  }
  if (const auto extension = make_extension(peer);
      extension.restored_group || !extension.notices.empty())
    time = {};
  if (peer.error.empty()) return time;
  return std::max(time,
                  peer.next_call_time + (time == TimePoint{} ? Duration{} : kIdleRetryInterval));
}

ExchangeArgs::Extension DrainExchange::make_extension(const Peer& peer) const {
  ExchangeArgs::Extension extension;
  if (instance_->former_host_groups.contains(peer.name)) extension.restored_group = group_;
  for (const auto& [id, notice] : instance_->notices) {
    if (!notice.is_ignored && notice.awaited_groups.contains(peer.name)) {
      extension.notices.push_back({id, notice.mount_ids});
    }
  }
  return extension;
}

void DrainExchange::apply_extension(const Peer& peer, const ExchangeArgs::Extension& sent,
                                    const std::optional<ExchangeResult::Extension>& result) {
  Instance& instance = *instance_;
  for (const ExchangedNotice& sent_notice : sent.notices) {
    const auto entry = instance.notices.find(sent_notice.id);
    if (entry == instance.notices.end()) continue;
    Notice& notice = entry->second;
    notice.is_ignored |= !result;
    if (result) notice.awaited_groups.erase(peer.name);
    if (notice.awaited_groups.empty()) instance.server.confirm_lease_notice(sent_notice.id);
  }
  if (!sent.restored_group) return;
  if (result)
    std::ranges::copy(result->former_host_ids, std::back_inserter(instance.former_host_ids));
  instance.former_host_groups.erase(peer.name);
  if (instance.former_host_groups.empty()) {
    instance.server.set_former_hosts(std::exchange(instance.former_host_ids, {}));
  }
}

void DrainExchange::report_waits(const Peer& peer) {
  const TimePoint now = BootClock::now();
  const std::string cause =
      peer.error.empty() ? "" : fmt::format("; {}: {}", peer.name, peer.error);
  for (auto& [id, request] : instance_->requests) {
    if (now < request.start_time + kWarningDelay || std::exchange(request.is_reported, true))
      continue;
    spdlog::warn(
        "a kernel client's lock has waited {} s for the end of its changes in the groups [{}]{}",
        kWarningDelay / 1s, fmt::join(request.awaited_groups, ", "), cause);
  }
  if (instance_->former_host_groups.contains(peer.name) &&
      now >= instance_->former_host_warning_time) {
    instance_->former_host_warning_time = TimePoint::max();
    spdlog::warn(
        "the grace period after the restore lasts until the groups [{}] have named their kernel "
        "clients{}",
        fmt::join(instance_->former_host_groups, ", "), cause);
  }
  if (peer.name != root_group_ || peer.error.empty() || !instance_->has_new_host) {
    if (peer.name == root_group_) instance_->registration_warning_time = now + kWarningDelay;
  } else if (now >= instance_->registration_warning_time) {
    instance_->registration_warning_time = TimePoint::max();
    spdlog::warn(
        "new kernel clients wait until this primary reaches the root group at its "
        "referral_addresses{}",
        cause);
  }
}

void DrainExchange::run_peer(const std::stop_token& stop_token, const std::string& name) {
  Peer peer{name};
  Lock lock{mutex_};
  while (!stop_token.stop_requested()) {
    const TimePoint now = BootClock::now();
    const TimePoint call_time =
        instance_ && instance_->peer_groups ? get_call_time(peer) : TimePoint::max();
    if (now < call_time) {
      work_condition_.wait_for(lock, stop_token, std::min<Duration>(call_time - now, 1h),
                               [this, count = update_count_] { return update_count_ != count; });
      continue;
    }
    report_waits(peer);
    const auto result = peer.link.is_connected() ? call_peer(lock, peer) : connect_peer(lock, peer);
    peer.error = result ? "" : result.error().message;
    if (result) continue;
    peer.serials.clear();
    peer.next_call_time = BootClock::now() + kRetryInterval;
  }
}

NetResult<void> DrainExchange::connect_peer(Lock& lock, Peer& peer) {
  const std::vector<std::string> addresses = addresses_[peer.name];
  const std::string peer_key = keys_[peer.name];
  if (peer_key.empty()) return make_net_error(ENOENT, "etcd has no key of that group");
  lock.unlock();
  auto result = peer.link.connect_member(addresses, key_, peer_key);
  lock.lock();
  return result;
}

NetResult<void> DrainExchange::call_peer(Lock& lock, Peer& peer) {
  const std::shared_ptr<Instance> instance = instance_;
  const TimePoint now = BootClock::now();
  const ExchangeArgs::Extension extension = make_extension(peer);
  ExchangeArgs args{.extension = extension};
  if (now >= get_list_time(peer)) {
    // The same one again, because a newer one can have new hosts for ever.
    args.hosts = instance->undurable_list
                     ? *instance->undurable_list
                     : HostList{group_, instance->store.get_last_position(), ++instance->list_count,
                                instance->server.list_hosts()};
  }
  std::vector<uint64_t> request_ids;
  Duration poll_interval = kMaxPollInterval;
  for (const auto& [id, request] : instance->requests) {
    if (!request.awaited_groups.contains(peer.name)) continue;
    std::array<std::optional<uint64_t>, 2> serials;
    if (peer.serials.contains(id)) std::ranges::copy(peer.serials.at(id), serials.begin());
    args.drains.push_back({request.fence_id, serials[0]});
    args.drains.push_back({request.boot_id, serials[1]});
    request_ids.push_back(id);
    poll_interval = std::clamp((now - request.start_time) / 8, kMinPollInterval, poll_interval);
  }
  lock.unlock();
  // After the connection, so that a replaced primary's list cannot be the first at a new root.
  const auto result = has_lease_() ? peer.link.call_primary(args)
                                   : make_net_error(EAGAIN, "this member does not serve");
  lock.lock();
  // After an error, the next call may reach another primary, which must get a current list.
  if (args.hosts) instance->undurable_list.reset();
  if (!result) return tl::make_unexpected(result.error());
  peer.serials.clear();
  if (instance != instance_) return {};
  peer.next_call_time = BootClock::now() + poll_interval;
  apply_extension(peer, extension, result->extension);
  if (args.hosts && result->extension && !result->extension->is_list_durable) {
    instance->undurable_list = std::move(args.hosts);
    instance->next_list_time = BootClock::now() + kMinPollInterval;
  } else if (args.hosts) {
    instance->server.confirm_hosts(args.hosts->fence_ids);
    instance->next_list_time = now + kListInterval;
  }
  for (size_t index = 0; index < request_ids.size(); ++index) {
    Request& request = instance->requests.at(request_ids[index]);
    const DrainProgress& progress = result->drains[2 * index];
    const DrainProgress& boot_progress = result->drains[2 * index + 1];
    if (peer.name == root_group_ && !std::exchange(request.has_all_groups, true)) {
      request.awaited_groups.insert(progress.groups.begin(), progress.groups.end());
      request.awaited_groups.insert(boot_progress.groups.begin(), boot_progress.groups.end());
      request.awaited_groups.erase(group_);
    }
    peer.serials[request_ids[index]] = {progress.serial, boot_progress.serial};
    if (progress.is_drained && boot_progress.is_drained) request.awaited_groups.erase(peer.name);
  }
  update_requests();
  return {};
}

}  // namespace rangefs
