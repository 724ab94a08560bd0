#include "state/mutation/name_mutations.h"

#include "state/access/access_events.h"
#include "state/arbitration/access_review.h"
#include "state/arbitration/conflicts.h"
#include "state/arbitration/directory_recalls.h"
#include "state/arbitration/holders.h"
#include "state/model/file_waits.h"
#include "state/recovery/restore_marks.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// A mount looks a name up and then uses the filehandle, and the kernel repeats that only once. A
/// replaced file is therefore kept for the system calls that had already found it.
constexpr Duration kReplacedFileRetention = std::chrono::seconds{2};

Status check_unlink_access(const Compound& compound, const FileMetadata& directory,
                           const FileMetadata& file) {
  RANGEFS_RETURN_IF_ERROR(check_unlink_permissions(compound.caller, directory, file));
  return is_fixed_by_volume_map(compound, directory, file) ? Status::kPerm : Status::kOk;
}

Status check_new_entry(const Compound& compound, const FileMetadata& directory) {
  return compound.get_server().authorizer.check_new_entry(compound.caller, directory);
}

/// A directory's quota would end with it, and only the administrator removes a quota.
Status check_removal_access(const Compound& compound, const FileMetadata& directory,
                            const FileMetadata& file) {
  RANGEFS_RETURN_IF_ERROR(check_unlink_access(compound, directory, file));
  const bool has_quota = file.type == FileType::kDirectory &&
                         compound.get_server().store.find_row<TreeQuotaRow>({file.file_id});
  return has_quota ? Status::kPerm : Status::kOk;
}

/// A file without a name is deleted when its last state is released.
void handle_removed_name(Compound& compound, FileState& file, DirectoryEntry entry) {
  const auto metadata = compound.get_store().get_metadata(file.id);
  file.is_orphan = metadata && metadata->link_count == 0;
  review_removed_name(compound, file, entry.directory.file_id, entry.name);
}

std::string format_entry_path(const Compound& compound, DirectoryEntry entry) {
  return format_audit_path(compound, entry.directory.file_id, entry.name);
}

}  // namespace

bool is_fixed_by_volume_map(const Compound& compound, const FileMetadata& directory,
                            const FileMetadata& file) {
  if (file.volume_id != directory.volume_id) return true;
  if (file.type != FileType::kDirectory) return false;
  ServerState& server = compound.get_server();
  const std::shared_lock lock{server.volume_mutex};
  return server.referral_ancestor_ids.contains(file.file_id);
}

Status CreateMutation::check_access() {
  // OPEN reads the directory before it takes the namespace mutex.
  RANGEFS_ASSIGN_OR_RETURN(directory, compound_.get_store().get_metadata(entry_.directory.file_id));
  RANGEFS_RETURN_IF_ERROR(check_new_entry(compound_, directory));
  return authorize_creation(compound_.caller, directory, file_);
}

Status CreateMutation::wait_for_conflicts() {
  return wait_for_directory_leases(compound_, {entry_.directory.file_id});
}

NfsResult<LogPosition> CreateMutation::change_store(Store& store) {
  RANGEFS_ASSIGN_OR_RETURN(created, store.create_file(entry_.directory.file_id, entry_.name, file_,
                                                      compound_.get_call_record()));
  created_file_ = created.metadata;
  return created.position;
}

Status NameMutation::recall_only() {
  RANGEFS_RETURN_IF_ERROR(check_access());
  return lock_files();
}

Status NameMutation::wait_for_conflicts() {
  RANGEFS_RETURN_IF_ERROR(lock_files());
  return wait_for_other_conflicts();
}

Status NameMutation::lock_file(FileId file_id) {
  LockedFile file = compound_.get_server().files.lock_file(file_id);
  RANGEFS_RETURN_IF_ERROR(wait_for_grace_and_recall(compound_, *file));
  files_.emplace_back(std::move(file));
  return Status::kOk;
}

Status NameMutation::check_share_reservations() {
  for (const LockedFile& file : files_) {
    if (has_share_conflict(compound_, *file, nfs::kShareWrite, 0)) return Status::kFileOpen;
  }
  return Status::kOk;
}

