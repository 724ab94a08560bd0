#include "cluster/pending_parents.h"

#include <gmock/gmock.h>

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

VolumeMap make_map() {
  VolumeMap map;
  for (const auto& [path, group] : {std::pair{"/clients/east", "east"},
                                    {"/clients/local", "main"},
                                    {"/clients-2/west", "west"}}) {
    map.volumes.push_back({.path = path, .group = group, .state = VolumeState::kActive});
  }
  return map;
}

TEST(PendingParentsTest, OnlyTheOtherGroupsBelowTheDirectoryMustConfirm) {
  EXPECT_THAT(list_unconfirmed_groups(make_map(), {.path = "/clients"}, "main"),
              ElementsAre("east"));
  EXPECT_THAT(list_unconfirmed_groups(make_map(), {.path = "/"}, "main"),
              ElementsAre("east", "west"));
}

TEST(PendingParentsTest, AGroupConfirmsOnlyWhatItHasApplied) {
  VolumeMap map = make_map();
  replace_pending_parents(map, {{1, "/clients", {0700}}});
  confirm_pending_parents(map, make_map(), "east");
  EXPECT_THAT(map.pending_parents[0].confirmed_groups, IsEmpty());
  confirm_pending_parents(map, VolumeMap{map}, "east");
  EXPECT_THAT(list_unconfirmed_groups(map, map.pending_parents[0], "main"), IsEmpty());
}

TEST(PendingParentsTest, AConfirmationDoesNotCountForALaterRequest) {
  VolumeMap map = make_map();
  map.pending_parents = {{1, "/clients", {0700}, {"east"}}};
  EXPECT_THAT(replace_pending_parents(map, {{1, "/clients", {0700}}}), IsEmpty());
  EXPECT_THAT(map.pending_parents[0].confirmed_groups, ElementsAre("east"));
  EXPECT_EQ(replace_pending_parents(map, {{2, "/clients", {0700}}}).size(), 1);
  EXPECT_THAT(map.pending_parents[0].confirmed_groups, IsEmpty());
}

TEST(PendingParentsTest, TheVersionGrowsOnlyWithAChangeOfTheEnforcedParents) {
  VolumeMap map{.pending_parents = {{1, "/clients", {0700}}}, .parents_version = 5};
  const VolumeMap previous = map;
  map.pending_parents[0].confirmed_groups = {"east"};
  update_parents_version(map, previous, /*time_microseconds=*/100);
  EXPECT_EQ(map.parents_version, 5);
  map.pending_parents.clear();
  update_parents_version(map, previous, /*time_microseconds=*/100);
  EXPECT_EQ(map.parents_version, 100);
}

TEST(PendingParentsTest, TheVersionPassesThatOfAGroupAlsoIfTheClockIsBehind) {
  VolumeMap map{.parents_version = 5, .min_parents_version = 200};
  EXPECT_TRUE(has_outdated_parents(map, 200));
  update_parents_version(map, VolumeMap{map}, /*time_microseconds=*/100);
  EXPECT_FALSE(has_outdated_parents(map, 200));
}

TEST(PendingParentsTest, AMapWithoutAVersionOnlyAddsToTheAppliedParents) {
  const VolumeParents::value_type applied{{"clients"}, {0700}};
  const VolumeParents::value_type published{{"clients"}, {0750}};
  VolumeMap map{.parents = {{"/clients", published.second}}};
  const VolumeParents both = {applied, published};
  EXPECT_EQ(select_enforced_parents(map, /*applied_version=*/5, {applied}), both);
  EXPECT_EQ(select_enforced_parents(map, /*applied_version=*/5, both), both);
  // The root group has never published a version.
  EXPECT_EQ(select_enforced_parents(map, /*applied_version=*/0, both), VolumeParents{published});
  map.parents_version = 4;
  EXPECT_EQ(select_enforced_parents(map, /*applied_version=*/5, {applied}), VolumeParents{applied});
  map.parents_version = 6;
  EXPECT_EQ(select_enforced_parents(map, /*applied_version=*/5, both), VolumeParents{published});
}

}  // namespace
}  // namespace rangefs
