#include "mount/handlers/lock_acquisition.h"

namespace rangefs::mount {
namespace {

/// A signal ends only a step of this age plus these round trips. Otherwise an interval timer could
/// restart a call for ever, although nothing conflicts with it.
constexpr Duration kMinInterruptibleAge = std::chrono::milliseconds{100};
constexpr int kUninterruptibleRoundTripCount = 4;
/// A lock that waits for another group's outage is kept this long, which covers a failover.
constexpr Duration kMaxOutageHoldTime = std::chrono::seconds{2};

/// A revalidation can outlast the lease. Calls `finish` with 0 once the locks of `file` are within
/// their lease deadline, or with an errno if they are lost.
void confirm_grant(client::Client& client, const client::File& file, const StatusCallback& finish) {
  constexpr Duration kPollInterval = std::chrono::milliseconds{50};
  if (BootClock::now().time_since_epoch() < file.get_lease_deadline()) return finish(0);
  // Only the error matters: the call fails if the file is lost or closed, or the client shut down.
  file.commit_async([=, &client](const client::Result<void>& result) {
    if (!result) return finish(client::get_errno(result.error()));
    client.call_after(Duration{kPollInterval},
                      [=, &client] { confirm_grant(client, file, finish); });
  });
}

}  // namespace

void LockAcquisition::start_attempt() {
  const client::LockRequest& lock = call_.lock;
  call_.pending->reset_release_flag();
  new_ranges_ = call_.inode != nullptr && lock.type == client::LockType::kShared
                    ? call_.inode->locks.list_nonexclusive_ranges(lock.owner.id, lock.range)
                    : std::vector{lock.range};
  is_downgrade_ = new_ranges_ != std::vector{lock.range};
  is_local_ = !new_ranges_.empty();
  new_ranges_.empty() ? revalidate_files() : lock_new_ranges(0);
}

void LockAcquisition::lock_new_ranges(size_t index) {
  client::LockRequest part = call_.lock;
  part.range = new_ranges_[index];
  if (index > 0) part.timeout = client::kNoWait;
  send_request(part, [this, index](int error_number) {
    // A nested request would have its ID replaced with that of this one.
    const auto lock_later = [self = shared_from_this()](size_t next_index) {
      self->services_.client.call_after({}, [=] { self->lock_new_ranges(next_index); });
    };
    if (error_number == EAGAIN && index > 0 && call_.lock.timeout != client::kNoWait) {
      std::swap(new_ranges_.front(), new_ranges_[index]);
      return undo_changes([=] { lock_later(0); });
    }
    if (error_number != 0) return reply_failure(error_number);
    if (index + 1 < new_ranges_.size()) return lock_later(index + 1);
    call_.inode != nullptr ? revalidate_files() : reply_grant();
  });
}

void LockAcquisition::send_request(const client::LockRequest& lock, StatusCallback next) {
  if (call_.pending->is_cancelled()) return next(EBADF);
  const auto file_handle = reinterpret_cast<uint64_t>(&call_.handle);
  if (!services_.fence.record_lock_request(file_handle, call_.file, lock.owner)) return next(EIO);
  const auto ticket =
      services_.interrupts.watch_request(call_.request, InterruptPolicy::kCancelOnSignal);
  const client::RequestId request_id =
      call_.file.lock_async(lock, [=, this, self = shared_from_this(), next = std::move(next)](
                                      const client::Result<client::Grantor>& result) {
        services_.interrupts.finish_request(ticket);
        if (!result) return next(client::get_errno(result.error()));
        // The close of a duplicate during the wait has removed the owner's record.
        services_.fence.record_lock_request(file_handle, call_.file, lock.owner);
        if (services_.fence.release_if_revoked(file_handle, lock.owner)) return next(EIO);
        has_changes_ = true;
        is_local_ = is_local_ && *result == client::Grantor::kLocal;
        if (call_.inode != nullptr) {
          call_.inode->locks.record_lock_type(lock.owner.id, lock.range,
                                              lock.type == client::LockType::kExclusive);
        }
        next(call_.pending->is_cancelled() ? EBADF : 0);
      });
  set_interrupt_action(ticket,
                       [&client = services_.client, request_id] { client.cancel(request_id); });
  call_.pending->set_request_id(request_id);
  if (call_.pending->is_cancelled()) services_.client.cancel(request_id);
}

void LockAcquisition::set_interrupt_action(InterruptMonitor::Ticket ticket,
                                           std::function<void()> action) {
  const TimePoint earliest_time =
      BootClock::now() + kMinInterruptibleAge + kUninterruptibleRoundTripCount * call_.round_trip;
  services_.interrupts.set_cancel_action(ticket, [earliest_time, action = std::move(action)] {
    if (BootClock::now() >= earliest_time) action();
  });
}

void LockAcquisition::revalidate_files() {
  Inode& inode = *call_.inode;
  const client::File file = call_.handle.file;
  const uint64_t serial = file.get_delegation_serial();
  // Another client can extend the file without recalling a range.
  const auto [offset, length] = call_.lock.range;
  const bool may_have_unreported_size =
      is_local_ && !file.is_delegated() &&
      (length == client::kToEndOfFile || inode.kernel_size.may_be_within(offset, offset + length));
  if (!is_downgrade_ && is_local_ && serial == call_.handle.validated_serial &&
      !may_have_unreported_size && !services_.coherence.has_pending_update()) {
    return reply_grant();
  }
  revalidation_state_ = RevalidationState::kRunning;
  const CacheCoherence::Grant grant{inode.shared_from_this(),
                                    static_cast<pid_t>(call_.lock.owner.process_id),
                                    call_.handle.process_id, may_have_unreported_size,
                                    [weak_self = weak_from_this(), &client = services_.client] {
                                      client.call_after(kMaxOutageHoldTime, [weak_self] {
                                        if (const auto self = weak_self.lock())
                                          self->release_during_outage();
                                      });
                                    }};
  const auto ticket =
      services_.interrupts.watch_request(call_.request, InterruptPolicy::kCancelOnSignal);
  const auto conclude = [=, this, self = shared_from_this()](int error_number) {
    if (!services_.interrupts.finish_request(ticket)) return;
    if (revalidation_state_.exchange(RevalidationState::kIdle) == RevalidationState::kReleased) {
      return services_.client.call_after({}, [=] { self->continue_after_release(error_number); });
    }
    if (error_number != 0) return reply_failure(error_number);
    if (is_local_) call_.handle.validated_serial = serial;
    is_downgrade_ ? downgrade_range() : reply_grant();
  };
  const auto finish = [conclude, &client = services_.client,
                       is_downgrade = is_downgrade_](int error_number) {
    if (error_number == 0 && !is_downgrade) return conclude(0);
    client.call_after({}, [=] { conclude(error_number); });
  };
  set_interrupt_action(ticket, [finish] { finish(EINTR); });
  services_.coherence.revalidate_files(grant, [=, &client = services_.client](int error_number) {
    error_number == 0 ? confirm_grant(client, file, finish) : finish(error_number);
  });
}

void LockAcquisition::release_during_outage() {
  auto expected = RevalidationState::kRunning;
  if (!revalidation_state_.compare_exchange_strong(expected, RevalidationState::kReleased)) return;
  release_completion_ =
      std::make_shared<CompletionGroup>([self = shared_from_this()](int error_number) {
        self->services_.client.call_after({}, [=] {
          error_number == 0 ? self->start_attempt() : self->reply_failure(error_number);
        });
      });
  undo_changes([completion = release_completion_] {});
}

void LockAcquisition::continue_after_release(int error_number) {
  std::exchange(release_completion_, nullptr)->record_error(error_number);
}

void LockAcquisition::downgrade_range() {
  // The request would lock the released bytes again, without a revalidation.
  if (call_.pending->has_overlapping_release()) return start_attempt();
  send_request(call_.lock, [this](int error_number) {
    error_number == 0 ? reply_grant() : reply_failure(error_number);
  });
}

void LockAcquisition::undo_changes(std::function<void()> next) {
  const auto changes =
      std::make_shared<CompletionGroup>([next = std::move(next)](int /*error_number*/) { next(); });
  if (!std::exchange(has_changes_, false)) return;
  const client::LockOwner owner = call_.lock.owner;
  const auto record_change = [&](client::Range range) {
    if (call_.inode == nullptr) return;
    call_.inode->locks.record_lock_type(owner.id, range, /*is_exclusive=*/false);
  };
  for (const client::Range range : call_.pending->list_added_ranges()) {
    record_change(range);
    call_.file.unlock_async(range, owner, [changes](const client::Result<void>& /*result*/) {});
  }
  for (const client::Range range : call_.pending->list_upgraded_ranges()) {
    record_change(range);
    call_.file.lock_async({.range = range,
                           .type = client::LockType::kShared,
                           .owner = owner,
                           .timeout = client::kNoWait},
                          [changes](const client::Result<client::Grantor>& /*result*/) {});
  }
}

void LockAcquisition::reply_grant() {
  call_.pending->record_grant();
  fuse_reply_err(call_.request, 0);
}

void LockAcquisition::reply_failure(int error_number) {
  if (call_.pending->is_cancelled()) error_number = call_.pending->is_revoked() ? EIO : EBADF;
  const auto reply =
      std::make_shared<CompletionGroup>([request = call_.request, error_number](int /*result*/) {
        fuse_reply_err(request, error_number);
      });
  undo_changes([reply] {});
  call_.pending->record_failure();
}

}  // namespace rangefs::mount
