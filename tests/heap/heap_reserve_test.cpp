#include "heap/heap_reserve.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <list>

namespace rangefs {
namespace {

using Objects = std::list<std::string>;

/// Allocates and writes objects of many sizes, on a thread that has not allocated before.
Objects allocate_objects(size_t total_mib) {
  Objects objects;
  std::thread([&] {
    for (size_t size = 0; size < total_mib << 20; size += objects.back().size()) {
      objects.emplace_back(16 + objects.size() * 37 % 5000, 'x');
    }
  }).join();
  return objects;
}

int64_t read_resident_mib() {
  int64_t page_count = 0;
  EXPECT_TRUE(std::ifstream("/proc/self/statm") >> page_count >> page_count);
  return page_count * getpagesize() >> 20;
}

class HeapReserveTest : public testing::Test {
 protected:
  /// Returns the memory that earlier tests of this process have freed.
  void SetUp() override { adjust_heap_reserve(/*is_busy=*/false); }
};

TEST_F(HeapReserveTest, ABurstOfAllocationsUsesResidentMemory) {
  const Objects state = allocate_objects(100);
  adjust_heap_reserve(/*is_busy=*/false);
  const int64_t resident_mib = read_resident_mib();
  const Objects burst = allocate_objects(40);
  EXPECT_LT(read_resident_mib(), resident_mib + 8);
}

TEST_F(HeapReserveTest, ABusyProcessRefillsOnlyANearlyEmptyReserve) {
  const Objects state = allocate_objects(100);
  adjust_heap_reserve(/*is_busy=*/false);
  const int64_t resident_mib = read_resident_mib();
  const Objects first_burst = allocate_objects(25);
  adjust_heap_reserve(/*is_busy=*/true);
  EXPECT_LT(read_resident_mib(), resident_mib + 8);
  const Objects second_burst = allocate_objects(20);
  adjust_heap_reserve(/*is_busy=*/true);
  EXPECT_GT(read_resident_mib(), resident_mib + 50);
}

TEST_F(HeapReserveTest, LimitsTheReserveAndReturnsFreedMemory) {
  const int64_t initial_mib = read_resident_mib();
  Objects state = allocate_objects(300);
  const int64_t allocated_mib = read_resident_mib();
  adjust_heap_reserve(/*is_busy=*/false);
  EXPECT_LT(read_resident_mib(), allocated_mib + int64_t{kMaxHeapReserveSize >> 20} + 8);
  state.clear();
  adjust_heap_reserve(/*is_busy=*/false);
  EXPECT_LT(read_resident_mib(), initial_mib + 32);
}

TEST_F(HeapReserveTest, AProcessWithALimitedAddressSpaceHasNoReserve) {
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    rlimit previous{};
    ASSERT_EQ(getrlimit(resource, &previous), 0);
    const rlimit limit{std::min(previous.rlim_cur, rlim_t{1} << 45), previous.rlim_max};
    ASSERT_EQ(setrlimit(resource, &limit), 0);
    EXPECT_FALSE(start_heap_reserve_thread().joinable());
    ASSERT_EQ(setrlimit(resource, &previous), 0);
  }
}

/// Whether the mapping that contains `address` has MADV_HUGEPAGE.
bool has_huge_page_flag(const void* address) {
  std::ifstream mappings{"/proc/self/smaps"};
  bool is_selected = false;
  for (std::string line; std::getline(mappings, line);) {
    if (void* start = nullptr, *end = nullptr;
        std::sscanf(line.c_str(), "%p-%p", &start, &end) == 2) {
      is_selected = start <= address && address < end;
    }
    if (is_selected && line.starts_with("VmFlags:")) return line.find(" hg") != std::string::npos;
  }
  return false;
}

TEST_F(HeapReserveTest, GrowthBeyondTheReserveUsesHugePagesIfTheKernelHasThem) {
  constexpr size_t kSize = size_t{1} << 30;
  const int64_t initial_mib = read_resident_mib();
  map_huge_heap(kSize);
  EXPECT_LT(read_resident_mib(), initial_mib + 8);
  std::string buffer;
  buffer.reserve(kSize / 4 * 3);
  EXPECT_EQ(has_huge_page_flag(buffer.data() + buffer.capacity() / 2),
            std::filesystem::exists("/sys/kernel/mm/transparent_hugepage"));
}

}  // namespace
}  // namespace rangefs
