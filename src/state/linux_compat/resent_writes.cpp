#include "state/linux_compat/resent_writes.h"

namespace rangefs {
namespace {

/// In requests: several times the slots of a session.
constexpr int kWindowSize = 4096;
/// Linux sends a SEQUENCE alone when it is idle, and also to check its state after a recovery.
constexpr int kRenewalWeight = kWindowSize / 4;
/// Past this, a superseded range extends to the whole file.
constexpr size_t kMaxRangeCount = 4096;
// The owners in `Holder::superseded_ranges`: all writes of other clients, and those of them that
// were under an exclusive lock on their bytes.
constexpr OwnerId kAllWrites{0};
constexpr OwnerId kLockedWrites{1};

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
  if (has_own_lock) return false;
  if (!holder.client->has_lock_in_resend_window) {
    return !locks.empty() || superseded->find_first_lock(kAllWrites, range);
  }
  return std::ranges::count(locks, LockKind::kExclusive, &HeldLock::kind) > 0 ||
         superseded->find_first_lock(kLockedWrites, range);
}

void record_write(LockTable& superseded, const FileState& file, const Holder* writer,
                  LockRange range) {
  const auto add_range = [&](OwnerId owner, LockRange added) {
    if (superseded.get_lock_count() >= kMaxRangeCount) added = {};
    static_cast<void>(superseded.acquire_lock({owner, added, LockKind::kShared}));
  };
  for (const HeldLock& lock : file.locks.list_overlapping_locks(range)) {
    if (lock.kind == LockKind::kExclusive && file.lock_owners.at(lock.owner).holder == writer) {
      add_range(kLockedWrites, range.clip_to(lock.range));
    }
  }
  add_range(kAllWrites, range);
}

}  // namespace

void begin_resend_window(Holder& holder, OpenState& open) {
  if ((open.access & nfs::kShareWrite) == 0) return;
  open.may_resend_writes = true;
  holder.client->resend_window = kWindowSize;
  if (!holder.superseded_ranges) holder.superseded_ranges = std::make_unique<LockTable>();
}

void advance_resend_window(Client& client, uint32_t operation_count) {
  if (client.resend_window > 0 && client.is_reclaim_complete) {
    client.resend_window -= operation_count == 1 ? kRenewalWeight : 1;
  }
}

void record_lock_in_resend_window(Client& client) {
  if (client.resend_window > 0) client.has_lock_in_resend_window = true;
}

Status check_resent_write(FileState& file, Holder* holder, const OpenState* open, LockRange range) {
  const bool may_be_resent = holder != nullptr && (open == nullptr || open->may_resend_writes);
  if (may_be_resent && is_superseded(file, *holder, range)) return Status::kIo;
  for (const auto& [client_serial, other] : file.holders) {
    LockTable* superseded = other.get() == holder ? nullptr : find_superseded_ranges(*other);
    if (superseded != nullptr) record_write(*superseded, file, holder, range);
  }
  return Status::kOk;
}

}  // namespace rangefs
