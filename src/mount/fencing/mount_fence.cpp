#include "mount/fencing/mount_fence.h"

#include <algorithm>

namespace rangefs::mount {
namespace {

bool is_change(RequestKind kind) {
  return kind == RequestKind::kChange || kind == RequestKind::kAttributeChange;
}

}  // namespace

void MountFence::add_lost_lock(uint64_t file_handle, uint64_t owner_id) {
  lost_owners_[file_handle].insert(owner_id);
  for (auto& [request_id, pending] : pending_requests_) pending.is_stale = true;
}

bool MountFence::record_close(uint64_t file_handle, uint64_t owner_id) {
  const auto owners = lost_owners_.find(file_handle);
  if (owners == lost_owners_.end()) return false;
  owners->second.erase(owner_id);
  return owners->second.empty() && lost_owners_.erase(file_handle) > 0;
}

bool MountFence::remove_description(uint64_t file_handle) {
  revoked_file_handles_.erase(file_handle);
  return lost_owners_.erase(file_handle) > 0;
}

std::vector<uint64_t> MountFence::list_lost_descriptions() const {
  std::vector<uint64_t> file_handles;
  file_handles.reserve(lost_owners_.size());
  for (const auto& [file_handle, owner_ids] : lost_owners_) file_handles.push_back(file_handle);
  return file_handles;
}

bool MountFence::admit_request(const FenceRequest& request, TimePoint now) {
  if (request.kind == RequestKind::kRelease) return true;
  if ((request.is_caller_revoked && !request.is_name_lookup) ||
      revoked_file_handles_.contains(request.file_handle)) {
    return false;
  }
  if (request.kind == RequestKind::kRead) return true;
  if (is_refused_by_fence(request.kind) && (is_fenced() || request.may_use_lost_description)) {
    return false;
  }
  pending_requests_[request.id] = {request, now};
  return true;
}

std::optional<MountFence::PendingRequest> MountFence::finish_request(uint64_t request_id) {
  auto entry = pending_requests_.extract(request_id);
  return entry ? std::optional{std::move(entry.mapped())} : std::nullopt;
}

bool MountFence::has_stale_request(pid_t thread_id) const {
  return std::ranges::any_of(pending_requests_, [&](const auto& entry) {
    const PendingRequest& pending = entry.second;
    return pending.is_stale && pending.request.thread_id == thread_id &&
           is_refused_by_fence(pending.request.kind);
  });
}

bool MountFence::has_stale_read_only_open(pid_t thread_id) const {
  return std::ranges::any_of(pending_requests_, [&](const auto& entry) {
    const PendingRequest& pending = entry.second;
    return pending.is_stale && pending.request.thread_id == thread_id &&
           pending.request.kind == RequestKind::kReadOnlyOpen;
  });
}

bool MountFence::has_change_before(uint64_t node_id, TimePoint time) const {
  return std::ranges::any_of(pending_requests_, [&](const auto& entry) {
    const PendingRequest& pending = entry.second;
    return pending.request.node_id == node_id && is_change(pending.request.kind) &&
           pending.start_time < time;
  });
}

void MountFence::add_change_waiter(std::optional<uint64_t> node_id,
                                   const std::shared_ptr<void>& waiter) {
  for (auto& [request_id, pending] : pending_requests_) {
    if (is_change(pending.request.kind) && (!node_id || pending.request.node_id == node_id)) {
      pending.waiters.push_back(waiter);
    }
  }
}

}  // namespace rangefs::mount
