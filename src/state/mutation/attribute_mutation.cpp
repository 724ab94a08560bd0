#include "state/mutation/attribute_mutation.h"

#include "state/access/access_events.h"
#include "state/arbitration/conflicts.h"
#include "state/arbitration/directory_recalls.h"
#include "state/arbitration/volume_parents.h"
#include "state/model/store_waits.h"

namespace rangefs {
namespace {

/// The longest tick of Linux's clock, within which a local file system keeps a change time too.
constexpr uint32_t kTickNanoseconds = 10'000'000;

Timestamp subtract_tick(Timestamp time) {
  if (time.nanoseconds >= kTickNanoseconds)
    return {time.seconds, time.nanoseconds - kTickNanoseconds};
  return {time.seconds - 1, time.nanoseconds + uint32_t{std::nano::den} - kTickNanoseconds};
}

}  // namespace

// tar and rsync set the owner and the mode that a new file already has.
bool AttributeMutation::is_redundant() const {
  const FileMetadata& metadata = request_.metadata;
  if (!has_only_permissions_ || get_updated_security(metadata, update_) != get_security(metadata))
    return false;
  const Timestamp now = compound_.get_store().get_current_time();
  return metadata.change_time <= now && subtract_tick(now) < metadata.change_time;
}

Status AttributeMutation::check_access() {
  const Credentials& caller = compound_.caller;
  const FileMetadata& metadata = request_.metadata;
  RANGEFS_RETURN_IF_ERROR(authorize_update(caller, metadata, update_));
  RANGEFS_RETURN_IF_ERROR(check_time_permissions(caller, metadata, update_, has_client_time_));
  return update_.size ? DataMutation::check_access() : Status::kOk;
}

Status AttributeMutation::wait_for_conflicts() {
  const FileMetadata& metadata = request_.metadata;
  if (update_.size) {
    RANGEFS_RETURN_IF_ERROR(DataMutation::wait_for_conflicts());
    // Only now, because a recall or a resend can change the size.
    if ((compound_.name_flags & nfs::kNameConfirmSize) != 0 && *update_.size != metadata.size) {
      return Status::kNotSame;
    }
    return guard_truncation(compound_, request_.file, metadata.size, *update_.size);
  }
  RANGEFS_RETURN_IF_ERROR(wait_for_grace_and_recall(compound_, request_.file));
  if (metadata.type != FileType::kDirectory) return Status::kOk;
  RANGEFS_RETURN_IF_ERROR(wait_for_volume_groups(compound_, metadata, update_));
  // A client that has cached a directory's entry checks its owner without a request.
  return wait_for_directory_leases(compound_,
                                   {metadata.file_id, update_.uid ? metadata.parent_id : 0},
                                   {update_.uid || update_.gid ? metadata.file_id : 0});
}

MutationEffects AttributeMutation::plan_effects() {
  MutationEffects effects = update_.size ? DataMutation::plan_effects() : MutationEffects{};
  effects.frees_space = update_.size == 0;
  effects.audit_events = describe_update(compound_, request_.metadata, update_);
  effects.changed_file_id = request_.file.id;
  return effects;
}

NfsResult<LogPosition> AttributeMutation::change_store(Store& store) {
  // The reply confirms the file's latest change, which may not be durable yet.
  if (is_redundant()) return std::min(request_.metadata.change, store.get_last_position());
  RANGEFS_ASSIGN_OR_RETURN(
      position, queue_if_blocked(
                    compound_, store,
                    store.update_metadata(request_.file.id, update_, compound_.get_call_record())));
  request_.file.attribute_position = position;
  return position;
}

void AttributeMutation::update_state() {
  const FileMetadata& metadata = request_.metadata;
  if (metadata.type == FileType::kDirectory &&
      get_updated_security(metadata, update_) != get_security(metadata)) {
    end_parent_restrictions(compound_.get_server(), metadata);
  }
}

}  // namespace rangefs
