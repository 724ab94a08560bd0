// Opens that are answered before their recovery entry is durable, and their recovery.

#include "state/model/host_witness.h"
#include "state/protocol_fixture.h"
#include "storage/schema/tables.h"
#include "wire/extensions.h"
#include "wire/handoff_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class HostWitnessFixture : public ProtocolTest {
 protected:
  HostWitnessFixture() {
    options.host_witness = &host_witness_;
    restart_server();
  }
  ~HostWitnessFixture() override {
    server.reset();
    store.reset();
  }

  HostWitness::Memory host_memory_;
  HostWitness host_witness_{host_memory_, /*is_retained=*/true};
};

/// `desktop_` has the delegations of three files. `clerk_` has just visited one of them.
class WitnessTest : public HostWitnessFixture {
 protected:
  WitnessTest() {
    for (TestClient* client : {&desktop_, &clerk_}) client->call_server(ExtensionsArgs{});
    epoch_ = check_epoch(desktop_);
    first_ = desktop_.open_file("first");
    ledger_ = desktop_.open_file("ledger");
    untouched_ = desktop_.open_file("untouched");
    close_file(clerk_, clerk_.open_file("first"));
    set_mode(first_, 0666);
  }

  static ServerEpoch check_epoch(TestClient& client) {
    return client.call_server(CheckEpochArgs{})
        .get_result<CheckEpochResult>(Op::kCheckEpoch)
        .current;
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
  static void restore_session(TestClient& client) {
    client.establish_session();
    client.call_server(ExtensionsArgs{});
  }
  void set_mode(const OpenFile& file, uint32_t mode) {
    EXPECT_EQ(desktop_.get_reply(send_mode(desktop_, file, mode)).status, Status::kOk);
  }
  bool is_served(std::string_view name) {
    return !server->describe_file(store->lookup_name(kRootFileId, name).value()).is_in_grace;
  }
  ReceivedCallback take_witness_callback(CallbackOp expected_op) {
    const auto callbacks = desktop_.take_callbacks();
    EXPECT_EQ(callbacks.size(), 1);
    EXPECT_EQ(callbacks.at(0).op, expected_op);
    report_.entries.push_back({epoch_, callbacks.at(0).entry.value()});
    return callbacks.at(0);
  }
  /// Whether an open of the clerk, during a stall of the disk, asks the desktop to be its witness.
  bool is_open_witnessed(std::string_view name = "ledger", uint32_t deny = 0) {
    is_disk_stalled = true;
    EXPECT_FALSE(clerk_.has_reply(clerk_.send_open(name, kShareBoth, deny)));
    return std::ranges::any_of(desktop_.take_callbacks(),
                               [](const auto& callback) { return callback.entry.has_value(); });
  }

  uint32_t send_open_and_lock(TestClient& client, uint64_t record_index) {
    return client.send_request(PutFhArgs{ledger_.filehandle},
                               OpenArgs{.share_access = kShareBoth,
                                        .owner = {.name = "opener"},
                                        .claim = {.type = ClaimType::kFilehandle}},
                               LockArgs{.type = LockType::kWrite,
                                        .offset = record_index * kRecordSize,
                                        .length = kRecordSize,
                                        .locker = {.is_new_owner = true,
                                                   .stateid = kCurrentStateid,
                                                   .owner = {.name = "visitor"}}},
                               GetFhArgs{});
  }
  /// The clerk opens "ledger" and locks record 0, while the disk is stalled.
  OpenFile hand_over_ledger() {
    is_disk_stalled = true;
    const uint32_t xid = send_open_and_lock(clerk_, 0);
    desktop_.answer_callback(
        take_witness_callback(CallbackOp::kHandOver), Status::kOk,
        std::optional{HandOverArgs{*std::exchange(ledger_.delegation, {}), {ledger_.stateid, 1}}});
    return clerk_.get_opened_file(xid);
  }
  void cut_power() {
    restart_server();
    is_disk_stalled = false;
  }
  OpenFile hand_over_and_cut_power() {
    OpenFile file = hand_over_ledger();
    cut_power();
    return file;
  }
  void recover_desktop() {
    restore_session(desktop_);
    EXPECT_EQ(desktop_.call_server(report_).status, Status::kOk);
    report_.entries.clear();
    for (OpenFile* file : {&ledger_, &untouched_}) {
      *file = desktop_.get_opened_file(desktop_.send_reclaim(*file));
    }
    desktop_.complete_reclaims();
  }
  /// Another instance of the desktop returns, without state.
  void replace_desktop() {
    ++desktop_.verifier[0];
    restore_session(desktop_);
    EXPECT_EQ(desktop_.call_server(ReportWitnessedArgs{}).status, Status::kOk);
    desktop_.complete_reclaims();
  }
  void reclaim_lock(const OpenFile& file) {
    restore_session(clerk_);
    const OpenFile reclaimed = clerk_.get_opened_file(clerk_.send_reclaim(file));
    EXPECT_EQ(clerk_.lock_record(reclaimed, 0, LockType::kWrite, true), Status::kOk);
  }
  void expect_held_lock() {
    TestClient& other = add_client("other");
    EXPECT_EQ(other.lock_record(other.open_file("ledger"), 0), Status::kDenied);
  }
  /// "ledger" waits for the clerk, which then has its lock.
  void expect_reclaimable_lock(const OpenFile& file) {
    EXPECT_FALSE(is_served("ledger"));
    reclaim_lock(file);
    clerk_.complete_reclaims();
    expect_held_lock();
  }

  TestClient& desktop_ = add_client("desktop", 1000, true);
  TestClient& clerk_ = add_client("clerk on host pid 77 token", 2000, true);
  ServerEpoch epoch_;
  ReportWitnessedArgs report_;
  OpenFile first_;
  OpenFile ledger_;
  OpenFile untouched_;
};

TEST_F(WitnessTest, OnlyTheFileThatWasHandedOverWaitsForTheClerk) {
  const OpenFile file = hand_over_and_cut_power();
  recover_desktop();
  EXPECT_EQ(server->get_statistics().witnessed_entries_restored, 1);
  EXPECT_TRUE(is_served("untouched"));
  EXPECT_TRUE(is_served("first"));
  expect_reclaimable_lock(file);
}

TEST_F(WitnessTest, AnOpenWithoutALockWaitsForItsWitness) {
  is_disk_stalled = true;
  const uint32_t xid = clerk_.send_open("ledger");
  const ReceivedCallback callback = take_witness_callback(CallbackOp::kWitness);
  EXPECT_FALSE(clerk_.has_reply(xid));
  desktop_.answer_callback(callback, Status::kOk, true);
  const OpenFile file = clerk_.get_opened_file(xid);
  cut_power();
  recover_desktop();
  EXPECT_FALSE(is_served("ledger"));
  restore_session(clerk_);
  EXPECT_EQ(reclaim_open(clerk_, file), Status::kOk);
}

TEST_F(WitnessTest, TheLogAnswersForAWitnessThatRefusesOrIsSilent) {
  is_disk_stalled = true;
  const uint32_t refused_xid = clerk_.send_open("ledger");
  desktop_.answer_callback(take_witness_callback(CallbackOp::kWitness), Status::kOk, false);
  const uint32_t unanswered_xid = clerk_.send_open("untouched");
  const ReceivedCallback late = take_witness_callback(CallbackOp::kWitness);
  EXPECT_FALSE(clerk_.has_reply(refused_xid));
  is_disk_stalled = false;
  EXPECT_EQ(clerk_.get_reply(refused_xid).status, Status::kOk);
  EXPECT_EQ(clerk_.get_reply(unanswered_xid).status, Status::kOk);
  desktop_.answer_callback(late, Status::kOk, true);
  EXPECT_EQ(clerk_.call_server().status, Status::kOk);
}

TEST_F(WitnessTest, AnEntryThatTheLogHasIsNotRestored) {
  close_file(clerk_, hand_over_ledger());
  is_disk_stalled = false;
  set_mode(first_, 0666);
  cut_power();
  recover_desktop();
  EXPECT_TRUE(is_served("ledger"));
}

TEST_F(WitnessTest, TheClerkReclaimsBeforeTheDesktopReports) {
  reclaim_lock(hand_over_and_cut_power());
  clerk_.complete_reclaims();
  recover_desktop();
  expect_held_lock();
}

TEST_F(WitnessTest, TheReportReachesAClerkThatIsReclaiming) {
  const OpenFile file = hand_over_and_cut_power();
  restore_session(clerk_);
  recover_desktop();
  expect_reclaimable_lock(file);
}

TEST_F(WitnessTest, AnUnreportedEntryNeedsAFileInGraceThatTheVisitingUserMayOpen) {
  set_mode(untouched_, 0644);
  TestClient& stranger = add_client("stranger", 2000, true);
  stranger.open_file("own");
  hand_over_and_cut_power();
  restore_session(stranger);
  EXPECT_EQ(reclaim_open(stranger, ledger_), Status::kNoGrace);
  restore_session(clerk_);
  clerk_.uid = 1000;
  EXPECT_EQ(reclaim_open(clerk_, untouched_), Status::kNoGrace);
  recover_desktop();
  EXPECT_EQ(reclaim_open(clerk_, first_), Status::kNoGrace);
}

TEST_F(WitnessTest, TheResultOfAReportWaitsForTheEntryThatTheClerkAdded) {
  const OpenFile file = hand_over_and_cut_power();
  restore_session(clerk_);
  restore_session(desktop_);
  is_disk_stalled = true;
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_reclaim(file)));
  EXPECT_FALSE(desktop_.has_reply(desktop_.send_request(report_)));
}

