// GETXATTR, SETXATTR, LISTXATTRS and REMOVEXATTR (RFC 8276).

#include "state/mutation/attribute_mutation.h"
#include "state/operations/operations.h"
#include "state/operations/snapshot_files.h"

namespace rangefs {
namespace {

Status check_xattr_name(std::string_view name) {
  if (name.empty() || name.find('\0') != std::string_view::npos) return Status::kInval;
  return name.size() > nfs::kMaxXattrNameSize ? Status::kNameTooLong : Status::kOk;
}

StoreResult<void> read_snapshot_xattrs(SnapshotRead& read) {
  if (read.tree == nullptr) return {};
  return read.tree->get_extended_attributes(read.file.get_metadata().file_id)
      .map([&](ExtendedAttributes values) { read.extended_attributes = std::move(values); });
}

/// The attributes of the current file.
NfsResult<ExtendedAttributes> read_xattrs(Compound& compound, AccessMask required) {
  if (compound.current.snapshot) {
    RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, required, read_snapshot_xattrs));
    return read->extended_attributes;
  }
  const StoreReader& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  const Status status = Authorizer::check_access(compound.caller, get_security(metadata), required);
  if (status != Status::kOk) return Failure{status};
  return convert_result(store.get_extended_attributes(file->id));
}

/// Stores what `edit` makes of the current file's attributes, and replies with a ChangeInfo.
Status change_xattrs(Compound& compound, std::string_view name,
                     absl::FunctionRef<Status(ExtendedAttributes&)> edit) {
  RANGEFS_RETURN_IF_ERROR(check_xattr_name(name));
  const StoreReader& store = compound.get_store();
  std::unique_lock namespace_lock{compound.get_server().namespace_mutex, std::defer_lock};
  if (compound.current.type == FileType::kDirectory) namespace_lock.lock();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  // The errors of `edit` would reveal the attributes.
  RANGEFS_RETURN_IF_ERROR(check_xattr_write_permissions(compound.caller, metadata));
  RANGEFS_ASSIGN_OR_RETURN(attributes, store.get_extended_attributes(file->id));
  RANGEFS_RETURN_IF_ERROR(edit(attributes));
  if (get_charged_size(attributes) > kMaxExtendedAttributesSize) return Status::kNoSpc;
  AttributeMutation mutation{compound,
                             *file,
                             metadata,
                             nfs::kAnonymousStateid,
                             {.update = {.extended_attributes = std::move(attributes)}}};
  RANGEFS_RETURN_IF_ERROR(apply_mutation(mutation));
  compound.reply(nfs::ChangeInfo{true, metadata.change,
                                 store.get_metadata(file->id).value_or(metadata).change});
  return Status::kOk;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::GetXattrArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_xattr_name(args.name));
  RANGEFS_ASSIGN_OR_RETURN(attributes, read_xattrs(compound, kMayRead));
  const auto attribute = attributes.find(args.name);
  if (attribute == attributes.end()) return Status::kNoXattr;
  if (!try_reserve_memory(compound, attribute->second.size())) return Status::kDelay;
  compound.reply(attribute->second);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SetXattrArgs& args) {
  if (args.condition > nfs::XattrCondition::kReplace) return Status::kInval;
  if (args.value.size() > kMaxExtendedAttributesSize) return Status::kXattr2Big;
  return change_xattrs(compound, args.name, [&](ExtendedAttributes& attributes) {
    const bool is_new = attributes.insert_or_assign(std::string{args.name}, args.value).second;
    if (args.condition == nfs::XattrCondition::kCreate && !is_new) return Status::kExist;
    return args.condition == nfs::XattrCondition::kReplace && is_new ? Status::kNoXattr
                                                                     : Status::kOk;
  });
}

Status execute_operation(Compound& compound, const nfs::RemoveXattrArgs& args) {
  return change_xattrs(compound, args.name, [&](ExtendedAttributes& attributes) {
    return attributes.erase(std::string{args.name}) > 0 ? Status::kOk : Status::kNoXattr;
  });
}

// The cookie is the number of preceding names. As on a local disk, a list needs no permission.
Status execute_operation(Compound& compound, const nfs::ListXattrsArgs& args) {
  constexpr size_t kEmptyResultSize = 16;
  RANGEFS_ASSIGN_OR_RETURN(attributes, read_xattrs(compound, /*required=*/0));
  nfs::ListXattrsResult result{.cookie = std::min<uint64_t>(args.cookie, attributes.size())};
  size_t size = kEmptyResultSize;
  auto next = std::next(attributes.begin(), static_cast<ptrdiff_t>(result.cookie));
  for (; next != attributes.end(); ++next, ++result.cookie) {
    size += 4 + get_padded_size(next->first.size());
    if (size > args.max_size) break;
    result.names.push_back(next->first);
  }
  if (size > args.max_size && result.names.empty()) return Status::kTooSmall;
  if (!try_reserve_memory(compound, size)) return Status::kDelay;
  result.is_end = next == attributes.end();
  compound.reply(result);
  return Status::kOk;
}

}  // namespace rangefs
