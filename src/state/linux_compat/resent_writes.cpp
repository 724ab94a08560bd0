#include "state/linux_compat/resent_writes.h"

namespace rangefs {
namespace {

/// In requests: several times the slots of a session.
constexpr int kWindowSize = 4096;
/// Linux sends a SEQUENCE alone when it is idle, and also to check its state after a recovery.
constexpr int kRenewalWeight = kWindowSize / 4;
/// Past this, the whole file counts as superseded.
constexpr size_t kMaxRangeCount = 4096;
constexpr OwnerId kOtherClients{};

/// Returns null, and frees the table, once the holder's window has ended.
LockTable* find_superseded_ranges(Holder& holder) {
  if (holder.superseded_ranges && holder.client->resend_window <= 0)
    holder.superseded_ranges.reset();
  return holder.superseded_ranges.get();
}

bool is_superseded(const FileState& file, Holder& holder, LockRange range) {
  const LockTable* superseded = find_superseded_ranges(holder);
  if (superseded == nullptr) return false;
  const std::vector<HeldLock> locks = file.locks.list_overlapping_locks(range);
  const bool has_own_lock = std::ranges::any_of(locks, [&](const HeldLock& lock) {
    return file.lock_owners.at(lock.owner).holder == &holder;
  });
  return !has_own_lock && (!locks.empty() || superseded->find_first_lock(kOtherClients, range));
}

}  // namespace

void begin_resend_window(Holder& holder) {
  holder.client->resend_window = kWindowSize;
  if (!holder.superseded_ranges) holder.superseded_ranges = std::make_unique<LockTable>();
}

void advance_resend_window(Client& client, uint32_t operation_count) {
  if (client.resend_window > 0 && client.is_reclaim_complete) {
    client.resend_window -= operation_count == 1 ? kRenewalWeight : 1;
  }
}

void end_resend_window(Client& client) {
  if (client.resend_window > 0) client.resend_window = 0;
}

Status check_resent_write(FileState& file, Holder* holder, LockRange range) {
  if (holder != nullptr && is_superseded(file, *holder, range)) return Status::kIo;
  for (const auto& [client_serial, other] : file.holders) {
    LockTable* superseded = other.get() == holder ? nullptr : find_superseded_ranges(*other);
    if (superseded == nullptr) continue;
    static_cast<void>(superseded->acquire_lock(
        {kOtherClients, superseded->get_lock_count() < kMaxRangeCount ? range : LockRange{}}));
  }
  return Status::kOk;
}

}  // namespace rangefs
