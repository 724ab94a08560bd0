#include "state/stale_page_guard.h"

#include <algorithm>

namespace rangefs {

std::unique_ptr<StalePageGuard> StalePageGuard::create(uint64_t holder_serial,
                                                       const LockTable& locks) {
  auto guard = std::make_unique<StalePageGuard>();
  guard->holder_serial_ = holder_serial;
  for (const auto& [owner, range, kind] : locks.list_locks()) {
    if (kind != LockKind::kExclusive) continue;
    for (const uint64_t boundary : {range.first, range.last + 1}) {
      if (boundary % kPageSize == 0) continue;
      guard->pages_[boundary - boundary % kPageSize].locked_ranges.push_back(range);
    }
  }
  return guard->pages_.empty() ? nullptr : std::move(guard);
}

std::string_view StalePageGuard::merge_write(uint64_t client_serial, uint64_t offset,
                                             std::string_view data, std::string& buffer) const {
  if (client_serial != holder_serial_) return data;
  // An extended write always includes the first byte of its page.
  for (auto page = pages_.lower_bound(offset);
       page != pages_.end() && page->first - offset < data.size(); ++page) {
    const auto& newer_bytes = page->second.newer_bytes;
    const size_t start = page->first - offset;
    for (size_t index = 0; index < std::min(newer_bytes.size(), data.size() - start); ++index) {
      if (!newer_bytes[index]) continue;
      if (buffer.empty()) buffer = data;
      buffer[start + index] = *newer_bytes[index];
    }
  }
  return buffer.empty() ? data : buffer;
}

void StalePageGuard::record_write(uint64_t client_serial, uint64_t offset, std::string_view data) {
  const uint64_t last = offset + data.size() - 1;
  const auto begin = pages_.lower_bound(offset - offset % kPageSize);
  const auto end = pages_.upper_bound(last);
  if (client_serial == holder_serial_) {
    pages_.erase(begin, end);  // These pages are flushed, and later writes are not extended.
    return;
  }
  std::for_each(begin, end, [&](auto& entry) {
    const uint64_t page_offset = entry.first;
    Page& page = entry.second;
    page.newer_bytes.resize(kPageSize);
    const uint64_t page_last = std::min(last, page_offset + kPageSize - 1);
    for (uint64_t position = std::max(offset, page_offset); position <= page_last; ++position) {
      page.newer_bytes[position - page_offset] = data[position - offset];
    }
    for (const LockRange& range : page.locked_ranges) {
      std::fill(page.newer_bytes.begin() + (std::max(range.first, page_offset) - page_offset),
                page.newer_bytes.begin() + std::min(range.last - page_offset, kPageSize - 1) + 1,
                std::nullopt);
    }
  });
}

}  // namespace rangefs
