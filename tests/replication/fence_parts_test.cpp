#include "cluster/fence_parts.h"

#include <gtest/gtest.h>

#include <random>

#include "replication/test_group.h"

namespace rangefs {
namespace {

class FencePartsTest : public testing::Test {
 protected:
  FencePartsTest() {
    std::mt19937_64 random{1};
    fences_.fence_ids.resize(200'000);
    std::ranges::generate(fences_.fence_ids, std::ref(random));
    std::ranges::sort(fences_.fence_ids);
  }

  /// What another process finds with an entry that has `part_hashes`.
  GroupFences read_fences(const std::vector<uint64_t>& part_hashes) {
    FenceTable table = {{"east", {.part_hashes = part_hashes}}};
    EXPECT_TRUE(FenceParts(client_, "main").read_parts(table));
    return table.at("east");
  }

  TestEtcd etcd_;
  EtcdClient client_{{.endpoints = {"http://" + etcd_.get_address()}}, kTestTimeout};
  FenceParts writer_{client_, "main"};
  GroupFences fences_;
};

TEST_F(FencePartsTest, HoldAListThatExceedsTheRequestSizeOfEtcd) {
  ASSERT_TRUE(writer_.write_parts("east", fences_));
  const std::vector<uint64_t> previous_hashes = fences_.part_hashes;
  EXPECT_TRUE(read_fences(previous_hashes) == fences_);
  fences_.fence_ids.pop_back();
  ASSERT_TRUE(writer_.write_parts("east", fences_));
  EXPECT_TRUE(read_fences(fences_.part_hashes) == fences_);
  EXPECT_FALSE(read_fences(previous_hashes).is_complete);
}

TEST_F(FencePartsTest, AreWrittenAgainAfterTheLossOfEtcdsData) {
  ASSERT_TRUE(writer_.write_parts("east", fences_));
  etcd_.erase_data();
  ASSERT_TRUE(wait_until([&] {
    fences_.part_hashes.clear();
    return writer_.write_parts("east", fences_).has_value();
  }));
  EXPECT_TRUE(read_fences(fences_.part_hashes) == fences_);
}

}  // namespace
}  // namespace rangefs
