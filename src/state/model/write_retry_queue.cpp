#include "state/model/write_retry_queue.h"

#include "state/model/connection.h"

namespace rangefs {

void WriteRetryQueue::add_retry(FileId file_id, Connection& connection,
                                std::function<void()> retry) {
  Entry entry{&connection, std::move(retry)};
  std::unique_lock lock{mutex_};
  const auto [file, is_first] = later_entries_.try_emplace(file_id);
  if (!is_first) return file->second.push_back(std::move(entry));
  lock.unlock();
  schedule_retry(file_id, entry);
}

void WriteRetryQueue::schedule_retry(FileId file_id, const Entry& entry) {
  entry.connection->run_task([queue = shared_from_this(), file_id, retry = entry.retry] {
    retry();
    queue->run_later_retries(file_id);
  });
}

void WriteRetryQueue::run_later_retries(FileId file_id) {
  for (size_t retry_count = 1;; ++retry_count) {
    std::unique_lock lock{mutex_};
    const auto file = later_entries_.find(file_id);
    if (file->second.empty()) return later_entries_.erase(file);
    const Entry entry = std::move(file->second.front());
    file->second.pop_front();
    lock.unlock();
    if (retry_count == kMaxRetriesPerTask) return schedule_retry(file_id, entry);
    entry.retry();
  }
}

}  // namespace rangefs
