#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "cluster/pending_parents.h"
#include "cluster/reassignments.h"
#include "cluster/volume_directories.h"
#include "storage/support/memory_disk.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

TEST(VolumeMapTest, NormalizesPathsAndRejectsInvalidOnes) {
  EXPECT_EQ(normalize_volume_path("clients//east/"), "/clients/east");
  for (const std::string& path :
       std::vector<std::string>{"", "/", "/a/..", "/\xff", std::string(256, 'a')}) {
    EXPECT_FALSE(normalize_volume_path(path)) << path;
  }
}

TEST(VolumeMapTest, ALaterReassignmentTakesAVolumeFromItsFormerGroup) {
  const auto store = LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  const VolumeMap snapshot{
      .volumes = {{.path = "/a", .group = "east", .state = VolumeState::kActive}}};
  VolumeMap current{.volumes = {{.path = "/a", .group = "west"}},
                    .lost_volumes = {{"/a", {.group = "west", .former_groups = {{"east", true}}}}}};
  current.record_reassignment("/a", /*time_microseconds=*/100);
  EXPECT_NE(store_reassignments(*store, current, "main"), 0);
  EXPECT_EQ(store_reassignments(*store, current, "main"), 0);

  VolumeMap map = snapshot;
  restore_reassignments(*store, map, "other");
  EXPECT_EQ(map, snapshot);
  restore_reassignments(*store, map, "main");
  EXPECT_THAT(map.volumes, testing::IsEmpty());
  EXPECT_EQ(map.lost_volumes.at("/a").group, "west");
  EXPECT_THAT(map.list_serving_former_groups("/a"), testing::ElementsAre("east"));

  // As after a write by release 0.5.0.
  map = current;
  map.reassignments.clear();
  restore_reassignments(*store, map, "main");
  EXPECT_EQ(map, current);

  // The volume returns to east, by a clock that is behind.
  map.lost_volumes.at("/a").reassign_volume("east");
  map.volumes = snapshot.volumes;
  map.record_reassignment("/a", /*time_microseconds=*/50);
  restore_reassignments(*store, map, "main");
  EXPECT_EQ(map.volumes, snapshot.volumes);
}

TEST(VolumeMapTest, RejectsUnknownGroupsAndOverlappingVolumes) {
  VolumeMap map{.groups = {{"one", {}}, {"two", {}}}};
  EXPECT_THAT(map.add_volume({.path = "/a", .group = "three"}).error(),
              HasSubstr("has not joined"));
  ASSERT_TRUE(map.add_volume({.path = "/a/b", .group = "one"}));
  EXPECT_TRUE(map.add_volume({.path = "/a/b/", .group = "one"}));
  EXPECT_EQ(map.volumes.size(), 1);
  for (const char* path : {"/a", "/a/b", "/a/b/c"}) {
    EXPECT_THAT(map.add_volume({.path = path, .group = "two"}).error(), HasSubstr("overlaps"));
  }
  EXPECT_TRUE(map.add_volume({.path = "/a/bc", .group = "two"}));
}

TEST(VolumeMapTest, OnlyItsOwnGroupTakesThePathOfALostVolume) {
  const VolumeMap map{.lost_volumes = {{"/a/b", {"one"}}}};
  EXPECT_TRUE(map.check_lost_volumes({.path = "/a/b", .group = "one"}));
  EXPECT_TRUE(map.check_lost_volumes({.path = "/a/bc", .group = "two"}));
  EXPECT_THAT(map.check_lost_volumes({.path = "/a/b", .group = "two"}).error(),
              HasSubstr("--group one"));
  for (const char* path : {"/a", "/a/b/c"}) {
    EXPECT_THAT(map.check_lost_volumes({.path = path, .group = "one"}).error(),
                HasSubstr("overlaps"));
  }
}

TEST(VolumeMapTest, ListsReferralsWithUniversalAddresses) {
  const VolumeMap map{
      .groups = {{"root", {}}, {"east", {{"192.0.2.1:2049", "[2001:db8::1]:258", "files-a:258"}}}},
      .volumes = {{.id = 1, .path = "/local", .group = "root", .state = VolumeState::kActive},
                  {.id = 2, .path = "/a/b", .group = "east", .state = VolumeState::kActive},
                  {.id = 3, .path = "/new", .group = "east"}}};
  const auto volumes = list_remote_volumes(map, "root");
  ASSERT_EQ(volumes.size(), 1);
  EXPECT_THAT(volumes[0].path, testing::ElementsAre("a", "b"));
  EXPECT_THAT(volumes[0].servers,
              testing::ElementsAre("192.0.2.1", "2001:db8::1.1.2", "files-a:258"));
}

