#include "mount/coherence/write_back_batcher.h"

namespace rangefs::mount {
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
  if (may_time_out) client_.call_after(kWriteBackTimeout, [finish] { finish(ETIMEDOUT); });
  {
    const std::lock_guard lock(mutex_);
    std::vector<StatusCallback>& callbacks = unstarted_callbacks_[inode.get()];
    callbacks.push_back(finish);
    if (callbacks.size() > 1) return;
  }
  const auto batch = std::make_shared<std::vector<StatusCallback>>();
  const auto write_back = [=, this] {
    *batch = take_callbacks(*inode);
    return refresher_.write_back_pages(*inode) ||
           invalidator_.invalidate_pages(inode->node_id, *inode->mapped_file);
  };
  invalidator_.run_task(inode->node_id, write_back, [=, this](bool is_written) {
    if (batch->empty()) *batch = take_callbacks(*inode);  // The mount is stopping.
    for (const StatusCallback& waiter : *batch) waiter(is_written ? 0 : EIO);
  });
}

}  // namespace rangefs::mount
