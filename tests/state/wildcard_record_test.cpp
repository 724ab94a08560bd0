// Recovery of the opens and locks that 0.3.0 granted under a wildcard record, before their own
// entries were durable.

#include "state/protocol_fixture.h"
#include "storage/schema/tables.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// `desktop_` has the delegations of three files. `clerk_` has a durable wildcard record.
class WildcardRecordTest : public ProtocolTest {
 protected:
  WildcardRecordTest() {
    first_ = desktop_.open_file("first");
    ledger_ = desktop_.open_file("ledger");
    untouched_ = desktop_.open_file("untouched");
    clerk_.call_server(ExtensionsArgs{});
    close_file(clerk_, clerk_.open_file("first"));
    constexpr uint64_t kWildcardRecordId = 1000;
    store->put_row(
        {kWildcardRecordId},
        WildcardRow{.client_record_id = find_record_id("clerk"), .uid = 2000, .gid = 2000});
    sync_log();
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
  uint64_t find_record_id(std::string_view owner) {
    for (const auto& [key, client] : store->list_rows<ClientRow>()) {
      if (client.owner == owner) return key.id;
    }
    ADD_FAILURE() << "no recovery record has owner=" << owner;
    return 0;
  }
  FileId get_ledger_id() { return store->lookup_name(kRootFileId, "ledger").value(); }
  void sync_log() {
    ASSERT_EQ(desktop_.get_reply(send_mode(desktop_, first_, 0666)).status, Status::kOk);
  }
  /// Leaves the records as if a power loss had preceded the sync of the clerk's entry for "ledger".
  void lose_clerk_entry() {
    store->erase_row<ClientFileRow>({find_record_id("clerk"), get_ledger_id()});
    sync_log();
    restart_server();
  }
  bool is_served(std::string_view name) {
    return !server->describe_file(store->lookup_name(kRootFileId, name).value()).is_in_grace;
  }

  /// Returns the clerk's open of "ledger", which has a lock on record 0 that no entry records.
  OpenFile hand_over_and_lose_power() {
    OpenFile file = clerk_.open_file("ledger");
    const uint32_t xid = clerk_.send_lock(file, 0);
    EXPECT_EQ(desktop_.return_delegation(ledger_), Status::kOk);
    ledger_.delegation.reset();
    EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
    lose_clerk_entry();
    return file;
  }
  /// Leaves the desktop as the only holder of "ledger", without its delegation.
  void visit_ledger() {
    const OpenFile file = clerk_.open_file("ledger");
    desktop_.return_delegation(ledger_);
    ledger_.delegation.reset();
    close_file(clerk_, file);
    store->put_row({get_ledger_id()}, UndelegatedFileRow{});
    sync_log();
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
  const OpenFile file = clerk_.open_file("ledger");
  lose_clerk_entry();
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
  EXPECT_TRUE(store->list_rows<UndelegatedFileRow>().empty());
}

TEST_F(WildcardRecordTest, AHandoffWithoutAWitnessWaitsForItsOwnEntry) {
  clerk_.open_file("untouched");
  is_disk_stalled = true;
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_open("ledger")));
}

}  // namespace
}  // namespace rangefs::nfs
