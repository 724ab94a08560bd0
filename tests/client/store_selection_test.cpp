#include "client/driver/store_selection.h"

#include <gtest/gtest.h>

namespace rangefs::client {
namespace {

class StoreSelectionTest : public testing::Test {
 protected:
  void record_answer(const std::string& address, const std::string& store_id, bool is_root,
                     std::vector<std::string> listed_addresses) {
    ServerStream server{*parse_endpoint(address), Stream{UniqueFd{}}};
    server.members = {.store_id = store_id, .addresses = std::move(listed_addresses)};
    server.has_other_root_group = !is_root;
    selection_.record_answer(server);
  }

  StoreSelection selection_{{*parse_endpoint("a"), *parse_endpoint("b"), *parse_endpoint("c")}};
};

TEST_F(StoreSelectionTest, OneAnswerSufficesIfItListsAllAddresses) {
  record_answer("a", "east", /*is_root=*/false, {"a", "b", "c"});
  EXPECT_TRUE(selection_.is_decided());
  EXPECT_EQ(selection_.select_store(), "east");
}

TEST_F(StoreSelectionTest, OneRootMemberPrecedesTwoMembersOfAnotherGroup) {
  record_answer("b", "east", /*is_root=*/false, {"b", "c", "x"});
  EXPECT_FALSE(selection_.is_decided());
  record_answer("a", "main", /*is_root=*/true, {"a", "y", "z"});
  EXPECT_EQ(selection_.select_store(), "main");
}

TEST_F(StoreSelectionTest, OneReusedAddressSelectsNothingWhileTheOthersAreSilent) {
  record_answer("c", "east", /*is_root=*/false, {"c", "x", "y"});
  EXPECT_EQ(selection_.select_store(), std::nullopt);
}

TEST_F(StoreSelectionTest, TwoRootGroupsSelectNothingAlsoIfOneHasMostAddresses) {
  record_answer("c", "other", /*is_root=*/true, {"b", "c", "x"});
  EXPECT_FALSE(selection_.is_decided());
  record_answer("a", "main", /*is_root=*/true, {"a", "y", "z"});
  EXPECT_EQ(selection_.select_store(), std::nullopt);
}

TEST_F(StoreSelectionTest, TheStoresOfOneGroupAreComparedByTheirAddresses) {
  record_answer("c", "former", /*is_root=*/true, {"x", "y", "z"});
  record_answer("a", "main", /*is_root=*/true, {"x", "y", "z"});
  EXPECT_EQ(selection_.select_store(), std::nullopt);
  record_answer("b", "main", /*is_root=*/true, {"x", "y", "z"});
  EXPECT_EQ(selection_.select_store(), "main");
}

}  // namespace
}  // namespace rangefs::client
