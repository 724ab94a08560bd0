#include "heap/heap_reserve.h"

#ifdef RANGEFS_HAS_JEMALLOC

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <vector>

#include "base/check.h"
#include "base/periodic_thread.h"
#include "base/scheduling.h"

// All threads and all sizes share one pool of free pages, any run of which may be split.
// jemalloc reads a new page of metadata before it writes it. The second fault of such a page
// interrupts every event loop to flush its TLB, so the metadata has huge pages.
const char* malloc_conf =
    "narenas:1,oversize_threshold:0,lg_extent_max_active_fit:63,metadata_thp:always";

namespace rangefs {
namespace {

constexpr size_t kHugePageSize = size_t{2} << 20;
/// Free memory is returned once it exceeds the target by this much.
constexpr size_t kMaxExcessSize = size_t{64} << 20;
constexpr std::chrono::milliseconds kAdjustmentInterval{250};
/// The process is busy if it uses more than this fraction of its CPUs.
constexpr double kBusyCpuFraction = 0.6;

size_t read_allocator_value(const char* name) {
  size_t value = 0;
  size_t size = sizeof value;
  RANGEFS_CHECK(mallctl(name, &value, &size, nullptr, 0) == 0);
  return value;
}

void write_allocator_value(const char* name, int64_t value) {
  RANGEFS_CHECK(mallctl(name, nullptr, nullptr, &value, sizeof value) == 0);
}

/// The allocator returns resident blocks first, so those are free again before the first fault.
void prefault_blocks(size_t block_count, size_t page_size) {
  std::vector<char*> blocks(block_count);
  for (char*& block : blocks) {
    block = static_cast<char*>(mallocx(kHugePageSize, MALLOCX_ALIGN(kHugePageSize)));
  }
  for (char* block : blocks) {
    if (block == nullptr) continue;
    madvise(block, kHugePageSize, MADV_HUGEPAGE);
    for (size_t offset = 0; offset < kHugePageSize; offset += page_size) block[offset] = 0;
    dallocx(block, 0);
  }
}

void purge_free_memory() {
  RANGEFS_CHECK(mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0) == 0);
}

bool is_address_space_limited() {
  return std::ranges::any_of(std::array{RLIMIT_DATA, RLIMIT_AS}, [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  });
}

}  // namespace

// The allocator keeps the mapping, and uses it before it maps more. Not with extent hooks: those of
// jemalloc 5.3 deadlock in a thread whose first call is a `free`.
void map_huge_heap(size_t size) {
  void* mapping = size < kHugePageSize ? nullptr : mallocx(size, MALLOCX_ALIGN(kHugePageSize));
  if (mapping == nullptr) return;
  madvise(mapping, size, MADV_HUGEPAGE);
  dallocx(mapping, 0);
  purge_free_memory();  // Otherwise it would count as resident.
}

void adjust_heap_reserve(bool is_busy) {
  write_allocator_value("arena.0.dirty_decay_ms", -1);
  write_allocator_value("epoch", 1);  // Refreshes the statistics.
  const size_t page_size = read_allocator_value("arenas.page");
  const size_t free_size = read_allocator_value("stats.arenas.0.pdirty") * page_size;
  const size_t target_size =
      std::min(read_allocator_value("stats.active") / 2, kMaxHeapReserveSize);
  if (is_busy && free_size >= target_size / 4) return;
  const bool has_excess = free_size > target_size + kMaxExcessSize;
  if (has_excess) purge_free_memory();
  if (has_excess || free_size < target_size)
    prefault_blocks(target_size / kHugePageSize, page_size);
}

std::jthread start_heap_reserve_thread() {
  // Near such a limit, each refill maps new blocks until no address space is left.
  if (is_address_space_limited()) return {};
  const double busy_ticks = kBusyCpuFraction * static_cast<double>(count_usable_cpus()) *
                            std::chrono::duration<double>(kAdjustmentInterval).count() *
                            CLOCKS_PER_SEC;
  return start_periodic_thread([busy_ticks, last_ticks = std::optional<clock_t>{}]() mutable {
    if (!last_ticks) {
      pthread_setname_np(pthread_self(), "rangefs-heap");
      request_background_scheduling();
    }
    adjust_heap_reserve(last_ticks && static_cast<double>(std::clock() - *last_ticks) > busy_ticks);
    last_ticks = std::clock();
    return kAdjustmentInterval;
  });
}

}  // namespace rangefs

#else

void rangefs::map_huge_heap(size_t /*size*/) {}
std::jthread rangefs::start_heap_reserve_thread() { return {}; }

#endif
