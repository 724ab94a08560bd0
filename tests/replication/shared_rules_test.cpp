// Client rules that one member of a group has, through failovers and the loss of etcd's data.

#include "cluster/shared_rules.h"

#include <gmock/gmock.h>
#include <httplib.h>
#include <rangefs/client.h>

#include "cluster/stored_rules.h"
#include "replication/test_group.h"
#include "storage/log_store.h"

namespace rangefs {
namespace {

class SharedRulesTest : public testing::Test {
 protected:
  static constexpr size_t kPublisher = 0;
  /// Longer than two polls of etcd.
  static constexpr std::chrono::seconds kObservationTime{3};

  void SetUp() override {
    group_.has_short_client_lease = true;
    write_text_file(settings_path_, "");
    start_publisher();
    group_.start_all();
    ASSERT_TRUE(open_file("/payroll"));
    ASSERT_TRUE(open_file("/public"));
  }
  void start_publisher() {
    group_.extra_arguments = {"--config", settings_path_};
    group_.start_member(kPublisher);
    group_.extra_arguments.clear();
  }
  void move_primary(size_t index) {
    ASSERT_TRUE(wait_until([&] {
      const size_t primary = group_.wait_until_in_sync();
      if (primary == index) return true;
      std::ignore = call_admin_command(group_.get_data_directory(primary), "switchover",
                                       {{"to", TestGroup::get_name(index)}});
      return false;
    }));
  }
  void load_rules(const std::string& text) {
    write_text_file(settings_path_, text);
    ASSERT_TRUE(call_admin_command(group_.get_data_directory(kPublisher), "reload"));
  }
  /// Leaves member 1 as the primary.
  void publish_rules() {
    move_primary(kPublisher);
    load_rules("[[client]]\nnetwork = '127.0.0.1'\npaths = '/public'");
    expect_refusals();
    move_primary(1);
  }
  void erase_etcd_data() {
    const auto response = httplib::Client{"http://" + group_.get_etcd().get_address()}.Post(
        "/v3/kv/deleterange", R"({"key": "AA==", "range_end": "AA=="})", "application/json");
    ASSERT_TRUE(response && response->status == 200);
  }
  void kill_all_members() { group_.kill_all(); }
  tl::expected<void, int> open_file(const char* path) {
    const auto client = client::Client::connect({.addresses = group_.get_nfs_addresses(),
                                                 .connect_timeout = kTestTimeout})
                            .value();
    const auto file = client->open(
        path, {.creation = client::Creation::kCreateIfMissing, .timeout = kTestTimeout});
    if (!file) return tl::make_unexpected(get_errno(file.error()));
    return {};
  }
  void expect_refusals() {
    ASSERT_TRUE(open_file("/public"));
    const auto end_time = std::chrono::steady_clock::now() + kObservationTime;
    while (std::chrono::steady_clock::now() < end_time) {
      ASSERT_EQ(open_file("/payroll"), tl::make_unexpected(EACCES));
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
    }
  }

  TemporaryDirectory directory_;
  const std::string settings_path_ = directory_.get_path("serve.toml");
  TestGroup group_;
};

TEST_F(SharedRulesTest, SurviveTheLossOfEtcdDataUntilTheirPublisherWithdrawsThem) {
  publish_rules();
  kill_all_members();
  erase_etcd_data();
  start_publisher();
  group_.start_all();
  move_primary(1);
  expect_refusals();
  load_rules("");
  EXPECT_TRUE(wait_until([&] { return open_file("/payroll").has_value(); }));
}

TEST_F(SharedRulesTest, SurviveTheLossOfEtcdDataWhileTheGroupServes) {
  publish_rules();
  erase_etcd_data();
  expect_refusals();
}

TEST_F(SharedRulesTest, SurviveTheLossOfEtcdDataAndOfTheirPublisher) {
  publish_rules();
  kill_all_members();
  erase_etcd_data();
  remove_all(group_.get_data_directory(kPublisher));
  group_.start_all();
  expect_refusals();
}

TEST_F(SharedRulesTest, ApplyWhenTheLastCopyServesAlone) {
  publish_rules();
  kill_all_members();
  remove(group_.get_data_directory(2) / "replica.json");
  erase_etcd_data();
  const ChildProcess server{group_.make_standalone_command(2)};
  expect_refusals();
}

TEST_F(SharedRulesTest, OfAStandbyApplyOnAPrimaryWithoutRules) {
  move_primary(1);
  load_rules("[[client]]\nnetwork = '127.0.0.1'\npaths = '/public'");
  ASSERT_TRUE(wait_until([&] { return !open_file("/payroll"); }));
  expect_refusals();
}

TEST(RuleCopyTest, RevertedRulesAreCopiedAgainAfterAHandover) {
  const TestEtcd etcd;
  const EtcdOptions etcd_options{.endpoints = {"http://" + etcd.get_address()}};
  const std::array<TemporaryDirectory, 3> directories;
  const auto store = LogStore::open(directories[2].get_path("store")).value();
  std::atomic<const char*> own_rules = "narrow";
  std::atomic<bool> is_primary = true;
  SharedRules publisher{{etcd_options, "main", "main", "a", directories[0].get_path(),
                         [&] { return own_rules.load(); }, [&] { return is_primary.load(); },
                         [](const std::string&) {}},
                        {}};
  const SharedRules standby{{etcd_options, "main", "main", "b", directories[1].get_path(),
                             [] { return ""; }, [] { return false; }, [](const std::string&) {}},
                            {}};
  const auto apply_rules = [&](const char* rules) {
    publisher.replicate_own_rules(rules);
    own_rules = rules;
  };
  const auto wait_for_copy = [&] {
    return wait_until([&] { return publisher.wait_until_copied().has_value(); });
  };
  publisher.attach_store(*store);
  ASSERT_TRUE(wait_for_copy());  // Ends just after an exchange with etcd.
  apply_rules("wide");
  is_primary = false;
  publisher.detach_store();
  apply_rules("narrow");

  ASSERT_TRUE(wait_for_copy());
  const auto entry = EtcdClient{etcd_options, kTestTimeout}.get_entry("/client-rules/main").value();
  const RulePublication published = decode_publication(entry.value().value).value();
  EXPECT_EQ(published.rules, "narrow");
  EXPECT_GT(published.time_us, find_stored_publication(*store).time_us);
}

}  // namespace
}  // namespace rangefs
