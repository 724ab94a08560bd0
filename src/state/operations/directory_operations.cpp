// CREATE, LINK, REMOVE, RENAME, READDIR and READLINK.

#include "state/access/authorization.h"
#include "state/arbitration/durable_attributes.h"
#include "state/linux_compat/attribute_queries.h"
#include "state/model/filehandles.h"
#include "state/mutation/name_mutations.h"
#include "state/operations/attributes.h"
#include "state/operations/directory_page.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

constexpr size_t kMaxSymlinkSize = 4095;

/// `directory` must have been read under the namespace mutex. A concurrent SETATTR can still come
/// in between, so the change is not reported as atomic.
nfs::ChangeInfo get_change_info(Compound& compound, const FileMetadata& directory) {
  return {false, directory.change,
          compound.get_store().get_metadata(directory.file_id).value_or(directory).change};
}

bool has_flag(const Compound& compound, uint32_t flag) { return (compound.name_flags & flag) != 0; }

/// `entry_file_id` is that of the entry to be removed or replaced, or 0 if there is none.
Status check_expected_directory(Compound& compound, FileId entry_file_id) {
  const FileId expected_id = compound.expected_directory_id;
  if (expected_id == 0 || expected_id == entry_file_id) return Status::kOk;
  const auto expected = compound.get_store().get_metadata(expected_id);
  return expected && expected->link_count > 0 ? Status::kNotSame : Status::kOk;
}

Status check_saved_file(const Compound& compound) {
  return compound.saved.file_id == 0 ? Status::kNoFileHandle : Status::kOk;
}

/// CREATE, LINK, REMOVE and RENAME have no NFS4ERR_SYMLINK.
NfsResult<FileMetadata> get_modified_directory(Compound& compound, const CurrentFile& directory,
                                               std::string_view name) {
  if (directory.type != FileType::kDirectory) return Failure{Status::kNotDir};
  return get_parent_directory(compound, directory, name);
}

