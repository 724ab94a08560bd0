#include "client/data/uncommitted_writes.h"

#include "client/session/errors.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using Extent = UncommittedWrites::Extent;

constexpr Duration kCommitDelay = 1s;
constexpr size_t kCommitThresholdBytes = size_t{16} << 20;
constexpr size_t kMaxUncommittedBytes = size_t{128} << 20;
/// A server whose verifier keeps changing without a restart cannot store the data.
constexpr int kMaxMismatchCount = 3;

size_t get_memory_size(const Extent& extent) { return sizeof(Extent) + extent.data.size(); }

void add_extent(CoreState& core, UncommittedWrites& state, Extent extent) {
  state.byte_count += get_memory_size(extent);
  core.shared->uncommitted_byte_count += get_memory_size(extent);
  const uint64_t end = extent.offset + extent.data.size();
  state.extents.emplace(end, std::move(extent));
}

void release_memory(CoreState& core, UncommittedWrites& state, const Extent& extent) {
  state.byte_count -= get_memory_size(extent);
  core.shared->uncommitted_byte_count -= get_memory_size(extent);
}

void erase_range(CoreState& core, UncommittedWrites& state, uint64_t offset, uint64_t end) {
  for (auto entry = state.extents.upper_bound(offset);
       entry != state.extents.end() && entry->second.offset < end;
       entry = state.extents.upper_bound(offset)) {
    const uint64_t old_end = entry->first;
    const Extent old = std::move(entry->second);
    state.extents.erase(entry);
    release_memory(core, state, old);
    if (old.offset < offset) {
      add_extent(core, state, {old.offset, old.data.substr(0, offset - old.offset), old.serial});
    }
    if (old_end > end)
      add_extent(core, state, {end, old.data.substr(end - old.offset), old.serial});
  }
}

void record_verifier(UncommittedWrites& state, const nfs::Verifier& verifier) {
  if (state.verifier && state.verifier != verifier) state.has_verifier_changed = true;
  state.verifier = verifier;
}

void update_unstable_files(CoreState& core, FileState& file) {
  const UncommittedWrites& state = file.uncommitted;
  if (state.is_clean() && state.unstable_ranges.empty()) {
    core.unstable_files.erase(file.serial);
  } else {
    core.unstable_files.try_emplace(file.serial, &file);
  }
}

void erase_committed_extents(CoreState& core, UncommittedWrites& state, uint64_t last_serial) {
  absl::erase_if(state.extents, [&](const auto& entry) {
    if (entry.second.serial > last_serial) return false;
    release_memory(core, state, entry.second);
    return true;
  });
}

void start_resend(CoreState& core, UncommittedWrites& state) {
  if (!state.resend_offset) ++core.resending_file_count;
  state.resend_offset = 0;
  state.verifier.reset();
  state.has_verifier_changed = false;
}

void schedule_commit(CoreState& core, FileState& file) {
  UncommittedWrites& state = file.uncommitted;
  if (!state.waiters.empty() || state.byte_count >= kCommitThresholdBytes) {
    return start_commit(core, file);
  }
  if (state.extents.empty() || state.commit_timer != TimerQueue::Key{}) return;
  state.commit_timer =
      core.timers.add_timer(core.now + kCommitDelay, [&core, reference = file.shared_from_this()] {
        reference->uncommitted.commit_timer = {};
        start_commit(core, *reference);
      });
}

/// Forgets the writes up to `last_serial`, and wakes whatever waited for them.
void finish_commit(CoreState& core, FileState& file, uint64_t last_serial) {
  UncommittedWrites& state = file.uncommitted;
  erase_committed_extents(core, state, last_serial);
  state.is_commit_pending = false;
  state.waiting_resend.reset();
  update_unstable_files(core, file);
  core.timers.cancel_timer(state.commit_timer);
  if (std::exchange(state.resend_offset, std::nullopt)) {
    --core.resending_file_count;
    submit_deferred_requests(core);
  }
  for (auto& waiter : std::exchange(state.waiters, {})) {
    if (waiter.last_serial <= last_serial || state.extents.empty()) {
      waiter.action();
    } else {
      state.waiters.push_back(std::move(waiter));
    }
  }
  schedule_commit(core, file);
  core.schedule_advance(file);
}

/// Resends the extents if that is due, then commits and compares verifiers (RFC 8881 section
/// 18.3.4).
class CommitRequest final : public Request {
 public:
  CommitRequest(CoreState& core, FileState& file)
      : core_(core), file_(file.shared_from_this()), state_(file.uncommitted) {
    credentials = file.credentials;
    priority = Priority::kStorage;
  }

