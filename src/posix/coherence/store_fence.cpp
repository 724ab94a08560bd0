#include "posix/coherence/store_fence.h"

namespace rangefs::posix {

void StoreFence::drop_writable_pages(const std::shared_ptr<CompletionGroup>& completion) {
  for (const std::shared_ptr<Inode>& inode : mapped_inodes_.list_inodes()) {
    if (!inode->read_write_files.is_empty()) invalidator_.drop_pages(*inode, completion);
  }
}

void StoreFence::raise_fence(const std::shared_ptr<CompletionGroup>& completion) {
  if (!is_enabled_) return;
  std::unique_lock lock(mutex_);
  state_ = State::kRaised;
  ++raise_count_;
  const auto waiters = std::exchange(lowering_waiters_, {});
  lock.unlock();
  for (const StatusCallback& waiter : waiters) waiter(EIO);
  drop_writable_pages(std::make_shared<CompletionGroup>([=, this](int error_number) {
    completion->record_error(error_number);
    start_discarding(completion);
  }));
}

void StoreFence::start_discarding(const std::shared_ptr<CompletionGroup>& completion) {
  const std::lock_guard lock(mutex_);
  is_discarding_ = true;
  if (write_back_count_ > 0) write_back_waiters_.push_back(completion);
}

void StoreFence::lower_fence() {
  if (state_ != State::kRaised) return;
  std::unique_lock lock(mutex_);
  state_ = State::kLowering;
  const uint64_t raise_count = raise_count_;
  lock.unlock();
  for (const std::shared_ptr<Inode>& inode : mapped_inodes_.list_inodes()) {
    inode->mapped_file->discard_failures();
  }
  // The drop fails only when the mount is stopping.
  drop_writable_pages(std::make_shared<CompletionGroup>([=, this](int error_number) {
    if (error_number != 0) return;
    // The waiters reply to requests, which needs a mutex that the caller holds.
    scheduler_.submit_task(
        reinterpret_cast<uint64_t>(this), [] { return true; },
        [=, this](bool has_run) {
          if (has_run) finish_lowering(raise_count);
        });
  }));
}

void StoreFence::finish_lowering(uint64_t raise_count) {
  std::unique_lock lock(mutex_);
  if (raise_count != raise_count_) return;
  state_ = State::kLowered;
  is_discarding_ = false;
  const auto waiters = std::exchange(lowering_waiters_, {});
  lock.unlock();
  for (const StatusCallback& waiter : waiters) waiter(0);
}

std::shared_ptr<CompletionGroup> StoreFence::try_begin_write_back() {
  const std::lock_guard lock(mutex_);
  if (is_discarding_) return nullptr;
  ++write_back_count_;
  return std::make_shared<CompletionGroup>([this](int /*error_number*/) {
    std::vector<std::shared_ptr<CompletionGroup>> waiters;  // They complete without the mutex.
    const std::lock_guard end_lock(mutex_);
    if (--write_back_count_ == 0) waiters.swap(write_back_waiters_);
  });
}

void StoreFence::call_when_lowered(StatusCallback callback) {
  std::unique_lock lock(mutex_);
  const State state = state_;
  if (state == State::kLowering) return lowering_waiters_.push_back(std::move(callback));
  lock.unlock();
  callback(state == State::kRaised ? EIO : 0);
}

}  // namespace rangefs::posix
