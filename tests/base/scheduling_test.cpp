#include "base/scheduling.h"

#include <gmock/gmock.h>

#include <future>

#include "support/files.h"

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

TEST(SchedulingTest, ReadsTheLowestCpuQuotaOfACgroupAndItsAncestors) {
  const struct {
    const char* memberships;
    std::vector<std::pair<std::string, std::string>> files;
    std::optional<double> expected_quota;
  } test_cases[] = {
      {"0::/a/b\n", {{"a/b/cpu.max", "max 100000\n"}}, {}},
      {"0::/a/b\n", {{"a/cpu.max", "250000 100000\n"}, {"a/b/cpu.max", "400000 100000\n"}}, 2.5},
      {"0::/\n", {{"cpu.max", "50000 100000\n"}}, 0.5},
      {"3:cpuset:/\n2:cpu,cpuacct:/container\n",
       {{"cpu,cpuacct/cpu.cfs_quota_us", "300000\n"},
        {"cpu,cpuacct/cpu.cfs_period_us", "100000\n"}},
       3},
      {"1:cpu:/\n", {{"cpu/cpu.cfs_quota_us", "-1\n"}, {"cpu/cpu.cfs_period_us", "100000\n"}}, {}},
  };
  for (const auto& [memberships, files, expected_quota] : test_cases) {
    const TemporaryDirectory root;
    const auto write_file = [&](const std::string& name, const std::string& text) {
      std::filesystem::create_directories(std::filesystem::path(root.get_path(name)).parent_path());
      write_text_file(root.get_path(name), text);
    };
    write_file("proc/self/cgroup", memberships);
    for (const auto& [name, text] : files) write_file("sys/fs/cgroup/" + name, text);
    EXPECT_EQ(read_cpu_quota(root.get_path()), expected_quota) << memberships;
  }
}

TEST(SchedulingTest, AThreadWithoutAShareKeepsEveryCpu) {
  const std::vector<int> cpus = list_available_cpus();
  EXPECT_EQ(list_cpus_of_share(cpus.size(), cpus.size()), cpus);
  EXPECT_EQ(list_cpus_of_share(0, cpus.size() + 1), cpus);
}

}  // namespace
}  // namespace rangefs