  bool encode(CallBuilder& builder) override {
    if (file_->final_error) return false;
    if (state_.resend_offset && state_.write_in_flight_count > 0) {
      // A resent extent must not overtake a newer write.
      state_.waiting_resend = shared_from_this();
      return false;
    }
    builder.add_operations(nfs::PutFhArgs{file_->handle});
    const auto next = state_.resend_offset ? state_.extents.upper_bound(*state_.resend_offset)
                                           : state_.extents.end();
    if (next == state_.extents.end()) {
      resent_size_ = 0;
      covered_serial_ = state_.last_serial;
      builder.add_operations(nfs::CommitArgs{});
      return true;
    }
    const Extent& extent = next->second;
    resent_offset_ = std::max(extent.offset, *state_.resend_offset);
    const auto data = std::string_view{extent.data}.substr(resent_offset_ - extent.offset,
                                                           core_.session.get_max_io_size());
    resent_size_ = data.size();
    builder.add_exempt_operation(
        Exemption::kResend,
        nfs::WriteArgs{file_->open_stateid, resent_offset_, nfs::Stability::kUnstable, data});
    return true;
  }

  void handle_reply(Reply& reply) override {
    if (file_->final_error) return;
    nfs::WriteResult result;
    reply.skip_results(1);
    if (!(resent_size_ > 0 ? reply.take_result(result) : reply.take_result(result.verifier))) {
      if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
      return handle_failure(handle_file_status(core_, *file_, reply.get_status()));
    }
    record_verifier(state_, result.verifier);
    if (resent_size_ > 0) {
      if (result.count == 0 || result.count > resent_size_)
        return handle_failure(make_errno_error(EIO));
      state_.resend_offset = resent_offset_ + result.count;
    } else if (state_.has_verifier_changed) {
      if (++mismatch_count_ > kMaxMismatchCount) return handle_failure(make_errno_error(EIO));
      start_resend(core_, state_);
    } else {
      return finish_commit(core_, *file_, covered_serial_);
    }
    core_.session.submit(shared_from_this());
  }

  void handle_failure(const Error& error) override { handle_lost_writes(core_, *file_, error); }

 private:
  CoreState& core_;
  FileReference file_;
  UncommittedWrites& state_;
  uint64_t covered_serial_ = 0;
  uint64_t resent_offset_ = 0;
  size_t resent_size_ = 0;  // 0 if the call in flight is COMMIT.
  int mismatch_count_ = 0;
};

}  // namespace

bool defer_overlapping_write(FileState& file, LockRange range, Request& request) {
  UncommittedWrites& state = file.uncommitted;
  const auto overlaps_range = [range](LockRange other) { return other.overlaps(range); };
  if (state.deferred_writes.empty() &&
      std::ranges::none_of(state.unstable_ranges, overlaps_range)) {
    return false;
  }
  state.deferred_writes.push_back(request.shared_from_this());
  return true;
}

Stability begin_write_attempt(CoreState& core, FileState& file, LockRange range,
                              Stability requested) {
  UncommittedWrites& state = file.uncommitted;
  ++state.write_in_flight_count;
  // A lock in another replica group may guard this write. If its release had to wait for a commit,
  // an outage of this group would stall the users of that one.
  const bool may_have_remote_guard = std::ranges::any_of(
      core.shared->cores,
      [&](const CoreState* other) { return other != &core && other->has_open_files(); });
  // The reply to an earlier stable write would come last, and discard this write's extent.
  const bool may_overtake = state.stable_span && state.stable_span->overlaps(range);
  if (requested == Stability::kStable || may_have_remote_guard || may_overtake ||
      file.delegation.is_recalled() ||
      !file.locks.get_delegated_bytes().may_grant(range, LockKind::kExclusive) ||
      !state.drain_waiters.empty() || state.overriding_change_count > 0 ||
      core.shared->uncommitted_byte_count >= kMaxUncommittedBytes) {
    const LockRange span = state.stable_span.value_or(range);
    state.stable_span = {std::min(span.first, range.first), std::max(span.last, range.last)};
    return Stability::kStable;
  }
  state.unstable_ranges.push_back(range);
  update_unstable_files(core, file);
  return Stability::kUnstable;
}

void end_write_attempt(CoreState& core, FileState& file, LockRange range, Stability stability) {
  UncommittedWrites& state = file.uncommitted;
  if (--state.write_in_flight_count == 0 && state.waiting_resend) {
    core.session.submit(std::exchange(state.waiting_resend, nullptr));
  }
  if (stability == Stability::kUnstable) {
    state.unstable_ranges.erase(std::ranges::find(state.unstable_ranges, range));
    for (auto& request : std::exchange(state.deferred_writes, {}))
      core.session.submit(std::move(request));
  }
  const bool is_drained = stability == Stability::kUnstable && state.unstable_ranges.empty();
  if (state.write_in_flight_count == state.unstable_ranges.size()) state.stable_span.reset();
  update_unstable_files(core, file);
  if (!is_drained) return;
  for (auto& action : std::exchange(state.drain_waiters, {})) {
    call_when_committed(core, file, std::move(action));
  }
}

void encode_write_version(const CoreState& core, Stability stability, CallBuilder& builder) {
  using nfs::Attr;
  if (stability == Stability::kUnstable && core.session.has_extensions()) {
    builder.add_operations(
        nfs::GetAttrArgs{{Attr::kChange, Attr::kTimeMetadata, Attr::kTimeModify}});
  }
}

