#include "client/core/combined_calls.h"

#include "client/data/read_requests.h"
#include "client/locking/lock_requests.h"
#include "client/locking/lock_undo.h"
#include "client/locking/write_and_unlock.h"
#include "client/model/undo_timer.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// A lock, and a separate read unless the data came with the grant.
class LockAndReadCall : public std::enable_shared_from_this<LockAndReadCall> {
 public:
  LockAndReadCall(CoreState& core, const OpenReference& open, const HeldLock& lock,
                  std::span<std::byte> buffer, Callback<LockedRead> callback)
      : core_(core), open_(open), lock_(lock), read_{buffer}, callback_(std::move(callback)) {}

  void start(RequestId id, const LockRequest& request) {
    id_ = id;
    timeout_ = request.timeout;
    const auto self = shared_from_this();
    if (Interruption::is_needed(id_, timeout_)) lock_undo_ = std::make_shared<LockUndo>(lock_);
    const bool fits_reply = !read_.buffer.empty() && read_.buffer.size() <= kMaxAttachedReadSize;
    acquire_lock(
        core_, id, open_, request,
        [self](const Result<Grantor>& grantor) { self->handle_lock_result(grantor); },
        fits_reply ? std::shared_ptr<AttachedRead>{self, &read_} : nullptr, nullptr, lock_undo_);
  }

 private:
  void handle_lock_result(const Result<Grantor>& grantor) {
    if (!grantor) return complete_once(callback_, tl::make_unexpected(grantor.error()));
    if (read_.byte_count) return complete_once(callback_, LockedRead{*grantor, *read_.byte_count});
    grantor_ = *grantor;
    const auto self = shared_from_this();
    std::span<std::byte> destination = read_.buffer;
    if (lock_undo_ && lock_undo_->is_possible()) {
      if (timeout_ > kNoWait && timeout_ != kWaitForever) {
        timeout_ = std::max(timeout_ - (core_.now - start_time_), Timeout{1});
      }
      interruption_.arm(core_, id_, timeout_,
                        [self](const Error& error) { self->interrupt_read(error); });
      staging_buffer_ = std::make_unique_for_overwrite<std::byte[]>(destination.size());
      destination = {staging_buffer_.get(), destination.size()};
    }
    read_file(core_, open_, lock_.range.first, destination,
              [self](const Result<size_t>& size) { self->handle_read_result(size); });
  }

  void handle_read_result(const Result<size_t>& size) {
    if (is_interrupted_) return;
    interruption_.disarm(core_);
    if (std::exchange(lock_undo_, nullptr)) core_.schedule_advance(*open_->file);
    if (!size) {
      return release_locks(
          core_, open_, lock_.owner, lock_.range,
          [report = make_failure_report(size.error())](const Result<void>&) { report(); });
    }
    if (staging_buffer_) std::copy_n(staging_buffer_.get(), *size, read_.buffer.data());
    complete_once(callback_, LockedRead{grantor_, *size});
  }

  void interrupt_read(const Error& error) {
    is_interrupted_ = true;
    interruption_.disarm(core_);
    std::exchange(lock_undo_, nullptr)->restore_locks(core_, open_, make_failure_report(error));
    if (callback_) undo_timer_.start(core_, make_failure_report(mark_outcome(error, true)));
  }

  std::function<void()> make_failure_report(const Error& error) {
    return [self = shared_from_this(), error] {
      self->undo_timer_.stop(self->core_);
      complete_once(self->callback_, tl::make_unexpected(error));
    };
  }

  CoreState& core_;
  OpenReference open_;
  HeldLock lock_;
  std::shared_ptr<LockUndo> lock_undo_;  // Set while the call can be interrupted.
  AttachedRead read_;
  Callback<LockedRead> callback_;
  RequestId id_{};
  Timeout timeout_{};
  TimePoint start_time_ = core_.now;
  Grantor grantor_{};
  Interruption interruption_;
  UndoTimer undo_timer_;
  /// The read of an interrupted call ends after the caller's buffer is gone.
  std::unique_ptr<std::byte[]> staging_buffer_;
  bool is_interrupted_ = false;
};

}  // namespace

void lock_and_read(CoreState& core, RequestId id, const OpenReference& open,
                   const LockRequest& request, std::span<std::byte> buffer,
                   Callback<LockedRead> callback) {
  const Result<HeldLock> lock =
      check_open(core, *open, nfs::kShareRead | get_required_access(request.type)).and_then([&] {
        return convert_lock_request(*open, request);
      });
  if (!lock) return callback(tl::make_unexpected(lock.error()));
  std::make_shared<LockAndReadCall>(core, open, *lock, buffer, std::move(callback))
      ->start(id, request);
}

void write_and_unlock(CoreState& core, const OpenReference& open, Range range,
                      std::span<const std::byte> data, Stability stability, LockOwner owner,
                      Callback<void> callback) {
  const Result<LockRange> lock_range = convert_range(range);
  if (!lock_range) return callback(tl::make_unexpected(lock_range.error()));
  start_write_and_unlock(core, open, {open->resolve_owner(owner), *lock_range}, data, stability,
                         std::move(callback));
}

}  // namespace rangefs::client
