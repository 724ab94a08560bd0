#include "posix/files/mapped_file.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace rangefs::posix {
namespace {

const size_t kPageSize = getpagesize();

bool contains_offset(std::span<const client::Range> sorted_ranges, uint64_t offset) {
  const auto next = std::ranges::upper_bound(sorted_ranges, offset, {}, &client::Range::offset);
  return next != sorted_ranges.begin() &&
         offset - std::prev(next)->offset < std::prev(next)->length;
}

}  // namespace

void MappedFile::add_byte(std::vector<Change>& changes, uint64_t offset, char byte) const {
  if (changes.empty() || changes.back().offset + changes.back().bytes.size() != offset) {
    changes.push_back({.offset = offset, .discard_count = discard_count_});
  }
  changes.back().bytes.push_back(byte);
}

void MappedFile::add_loss() {
  loss_time_ = scheduler_.get_time();
  loss_recipients_.clear();
}

bool MappedFile::record_pages(uint64_t offset, size_t page_bytes, std::span<char> data,
                              const KernelFileSize::UnstableBytes& unstable_bytes) {
  const std::lock_guard lock(mutex_);
  for (size_t position = 0; position < page_bytes; position += kPageSize) {
    const std::span<char> part = data.first(std::min(data.size(), kPageSize));
    data = data.subspan(part.size());
    Page& page = pages_[offset + position];
    if (const auto failed = failed_bytes_.find(offset + position); failed != failed_bytes_.end()) {
      for (size_t index = 0; index < part.size(); ++index) {
        if (failed->second[index]) part[index] = page.bytes[index];
      }
    }
    page = {{part.begin(), part.end()}, next_serial_++};
    page.bytes.resize(kPageSize);  // The kernel fills the rest of a short read with zeros.
    for (size_t index = 0; index < part.size(); ++index) {
      if (!unstable_bytes.contains(offset + position + index)) continue;
      page.is_unstable.resize(kPageSize);
      page.is_unstable[index] = true;
    }
  }
  return pages_.size() * kPageSize > kMaxCopiedBytes &&
         !std::exchange(has_reported_overflow_, true);
}

std::optional<std::vector<MappedFile::Change>> MappedFile::take_changes(uint64_t offset,
                                                                        std::string_view data,
                                                                        bool includes_failures) {
  const std::lock_guard lock(mutex_);
  std::vector<Change> changes;
  while (!data.empty()) {
    const size_t start = offset % kPageSize;
    const auto page = pages_.find(offset - start);
    if (page == pages_.end()) return std::nullopt;
    const auto failed =
        includes_failures ? failed_bytes_.find(offset - start) : failed_bytes_.end();
    const size_t size = std::min(data.size(), kPageSize - start);
    Page& copy = page->second;
    for (size_t index = 0; index < size; ++index, ++offset) {
      bool is_stored = std::exchange(copy.bytes[start + index], data[index]) != data[index];
      if (is_stored && !copy.is_unstable.empty() && copy.is_unstable[start + index]) {
        copy.is_unstable[start + index] = false;
        is_stored = data[index] != 0;
      }
      if (is_stored || (failed != failed_bytes_.end() && failed->second[start + index])) {
        add_byte(changes, offset, data[index]);
      }
    }
    // A write-back ends within a page only at the kernel's size, and zeroes the rest.
    if (start + size < kPageSize) {
      copy.is_unstable.resize(start + size);
      copy.is_unstable.resize(kPageSize, true);
    }
    data.remove_prefix(size);
  }
  return changes;
}

std::vector<uint64_t> MappedFile::list_copied_pages(std::span<const client::Range> ranges) {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> offsets;
  for (const auto& [offset, page] : pages_) {
    if (contains_offset(ranges, offset)) offsets.push_back(offset);
  }
  return offsets;
}

bool MappedFile::has_equal_copy(uint64_t offset, std::string_view page) {
  const std::lock_guard lock(mutex_);
  const auto copy = pages_.find(offset);
  return copy != pages_.end() && copy->second.bytes == page;
}

