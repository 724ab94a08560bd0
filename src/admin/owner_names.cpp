#include "admin/owner_names.h"

#include "access/user_database.h"
#include "admin/text_format.h"
#include "wire/process_names.h"

namespace rangefs {

OwnerName OwnerNameResolver::resolve_name(const LockOwnerIdentity& party) {
  const nfs::ProcessDescription client = nfs::parse_client_owner(party.client.owner);
  nfs::ProcessDescription process = nfs::parse_process_name(party.process);
  const bool is_other_process = process.process_id != 0 && process.process_id != client.process_id;
  if (!is_other_process) process = client;
  OwnerName name{.host = make_printable(party.client.host),
                 .program = make_printable(process.program),
                 .process_id = process.process_id,
                 .is_behind_mount = is_other_process,
                 .client_process_id = client.process_id};
  // Users of one mount may share an open, whose user is the first of them.
  if (const auto uid = process.uid ? process.uid : party.uid) {
    const auto [entry, is_new] = user_names_.try_emplace(*uid);
    if (is_new) entry->second = make_printable(format_user(*uid));
    name.user = entry->second;
  }
  return name;
}

}  // namespace rangefs
