#include "posix/locks/posix_lock_table.h"

#include <algorithm>

namespace rangefs::posix {
namespace {

OwnerId get_handle_id(const OpenHandle& handle) {
  return OwnerId{reinterpret_cast<uint64_t>(&handle)};
}

/// The kernel has validated `range`.
LockRange convert_range(client::Range range) {
  return *LockRange::from_length(range.offset, range.length);
}

}  // namespace

PosixLockTable::Request::Request(std::shared_ptr<PosixLockTable> table, const OpenHandle& handle,
                                 const client::LockRequest& lock, pid_t thread_id)
    : table_(std::move(table)),
      owner_id_(lock.owner.id),
      use_{get_handle_id(handle), convert_range(lock.range), LockKind::kShared},
      is_shared_(lock.type == client::LockType::kShared),
      thread_id_(thread_id) {
  const std::lock_guard guard(table_->mutex_);
  Owner& owner = table_->owners_[owner_id_];
  owner.handles.insert(use_.owner);
  owner.pending_requests.push_back(this);
}

PosixLockTable::Request::~Request() { record_failure(); }

void PosixLockTable::Request::record_failure() {
  const std::lock_guard guard(table_->mutex_);
  const auto entry = table_->owners_.find(owner_id_);
  if (entry != table_->owners_.end()) std::erase(entry->second.pending_requests, this);
}

void PosixLockTable::Request::record_grant() {
  const std::lock_guard guard(table_->mutex_);
  Owner& owner = table_->owners_[owner_id_];
  std::erase(owner.pending_requests, this);
  std::ignore = owner.granted_ranges.acquire_lock(use_);
  if (is_shared_) {
    std::ignore = owner.shared_ranges.acquire_lock(use_);
    return;
  }
  for (const OwnerId handle_id : owner.handles) {
    owner.shared_ranges.release_lock(handle_id, use_.range);
  }
}

std::vector<client::Range> PosixLockTable::Request::list_added_ranges() const {
  const std::lock_guard guard(table_->mutex_);
  const Owner& owner = table_->owners_[owner_id_];
  LockTable added;
  std::ignore = added.acquire_lock(use_);
  for (const HeldLock& held : owner.granted_ranges.list_overlapping_locks(use_.range)) {
    added.release_lock(use_.owner, held.range);
  }
  return subtract_pending_ranges(added);
}

std::vector<client::Range> PosixLockTable::Request::list_upgraded_ranges() const {
  if (is_shared_) return {};
  const std::lock_guard guard(table_->mutex_);
  const Owner& owner = table_->owners_[owner_id_];
  LockTable upgraded;
  for (const HeldLock& held : owner.shared_ranges.list_overlapping_locks(use_.range)) {
    HeldLock overlap = use_;
    overlap.range.first = std::max(held.range.first, use_.range.first);
    overlap.range.last = std::min(held.range.last, use_.range.last);
    std::ignore = upgraded.acquire_lock(overlap);
  }
  return subtract_pending_ranges(upgraded);
}

std::vector<client::Range> PosixLockTable::Request::subtract_pending_ranges(
    LockTable& ranges) const {
  for (const Request* request : table_->owners_[owner_id_].pending_requests) {
    if (request != this) ranges.release_lock(use_.owner, request->use_.range);
  }
  std::vector<client::Range> remainder;
  for (const HeldLock& lock : ranges.list_locks()) {
    remainder.push_back({lock.range.first, lock.range.get_length()});
  }
  return remainder;
}

bool PosixLockTable::has_lock(uint64_t owner_id) const {
  const std::lock_guard guard(mutex_);
  const auto entry = owners_.find(owner_id);
  return entry != owners_.end() && entry->second.granted_ranges.get_lock_count() > 0;
}

std::optional<client::ConflictingLock> PosixLockTable::find_lock(uint64_t owner_id,
                                                                 const OpenHandle& handle,
                                                                 client::Range range) const {
  const std::lock_guard guard(mutex_);
  const auto entry = owners_.find(owner_id);
  if (entry == owners_.end()) return std::nullopt;
  const Owner& owner = entry->second;
  const OwnerId handle_id = get_handle_id(handle);
  const auto granted = owner.granted_ranges.find_first_lock(handle_id, convert_range(range));
  if (!granted) return std::nullopt;
  const uint64_t offset = std::max(granted->range.first, range.offset);
  const auto make_result = [](LockRange extent, client::LockType type) {
    return client::ConflictingLock{.range = {extent.first, extent.get_length()}, .type = type};
  };
  if (const auto shared = owner.shared_ranges.find_first_lock(handle_id, {offset, offset})) {
    return make_result(shared->range, client::LockType::kShared);
  }
  const std::vector<LockRange> exclusive = owner.shared_ranges.list_gaps(handle_id, granted->range);
  return make_result(*std::ranges::lower_bound(exclusive, offset, {}, &LockRange::last),
                     client::LockType::kExclusive);
}

std::vector<client::RequestId> PosixLockTable::cancel_requests(
    uint64_t owner_id, const OpenHandle& handle, const std::function<bool(pid_t)>& predicate) {
  const std::lock_guard guard(mutex_);
  const auto entry = owners_.find(owner_id);
  if (entry == owners_.end()) return {};
  std::vector<client::RequestId> request_ids;
  for (Request* request : entry->second.pending_requests) {
    if (request->use_.owner != get_handle_id(handle) || !predicate(request->thread_id_)) continue;
    request->is_cancelled_ = true;
    request_ids.push_back(request->request_id_);
  }
  return request_ids;
}

std::vector<client::RequestId> PosixLockTable::revoke_requests(
    const std::function<bool(uint64_t, pid_t)>& predicate) {
  const std::lock_guard guard(mutex_);
  std::vector<client::RequestId> request_ids;
  for (const auto& [owner_id, owner] : owners_) {
    for (Request* request : owner.pending_requests) {
      if (!predicate(owner_id, request->thread_id_)) continue;
      request->is_revoked_ = true;
      request->is_cancelled_ = true;
      request_ids.push_back(request->request_id_);
    }
  }
  return request_ids;
}

bool PosixLockTable::is_empty() const {
  const std::lock_guard guard(mutex_);
  return owners_.empty();
}

std::vector<uint64_t> PosixLockTable::list_owners(const OpenHandle& handle) const {
  const std::lock_guard guard(mutex_);
  std::vector<uint64_t> owner_ids;
  for (const auto& [owner_id, owner] : owners_) {
    if (owner.handles.contains(get_handle_id(handle))) owner_ids.push_back(owner_id);
  }
  return owner_ids;
}

void PosixLockTable::record_lock_type(uint64_t owner_id, client::Range range, bool is_exclusive) {
  const std::lock_guard guard(mutex_);
  exclusive_locks_.record_change(owner_id, range, is_exclusive);
}

std::vector<client::Range> PosixLockTable::list_exclusive_ranges() const {
  const std::lock_guard guard(mutex_);
  return exclusive_locks_.list_ranges();
}

bool PosixLockTable::has_exclusive_lock(uint64_t owner_id) const {
  const std::lock_guard guard(mutex_);
  return exclusive_locks_.has_lock(owner_id);
}

bool PosixLockTable::has_exclusive_lock(const OpenHandle& handle) const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(owners_, [&](const auto& entry) {
    return entry.second.handles.contains(get_handle_id(handle)) &&
           exclusive_locks_.has_lock(entry.first);
  });
}

