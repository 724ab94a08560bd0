#include "mount/coherence/write_back_batcher.h"

namespace rangefs::mount {
namespace {

constexpr std::chrono::seconds kWriteBackTimeout{5};

}  // namespace

std::vector<WriteBackBatcher::Callback> WriteBackBatcher::take_callbacks(Batch& batch) {
  const std::lock_guard lock(mutex_);
  return std::exchange(batch, std::nullopt).value_or(std::vector<Callback>{});
}

void WriteBackBatcher::write_back_file(const std::shared_ptr<Inode>& inode, Callback callback) {
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = unstarted_batches_.try_emplace(inode.get());
  if (is_new) entry->second = std::make_shared<Batch>(std::in_place);
  const std::shared_ptr<Batch> batch = entry->second;
  if (*batch) (*batch)->push_back(std::move(callback));
  lock.unlock();
  if (!is_new) return;
  client_.call_after(kWriteBackTimeout, [=, this] { take_callbacks(*batch); });
  const auto write_back = [=, this] {
    {
      const std::lock_guard start_lock(mutex_);
      unstarted_batches_.erase(inode.get());
    }
    return refresher_.write_back_pages(*inode) ||
           invalidator_.invalidate_pages(inode->node_id, *inode->mapped_file);
  };
  invalidator_.run_task(inode->node_id, write_back, [=, this](bool is_written) {
    for (const Callback& waiter : take_callbacks(*batch)) waiter(is_written);
  });
}

}  // namespace rangefs::mount
