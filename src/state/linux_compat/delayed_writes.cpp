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

size_t hash_data(std::string_view data) { return std::hash<std::string_view>{}(data); }

auto find_write(std::vector<DelayedWrite>& writes, LockRange range, std::string_view data) {
  std::optional<size_t> data_hash;
  return std::ranges::find_if(writes, [&](const DelayedWrite& write) {
    if (write.range != range) return false;
    if (!data_hash) data_hash = hash_data(data);
    return write.data_hash == data_hash;
  });
}

}  // namespace

void record_write_attempt(Compound& compound, FileState& file, LockRange range,
                          std::string_view data, Status status) {
  const Client& client = compound.get_client();
  if (!client.is_linux || status == kSuspended) return;
  Holder* holder = file.find_holder(client);
  if (holder == nullptr) return;
  std::vector<DelayedWrite>& writes = holder->delayed_writes;
  const auto write = find_write(writes, range, data);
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
    writes.push_back({.range = range,
                      .data_hash = hash_data(data),
                      .start_time = compound.arrival_time,
                      .expiry = expiry});
  }
}

Status check_write_retry(Compound& compound, FileState& file, LockRange range,
                         std::string_view data) {
  const Client& client = compound.get_client();
  Holder* holder = client.is_linux ? file.find_holder(client) : nullptr;
  if (holder == nullptr) return Status::kOk;
  std::vector<DelayedWrite>& writes = holder->delayed_writes;
  std::erase_if(writes, [&](const DelayedWrite& write) {
    return write.expiry <= compound.get_server().get_lease_time();
  });
  const auto write = find_write(writes, range, data);
  if (write == writes.end() || !write->is_superseded ||
      has_overlapping_lock(file, *holder, range)) {
    return Status::kOk;
  }
  writes.erase(write);
  return Status::kIo;
}

void supersede_delayed_writes(Compound& compound, FileState& file, LockRange range) {
  for (const auto& [client_serial, holder] : file.holders) {
    if (client_serial == compound.get_client().serial) continue;
    for (DelayedWrite& write : holder->delayed_writes) {
      write.is_superseded |= write.range.overlaps(range) &&
                             holder->client->last_unlock_time.load() >= write.start_time;
    }
  }
}

}  // namespace rangefs
