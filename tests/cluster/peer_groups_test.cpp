#include "cluster/peer_groups.h"

#include <gmock/gmock.h>

#include "storage/support/memory_disk.h"

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PeerGroupsTest : public testing::Test {
 protected:
  static VolumeMap make_map(const std::string& group, VolumeState state) {
    return {.volumes = {{.path = "/volume", .group = group, .state = state}}};
  }

  const std::unique_ptr<LogStore> store =
      LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  PeerGroups peers{*store, "main", "main"};
};

TEST_F(PeerGroupsTest, NextPrimaryKnowsThePeersOfALostMap) {
  peers.apply_map(make_map("east", VolumeState::kActive));
  EXPECT_THAT(peers.list_exchanging_groups(), IsEmpty());
  peers.record_fence_exchange("east");
  peers.record_fence_exchange("west");

  PeerGroups next_peers{*store, "main", "main"};
  for (const VolumeMap& map :
       {VolumeMap{}, make_map("east", VolumeState::kCreating),
        make_map("east", VolumeState::kLinking), make_map("east", VolumeState::kFailed)}) {
    next_peers.apply_map(map);
    EXPECT_THAT(next_peers.list_groups(), ElementsAre("east"));
    EXPECT_THAT(next_peers.list_exchanging_groups(), ElementsAre("east"));
  }
}

TEST_F(PeerGroupsTest, RestoredStoreLearnsThePeersOfALostMap) {
  peers.apply_map({.lost_volumes = {{"/own", {"main"}}, {"/volume", {"east"}}}});
  EXPECT_THAT(peers.list_groups(), ElementsAre("east"));
  EXPECT_THAT(peers.list_lost_volumes({}), ElementsAre(testing::Pair("/volume", "east")));
  EXPECT_THAT(peers.list_lost_volumes(make_map("east", VolumeState::kActive)), IsEmpty());
}

TEST_F(PeerGroupsTest, GroupWhoseVolumeIsReassignedIsNoPeer) {
  peers.apply_map(make_map("east", VolumeState::kActive));
  peers.apply_map(make_map("west", VolumeState::kActive));
  EXPECT_THAT(peers.list_groups(), ElementsAre("west"));
  peers.apply_map(make_map("main", VolumeState::kActive));
  EXPECT_THAT(PeerGroups(*store, "main", "main").list_groups(), IsEmpty());
}

TEST_F(PeerGroupsTest, GroupWhoseVolumeFailedBeforeItWasActiveIsNoPeer) {
  peers.apply_map(make_map("east", VolumeState::kLinking));
  EXPECT_THAT(peers.list_groups(), ElementsAre("east"));
  peers.apply_map(make_map("east", VolumeState::kFailed));
  EXPECT_THAT(peers.list_groups(), IsEmpty());
}

TEST_F(PeerGroupsTest, NewRootGroupIsTheOnlyPeer) {
  peers.apply_map(make_map("east", VolumeState::kActive));
  EXPECT_THAT(PeerGroups(*store, "main", "north").list_groups(), ElementsAre("north"));
}

}  // namespace
}  // namespace rangefs
