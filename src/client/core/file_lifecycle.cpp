#include "client/core/file_lifecycle.h"

#include <set>

#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/lock_changes.h"
#include "client/delegation/range_delegation.h"
#include "client/delegation/upgrade.h"
#include "client/fencing/write_fence.h"
#include "client/locking/lock_operation.h"
#include "client/locking/lock_requests.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

class CloseRequest : public Request {
 public:
  CloseRequest(CoreState& core, FileReference file, Callback<void> callback)
      : core_(core), file_(std::move(file)), callback_(std::move(callback)) {
    credentials = file_->credentials;
    priority = Priority::kUrgent;
    // RFC 8881 section 18.2.3: a server may refuse to close an open that has locks.
    const LockTable& table = file_->locks.take_contents().table;
    for (const auto& [owner, state] : file_->owners) {
      if (table.has_locks(owner) || !state.busy_ranges.empty()) {
        unlocks_.add_change({owner, {}, LockAction::kUnlock});
      }
    }
  }

  bool encode(CallBuilder& builder) override {
    if (!file_->has_open_in(core_.session.get_epoch())) {
      finish({});
      return false;
    }
    builder.add_operations(nfs::PutFhArgs{file_->handle});
    is_close_encoded_ = unlocks_.encode(core_, *file_, builder);
    if (is_close_encoded_) builder.add_operations(nfs::CloseArgs{.stateid = file_->open_stateid});
    is_return_encoded_ = unlocks_.is_complete() && file_->delegation.is_held();
    if (is_return_encoded_)
      builder.add_operations(nfs::DelegReturnArgs{file_->delegation.get_stateid()});
    return true;
  }

  void handle_reply(Reply& reply) override {
    nfs::Stateid closed_stateid;
    if (reply.skip_results(1) && !unlocks_.decode(*file_, reply)) {
      if (!is_transient(reply.get_status())) unlocks_.skip_change();
      return core_.session.retry_later(shared_from_this());
    }
    if (!is_close_encoded_ && reply.get_status() == nfs::Status::kOk) {
      return core_.session.submit(shared_from_this());
    }
    const bool is_closed = reply.take_result(closed_stateid);
    if (!is_closed && is_transient(reply.get_status())) {
      return core_.session.retry_later(shared_from_this());
    }
    if (file_->delegation.is_held() && !(is_return_encoded_ && reply.take_result())) {
      return_delegation(core_, file_->handle, file_->delegation.get_stateid(), credentials);
    }
    // Any other error means that the server no longer has the open.
    finish({});
  }

  void handle_failure(const Error& error) override { finish(tl::make_unexpected(error)); }

 private:
  void finish(Result<void> result) { complete_once(callback_, std::move(result)); }

  CoreState& core_;
  FileReference file_;
  Callback<void> callback_;
  LockChangeList unlocks_;
  bool is_close_encoded_ = false;
  bool is_return_encoded_ = false;
};

/// Not at once, so that a program that reads one file after another reuses the memory.
void schedule_memory_release(CoreState& core) {
  constexpr Duration kDelay = std::chrono::seconds{2};
  SharedState& shared = *core.shared;
  if (!shared.block_pool.has_spare_memory() ||
      std::exchange(shared.is_memory_release_scheduled, true))
    return;
  core.timers.add_timer(core.now + kDelay, [&shared] {
    shared.is_memory_release_scheduled = false;
    shared.block_pool.release_memory();
  });
}

void complete_closes(FileState& file, const Result<void>& result) {
  for (const auto& callback : std::exchange(file.close_callbacks, {})) callback(result);
}

bool is_unused(const FileState& file) {
  return file.open_count == 0 && file.pending_request_count == 0 && !file.delegation.is_busy() &&
         !file.has_lock_operations();
}

/// True if closing `file` lets others take a lock that may guard a pending or unstable write.
bool must_commit_for_close(CoreState& core, FileState& file) {
  if (file.has_committed_for_close) return false;
  const bool has_had_locks = file.locks.get_local_grant_count() > 0 || file.has_had_server_locks;
  return (has_had_locks && has_unstable_writes(core)) ||
         get_write_fence(core).has_guarded_mutation({&core, file.shared_from_this()});
}

/// Adds `increment` to the counts of readers and writers that `open` is part of.
void count_open(FileState& file, const OpenInstance& open, int increment) {
  auto opener = std::ranges::find_if(file.openers, [&](const FileState::Opener& other) {
    return other.credentials == open.credentials ||
           (other.credentials && open.credentials &&
            other.credentials->body == open.credentials->body);
  });
  if (opener == file.openers.end()) opener = file.openers.insert(opener, {open.credentials});
  if ((open.share_access & nfs::kShareRead) != 0) {
    file.reader_count += increment;
    opener->reader_count += increment;
  }
  if ((open.share_access & nfs::kShareWrite) != 0) {
    file.writer_count += increment;
    opener->writer_count += increment;
  }
  if (open.share_access == nfs::kShareRead) opener->read_only_count += increment;
  if (opener->reader_count + opener->writer_count == 0) file.openers.erase(opener);
}

