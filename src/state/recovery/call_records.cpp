#include "state/recovery/call_records.h"

#include <xxhash.h>

#include "state/model/filehandles.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// In `CallRecord::result`: the rest is an offset. Any other nonzero result is a created file's ID.
constexpr uint64_t kOffsetFlag = uint64_t{1} << 63;
/// Set in every record ID. Stored records depend on it.
constexpr uint64_t kRecordIdFlag = uint64_t{1} << 63;
constexpr Duration kExpiryInterval = 10min;
constexpr size_t kExpiryBatchSize = 128;

uint64_t compute_record_id(const Client& client, uint32_t slot_id) {
  uint64_t hash = uint64_t{client.principal.uid} << 32 | slot_id;
  for (const std::string* part : {&client.name.owner, &client.principal.peer_identity}) {
    hash = XXH3_64bits_withSeed(part->data(), part->size(), hash);
  }
  return hash | kRecordIdFlag;
}

void record_slot(Client& client, uint32_t slot_id) {
  uint32_t count = client.recorded_slot_count.load(std::memory_order_relaxed);
  while (count <= slot_id &&
         !client.recorded_slot_count.compare_exchange_weak(count, slot_id + 1)) {
  }
}

/// A fenced client ID gets no new requests, but those that it has started can still complete.
bool is_predecessor_executing(ServerState& server, const Client& client) {
  const std::scoped_lock registry_lock{server.registry_mutex};
  const auto record = server.owners.find(client.name.owner);
  if (record == server.owners.end() || !record->second.fenced) return false;
  const std::scoped_lock lock{record->second.fenced->mutex};
  return record->second.fenced->executing_count > 0;
}

/// Continues from the newest stored record, and never runs faster than real time. A step of the
/// wall clock would expire a record whose client can still ask for it.
int64_t get_record_time_seconds(const ServerState& server) {
  return server.call_record_start_seconds + server.get_lease_time() / 1s;
}

void expire_call_records(EventContext& context) {
  ServerState& server = context.server;
  const size_t count = server.store.erase_call_records_before(
      get_record_time_seconds(server) - nfs::kCallRecordLifetimeSeconds, kExpiryBatchSize);
  server.timers.add_timer(
      server.get_lease_time() + (count == kExpiryBatchSize ? 1s : kExpiryInterval),
      expire_call_records);
}

}  // namespace

void tag_call(Compound& compound, uint64_t serial) {
  Client& client = compound.get_client();
  record_slot(client, compound.call.slot_id);
  compound.call_record = {.record_id = compute_record_id(client, compound.call.slot_id),
                          .serial = serial,
                          .time_seconds = get_record_time_seconds(compound.get_server())};
}

void set_append_offset(Compound& compound, uint64_t offset) {
  if (compound.call_record) compound.call_record->result = offset | kOffsetFlag;
}

Status reply_call_record(Compound& compound, const nfs::FindCallArgs& args) {
  if (is_predecessor_executing(compound.get_server(), compound.get_client())) return Status::kDelay;
  const RecoveryStore& store = compound.get_server().store;
  const auto record =
      store.find_row<CallRecord>({compute_record_id(compound.get_client(), args.slot_id)});
  if (!record || record->serial != args.serial) {
    compound.reply(nfs::FindCallResult{});
    return Status::kOk;
  }
  record_slot(compound.get_client(), args.slot_id);
  compound.require_durable(store.get_last_position());
  nfs::FindCallResult result{.is_found = true};
  std::string handle;
  if ((record->result & kOffsetFlag) != 0) {
    result.append_offset = record->result & ~kOffsetFlag;
  } else if (record->result != 0) {
    // A file that has been removed since gets a stale filehandle.
    const uint64_t generation =
        store.get_metadata(record->result).value_or(FileMetadata{}).generation;
    handle = encode_filehandle(compound.get_server(), record->result, generation);
    result.created_filehandle = handle;
  }
  compound.reply(result);
  return Status::kOk;
}

void erase_call_records(ServerState& server, const Client& client) {
  for (uint32_t slot_id = 0; slot_id < client.recorded_slot_count; ++slot_id) {
    const RowKey key{compute_record_id(client, slot_id)};
    if (server.store.find_row<CallRecord>(key)) server.store.erase_row<CallRecord>(key);
  }
}

void start_call_record_expiry(ServerState& server) {
  for (const auto& [key, record] : server.store.list_rows<CallRecord>()) {
    server.call_record_start_seconds =
        std::max(server.call_record_start_seconds, record.time_seconds);
  }
  server.timers.add_timer(kExpiryInterval, expire_call_records);
}

}  // namespace rangefs
