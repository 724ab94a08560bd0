#include "state/operations/snapshot_operations.h"

#include "base/snapshot_directory.h"
#include "state/access/access_events.h"
#include "state/access/authorization.h"
#include "state/linux_compat/request_keys.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/operations/directory_page.h"
#include "state/operations/snapshot_files.h"
#include "state/recovery/restore_marks.h"

namespace rangefs {
namespace {

using nfs::Op;

constexpr uint32_t kRangeRetryMilliseconds = 60000;

bool names_entry(Op op) {
  return op == Op::kLookup || op == Op::kOpen || op == Op::kSecInfo || op == Op::kCreate ||
         op == Op::kLink || op == Op::kRename || op == Op::kRemove;
}

bool is_snapshot_directory(const Compound& compound) {
  return compound.current.snapshot->position == 0;
}

Status check_directory(const Compound& compound) {
  return compound.current.type == FileType::kDirectory ? Status::kOk : Status::kNotDir;
}

NfsResult<const SnapshotFile*> find_child(Compound& compound, std::string_view name) {
  RANGEFS_RETURN_IF_ERROR(check_directory(compound));
  RANGEFS_RETURN_IF_ERROR(check_name(name));
  RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, kMaySearch,
                                                    [name = std::string{name}](SnapshotRead& task) {
                                                      return task.find_child(name);
                                                    }));
  RANGEFS_RETURN_IF_ERROR(check_snapshot_access(compound, read->children.front(), 0));
  return &read->children.front();
}

/// As for a current file, execute permission allows reading, and the client's kernel tells the two
/// apart. But it sees only the snapshot's permissions, so this holds only if those deny reading.
Status check_data_access(Compound& compound, const SnapshotFile& file) {
  RANGEFS_RETURN_IF_ERROR(check_regular_file(file.get_metadata().type));
  const Status status = check_snapshot_access(compound, file, kMayRead);
  if (status != Status::kAccess ||
      Authorizer::check_access(compound.caller, get_security(file.get_metadata()), kMayRead) ==
          Status::kOk) {
    return status;
  }
  return check_snapshot_access(compound, file, kMayExecute);
}

/// Runs `task` if the current file is regular.
NfsResult<const SnapshotRead*> read_file_data(Compound& compound, SnapshotTask task) {
  RANGEFS_ASSIGN_OR_RETURN(
      read, read_snapshot_file(compound, 0, [task = std::move(task)](SnapshotRead& data_read) {
        const bool is_regular = data_read.file.get_metadata().type == FileType::kRegular;
        return is_regular ? task(data_read) : StoreResult<void>{};
      }));
  RANGEFS_RETURN_IF_ERROR(check_data_access(compound, read->file));
  return read;
}

nfs::Stateid make_stateid(Compound& compound) {
  return encode_stateid(kSnapshotFileId, {++compound.get_server().snapshot_stateid_count, 1});
}

/// RFC 8881 section 9.9: an owner's next OPEN of the current file gives the same stateid, with the
/// next seqid. After any other, Linux stops all its requests for a recovery.
nfs::Stateid make_open_stateid(Compound& compound, std::string_view owner) {
  Client& client = compound.get_client();
  if (client.is_rangefs_library) return make_stateid(compound);
  const std::string filehandle =
      encode_filehandle(compound.get_server(), *compound.current.snapshot);
  const uint64_t serial = hash_bytes(owner, hash_bytes(filehandle, client.name.client_id)) >> 16;
  const std::scoped_lock lock{client.mutex};
  auto& seqids = client.kernel.snapshot_open_seqids;
  if (seqids.size() >= compound.get_server().options.limits.max_stateids_per_client &&
      !seqids.contains(serial)) {
    return make_stateid(compound);
  }
  return encode_stateid(kSnapshotFileId, {serial, ++seqids[serial]});
}

/// Applies a CLOSE or OPEN_DOWNGRADE to the result of `make_open_stateid`.
Status change_open(Compound& compound, const nfs::Stateid& named, bool closes) {
  const nfs::Stateid stateid = resolve_current_stateid(compound, named, true);
  Client& client = compound.get_client();
  const std::scoped_lock lock{client.mutex};
  auto& seqids = client.kernel.snapshot_open_seqids;
  const auto entry = seqids.find(boost::endian::load_big_u48(stateid.other.data() + 6));
  if (entry == seqids.end()) return Status::kOk;
  if (stateid.seqid != 0 && stateid.seqid < entry->second) return Status::kOldStateid;
  ++entry->second;
  if (closes) seqids.erase(entry);
  return Status::kOk;
}

