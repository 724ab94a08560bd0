#include "replication/driver/messages.h"

#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<rangefs::TimePoint> {
  static void to_json(json& output, rangefs::TimePoint time) {
    output = time.time_since_epoch().count();
  }
  static void from_json(const json& input, rangefs::TimePoint& time) {
    time = rangefs::TimePoint{rangefs::Duration{input.get<int64_t>()}};
  }
};

template <>
struct nlohmann::adl_serializer<std::optional<rangefs::GroupState>> {
  static void to_json(json& output, const std::optional<rangefs::GroupState>& state);
  static void from_json(const json& input, std::optional<rangefs::GroupState>& state);
};

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogTail, epoch, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Replica, name, disk_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupState, version, epoch, primary, primary_process_id,
                                   store_id, in_sync)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskState, is_ready, is_standalone, store_id, disk_id, tail,
                                   durable_position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Heartbeat, sender, recipient, process_id, sequence, send_time,
                                   echo_process_id, echo_time, state, disk, is_primary,
                                   is_etcd_available, lease_epoch, lease_expiry, released_epoch,
                                   successor)

namespace {

template <typename Message>
std::string encode_json(const Message& message) {
  nlohmann::json object = message;
  object["format_version"] = kReplicationFormatVersion;
  return object.dump();
}

template <typename Message>
std::optional<Message> decode_json(std::string_view text) {
  try {
    const auto object = nlohmann::json::parse(text);
    if (object.at("format_version") != kReplicationFormatVersion) return std::nullopt;
    return object.get<Message>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

std::string encode_heartbeat(const Heartbeat& heartbeat) { return encode_json(heartbeat); }

std::optional<Heartbeat> decode_heartbeat(std::string_view text) {
  return decode_json<Heartbeat>(text);
}

std::string encode_group_state(const GroupState& state) { return encode_json(state); }

std::optional<GroupState> decode_group_state(std::string_view text) {
  return decode_json<GroupState>(text);
}

}  // namespace rangefs

void nlohmann::adl_serializer<std::optional<rangefs::GroupState>>::to_json(
    json& output, const std::optional<rangefs::GroupState>& state) {
  if (state) output = *state;
}

void nlohmann::adl_serializer<std::optional<rangefs::GroupState>>::from_json(
    const json& input, std::optional<rangefs::GroupState>& state) {
  if (!input.is_null()) state = input.get<rangefs::GroupState>();
}