TEST(VolumeDirectoriesTest, NeverHidesData) {
  const auto store = LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  const FileId plain_id =
      store->create_file(kRootFileId, "plain", {.type = FileType::kDirectory})->metadata.file_id;
  ASSERT_TRUE(store->create_file(plain_id, "ledger", {}));
  EXPECT_THAT(create_volume_directory(*store, {.path = "/plain"}, 1).error(),
              HasSubstr("not an empty"));
  EXPECT_THAT(create_volume_directory(*store, {.path = "/plain/ledger/x"}, 1).error(),
              HasSubstr("not an empty"));

  ASSERT_TRUE(create_volume_directory(*store, {.path = "/volume"}, 1));
  const FileId root_id = store->lookup_name(kRootFileId, "volume").value();
  ASSERT_TRUE(store->create_file(root_id, "ledger", {}));
  EXPECT_FALSE(create_volume_directory(*store, {.path = "/volume"}, 2 | kReferralVolumeFlag));
  EXPECT_TRUE(create_volume_directory(*store, {.path = "/volume"}, 2));
  EXPECT_EQ(store->lookup_name(kRootFileId, "volume"), root_id);
}

TEST(VolumeDirectoriesTest, ReplacesAnEmptyRootOnlyIfItWasNeverUsed) {
  const auto store = LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  ASSERT_TRUE(create_volume_directory(*store, {.path = "/volume", .mode = 0770}, 1));
  ASSERT_TRUE(create_volume_directory(*store, {.path = "/volume", .mode = 0777}, 2));
  const FileMetadata root = lookup_volume_path(*store, "/volume").value();
  EXPECT_EQ(root.mode, 0770);
  ASSERT_TRUE(create_volume_directory(*store, {.path = "/volume", .mode = 0700}, 3, root.file_id));
  EXPECT_EQ(lookup_volume_path(*store, "/volume")->mode, 0700);
}

TEST(VolumeDirectoriesTest, RefusesAParentThatAUserControls) {
  const auto store = LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  ASSERT_TRUE(store->update_metadata(kRootFileId, {.mode = 01777, .uid = 0}));
  for (const auto& [name, mode, uid] :
       {std::tuple{"open", 0755U, 0U}, {"private", 0750U, 0U}, {"owned", 0755U, 1235U}}) {
    ASSERT_TRUE(store->create_file(
        kRootFileId, name, {.type = FileType::kDirectory, .metadata = {.mode = mode, .uid = uid}}));
  }
  EXPECT_TRUE(check_own_parents(*store, "/open/new/volume"));
  EXPECT_TRUE(check_own_parents(*store, "/owned"));
  EXPECT_FALSE(check_own_parents(*store, "/private/volume"));
  EXPECT_FALSE(check_own_parents(*store, "/owned/new/volume"));
}

TEST(VolumeMapTest, AFullMapRefusesOnlyGrowth) {
  std::minstd_rand random;
  const auto make_security = [&](size_t user_count) {
    std::string text = "user::rwx,group::r-x,mask::r-x,other::---";
    for (size_t index = 0; index < user_count; ++index) {
      text += fmt::format(",user:{}:r-x", random());
    }
    return FileSecurity{.mode = 0750, .acl = Acl::parse_text(text).value()};
  };
  VolumeMap map{.groups = {{"east", {}}}};
  while (map.has_room()) {
    for (int count = 0; count < 20; ++count) {
      map.parents[fmt::format("/{}", map.parents.size())] = make_security(400);
    }
  }
  map.pending_parents = {{1, "/1", make_security(401)}, {2, "/2", make_security(399)}};
  EXPECT_THAT(remove_oversized_parents(map), testing::ElementsAre(1));
  EXPECT_EQ(map.pending_parents.at(0).id, 2);
  EXPECT_THAT(map.add_volume({.path = "/new", .group = "east"}).error(), HasSubstr("too large"));
  EXPECT_FALSE(normalize_volume_path("/.snapshot"));
}

TEST(VolumeDirectoriesTest, ARestoredReferralKeepsTheFilesThatOccupiedItsPath) {
  const auto store = LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  const FileId directory_id =
      store->create_file(kRootFileId, "east", {.type = FileType::kDirectory})->metadata.file_id;
  ASSERT_TRUE(store->create_file(directory_id, "ledger", {}));
  const FileId file_id = store->create_file(kRootFileId, "clients", {})->metadata.file_id;
  for (const char* path : {"/east", "/clients/west"}) {
    ASSERT_TRUE(restore_referral(*store, {.id = 1, .path = path}));
    EXPECT_TRUE(is_referral(lookup_volume_path(*store, path).value()));
  }
  EXPECT_TRUE(lookup_volume_path(*store, fmt::format("/east.displaced-{}/ledger", directory_id)));
  EXPECT_TRUE(lookup_volume_path(*store, fmt::format("/clients.displaced-{}", file_id)));
}

TEST(VolumeDirectoriesTest, ReplacesOnlyEmptyVolumeRootsBelowANewVolume) {
  const auto store = LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  for (const char* path : {"/unused/a/b", "/used/empty", "/used/data"}) {
    ASSERT_TRUE(create_volume_directory(*store, {.path = path}, 1));
  }
  ASSERT_TRUE(store->create_file(lookup_volume_path(*store, "/used/data")->file_id, "directory",
                                 {.type = FileType::kDirectory}));
  EXPECT_TRUE(create_volume_directory(*store, {.path = "/unused"}, 2));
  EXPECT_FALSE(create_volume_directory(*store, {.path = "/used"}, 3));
  EXPECT_TRUE(lookup_volume_path(*store, "/used/empty"));
  EXPECT_TRUE(lookup_volume_path(*store, "/used/data/directory"));
}

}  // namespace
}  // namespace rangefs
