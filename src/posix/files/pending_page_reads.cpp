#include "posix/files/pending_page_reads.h"

#include <algorithm>

namespace rangefs::posix {

uint64_t PendingPageReads::add_read(client::Range range, std::stop_token stop_token) {
  const std::lock_guard lock(mutex_);
  return reads_.emplace_back(Read{++last_id_, range, std::move(stop_token)}).id;
}

bool PendingPageReads::remove_read(uint64_t read_id) {
  const std::lock_guard lock(mutex_);
  const auto read = std::ranges::find(reads_, read_id, &Read::id);
  if (read == reads_.end()) return false;
  const bool is_excluded = read->is_excluded;
  reads_.erase(read);
  return is_excluded;
}

uint64_t PendingPageReads::get_last_read_id() {
  const std::lock_guard lock(mutex_);
  return reads_.empty() ? 0 : reads_.back().id;
}

std::vector<client::Range> PendingPageReads::exclude_reads() {
  std::vector<client::Range> ranges;
  const std::lock_guard lock(mutex_);
  for (Read& read : reads_) {
    if (read.stop_token.stop_requested()) continue;
    read.is_excluded = true;
    ranges.push_back(read.range);
  }
  std::ranges::sort(ranges, {}, &client::Range::offset);
  return ranges;
}

}  // namespace rangefs::posix
