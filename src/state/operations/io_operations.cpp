// READ, WRITE and COMMIT (RFC 8881 sections 18.22, 18.32 and 18.3), appends, and BEGIN_RESEND.

#include "state/arbitration/conflicts.h"
#include "state/arbitration/io_access.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/model/file_waits.h"
#include "state/model/filehandles.h"
#include "state/model/store_waits.h"
#include "state/mutation/data_mutations.h"
#include "state/operations/operations.h"
#include "state/recovery/call_records.h"
#include "state/recovery/grace.h"
#include "state/recovery/restore_marks.h"
#include "storage/log_position.h"

namespace rangefs {
namespace {

/// How long other clients' appends wait for the next part of one.
constexpr Duration kAppendPartTimeout = std::chrono::seconds{5};

/// Appends a WriteResult to the reply.
Status write_data(Compound& compound, FileState& file, const FileMetadata& metadata,
                  const nfs::WriteArgs& args) {
  if (args.stability > nfs::Stability::kFileSync) return Status::kBadXdr;
  WriteMutation mutation{compound, file, metadata, args};
  RANGEFS_RETURN_IF_ERROR(apply_mutation(mutation));
  const nfs::WriteResult result = mutation.get_result();
  compound.reply(result);
  compound.record_write(result.count);
  return Status::kOk;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::ReadArgs& args) {
  StoreReader& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  RANGEFS_RETURN_IF_ERROR(
      admit_read(compound, *file, metadata, args.stateid, get_io_range(args.offset, args.count)));
  RANGEFS_RETURN_IF_ERROR(check_restore_mark_for_read(compound, *file));

  XdrWriter& reply = compound.reply;
  const size_t header_offset = reply.get_size();
  reply(nfs::ReadResult{});
  const size_t count = std::min<uint64_t>(
      {args.count, kMaxIoSize, metadata.size - std::min(args.offset, metadata.size)});
  if (count > compound.get_reply_space()) return Status::kRepTooBig;
  if (!try_reserve_memory(compound, count)) return Status::kDelay;
  const auto result = store.read_file(file->id, args.offset, {reply.extend(count), count});
  if (!result && result.error() == StoreError::kWouldBlock) {
    return wait_for_data(compound, file->id, {args.offset, count});
  }
  RANGEFS_ASSIGN_OR_RETURN(outcome, convert_result(result));
  if (count > 0) erase_extents(compound, *file, {args.offset, args.offset + outcome.byte_count});
  compound.require_durable(get_read_dependency(compound, *file, outcome.position));
  reply.truncate(header_offset + 8 + outcome.byte_count);
  const size_t padding_size = get_padded_size(outcome.byte_count) - outcome.byte_count;
  std::fill_n(reply.extend(padding_size), padding_size, 0);
  reply.set_word(header_offset, outcome.is_end_of_file ? 1 : 0);
  reply.set_word(header_offset + 4, outcome.byte_count);
  compound.record_read(outcome.byte_count);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::WriteArgs& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  return write_data(compound, *file, metadata, args);
}

Status execute_operation(Compound& compound, const nfs::AppendArgs& args) {
  return execute_operation(compound, nfs::AppendPartArgs{.append = args});
}

Status execute_operation(Compound& compound, const nfs::AppendPartArgs& args) {
  const auto& [stateid, stability, data] = args.append;
  if (data.size() > kMaxIoSize) return Status::kInval;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  const LockRange range = get_io_range(metadata.size, data.size());
  const uint64_t client_serial = compound.get_client().serial;
  const LeaseTime now = compound.get_server().get_lease_time();
  if (file->appending_client_serial != client_serial && now < file->append_deadline &&
      file->holders.contains(file->appending_client_serial)) {
    return park_on_file(compound, *file, Status::kDelay, FileUse::kWrite, range);
  }
  // In the grace period, the size can lack writes that have yet to be resent, whoever has a lock.
  RANGEFS_RETURN_IF_ERROR(
      wait_for_grace(compound, *file, FileUse::kRead, range, {GraceUse::Kind::kRead, range, true}));
  if (args.expected_size.value_or(metadata.size) != metadata.size) {
    RANGEFS_RETURN_IF_ERROR(wait_for_recall(compound, *file, FileUse::kRead, range));
    return Status::kNotSame;
  }
  set_append_offset(compound, metadata.size);
  compound.reply(metadata.size);
  RANGEFS_RETURN_IF_ERROR(
      write_data(compound, *file, metadata, {stateid, metadata.size, stability, data}));
  if (args.has_next_part) {
    file->appending_client_serial = client_serial;
    file->append_deadline = now + kAppendPartTimeout;
  } else if (std::exchange(file->appending_client_serial, 0) != 0) {
    wake_parked_compounds(*compound.context, *file);
  }
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::BeginResendArgs& args) {
  const auto& [change, modify_time, change_time] = args;
  if (std::max(modify_time.nanoseconds, change_time.nanoseconds) >= std::nano::den) {
    return Status::kInval;
  }
  RANGEFS_RETURN_IF_ERROR(
      authorize_reclaim(compound, nfs::kShareWrite, ReclaimBounds::make_empty()));
  StoreReader& store = compound.get_store();
  if (store.has_ancestor(change)) {
    // A group can replace an entry of an earlier epoch until one of this epoch is durable.
    compound.require_durable(std::max(change, get_epoch(store.get_last_position()) << kEpochShift));
    return Status::kSame;
  }
  compound.resend_times = {{modify_time.seconds, modify_time.nanoseconds},
                           {change_time.seconds, change_time.nanoseconds}};
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::CommitArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_regular_file(compound.current.type));
  if (args.count > UINT64_MAX - args.offset) return Status::kInval;
  compound.require_durable(compound.get_store().get_last_position());
  compound.reply(compound.get_server().write_verifier);
  return Status::kOk;
}

}  // namespace rangefs
