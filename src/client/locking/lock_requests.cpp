#include "client/locking/lock_requests.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include "client/locking/lock_limit.h"
#include "client/locking/lock_operation.h"
#include "client/locking/lock_undo.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

using nfs::Status;

constexpr size_t kMaxFinishedOwnerCount = 16;

/// An unlock. If it only has to free the owner's stateid, the call completes first; it must then
/// not release a lock that the owner is granted afterwards.
class ReleaseOperation final : public LockOperation {
 public:
  ReleaseOperation(CoreState& core, const OpenReference& open, OwnerId owner,
                   std::optional<LockRange> range, Callback<void> callback)
      : LockOperation(core, open, {owner, range.value_or(LockRange{})}),
        callback_(std::move(callback)),
        frees_owner_(!range),
        forgets_process_(frees_owner_ && callback_) {
    priority = Priority::kUrgent;
  }

  [[nodiscard]] bool is_covered_by(const DelegatedBytes& delegated) const override {
    if (frees_owner_ && file_.owners.contains(lock_.owner)) return false;
    return std::ranges::all_of(
        get_table().list_locks(lock_.owner, lock_.range), [&](const HeldLock& held) {
          return delegated.get_authority(held.range.clip_to(lock_.range)) != Authority::kNone;
        });
  }

  /// Reports success now. The lock stays in the table until the operation runs.
  void complete_early() {
    is_reported_ = true;
    is_split_counted_ = splits_lock(file_, lock_.owner, lock_.range);
    if (is_split_counted_) ++file_.pending_split_count;
    std::exchange(callback_, [](const Result<void>&) {})({});
  }

  void run_locally() override {
    // Other calls may have split locks since this one began.
    if (callback_ && !is_reported_ && !reserve_unlock(core_, file_, lock_.owner, lock_.range)) {
      set_state(State::kDone);
      return fail_call(convert_status(Status::kLockRange));
    }
    if (callback_) get_table().release_lock(lock_.owner, lock_.range);
    finish();
  }

  bool prepare_for_server() override {
    if (holds_locks()) return require_commit();
    if (!frees_owner_ || !file_.owners.contains(lock_.owner)) {
      finish();
      return false;
    }
    complete_once(callback_, {});
    return true;
  }

  void fail_call(const Error& error) override {
    complete_once(callback_, tl::make_unexpected(error));
  }
  [[nodiscard]] bool is_release() const override { return true; }
  [[nodiscard]] bool is_unlocking() const override { return callback_ != nullptr; }

 private:
  [[nodiscard]] bool holds_locks() const {
    return get_table().find_first_lock(lock_.owner, lock_.range).has_value();
  }

  bool encode_operations(CallBuilder& builder) override {
    if (!std::exchange(is_planned_, true)) {
      if (!callback_ && holds_locks()) {
        set_state(State::kDone);
        return false;
      }
      if (callback_) changes_.add_change({lock_.owner, lock_.range, LockAction::kUnlock});
      if (frees_owner_) changes_.add_change({lock_.owner, {}, LockAction::kFreeStateid});
      file_.leased_record.reset();
      get_table().release_lock(lock_.owner, lock_.range);
    }
    if (encode_changes(builder)) return true;
    finish();
    return false;
  }

  void handle_results(Reply& reply) override {
    if (decode_changes(reply)) {
      return changes_.is_complete() ? finish() : core_.session.submit(shared_from_this());
    }
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    const bool is_unlocked = !callback_ || changes_.get_completed_count() > 0;
    if (!is_unlocked) return core_.lose_file(file_, reply.get_status());
    if (is_state_lost(reply.get_status())) file_.owners.at(lock_.owner).stateid.reset();
    finish();
  }

  void finish() {
    if (std::exchange(is_split_counted_, false)) --file_.pending_split_count;
    if (forgets_process_) file_.locks.take_contents().process_ids.erase(lock_.owner);
    set_state(State::kDone);
    complete_once(callback_, {});
  }

  Callback<void> callback_;
  bool frees_owner_;
  bool forgets_process_;
  bool is_planned_ = false;
  bool is_reported_ = false;  // By `complete_early`, so it can no longer fail.
  bool is_split_counted_ = false;
};

class TestOperation final : public LockOperation {
 public:
  TestOperation(CoreState& core, const OpenReference& open, const HeldLock& lock,
                Callback<std::optional<ConflictingLock>> callback)
      : LockOperation(core, open, lock), callback_(std::move(callback)) {}

