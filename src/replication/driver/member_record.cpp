#include "replication/driver/member_record.h"

#include <unistd.h>

#include "replication/driver/group_config.h"
#include "replication/driver/group_state_client.h"
#include "replication/driver/json_file.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberRecord, format_version, group_config_path, store_id,
                                   lease_milliseconds)

namespace {

constexpr const char* kRecordFileName = "replica-group.json";
constexpr std::chrono::seconds kEtcdTimeout{5};

}  // namespace

IoResult<MemberRecord> read_member_record(const std::filesystem::path& data_directory) {
  return read_json_file<MemberRecord>(data_directory / kRecordFileName);
}

IoResult<> write_member_record(const std::filesystem::path& data_directory,
                               const MemberRecord& record) {
  return write_json_file(data_directory / kRecordFileName, record);
}

IoResult<> end_membership(const std::filesystem::path& data_directory) {
  const auto record = read_member_record(data_directory);
  RANGEFS_RETURN_IF_ERROR(record);
  if (record->store_id.empty()) return {};
  const std::string path = data_directory / kRecordFileName;
  const auto make_refusal = [&](const std::string& reason) {
    return make_io_error(IoErrorKind::kInvalid,
                         "{} was a member of a replica group, whose other members could serve the "
                         "same store: {}. If those members can never run again, or this is a copy "
                         "that their clients cannot reach, delete {}",
                         data_directory.string(), reason, path);
  };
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