void MappedFile::record_failure(const Change& change) {
  const std::lock_guard lock(mutex_);
  if (change.discard_count != discard_count_ ||
      (failed_bytes_.size() * kPageSize > kMaxCopiedBytes &&
       !failed_bytes_.contains(change.offset - change.offset % kPageSize))) {
    add_loss();
    return;
  }
  for (uint64_t offset = change.offset; offset < change.offset + change.bytes.size(); ++offset) {
    const uint64_t page_offset = offset - offset % kPageSize;
    if (!pages_.contains(page_offset)) continue;  // The change was abandoned meanwhile.
    failed_bytes_.try_emplace(page_offset, kPageSize).first->second[offset - page_offset] = true;
  }
}

bool MappedFile::has_failures() {
  const std::lock_guard lock(mutex_);
  return !failed_bytes_.empty();
}

bool MappedFile::discard_failures() {
  const std::lock_guard lock(mutex_);
  if (failed_bytes_.empty()) return false;
  failed_bytes_.clear();
  ++discard_count_;
  add_loss();
  return true;
}

void MappedFile::record_loss() {
  const std::lock_guard lock(mutex_);
  add_loss();
}

TimePoint MappedFile::get_loss_time() {
  const std::lock_guard lock(mutex_);
  return loss_time_;
}

bool MappedFile::mark_loss_reported(LossRecipient recipient) {
  const std::lock_guard lock(mutex_);
  return loss_recipients_.insert(recipient).second;
}

std::vector<MappedFile::Change> MappedFile::list_failed_changes(uint64_t offset,
                                                                uint64_t end_offset) {
  const std::lock_guard lock(mutex_);
  std::vector<Change> changes;
  for (auto entry = failed_bytes_.lower_bound(offset - offset % kPageSize);
       entry != failed_bytes_.end() && entry->first < end_offset; ++entry) {
    const auto& [page_offset, is_failed] = *entry;
    const std::string& bytes = pages_.at(page_offset).bytes;
    const uint64_t end_index = std::min<uint64_t>(end_offset - page_offset, kPageSize);
    for (uint64_t index = offset - std::min(offset, page_offset); index < end_index; ++index) {
      if (is_failed[index]) add_byte(changes, page_offset + index, bytes[index]);
    }
  }
  return changes;
}

void MappedFile::clear_failures(uint64_t offset, uint64_t end_offset) {
  const std::lock_guard lock(mutex_);
  auto entry = failed_bytes_.lower_bound(offset - offset % kPageSize);
  while (entry != failed_bytes_.end() && entry->first < end_offset) {
    auto& [page_offset, is_failed] = *entry;
    const uint64_t end_index = std::min<uint64_t>(end_offset - page_offset, kPageSize);
    for (uint64_t index = offset - std::min(offset, page_offset); index < end_index; ++index) {
      is_failed[index] = false;
    }
    const bool has_failure = std::find(is_failed.begin(), is_failed.end(), true) != is_failed.end();
    entry = has_failure ? std::next(entry) : failed_bytes_.erase(entry);
  }
}

uint64_t MappedFile::begin_invalidation() {
  const std::lock_guard lock(mutex_);
  return next_serial_;
}

void MappedFile::finish_invalidation(uint64_t end_serial,
                                     std::span<const client::Range> kept_ranges) {
  const std::lock_guard lock(mutex_);
  // A page that was read during the invalidation may still be cached.
  absl::erase_if(pages_, [&](const auto& entry) {
    return entry.second.serial < end_serial && !failed_bytes_.contains(entry.first) &&
           !contains_offset(kept_ranges, entry.first);
  });
  has_reported_overflow_ = false;
}

std::optional<MappedFile::Eviction> MappedFile::plan_eviction() {
  const std::lock_guard lock(mutex_);
  if (pages_.size() * kPageSize <= kMaxCopiedBytes / 2) return std::nullopt;
  Eviction eviction{.end_serial = next_serial_ - kMaxCopiedBytes / 4 / kPageSize};
  std::vector<uint64_t> offsets;
  for (const auto& [offset, page] : pages_) {
    if (page.serial < eviction.end_serial) offsets.push_back(offset);
  }
  std::ranges::sort(offsets);
  std::vector<client::Range>& ranges = eviction.ranges;
  for (const uint64_t offset : offsets) {
    if (ranges.empty() || ranges.back().offset + ranges.back().length != offset)
      ranges.push_back({offset, 0});
    ranges.back().length += kPageSize;
  }
  return eviction;
}

}  // namespace rangefs::posix
