#include "state/linux_compat/lost_requests.h"

#include "state/linux_compat/pending_changes.h"
#include "state/linux_compat/request_keys.h"
#include "state/model/filehandles.h"
#include "wire/session_types.h"

namespace rangefs {
namespace {

/// For all hosts. Only the resend window guards against further ones.
constexpr size_t kMaxLostRequestCount = 262'144;

using LostRequest = KernelClientRecords::LostRequest;

uint64_t make_host_hash(std::string_view peer_address, std::string_view machine_name) {
  return hash_bytes(machine_name, hash_bytes(get_peer_host(peer_address), 0));
}

/// Decodes PUTFH and a WRITE or truncating OPEN, or PUTFH, SAVEFH, PUTFH and RENAME.
std::optional<LostRequest> decode_request(const ServerState& server, XdrReader& reader) {
  FileId file_id = 0;
  while (true) {
    const auto op = reader.read_value<nfs::Op>();
    if (nfs::PutFhArgs args; op == nfs::Op::kPutFh && reader(args)) {
      file_id = decode_filehandle(server, args.filehandle).value_or(FileIdentity{}).file_id;
    } else if (nfs::WriteArgs write; op == nfs::Op::kWrite && reader(write)) {
      return LostRequest{make_request_key(file_id, write), file_id};
    } else if (nfs::RenameArgs rename; op == nfs::Op::kRename && reader(rename)) {
      return LostRequest{make_request_key(file_id, rename), std::nullopt};
    } else if (nfs::OpenArgs open; op == nfs::Op::kOpen && reader(open)) {
      const auto key = make_truncation_key(file_id, open);
      return key ? std::optional{LostRequest{*key, std::nullopt}} : std::nullopt;
    } else if (op != nfs::Op::kSaveFh) {
      return std::nullopt;
    }
  }
}

}  // namespace

void record_lost_request(const Compound& compound) {
  ServerState& server = compound.get_server();
  const LeaseTime reclaim_deadline = kMaxGracePeriodCount * server.grace_end;
  if (server.get_lease_time() >= reclaim_deadline) return;
  XdrReader reader{compound.remaining_operations};
  reader.read_value<nfs::Op>();
  const auto sequence = reader.read_value<nfs::SequenceArgs>();
  const auto request = decode_request(server, reader);
  if (!request) return;
  KernelClientRecords& records = server.kernel_clients;
  const std::scoped_lock lock{records.mutex};
  if (records.lost_requests.size() >= kMaxLostRequestCount) return;
  if (records.lost_requests.empty()) {
    server.timers.add_timer(reclaim_deadline, [](EventContext& context) {
      const std::scoped_lock later_lock{context.server.kernel_clients.mutex};
      context.server.kernel_clients.lost_requests.clear();
    });
  }
  // The slot identifies a retransmission, whose first reply was lost.
  records.lost_requests[{make_host_hash(compound.connection->peer_address, compound.machine_name),
                         make_slot_key(sequence.session_id, sequence.slot_id)}] = *request;
}

std::optional<uint64_t> find_change_key(const Compound& compound) {
  XdrReader reader{compound.remaining_operations};
  if (reader.read_value<nfs::Op>() != nfs::Op::kSequence) return std::nullopt;
  reader.read_value<nfs::SequenceArgs>();
  const auto request = decode_request(compound.get_server(), reader);
  return request ? std::optional{request->key} : std::nullopt;
}

void adopt_lost_requests(ServerState& server, const std::shared_ptr<Client>& client) {
  const uint64_t host_hash = make_host_hash(client->name.address, client->name.host);
  auto& requests = server.kernel_clients.lost_requests;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  for (auto next = requests.lower_bound({host_hash, 0});
       next != requests.end() && next->first.first == host_hash;) {
    const auto entry = next++;
    const auto& [key, written_file_id] = entry->second;
    // A host has one client for each minor version that it has mounted.
    if (written_file_id && !client->recovery->files.contains(*written_file_id)) continue;
    await_retry(server, client, key);
    requests.erase(entry);
  }
}

}  // namespace rangefs
