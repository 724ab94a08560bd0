#include "client/locking/write_and_unlock.h"

#include "client/data/transfer.h"
#include "client/locking/lock_operation.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

bool may_combine(const CoreState& core, const FileState& file, LockRange range, size_t size) {
  return core.session.has_feature(nfs::kFeatureCallRecords) && size > 0 &&
         size <= range.get_length() && size <= core.session.get_max_io_size() &&
         !file.delegation.is_held() && !file.locks.get_delegated_bytes().overlaps(range);
}

/// The server executes the LOCKU only once the write and its call record are durable. So after a
/// restart the record tells which is the case: the write is done and the lock must not be
/// reclaimed, or nothing has happened and it must.
class WriteUnlockOperation final : public LockOperation {
 public:
  WriteUnlockOperation(CoreState& core, const OpenReference& open, const HeldLock& lock,
                       std::span<const std::byte> data, Callback<bool> callback)
      : LockOperation(core, open, lock), data_(data), callback_(std::move(callback)) {
    priority = Priority::kStorage;
    is_recorded = true;
  }

  [[nodiscard]] bool is_covered_by(const DelegatedBytes& /*delegated*/) const override {
    return false;
  }
  void run_locally() override { finish(false); }
  bool prepare_for_server() override { return require_commit(); }
  void fail_call(const Error& error) override {
    complete_once(callback_, tl::make_unexpected(error));
  }
  [[nodiscard]] bool is_release() const override { return true; }
  [[nodiscard]] bool is_unlocking() const override { return callback_ != nullptr; }

  void handle_recorded_result(const nfs::FindCallResult& /*result*/) override {
    if (file_.final_error) return;
    note_write();
    // Without a restart, the server may still have the lock.
    core_.session.submit(shared_from_this());
  }
  void handle_missing_record() override {
    if (!file_.final_error) restore_locks();
  }

 private:
  bool encode_operations(nfs::CompoundBuilder& builder) override {
    if (is_written_) {
      if (encode_changes(builder)) return true;
      finish(true);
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
      finish(false);
      return false;
    }
    file_.leased_record.reset();
    get_table().release_lock(lock_.owner, lock_.range);
    builder.add_operations(nfs::WriteArgs{file_.open_stateid, lock_.range.first,
                                          nfs::Stability::kFileSync, view_data(data_)});
    changes_.clear();
    changes_.add_change({lock_.owner, lock_.range, LockAction::kUnlock});
    return encode_changes(builder);
  }

  void handle_results(Reply& reply) override {
    if (!is_written_) {
      if (nfs::WriteResult result; !reply.take_result(result)) {
        restore_locks();
        return finish(false);
      }
      note_write();
    }
    if (decode_changes(reply)) return finish(true);
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    core_.lose_file(file_, reply.get_status());
  }

  void note_write() {
    is_written_ = true;
    is_recorded = false;
    PendingIo untracked_io;
    file_.cache.store_write(untracked_io, lock_.range.first, data_);
  }

  void restore_locks() {
    for (HeldLock lock : std::exchange(released_locks_, {})) {
      lock.range = lock.range.clip_to(lock_.range);
      if (!get_table().acquire_lock(lock)) return core_.lose_file(file_, nfs::Status::kServerFault);
    }
  }

  void finish(bool is_done) {
    set_state(State::kDone);
    complete_once(callback_, is_done);
  }

  std::span<const std::byte> data_;
  Callback<bool> callback_;
  std::vector<HeldLock> released_locks_;  // From the table, when the compound was sent.
  bool is_written_ = false;
};

}  // namespace

void try_write_and_unlock(CoreState& core, const OpenReference& open, const HeldLock& lock,
                          std::span<const std::byte> data, Callback<bool> callback) {
  if (!check_open(core, *open, nfs::kShareWrite) ||
      !may_combine(core, *open->file, lock.range, data.size())) {
    return callback(false);
  }
  enqueue_operation(
      core, *open->file,
      std::make_shared<WriteUnlockOperation>(core, open, lock, data, std::move(callback)));
}

}  // namespace rangefs::client
