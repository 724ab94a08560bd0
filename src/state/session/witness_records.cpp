#include "state/session/witness_records.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr size_t kMaxVisitingUserCount = 64;

void expire_visitor_record(EventContext& context, const std::shared_ptr<Client>& client) {
  ServerState& server = context.server;
  const std::scoped_lock lock{client->mutex};
  const LeaseTime expiry =
      client->visitor_record.last_use_time + server.options.visitor_record_lifetime;
  if (server.get_lease_time() < expiry) {
    return server.timers.add_timer(expiry, client, expire_visitor_record);
  }
  client->visitor_record.users.clear();
  if (!client->is_revoked) server.store.erase_row<VisitorRow>({client->record_id});
}

LogPosition put_visitor_row(ServerState& server, const Client& client) {
  VisitorRow row;
  for (const auto& [user, position] : client.visitor_record.users) {
    row.users.push_back({user.uid, user.gid, {user.groups.begin(), user.groups.end()}});
  }
  return server.store.put_row({client.record_id}, row);
}

}  // namespace

void record_witness(ServerState& server, Client& client) {
  if (client.witness_position || !client.has_feature(nfs::kFeatureWitness) || client.recovery ||
      client.is_revoked) {
    return;
  }
  client.witness_position = server.store.put_row({client.record_id}, WitnessRow{client.verifier});
}

bool record_visitor(ServerState& server, const std::shared_ptr<Client>& client,
                    const Credentials& user) {
  auto& [users, last_use_time] = client->visitor_record;
  last_use_time = server.get_lease_time();
  const auto listed = std::ranges::find(users, user, &VisitingUser::credentials);
  if (listed != users.end()) return listed->position <= server.store.get_durable_position();
  if (users.size() >= kMaxVisitingUserCount || client->is_revoked) return false;
  if (users.empty()) {
    server.timers.add_timer(last_use_time + server.options.visitor_record_lifetime, client,
                            expire_visitor_record);
  }
  users.push_back({user});
  users.back().position = put_visitor_row(server, *client);
  return false;
}

std::vector<FileId> list_unreported_file_ids(const Recovery& recovery) {
  std::vector<FileId> file_ids;
  if (!recovery.owes_report) return file_ids;
  for (const auto& [file_id, record] : recovery.files) {
    if (record.bounds.is_unbounded()) file_ids.push_back(file_id);
  }
  return file_ids;
}

void store_file_reservations(ServerState& server, const Recovery& recovery) {
  for (const FileId file_id : list_unreported_file_ids(recovery)) {
    server.store.put_row({file_id}, ReservedFileRow{});
  }
}

}  // namespace rangefs
