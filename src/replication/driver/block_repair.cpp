#include "replication/driver/block_repair.h"

#include <fmt/format.h>

#include "storage/format.h"

namespace rangefs {
namespace {

/// For one read of the other member's disk.
constexpr std::chrono::seconds kRepairTimeout{5};

}  // namespace

IoResult<std::string> RepairClient::fetch_repair_data(std::string_view request,
                                                      size_t& replica_index) {
  GroupStatus status = coordinator_.get_status();
  std::stable_partition(status.members.begin(), status.members.end(),
                        std::mem_fn(&MemberStatus::is_in_sync));
  std::vector<std::string> failures;
  for (size_t index = replica_index; index < status.members.size(); ++index) {
    const MemberStatus& member = status.members[index];
    if (member.name == status.node || !member.is_reachable) continue;
    NetResult<std::string> data = check_history(member).and_then(
        [&] { return ask_member(member.name, PeerMessageType::kRepairRequest, request); });
    if (data) {
      replica_index = index + 1;
      return std::move(*data);
    }
    failures.push_back(fmt::format("{}: {}", member.name, data.error().message));
  }
  if (failures.empty()) failures.emplace_back("none is reachable");
  return make_io_error(IoErrorKind::kCorrupt, "no member of group {} has an intact copy ({})",
                       config_.name, fmt::join(failures, "; "));
}

// A member that returns with an abandoned history keeps it.
NetResult<void> RepairClient::check_history(const MemberStatus& member) {
  const auto reply = ask_member(member.name, PeerMessageType::kEpochIdsRequest, {});
  RANGEFS_RETURN_IF_ERROR(reply);
  const auto reference = slot_.acquire_store();
  if (std::vector<EpochId> ids; reference && decode_value(*reply, ids) &&
                                !have_diverged(ids, reference->store.list_epoch_ids())) {
    return {};
  }
  return make_net_error(EIO, "its store may have another history");
}

NetResult<std::string> RepairClient::ask_member(const std::string& name, PeerMessageType type,
                                                std::string_view request) {
  while (true) {
    std::unique_lock lock(mutex_);
    const auto idle = idle_channels_.extract(name);
    lock.unlock();
    const auto channel =
        idle ? idle.mapped() : network_.open_channel({.recipient = name, .epoch = kRepairEpoch});
    RANGEFS_RETURN_IF_ERROR(channel);
    const auto reply = (*channel)->send_message(type, request, kRepairTimeout).and_then([&] {
      return (*channel)->receive_message(kRepairTimeout);
    });
    // The member may have closed an idle connection.
    if (!reply && idle && reply.error().error_number != ETIMEDOUT) continue;
    RANGEFS_RETURN_IF_ERROR(reply);
    const bool has_data = reply->type == PeerMessageType::kRepairData;
    std::string payload{reply->payload};
    lock.lock();
    idle_channels_.emplace(name, *channel);
    if (!has_data) return make_net_error(EIO, std::move(payload));
    return payload;
  }
}

void serve_repair_requests(Channel& channel, const StoreSlot& slot) {
  while (const auto request = channel.receive_message(kTransferTimeout)) {
    const bool is_for_ids = request->type == PeerMessageType::kEpochIdsRequest;
    if (!is_for_ids && request->type != PeerMessageType::kRepairRequest) return;
    IoResult<std::string> data = make_io_error(IoErrorKind::kIo, "its store is not open");
    if (const auto reference = slot.acquire_store()) {
      data = is_for_ids ? encode_value(reference->store.list_epoch_ids())
                        : reference->store.read_repair_data(request->payload);
    }
    // A failure shuts the channel down, which ends the loop.
    static_cast<void>(
        channel.send_message(data ? PeerMessageType::kRepairData : PeerMessageType::kRepairRefusal,
                             data ? *data : data.error().message, kRepairTimeout));
  }
}

}  // namespace rangefs
