#include "state/mutation/data_mutations.h"

#include "state/access/access_events.h"
#include "state/arbitration/conflicts.h"
#include "state/arbitration/durable_attributes.h"
#include "state/arbitration/record_leases.h"
#include "state/delegation/delegations.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/model/store_waits.h"
#include "state/session/client_record.h"
#include "storage/write_tickets.h"

namespace rangefs {
namespace {

/// Bounds the work of one ALLOCATE. The rest of its range counts as a hole.
constexpr size_t kMaxExaminedExtentCount = 1024;

/// The times of a file after a resend. Another client's later change may have preceded it.
WriteTimes merge_times(const FileMetadata& metadata, const WriteTimes& resent) {
  if (resent.change_time >= metadata.change_time) return resent;
  return {std::max(metadata.modify_time, resent.modify_time), metadata.change_time};
}

/// Empty unless the write is a resend. Without BEGIN_RESEND, that gets the current time.
std::optional<WriteTimes> get_resend_times(const Compound& compound, const FileMetadata& metadata) {
  if (compound.resend_times) return merge_times(metadata, *compound.resend_times);
  Client& client = compound.get_client();
  if (!client.is_resending_writes()) return std::nullopt;
  const Timestamp now = compound.get_store().get_current_time();
  const std::scoped_lock lock{client.mutex};
  if (!is_reclaiming_file(client, metadata.file_id)) return std::nullopt;
  return merge_times(metadata, {now, now});
}

/// The store is copy-on-write and so cannot reserve space. Fails if the holes would not fit now.
Status check_available_space(StoreReader& store, FileId file_id, ByteSpan span) {
  const uint64_t available_size = store.get_space_usage().available_bytes;
  uint64_t hole_size = span.end - span.offset;
  for (size_t count = 0; hole_size > available_size; ++count) {
    RANGEFS_ASSIGN_OR_RETURN(data, store.find_data_range(file_id, span.offset));
    if (data.length == 0 || data.offset >= span.end || count == kMaxExaminedExtentCount) {
      return Status::kNoSpc;
    }
    span.offset = std::min(data.offset + data.length, span.end);
    hole_size -= span.offset - data.offset;
  }
  return Status::kOk;
}

}  // namespace

Status DataMutation::check_access() {
  RANGEFS_ASSIGN_OR_RETURN(state, check_io_access(compound_, request_));
  state_ = state;
  return Status::kOk;
}

Status DataMutation::wait_for_conflicts() {
  FileState& file = request_.file;
  const LockRange range = request_.range;
  Holder* holder = state_.holder;
  RANGEFS_RETURN_IF_ERROR(wait_for_io_conflicts(compound_, request_, state_));
  RANGEFS_RETURN_IF_ERROR(wait_for_record_leases(compound_, file, range));
  if (range.first < request_.metadata.size && (holder == nullptr || holder->lock_states.empty())) {
    file.count_access(holder, LockKind::kExclusive);
  }
  return Status::kOk;
}

MutationEffects DataMutation::plan_effects() {
  return {.written_file = &request_.file,
          .written_range = request_.range,
          .may_resize = request_.range.last >= request_.metadata.size};
}

Status DataMutation::clear_set_id_bits(Store& store) {
  const auto mode = get_mode_after_write(compound_.caller, request_.metadata);
  if (!mode) return Status::kOk;
  const auto result = store.update_metadata(request_.file.id, {.mode = mode});
  return result ? Status::kOk : convert_error(result.error());
}

nfs::WriteResult WriteMutation::get_result() const {
  return {static_cast<uint32_t>(data_.size()),
          is_unstable_ ? nfs::Stability::kUnstable : nfs::Stability::kFileSync,
          compound_.get_server().write_verifier};
}

Status WriteMutation::wait_for_conflicts() {
  RANGEFS_RETURN_IF_ERROR(DataMutation::wait_for_conflicts());
  return KernelClientGuard{compound_}.check_write(request_.file, state_.holder, state_.open,
                                                  request_.range);
}

MutationEffects WriteMutation::plan_effects() {
  MutationEffects effects = DataMutation::plan_effects();
  effects.is_unstable = is_unstable_ =
      args_.stability == nfs::Stability::kUnstable &&
      admit_unstable_write(compound_, request_.file, get_io_range(args_.offset, data_.size()));
  return effects;
}

NfsResult<LogPosition> WriteMutation::change_store(Store& store) {
  if (data_.empty()) return LogPosition{};
  RANGEFS_RETURN_IF_ERROR(clear_set_id_bits(store));
  FileState& file = request_.file;
  if (!file.stale_pages) return store_part(store, {args_.offset, args_.offset + data_.size()});
  RANGEFS_ASSIGN_OR_RETURN(parts, guard_write(compound_, file, state_.lock, args_.offset, data_));
  LogPosition last_position = 0;
  for (const ByteSpan part : parts) {
    RANGEFS_ASSIGN_OR_RETURN(position, store_part(store, part));
    last_position = position;
  }
  for (const ByteSpan part : parts) erase_extents(compound_, file, part);
  return last_position;
}

bool WriteMutation::is_stable_overwrite(ByteSpan part) const {
  return !is_unstable_ && part.end - part.offset == data_.size() &&
         part.end <= request_.metadata.size &&
         !get_mode_after_write(compound_.caller, request_.metadata);
}

NfsResult<LogPosition> WriteMutation::store_part(Store& store, ByteSpan part) {
  const std::optional<WriteTimes> times = get_resend_times(compound_, request_.metadata);
  WriteTicket& ticket = compound_.progress.write_ticket;
  if (compound_.transfer.written_bytes > 0) {
    ticket = kContinuationWriteTicket;
  } else if (ticket == kNoWriteTicket && compound_.get_client().is_resending_writes()) {
    ticket = kRecoveryWriteTicket;
  }
  const auto position =
      store.write_file(request_.file.id, part.offset,
                       data_.substr(part.offset - args_.offset, part.end - part.offset),
                       compound_.get_call_record(), times ? &*times : nullptr, ticket);
  if (position && is_stable_overwrite(part)) {
    record_overwrite(compound_, request_.file, request_.metadata, *position);
  }
  return queue_if_blocked(compound_, store, position, data_.size());
}

NfsResult<LogPosition> AllocateMutation::change_store(Store& store) {
  const FileMetadata& metadata = request_.metadata;
  if (span_.end > Store::kMaxFileSize) return Failure{Status::kFBig};
  RANGEFS_RETURN_IF_ERROR(check_available_space(store, metadata.file_id, span_));
  // The store changes the mode only together with the size.
  if (span_.end <= metadata.size) RANGEFS_RETURN_IF_ERROR(clear_set_id_bits(store));
  return convert_result(store.allocate_range(
      metadata.file_id, {span_.offset, span_.end - span_.offset},
      get_mode_after_write(compound_.caller, metadata), compound_.get_call_record()));
}

Status DeallocateMutation::wait_for_conflicts() {
  RANGEFS_RETURN_IF_ERROR(DataMutation::wait_for_conflicts());
  return is_past_end_of_file() ? Status::kOk : guard_deallocation(compound_, request_.file, hole_);
}

NfsResult<LogPosition> DeallocateMutation::change_store(Store& store) {
  if (is_past_end_of_file()) return LogPosition{};
  RANGEFS_RETURN_IF_ERROR(clear_set_id_bits(store));
  return queue_if_blocked(
      compound_, store,
      store.deallocate_range(request_.file.id, {hole_.offset, hole_.end - hole_.offset},
                             compound_.get_call_record()));
}

Status OpenTruncation::check_access() {
  return check_open_permissions(compound_.caller, request_.metadata, nfs::kShareWrite);
}

Status OpenTruncation::wait_for_conflicts() {
  FileState& file = request_.file;
  RANGEFS_RETURN_IF_ERROR(wait_for_grace_and_recall(compound_, file, FileUse::kWrite));
  RANGEFS_RETURN_IF_ERROR(wait_for_record_leases(compound_, file, request_.range));
  return guard_truncation(compound_, file, request_.metadata.size, 0);
}

MutationEffects OpenTruncation::plan_effects() {
  MutationEffects effects = DataMutation::plan_effects();
  effects.frees_space = true;
  effects.audit_events = describe_update(compound_, request_.metadata, {.size = 0});
  effects.changed_file_id = request_.file.id;
  return effects;
}

NfsResult<LogPosition> OpenTruncation::change_store(Store& store) {
  const MetadataUpdate update{.mode = get_mode_after_write(compound_.caller, request_.metadata),
                              .size = 0};
  return convert_result(
      store.update_metadata(request_.file.id, update, compound_.get_call_record()));
}

}  // namespace rangefs
