#include "replication/membership/member_record.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <unistd.h>

#include "replication/membership/group_state_client.h"
#include "replication/membership/json_file.h"
#include "replication/transport/group_config.h"
#include "storage/checkpoint/epoch_start.h"
#include "storage/file_io.h"
#include "storage/schema/tables.h"
#include "storage/schema/unknown_clients.h"
#include "wire/xdr.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRecord, format_version, group_config_path,
                                                store_id, lease_milliseconds, state_epoch,
                                                state_version, committed_position)

namespace {

constexpr const char* kRecordFileName = "replica-group.json";
constexpr std::chrono::seconds kEtcdTimeout{5};
/// Exists while the log is known to end in an epoch of a single server, which saves its inspection.
constexpr const char* kCheckedFileName = "replica-group.checked";
/// Exists until `complete_membership_end`, also if an administrator deletes the record.
constexpr const char* kEndingFileName = "replica-group.ending";

bool is_standalone(const LogStore& store) {
  return (store.get_last_position() & kMinStandaloneIndex) != 0;
}

/// Whether a restore, and no server since, wrote the last position of `store`.
bool is_restored(const LogStore& store, std::optional<LogPosition> epoch_start) {
  return !epoch_start && std::ranges::any_of(store.list_rows<ClientRow>(), [](const auto& entry) {
    return entry.row.state == ClientRow::State::kUnknownClients;
  });
}

/// Versions up to 0.3.0 wrote no record. Adds one, without a `group_config_path`, unless the log
/// proves that no group wrote its last epoch. That of a single server before 0.3.0 does not.
IoResult<> add_missing_record(const std::filesystem::path& data_directory) {
  const auto disk =
      open_data_directory(data_directory, {.may_create = false, .is_read_only = true});
  if (!disk && disk.error().kind == IoErrorKind::kInvalid) return {};  // It holds no store.
  RANGEFS_RETURN_IF_ERROR(disk);
  if (!has_complete_store(**disk).value_or(true)) return {};
  const auto epoch_start = read_last_epoch_start(**disk);
  const auto store = LogStore::open(*disk, {.role = StoreRole::kStandby, .has_threads = false});
  RANGEFS_RETURN_IF_ERROR(store);
  if ((*store)->get_last_position() == 0 || is_standalone(**store) ||
      (epoch_start && is_restored(**store, *epoch_start))) {
    return {};
  }
  return write_member_record(data_directory, {.store_id = format_store_id(**store)});
}

}  // namespace

std::string format_store_id(const Store& store) {
  return absl::BytesToHexString(std::string{view_bytes(store.get_store_id())});
}

IoResult<MemberRecord> read_member_record(const std::filesystem::path& data_directory) {
  return read_json_file<MemberRecord>(data_directory / kRecordFileName);
}

IoResult<> write_member_record(const std::filesystem::path& data_directory,
                               const MemberRecord& record) {
  unlink((data_directory / kCheckedFileName).c_str());
  return write_json_file(data_directory / kRecordFileName, record);
}

IoResult<MemberRecord> begin_membership_end(const std::filesystem::path& data_directory) {
  const auto has_file = [&](const char* name) {
    return access((data_directory / name).c_str(), F_OK) == 0;
  };
  if (has_file(".") && !has_file(kRecordFileName) && !has_file(kCheckedFileName) &&
      !has_file(kEndingFileName)) {
    RANGEFS_RETURN_IF_ERROR(add_missing_record(data_directory));
  }
  auto record = read_member_record(data_directory);
  if (record && !record->store_id.empty()) {
    RANGEFS_RETURN_IF_ERROR(open_path(data_directory / kEndingFileName, O_WRONLY | O_CREAT));
    RANGEFS_RETURN_IF_ERROR(sync_path(data_directory));
  }
  return record;
}

IoResult<> end_membership(const std::filesystem::path& data_directory) {
  const auto record = begin_membership_end(data_directory);
  RANGEFS_RETURN_IF_ERROR(record);
  if (record->store_id.empty()) return {};
  const std::string path = data_directory / kRecordFileName;
  const auto make_refusal = [&](const std::string& reason) {
    return make_io_error(
        IoErrorKind::kInvalid,
        "{} was a member of a replica group, whose other members could serve the "
        "same store: {}. If those members can never serve again, or this is a copy "
        "that their clients cannot reach, delete {}",
        data_directory.string(), reason, path);
  };
  if (record->group_config_path.empty()) {
    return make_io_error(
        IoErrorKind::kInvalid,
        "{} does not record whether it was a member of a replica group, whose other members could "
        "serve the same store. If it was, stop them and delete the group's etcd key. Then, or if "
        "it never was, delete {}",
        data_directory.string(), path);
  }
  const auto config = load_group_config(record->group_config_path);
  if (!config) return make_refusal(config.error());
  GroupStateClient etcd(config->etcd, config->get_state_key(), kEtcdTimeout);
  auto reply = etcd.execute_request({});
  // Each failure selects the next endpoint.
  for (size_t index = 1; !reply && index < config->etcd.endpoints.size(); ++index) {
    reply = etcd.execute_request({});
  }
  if (!reply) return make_refusal(reply.error());
  if (reply->state && reply->state->store_id == record->store_id) {
    return make_refusal(fmt::format("stop them, and run `etcdctl del {}{}`",
                                    config->etcd.key_prefix, config->get_state_key()));
  }
  if (unlink(path.c_str()) != 0) return make_system_error(errno, "remove", path);
  return {};
}

void complete_membership_end(const std::filesystem::path& data_directory, LogStore& store) {
  // After a failure, the next start inspects the log again.
  if (is_standalone(store)) std::ofstream{data_directory / kCheckedFileName}.close();
  const std::string path = data_directory / kEndingFileName;
  if (access(path.c_str(), F_OK) != 0) return;
  invalidate_client_records(store);
  // After a failure, the next start only repeats this.
  store.call_when_durable(store.get_last_position(), [path] { unlink(path.c_str()); });
}

void invalidate_client_records(LogStore& store) {
  record_unknown_clients(store);
  fence_recorded_clients(store);
}

}  // namespace rangefs
