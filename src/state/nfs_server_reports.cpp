// The read-only methods of NfsServer.

#include "state/delegation/recalls.h"
#include "state/nfs_server.h"

namespace rangefs {
namespace {

std::vector<std::shared_ptr<Client>> list_confirmed_clients(ServerState& server) {
  std::vector<std::shared_ptr<Client>> clients;
  const std::scoped_lock lock{server.registry_mutex};
  for (const auto& [client_id, client] : server.clients) {
    if (client->is_confirmed && !client->is_revoked) clients.push_back(client);
  }
  return clients;
}

ClientReport describe_client(Client& client, LeaseTime now) {
  const std::scoped_lock lock{client.mutex};
  ClientReport report{.name = client.name,
                      .silence = std::max(now - client.contact_time, Duration{}),
                      .is_lease_expired = now >= client.lease_expiry.load(),
                      .is_reclaiming = !client.is_reclaim_complete,
                      .is_fenced = client.is_fenced,
                      .session_count = client.sessions.size(),
                      .file_count = client.files.size(),
                      .lock_count = static_cast<size_t>(client.lock_count),
                      .delegation_count = static_cast<size_t>(client.delegation_count),
                      .queued_callback_count = client.callback_queue.size(),
                      .longest_recall = client.longest_recall,
                      .implementation = client.implementation};
  for (const auto& session : client.sessions) {
    report.has_backchannel = report.has_backchannel || session->backchannel;
    for (const CallbackSlot& slot : session->callback_slots) {
      report.busy_callback_slot_count += slot.callback ? 1 : 0;
    }
  }
  return report;
}

}  // namespace

ServerStatistics NfsServer::get_statistics() const { return state_->statistics.compute_totals(); }

std::shared_ptr<ActivitySample> NfsServer::start_activity_sample() {
  return state_->activity_sampler.start_sample();
}

GraceReport NfsServer::get_grace_report() const {
  GraceReport report{.waiting_file_count = static_cast<size_t>(get_statistics().files_in_grace)};
  {
    const std::scoped_lock lock{state_->registry_mutex};
    report.recorded_client_count = state_->recorded_client_count;
    report.is_active = state_->unresolved_recovery_count > 0;
    if (!report.is_active) return report;
    report.remaining = std::max(state_->grace_end - state_->get_lease_time(), Duration{});
    for (const auto& [key, recovery] : state_->absent_clients) {
      report.missing_clients.push_back(recovery->name);
    }
  }
  std::ranges::sort(report.missing_clients, {}, &ClientName::owner);
  for (const auto& client : list_confirmed_clients(*state_)) {
    const std::scoped_lock lock{client->mutex};
    if (client->recovery && !client->is_reclaim_complete)
      report.missing_clients.push_back(client->name);
  }
  return report;
}

FileReport NfsServer::describe_file(FileId file_id) const {
  FileReport report;
  const LockedFile file = state_->files.lock_file_if_present(file_id);
  if (!file) return report;
  report.is_in_grace = file->grace_count > 0;
  for (const Delegation* delegation : file->delegations.list_delegations()) {
    report.delegations.push_back(describe_delegation(*state_, *file, *delegation));
    if (!report.delegation || delegation->recall) report.delegation = report.delegations.back();
  }
  for (const auto& [serial, holder] : file->holders) {
    if (!holder->opens.empty()) report.open_clients.push_back(holder->client->name);
  }
  for (const HeldLock& lock : file->locks.list_locks()) {
    const LockOwner& owner = file->lock_owners.at(lock.owner);
    report.locks.push_back({owner.holder->client->name,
                            owner.name,
                            lock.range,
                            lock.kind,
                            {},
                            owner.get_identity().uid});
  }
  for (const LockWaiter& waiter : file->lock_waiters) {
    report.lock_waiters.push_back({waiter.client->name, waiter.owner, waiter.range, waiter.kind,
                                   state_->get_lease_time() - waiter.start_lease_time, waiter.uid});
  }
  for (const auto& compound : file->parked_compounds) {
    report.parked_clients.push_back(compound->get_client().name);
  }
  return report;
}

std::vector<ClientReport> NfsServer::list_clients() const {
  std::vector<ClientReport> reports;
  for (const auto& client : list_confirmed_clients(*state_)) {
    reports.push_back(describe_client(*client, state_->get_lease_time()));
  }
  return reports;
}

std::vector<DelegationReport> NfsServer::list_delegations(bool only_recalled) const {
  std::vector<DelegationReport> reports;
  state_->files.visit_files([&](const FileState& file) {
    for (const Delegation* delegation : file.delegations.list_delegations()) {
      if (only_recalled && !delegation->recall) continue;
      reports.push_back(describe_delegation(*state_, file, *delegation));
    }
  });
  return reports;
}

std::vector<FileActivity> NfsServer::list_file_activity() const {
  std::vector<FileActivity> activities;
  state_->files.visit_files([&](const FileState& file) {
    if (file.lock_request_count == 0 && file.parked_compounds.empty()) return;
    activities.push_back({file.id, file.lock_request_count, file.lock_conflict_count,
                          file.lock_waiters.size() + file.parked_compounds.size()});
  });
  return activities;
}

}  // namespace rangefs
