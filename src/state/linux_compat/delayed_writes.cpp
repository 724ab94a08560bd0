#include "state/linux_compat/delayed_writes.h"

namespace rangefs {
namespace {

/// For each holder. Further delayed writes are never superseded.
constexpr size_t kMaxDelayedWriteCount = 256;
/// Linux waits up to 15 s before a retry.
constexpr Duration kMaxRetryDelay = std::chrono::seconds{20};

bool has_overlapping_lock(const FileState& file, const Holder& holder, LockRange range) {
  return std::ranges::any_of(file.locks.list_overlapping_locks(range), [&](const HeldLock& lock) {
    return file.lock_owners.at(lock.owner).holder == &holder;
  });
}

}  // namespace

void record_write_attempt(Compound& compound, FileState& file, LockRange range, Status status) {
  const Client& client = compound.get_client();
  if (!client.is_linux || status == kSuspended) return;
  Holder* holder = file.find_holder(client);
  if (holder == nullptr) return;
  std::vector<DelayedWrite>& writes = holder->delayed_writes;
  const auto write = std::ranges::find(writes, range, &DelayedWrite::range);
  if (status != Status::kDelay) {
    if (write != writes.end()) writes.erase(write);
    return;
  }
  // A partition can delay the retry for a lease.
  const ServerState& server = compound.get_server();
  const LeaseTime expiry = server.get_lease_time() + server.options.lease + kMaxRetryDelay;
  if (write != writes.end()) {
    write->expiry = expiry;
  } else if (writes.size() < kMaxDelayedWriteCount) {
    writes.push_back({.range = range, .start_time = compound.arrival_time, .expiry = expiry});
  }
}

Status check_delayed_writes(Compound& compound, FileState& file, LockRange range) {
  if (Holder* own = file.find_holder(compound.get_client())) {
    std::vector<DelayedWrite>& writes = own->delayed_writes;
    std::erase_if(writes, [&](const DelayedWrite& write) {
      return write.expiry <= compound.get_server().get_lease_time();
    });
    const auto retry = std::ranges::find(writes, range, &DelayedWrite::range);
    if (retry != writes.end() && retry->is_superseded && !has_overlapping_lock(file, *own, range)) {
      return Status::kIo;
    }
  }
  for (const auto& [client_serial, holder] : file.holders) {
    if (client_serial == compound.get_client().serial) continue;
    for (DelayedWrite& write : holder->delayed_writes) {
      write.is_superseded |= write.range.overlaps(range) &&
                             holder->client->last_unlock_time.load() >= write.start_time;
    }
  }
  return Status::kOk;
}

}  // namespace rangefs
