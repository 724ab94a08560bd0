#include "state/model/delegation_table.h"

#include "base/check.h"
#include "state/model/client_state.h"

namespace rangefs {
namespace {

/// A client with the extensions restores its unstable writes before RECLAIM_COMPLETE.
bool may_resend_writes(const Delegation& delegation) {
  const Client& client = *delegation.client;
  return delegation.is_reclaimed && !(client.is_reclaim_complete && client.has_extensions());
}

OwnerId get_extent_owner(const Client& client) { return OwnerId{client.serial}; }

/// Runs `change` on `extents`, and charges the difference in size to the host of `client`.
void change_extents(const LockTable& extents, const Client& client, auto change) {
  const size_t previous_count = extents.get_lock_count();
  change();
  const auto difference = static_cast<int64_t>(extents.get_lock_count() - previous_count);
  if (difference != 0) client.host_usage->extent_count += difference;
}

}  // namespace

DelegationTable::List DelegationTable::list_delegations() const {
  List list;
  for (const auto& [client_serial, delegation] : delegations_) list.push_back(delegation.get());
  return list;
}

const Delegation* DelegationTable::find_delegation(const Client& client) const {
  const auto entry = delegations_.find(client.serial);
  return entry == delegations_.end() ? nullptr : entry->second.get();
}

std::optional<DelegationKind> DelegationTable::find_kind(const Client& client) const {
  const Delegation* delegation = find_delegation(client);
  return delegation == nullptr ? std::nullopt : std::optional{delegation->kind};
}

bool DelegationTable::is_conflict(const Delegation& delegation, const Client& client, FileUse use,
                                  LockRange range) const {
  const bool is_shared = use == FileUse::kSharedLock;
  const bool is_lock = is_shared || use == FileUse::kExclusiveLock;
  if (delegation.client == &client) return is_lock && has_extent(delegation, range);
  if (delegation.kind == DelegationKind::kWrite) {
    // A holder that writes through has no data that a reader would miss, unless it is resending.
    return !(use == FileUse::kRead && writer_->client->is_rangefs_library &&
             !may_resend_writes(*writer_));
  }
  if (use == FileUse::kRead) return false;
  const auto conflicts_with_request = [&](const HeldLock& extent) {
    return !is_shared || extent.kind == LockKind::kExclusive;
  };
  return delegation.kind == DelegationKind::kRead
             ? !is_shared
             : (is_lock || use == FileUse::kWrite ||
                (use == FileUse::kMetadata && delegation.has_unstable_writes)) &&
                   std::ranges::any_of(list_extents(delegation, range), conflicts_with_request);
}

bool DelegationTable::has_recalled_conflict(uint64_t holder_serial, const Client& client,
                                            FileUse use, LockRange range) const {
  const auto entry = delegations_.find(holder_serial);
  if (entry == delegations_.end() || !entry->second->recall) return false;
  return is_conflict(*entry->second, client, use, range) &&
         std::ranges::any_of(entry->second->recall->ranges, [&](const RecalledRange& recalled) {
           return recalled.range.contains(range);
         });
}

DelegationTable::List DelegationTable::find_conflicts(const Client& client, FileUse use,
                                                      LockRange range) const {
  List conflicts;
  const auto add_if_conflict = [&](const Delegation* delegation) {
    if (delegation != nullptr && is_conflict(*delegation, client, use, range)) {
      conflicts.push_back(delegation);
    }
  };
  // Spares a read or a shared lock the scan of a file's many readers.
  if (use == FileUse::kRead ||
      (use == FileUse::kSharedLock &&
       !extents_.find_conflict({get_extent_owner(client), range, LockKind::kShared}))) {
    add_if_conflict(writer_);
    add_if_conflict(find_delegation(client));
    return conflicts;
  }
  for (const auto& [client_serial, delegation] : delegations_) add_if_conflict(delegation.get());
  return conflicts;
}

Delegation& DelegationTable::get_mutable(const EditKey& /*key*/, const Delegation& delegation) {
  return *delegations_.at(delegation.client->serial);
}

Delegation& DelegationTable::add_delegation(const EditKey& /*key*/, Delegation delegation) {
  std::unique_ptr<Delegation>& added = delegations_[delegation.client->serial];
  RANGEFS_CHECK(!added);
  added = std::make_unique<Delegation>(std::move(delegation));
  if (added->kind == DelegationKind::kWrite) {
    RANGEFS_CHECK(writer_ == nullptr);
    writer_ = added.get();
  }
  return *added;
}

void DelegationTable::remove_delegation(const EditKey& /*key*/, const Client& client) {
  if (writer_ != nullptr && writer_->client == &client) writer_ = nullptr;
  const auto exclusive = std::ranges::find(exclusive_delegations_, &client, &Delegation::client);
  if (exclusive != exclusive_delegations_.end()) exclusive_delegations_.erase(exclusive);
  delegations_.erase(client.serial);
  change_extents(extents_, client, [&] { extents_.release_owner(get_extent_owner(client)); });
}

void DelegationTable::add_extent(const EditKey& /*key*/, Delegation& delegation, LockRange range,
                                 LockKind kind) {
  change_extents(extents_, *delegation.client, [&] {
    RANGEFS_CHECK(
        extents_.acquire_lock({get_extent_owner(*delegation.client), range, kind}).has_value());
  });
  if (kind == LockKind::kExclusive && std::exchange(delegation.extent_kind, kind) != kind) {
    exclusive_delegations_.push_back(&delegation);
  }
}

void DelegationTable::remove_extents(const EditKey& /*key*/, const Delegation& delegation,
                                     LockRange range) {
  change_extents(extents_, *delegation.client,
                 [&] { extents_.release_lock(get_extent_owner(*delegation.client), range); });
}

bool DelegationTable::has_extent(const Delegation& delegation, LockRange range) const {
  return extents_.find_first_lock(get_extent_owner(*delegation.client), range).has_value();
}

bool DelegationTable::has_exclusive_extent(const Delegation& delegation, LockRange range) const {
  return extents_.find_covering_kind(get_extent_owner(*delegation.client), range) ==
         LockKind::kExclusive;
}

std::vector<HeldLock> DelegationTable::list_extents(const Delegation& delegation,
                                                    LockRange range) const {
  const OwnerId owner = get_extent_owner(*delegation.client);
  if (delegation.kind != DelegationKind::kRanges) {
    const bool is_write = delegation.kind == DelegationKind::kWrite;
    return {{owner, range, is_write ? LockKind::kExclusive : LockKind::kShared}};
  }
  std::vector<HeldLock> extents = extents_.list_locks(owner, range);
  for (HeldLock& extent : extents) extent.range = extent.range.clip_to(range);
  return extents;
}

}  // namespace rangefs
