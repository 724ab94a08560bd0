#include "base/scheduling.h"

#include <gmock/gmock.h>

#include <future>

namespace rangefs {
namespace {

std::vector<int> list_cpus_of_share(size_t index, size_t count) {
  return std::async(std::launch::async,
                    [=] {
                      restrict_to_cpu_share(index, count);
                      return list_available_cpus();
                    })
      .get();
}

TEST(SchedulingTest, SharesAreDisjointAndCoverEveryCpu) {
  const std::vector<int> cpus = list_available_cpus();
  for (size_t count = 1; count <= cpus.size(); ++count) {
    std::vector<int> shared_cpus;
    for (size_t index = 0; index < count; ++index) {
      for (const int cpu : list_cpus_of_share(index, count)) shared_cpus.push_back(cpu);
    }
    EXPECT_THAT(shared_cpus, testing::UnorderedElementsAreArray(cpus)) << "count=" << count;
  }
}

TEST(SchedulingTest, AThreadWithoutAShareKeepsEveryCpu) {
  const std::vector<int> cpus = list_available_cpus();
  EXPECT_EQ(list_cpus_of_share(cpus.size(), cpus.size()), cpus);
  EXPECT_EQ(list_cpus_of_share(0, cpus.size() + 1), cpus);
}

}  // namespace
}  // namespace rangefs
