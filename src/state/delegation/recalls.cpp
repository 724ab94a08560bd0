#include "state/delegation/recalls.h"

#include "state/delegation/delegation_edit.h"
#include "state/delegation/handoffs.h"
#include "state/delegation/witnessed_opens.h"
#include "state/model/file_waits.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/recovery/bounds_updates.h"
#include "state/session/callbacks.h"
#include "state/session/client_record.h"
#include "state/session/state_limits.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstRecallRetryInterval = 10ms;
/// A client that abandons a return needs another recall, so even an accepted one is repeated.
constexpr Duration kRecallResendInterval = 5s;
/// A delegation that is recalled within this many hold-offs of its grant was not worth granting.
constexpr int kThrashingHoldoffCount = 4;
/// Recalled ranges are rounded outward to this, so that small records do not fragment a delegation.
constexpr uint64_t kRecallAlignment = 4096;
/// With this many separate ranges outstanding, the rest of the delegation is recalled as one.
constexpr size_t kMaxRecalledRangeCount = 64;
/// Leaves room for the returns that are in flight when a delegation exceeds nfs::kMaxExtentCount.
constexpr size_t kMaxFragmentCount = 4 * nfs::kMaxExtentCount;
/// A client that takes this long to return a range gets none for kLateHolderHoldoff.
constexpr Duration kLateReturnTime = 500ms;
constexpr Duration kLateHolderHoldoff = 10s;

Duration get_resend_interval(const ServerState& server) {
  return std::min(kRecallResendInterval, Duration{server.options.lease} / 3);
}

/// A holder that was last heard from this soon after a recall began has failed during its return.
Duration get_silence_margin(const ServerState& server) {
  return std::max(kMaxTickGap, Duration{server.options.lease} / 100);
}

bool is_call_executing(Client& client, const GrantingCall& granting_call) {
  const std::scoped_lock lock{client.mutex};
  return std::any_of(client.sessions.begin(), client.sessions.end(), [&](const auto& session) {
    // The recall that follows needs both.
    prefetch_object(*session);
    if (session->backchannel) session->backchannel->prefetch_output();
    if (session->id != granting_call.session_id) return false;
    const Slot& slot = session->slots[granting_call.call.slot_id];
    return slot.is_executing && slot.sequence_id == granting_call.call.sequence_id;
  });
}

bool hands_over_in_reply(const Delegation& delegation) {
  return delegation.kind == DelegationKind::kWrite && delegation.client->has_extensions();
}

bool may_keep_ranges(const ServerState& server, const FileState& file,
                     const Delegation& delegation) {
  return delegation.kind == DelegationKind::kRanges ||
         (hands_over_in_reply(delegation) && are_ranges_allowed(server, file) &&
          file.grace_count == 0 &&
          server.get_lease_time() >= delegation.client->range_holdoff_end.load());
}

bool has_renewed_since(Client& client, LeaseTime time) {
  const std::scoped_lock lock{client.mutex};
  return client.contact_time > time || client.executing_count > 0;
}

void handle_recall_reply(EventContext& context, const Client& client, const Callback& callback,
                         XdrReader* reader);

/// With `is_added_range`, the holder has been sent a recall. If that was of the file, it has ranges
/// by the time that this one arrives.
void send_recall(ServerState& server, FileState& file, const Delegation& delegation,
                 bool is_added_range = false) {
  Recall& recall = *edit_delegation(file, delegation).recall;
  recall.send_time = server.get_lease_time() + get_resend_interval(server);
  if (!is_added_range && !recall.callback.expired()) return;
  auto callback = std::make_shared<Callback>();
  callback->file_id = file.id;
  callback->handle_reply = handle_recall_reply;
  const auto set_arguments = [&]<typename Args>(const Args& args) {
    callback->op = Args::kOp;
    callback->arguments = encode_xdr(args);
  };
  const std::string filehandle = encode_filehandle(server, file.id, file.generation);
  const nfs::Stateid stateid = encode_stateid(file.id, {delegation.version.serial, 0});
  std::vector<nfs::ByteRange> ranges;
  for (const RecalledRange& recalled : recall.ranges) {
    ranges.push_back({recalled.range.first, recalled.range.last});
  }
  if (delegation.kind == DelegationKind::kRanges || is_added_range) {
    set_arguments(nfs::CallbackRecallRangeArgs{
        filehandle, file.take_foreign_access_count(*delegation.holder, delegation.extent_kind),
        /*reserved=*/0, std::move(ranges)});
  } else if (hands_over_in_reply(delegation)) {
    const auto metadata = server.store.get_metadata(file.id);
    set_arguments(nfs::CallbackHandOverArgs{filehandle, stateid, metadata ? metadata->change : 0,
                                            std::move(ranges)});
  } else {
    set_arguments(nfs::CallbackRecallArgs{.stateid = stateid, .filehandle = filehandle});
  }
  if (callback->op != nfs::CallbackOp::kRecallRange) {
    callback->granting_call = delegation.granting_call;
  }
  callback->pending_entry = take_unsent_entry(file, delegation);
  recall.callback = callback;
  send_callback(server, *delegation.client, std::move(callback));
}