Status LinkMutation::check_access() {
  RANGEFS_RETURN_IF_ERROR(check_new_entry(compound_, entry_.directory));
  RANGEFS_RETURN_IF_ERROR(check_link_permissions(compound_.caller, entry_.directory));
  return check_io_permissions(compound_.caller, file_, nfs::kShareBoth);
}

Status LinkMutation::wait_for_other_conflicts() {
  return wait_for_directory_leases(compound_, {entry_.directory.file_id});
}

NfsResult<LogPosition> LinkMutation::change_store(Store& store) {
  // A restore recreates links in any order.
  const bool is_restore = is_restore_call(compound_);
  return convert_result(store.link_file(file_.file_id, entry_.directory.file_id, entry_.name,
                                        compound_.get_call_record(), is_restore));
}

Status RemoveMutation::check_access() {
  return check_removal_access(compound_, entry_.directory, file_);
}

Status RemoveMutation::wait_for_other_conflicts() {
  RANGEFS_RETURN_IF_ERROR(check_share_reservations());
  const FileId removed_id = get_directory_id(file_);
  return wait_for_directory_leases(compound_, {entry_.directory.file_id, removed_id}, {removed_id});
}

MutationEffects RemoveMutation::plan_effects() {
  return {.frees_space = true,
          .audit_events = {{.kind = FileChange::Kind::kRemove,
                            .requester = describe_requester(compound_),
                            .path = format_entry_path(compound_, entry_)}},
          .changed_file_id = entry_.directory.file_id};
}

NfsResult<LogPosition> RemoveMutation::change_store(Store& store) {
  return convert_result(
      store.remove_entry(entry_.directory.file_id, entry_.name, compound_.get_call_record()));
}

void RemoveMutation::update_state() { handle_removed_name(compound_, *files_.front(), entry_); }

Status RenameMutation::check_access() {
  RANGEFS_RETURN_IF_ERROR(check_move_permissions(compound_.caller, file_, target_.directory));
  RANGEFS_RETURN_IF_ERROR(check_unlink_access(compound_, source_.directory, file_));
  RANGEFS_RETURN_IF_ERROR(check_new_entry(compound_, target_.directory));
  if (replaced_file_ == nullptr) return Status::kOk;
  return check_removal_access(compound_, target_.directory, *replaced_file_);
}

Status RenameMutation::lock_files() {
  const Status status = lock_file(file_.file_id);
  if (replaced_file_ == nullptr) return status;
  if (status == Status::kOk) return lock_file(replaced_file_->file_id);
  // The two files are recalled concurrently, so that their waits do not add up.
  if (compound_.has_waited_for_recall) {
    begin_metadata_recalls(compound_,
                           *compound_.get_server().files.lock_file(replaced_file_->file_id));
  }
  return status;
}

Status RenameMutation::wait_for_other_conflicts() {
  RANGEFS_RETURN_IF_ERROR(check_share_reservations());
  const FileId moved_id = get_directory_id(file_);
  const FileId replaced_id = replaced_file_ != nullptr ? get_directory_id(*replaced_file_) : 0;
  return wait_for_directory_leases(
      compound_, {source_.directory.file_id, target_.directory.file_id, moved_id, replaced_id},
      {moved_id, replaced_id});
}

MutationEffects RenameMutation::plan_effects() {
  return {.audit_events = {{.kind = FileChange::Kind::kRename,
                            .requester = describe_requester(compound_),
                            .path = format_entry_path(compound_, source_),
                            .new_path = format_entry_path(compound_, target_),
                            .replaces_file = replaced_file_ != nullptr}},
          .changed_file_id = target_.directory.file_id};
}

NfsResult<LogPosition> RenameMutation::change_store(Store& store) {
  const bool frees_replaced_file =
      replaced_file_ != nullptr && !files_.back()->is_charged_as_orphan();
  return convert_result(store.rename_entry(source_.directory.file_id, source_.name,
                                           target_.directory.file_id, target_.name,
                                           compound_.get_call_record(), frees_replaced_file));
}

void RenameMutation::update_state() {
  handle_removed_name(compound_, *files_.front(), source_);
  if (replaced_file_ == nullptr) return;
  FileState& replaced = *files_.back();
  handle_removed_name(compound_, replaced, target_);
  if (replaced.is_orphan) reserve_file(compound_.get_server(), replaced, 0, kReplacedFileRetention);
}

}  // namespace rangefs
