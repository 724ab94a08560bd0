#include "client/model/piggyback_queue.h"

namespace rangefs::client {

void PiggybackQueue::add_request(uint64_t file_serial, EncodedCredentials credentials,
                                 TimePoint earliest_time, RequestFactory make_request) {
  constexpr size_t kMaxEntryCount = 32;
  if (entries_.size() == kMaxEntryCount) entries_.pop_front();
  entries_.push_back({file_serial, std::move(credentials), earliest_time, std::move(make_request)});
}

std::shared_ptr<Request> PiggybackQueue::take_request(TimePoint now,
                                                      const CallCredentials& credentials,
                                                      uint64_t written_file_serial) {
  for (auto entry = entries_.begin(); entry != entries_.end() && entry->earliest_time <= now;) {
    // A write voids the data that the same reply brings for its file.
    if (entry->file_serial == written_file_serial || entry->credentials->body != credentials.body) {
      ++entry;
      continue;
    }
    std::shared_ptr<Request> request = entry->make_request();
    entry = entries_.erase(entry);
    if (request) return request;
  }
  return nullptr;
}

}  // namespace rangefs::client
