#include "posix/files/search_check_table.h"

#include <gtest/gtest.h>

#include "posix/fakes.h"

namespace rangefs::posix::test {
namespace {

class SearchCheckTableTest : public testing::Test {
 protected:
  FakeProcessInspector processes_;
  SearchCheckTable table_;
};

TEST_F(SearchCheckTableTest, APrivateDirectoryNeedsAConfirmationForEachCheck) {
  table_.record_private_reply(10, /*change=*/1, processes_);
  table_.record_private_reply(11, /*change=*/1, processes_);
  table_.confirm_check(10);
  EXPECT_TRUE(table_.has_passed_check(10));
  EXPECT_FALSE(table_.has_passed_check(11));
  table_.record_private_reply(10, /*change=*/1, processes_);
  EXPECT_FALSE(table_.has_passed_check(10));
}

TEST_F(SearchCheckTableTest, OnlyALaterSearchableModeCountsForOtherThreads) {
  table_.record_private_reply(10, /*change=*/2, processes_);
  table_.record_searchable_reply(11, /*change=*/1);
  EXPECT_FALSE(table_.has_passed_check(10));
  table_.record_searchable_reply(11, /*change=*/3);
  EXPECT_TRUE(table_.has_passed_check(10));
}

TEST_F(SearchCheckTableTest, AThreadWithoutAnIdNeverPasses) {
  table_.confirm_check(0);
  EXPECT_FALSE(table_.has_passed_check(0));
}

TEST_F(SearchCheckTableTest, ForgetsOnlyThreadsThatHaveExited) {
  processes_.exited_ids.insert(11);
  for (pid_t thread_id = 10; thread_id < 1000; ++thread_id) {
    table_.record_private_reply(thread_id, /*change=*/1, processes_);
  }
  EXPECT_FALSE(table_.has_passed_check(10));
  EXPECT_TRUE(table_.has_passed_check(11));
}

}  // namespace
}  // namespace rangefs::posix::test
