// LIST_CHANGED_FILES, ACKNOWLEDGE_CHANGES and WATCH_DATA (docs/protocol.md).

#include "state/operations/operations.h"
#include "state/recovery/bounds_updates.h"
#include "state/session/change_reports.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::ListChangedFilesArgs& args) {
  Client& client = compound.get_client();
  if (!client.has_feature(nfs::kFeatureChangeReports)) return Status::kNotSupp;
  RANGEFS_ASSIGN_OR_RETURN(result, list_changed_files(*compound.context, client, args));
  compound.reply(result);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::AcknowledgeChangesArgs& args) {
  return acknowledge_changes(*compound.context, compound.get_client(), args.serial);
}

Status execute_operation(Compound& compound, const nfs::WatchDataArgs& /*args*/) {
  if (!compound.get_client().has_feature(nfs::kFeatureChangeReports)) return Status::kNotSupp;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  Holder* holder = file->find_holder(compound.get_client());
  if (holder == nullptr) return Status::kBadStateid;
  holder->is_watching = holder->is_watching_size = true;
  bound_page_cache(compound, *file, *holder);
  return Status::kOk;
}

}  // namespace rangefs
