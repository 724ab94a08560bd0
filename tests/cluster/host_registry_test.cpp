#include "cluster/host_registry.h"

#include <gmock/gmock.h>

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(HostRegistryTest, NamesTheGroupsThatListTheHostOrHaveSentNoList) {
  HostRegistry registry;
  registry.add_list({"east", 1, 1, {7}});
  registry.add_list({"west", 1, 1, {8}});
  EXPECT_THAT(registry.list_groups(7, {"east", "north", "west"}), ElementsAre("east", "north"));
}

TEST(HostRegistryTest, OnlyANewerListRemovesAHost) {
  HostRegistry registry;
  registry.add_list({"east", 2, 1, {7}});
  registry.add_list({"east", 1, 9, {8}});
  EXPECT_THAT(registry.list_groups(7, {"east"}), ElementsAre("east"));
  EXPECT_THAT(registry.list_groups(8, {"east"}), ElementsAre("east"));
  registry.add_list({"east", 2, 2, {}});
  EXPECT_THAT(registry.list_groups(7, {"east"}), IsEmpty());
}

}  // namespace
}  // namespace rangefs