/// Returns false if the recall must be sent again.
bool apply_recall_result(EventContext& context, FileState& file, const Delegation& delegation,
                         nfs::CallbackOp op, XdrReader& reader) {
  if (op == nfs::CallbackOp::kHandOver) {
    std::optional<nfs::HandOverArgs> args;
    return reader(args) &&
           (!args || apply_handoff(context, file, *delegation.client, *args) == Status::kOk);
  }
  nfs::CallbackRecallRangeResult result;
  if (!reader(result) || result.returned.size() > nfs::kMaxExtentCount) return false;
  if (result.returned.empty()) return true;
  // A RANGE_GET that overtook the reply has given its bytes to the client again.
  if (delegation.kind != DelegationKind::kRanges ||
      result.sequence < delegation.holder->range_sequence) {
    return false;
  }
  release_ranges(context, file, delegation, result.returned);
  return true;
}

/// An error never ends a delegation: it schedules a resend.
void handle_recall_reply(EventContext& context, const Client& client, const Callback& callback,
                         XdrReader* reader) {
  if (reader != nullptr && callback.op == nfs::CallbackOp::kRecall) return;
  ServerState& server = context.server;
  const LockedFile file = server.files.lock_file_if_present(callback.file_id);
  const Delegation* delegation = file ? file->delegations.find_delegation(client) : nullptr;
  // A handoff cancels a range recall that followed it, whose reply still returns kept ranges.
  const bool is_obsolete = callback.is_cancelled && callback.op != nfs::CallbackOp::kRecallRange;
  if (delegation == nullptr || is_obsolete || !delegation->recall ||
      (reader != nullptr &&
       apply_recall_result(context, *file, *delegation, callback.op, *reader)) ||
      callback.is_cancelled) {
    return;
  }
  Recall& recall = *edit_delegation(*file, *delegation).recall;
  recall.callback.reset();
  recall.send_time = server.get_lease_time() + recall.retry_interval;
  recall.retry_interval = std::min(2 * recall.retry_interval, get_resend_interval(server));
  schedule_file_check(server, *file, recall.send_time);
}

void send_new_recall(ServerState& server, FileState& file, const Delegation& delegation,
                     bool is_added_range) {
  send_recall(server, file, delegation, is_added_range);
  schedule_file_check(
      server, file, std::min(delegation.recall->send_time, delegation.client->lease_expiry.load()));
}

void count_new_recall(ServerState& server, FileState& file, const Delegation& delegation) {
  server.statistics.add(&ServerStatistics::active_recalls);
  if (delegation.kind == DelegationKind::kRanges) return;
  const bool is_thrashing =
      server.get_lease_time() - delegation.grant_time < kThrashingHoldoffCount * file.holdoff;
  file.holdoff = is_thrashing ? std::min(2 * file.holdoff, server.options.max_delegation_holdoff)
                              : server.options.min_delegation_holdoff;
  server.statistics.add(&ServerStatistics::recalls);
  if (is_call_executing(*delegation.client, delegation.granting_call)) {
    server.statistics.add(&ServerStatistics::recalls_racing_grant);
  }
}

void add_recalled_range(EventContext& context, FileState& file, const Delegation& delegation,
                        LockRange range) {
  ServerState& server = context.server;
  if (!delegation.recall) {
    count_new_recall(server, file, delegation);
    edit_delegation(file, delegation)
        .recall.emplace(Recall{.retry_interval = kFirstRecallRetryInterval});
  }
  Recall& recall = *edit_delegation(file, delegation).recall;
  const auto contains_range = [&](const RecalledRange& recalled) {
    return recalled.range.contains(range);
  };
  if (std::ranges::any_of(recall.ranges, contains_range)) return;
  if (recall.ranges.size() >= kMaxRecalledRangeCount) range = {};
  if (delegation.kind == DelegationKind::kRanges) {
    server.statistics.add(&ServerStatistics::range_recalls);
  }
  recall.ranges.push_back({range, server.get_lease_time(), context.now});
  send_new_recall(server, file, delegation, recall.ranges.size() > 1);
}

void recall_all_ranges(EventContext& context, const std::shared_ptr<Client>& client) {
  std::unique_lock lock{client->mutex};
  const std::vector<FileId> file_ids = list_file_ids(client->files);
  lock.unlock();
  for (const FileId file_id : file_ids) {
    const LockedFile file = context.server.files.lock_file(file_id);
    const Delegation* delegation = file->delegations.find_delegation(*client);
    if (delegation != nullptr && delegation->kind == DelegationKind::kRanges) {
      begin_recall(context, *file, *delegation);
    }
  }
}