Status reply_stateid(Compound& compound, const nfs::Stateid& stateid) {
  compound.current.stateid = stateid;
  compound.reply(stateid);
  return Status::kOk;
}

Status reply_next_stateid(Compound& compound, const nfs::Stateid& previous) {
  nfs::Stateid stateid = resolve_current_stateid(compound, previous, true);
  if (get_file_id(stateid) != kSnapshotFileId) return Status::kBadStateid;
  ++stateid.seqid;
  return reply_stateid(compound, stateid);
}

Status reply_result(Compound& compound, const auto& result) {
  compound.reply(result);
  return Status::kOk;
}

Status check_open(Compound& compound, const nfs::OpenArgs& args) {
  if (compound.progress.names_snapshot_directory) {
    return args.create && args.create->mode != nfs::CreateMode::kUnchecked ? Status::kExist
                                                                           : Status::kIsDir;
  }
  // O_CREAT alone changes nothing if the file exists.
  const bool must_change =
      args.create && (args.create->mode != nfs::CreateMode::kUnchecked ||
                      args.create->attributes.mask.has(nfs::Attr::kSize) || !args.claim.has_name());
  if (must_change || (args.share_access & nfs::kShareWrite) != 0) return Status::kRoFs;
  if ((args.share_access & nfs::kShareRead) == 0 || (args.share_deny & nfs::kShareRead) != 0) {
    return Status::kInval;
  }
  // A refused reclaim would count as a lost lock, which fences the client.
  if (args.claim.type == nfs::ClaimType::kPrevious) return Status::kOk;
  if (!args.claim.has_name()) {
    RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, 0));
    return check_data_access(compound, read->file);
  }
  const auto file = find_child(compound, args.claim.name);
  if (!file) return args.create && file.error() == Status::kNoEnt ? Status::kRoFs : file.error();
  RANGEFS_RETURN_IF_ERROR(check_data_access(compound, **file));
  set_current_file(compound, (*file)->location);
  return Status::kOk;
}

}  // namespace

bool is_snapshot_operation(Compound& compound, Op op, std::string_view entry_name) {
  if (compound.current.snapshot ||
      (compound.saved.snapshot && (op == Op::kLink || op == Op::kRename || op == Op::kCopy))) {
    return true;
  }
  if (entry_name != kSnapshotDirectoryName || !names_entry(op)) return false;
  // A restore recreates an imported entry of that name, so it sees no snapshot directory.
  if (is_restore_call(compound)) return false;
  const auto entry = compound.get_store().lookup_name(compound.current.file_id, entry_name);
  return compound.progress.names_snapshot_directory =
             !entry && entry.error() == StoreError::kNotFound;
}

Status finish_snapshot_operation(Compound& compound, Op op, Status status) {
  if (status == Status::kOk || status == kSuspended) return status;
  // The compound ends here.
  if (compound.current.snapshot) compound.current = {compound.current.snapshot->anchor_id};
  record_if_refused(compound, op, status, kSnapshotDirectoryName);
  return status;
}

Status execute_in_snapshot(Compound& compound, const nfs::LookupArgs& args) {
  if (compound.progress.names_snapshot_directory) {
    set_current_file(compound,
                     SnapshotLocation{compound.current.file_id, compound.current.generation});
    const auto read = read_snapshot_file(compound, 0);
    return read ? Status::kOk : read.error();
  }
  RANGEFS_ASSIGN_OR_RETURN(file, find_child(compound, args.name));
  set_current_file(compound, file->location);
  return Status::kOk;
}

Status execute_in_snapshot(Compound& compound, const nfs::LookupPArgs& /*args*/) {
  RANGEFS_RETURN_IF_ERROR(check_directory(compound));
  RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, kMaySearch));
  const FileMetadata& directory = read->file.get_metadata();
  SnapshotLocation parent = read->file.location;
  if (is_snapshot_directory(compound)) {
    set_current_file(compound, directory);
  } else if (parent.directory_id == parent.top_id || parent.directory_id == kRootFileId) {
    set_current_file(compound, SnapshotLocation{parent.anchor_id, parent.anchor_generation});
  } else {
    parent.directory_id = directory.parent_id;
    parent.generation = read->file.path.end()[-2].metadata.generation;
    set_current_file(compound, parent);
  }
  return Status::kOk;
}