TEST_F(WitnessTest, AReportedEntrySurvivesASecondPowerLoss) {
  const OpenFile file = hand_over_and_cut_power();
  recover_desktop();
  cut_power();
  recover_desktop();
  expect_reclaimable_lock(file);
}

TEST_F(WitnessTest, OnlyAWitnessOfTheFileCanReport) {
  TestClient& stranger = add_client("stranger", 3000, true);
  stranger.call_server(ExtensionsArgs{});
  stranger.open_file("own");
  hand_over_and_cut_power();
  restore_session(stranger);
  EXPECT_EQ(stranger.call_server(report_).status, Status::kOk);
  EXPECT_EQ(server->get_statistics().witnessed_entries_restored, 0);
}

TEST_F(WitnessTest, AMalformedReportIsRefused) {
  hand_over_and_cut_power();
  restore_session(desktop_);
  ReportWitnessedArgs report{std::vector(kMaxWitnessedEntryCount + 1, report_.entries.at(0))};
  EXPECT_EQ(desktop_.call_server(report).status, Status::kInval);
  report.entries.resize(1);
  report.entries[0].entry.access = kShareBoth + 1;
  EXPECT_EQ(desktop_.call_server(report).status, Status::kInval);
}

TEST_F(WitnessTest, TheFilesOfAWitnessThatLostItsStateWaitForTheClerk) {
  const OpenFile file = hand_over_and_cut_power();
  replace_desktop();
  EXPECT_FALSE(is_served("untouched"));
  expect_reclaimable_lock(file);
  EXPECT_TRUE(is_served("untouched"));
  EXPECT_TRUE(store->list_rows<ReservedFileRow>().empty());
}

