#include "posix/fencing/mount_fence.h"

#include <algorithm>
#include <array>

namespace rangefs::posix {
namespace {

bool is_change(RequestKind kind) {
  return kind == RequestKind::kChange || kind == RequestKind::kAttributeChange;
}

void decrement_count(auto& counts, const auto& key) {
  if (const auto entry = counts.find(key); --entry->second == 0) counts.erase(entry);
}

}  // namespace

void MountFence::add_lost_lock(uint64_t file_handle, uint64_t owner_id) {
  lost_owners_[file_handle].insert(owner_id);
  for (auto& [request_id, pending] : pending_requests_) {
    if (std::exchange(pending.is_stale, true)) continue;
    ++stale_counts_[{pending.request.thread_id, pending.request.kind}];
  }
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

bool MountFence::admit_request(const FenceRequest& request) {
  if (request.kind == RequestKind::kRelease) return true;
  if ((request.is_caller_revoked && !request.is_name_lookup) ||
      revoked_file_handles_.contains(request.file_handle)) {
    return false;
  }
  if (request.kind == RequestKind::kRead) return true;
  if (is_refused_by_fence(request.kind) && (is_fenced() || request.may_use_lost_description)) {
    return false;
  }
  pending_requests_[request.id] = {request};
  if (is_change(request.kind)) ++change_counts_[request.node_id];
  return true;
}

std::optional<MountFence::PendingRequest> MountFence::finish_request(uint64_t request_id) {
  auto entry = pending_requests_.extract(request_id);
  if (!entry) return std::nullopt;
  const FenceRequest& request = entry.mapped().request;
  if (is_change(request.kind)) decrement_count(change_counts_, request.node_id);
  if (entry.mapped().is_stale)
    decrement_count(stale_counts_, std::pair{request.thread_id, request.kind});
  return std::move(entry.mapped());
}

bool MountFence::has_stale_request(pid_t thread_id) const {
  constexpr std::array kRefusedKinds{RequestKind::kWritableOpen, RequestKind::kAttributeChange,
                                     RequestKind::kChange};
  return !stale_counts_.empty() && std::ranges::any_of(kRefusedKinds, [&](RequestKind kind) {
    return stale_counts_.contains(std::pair{thread_id, kind});
  });
}

bool MountFence::has_stale_read_only_open(pid_t thread_id) const {
  return stale_counts_.contains(std::pair{thread_id, RequestKind::kReadOnlyOpen});
}

void MountFence::add_change_waiter(std::optional<uint64_t> node_id,
                                   const std::shared_ptr<void>& waiter) {
  for (auto& [request_id, pending] : pending_requests_) {
    if (is_change(pending.request.kind) && (!node_id || pending.request.node_id == node_id)) {
      pending.waiters.push_back(waiter);
    }
  }
}

}  // namespace rangefs::posix
