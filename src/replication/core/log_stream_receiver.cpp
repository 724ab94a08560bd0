#include "replication/core/log_stream_receiver.h"

namespace rangefs {

std::optional<LogRequest> LogStreamReceiver::make_request() {
  // An empty store has its own store ID, so the log alone cannot make it a copy.
  if (skips_log_ || storage_.get_state().is_empty()) return std::nullopt;
  return LogRequest{storage_.get_store()->get_last_cursor(), std::exchange(can_rewind_, true)};
}

IoResult<> LogStreamReceiver::receive_rewind(LogPosition position) {
  return storage_.rewind_log(position).map([&](bool is_rewound) { can_rewind_ = is_rewound; });
}

IoResult<LogPosition> LogStreamReceiver::receive_batch(const StreamBatch& batch,
                                                       bool may_pass_stalled_pool) {
  LogStore& store = *storage_.get_store();
  storage_.set_lacks_snapshot_space(false);
  store.set_replicated_position(batch.commit_position);
  if (batch.bytes.empty()) return store.get_last_position();
  if (!may_pass_stalled_pool && store.get_pool_space().is_stalled) {
    return make_io_error(IoErrorKind::kWouldBlock, "the block pool has no space");
  }
  return store.append_batch(batch.bytes);
}

// A full disk cannot apply the log up to a deletion, but a snapshot skips the deleted data.
void LogStreamReceiver::record_full_disk(const GroupMember& member, TimePoint now) {
  const DiskState disk = storage_.get_state();
  skips_log_ |=
      !member.is_listed_as_voter() &&
      member.get_primary_used_bytes(now) < std::min(disk.pool_capacity_bytes, disk.pool_used_bytes);
}

IoResult<std::string> LogStreamReceiver::begin_snapshot(bool keeps_store) {
  snapshot_ = Snapshot{.keeps_store = keeps_store, .had_store = storage_.get_store() != nullptr};
  auto installer =
      storage_.create_installer(std::exchange(needs_full_copy_, false) && !keeps_store);
  snapshot_->lacks_space = !installer && installer.error().kind == IoErrorKind::kNoSpace;
  RANGEFS_RETURN_IF_ERROR(installer);
  if (keeps_store) (*installer)->keep_previous_store();
  snapshot_->installer = std::move(*installer);
  return snapshot_->installer->get_manifest();
}

IoResult<bool> LogStreamReceiver::receive_snapshot_chunk(std::string_view bytes) {
  IoResult<bool> result = install_chunk(bytes);
  snapshot_->is_complete = result.value_or(false);
  snapshot_->lacks_space = !result && result.error().kind == IoErrorKind::kNoSpace;
  if (snapshot_->is_complete || snapshot_->lacks_space) {
    storage_.set_lacks_snapshot_space(snapshot_->lacks_space && snapshot_->keeps_store);
  }
  return result;
}

// A store that is kept changes in one step, to a later state of the primary. That has every
// committed entry that this copy has acknowledged, so a voter stays one.
IoResult<bool> LogStreamReceiver::install_chunk(std::string_view bytes) {
  if (snapshot_->has_identity && !(snapshot_->keeps_store && snapshot_->had_store)) {
    RANGEFS_RETURN_IF_ERROR(storage_.discard_identity());
    snapshot_->has_identity = false;
  }
  return snapshot_->installer->install_chunk(bytes);
}

IoResult<> LogStreamReceiver::end_snapshot(uint64_t primary_used_bytes) {
  if (!snapshot_) return {};
  snapshot_->installer.reset();
  const Snapshot snapshot = *std::exchange(snapshot_, std::nullopt);
  // A file can grow before another shrinks. A second failure shows that the disk is too small,
  // until the data has shrunk by a tenth.
  if (snapshot.lacks_space) {
    needs_full_copy_ =
        !std::exchange(has_lacked_space_, true) || primary_used_bytes < full_copy_bytes_ / 10 * 9;
    if (needs_full_copy_) {
      full_copy_bytes_ = primary_used_bytes == UINT64_MAX ? 0 : primary_used_bytes;
    }
  }
  if (snapshot.is_complete) has_lacked_space_ = false;
  skips_log_ &= needs_full_copy_;
  RANGEFS_RETURN_IF_ERROR(storage_.reopen_store());
  // The installer cannot keep a store that it finds damaged.
  const bool has_lost_store = snapshot.had_store && storage_.get_store() == nullptr;
  return has_lost_store && snapshot.has_identity ? storage_.discard_identity() : IoResult<>{};
}

}  // namespace rangefs
