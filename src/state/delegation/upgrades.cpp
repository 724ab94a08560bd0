#include "state/delegation/upgrades.h"

#include "state/delegation/delegation_edit.h"
#include "state/delegation/delegations.h"
#include "state/delegation/recalls.h"
#include "state/model/file_waits.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/session/callbacks.h"
#include "wire/handoff_types.h"

namespace rangefs {
namespace {

/// When the close ends, all its files lose their second user at once. Their holders keep locking
/// locally meanwhile, so the upgrades beyond this rate are spread over kMaxUpgradeDelayTicks.
constexpr size_t kMaxUpgradesPerTick = 80;
constexpr uint64_t kMaxUpgradeDelayTicks = 199;
/// An offer that has not led to an upgrade is repeated after this time.
constexpr Duration kOfferInterval = std::chrono::seconds{1};

void handle_offer_reply(EventContext& context, const Client& /*client*/, const Callback& callback,
                        XdrReader* /*reader*/) {
  ServerState& server = context.server;
  if (const LockedFile file = server.files.lock_file_if_present(callback.file_id)) {
    schedule_file_check(server, *file, server.get_lease_time() + kOfferInterval);
  }
}

void send_offer(ServerState& server, FileState& file, Delegation& delegation) {
  auto callback = std::make_shared<Callback>();
  callback->op = nfs::CallbackOp::kOfferFile;
  callback->file_id = file.id;
  callback->handle_reply = handle_offer_reply;
  callback->arguments =
      encode_xdr(nfs::CallbackOfferFileArgs{encode_filehandle(server, file.id, file.generation)});
  delegation.offer = callback;
  delegation.next_offer_time = server.get_lease_time() + kOfferInterval;
  if (!send_callback(server, *delegation.client, std::move(callback))) {
    schedule_file_check(server, file, delegation.next_offer_time);
  }
}

}  // namespace

void check_range_upgrade(EventContext& context, FileState& file) {
  if (file.delegations.get_count() != 1) return;
  ServerState& server = context.server;
  const Delegation& delegation = *file.delegations.list_delegations().front();
  if (!delegation.wants_file || delegation.recall || !delegation.offer.expired() ||
      has_other_user(server, file, *delegation.client)) {
    return;
  }
  const LeaseTime start_time = std::max(
      {get_holdoff_end(server, file), delegation.grant_time + server.options.min_delegation_holdoff,
       delegation.next_offer_time});
  if (server.get_lease_time() < start_time) return schedule_file_check(server, file, start_time);
  if (is_contended(server, file, *delegation.client)) return;
  if (++server.upgrade_count > kMaxUpgradesPerTick) {
    const auto tick_count = static_cast<int>(1 + file.id % kMaxUpgradeDelayTicks);
    return schedule_file_check(server, file, server.get_lease_time() + tick_count * kTickInterval);
  }
  if ((delegation.client->features & nfs::kFeatureHandOver) == 0) {
    return recall_ranges_for_file(context, file, delegation);
  }
  send_offer(server, file, edit_delegation(file, delegation));
}

std::optional<nfs::Stateid> find_earlier_upgrade(Compound& compound, const FileState& file,
                                                 const OpenState& open,
                                                 const FileMetadata& metadata) {
  const Delegation* own = file.delegations.find_delegation(compound.get_client());
  if (own == nullptr || !own->is_upgrade || own->open_serial != open.version.serial) {
    return std::nullopt;
  }
  require_durable_grant(compound, file, metadata);
  return encode_stateid(file.id, own->version);
}

bool may_upgrade_ranges(Compound& compound, const FileState& file, const OpenState& open) {
  const Delegation* own = file.delegations.find_delegation(compound.get_client());
  return own != nullptr && own->kind == DelegationKind::kRanges && !own->recall &&
         own->open_serial == open.version.serial &&
         !find_policy_refusal(compound, file, nfs::kWantWriteDelegation);
}

nfs::Stateid upgrade_ranges(Compound& compound, FileState& file, Holder& holder,
                            const FileMetadata& metadata) {
  const Delegation& ranges = *file.delegations.find_delegation(*holder.client);
  const uint64_t open_serial = ranges.open_serial;
  end_delegation(*compound.context, file, ranges);
  const nfs::OpenDelegation grant =
      grant_delegation(compound, file, holder, metadata, nfs::DelegationType::kWrite);
  Delegation& writer = edit_delegation(file, *file.delegations.get_writer());
  writer.open_serial = open_serial;
  writer.is_upgrade = true;
  compound.add_statistic(&ServerStatistics::range_upgrades);
  return grant.stateid;
}

}  // namespace rangefs