/// Counts a close. Returns true if it is one of many, and need not wait for the server.
bool extend_close_run(CoreState& core) {
  constexpr size_t kMinRunLength = 3;
  // A program that never blocks keeps its core for the whole run, ahead of the host's other
  // clients.
  constexpr size_t kSynchronousPeriod = 16;
  constexpr Duration kMaxGap = std::chrono::milliseconds{200};
  CoreState::CloseRun& run = core.close_run;
  const bool is_same_run =
      core.files.size() == run.remaining_file_count && core.now - run.last_time < kMaxGap;
  run = {is_same_run ? run.length + 1 : 1, core.files.size() - 1, core.now};
  return run.length >= kMinRunLength && run.length % kSynchronousPeriod != 0;
}

/// Whether no other client's lock or write can wait for the CLOSE of `file`.
bool may_defer_close(const CoreState& core, FileState& file) {
  return core.session.has_extensions() && !core.final_error && !file.locks.has_locks() &&
         !file.delegation.is_held() && file.delegation.get_unconfirmed_handoff() == nullptr &&
         !file.locks.get_delegated_bytes().has_ranges() && file.ranges.recalled.empty();
}

void close_unused_file(CoreState& core, FileState& file) {
  if (must_commit_for_close(core, file)) {
    file.has_committed_for_close = true;
    const FileReference reference = file.shared_from_this();
    return get_write_fence(core).call_after_guarded_mutations(
        {&core, reference}, [&core, pin = FilePin{core, reference}] {
          call_when_writes_stable(core, [pin = pin]() mutable { pin.release(); });
        });
  }
  if (!file.uncommitted.is_clean()) return start_commit(core, file);

  auto callbacks = std::exchange(file.close_callbacks, {});
  const bool is_deferred = extend_close_run(core) && may_defer_close(core, file);
  retire_file(core, file, {.code = ErrorCode::kBadFile, .detail = "the file is closed"});
  if (is_deferred) {
    core.close_batcher.submit(
        std::make_shared<CloseRequest>(core, file.shared_from_this(), nullptr));
    for (const auto& callback : callbacks) callback({});
    return;
  }
  close_at_server(core, file.shared_from_this(),
                  [callbacks = std::move(callbacks)](const Result<void>& result) {
                    for (const auto& callback : callbacks) callback(result);
                  });
}

std::vector<uint64_t> list_lock_owners(FileState& file) {
  std::set<uint64_t> owner_ids;
  for (const HeldLock& lock : file.locks.take_contents().table.list_locks()) {
    owner_ids.insert(static_cast<uint64_t>(lock.owner));
  }
  return {owner_ids.begin(), owner_ids.end()};
}

void end_lost_file(CoreState& core, FileState& file, nfs::Status status) {
  if (file.final_error) return;
  const FileReference reference = file.shared_from_this();
  const size_t lock_count = file.locks.take_contents().table.get_lock_count();
  file.holds_fence =
      !core.options.serves_other_processes && (lock_count > 0 || !file.uncommitted.extents.empty());
  if (file.holds_fence) get_write_fence(core).add_holders(file.open_count);
  file.is_lost = true;
  core.statistics.lost_lock_count += lock_count;
  core.effects.report_event({.type = EventType::kLocksLost,
                             .file = {file.handle, core.options.group_index},
                             .lock_count = lock_count,
                             .owner_ids = list_lock_owners(file)});
  retire_file(core, file,
              {.code = ErrorCode::kLockLost, .nfs_status = static_cast<uint32_t>(status)});
  close_at_server(core, reference, nullptr);
}

/// `losing_core` has lost a lock or a write.
void fence_client(CoreState& losing_core, nfs::Status status) {
  // First, so that no core sends a CLOSE before another one has been fenced.
  get_write_fence(losing_core).record_loss();
  for (CoreState* core : losing_core.shared->cores) {
    core->execute(losing_core.now, [&](CoreState& fenced) {
      for (const FileReference& file : fenced.list_files()) end_lost_file(fenced, *file, status);
    });
  }
}

}  // namespace

