#include "replication/driver/member_record.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "replication/driver/group_config.h"
#include "replication/driver/group_state_client.h"
#include "replication/driver/json_file.h"
#include "storage/log_store.h"
#include "wire/xdr.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRecord, format_version, group_config_path,
                                                store_id, lease_milliseconds, fingerprint)

namespace {

constexpr const char* kRecordFileName = "replica-group.json";
constexpr std::chrono::seconds kEtcdTimeout{5};
/// If this file exists, an absent record was deleted on purpose.
constexpr const char* kCheckedFileName = "replica-group.checked";
/// Every member of version 0.3.0 writes this file, and it remains after the membership.
constexpr const char* kRulesFileName = "replica-rules.json";

/// Version 0.3.0 wrote no record. Adds one, without a `group_config_path`, if a group wrote the
/// last epoch of the log.
IoResult<> add_missing_record(const std::filesystem::path& data_directory) {
  const auto disk = open_data_directory(data_directory);
  RANGEFS_RETURN_IF_ERROR(disk);
  if (!has_complete_store(**disk).value_or(true)) return {};
  const auto store = LogStore::open(*disk, {.role = StoreRole::kStandby, .has_threads = false});
  RANGEFS_RETURN_IF_ERROR(store);
  const LogPosition position = (*store)->get_last_position();
  if (position == 0 || (position & kMinStandaloneIndex) != 0) return {};
  return write_member_record(
      data_directory,
      {.store_id = absl::BytesToHexString(std::string{view_bytes((*store)->get_store_id())})});
}

}  // namespace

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
  if (std::error_code error; exists(data_directory / kRulesFileName, error) &&
                             !exists(data_directory / kCheckedFileName, error)) {
    if (!exists(data_directory / kRecordFileName, error)) {
      RANGEFS_RETURN_IF_ERROR(add_missing_record(data_directory));
    }
    // After a failure, the next start repeats the check.
    std::ofstream(data_directory / kCheckedFileName).close();
  }
  const auto record = read_member_record(data_directory);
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
    return make_refusal(
        "stop them, and delete the group's etcd key, whose location version 0.3.0 did not record");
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

}  // namespace rangefs
