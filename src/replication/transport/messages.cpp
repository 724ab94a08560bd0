#include "replication/transport/messages.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "wire/xdr.h"

template <>
struct nlohmann::adl_serializer<rangefs::Duration> {
  static void to_json(json& output, rangefs::Duration duration) { output = duration.count(); }
  static void from_json(const json& input, rangefs::Duration& duration) {
    duration = rangefs::Duration{input.get<int64_t>()};
  }
};

template <>
struct nlohmann::adl_serializer<rangefs::TimePoint> {
  static void to_json(json& output, rangefs::TimePoint time) { output = time.time_since_epoch(); }
  static void from_json(const json& input, rangefs::TimePoint& time) {
    time = rangefs::TimePoint{input.get<rangefs::Duration>()};
  }
};

template <>
struct nlohmann::adl_serializer<std::optional<rangefs::GroupState>> {
  static void to_json(json& output, const std::optional<rangefs::GroupState>& state);
  static void from_json(const json& input, std::optional<rangefs::GroupState>& state);
};

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogTail, epoch, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupProgress, epoch, version, committed_position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandoverRecord, epoch, rule_times_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Replica, name, disk_id)
// An absent member has its default value, which is its meaning for the versions that lack it.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskState, is_ready, is_standalone, store_id,
                                                disk_id, tail, durable_position, is_out_of_space,
                                                pool_used_bytes, pool_capacity_bytes, is_damaged,
                                                lacks_snapshot_space, expected_store_id,
                                                is_pool_stalled)

void to_json(nlohmann::json& output, const GroupState& state) {
  output = {{"version", state.version},
            {"epoch", state.epoch},
            {"primary", state.primary},
            {"primary_process_id", state.primary_process_id},
            {"store_id", state.store_id},
            {"in_sync", state.in_sync},
            {"is_single_copy", state.is_single_copy},
            {"min_commit_position", state.min_commit_position},
            {"log_protocol_version", state.log_protocol_version}};
  // To administrators, "in_sync" lists complete copies.
  if (state.commits_on_majority) {
    output["voters"] = std::exchange(output["in_sync"], nlohmann::json::array());
  }
}

void from_json(const nlohmann::json& input, GroupState& state) {
  // One replica of such an in-sync set may lack committed entries.
  if (input.value("uses_quorum_commit", false)) {
    throw std::invalid_argument(
        "version 0.3.0 left it with uses_quorum_commit, which is not supported; stop all members, "
        "delete the key, and start all members");
  }
  state = {input.at("version"),
           input.at("epoch"),
           input.at("primary"),
           input.at("primary_process_id"),
           input.at("store_id"),
           input.at(input.contains("voters") ? "voters" : "in_sync"),
           input.value("is_single_copy", false),
           input.value("min_commit_position", uint64_t{0}),
           input.value("log_protocol_version", uint32_t{1}),
           input.contains("voters")};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Heartbeat, sender, recipient, process_id, sequence, send_time, echo_process_id, echo_time,
    state, disk, is_primary, is_etcd_available, lease_epoch, lease_expiry, released_epoch,
    successor, protocol_version, nfs_addresses, echo_delay, peer_round_trip, stall_fraction,
    slow_members, loss_fraction, is_disk_verified, holds_lease, echo_sequence, is_promising,
    is_state_confirmed, final_commit, lags, progress, sender_address, is_service_starting, handover,
    configured_members, unlisted_members)

namespace {

void erase_default_members(nlohmann::json& object, const nlohmann::json& defaults) {
  for (const auto& [key, value] : defaults.items()) {
    if (object.at(key) == value) object.erase(key);
  }
}

std::string encode_json(nlohmann::json object) {
  object["format_version"] = kReplicationFormatVersion;
  return object.dump();
}

template <typename Message>
tl::expected<Message, std::string> decode_json(std::string_view text) try {
  const auto object = nlohmann::json::parse(text);
  if (object.at("format_version") == kReplicationFormatVersion) return object.get<Message>();
  return tl::make_unexpected(fmt::format("format_version is not {}", kReplicationFormatVersion));
} catch (const std::exception& error) {
  return tl::make_unexpected(error.what());
}

}  // namespace

std::optional<Hello> decode_hello(std::string_view bytes) {
  XdrReader reader(bytes);
  Hello hello{.protocol_version = 1};
  reader(hello.format_version, hello.group, hello.sender, hello.recipient, hello.epoch);
  if (!reader.get_remaining().empty()) reader(hello.protocol_version);
  if (hello.protocol_version >= kMinPeerProtocolVersion)
    reader(hello.stream_id, hello.channel_index);
  return reader.is_valid() ? std::optional{hello} : std::nullopt;
}

std::string describe_unsupported_member(const std::string& name) {
  return fmt::format("member {0} runs a version before {1}; upgrade {0} to {1} first", name,
                     kMinPeerRelease);
}

// A heartbeat that fits in one packet is not delayed by the loss of another.
std::string encode_heartbeat(const Heartbeat& heartbeat) {
  static const nlohmann::json kDefaults = Heartbeat{};
  nlohmann::json object = heartbeat;
  erase_default_members(object.at("disk"), kDefaults.at("disk"));
  erase_default_members(object, kDefaults);
  return encode_json(std::move(object));
}

std::optional<Heartbeat> decode_heartbeat(std::string_view text) {
  auto heartbeat = decode_json<Heartbeat>(text);
  return heartbeat ? std::optional{std::move(*heartbeat)} : std::nullopt;
}

std::string encode_group_state(const GroupState& state) { return encode_json(state); }

tl::expected<GroupState, std::string> decode_group_state(std::string_view text) {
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
