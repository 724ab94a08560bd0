// Opens and locks that are granted under a wildcard record, before their own entry is durable.

#include "state/protocol_fixture.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// `desktop_` has the delegations of three files. `clerk_` has opened "first", and so has a durable
/// wildcard record.
class WildcardRecordTest : public ProtocolTest {
 protected:
  WildcardRecordTest() {
    first_ = desktop_.open_file("first");
    ledger_ = desktop_.open_file("ledger");
    untouched_ = desktop_.open_file("untouched");
    clerk_.call_server(ExtensionsArgs{});
    close_file(clerk_, clerk_.open_file("first"));
  }

  static void close_file(TestClient& client, const OpenFile& file) {
    EXPECT_EQ(
        client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid}).status,
        Status::kOk);
  }
  static uint32_t send_mode(TestClient& client, const OpenFile& file, uint32_t mode) {
    const Attributes attributes{.mask = {Attr::kMode}, .mode = mode};
    const std::string values = encode_attribute_values(attributes);
    return client.send_request(PutFhArgs{file.filehandle},
                               SetAttrArgs{.attributes = {attributes.mask, values}});
  }
  static Status reclaim_open(TestClient& client, OpenFile file) {
    file.delegation.reset();
    return client.get_reply(client.send_reclaim(file)).status;
  }
  bool is_open_answered_without_sync(TestClient& client) {
    is_disk_stalled = true;
    return client.has_reply(client.send_open("ledger"));
  }
  bool is_served(std::string_view name) {
    return !server->describe_file(store->lookup_name(kRootFileId, name).value()).is_in_grace;
  }

  /// Returns the clerk's open of "ledger", which has a lock on record 0 that no entry records.
  OpenFile hand_over_and_lose_power() {
    is_disk_stalled = true;
    OpenFile file = clerk_.open_file("ledger");
    const uint32_t xid = clerk_.send_lock(file, 0);
    EXPECT_EQ(desktop_.return_delegation(ledger_), Status::kOk);
    ledger_.delegation.reset();
    EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
    restart_server();
    return file;
  }
  /// Leaves the desktop as the only holder of "ledger", without its delegation.
  void visit_ledger() {
    const OpenFile file = clerk_.open_file("ledger");
    desktop_.return_delegation(ledger_);
    ledger_.delegation.reset();
    close_file(clerk_, file);
    desktop_.open_file("later");  // Syncs the log.
  }
  /// Waits for the end of the hold-off, and gives the clerk a new wildcard record.
  void prepare_next_visit() {
    advance_time(5s, {&desktop_, &clerk_});
    desktop_.open_file("second");
    clerk_.open_file("second");
  }
  void recover_desktop(std::initializer_list<OpenFile*> files) {
    desktop_.establish_session();
    for (OpenFile* file : files) *file = desktop_.get_opened_file(desktop_.send_reclaim(*file));
    desktop_.complete_reclaims();
  }
  void expect_reclaimed_lock(const OpenFile& file) {
    clerk_.establish_session();
    const OpenFile reclaimed = clerk_.get_opened_file(clerk_.send_reclaim(file));
    EXPECT_EQ(clerk_.lock_record(reclaimed, 0, LockType::kWrite, true), Status::kOk);
    clerk_.complete_reclaims();
    TestClient& other = add_client("other");
    EXPECT_EQ(other.lock_record(other.open_file("ledger"), 0), Status::kDenied);
  }

  TestClient& desktop_ = add_client("desktop", 1000, true);
  TestClient& clerk_ = add_client("clerk", 2000, true);
  OpenFile first_;
  OpenFile ledger_;
  OpenFile untouched_;
};

TEST_F(WildcardRecordTest, OnlyTheFileThatWasHandedOverWaitsForTheClerk) {
  const OpenFile file = hand_over_and_lose_power();
  recover_desktop({&ledger_, &untouched_});
  EXPECT_FALSE(is_served("ledger"));
  EXPECT_TRUE(is_served("untouched"));
  EXPECT_TRUE(desktop_.take_callbacks().empty());
  expect_reclaimed_lock(file);
}

TEST_F(WildcardRecordTest, LockSurvivesASecondRestartAfterTheDesktopHasLeft) {
  const OpenFile file = hand_over_and_lose_power();
  recover_desktop({});
  restart_server();
  EXPECT_FALSE(is_served("ledger"));
  expect_reclaimed_lock(file);
}

TEST_F(WildcardRecordTest, ReclaimedLockSurvivesASecondRestart) {
  const OpenFile file = hand_over_and_lose_power();
  recover_desktop({});
  expect_reclaimed_lock(file);
  restart_server();
  clerk_.establish_session();
  EXPECT_EQ(reclaim_open(clerk_, file), Status::kOk);
  EXPECT_EQ(reclaim_open(clerk_, untouched_), Status::kNoGrace);
}

TEST_F(WildcardRecordTest, ClerkThatMissesTheGracePeriodCannotReclaim) {
  const OpenFile file = hand_over_and_lose_power();
  recover_desktop({&ledger_});
  advance_time(kLease + 1s, {&desktop_});
  EXPECT_EQ(desktop_.lock_record(ledger_, 0), Status::kOk);
  restart_server();
  clerk_.establish_session();
  EXPECT_EQ(reclaim_open(clerk_, file), Status::kNoGrace);
}

TEST_F(WildcardRecordTest, OpenOutlastsAModeChangeARemovalAndAShareReservation) {
  is_disk_stalled = true;
  const OpenFile file = clerk_.open_file("ledger");
  restart_server();
  recover_desktop({&ledger_});
  EXPECT_EQ(desktop_.get_reply(desktop_.send_open("ledger", kShareBoth, kShareBoth)).status,
            Status::kGrace);
  ASSERT_EQ(desktop_.get_reply(send_mode(desktop_, ledger_, 0600)).status, Status::kOk);
  desktop_.return_delegation(ledger_);
  close_file(desktop_, ledger_);
  ASSERT_EQ(desktop_.call_server(PutRootFhArgs{}, RemoveArgs{"ledger"}).status, Status::kOk);
  restart_server();
  clerk_.establish_session();
  EXPECT_EQ(reclaim_open(clerk_, file), Status::kOk);
}

