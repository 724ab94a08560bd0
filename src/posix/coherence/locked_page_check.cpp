#include "posix/coherence/locked_page_check.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "posix/platform/completion_group.h"

namespace rangefs::posix {
namespace {

/// The other client's write waits for the comparison, for at most 1 s.
constexpr size_t kMaxComparedPageCount = 256;
constexpr Duration kComparisonTimeout = std::chrono::milliseconds{500};

const uint64_t kPageSize = getpagesize();

/// The pages of the file that `inode`'s exclusive locks touch.
std::vector<client::Range> list_locked_page_ranges(const Inode& inode) {
  std::vector<client::Range> locked_ranges = inode.locks.list_exclusive_ranges();
  std::ranges::sort(locked_ranges, {}, &client::Range::offset);
  std::vector<client::Range> ranges;
  uint64_t end_offset = 0;
  const uint64_t size = inode.kernel_size.get_latest();
  for (const client::Range range : locked_ranges) {
    if (range.offset >= size) break;
    const uint64_t offset = std::max(end_offset, range.offset / kPageSize * kPageSize);
    const uint64_t last_offset = range.offset + std::min(range.length, size - range.offset) - 1;
    end_offset = std::max(end_offset, (last_offset / kPageSize + 1) * kPageSize);
    if (offset < end_offset) ranges.push_back({offset, end_offset - offset});
  }
  return ranges;
}

std::vector<client::Range> subtract_pages(const std::vector<client::Range>& ranges,
                                          const std::set<uint64_t>& page_offsets) {
  std::vector<client::Range> parts;
  for (const client::Range range : ranges) {
    uint64_t offset = range.offset;
    const uint64_t end_offset = range.offset + range.length;
    for (auto page = page_offsets.lower_bound(offset);
         page != page_offsets.end() && *page < end_offset; ++page) {
      if (offset < *page) parts.push_back({offset, *page - offset});
      offset = *page + kPageSize;
    }
    if (offset < end_offset) parts.push_back({offset, end_offset - offset});
  }
  return parts;
}

}  // namespace

void find_current_locked_ranges(Scheduler& scheduler, FileServer& server,
                                const std::shared_ptr<Inode>& inode,
                                const std::function<void(std::vector<client::Range>)>& callback) {
  MappedFile& mapped = *inode->mapped_file;
  const std::vector<client::Range> ranges = list_locked_page_ranges(*inode);
  if (ranges.empty() || mapped.pending_reads.has_repetition()) return callback({});
  const std::vector<uint64_t> page_offsets = mapped.list_copied_pages(ranges);
  if (page_offsets.size() > kMaxComparedPageCount) return callback({});
  // Every other page in those ranges is then from a read that is sent later.
  std::ignore = mapped.pending_reads.exclude_reads();
  if (page_offsets.empty()) return callback(ranges);

  const auto stale_offsets =
      std::make_shared<std::set<uint64_t>>(page_offsets.begin(), page_offsets.end());
  const auto finish = [=,
                       has_finished = std::make_shared<std::atomic<bool>>()](int /*error_number*/) {
    if (!has_finished->exchange(true)) callback(subtract_pages(ranges, *stale_offsets));
  };
  scheduler.call_after(kComparisonTimeout, [finish] { finish(ETIMEDOUT); });
  const client::File file = inode->read_write_files.get_any_file();
  // The report of the change has ended the watch, which the pages that stay need.
  server.watch_data(file, [=, &server, &mapped](const client::Result<void>& watched) {
    const auto completion = std::make_shared<CompletionGroup>(finish);
    if (!watched) return;
    for (const uint64_t offset : page_offsets) {
      const auto page = std::make_shared<std::string>(kPageSize, '\0');
      server.read_data(file, offset, std::as_writable_bytes(std::span{*page}),
                       [inode, completion, stale_offsets, offset, page,
                        &mapped](const client::Result<size_t>& size) {
                         if (size && mapped.has_equal_copy(offset, *page))
                           stale_offsets->erase(offset);
                       });
    }
  });
}

}  // namespace rangefs::posix
