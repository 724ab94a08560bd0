#include "mount/mapped_file.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace rangefs::mount {

bool MappedFile::record_pages(uint64_t offset, size_t page_bytes, std::string_view data) {
  const size_t page_size = getpagesize();
  const std::lock_guard lock(mutex_);
  for (size_t position = 0; position < page_bytes; position += page_size) {
    Page& page = pages_[offset + position];
    page = {std::string{data.substr(std::min(position, data.size()), page_size)}, generation_};
    page.bytes.resize(page_size);  // The kernel fills the rest of a short read with zeros.
  }
  return pages_.size() * page_size > kMaxCopiedBytes &&
         !std::exchange(has_reported_overflow_, true);
}

std::optional<std::vector<MappedFile::Change>> MappedFile::take_changes(uint64_t offset,
                                                                        std::string_view data) {
  const size_t page_size = getpagesize();
  const std::lock_guard lock(mutex_);
  std::vector<Change> changes;
  while (!data.empty()) {
    const size_t start = offset % page_size;
    const auto page = pages_.find(offset - start);
    if (page == pages_.end()) return std::nullopt;
    const size_t size = std::min(data.size(), page_size - start);
    for (size_t index = 0; index < size; ++index, ++offset) {
      if (std::exchange(page->second.bytes[start + index], data[index]) == data[index]) continue;
      if (changes.empty() || changes.back().offset + changes.back().size != offset) {
        changes.push_back({offset, 0});
      }
      ++changes.back().size;
    }
    data.remove_prefix(size);
  }
  return changes;
}

uint64_t MappedFile::begin_invalidation() {
  const std::lock_guard lock(mutex_);
  return ++generation_;
}

void MappedFile::finish_invalidation(uint64_t generation) {
  const std::lock_guard lock(mutex_);
  // A page that was read during the invalidation may still be cached.
  absl::erase_if(pages_, [&](const auto& entry) { return entry.second.generation < generation; });
  has_reported_overflow_ = false;
}

}  // namespace rangefs::mount
