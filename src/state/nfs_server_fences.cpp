// The methods of NfsServer for the fences of Linux clients.

#include "state/linux_compat/fences.h"
#include "state/linux_compat/lock_users.h"
#include "state/nfs_server.h"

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

void NfsServer::import_fences(const std::string& group, std::span<const uint64_t> fence_ids) {
  const std::scoped_lock lock{state_->kernel_clients.mutex};
  rangefs::import_fences(*state_, group, fence_ids);
}

}  // namespace rangefs