TEST_F(WitnessTest, ThoseFilesStillWaitAfterASecondPowerLoss) {
  const OpenFile file = hand_over_and_cut_power();
  replace_desktop();
  cut_power();
  expect_reclaimable_lock(file);
}

TEST_F(WitnessTest, TheFilesOfARevokedWitnessWaitForTheClerk) {
  const OpenFile file = hand_over_and_cut_power();
  restore_session(desktop_);
  ++desktop_.verifier[0];
  restore_session(desktop_);
  desktop_.complete_reclaims();
  EXPECT_FALSE(is_served("ledger"));
  cut_power();
  expect_reclaimable_lock(file);
}

TEST_F(WitnessTest, AClerkThatIsReclaimingOutlastsAnAbsentWitness) {
  const OpenFile file = hand_over_and_cut_power();
  advance_time(kLease - 1s);
  restore_session(clerk_);
  advance_time(1500ms);
  ASSERT_EQ(server->get_statistics().revocations, 1);
  EXPECT_FALSE(is_served("ledger"));
  EXPECT_EQ(clerk_.call_server().status, Status::kOk);
  cut_power();
  expect_reclaimable_lock(file);
}

TEST_F(WitnessTest, NoFileWaitsLongerThanALeaseForAbsentClients) {
  hand_over_and_cut_power();
  advance_time(kLease + 1s);
  EXPECT_EQ(server->get_statistics().files_in_grace, 0);
  EXPECT_TRUE(store->list_rows<ReservedFileRow>().empty());
  EXPECT_TRUE(store->list_rows<VisitorRow>().empty());
  EXPECT_TRUE(store->list_rows<WitnessRow>().empty());
}