Status execute_in_snapshot(Compound& compound, const nfs::SecInfoArgs& /*args*/) {
  return execute_operation(compound, nfs::SecInfoNoNameArgs{});
}

Status execute_in_snapshot(Compound& compound, const nfs::SecInfoNoNameArgs& /*args*/) {
  return execute_operation(compound, nfs::SecInfoNoNameArgs{});
}

Status execute_in_snapshot(Compound& compound, const nfs::AccessArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, 0));
  const bool is_directory = compound.current.type == FileType::kDirectory;
  const uint32_t search = is_directory ? nfs::kAccessLookup : nfs::kAccessExecute;
  uint32_t allowed = nfs::kAccessXattrList;
  for (const auto& [required, bits] :
       {std::pair{kMayRead, nfs::kAccessRead | nfs::kAccessXattrRead},
        std::pair{is_directory ? kMaySearch : kMayExecute, search}}) {
    const Status status = check_snapshot_access(compound, read->file, required);
    if (status == Status::kDelay) return status;
    if (status == Status::kOk) allowed |= bits;
  }
  compound.refusal_reason = nullptr;
  return reply_result(compound, nfs::AccessResult{args.access, args.access & allowed});
}

Status execute_in_snapshot(Compound& compound, const nfs::ReadDirArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(page, plan_directory_page(compound, args));
  RANGEFS_ASSIGN_OR_RETURN(
      read, read_snapshot_file(compound, kMayRead,
                               [cookie = args.cookie, count = page.max_count](SnapshotRead& task) {
                                 return task.list_children(cookie, count);
                               }));
  const bool may_search = check_snapshot_access(compound, read->file, kMaySearch) == Status::kOk;
  const std::vector<SnapshotFile>& children = read->children;
  return reply_directory_page(
      compound, page, children.size(), children.size() < page.max_count, [&](size_t index) {
        const SnapshotFile& child = children[index];
        // Each snapshot has its own ancestors.
        const bool is_visible = is_snapshot_directory(compound)
                                    ? check_snapshot_access(compound, child, 0) == Status::kOk
                                    : may_search;
        return ListedEntry{
            child.cookie, child.name,
            get_snapshot_attributes(compound, child,
                                    is_visible ? page.mask : restrict_to_listing(page.mask))};
      });
}

Status execute_in_snapshot(Compound& compound, const nfs::ReadLinkArgs& /*args*/) {
  if (compound.current.type == FileType::kDirectory) return Status::kWrongType;
  RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, 0, [](SnapshotRead& task) {
                             return task.tree->read_symlink(task.file.get_metadata().file_id)
                                 .map([&](std::string target) { task.data = std::move(target); });
                           }));
  return reply_result(compound, read->data);
}

Status execute_in_snapshot(Compound& compound, const nfs::OpenArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_open(compound, args));
  compound.current.stateid = make_open_stateid(compound, args.owner.name);
  return reply_result(compound, nfs::OpenResult{.stateid = *compound.current.stateid,
                                                .flags = nfs::kOpenResultPosixLocks});
}

Status execute_in_snapshot(Compound& compound, const nfs::OpenDowngradeArgs& args) {
  RANGEFS_RETURN_IF_ERROR(change_open(compound, args.stateid, /*closes=*/false));
  return reply_next_stateid(compound, args.stateid);
}

Status execute_in_snapshot(Compound& compound, const nfs::CloseArgs& args) {
  RANGEFS_RETURN_IF_ERROR(change_open(compound, args.stateid, /*closes=*/true));
  return reply_stateid(compound, nfs::kInvalidStateid);
}

