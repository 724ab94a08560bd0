#pragma once

// With thousands of clients, a request finds none of its state in the processor's cache. Loading
// all of an object's lines at once costs one memory latency instead of one for each line.

#include <cstddef>
#include <span>

namespace rangefs {

using MemoryRegion = std::span<const std::byte>;

MemoryRegion get_memory_region(const auto& object) { return std::as_bytes(std::span{&object, 1}); }

/// Requests the line for writing, because another core has usually modified it last.
[[gnu::always_inline]] inline void prefetch_line(const std::byte* address) {
#ifdef __x86_64__
  // Without -mprfchw, the builtin prefetches only for reading.
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, /*rw=*/1);
#endif
}

/// Does not access `region`, which may have been freed.
[[gnu::always_inline]] inline void prefetch_region(MemoryRegion region) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < region.size(); offset += kCacheLineSize) {
    prefetch_line(region.data() + offset);
  }
  if (!region.empty()) prefetch_line(region.data() + region.size() - 1);
}

[[gnu::always_inline]] inline void prefetch_object(const auto& object) {
  prefetch_region(get_memory_region(object));
}

}  // namespace rangefs
