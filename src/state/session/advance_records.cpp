#include "state/session/advance_records.h"

#include "state/session/client_record.h"

namespace rangefs {
namespace {

constexpr uint64_t kMinRunLength = 32;
constexpr FileId kMaxIdGap = 8;
constexpr uint32_t kMaxNonsequentialCount = 8;
/// After a crash, this many files can wait for an absent client that has not opened them.
constexpr uint64_t kMaxAdvanceCount = 128;
constexpr Duration kEntryLifetime = std::chrono::seconds{1};

void erase_advance_record(ServerState& server, FileState& file) {
  const AdvanceRecord record = *std::exchange(file.advance_record, std::nullopt);
  const std::scoped_lock lock{record.client->mutex};
  if (record.client->is_revoked) return;
  server.store.erase_row<ClientFileRow>({record.client->record_id, file.id});
}

void add_advance_record(ServerState& server, FileId file_id, const Credentials& caller,
                        AdvanceRecord record) {
  const LockedFile file = server.files.lock_file(file_id);
  // Another user's reclaim would take the entry for a sign that its delegation was recalled.
  if (!file->is_idle()) return;
  // The entry authorizes a reclaim.
  const auto metadata = server.store.get_metadata(file_id);
  if (!metadata || metadata->type != FileType::kRegular ||
      check_open_permissions(caller, *metadata, record.access) != Status::kOk) {
    return;
  }
  const std::scoped_lock lock{record.client->mutex};
  if (record.client->is_revoked) return;
  record.position = put_file_record(server, record.client->record_id, file_id, {record.access},
                                    /*starts_sync=*/true);
  file->advance_record = record;
}

void erase_unused_records(ServerState& server, FileId first_id, FileId end_id) {
  for (FileId file_id = first_id; file_id < end_id; ++file_id) {
    const LockedFile file = server.files.lock_file_if_present(file_id);
    if (file && file->advance_record) erase_advance_record(server, *file);
  }
}

}  // namespace

void erase_other_advance_record(Compound& compound, FileState& file, uint32_t access) {
  const std::optional<AdvanceRecord>& record = file.advance_record;
  if (record && (record->client != compound.session->client || record->access != access)) {
    erase_advance_record(compound.get_server(), file);
  }
}

LogPosition take_advance_record(Client& client, FileState& file) {
  if (!file.advance_record) return 0;
  client.files[file.id] = {file.advance_record->access};
  return std::exchange(file.advance_record, std::nullopt)->position;
}

void schedule_advance_records(Compound& compound, const FileState& file, uint32_t access) {
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  const LeaseTime now = server.get_lease_time();
  OpenRun& run = client.open_run;
  if (file.id - run.last_id - 1 >= kMaxIdGap) {
    if (++run.nonsequential_count <= kMaxNonsequentialCount && run.length > 1) return;
    run = {};
  } else if (now - run.last_time > kEntryLifetime / kMinRunLength) {
    run = {};  // The entries would expire before their use.
  }
  run = {file.id, now, run.length + 1, std::max(run.recorded_end_id, file.id + 1)};
  const uint64_t count = std::min(run.length, kMaxAdvanceCount);
  if (run.length < kMinRunLength || run.recorded_end_id > file.id + count / 2 ||
      !compound.has_full_access || client.recovery) {
    return;
  }
  const FileId end_id = file.id + 1 + count;
  server.timers.add_timer(
      now, [first_id = std::exchange(run.recorded_end_id, end_id), end_id,
            caller = std::make_shared<const Credentials>(compound.caller),
            record = AdvanceRecord{compound.session->client, access}](EventContext& context) {
        for (FileId file_id = first_id; file_id < end_id; ++file_id) {
          add_advance_record(context.server, file_id, *caller, record);
        }
        context.server.timers.add_timer(
            context.server.get_lease_time() + kEntryLifetime,
            [=](EventContext& later) { erase_unused_records(later.server, first_id, end_id); });
      });
}

}  // namespace rangefs