Status apply_or_recall(const Compound& compound, NameMutation& mutation) {
  return has_flag(compound, nfs::kNameDryRun) ? mutation.recall_only() : apply_mutation(mutation);
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::SetNameFlagsArgs& args) {
  if ((args.flags & ~nfs::kAllNameFlags) != 0) return Status::kInval;
  compound.name_flags = args.flags;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ExpectDirectoryArgs& args) {
  compound.expected_directory_id = args.file_id;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::CreateArgs& args) {
  if (args.type <= nfs::FileKind::kRegular || args.type > nfs::FileKind::kFifo) {
    return Status::kBadType;
  }
  if (args.type == nfs::FileKind::kSymlink) {
    if (args.symlink_target.empty() || args.symlink_target.find('\0') != std::string_view::npos) {
      return Status::kInval;
    }
    if (args.symlink_target.size() > kMaxSymlinkSize) return Status::kNameTooLong;
  }
  const StoreReader& store = compound.get_store();
  RANGEFS_ASSIGN_OR_RETURN(requested, decode_update(store, args.attributes, compound.caller.uid));
  if (requested.update.size) return Status::kInval;
  const NewFile file{.type = nfs::convert_file_type<FileType>(args.type),
                     .metadata = requested.update,
                     .symlink_target = args.symlink_target,
                     .device_major = args.device.major_number,
                     .device_minor = args.device.minor_number,
                     .umask = requested.umask};

  const std::scoped_lock lock{compound.get_server().namespace_mutex};
  RANGEFS_ASSIGN_OR_RETURN(directory,
                           get_modified_directory(compound, compound.current, args.name));
  if (store.lookup_name(directory.file_id, args.name)) return Status::kExist;
  CreateMutation mutation{compound, {directory, args.name}, file};
  RANGEFS_RETURN_IF_ERROR(apply_mutation(mutation));
  compound.reply(nfs::CreateResult{get_change_info(compound, directory), args.attributes.mask});
  set_current_file(compound, mutation.get_created_file());
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LinkArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_saved_file(compound));
  const StoreReader& store = compound.get_store();
  const std::scoped_lock lock{compound.get_server().namespace_mutex};
  RANGEFS_ASSIGN_OR_RETURN(directory,
                           get_modified_directory(compound, compound.current, args.name));
  RANGEFS_ASSIGN_OR_RETURN(source, store.get_metadata(compound.saved.file_id));
  if (source.type == FileType::kDirectory) return Status::kIsDir;
  if (source.link_count == 0) return Status::kNoEnt;
  LinkMutation mutation{compound, {directory, args.name}, source};
  RANGEFS_RETURN_IF_ERROR(apply_or_recall(compound, mutation));
  compound.reply(get_change_info(compound, directory));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RemoveArgs& args) {
  const std::scoped_lock lock{compound.get_server().namespace_mutex};
  RANGEFS_ASSIGN_OR_RETURN(directory,
                           get_modified_directory(compound, compound.current, args.name));
  RANGEFS_ASSIGN_OR_RETURN(metadata, lookup_child(compound, directory.file_id, args.name));
  RANGEFS_RETURN_IF_ERROR(check_expected_directory(compound, metadata.file_id));
  const bool is_directory = metadata.type == FileType::kDirectory;
  if (is_directory && has_flag(compound, nfs::kNameRejectDirectory)) return Status::kIsDir;
  if (!is_directory && has_flag(compound, nfs::kNameRequireDirectory)) return Status::kNotDir;
  RemoveMutation mutation{compound, {directory, args.name}, metadata};
  RANGEFS_RETURN_IF_ERROR(apply_or_recall(compound, mutation));
  compound.reply(get_change_info(compound, directory));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RenameArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_saved_file(compound));
  const std::scoped_lock lock{compound.get_server().namespace_mutex};
  RANGEFS_ASSIGN_OR_RETURN(source_directory,
                           get_modified_directory(compound, compound.saved, args.source_name));
  RANGEFS_ASSIGN_OR_RETURN(target_directory,
                           get_modified_directory(compound, compound.current, args.target_name));
  RANGEFS_ASSIGN_OR_RETURN(source,
                           lookup_child(compound, source_directory.file_id, args.source_name));
  if (source_directory.volume_id != target_directory.volume_id) {
    return is_fixed_by_volume_map(compound, source_directory, source) ? Status::kPerm
                                                                      : Status::kXDev;
  }
  const auto target = lookup_child(compound, target_directory.file_id, args.target_name);
  RANGEFS_RETURN_IF_ERROR(check_expected_directory(compound, target ? target->file_id : 0));
  if (target && has_flag(compound, nfs::kNameNoReplace)) return Status::kExist;
  if (target && target->file_id == source.file_id) {
    // RFC 8881 section 18.26.3: renaming a file onto itself does nothing.
    RANGEFS_RETURN_IF_ERROR(check_move_permissions(compound.caller, source, target_directory));
  } else {
    RenameMutation mutation{compound,
                            {source_directory, args.source_name},
                            source,
                            {target_directory, args.target_name},
                            target ? &*target : nullptr};
    RANGEFS_RETURN_IF_ERROR(apply_or_recall(compound, mutation));
  }
  compound.reply(nfs::RenameResult{get_change_info(compound, source_directory),
                                   get_change_info(compound, target_directory)});
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ReadDirArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(page, plan_directory_page(compound, args));
  const StoreReader& store = compound.get_store();
  RANGEFS_ASSIGN_OR_RETURN(directory, store.get_metadata(compound.current.file_id));
  RANGEFS_RETURN_IF_ERROR(compound.get_server().authorizer.check_directory_access(
      compound.caller, directory, kMayRead));
  const Status search_status =
      compound.get_server().authorizer.check_search(compound.caller, directory);
  if (search_status == Status::kDelay) return search_status;
  if (search_status != Status::kOk) page.mask = restrict_to_listing(page.mask);
  RANGEFS_ASSIGN_OR_RETURN(
      entries, list_visible_entries(compound, directory.file_id, args.cookie, page.max_count));
  std::vector<FileMetadata> files;
  std::vector<const StoredEntry*> listed_entries;
  for (const StoredEntry& entry : entries) {
    if (const auto metadata = store.get_metadata(entry.file_id)) {
      files.push_back(*metadata);
    } else if (const auto replacement = lookup_child(compound, directory.file_id, entry.name)) {
      files.push_back(*replacement);  // A rename has replaced the file since.
    } else {
      continue;
    }
    RANGEFS_RETURN_IF_ERROR(check_not_withheld(compound.get_server(), directory, files.back()));
    listed_entries.push_back(&entry);
  }
  RANGEFS_RETURN_IF_ERROR(query_delegation_holders(compound, page.mask, files));
  return reply_directory_page(
      compound, page, files.size(), entries.size() < page.max_count, [&](size_t index) {
        select_durable_attributes(compound, page.mask, files[index]);
        return ListedEntry{listed_entries[index]->cookie, listed_entries[index]->name,
                           get_attributes(compound, files[index], page.mask)};
      });
}

Status execute_operation(Compound& compound, const nfs::ReadLinkArgs& /*args*/) {
  if (compound.current.type != FileType::kSymlink) return Status::kWrongType;
  RANGEFS_ASSIGN_OR_RETURN(target, compound.get_store().read_symlink(compound.current.file_id));
  compound.reply(target);
  return Status::kOk;
}

}  // namespace rangefs