/// A holder that has stopped once may stop again, and then blocks every range that it has.
void penalize_late_return(ServerState& server, const Delegation& delegation) {
  const LeaseTime now = server.get_lease_time();
  if (delegation.recall->began_before_handoff ||
      now - delegation.recall->ranges.front().start_lease_time < kLateReturnTime) {
    return;
  }
  if (delegation.client->range_holdoff_end.exchange(now + kLateHolderHoldoff) > now) return;
  server.statistics.add(&ServerStatistics::late_range_holders);
  server.timers.add_timer({}, delegation.holder->client, recall_all_ranges);
}

void clear_overdue_state(ServerState& server, Delegation& delegation) {
  if (!std::exchange(delegation.recall->is_overdue, false)) return;
  --delegation.client->overdue_recall_count;
  server.statistics.add(&ServerStatistics::overdue_recalls, -1);
}

void finish_recall(EventContext& context, FileState& file, const Delegation& delegation) {
  ServerState& server = context.server;
  clear_overdue_state(server, edit_delegation(file, delegation));
  const Recall recall = *std::exchange(edit_delegation(file, delegation).recall, std::nullopt);
  if (const auto callback = recall.callback.lock()) callback->is_cancelled = true;
  server.statistics.add(&ServerStatistics::active_recalls, -1);
  if (delegation.kind == DelegationKind::kRanges) return;
  const Duration duration = std::max(context.now - recall.ranges.front().start_time, Duration{});
  server.statistics.add(&ServerStatistics::recalls_completed);
  if (delegation.client->is_revoked) server.statistics.add(&ServerStatistics::recalls_revoked);
  server.observer.record_wait(WaitKind::kRecall, duration);
  file.contention_time = server.get_lease_time();
  const std::scoped_lock lock{delegation.client->mutex};
  delegation.client->longest_recall = std::max(delegation.client->longest_recall, duration);
}

/// Recalls what the ranges that were `kept` in a handoff still have of its `recall`, with the
/// original deadlines.
void continue_recall(EventContext& context, FileState& file, const Delegation& kept,
                     Recall recall) {
  const auto is_returned = [&](const RecalledRange& entry) {
    return !file.delegations.has_extent(kept, entry.range);
  };
  auto& ranges = recall.ranges;
  ranges.erase(std::remove_if(ranges.begin(), ranges.end(), is_returned), ranges.end());
  if (ranges.empty()) return;
  count_new_recall(context.server, file, kept);
  edit_delegation(file, kept)
      .recall.emplace(Recall{.ranges = std::move(ranges),
                             .retry_interval = kFirstRecallRetryInterval,
                             .last_expired_time = recall.last_expired_time,
                             .is_administrative = recall.is_administrative,
                             .began_before_handoff = true});
  send_new_recall(context.server, file, kept, false);
}

}  // namespace

void begin_recall(EventContext& context, FileState& file, const Delegation& delegation,
                  LockRange range) {
  constexpr uint64_t kMask = kRecallAlignment - 1;
  if (!may_keep_ranges(context.server, file, delegation)) range = {};
  add_recalled_range(context, file, delegation, {range.first & ~kMask, range.last | kMask});
}

LeaseTime get_call_deadline(const EventContext& context, const Recall& recall, LockRange range,
                            LeaseTime call_start_time) {
  const ServerState& server = context.server;
  const auto recalled = std::ranges::find_if(
      recall.ranges, [&](const RecalledRange& entry) { return entry.range.contains(range); });
  const Duration margin = get_silence_margin(server);
  if (recalled->start_lease_time <= call_start_time + margin) return kNever;
  // Even a call that has used up its lease period gets the answer of a responsive holder.
  return std::max(call_start_time + server.options.lease, recalled->start_lease_time) + margin;
}

void recall_for_administrator(EventContext& context, FileState& file) {
  for (const Delegation* delegation : file.delegations.list_delegations()) {
    begin_recall(context, file, *delegation);
    edit_delegation(file, *delegation).recall->is_administrative = true;
  }
}