  void run_locally() override {
    if (!core_.session.is_lease_valid()) return;
    const std::optional<HeldLock> conflict = get_table().find_conflict(lock_);
    if (!conflict) return finish(std::nullopt);
    finish(describe_conflict({conflict->range.first, conflict->range.get_length()},
                             conflict->kind == LockKind::kShared, true,
                             get_owner_name(core_, file_, conflict->owner)));
  }

  bool prepare_for_server() override { return true; }
  void fail_call(const Error& error) override {
    complete_once(callback_, tl::make_unexpected(error));
  }

 private:
  static ConflictingLock describe_conflict(Range range, bool is_shared, bool is_same_client,
                                           std::string_view owner_name) {
    return {range, is_shared ? LockType::kShared : LockType::kExclusive, is_same_client,
            parse_process_id(owner_name), std::string{owner_name}};
  }

  bool encode_operations(CallBuilder& builder) override {
    ++core_.statistics.lock_message_count;
    builder.add_operations(nfs::LockTArgs{
        .type = lock_.kind == LockKind::kShared ? nfs::LockType::kRead : nfs::LockType::kWrite,
        .offset = lock_.range.first,
        .length = lock_.range.get_length(),
        .owner = {core_.session.get_client_id(), file_.owners.at(lock_.owner).name}});
    return true;
  }

  void handle_results(Reply& reply) override {
    if (reply.take_result()) return finish(std::nullopt);
    const Status status = reply.get_status();
    if (is_transient(status)) {
      if (core_.final_error) return finish(tl::make_unexpected(*core_.final_error));
      return core_.session.retry_later(shared_from_this());
    }
    nfs::LockDenied denied;
    if (status != Status::kDenied || !reply.get_reader()(denied)) {
      return finish(tl::make_unexpected(convert_status(status)));
    }
    finish(describe_conflict(
        // NFS-Ganesha reports a lock to the end of the file with length 0.
        {denied.offset, denied.length == 0 ? kToEndOfFile : denied.length},
        denied.type == nfs::LockType::kRead || denied.type == nfs::LockType::kBlockingRead,
        denied.owner.client_id == core_.session.get_client_id(), denied.owner.name));
  }

  void finish(Result<std::optional<ConflictingLock>> result) {
    set_state(State::kDone);
    complete_once(callback_, std::move(result));
  }

  Callback<std::optional<ConflictingLock>> callback_;
};

/// Delays a success until the server has told whether the locks of `file` were revoked.
Callback<void> verify_release(CoreState& core, const FileReference& file, Callback<void> callback) {
  return [&core, file, callback = std::move(callback)](const Result<void>& result) mutable {
    if (!result) return callback(result);
    core.session.call_when_lease_valid(
        [file, callback = std::move(callback), pin = FilePin{core, file}]() mutable {
          pin.release();
          if (file->final_error) return callback(tl::make_unexpected(*file->final_error));
          callback({});
        });
  };
}

}  // namespace

Result<LockRange> convert_range(Range range) {
  if (const auto converted = LockRange::from_length(range.offset, range.length)) return *converted;
  return tl::make_unexpected(
      make_errno_error(EINVAL, fmt::format("lock range offset={} length={} is empty or overflows",
                                           range.offset, range.length)));
}

Result<HeldLock> convert_lock_request(const OpenInstance& open, const LockRequest& request) {
  return convert_range(request.range).map([&](LockRange range) {
    return HeldLock{open.resolve_owner(request.owner), range,
                    request.type == LockType::kShared ? LockKind::kShared : LockKind::kExclusive};
  });
}

void free_finished_owners(CoreState& core, const OpenReference& open,
                          std::optional<LockOwner> returning_owner) {
  FileState& file = *open->file;
  for (const OwnerId owner : std::exchange(file.finished_owners, {})) {
    auto& process_ids = file.locks.take_contents().process_ids;
    const auto entry = process_ids.find(owner);
    // The name at the server includes the process ID.
    if (returning_owner && owner == open->resolve_owner(*returning_owner) &&
        returning_owner->process_id == (entry == process_ids.end() ? 0 : entry->second)) {
      continue;
    }
    process_ids.erase(owner);
    enqueue_operation(core, file,
                      std::make_shared<ReleaseOperation>(core, open, owner, std::nullopt, nullptr));
  }
}

