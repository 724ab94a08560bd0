#include "locks/wait_graph.h"

#include <gtest/gtest.h>

#include <map>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// For each process, the blockers of each of its requests. Higher numbers began to wait later.
using Waits = std::map<uint32_t, std::vector<std::vector<uint32_t>>>;
/// The index of the failed request, by process.
using Failures = std::map<uint32_t, size_t>;

class WaitGraphTest : public testing::Test {
 protected:
  std::optional<size_t> report_waits(const Waits::value_type& entry, uint64_t wait_set_id = 1) {
    WaitReport report{wait_set_id};
    for (const auto& blockers : entry.second) {
      auto& keys = report.blockers.emplace_back();
      for (const uint32_t blocker : blockers) keys.emplace_back(1, blocker);
    }
    return graph_.add_report({1, entry.first}, report, entry.first * 1ms, now_);
  }

  /// Every process reports `round_count` times, or until one of its requests fails.
  Failures run_rounds(const Waits& waits, int round_count = 10) {
    Failures failures;
    for (int round = 0; round < round_count; ++round) {
      for (const auto& entry : waits) {
        if (failures.contains(entry.first)) continue;
        if (const auto index = report_waits(entry)) failures[entry.first] = *index;
      }
    }
    return failures;
  }

  WaitGraph graph_;
  Duration now_ = 1h;
};

TEST_F(WaitGraphTest, FailsOneRequestOfEachDeadlock) {
  const struct {
    const char* name;
    Waits waits;
    Failures expected;
  } test_cases[] = {
      {"chain", {{1, {{2}}}, {2, {{3}}}}, {}},
      {"two processes", {{1, {{2}}}, {2, {{1}}}}, {{2, 0}}},
      {"one process", {{1, {{1}}}}, {{1, 0}}},
      {"later bystander", {{1, {{2}}}, {2, {{1}}}, {3, {{1}}}}, {{2, 0}}},
      {"second reader", {{1, {{9, 2}}}, {2, {{1}}}}, {{2, 0}}},
      {"thread that can continue", {{1, {{2}, {9}}}, {2, {{1}}}}, {}},
      {"request without a blocker", {{1, {{2}, {}}}, {2, {{1}}}}, {}},
      {"two threads", {{1, {{1}}}, {2, {{3}}}, {3, {{1}, {2}}}}, {{1, 0}}},
      {"two cycles", {{1, {{2}}}, {2, {{1}}}, {3, {{4}}}, {4, {{3}}}}, {{2, 0}, {4, 0}}},
  };
  for (const auto& [name, waits, expected] : test_cases) {
    graph_ = {};
    EXPECT_EQ(run_rounds(waits), expected) << name;
  }
}

TEST_F(WaitGraphTest, FindsALongCycle) {
  Waits waits;
  for (uint32_t index = 0; index < 200; ++index) waits[index] = {{(index + 1) % 200}};
  EXPECT_EQ(run_rounds(waits, 3), (Failures{{199, 0}}));
}

TEST_F(WaitGraphTest, IgnoresACycleWhoseMemberHasStoppedReporting) {
  run_rounds({{1, {{2}}}});
  EXPECT_EQ(run_rounds({{2, {{1}}}}), Failures{});
}

TEST_F(WaitGraphTest, IgnoresACycleWhoseMemberRunsBetweenItsReports) {
  for (uint64_t round = 0; round < 10; ++round) {
    EXPECT_FALSE(report_waits({1, {{2}}}, round));
    EXPECT_FALSE(report_waits({2, {{1}}}));
  }
}

TEST_F(WaitGraphTest, ExpiredReportsFreeTheirRoom) {
  run_rounds({{9, {std::vector<uint32_t>(WaitGraph::kMaxEdgeCount, 8)}}}, 1);
  const Waits waits{{1, {{2}}}, {2, {{1}}}};
  EXPECT_EQ(run_rounds(waits), Failures{});
  now_ += WaitGraph::kReportLifetime;
  EXPECT_EQ(run_rounds(waits), (Failures{{2, 0}}));
}

}  // namespace
}  // namespace rangefs
