#include "replication/membership/member_record.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "replication/membership/group_state_client.h"
#include "replication/membership/json_file.h"
#include "replication/transport/group_config.h"
#include "storage/checkpoint/epoch_start.h"
#include "storage/file_io.h"
#include "storage/schema/unknown_clients.h"
#include "wire/xdr.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRecord, format_version, group_config_path,
                                                store_id, lease_milliseconds, fingerprint)

namespace {

constexpr const char* kRecordFileName = "replica-group.json";
constexpr std::chrono::seconds kEtcdTimeout{5};
/// If this file exists, an absent record was deleted on purpose.
constexpr const char* kCheckedFileName = "replica-group.checked";
/// Exists until `complete_membership_end`, also if an administrator deletes the record.
constexpr const char* kEndingFileName = "replica-group.ending";
/// Every member of version 0.3.0 writes this file, and it remains after the membership.
constexpr const char* kRulesFileName = "replica-rules.json";

/// In version 0.2.0, only a group starts an epoch at index 0. In 0.1.0 a single server does too, so
/// a store that still has files of that version shows nothing.
IoResult<bool> is_version2_member(Disk& disk) {
  if (disk.get_legacy_files() != nullptr) return false;
  return read_last_epoch_start(disk).map([](std::optional<LogPosition> start) {
    return start && *start == get_epoch(*start) << kEpochShift;
  });
}

/// Versions up to 0.3.0 wrote no record. Adds one, without a `group_config_path`, if a group wrote
/// the last epoch of the log.
IoResult<> add_missing_record(const std::filesystem::path& data_directory, bool has_rules_file) {
  const bool is_version2 = has_version2_metadata(data_directory);
  const auto disk = open_data_directory(data_directory, {.is_read_only = is_version2});
  RANGEFS_RETURN_IF_ERROR(disk);
  if (!has_complete_store(**disk).value_or(true)) return {};
  if (is_version2 && !has_rules_file) {
    const IoResult<bool> is_member = is_version2_member(**disk);
    RANGEFS_RETURN_IF_ERROR(is_member);
    if (!*is_member) return {};
  }
  const auto store = LogStore::open(*disk, {.role = StoreRole::kStandby, .has_threads = false});
  RANGEFS_RETURN_IF_ERROR(store);
  const LogPosition position = (*store)->get_last_position();
  if (position == 0 || (position & kMinStandaloneIndex) != 0) return {};
  return write_member_record(data_directory, {.store_id = format_store_id(**store)});
}

}  // namespace

std::string format_store_id(const Store& store) {
  return absl::BytesToHexString(std::string{view_bytes(store.get_store_id())});
}

// `cp` over an existing directory rewrites every file in place. `rsync` replaces the changed ones.
std::string read_directory_fingerprint(const std::filesystem::path& data_directory) {
  struct statx identity {};
  struct statx log {};
  statx(AT_FDCWD, (data_directory / kIdentityFileName).c_str(), 0, STATX_CTIME, &identity);
  statx(AT_FDCWD, (data_directory / "log").c_str(), 0, STATX_BTIME, &log);
  return fmt::format("{}.{:09} {}.{:09}", identity.stx_ctime.tv_sec, identity.stx_ctime.tv_nsec,
                     log.stx_btime.tv_sec, log.stx_btime.tv_nsec);
}

IoResult<MemberRecord> read_member_record(const std::filesystem::path& data_directory) {
  return read_json_file<MemberRecord>(data_directory / kRecordFileName);
}

IoResult<> write_member_record(const std::filesystem::path& data_directory,
                               const MemberRecord& record) {
  return write_json_file(data_directory / kRecordFileName, record);
}

IoResult<> end_membership(const std::filesystem::path& data_directory) {
  std::error_code error;
  const bool has_rules_file = exists(data_directory / kRulesFileName, error);
  if ((has_rules_file || has_version2_metadata(data_directory)) &&
      !exists(data_directory / kCheckedFileName, error)) {
    if (!exists(data_directory / kRecordFileName, error)) {
      RANGEFS_RETURN_IF_ERROR(add_missing_record(data_directory, has_rules_file));
    }
    // After a failure, the next start repeats the check.
    std::ofstream(data_directory / kCheckedFileName).close();
  }
  const auto record = read_member_record(data_directory);
  RANGEFS_RETURN_IF_ERROR(record);
  if (record->store_id.empty()) return {};
  RANGEFS_RETURN_IF_ERROR(open_path(data_directory / kEndingFileName, O_WRONLY | O_CREAT));
  RANGEFS_RETURN_IF_ERROR(sync_path(data_directory));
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
    return make_refusal(
        "stop them, and delete the group's etcd key, whose location earlier versions did not "
        "record");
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
  const std::string path = data_directory / kEndingFileName;
  if (access(path.c_str(), F_OK) != 0) return;
  record_unknown_clients(store);
  // After a failure, the next start only has a grace period too.
  store.call_when_durable(store.get_last_position(), [path] { unlink(path.c_str()); });
}

}  // namespace rangefs
