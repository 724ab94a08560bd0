#include "state/linux_compat/downgrade_records.h"

#include "state/session/client_record.h"

namespace rangefs {

void record_downgrade(Compound& compound, const FileState& file, std::string_view owner,
                      const HeldLock& lock) {
  const Client& client = compound.get_client();
  if (!client.is_linux) return;
  ServerState& server = compound.get_server();
  if (lock.kind == LockKind::kExclusive) return erase_downgrade(server, client, file.id, owner);
  if (std::ranges::none_of(file.locks.list_locks(lock.owner, lock.range), [](const HeldLock& held) {
        return held.kind == LockKind::kExclusive;
      })) {
    return;
  }
  const DowngradeRow stored{.client_record_id = client.record_id,
                            .file_id = file.id,
                            .owner = std::string{owner},
                            .first_offset = lock.range.first,
                            .last_offset = lock.range.last};
  const std::scoped_lock records_lock{server.kernel_clients.mutex};
  KernelClientRecords::Downgrade& downgrade =
      server.kernel_clients.downgrades[{client.record_id, file.id, stored.owner}];
  if (downgrade.record_id == 0) downgrade.record_id = server.next_record_id++;
  downgrade.range = lock.range;
  server.raise_barrier(server.store.put_row({downgrade.record_id}, stored));
}

void erase_downgrade(ServerState& server, const Client& client, FileId file_id,
                     std::string_view owner) {
  if (!client.is_linux) return;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  if (const auto node = server.kernel_clients.downgrades.extract(
          {client.record_id, file_id, std::string{owner}})) {
    server.raise_barrier(server.store.erase_row<DowngradeRow>({node.mapped().record_id}));
  }
}

std::vector<HeldLock> apply_downgrade(Compound& compound, std::string_view owner,
                                      const HeldLock& lock) {
  const Client& client = compound.get_client();
  if (!client.is_linux) return {lock};
  KernelClientRecords& records = compound.get_server().kernel_clients;
  const std::scoped_lock records_lock{records.mutex};
  const auto entry =
      records.downgrades.find({client.record_id, compound.current.file_id, std::string{owner}});
  if (entry == records.downgrades.end() || !entry->second.range.overlaps(lock.range)) return {lock};
  LockTable parts;
  static_cast<void>(parts.acquire_lock(lock));
  static_cast<void>(
      parts.acquire_lock({lock.owner, lock.range.clip_to(entry->second.range), LockKind::kShared}));
  return parts.list_locks();
}

void load_downgrades(ServerState& server, const RecordedFilePredicate& is_recorded) {
  for (const auto& [key, row] : load_record_rows<DowngradeRow>(server)) {
    if (!is_recorded(row.client_record_id, row.file_id)) {
      server.store.erase_row<DowngradeRow>(key);
      continue;
    }
    server.kernel_clients.downgrades[{row.client_record_id, row.file_id, row.owner}] = {
        key.id, {row.first_offset, row.last_offset}};
  }
}

}  // namespace rangefs