TEST_F(WitnessTest, AClerkCeasesToBeAVisitor) {
  advance_time(3s);
  set_mode(first_, 0666);
  cut_power();
  replace_desktop();
  EXPECT_EQ(server->get_statistics().files_in_grace, 0);
}

TEST_F(WitnessTest, BothRolesContinueAfterARestart) {
  cut_power();
  recover_desktop();
  restore_session(clerk_);
  clerk_.complete_reclaims();
  EXPECT_TRUE(store->list_rows<VisitorRow>().empty());
  clerk_.open_file("untouched");
  EXPECT_TRUE(is_open_witnessed());
}

TEST_F(WitnessTest, AVisitorsRecordMustBeDurable) {
  clerk_.uid = 2001;
  EXPECT_FALSE(is_open_witnessed());
  EXPECT_FALSE(is_open_witnessed("untouched"));
}

TEST_F(WitnessTest, AChangeOfModeMustBeDurable) {
  set_mode(ledger_, 0600);
  is_disk_stalled = true;
  send_mode(desktop_, ledger_, 0666);
  EXPECT_FALSE(is_open_witnessed());
}

TEST_F(WitnessTest, TheErasureOfAnEarlierEntryMustBeDurable) {
  const OpenFile file = clerk_.open_file("ledger");
  desktop_.take_callbacks();
  is_disk_stalled = true;
  close_file(clerk_, file);
  EXPECT_FALSE(is_open_witnessed());
}

TEST_F(WitnessTest, TheWitnessesOwnEntryMustBeDurable) {
  TestClient& creator = add_client("creator");
  close_file(creator, creator.open_file("new", kShareBoth | kWantNoDelegation));
  set_mode(first_, 0666);
  is_disk_stalled = true;
  desktop_.send_open("new");
  ASSERT_EQ(server->get_statistics().delegations, 4);
  EXPECT_FALSE(is_open_witnessed("new"));
}

TEST_F(WitnessTest, TheWitnessRecordMustBeDurable) {
  TestClient& holder = add_client("holder", 1000, true);
  holder.call_server(ExtensionsArgs{});
  const OpenFile file = holder.open_file("new", kShareBoth | kWantNoDelegation);
  is_disk_stalled = true;
  holder.send_request(
      PutFhArgs{file.filehandle},
      WantDelegationArgs{.want = kWantWriteDelegation, .claim = {.type = ClaimType::kFilehandle}});
  ASSERT_EQ(server->get_statistics().delegations, 4);
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_open("new")));
  EXPECT_TRUE(holder.take_callbacks().empty());
}

TEST_F(WitnessTest, TheWitnessesBoundsMustBeDurable) {
  const OpenFile file = desktop_.open_file("new", kShareBoth | kWantNoDelegation);
  advance_time(200ms);
  set_mode(first_, 0666);
  is_disk_stalled = true;
  desktop_.send_request(
      PutFhArgs{file.filehandle},
      WantDelegationArgs{.want = kWantWriteDelegation, .claim = {.type = ClaimType::kFilehandle}});
  ASSERT_EQ(server->get_statistics().delegations, 4);
  EXPECT_FALSE(is_open_witnessed("new"));
}

TEST_F(WitnessTest, AHolderWithNarrowBoundsIsNoWitness) {
  const uint32_t xid = clerk_.send_lock(clerk_.open_file("ledger"), 0);
  const ReceivedCallback recall = desktop_.take_callbacks().back();
  desktop_.answer_callback(
      recall, Status::kOk,
      std::optional{HandOverArgs{ledger_.delegation.value(),
                                 {ledger_.stateid, 1},
                                 {{{kRecordSize, 2 * kRecordSize - 1}, true}}}});
  ASSERT_EQ(clerk_.get_reply(xid).status, Status::kOk);
  TestClient& visitor = add_client("visitor", 2000, true);
  visitor.call_server(ExtensionsArgs{});
  advance_time(1200ms);
  visitor.open_file("untouched");
  server->trim_reclaim_bounds();
  set_mode(first_, 0666);

  is_disk_stalled = true;
  send_open_and_lock(visitor, 1);
  const ReceivedCallback range_recall = desktop_.take_callbacks().back();
  EXPECT_EQ(range_recall.op, CallbackOp::kRecallRange);
  EXPECT_FALSE(range_recall.entry);
}