std::vector<client::Range> PosixLockTable::list_nonexclusive_ranges(uint64_t owner_id,
                                                                    client::Range range) const {
  const std::lock_guard guard(mutex_);
  return exclusive_locks_.list_other_ranges(owner_id, range);
}

void PosixLockTable::record_unlock(uint64_t owner_id, client::Range range) {
  const std::lock_guard guard(mutex_);
  exclusive_locks_.record_change(owner_id, range, /*is_exclusive=*/false);
  const auto entry = owners_.find(owner_id);
  if (entry == owners_.end()) return;
  for (const OwnerId handle_id : entry->second.handles) {
    entry->second.granted_ranges.release_lock(handle_id, convert_range(range));
    entry->second.shared_ranges.release_lock(handle_id, convert_range(range));
  }
  for (Request* request : entry->second.pending_requests) {
    if (request->use_.range.overlaps(convert_range(range)))
      request->has_overlapping_release_ = true;
  }
}

bool PosixLockTable::record_close(uint64_t owner_id) {
  const std::lock_guard guard(mutex_);
  const bool was_exclusive = exclusive_locks_.remove_owner(owner_id);
  const auto entry = owners_.extract(owner_id);
  if (!entry) return was_exclusive;
  for (Request* request : entry.mapped().pending_requests) {
    request->has_overlapping_release_ = true;
    Owner& owner = owners_[owner_id];
    owner.handles.insert(request->use_.owner);
    owner.pending_requests.push_back(request);
  }
  return was_exclusive;
}

std::vector<PosixLockTable::Release> PosixLockTable::remove_handle(const OpenHandle& handle) {
  const OwnerId handle_id = get_handle_id(handle);
  std::vector<Release> releases;
  const std::lock_guard guard(mutex_);
  for (auto& [owner_id, owner] : owners_) {
    if (owner.handles.erase(handle_id) == 0) continue;
    if (owner.handles.empty()) {
      releases.push_back({owner_id, std::nullopt, exclusive_locks_.remove_owner(owner_id)});
      continue;
    }
    // A failed request can outlive its reply.
    std::erase_if(owner.pending_requests,
                  [&](const Request* request) { return request->use_.owner == handle_id; });
    LockTable& ranges = owner.granted_ranges;
    std::vector<HeldLock> uses = ranges.list_locks();
    for (const Request* request : owner.pending_requests) uses.push_back(request->use_);
    for (const HeldLock& use : uses) {
      if (use.owner != handle_id) ranges.release_lock(handle_id, use.range);
    }
    for (const HeldLock& use : ranges.list_locks(handle_id)) {
      const client::Range range{use.range.first, use.range.get_length()};
      exclusive_locks_.record_change(owner_id, range, /*is_exclusive=*/false);
      releases.push_back({owner_id, range});
    }
    ranges.release_owner(handle_id);
    owner.shared_ranges.release_owner(handle_id);
  }
  absl::erase_if(owners_, [](const auto& entry) { return entry.second.handles.empty(); });
  return releases;
}

}  // namespace rangefs::posix