void check_recall(EventContext& context, FileState& file, const Delegation& delegation) {
  ServerState& server = context.server;
  Client& client = *delegation.client;
  Recall& recall = *edit_delegation(file, delegation).recall;
  const RecalledRange& oldest = recall.ranges.front();
  const LeaseTime now = server.get_lease_time();
  const LeaseTime expiry = client.lease_expiry;
  if (now >= expiry) {
    // Only a conflicting request revokes a client. One that resumes has time to answer.
    wake_parked_compounds(context, file);
    recall.last_expired_time = now;
  }
  const LeaseTime overdue_time =
      std::max(oldest.start_lease_time, recall.last_expired_time) + server.options.lease;
  // Lease time was up to a tick behind when the recall began, so real time must agree. A silent
  // holder is about to expire, so its waiters keep waiting.
  if (!recall.is_overdue && now >= overdue_time &&
      context.now >= oldest.start_time + server.options.lease &&
      has_renewed_since(client, oldest.start_lease_time + get_silence_margin(server))) {
    recall.is_overdue = true;
    ++client.overdue_recall_count;
    server.statistics.add(&ServerStatistics::overdue_recalls);
    server.observer.record_overdue_recall(describe_delegation(server, file, delegation));
    wake_parked_compounds(context, file);
  }
  if (now >= recall.send_time) send_recall(server, file, delegation);
  schedule_file_check(server, file,
                      std::min({recall.send_time, now < expiry ? expiry : kNever,
                                recall.is_overdue ? kNever : overdue_time}));
}

bool release_ranges(EventContext& context, FileState& file, const Delegation& delegation,
                    std::span<const nfs::ByteRange> ranges) {
  DelegationTable& table = file.delegations;
  const auto is_whole_file = [](const nfs::ByteRange& range) {
    return LockRange{range.first, range.last} == LockRange{};
  };
  if ((table.list_extents(delegation).size() > kMaxFragmentCount ||
       !has_extent_capacity(*delegation.client, true)) &&
      std::ranges::none_of(ranges, is_whole_file)) {
    return false;
  }
  for (const nfs::ByteRange& range : ranges) {
    table.remove_extents(kEditKey, delegation, {range.first, range.last});
  }
  if (delegation.recall) {
    auto& recalled = edit_delegation(file, delegation).recall->ranges;
    const auto is_returned = [&](const RecalledRange& entry) {
      return !table.has_extent(delegation, entry.range);
    };
    if (is_returned(recalled.front())) {
      penalize_late_return(context.server, delegation);
      clear_overdue_state(context.server, edit_delegation(file, delegation));
    }
    if (std::ranges::all_of(recalled, is_returned)) {
      finish_recall(context, file, delegation);
    } else {
      recalled.erase(std::remove_if(recalled.begin(), recalled.end(), is_returned), recalled.end());
    }
  }
  if (!table.has_extent(delegation)) {
    end_delegation(context, file, delegation);
    return true;
  }
  wake_unblocked_compounds(context, file);
  // The client answers this with the whole delegation.
  if (table.list_extents(delegation).size() > nfs::kMaxExtentCount) {
    begin_recall(context, file, delegation);
  }
  return true;
}

Status apply_handoff(EventContext& context, FileState& file, const Client& client,
                     const nfs::HandOverArgs& args) {
  if (!file.is_delegated_to(client)) return Status::kOk;
  const Delegation& writer = *file.delegations.get_writer();
  if (args.delegation_stateid.other != encode_stateid(file.id, writer.version).other) {
    return Status::kOk;
  }
  ServerState& server = context.server;
  Holder& holder = *writer.holder;
  RANGEFS_ASSIGN_OR_RETURN(open_serial, transfer_handoff_locks(server, file, holder, args));
  std::optional<Recall> recall = writer.recall;
  server.statistics.add(&ServerStatistics::delegations_returned);
  end_delegation(context, file, writer);
  if (args.kept_extents.empty()) return Status::kOk;
  const Delegation& kept = add_kept_extents(server, file, holder, open_serial, args.kept_extents);
  if (recall) continue_recall(context, file, kept, std::move(*recall));
  return Status::kOk;
}

void end_delegation(EventContext& context, FileState& file, const Delegation& delegation) {
  if (delegation.recall) finish_recall(context, file, delegation);
  Client& client = *delegation.client;
  --client.delegation_count;
  if (delegation.kind == DelegationKind::kRanges) {
    context.server.statistics.add(&ServerStatistics::range_delegations, -1);
  } else {
    release_stateid(client);
    context.server.statistics.add(&ServerStatistics::delegations, -1);
  }
  Holder& holder = *delegation.holder;
  file.delegations.remove_delegation(kEditKey, client);
  schedule_bounds_trim(context.server, file, holder);
  wake_unblocked_compounds(context, file);
}

DelegationReport describe_delegation(const ServerState& server, const FileState& file,
                                     const Delegation& delegation) {
  const LeaseTime now = server.get_lease_time();
  DelegationReport report{.file_id = file.id,
                          .client = delegation.client->name,
                          .age = now - delegation.grant_time,
                          .kind = delegation.kind,
                          .uid = delegation.holder->uid};
  if (delegation.recall) {
    report.recall_age = now - delegation.recall->ranges.front().start_lease_time;
    report.is_overdue = delegation.recall->is_overdue;
  }
  return report;
}

}  // namespace rangefs
