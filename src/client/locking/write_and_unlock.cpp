#include "client/locking/write_and_unlock.h"

#include "client/data/transfer.h"
#include "client/data/write_requests.h"
#include "client/fencing/mutation.h"
#include "client/locking/lock_operation.h"
#include "client/locking/lock_requests.h"
#include "client/locking/lock_undo.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

bool may_combine(const CoreState& core, const FileState& file, LockRange range, size_t size) {
  return core.session.has_extensions() && size > 0 && size <= range.get_length() &&
         size <= core.session.get_max_io_size() && !file.delegation.is_held() &&
         !file.locks.get_delegated_bytes().overlaps(range);
}

/// The server executes the LOCKU only once the write and its call record are durable. So after a
/// restart the record tells which is the case: the write is done and the lock must not be
/// reclaimed, or nothing has happened and it must.
class WriteUnlockOperation final : public LockOperation {
 public:
  WriteUnlockOperation(CoreState& core, const MutationToken& token, const OpenReference& open,
                       const HeldLock& lock, std::span<const std::byte> data, Stability stability,
                       Callback<void> callback)
      : LockOperation(core, open, lock),
        token_(token),
        data_(data),
        stability_(stability),
        callback_(std::move(callback)) {
    priority = Priority::kStorage;
    is_recorded = true;
    max_guarded_serial_ = token.get_serial() - 1;
  }

  /// Call it once the operation is queued.
  void start_write() {
    pin_ = FilePin{core_, open_->file};
    if (!may_combine(core_, file_, lock_.range, data_.size())) write_separately();
  }

  [[nodiscard]] bool is_covered_by(const DelegatedBytes& /*delegated*/) const override {
    return false;
  }
  void run_locally() override { write_separately(); }
  bool prepare_for_server() override { return require_commit(); }
  void fail_call(const Error& error) override {
    // A separate write uses the token and the caller's buffer until it ends.
    if (is_writing_separately_) return;
    if (!is_in_flight_) end_mutation();
    complete_once(callback_, tl::make_unexpected(error));
  }
  [[nodiscard]] bool is_release() const override { return true; }
  [[nodiscard]] bool is_unlocking() const override { return callback_ != nullptr; }

  void handle_recorded_result(const nfs::FindCallResult& /*result*/) override {
    end_attempt();
    if (file_.final_error) return;
    record_write();
    // Without a restart, the server may still have the lock.
    core_.session.submit(shared_from_this());
  }
  void handle_missing_record() override {
    if (!file_.final_error) restore_locks();
  }

 private:
  void end_attempt() override {
    is_in_flight_ = false;
    if (file_.final_error) end_mutation();
  }

  void end_mutation() {
    if (std::exchange(has_mutation_ended_, true)) return;
    token_.end_mutation();
    pin_.release();
  }

  void write_separately() {
    hold_position();
    is_writing_separately_ = true;
    client::start_write(
        core_, token_, open_, lock_.range.first, data_, stability_,
        [self = share(this)](const Result<void>& result) { self->unlock_separately(result); });
  }

  void unlock_separately(const Result<void>& write_result) {
    end_mutation();
    if (!write_result) return finish(write_result);
    release_locks(core_, open_, lock_.owner, lock_.range, std::exchange(callback_, nullptr), this);
    set_state(State::kDone);
  }

  bool encode_operations(CallBuilder& builder) override {
    if (is_written_) {
      if (encode_changes(builder)) return true;
      finish({});
      return false;
    }
    if (!released_locks_.empty()) {  // The server that got the call has no call records.
      core_.lose_file(file_, nfs::Status::kServerFault);
      return false;
    }
    if (may_combine(core_, file_, lock_.range, data_.size()) &&
        file_.owners.at(lock_.owner).stateid) {
      released_locks_ = get_table().list_locks(lock_.owner, lock_.range);
    }
    if (released_locks_.empty()) {
      write_separately();
      return false;
    }
    file_.leased_record.reset();
    get_table().release_lock(lock_.owner, lock_.range);
    token_.add_operation(builder, nfs::WriteArgs{file_.open_stateid, lock_.range.first,
                                                 nfs::Stability::kFileSync, view_data(data_)});
    is_in_flight_ = true;
    changes_.clear();
    changes_.add_change({lock_.owner, lock_.range, LockAction::kUnlock});
    return encode_changes(builder);
  }

  void handle_results(Reply& reply) override {
    if (!is_written_) {
      if (nfs::WriteResult result; !reply.take_result(result)) {
        restore_locks();
        return write_separately();
      }
      record_write();
    }
    if (decode_changes(reply)) return finish({});
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    core_.lose_file(file_, reply.get_status());
  }

  void record_write() {
    is_written_ = true;
    is_recorded = false;
    PendingIo untracked_io;
    file_.cache.store_write(untracked_io, lock_.range.first, data_);
    end_mutation();
  }

  void restore_locks() {
    core_.lock_search = {};
    for (HeldLock lock : std::exchange(released_locks_, {})) {
      lock.range = lock.range.clip_to(lock_.range);
      if (!get_table().acquire_lock(lock)) return core_.lose_file(file_, nfs::Status::kServerFault);
    }
  }

  void finish(Result<void> result) {
    set_state(State::kDone);
    complete_once(callback_, std::move(result));
  }

  MutationToken token_;
  std::span<const std::byte> data_;
  Stability stability_;
  Callback<void> callback_;
  FilePin pin_;
  bool has_mutation_ended_ = false;
  bool is_in_flight_ = false;
  bool is_writing_separately_ = false;
  std::vector<HeldLock> released_locks_;  // From the table, when the compound was sent.
  bool is_written_ = false;
};

}  // namespace

void start_write_and_unlock(CoreState& core, const OpenReference& open, const HeldLock& lock,
                            std::span<const std::byte> data, Stability stability,
                            Callback<void> callback) {
  // The mutation ends with the write, before the unlock and so before the call.
  const Result<MutationToken> token = MutationToken::begin_mutation(
      core,
      {open.get(), LockRange::from_length(lock.range.first, data.size()).value_or(lock.range)});
  if (!token) return callback(tl::make_unexpected(token.error()));
  const auto operation = std::make_shared<WriteUnlockOperation>(core, *token, open, lock, data,
                                                                stability, std::move(callback));
  LockUndo::record_call(*open->file, lock.owner, lock.range);
  enqueue_operation(core, *open->file, operation);
  operation->start_write();
}

}  // namespace rangefs::client