TEST_F(WitnessTest, AnExpiredHolderIsNoWitness) {
  advance_time(kLease + 1s, {&clerk_});
  TestClient& holder = add_client("holder", 1000, true);
  holder.call_server(ExtensionsArgs{});
  holder.open_file("new");
  clerk_.open_file("new");
  EXPECT_FALSE(is_open_witnessed());
}

TEST_F(WitnessTest, AClientThatARuleLimitsIsNoVisitor) {
  clerk_.access.subtrees = {{"", AccessLevel::kRead}, {"/ledger", AccessLevel::kWrite}};
  clerk_.replace_connection();
  is_disk_stalled = true;
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_request(
      PutFhArgs{ledger_.filehandle}, OpenArgs{.share_access = kShareBoth,
                                              .owner = {.name = "opener"},
                                              .claim = {.type = ClaimType::kFilehandle}})));
  EXPECT_TRUE(desktop_.take_callbacks().empty());
}

TEST_F(WitnessTest, AnOpenWithAShareReservationWaitsForTheLog) {
  EXPECT_FALSE(is_open_witnessed("ledger", kShareWrite));
}

/// The clerk is on the server's host, so the restarts that it survives keep `host_memory_`.
class HostWitnessTest : public WitnessTest {
 protected:
  HostWitnessTest() { connect_through_process(77); }

  void connect_through_process(uint32_t process_id) {
    clerk_.peer_process_id = process_id;
    clerk_.replace_connection();
  }
  /// The clerk opens "ledger", and then locks record 0, while the disk is stalled.
  OpenFile open_and_lock_ledger() {
    is_disk_stalled = true;
    OpenFile file = clerk_.open_file("ledger");
    EXPECT_TRUE(desktop_.take_callbacks().empty());
    const uint32_t xid = clerk_.send_lock(file, 0);
    desktop_.answer_callback(
        desktop_.take_callbacks().at(0), Status::kOk,
        std::optional{HandOverArgs{*std::exchange(ledger_.delegation, {}), {ledger_.stateid, 1}}});
    EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
    return file;
  }
};

TEST_F(HostWitnessTest, OnlyTheOpenedFileWaitsForTheClerk) {
  const OpenFile file = open_and_lock_ledger();
  restart_server();
  recover_desktop();
  EXPECT_TRUE(is_served("untouched"));
  expect_reclaimable_lock(file);
}

TEST_F(HostWitnessTest, TheEntryIsRetainedUntilItsRestorationIsDurable) {
  const OpenFile file = open_and_lock_ledger();
  restart_server();
  restart_server();
  recover_desktop();
  expect_reclaimable_lock(file);
}

TEST_F(HostWitnessTest, AnEntryThatTheLogHasIsNotRestored) {
  close_file(clerk_, open_and_lock_ledger());
  is_disk_stalled = false;
  set_mode(first_, 0666);
  restart_server();
  recover_desktop();
  EXPECT_TRUE(is_served("ledger"));
}

TEST_F(HostWitnessTest, AllDelegatedFilesWaitForTheClerkIfTheMemoryIsLost) {
  const OpenFile file = open_and_lock_ledger();
  host_memory_ = {.is_incomplete = true};
  restart_server();
  recover_desktop();
  EXPECT_FALSE(is_served("untouched"));
  expect_reclaimable_lock(file);
  EXPECT_TRUE(is_served("untouched"));
}

TEST_F(HostWitnessTest, AClientBehindAProxyNeedsTheDesktop) {
  connect_through_process(78);
  EXPECT_TRUE(is_open_witnessed());
}

TEST_F(HostWitnessTest, AFullMemoryLeavesTheEntryToTheDesktop) {
  for (ReportedEntry& slot : host_memory_.slots) slot.entry.position = UINT64_MAX;
  EXPECT_TRUE(is_open_witnessed());
}

}  // namespace
}  // namespace rangefs::nfs
