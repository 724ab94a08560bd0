#include "client/delegation/lock_transfer.h"

#include "client/delegation/lock_changes.h"
#include "wire/range_types.h"

namespace rangefs::client {
namespace {

/// For one compound. It keeps the call and its cached reply within the sizes that a server with
/// this operation negotiates.
constexpr size_t kMaxOwnerCount = 512;

}  // namespace

void LockTransfer::select_locks(FileState& file, std::span<const LockRange> ranges) {
  for (const LockRange range : ranges) {
    std::vector<HeldLock> locks = file.locks.take_contents().table.list_overlapping_locks(range);
    for (HeldLock& lock : locks) lock.range = lock.range.clip_to(range);
    if (locks_.empty()) {
      locks_ = std::move(locks);
    } else {
      locks_.insert(locks_.end(), locks.begin(), locks.end());
    }
  }
  if (std::ranges::is_sorted(locks_, {}, &HeldLock::owner)) return;  // The sort always allocates.
  std::ranges::stable_sort(locks_, {}, &HeldLock::owner);
}

nfs::LockTransferArgs LockTransfer::take_next_locks(CoreState& core, FileState& file) {
  encoded_owners_.clear();
  nfs::LockTransferArgs args{file.open_stateid, core.next_serial++};
  const size_t max_end_index = std::min(locks_.size(), next_index_ + nfs::kMaxTransferLockCount);
  for (end_index_ = next_index_; end_index_ < max_end_index; ++end_index_) {
    const HeldLock& lock = locks_[end_index_];
    if (encoded_owners_.empty() || encoded_owners_.back() != lock.owner) {
      if (encoded_owners_.size() == kMaxOwnerCount) break;
      encoded_owners_.push_back(lock.owner);
      if (!file.owners.contains(lock.owner)) ++core.transferred_owner_count;
      args.owners.push_back({get_or_add_owner(core, file, lock.owner).name});
      const auto remaining = std::span{locks_}.first(max_end_index).subspan(end_index_);
      const auto end = std::ranges::upper_bound(remaining, lock.owner, {}, &HeldLock::owner);
      args.owners.back().locks.reserve(end - remaining.begin());
    }
    args.owners.back().locks.push_back(
        {{lock.range.first, lock.range.last}, lock.kind == LockKind::kExclusive});
  }
  return args;
}

bool LockTransfer::encode(CoreState& core, FileState& file, CallBuilder& builder) {
  if (const nfs::LockTransferArgs args = take_next_locks(core, file); !args.owners.empty()) {
    builder.add_operations(args);
    ++core.statistics.lock_message_count;
  }
  return end_index_ == locks_.size();
}

bool LockTransfer::decode(FileState& file, Reply& reply) {
  if (encoded_owners_.empty()) return reply.get_status() == nfs::Status::kOk;
  std::vector<nfs::Stateid> stateids;
  if (!reply.take_result(stateids) || stateids.size() != encoded_owners_.size()) return false;
  for (size_t index = 0; index < stateids.size(); ++index) {
    if (const auto owner = file.owners.find(encoded_owners_[index]); owner != file.owners.end()) {
      owner->second.stateid = make_unversioned(stateids[index]);
    }
  }
  file.has_had_server_locks = true;
  next_index_ = end_index_;
  return true;
}

}  // namespace rangefs::client
