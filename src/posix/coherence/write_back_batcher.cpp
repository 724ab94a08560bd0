#include "posix/coherence/write_back_batcher.h"

namespace rangefs::posix {
namespace {

constexpr std::chrono::seconds kWriteBackTimeout{5};

/// Returns a callback that forwards only its first call, and then destroys `callback`.
StatusCallback make_single_use(StatusCallback callback) {
  const auto is_used = std::make_shared<std::atomic<bool>>();
  const auto shared = std::make_shared<StatusCallback>(std::move(callback));
  return [=](int error_number) {
    if (!is_used->exchange(true)) std::exchange(*shared, nullptr)(error_number);
  };
}

}  // namespace

std::vector<StatusCallback> WriteBackBatcher::take_callbacks(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  return std::move(unstarted_callbacks_.extract(&inode).mapped());
}

void WriteBackBatcher::write_back_file(const std::shared_ptr<Inode>& inode, bool may_time_out,
                                       StatusCallback callback) {
  const StatusCallback finish = make_single_use(std::move(callback));
  if (may_time_out) scheduler_.call_after(kWriteBackTimeout, [finish] { finish(ETIMEDOUT); });
  {
    const std::lock_guard lock(mutex_);
    std::vector<StatusCallback>& callbacks = unstarted_callbacks_[inode.get()];
    callbacks.push_back(finish);
    if (callbacks.size() > 1) return;
  }
  const auto batch = std::make_shared<std::vector<StatusCallback>>();
  const auto write_back = [=, this] {
    *batch = take_callbacks(*inode);
    return kernel_cache_.write_back_pages(*inode);
  };
  scheduler_.submit_task(
      get_write_back_queue_id(inode->node_id), write_back, [=, this](bool is_written) {
        if (batch->empty()) *batch = take_callbacks(*inode);  // The mount is stopping.
        const auto completion = std::make_shared<CompletionGroup>([batch](int error_number) {
          for (const StatusCallback& waiter : *batch) waiter(error_number);
        });
        if (!is_written) invalidator_.drop_pages(*inode, completion);
      });
}

}  // namespace rangefs::posix