void advance_file(CoreState& core, FileState& file) {
  if (file.final_error) return;
  free_idle_owners(core);
  advance_delegation(core, file);
  if (!is_unused(file)) advance_ranges(core, file);
  advance_lock_operations(core, file);
  advance_upgrade(core, file);
  if (file.final_error) return;
  publish_delegation(file);
  if (is_unused(file)) return close_unused_file(core, file);
  std::erase_if(file.lock_undos, [](const auto& undo) { return undo.expired(); });
  if ((file.delegation.is_usable() || file.locks.get_delegated_bytes().has_ranges()) &&
      !file.has_lock_operations() && file.finished_owners.empty() && file.lock_undos.empty() &&
      !core.final_error && !has_foreign_unstable_writes(core)) {
    file.locks.enable_fast_path();
  }
}

void add_open(CoreState& core, const OpenReference& open, bool is_new_file) {
  FileState& file = *open->file;
  count_open(file, *open, 1);
  if (file.open_count++ > 0 || is_new_file) return;
  // The state lives on for this open, so no CLOSE will end the locks of the closed Files.
  const std::vector<uint64_t> owner_ids = list_lock_owners(file);
  const auto finish_step =
      [open, pending_count = std::make_shared<size_t>(owner_ids.size() + 1),
       callbacks = std::exchange(file.close_callbacks, {})](const Result<void>& /*result*/) {
        if (--*pending_count > 0) return;
        for (const auto& callback : callbacks) callback(get_commit_result(*open->file));
      };
  for (const uint64_t owner_id : owner_ids) {
    release_locks(core, open, OwnerId{owner_id}, std::nullopt, finish_step);
  }
  finish_step({});
}

void close_open(CoreState& core, const OpenReference& open, Callback<void> callback) {
  FileState& file = *open->file;
  const Result<void> usable = check_open(core, *open);
  if (open->is_closed.exchange(true)) return callback(usable);
  if (file.holds_fence && !core.final_error) get_write_fence(core).remove_holder();
  if (!usable) return callback(usable);
  --file.open_count;
  count_open(file, *open, -1);
  if (file.locks.has_locks()) {
    core.last_release_time = core.now;
    if (file.open_count == 0) file.last_release_time = core.now;
  }
  cancel_lock_waits(core, file, open.get(), {.code = ErrorCode::kCancelled});
  core.schedule_advance(file);
  file.has_committed_for_close = false;
  if (is_unused(file) && file.uncommitted.is_clean() && !has_unverified_release(file) &&
      !must_commit_for_close(core, file)) {
    file.close_callbacks.push_back(std::move(callback));
    return close_unused_file(core, file);
  }
  auto finish = [open, callback = std::move(callback), pin = FilePin{core, open->file}]() mutable {
    const Result<void> result = get_commit_result(*open->file);
    pin.release();
    if (!result || open->file->open_count > 0) return callback(result);
    open->file->close_callbacks.push_back(std::move(callback));
  };
  // The release waits for the writes under the locks, so the commit follows it. It fails only if
  // the file is retired.
  release_locks(core, open, open->private_owner, std::nullopt,
                [&core, open, finish = std::move(finish)](const Result<void>& /*result*/) mutable {
                  if (open->file->final_error) return finish();
                  call_when_file_stable(core, *open->file, std::move(finish));
                });
}

void close_at_server(CoreState& core, const FileReference& file, Callback<void> callback) {
  core.session.submit(std::make_shared<CloseRequest>(core, file, std::move(callback)));
}

void retire_file(CoreState& core, FileState& file, const Error& error) {
  if (file.final_error) return;
  const FileReference reference = file.shared_from_this();
  file.final_error = error;
  if (!file.uncommitted.extents.empty()) file.is_lost = true;
  suspend_authority(file);
  file.cache.clear();
  schedule_memory_release(core);
  file.final_deadline = std::min(core.now, file.lease.get_deadline());
  core.statistics.local_lock_count += file.locks.get_local_grant_count();
  core.statistics.cached_read_count += file.locks.get_cached_read_count();
  core.files.erase(file.handle);
  core.set_location_hash(file, std::nullopt);
  get_write_fence(core).abandon_mutations(file);
  fail_lock_operations(file, error);
  discard_uncommitted_writes(core, file);
  complete_closes(file, tl::make_unexpected(error));
}

bool has_locks_or_writes(const CoreState& core, FileState& file) {
  // With call records, the client knows whether each unanswered write took effect.
  return file.locks.take_contents().table.get_lock_count() > 0 ||
         core.last_release_time >= core.session.get_lease().get_deadline() ||
         !file.uncommitted.extents.empty() ||
         (file.uncommitted.write_in_flight_count > 0 && !core.session.has_extensions());
}

void lose_file(CoreState& core, FileState& file, nfs::Status status) {
  if (file.final_error) return;
  const bool must_fence = has_locks_or_writes(core, file);
  end_lost_file(core, file, status);
  if (must_fence) fence_client(core, status);
}

}  // namespace rangefs::client