Status execute_in_snapshot(Compound& compound, const nfs::ReadArgs& args) {
  const uint32_t max_size = std::min(args.count, kMaxIoSize);
  if (!try_reserve_memory(compound, max_size)) return Status::kDelay;
  const auto read_data = [offset = args.offset, max_size](SnapshotRead& task) -> StoreResult<void> {
    const FileMetadata& file = task.file.get_metadata();
    if (offset >= file.size) return {};
    task.data.resize(std::min<uint64_t>(max_size, file.size - offset));
    return task.tree->read_file_blocking(file.file_id, offset, task.data);
  };
  RANGEFS_ASSIGN_OR_RETURN(read, read_file_data(compound, read_data));
  const FileMetadata& file = read->file.get_metadata();
  compound.record_read(read->data.size());
  compound.transfer.file_id = file.file_id;
  const bool is_end = args.offset >= file.size - read->data.size();
  return reply_result(compound, nfs::ReadResult{is_end, read->data});
}

Status execute_in_snapshot(Compound& compound, const nfs::SeekArgs& args) {
  if (args.content > nfs::DataContent::kHole) return Status::kInval;
  const auto find_offset = [start_offset = args.offset,
                            finds_hole = args.content == nfs::DataContent::kHole](
                               SnapshotRead& task) -> StoreResult<void> {
    const FileMetadata& file = task.file.get_metadata();
    for (task.offset = start_offset; task.offset < file.size;) {
      const auto data = task.tree->find_data_extent(file.file_id, task.offset);
      if (!data) return tl::make_unexpected(data.error());
      if (!finds_hole) task.offset = data->length == 0 ? file.size : data->offset;
      if (!finds_hole || data->length == 0 || data->offset > task.offset) break;
      task.offset += data->length;
    }
    return {};
  };
  RANGEFS_ASSIGN_OR_RETURN(read, read_file_data(compound, find_offset));
  const uint64_t size = read->file.get_metadata().size;
  if (args.offset >= size) return Status::kNxIo;
  return reply_result(compound, nfs::SeekResult{read->offset >= size, read->offset});
}

Status execute_in_snapshot(Compound& compound, const nfs::LockArgs& args) {
  if (args.type != nfs::LockType::kRead && args.type != nfs::LockType::kBlockingRead) {
    return Status::kOpenMode;
  }
  return args.locker.is_new_owner ? reply_stateid(compound, make_stateid(compound))
                                  : reply_next_stateid(compound, args.locker.stateid);
}

Status execute_in_snapshot(Compound& /*compound*/, const nfs::LockTArgs& /*args*/) {
  return Status::kOk;
}

Status execute_in_snapshot(Compound& compound, const nfs::LockUArgs& args) {
  return reply_next_stateid(compound, args.stateid);
}

// No lease or delegation is granted, because a deletion or a permission change could not recall it.

Status execute_in_snapshot(Compound& compound, const nfs::CacheDirectoryArgs& /*args*/) {
  return reply_result(compound, std::optional<nfs::CacheDirectoryResult>{});
}

Status execute_in_snapshot(Compound& /*compound*/, const nfs::LeaseEntriesArgs& /*args*/) {
  return Status::kNotSupp;
}

Status execute_in_snapshot(Compound& compound, const nfs::WantDelegationArgs& /*args*/) {
  return reply_result(compound, nfs::OpenDelegation{.type = nfs::DelegationType::kNoneExtended});
}

Status execute_in_snapshot(Compound& compound, const nfs::RangeGetArgs& /*args*/) {
  return reply_result(compound, nfs::RangeGetResult{.retry_milliseconds = kRangeRetryMilliseconds});
}

Status execute_in_snapshot(Compound& /*compound*/, const nfs::RangeReturnArgs& /*args*/) {
  return Status::kOk;
}

Status execute_in_snapshot(Compound& compound, const nfs::WindowGetArgs& /*args*/) {
  return reply_result(compound, nfs::WindowGetResult{});
}

Status execute_in_snapshot(Compound& compound, const nfs::LeaseRecordArgs& /*args*/) {
  return reply_result(compound, std::string_view{});
}

Status execute_in_snapshot(Compound& compound, const nfs::ListChangesArgs& /*args*/) {
  return reply_result(compound, nfs::ListChangesResult{.ranges = {{0, LockRange::kLastOffset}}});
}

Status execute_in_snapshot(Compound& /*compound*/, const nfs::WatchDataArgs& /*args*/) {
  return Status::kOk;
}

}  // namespace rangefs