void record_write(CoreState& core, FileState& file, uint64_t offset, std::string_view data,
                  const nfs::WriteResult& result, Reply remaining_results) {
  UncommittedWrites& state = file.uncommitted;
  if (state.is_clean()) {
    state.version = {};
    state.is_version_known = true;
    state.verifier.reset();
    state.has_verifier_changed = false;
  }
  // Only the newest bytes are kept: a resend that stops halfway must not roll a write back.
  erase_range(core, state, offset, offset + data.size());
  if (result.committed != nfs::Stability::kUnstable) return;
  if (data.empty()) return;  // Its extent would take the key of the next one that ends at `offset`.
  record_verifier(state, result.verifier);
  nfs::Attributes attributes;
  if (!core.session.has_extensions() || !remaining_results.take_result(attributes)) {
    state.is_version_known = false;
  } else if (attributes.change > state.version.change) {
    state.version = {attributes.change, attributes.time_modify, attributes.time_metadata};
  }
  add_extent(core, state, {offset, std::string{data}, ++state.last_serial});
  schedule_commit(core, file);
}

void confirm_writes(CoreState& core, FileState& file, uint64_t last_serial) {
  if (file.uncommitted.extents.empty()) return;
  erase_committed_extents(core, file.uncommitted, last_serial);
  update_unstable_files(core, file);
  core.schedule_advance(file);
}

void erase_writes(CoreState& core, FileState& file, Range range) {
  erase_range(core, file.uncommitted, range.offset, range.offset + range.length);
}

void start_commit(CoreState& core, FileState& file) {
  UncommittedWrites& state = file.uncommitted;
  if (state.extents.empty() || std::exchange(state.is_commit_pending, true)) return;
  core.session.submit(std::make_shared<CommitRequest>(core, file));
}

void call_when_committed(CoreState& core, FileState& file, std::function<void()> action) {
  UncommittedWrites& state = file.uncommitted;
  if (state.is_clean()) return action();
  state.waiters.push_back({state.last_serial, std::move(action)});
  start_commit(core, file);
}

void call_when_file_stable(CoreState& core, FileState& file, std::function<void()> action) {
  if (file.uncommitted.unstable_ranges.empty()) {
    return call_when_committed(core, file, std::move(action));
  }
  file.uncommitted.drain_waiters.push_back(std::move(action));
}

void call_when_writes_stable(CoreState& core, std::function<void()> action) {
  if (!has_unstable_writes(core)) return action();
  std::vector<FileReference> files;
  for (const auto& [serial, file] : core.unstable_files) files.push_back(file->shared_from_this());
  struct Barrier {
    size_t pending_count;
    std::function<void()> action;
  };
  const auto barrier = std::make_shared<Barrier>(Barrier{files.size(), std::move(action)});
  const auto count_file = [barrier] {
    if (--barrier->pending_count == 0) barrier->action();
  };
  for (const FileReference& file : files) call_when_file_stable(core, *file, count_file);
}

bool has_foreign_unstable_writes(const CoreState& core) {
  return std::ranges::any_of(core.shared->cores, [&](const CoreState* other) {
    return other != &core && has_unstable_writes(*other);
  });
}

void commit_foreign_writes(CoreState& core, const FileReference& file) {
  for (CoreState* other : core.shared->cores) {
    if (other == &core || !has_unstable_writes(*other)) continue;
    other->execute(core.now, [&](CoreState& writer) {
      call_when_writes_stable(writer, [&core, &writer, file] {
        core.execute(writer.now, [&](CoreState&) { core.schedule_advance(*file); });
      });
    });
  }
}

Result<void> get_commit_result(const FileState& file) {
  if (file.final_error) return tl::make_unexpected(*file.final_error);
  return {};
}

void resend_uncommitted_writes(CoreState& core, FileState& file) {
  if (file.uncommitted.is_clean()) return;
  start_resend(core, file.uncommitted);
  start_commit(core, file);
}

bool defer_during_recovery(CoreState& core, const FileState* file, Request& request) {
  const bool awaits_reopen =
      file != nullptr && file->reopen_count > 0 &&
      !(request.is_idempotent && file->has_open_in(core.session.get_epoch()));
  const bool is_recovering = file != nullptr ? file->uncommitted.resend_offset || awaits_reopen
                                             : core.resending_file_count > 0;
  if (!is_recovering) return false;
  core.blocked_requests.push_back(request.shared_from_this());
  return true;
}

void submit_deferred_requests(CoreState& core) {
  for (auto& request : std::exchange(core.blocked_requests, {}))
    core.session.submit(std::move(request));
}

void discard_uncommitted_writes(CoreState& core, FileState& file) {
  if (!file.uncommitted.is_clean()) finish_commit(core, file, file.uncommitted.last_serial);
}

void handle_lost_writes(CoreState& core, FileState& file, const Error& error) {
  if (file.uncommitted.extents.empty()) return discard_uncommitted_writes(core, file);
  core.lose_file(file, static_cast<nfs::Status>(error.nfs_status));
}

}  // namespace rangefs::client
