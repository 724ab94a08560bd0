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
constexpr size_t kMaxOfferCallbacksPerTick = 4;
constexpr uint64_t kMaxUpgradeDelayTicks = 199;
constexpr size_t kMaxOffersPerCallback = 16;
/// An offer that has not led to an upgrade is repeated after this time.
constexpr Duration kOfferInterval = std::chrono::seconds{1};

/// Counts a callback. Returns 0 unless the rate is exceeded. `key` spreads the delays.
Duration get_upgrade_delay(ServerState& server, uint64_t key) {
  if (++server.upgrade_count <= kMaxOfferCallbacksPerTick) return {};
  return static_cast<int>(1 + key % kMaxUpgradeDelayTicks) * kTickInterval;
}

void handle_offer_reply(EventContext& context, const Client& /*client*/, const Callback& callback,
                        XdrReader* /*reader*/) {
  ServerState& server = context.server;
  for (const FileId file_id : callback.batched_file_ids) {
    if (const LockedFile file = server.files.lock_file_if_present(file_id)) {
      schedule_file_check(server, *file, server.get_lease_time() + kOfferInterval);
    }
  }
}

void send_offers(EventContext& context, const std::shared_ptr<Client>& client,
                 const std::shared_ptr<Callback>& callback) {
  if (const std::scoped_lock lock{client->mutex}; client->unsent_offers.lock() == callback) {
    client->unsent_offers.reset();
  }
  if (!send_callback(context.server, *client, callback)) {
    handle_offer_reply(context, *client, *callback, nullptr);
  }
}

void add_offer(ServerState& server, const FileState& file, Delegation& delegation) {
  Client& client = *delegation.client;
  const std::scoped_lock lock{client.mutex};
  std::shared_ptr<Callback> callback = client.unsent_offers.lock();
  if (callback && callback->batched_file_ids.size() < kMaxOffersPerCallback) {
    callback->arguments += encode_xdr(callback->op);
  } else {
    client.unsent_offers = callback = std::make_shared<Callback>();
    callback->op = nfs::CallbackOp::kOfferFile;
    callback->handle_reply = handle_offer_reply;
    server.timers.add_timer(
        server.get_lease_time() + get_upgrade_delay(server, client.serial),
        delegation.holder->client,
        [callback](EventContext& context, const std::shared_ptr<Client>& receiver) {
          send_offers(context, receiver, callback);
        });
  }
  callback->arguments +=
      encode_xdr(nfs::CallbackOfferFileArgs{encode_filehandle(server, file.id, file.generation)});
  callback->batched_file_ids.push_back(file.id);
  delegation.offer = callback;
  delegation.next_offer_time = server.get_lease_time() + kOfferInterval;
}

}  // namespace

void check_range_upgrade(EventContext& context, FileState& file) {
  if (file.delegations.get_count() != 1) return;
  ServerState& server = context.server;
  const Delegation& delegation = *file.delegations.list_delegations().front();
  if (!delegation.requests_file_delegation || delegation.recall || !delegation.offer.expired() ||
      has_other_user(server, file, *delegation.client)) {
    return;
  }
  const LeaseTime start_time = std::max(
      {get_holdoff_end(server, file), delegation.grant_time + server.options.min_delegation_holdoff,
       delegation.next_offer_time});
  if (server.get_lease_time() < start_time) return schedule_file_check(server, file, start_time);
  if (is_contended(server, file, *delegation.client)) return;
  add_offer(server, file, edit_delegation(file, delegation));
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
