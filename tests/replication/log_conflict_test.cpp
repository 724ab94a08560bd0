#include "replication/core/log_conflict.h"

#include <gtest/gtest.h>

#include <vector>

namespace rangefs {
namespace {

constexpr LogPosition make_position(uint64_t epoch, uint64_t index) {
  return (epoch << kEpochShift) + index;
}

const EpochId kFirstId{.epoch = 1, .random_value = {1}};

/// The standby's log ends at index 20 of epoch 1, and the primary's left that epoch at index 10.
bool has_conflict(uint64_t next_epoch, uint64_t committed_index, bool has_next_id, bool has_fork) {
  const LogPosition fork = make_position(1, 10);
  std::vector<EpochId> primary_ids = {kFirstId};
  if (has_next_id) primary_ids.push_back({.epoch = next_epoch, .previous_end = fork});
  return has_log_conflict({.own_ids = {&kFirstId, 1},
                           .own_position = make_position(1, 20),
                           .committed_position = make_position(1, committed_index),
                           .primary_ids = primary_ids,
                           .primary_epoch = next_epoch,
                           .fork_position = has_fork ? std::optional{fork} : std::nullopt});
}

TEST(LogConflictTest, OnlyEntriesThatAnElectionHasRejectedMayBeDiscarded) {
  for (const auto& [has_next_id, has_fork] :
       {std::pair{true, true}, {true, false}, {false, true}}) {
    EXPECT_FALSE(has_conflict(2, 10, has_next_id, has_fork));
    EXPECT_TRUE(has_conflict(2, 11, has_next_id, has_fork));
    EXPECT_TRUE(has_conflict(1 + kMinSkippedEpochCount, 0, has_next_id, has_fork));
  }
}

TEST(LogConflictTest, ALogThatEndsBeforeANewStartNeedsOnlyASnapshot) {
  const std::vector<EpochId> primary_ids = {kFirstId,
                                            {.epoch = 5000, .previous_end = make_position(1, 10)}};
  EXPECT_FALSE(has_log_conflict({.own_ids = {&kFirstId, 1},
                                 .own_position = make_position(1, 10),
                                 .committed_position = make_position(1, 10),
                                 .primary_ids = primary_ids,
                                 .primary_epoch = 5000}));
}

TEST(LogConflictTest, TheFirstEpochOfANewStartConflictsOnlyIfItHasServed) {
  std::vector<EpochId> own_ids = {kFirstId};
  const auto has_conflict_after_skip = [&](uint64_t committed_index) {
    return has_log_conflict({.own_ids = own_ids,
                             .own_position = make_position(5000, 1),
                             .committed_position = make_position(1, committed_index),
                             .primary_ids = {&kFirstId, 1},
                             .primary_epoch = 5001,
                             .fork_position = make_position(1, 10)});
  };
  EXPECT_FALSE(has_conflict_after_skip(10));
  EXPECT_TRUE(has_conflict_after_skip(11));
  own_ids.push_back({.epoch = 5000, .random_value = {2}});
  EXPECT_TRUE(has_conflict_after_skip(10));
}

TEST(LogConflictTest, AnEpochThatHasServedTwiceConflicts) {
  const EpochId other_id{.epoch = 1, .random_value = {2}};
  EXPECT_TRUE(has_log_conflict({.own_ids = {&kFirstId, 1},
                                .own_position = make_position(1, 10),
                                .primary_ids = {&other_id, 1},
                                .primary_epoch = 1}));
}

}  // namespace
}  // namespace rangefs
