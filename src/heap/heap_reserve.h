#pragma once

// The heap reserve is free memory that is already resident, in huge pages if the kernel has them.
// A burst of requests then takes no page faults, each of which can cost 20 us in a virtual machine,
// possibly under a mutex that every event loop needs. Builds with a sanitizer have no reserve.

#include <cstddef>
#include <thread>

namespace rangefs {

/// The reserve's target is half of the allocated memory, up to this size.
inline constexpr size_t kMaxHeapReserveSize = size_t{64} << 20;

/// Refills the reserve, and returns free memory to the kernel if there is far more than the target.
/// With `is_busy`, it does nothing while a quarter of the target remains. From the first call on,
/// the allocator returns no memory by itself.
void adjust_heap_reserve(bool is_busy);

/// Makes the next `size` bytes of the heap use huge pages even if it grows faster than the
/// reserve, as while a store is loaded. Takes only address space.
void map_huge_heap(size_t size);

/// Starts a thread that calls `adjust_heap_reserve` periodically, unless the process has a limit
/// on its address space or data segment.
[[nodiscard]] std::jthread start_heap_reserve_thread();

}  // namespace rangefs