TEST_F(WildcardRecordTest, AuthorizesNoForbiddenFileNoDelegationAndNoLockBesideOne) {
  ASSERT_EQ(desktop_.get_reply(send_mode(desktop_, first_, 0644)).status, Status::kOk);
  restart_server();
  recover_desktop({&untouched_});
  clerk_.establish_session();
  EXPECT_EQ(reclaim_open(clerk_, first_), Status::kNoGrace);
  EXPECT_EQ(clerk_.get_reply(clerk_.send_reclaim(ledger_)).status, Status::kNoGrace);
  untouched_.delegation.reset();
  const OpenFile file = clerk_.get_opened_file(clerk_.send_reclaim(untouched_));
  EXPECT_EQ(clerk_.lock_record(file, 0, LockType::kWrite, true), Status::kNoGrace);
}

TEST_F(WildcardRecordTest, FileOfAnotherKindOfClientDoesNotWaitForTheClerk) {
  TestClient& kernel_client = add_client("kernel");
  const OpenFile file = kernel_client.open_file("own", kShareBoth | kWantNoDelegation);
  restart_server();
  kernel_client.establish_session();
  ASSERT_EQ(reclaim_open(kernel_client, file), Status::kOk);
  kernel_client.complete_reclaims();
  EXPECT_TRUE(is_served("own"));
}

TEST_F(WildcardRecordTest, FileThatItsVisitorsHaveLeftDoesNotWaitForTheClerk) {
  visit_ledger();
  restart_server();
  recover_desktop({&ledger_});
  EXPECT_TRUE(is_served("ledger"));
  EXPECT_FALSE(is_served("untouched"));
}

TEST_F(WildcardRecordTest, VisitedFileIsCoveredOnceItIsDelegatedAgain) {
  visit_ledger();
  prepare_next_visit();
  ledger_ = desktop_.open_file("ledger");
  const OpenFile file = hand_over_and_lose_power();
  recover_desktop({&ledger_});
  expect_reclaimed_lock(file);
}

TEST_F(WildcardRecordTest, VisitedFileIsCoveredOnceItIsDelegatedAfterARestart) {
  visit_ledger();
  restart_server();
  recover_desktop({&ledger_});
  clerk_.establish_session();
  clerk_.call_server(ExtensionsArgs{});
  clerk_.complete_reclaims();
  prepare_next_visit();
  ledger_ = desktop_.open_file("ledger");
  const OpenFile file = hand_over_and_lose_power();
  recover_desktop({&ledger_});
  expect_reclaimed_lock(file);
}

TEST_F(WildcardRecordTest, OpenWaitsIfTheErasureOfTheMarkIsNotDurable) {
  visit_ledger();
  prepare_next_visit();
  is_disk_stalled = true;
  ASSERT_TRUE(desktop_.open_file("ledger").delegation);
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

TEST_F(WildcardRecordTest, UnusedRecordExpires) {
  advance_time(2500ms);
  desktop_.open_file("later");  // Syncs the log.
  restart_server();
  recover_desktop({});
  EXPECT_TRUE(is_served("ledger"));
}

TEST_F(WildcardRecordTest, DelegationWaitsForTheEntry) {
  is_disk_stalled = true;
  clerk_.open_file("ledger");
  desktop_.return_delegation(ledger_);
  desktop_.call_server(PutFhArgs{ledger_.filehandle},
                       OpenDowngradeArgs{.stateid = ledger_.stateid, .share_access = kShareRead});
  advance_time(5s, {&desktop_, &clerk_});
  const uint32_t xid = clerk_.send_open("ledger");
  EXPECT_FALSE(clerk_.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_TRUE(clerk_.get_opened_file(xid).delegation);
}

TEST_F(WildcardRecordTest, OpenWaitsUntilItsUsersRecordIsDurable) {
  is_disk_stalled = true;
  clerk_.uid = 3000;
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_open("untouched")));
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

TEST_F(WildcardRecordTest, OpenWaitsIfTheFileHasASecondHolder) {
  add_client("viewer").open_file("ledger", kShareRead);
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

TEST_F(WildcardRecordTest, OpenWaitsIfAnotherClientsCloseIsNotDurable) {
  TestClient& viewer = add_client("viewer");
  const OpenFile file = viewer.open_file("ledger", kShareRead);
  is_disk_stalled = true;
  close_file(viewer, file);
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

TEST_F(WildcardRecordTest, OpenWaitsIfTheModeThatAllowsItIsNotDurable) {
  ASSERT_EQ(desktop_.get_reply(send_mode(desktop_, ledger_, 0600)).status, Status::kOk);
  is_disk_stalled = true;
  send_mode(desktop_, ledger_, 0666);
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

TEST_F(WildcardRecordTest, OpenWaitsIfTheHoldersOwnEntryIsNotDurable) {
  desktop_.return_delegation(ledger_);
  close_file(desktop_, ledger_);
  is_disk_stalled = true;
  desktop_.send_open("ledger");
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

TEST_F(WildcardRecordTest, OpenWaitsIfTheHolderIsDormant) {
  advance_time(12 * kLease, {&clerk_});
  add_client("active", 1000, true).open_file("active");
  clerk_.open_file("active");
  EXPECT_FALSE(is_open_answered_without_sync(clerk_));
}

}  // namespace
}  // namespace rangefs::nfs
