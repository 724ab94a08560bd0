// The methods of NfsServer for what the groups of a cluster exchange.

#include "state/linux_compat/fences.h"
#include "state/linux_compat/former_hosts.h"
#include "state/linux_compat/host_drains.h"
#include "state/linux_compat/lock_users.h"
#include "state/linux_compat/peer_drains.h"
#include "state/nfs_server.h"
#include "state/session/change_leases.h"

namespace rangefs {

std::vector<FenceReport> NfsServer::list_fences() const { return rangefs::list_fences(*state_); }

bool NfsServer::clear_fence(uint64_t fence_id) { return rangefs::clear_fence(*state_, fence_id); }

void NfsServer::set_has_peer_groups(bool has_peer_groups) {
  state_->kernel_clients.has_peer_groups = has_peer_groups;
}

FenceList NfsServer::get_own_fences() const {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  return rangefs::get_own_fences(state_->kernel_clients);
}

void NfsServer::confirm_fences(std::span<const uint64_t> applied_versions) {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  rangefs::confirm_fences(state_->kernel_clients, applied_versions);
}

void NfsServer::import_fences(const std::string& group, std::span<const uint64_t> fence_ids,
                              uint64_t applied_version) {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  rangefs::import_fences(*state_, group, fence_ids, applied_version);
}

bool NfsServer::needs_former_hosts() const {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  return rangefs::needs_former_hosts(state_->kernel_clients);
}

void NfsServer::set_former_hosts(std::span<const uint64_t> fence_ids) {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  rangefs::set_former_hosts(state_->kernel_clients, fence_ids);
}

void NfsServer::restore_fences(std::span<const uint64_t> fence_ids) {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  rangefs::restore_fences(*state_, fence_ids);
}

void NfsServer::set_peer_work_handler(std::function<void()> on_work, bool registers_hosts) {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  state_->kernel_clients.on_peer_work = std::move(on_work);
  state_->kernel_clients.registers_hosts = registers_hosts;
}

bool NfsServer::has_unregistered_hosts() const {
  return state_->kernel_clients.has_unregistered_hosts;
}

std::vector<uint64_t> NfsServer::list_hosts() const {
  return rangefs::list_hosts(state_->kernel_clients);
}

void NfsServer::confirm_hosts(std::span<const uint64_t> fence_ids) {
  rangefs::confirm_hosts(state_->kernel_clients, fence_ids);
}

std::vector<DrainRequest> NfsServer::list_peer_drains() {
  return rangefs::list_peer_drains(state_->kernel_clients);
}

void NfsServer::confirm_peer_drain(const DrainRequest& request) {
  rangefs::confirm_peer_drain(state_->kernel_clients, request);
}

uint64_t NfsServer::request_drain(uint64_t fence_id) {
  return rangefs::request_drain(*state_, fence_id);
}

bool NfsServer::settle_drain(uint64_t fence_id, uint64_t serial) {
  return rangefs::settle_drain(*state_, fence_id, serial, state_->options.lease);
}

std::vector<LeaseNotice> NfsServer::list_lease_notices() const {
  return state_->lease_recalls.list_notices(state_->get_lease_time());
}

void NfsServer::confirm_lease_notice(uint64_t notice_id) {
  state_->timers.add_timer({},
                           [=](EventContext& context) { end_lease_recall(context, notice_id); });
}

void NfsServer::apply_lease_notice(const LeaseNotice& notice) {
  rangefs::apply_lease_notice(*state_, notice);
}

}  // namespace rangefs
