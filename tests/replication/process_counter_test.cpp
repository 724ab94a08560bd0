#include "replication/membership/process_counter.h"

#include <gtest/gtest.h>

#include "replication/test_group.h"

namespace rangefs {
namespace {

using enum ProcessCounter::Finding;

class ProcessCounterTest : public testing::Test {
 protected:
  ProcessCounter::Finding check_counter(ProcessCounter& counter, uint64_t disk_id = 1) {
    return counter.read_counter(client_, disk_id).value().finding;
  }
  void advance_counter(ProcessCounter& counter, uint64_t disk_id = 1) {
    ASSERT_TRUE(
        counter.advance_counter(client_, disk_id, counter.read_counter(client_, disk_id).value()));
  }

  TestEtcd etcd_;
  EtcdClient client_{{.endpoints = {"http://" + etcd_.get_address()}}, kTestTimeout};
  ProcessCounter image_{"/a", 7};
};

TEST_F(ProcessCounterTest, AnImageFindsTheLaterCountOfItsOwnProcess) {
  advance_counter(image_);
  ProcessCounter original("/a", 7);
  advance_counter(original);
  EXPECT_EQ(check_counter(image_), kCurrent);
  advance_counter(original);
  EXPECT_EQ(check_counter(original), kCurrent);
  EXPECT_EQ(check_counter(image_), kLaterCount);
}

TEST_F(ProcessCounterTest, AnImageFindsALaterProcessOnlyOfItsOwnDisk) {
  advance_counter(image_);
  ProcessCounter successor("/a", 8);
  EXPECT_EQ(check_counter(successor), kCurrent);
  advance_counter(successor, 2);
  EXPECT_EQ(check_counter(image_), kCurrent);
  advance_counter(successor);
  EXPECT_EQ(check_counter(image_), kLaterProcess);
}

}  // namespace
}  // namespace rangefs