void free_idle_owners(CoreState& core) {
  if (2 * core.transferred_owner_count <= core.session.get_max_lock_count()) return;
  core.transferred_owner_count = 0;
  for (const FileReference& file : core.list_files()) {
    absl::flat_hash_set<OwnerId> busy_owners;
    for (const auto& operation : list_operations(*file)) {
      busy_owners.insert(operation->get_lock().owner);
    }
    const auto open = std::make_shared<OpenInstance>();
    open->file = file;
    open->credentials = file->credentials;
    for (const auto& [owner, state] : file->owners) {
      if (!state.stateid || busy_owners.contains(owner) ||
          file->locks.take_contents().table.has_locks(owner)) {
        continue;
      }
      enqueue_operation(
          core, *file,
          std::make_shared<ReleaseOperation>(core, open, owner, std::nullopt, nullptr));
    }
  }
}

void release_locks(CoreState& core, const OpenReference& open, OwnerId owner,
                   std::optional<LockRange> range, Callback<void> callback,
                   const LockOperation* predecessor) {
  if (open->file->final_error) return callback(tl::make_unexpected(*open->file->final_error));
  FileState& file = *open->file;
  const auto held =
      file.locks.take_contents().table.find_first_lock(owner, range.value_or(LockRange{}));
  if (held) core.last_release_time = file.last_release_time = core.now;
  if (!range && has_unverified_release(file)) {
    callback = verify_release(core, open->file, std::move(callback));
  }
  if (!range && !held && !file.has_lock_operations() && file.owners.contains(owner)) {
    if (std::ranges::count(file.finished_owners, owner) == 0) file.finished_owners.push_back(owner);
    if (file.finished_owners.size() > kMaxFinishedOwnerCount) free_finished_owners(core, open);
    core.schedule_advance(file);
    return callback({});
  }
  if (range && !reserve_unlock(core, file, owner, *range)) {
    core.schedule_advance(file);
    return callback(tl::make_unexpected(convert_status(Status::kLockRange)));
  }
  const auto operation =
      std::make_shared<ReleaseOperation>(core, open, owner, range, std::move(callback));
  if (predecessor == nullptr) LockUndo::record_call(file, owner, range.value_or(LockRange{}));
  enqueue_operation(core, file, operation, predecessor);
  // The guarded change waits for this lease, and a local unlock needs no server.
  if (operation->is_held_back() && !core.session.is_lease_valid() &&
      operation->is_covered_by(file.locks.get_delegated_bytes())) {
    operation->complete_early();
  }
}

void LockUndo::restore_locks(CoreState& core, const OpenReference& open,
                             std::function<void()> on_done) {
  if (const auto end_exemption = std::exchange(end_exemption_, nullptr)) end_exemption();
  repeat_restore_ = [this, &core, open] { restore_locks(core, open, [] {}); };
  defer_to_later_calls();
  const std::vector<LockRange> unlocks = subtract_later_calls(unlocked_ranges_);
  const std::vector<LockRange> downgrades = subtract_later_calls(upgraded_ranges_);
  const auto pending_count = std::make_shared<size_t>(unlocks.size() + downgrades.size() + 1);
  const auto finish_step = [pending_count,
                            on_done = std::move(on_done)](const auto&... /*result*/) {
    if (--*pending_count == 0) on_done();
  };
  is_restoring_ = true;
  for (const LockRange range : downgrades) {
    const LockRequest request{{range.first, range.get_length()},
                              LockType::kShared,
                              {static_cast<uint64_t>(lock_.owner)},
                              kNoWait};
    acquire_lock(core, RequestId{}, open, request, finish_step);
  }
  for (const LockRange range : unlocks) release_locks(core, open, lock_.owner, range, finish_step);
  is_restoring_ = false;
  finish_step();
}

void test_lock(CoreState& core, const OpenReference& open, const LockRequest& request,
               Callback<std::optional<ConflictingLock>> callback) {
  const Result<HeldLock> lock =
      check_open(core, *open).and_then([&] { return convert_lock_request(*open, request); });
  if (!lock) return callback(tl::make_unexpected(lock.error()));
  enqueue_operation(core, *open->file,
                    std::make_shared<TestOperation>(core, open, *lock, std::move(callback)));
}

}  // namespace rangefs::client
