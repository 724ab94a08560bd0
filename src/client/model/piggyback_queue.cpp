#include "client/model/piggyback_queue.h"

#include "client/model/file_state.h"

namespace rangefs::client {

void PiggybackQueue::add_request(FileState& file, TimePoint earliest_time,
                                 RequestFactory make_request) {
  constexpr size_t kMaxEntryCount = 32;
  if (entries_.size() == kMaxEntryCount) entries_.pop_front();
  entries_.push_back({file.weak_from_this(), earliest_time, std::move(make_request)});
}

std::shared_ptr<Request> PiggybackQueue::take_request(TimePoint now,
                                                      const CallCredentials& credentials,
                                                      const FileState* written_file) {
  for (auto entry = entries_.begin(); entry != entries_.end() && entry->earliest_time <= now;) {
    const FileReference file = entry->file.lock();
    const bool is_open = file && !file->final_error;
    // A write voids the data that the same reply brings for its file.
    if (is_open && (file.get() == written_file || file->credentials->body != credentials.body)) {
      ++entry;
      continue;
    }
    std::shared_ptr<Request> request = is_open ? entry->make_request(*file) : nullptr;
    entry = entries_.erase(entry);
    if (request) return request;
  }
  return nullptr;
}

}  // namespace rangefs::client
