#include "state/model/directory_cache_table.h"

#include <utility>

namespace rangefs {
namespace {

constexpr size_t kMinCleanupInterval = 1024;
/// From the end of a change's wait to its next attempt, which can be a client's retry.
constexpr Duration kChangeRetryMargin = std::chrono::milliseconds{200};

}  // namespace

void DirectoryCacheTable::erase_grants(PartState& state, const auto& predicate) {
  absl::erase_if(state.grants, [&](const auto& entry) {
    const Grant& grant = entry.second;
    if (!predicate(grant)) return false;
    state.unanswered_count -= grant.awaits_answer ? 1 : 0;
    --grant.holder->grant_count;
    --grant_count_;
    return true;
  });
}

// Runs once for every quarter of the table's size in renewals, so its amortized cost is constant.
void DirectoryCacheTable::remove_unused_grants(TimePoint now) {
  if (renewals_until_cleanup_-- > 0) return;
  const bool evicts_idle_holders = grant_count_ >= kMaxGrantCount / 2;
  absl::erase_if(holders_, [&](const auto& entry) {
    return entry.second->expiry <= now && (evicts_idle_holders || entry.second->client.expired());
  });
  for (auto entry = parts_.begin(); entry != parts_.end();) {
    PartState& state = entry->second;
    erase_grants(state, [&](const Grant& grant) {
      if (grant.recall_serial != 0) return grant.release_time <= now;
      const auto current = holders_.find(grant.holder->client_serial);
      return grant.holder->expiry <= now &&
             (current == holders_.end() || current->second != grant.holder);
    });
    entry = state.grants.empty() && state.change_deadline <= now ? parts_.erase(entry)
                                                                 : std::next(entry);
  }
  renewals_until_cleanup_ = kMinCleanupInterval + (grant_count_ + holders_.size()) / 4;
}

nfs::CacheDirectoryResult DirectoryCacheTable::renew_lease(uint64_t client_serial,
                                                           std::weak_ptr<Client> client,
                                                           const nfs::CacheDirectoryArgs& args,
                                                           TimePoint now) {
  remove_unused_grants(now);
  std::shared_ptr<Holder>& holder = holders_[client_serial];
  if (holder && holder->epoch == args.epoch) {
    auto& recalls = holder->unacknowledged_recalls;
    recalls.erase(recalls.begin(), recalls.upper_bound(args.applied_serial));
  }
  if (!holder ||
      holder->grant_count + holder->unacknowledged_recalls.size() >= kMaxGrantCountPerEpoch) {
    holder = std::make_shared<Holder>(Holder{std::move(client), client_serial, next_epoch_++});
  }
  holder->expiry = std::max(holder->expiry, now + lease_);
  nfs::CacheDirectoryResult result{static_cast<uint32_t>(lease_ / std::chrono::microseconds{1}),
                                   holder->epoch};
  for (const auto& [serial, part] : holder->unacknowledged_recalls) {
    result.recalls.push_back({part, holder->epoch, serial});
  }
  return result;
}

bool DirectoryCacheTable::try_grant_part(uint64_t client_serial, nfs::DirectoryPart part,
                                         TimePoint now) {
  if (lease_ == Duration{} || grant_count_ >= kMaxGrantCount) return false;
  PartState& state = parts_[part];
  if (now < state.change_deadline) return false;
  const std::shared_ptr<Holder>& holder = holders_.at(client_serial);
  const Grant previous = std::exchange(state.grants[holder->epoch], {holder});
  state.unanswered_count -= previous.awaits_answer ? 1 : 0;
  if (!previous.holder) {
    ++holder->grant_count;
    ++grant_count_;
  }
  return true;
}

void DirectoryCacheTable::recall_grant(nfs::DirectoryPart part, PartState& state, Grant& grant,
                                       TimePoint now, Change& change) {
  Holder& holder = *grant.holder;
  grant.recall_serial = ++holder.last_recall_serial;
  // Every later renewal carries the recall, so it does not extend this time.
  grant.release_time = holder.expiry;
  holder.unacknowledged_recalls.emplace(grant.recall_serial, part);
  if (holder.expiry <= now) return;
  grant.awaits_answer = true;
  ++state.unanswered_count;
  change.recalls.emplace_back(holder.client,
                              nfs::DirectoryRecall{part, holder.epoch, grant.recall_serial});
}

DirectoryCacheTable::Change DirectoryCacheTable::request_change(
    uint64_t client_serial, std::span<const nfs::DirectoryPart> parts, TimePoint now) {
  Change change;
  bool has_recalled_grant = false;
  for (const nfs::DirectoryPart part : parts) {
    if (!inherited_parts_ || inherited_parts_->contains(part)) {
      change.ready_time = std::max(change.ready_time, inherited_expiry_);
    }
    const auto entry = parts_.find(part);
    if (entry == parts_.end()) continue;
    PartState& state = entry->second;
    for (auto& [epoch, grant] : state.grants) {
      if (grant.holder->client_serial == client_serial) continue;
      if (grant.recall_serial == 0) recall_grant(part, state, grant, now, change);
      change.ready_time = std::max(change.ready_time, grant.release_time);
      has_recalled_grant = has_recalled_grant || grant.release_time > now;
    }
    erase_grants(state, [&](const Grant& grant) {
      return grant.recall_serial != 0 && grant.release_time <= now;
    });
    state.change_deadline = {};
    if (state.grants.empty()) parts_.erase(entry);
  }
  if (!has_recalled_grant) return change;
  for (const nfs::DirectoryPart part : parts) {
    parts_[part].change_deadline = change.ready_time + kChangeRetryMargin;
  }
  return change;
}

bool DirectoryCacheTable::record_answer(const nfs::DirectoryRecall& recall,
                                        TimePoint release_time) {
  const auto part = parts_.find(recall.part);
  if (part == parts_.end()) return false;
  const auto entry = part->second.grants.find(recall.epoch);
  if (entry == part->second.grants.end()) return false;
  Grant& grant = entry->second;
  if (grant.recall_serial != recall.serial || !std::exchange(grant.awaits_answer, false)) {
    return false;
  }
  grant.release_time = std::min(grant.release_time, release_time);
  grant.holder->unacknowledged_recalls.erase(recall.serial);
  return --part->second.unanswered_count == 0;
}

std::optional<DirectoryCacheTable::PartSet> DirectoryCacheTable::list_leased_parts(
    TimePoint now) const {
  std::optional<PartSet> parts = now < inherited_expiry_ ? inherited_parts_ : PartSet{};
  if (!parts) return parts;
  for (const auto& [part, state] : parts_) {
    for (const auto& [epoch, grant] : state.grants) {
      if (now < grant.holder->expiry) parts->insert(part);
    }
  }
  return parts;
}

TimePoint DirectoryCacheTable::end_epochs() {
  TimePoint expiry = inherited_expiry_;
  for (const auto& [client_serial, holder] : std::exchange(holders_, {})) {
    expiry = std::max(expiry, holder->expiry);
  }
  return expiry;
}

}  // namespace rangefs
