// Drives a ClientCore by hand against a real server, to control its clock and the order of records.

#include "base/check.h"
#include "client/client_fixture.h"
#include "client/core/client_core.h"
#include "client/core/namespace_requests.h"
#include "client/model/file_state.h"
#include "net/socket.h"
#include "net/stream.h"
#include "wire/session_types.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

class CoreTest : public ClientFixture, public CoreEffects {
 protected:
  CoreTest() { connect_core(); }

  void send_record(std::span<const std::byte> record) override {
    output_.append(reinterpret_cast<const char*>(record.data()), record.size());
  }
  void drop_connection() override {
    EXPECT_TRUE(may_drop_connection_) << "the core dropped its connection";
  }
  void report_event(const Event& /*event*/) override {}
  [[nodiscard]] bool expects_failover_notice() const override { return expects_notice_; }

  void connect_core() {
    start_connection();
    while (!core_.is_ready()) deliver_record(receive_record());
  }
  void start_connection() { start_connection(core_); }
  void start_connection(ClientCore& core) {
    output_.clear();
    stream_.emplace(
        connect_to(parse_endpoint(server_.get_address()).value(), kTestTimeout).value());
    core.handle_connect(now_);
  }
  /// Sends the core's output, and returns the server's next record without delivering it.
  std::string receive_record() {
    const TimePoint deadline = BootClock::now() + kTestTimeout;
    flush_output();
    std::array<char, kRecordMarkerSize> marker{};
    RANGEFS_CHECK(stream_->read_exactly(marker, deadline));
    std::string record(
        XdrReader{{marker.data(), marker.size()}}.read_value<uint32_t>() & 0x7fffffff, '\0');
    RANGEFS_CHECK(stream_->read_exactly(record, deadline));
    return record;
  }
  void deliver_record(const std::string& record) {
    core_.handle_record(std::as_bytes(std::span{record}), now_);
  }

  /// Delivers callbacks, and returns the next reply without delivering it.
  std::string receive_reply() {
    while (true) {
      std::string record = receive_record();
      if (XdrReader{record}.read_value<MessagePrefix>().type == MessageType::kReply) return record;
      deliver_record(record);
    }
  }
  void deliver_reply_after(Duration delay) {
    const std::string reply = receive_record();
    now_ += delay;
    deliver_record(reply);
  }
  template <typename T>
  Result<T> run_until_done(PendingResult<T>& pending) {
    while (!pending.is_ready()) deliver_record(receive_record());
    return pending.wait_for_result();
  }
  void flush_output() {
    RANGEFS_CHECK(stream_->write_all(std::exchange(output_, {}), BootClock::now() + kTestTimeout));
  }
  OpenReference open_ledger(OpenOptions options = {}, const std::string& name = "ledger") {
    PendingResult<OpenReference> open;
    options.creation = Creation::kCreateIfMissing;
    core_.open({}, {.components = {name}}, options, now_, open.make_callback());
    return get_value(run_until_done(open));
  }

  void lock_record(const OpenReference& file, uint64_t index,
                   LockType type = LockType::kExclusive) {
    PendingResult<Grantor> lock;
    core_.lock({}, file, {get_record(index), type}, now_, lock.make_callback());
    get_value(run_until_done(lock));
  }

  void unlock_record(const OpenReference& file, uint64_t index) {
    PendingResult<void> unlock;
    core_.unlock(file, get_record(index), {}, now_, unlock.make_callback());
    get_value(run_until_done(unlock));
  }

  /// Returns all that the core sends until the commit is complete.
  std::string commit_after_restart(const OpenReference& file) {
    server_.restart();
    core_.handle_disconnect(now_);
    start_connection();
    PendingResult<void> commit;
    core_.commit(file, now_, commit.make_callback());
    std::string resent_bytes;
    while (!commit.is_ready()) {
      resent_bytes += output_;
      deliver_record(receive_record());
    }
    return resent_bytes;
  }

  /// Changes the session ID of the referring call, as if the server had named no call.
  std::string receive_recall_without_referring_call() {
    std::string recall = receive_record();
    XdrReader reader{recall};
    MessagePrefix prefix;
    CallHeader call;
    nfs::CallbackHeader header;
    nfs::CallbackOp op{};
    nfs::CallbackSequenceArgs sequence;
    EXPECT_TRUE(reader(prefix, call, header, op, sequence));
    recall[recall.rfind(view_bytes(sequence.session_id))] ^= 1;
    return recall;
  }

  /// Returns a file of which the core has every byte but record 1. Its visitor has left.
  OpenReference open_visited_ledger(bool reads_record = false) {
    OpenReference file = open_ledger();
    if (std::array<std::byte, 1> byte{}; reads_record) {
      PendingResult<size_t> read;
      core_.read(file, kRecordSize, byte, now_, read.make_callback());
      get_value(run_until_done(read));
    }
    for (int count = 0; count < 16; ++count) lock_record(file, 0);
    EXPECT_TRUE(ClientCore::try_local_unlock(*file, get_record(0), {}, now_));
    const File visited = open_undelegated();
    PendingResult<void> write;
    visited.write_async(kRecordSize, std::as_bytes(std::span{"old"}), Stability::kStable,
                        write.make_callback());
    deliver_record(receive_record());
    flush_output();
    get_value(write.wait_for_result());
    get_value(visited.close());
    return file;
  }

  TimePoint now_{1h};
  bool may_drop_connection_ = false;
  bool expects_notice_ = false;
  std::string output_;
  std::optional<Stream> stream_;
  CoreOptions options_{
      .client_owner = "core test", .machine_name = "test", .credentials = {geteuid(), getegid()}};
  ClientCore core_{options_, *this};
};

TEST_F(CoreTest, AShutdownThatMeetsARestartEndsOnTheNewServer) {
  PendingResult<void> shutdown;
  core_.shut_down(now_, shutdown.make_callback());
  server_.restart();
  core_.handle_disconnect(now_);
  ASSERT_FALSE(shutdown.is_ready());
  may_drop_connection_ = true;
  start_connection();
  get_value(run_until_done(shutdown));
  EXPECT_EQ(core_.get_statistics().recovery_count, 1);
}

TEST_F(CoreTest, ProbesSoonerWhileACallIsUnansweredAndUntilItsRecoveryRecordsAreGone) {
  options_.failover_timeout = 1400ms;
  options_.client_owner = "group client";
  ClientCore core{options_, *this};
  const auto deliver_next_record = [&] {
    const std::string record = receive_record();
    core.handle_record(std::as_bytes(std::span{record}), now_);
  };
  start_connection(core);
  while (!core.is_ready()) deliver_next_record();
  now_ += 100ms;
  PendingResult<OpenReference> open;
  core.open({}, {.components = {"ledger"}}, {.creation = Creation::kCreateIfMissing}, now_,
            open.make_callback());
  EXPECT_EQ(core.get_next_deadline(), now_ + 350ms);
  while (!open.is_ready()) deliver_next_record();
  EXPECT_EQ(core.get_next_deadline(), now_ + 700ms);

  PendingResult<void> close;
  core.close(get_value(open.wait_for_result()), now_, close.make_callback());
  while (!close.is_ready()) deliver_next_record();
  for (const TimePoint end = now_ + kMaxUnusedRecordAge; now_ < end;) {
    ASSERT_LE(core.get_next_deadline(), now_ + 700ms);
    core.handle_timer(now_ += 700ms);
    ASSERT_FALSE(output_.empty());
    deliver_next_record();
  }
  core.handle_timer(now_ += 1s);
  EXPECT_TRUE(output_.empty());
}

TEST_F(CoreTest, AnIdleClientThatExpectsANoticeOnlyRenewsItsLease) {
  options_.failover_timeout = 1400ms;
  options_.client_owner = "group client";
  ClientCore core{options_, *this};
  expects_notice_ = true;
  start_connection(core);
  PendingResult<OpenReference> open;
  core.open({}, {.components = {"ledger"}}, {.creation = Creation::kCreateIfMissing}, now_,
            open.make_callback());
  while (!open.is_ready()) {
    const std::string record = receive_record();
    core.handle_record(std::as_bytes(std::span{record}), now_);
  }
  EXPECT_GT(core.get_next_deadline(), now_ + 700ms);
  expects_notice_ = false;
  EXPECT_EQ(core.get_next_deadline(), now_ + 700ms);
}

TEST_F(CoreTest, OneRoundTripToANewPrimaryResolvesALostCallAndPrecedesTheReclaim) {
  const OpenReference file = open_ledger();
  lock_record(file, 0);
  PendingResult<uint64_t> append;
  const std::array<std::byte, 8> data{};
  core_.append(file, data, Stability::kStable, now_, append.make_callback());
  receive_reply();
  server_.restart();
  core_.handle_disconnect(now_);
  core_.execute(now_, [](CoreState& core) { core.session.expect_new_primary(); });
  start_connection();
  deliver_record(receive_record());
  EXPECT_NE(output_.find(encode_xdr(nfs::Op::kOpen)), std::string::npos);
  EXPECT_EQ(output_.find(encode_xdr(nfs::Op::kFindCall)), std::string::npos);
  EXPECT_EQ(get_value(run_until_done(append)), 0);
  while (!core_.is_ready()) deliver_record(receive_record());
  EXPECT_EQ(core_.get_statistics().lost_lock_count, 0);
  EXPECT_EQ(get_value(open_undelegated().get_attributes()).size, data.size());
}

TEST_F(CoreTest, OutcomeOfACancelledLockIsKnownOnceTheServerHasConfirmedIt) {
  const File other = open_undelegated();
  get_value(other.lock({get_record(0)}));
  const OpenReference file = open_ledger({.want_delegation = false});
  // The first request is denied. The second is granted, and must be undone.
  for (const uint64_t index : {0, 1}) {
    PendingResult<Grantor> lock;
    core_.lock(RequestId{index + 1}, file, {get_record(index)}, now_, lock.make_callback());
    const std::string reply = receive_record();
    core_.cancel(RequestId{index + 1}, now_);
    deliver_record(reply);
    const Result<Grantor> result = run_until_done(lock);
    ASSERT_EQ(get_error_code(result), ErrorCode::kCancelled);
    EXPECT_FALSE(result.error().is_outcome_unknown);
  }
  EXPECT_TRUE(other.lock(make_try_lock(get_record(1))));
}

TEST_F(CoreTest, ExchangeIdHasTheImplementationDomainThatLinuxRequires) {
  ClientCore core{{.client_owner = "second client", .machine_name = "host"}, *this};
  start_connection(core);
  XdrReader reader{std::string_view{output_}.substr(kRecordMarkerSize)};
  MessagePrefix prefix;
  CallHeader call;
  nfs::CompoundHeader compound;
  nfs::Op operation{};
  nfs::ExchangeIdArgs args;
  ASSERT_TRUE(reader(prefix, call, compound, operation, args));
  EXPECT_FALSE(args.implementation.value().domain.empty());
}

TEST_F(CoreTest, RefusesAServerWithAnEarlierVersionOfTheExtensions) {
  ClientCore core{{.client_owner = "second client", .machine_name = "host"}, *this};
  start_connection(core);
  const std::string header = encode_xdr(nfs::ResultHeader{nfs::Op::kExtensions, nfs::Status::kOk});
  while (!core.is_ready() && !core.get_final_error()) {
    std::string record = receive_record();
    if (const size_t offset = record.find(header); offset != std::string::npos) {
      record[offset + header.size() + sizeof(nfs::Features) - 1] ^= 1;
    }
    core.handle_record(std::as_bytes(std::span{record}), now_);
  }
  EXPECT_THAT(format_error(core.get_final_error().value()), testing::HasSubstr("upgrade"));
}

TEST_F(CoreTest, ConcurrentOpensOfOneOwnerDoNotDenyEachOther) {
  const File other = open_undelegated();
  const OpenOptions options{.first_lock = LockRequest{.owner = {.id = 1}, .timeout = kNoWait}};
  std::array<PendingResult<OpenReference>, 2> opens;
  for (auto& open : opens) {
    core_.open({}, {.components = {"ledger"}}, options, now_, open.make_callback());
  }
  // The reply of a denied lock is the longer one.
  std::array replies{receive_reply(), receive_reply()};
  std::ranges::sort(replies, std::greater{}, [](const auto& reply) { return reply.size(); });
  for (const std::string& reply : replies) deliver_record(reply);
  for (auto& open : opens) EXPECT_TRUE(run_until_done(open));
}

TEST_F(CoreTest, AWriteThatOverlapsAStableOneInFlightIsStable) {
  const OpenReference file = open_ledger();
  lock_record(file, 0);
  const std::array<std::byte, 8> data{};
  std::array<PendingResult<void>, 3> writes;
  core_.write(file, 0, data, Stability::kStable, now_, writes[0].make_callback());
  core_.write(file, 4, data, Stability::kUnstable, now_, writes[1].make_callback());
  EXPECT_EQ(file->file->uncommitted.unstable_ranges.size(), 0);
  core_.write(file, 12, data, Stability::kUnstable, now_, writes[2].make_callback());
  EXPECT_EQ(file->file->uncommitted.unstable_ranges.size(), 1);
  for (auto& write : writes) get_value(run_until_done(write));
}

TEST_F(CoreTest, ReturnsADelegationWhoseRecallOvertookTheGrant) {
  PendingResult<OpenReference> open;
  core_.open({}, {.components = {"ledger"}}, {.creation = Creation::kCreateNew}, now_,
             open.make_callback());
  const std::string grant = receive_record();
  PendingResult<File> rival;
  connect_client().open_async("ledger", {.first_lock = LockRequest{}}, rival.make_callback());
  deliver_record(receive_record());
  flush_output();
  EXPECT_EQ(core_.get_statistics().recall_race_count, 1);
  EXPECT_FALSE(rival.is_ready());

  deliver_record(grant);
  const OpenReference file = get_value(open.wait_for_result());
  EXPECT_FALSE(ClientCore::try_local_lock(*file, {}, now_));
  flush_output();
  EXPECT_TRUE(rival.wait_for_result());
}

TEST_F(CoreTest, NeverUsesADelegationThatItReturnedUnseen) {
  PendingResult<OpenReference> open;
  core_.open({}, {.components = {"ledger"}}, {.creation = Creation::kCreateNew}, now_,
             open.make_callback());
  const std::string grant = receive_record();
  PendingResult<File> rival;
  connect_client().open_async("ledger", {.first_lock = LockRequest{}}, rival.make_callback());
  deliver_record(receive_recall_without_referring_call());
  flush_output();
  const File rival_file = get_value(rival.wait_for_result());

  deliver_record(grant);
  EXPECT_FALSE(ClientCore::try_local_lock(*get_value(open.wait_for_result()), {}, now_));
}

TEST_F(CoreTest, GrantsNothingLocallyAfterTheDeadlineUntilARenewal) {
  const OpenReference file = open_ledger();
  const TimePoint deadline = ClientCore::get_lease_deadline(*file);
  EXPECT_EQ(deadline, now_ + 81s);
  EXPECT_TRUE(ClientCore::try_local_lock(*file, {get_record(0)}, deadline - 1ns));
  now_ = deadline;
  PendingResult<Grantor> lock;
  core_.lock({}, file, {get_record(1)}, now_, lock.make_callback());
  EXPECT_FALSE(lock.is_ready());
  core_.handle_timer(now_);
  EXPECT_EQ(get_value(run_until_done(lock)), Grantor::kLocal);
}

TEST_F(CoreTest, WithholdsAServerGrantThatArrivesAfterTheDeadline) {
  const OpenReference file = open_ledger({.want_delegation = false});
  PendingResult<Grantor> lock;
  core_.lock({}, file, {}, now_, lock.make_callback());
  deliver_reply_after(100s);
  EXPECT_FALSE(lock.is_ready());
  core_.handle_timer(now_);
  EXPECT_EQ(get_value(run_until_done(lock)), Grantor::kServer);
}

TEST_F(CoreTest, AWithheldGrantTimesOutAndIsReleasedAfterTheRenewal) {
  const OpenReference file = open_ledger({.want_delegation = false});
  PendingResult<Grantor> lock;
  core_.lock({}, file, {.timeout = 101s}, now_, lock.make_callback());
  deliver_reply_after(100s);
  now_ += 2s;
  core_.handle_timer(now_);
  ASSERT_TRUE(lock.is_ready());
  EXPECT_EQ(get_error_code(lock.wait_for_result()), ErrorCode::kTimedOut);

  lock_record(file, 1);
  const File rival = get_value(connect_client().open("ledger"));
  EXPECT_TRUE(rival.lock(make_try_lock(get_record(0))));
  EXPECT_FALSE(rival.lock(make_try_lock(get_record(1))));
}

TEST_F(CoreTest, AWithheldGrantIsRequestedAgainAfterAServerRestart) {
  const OpenReference file = open_ledger({.want_delegation = false});
  PendingResult<Grantor> lock;
  core_.lock({}, file, {}, now_, lock.make_callback());
  deliver_reply_after(100s);
  server_.restart();
  core_.handle_disconnect(now_);
  connect_core();
  EXPECT_EQ(get_value(run_until_done(lock)), Grantor::kServer);
  EXPECT_EQ(get_error_code(get_value(connect_client().open("ledger")).lock(make_try_lock({}))),
            ErrorCode::kWouldBlock);
}

TEST_F(CoreTest, AWithheldOpenTimesOutAndIsClosed) {
  PendingResult<OpenReference> open;
  core_.open({}, {.components = {"ledger"}},
             {.creation = Creation::kCreateNew,
              .want_delegation = false,
              .first_lock = LockRequest{.timeout = 101s}},
             now_, open.make_callback());
  deliver_reply_after(100s);
  now_ += 2s;
  core_.handle_timer(now_);
  ASSERT_TRUE(open.is_ready());
  EXPECT_EQ(get_error_code(open.wait_for_result()), ErrorCode::kTimedOut);
  flush_output();
  EXPECT_TRUE(get_value(connect_client().open("ledger")).lock({.timeout = kTestTimeout}));
}

TEST_F(CoreTest, KeepsLocksWhenTheServerRestartsDuringAHandoff) {
  Client& rival = connect_client();
  for (const bool is_handoff_executed : {false, true}) {
    SCOPED_TRACE(is_handoff_executed);
    const std::string name = is_handoff_executed ? "executed" : "unsent";
    PendingResult<OpenReference> open;
    core_.open({}, {.components = {name}}, {.creation = Creation::kCreateNew}, now_,
               open.make_callback());
    const OpenReference file = get_value(run_until_done(open));
    ASSERT_TRUE(ClientCore::try_local_lock(*file, {get_record(0)}, now_));
    PendingResult<File> rival_open;
    rival.open_async(name, {.first_lock = LockRequest{get_record(1)}}, rival_open.make_callback());
    deliver_record(receive_record());
    if (is_handoff_executed) {
      flush_output();
      ASSERT_TRUE(wait_until([&] { return rival_open.is_ready(); }));
    }
    server_.restart();
    core_.handle_disconnect(now_);
    connect_core();
    EXPECT_EQ(get_error_code(get_value(rival_open.wait_for_result()).lock(make_try_lock({}))),
              ErrorCode::kWouldBlock);
    EXPECT_FALSE(ClientCore::is_lost(*file));
  }
}

TEST_F(CoreTest, AnUnlockOvertakesALostHandoffReply) {
  const OpenReference file = open_ledger();
  for (uint64_t index = 0; index < 8; ++index) lock_record(file, 2 * index);
  PendingResult<File> rival;
  connect_client().open_async("ledger", {.first_lock = LockRequest{get_record(1)}},
                              rival.make_callback());
  deliver_record(receive_record());
  output_.clear();

  PendingResult<void> unlock;
  core_.unlock(file, get_record(0), {}, now_, unlock.make_callback());
  get_value(run_until_done(unlock));
  const File rival_file = get_value(rival.wait_for_result());
  EXPECT_TRUE(rival_file.lock(make_try_lock(get_record(0))));
  EXPECT_FALSE(rival_file.lock(make_try_lock(get_record(2))));
  EXPECT_TRUE(ClientCore::try_local_lock(*file, {get_record(3)}, now_));
}

TEST_F(CoreTest, KeepsLocalLocksWhenARecallOvertakesAnUpgrade) {
  const OpenReference file = open_visited_ledger();
  ASSERT_TRUE(ClientCore::try_local_lock(*file, {get_record(3)}, now_));
  deliver_record(receive_record());  // The offer.
  const std::string grant = receive_reply();
  PendingResult<File> rival;
  connect_client().open_async("ledger", {.first_lock = make_try_lock(get_record(3))},
                              rival.make_callback());
  deliver_record(receive_recall_without_referring_call());
  deliver_record(grant);
  flush_output();
  EXPECT_EQ(get_error_code(rival.wait_for_result()), ErrorCode::kWouldBlock);
}

TEST_F(CoreTest, DiscardsTheDataOfAGrantThatItsOwnWriteOvertook) {
  const OpenReference file = open_visited_ledger();
  std::string record(3, '?');
  PendingResult<LockedRead> read;
  core_.lock_and_read({}, file, {get_record(1)}, std::as_writable_bytes(std::span{record}), now_,
                      read.make_callback());
  const std::string grant = receive_reply();
  PendingResult<void> write;
  core_.write(file, kRecordSize, std::as_bytes(std::span{"new"}), Stability::kStable, now_,
              write.make_callback());
  get_value(run_until_done(write));
  deliver_record(grant);
  get_value(run_until_done(read));
  EXPECT_EQ(record, "new");
}

TEST_F(CoreTest, RepeatsAPiggybackedGrantWhoseReplyWasNotCached) {
  const File writer = open_undelegated();
  get_value(write_text(writer, 0, std::string(8 * kRecordSize, '.')));
  get_value(writer.close());
  const OpenReference file = open_visited_ledger(/*reads_record=*/true);
  now_ += 25ms;
  std::string text(3, '?');
  PendingResult<size_t> read;
  core_.read(file, 5 * kRecordSize, std::as_writable_bytes(std::span{text}), now_,
             read.make_callback());
  EXPECT_THAT(receive_reply(), testing::HasSubstr("old"));  // The reply is lost.
  core_.handle_disconnect(now_);
  start_connection();
  get_value(run_until_done(read));
  EXPECT_EQ(text, "...");
  PendingResult<LockedRead> locked_read;
  core_.lock_and_read({}, file, {get_record(1)}, std::as_writable_bytes(std::span{text}), now_,
                      locked_read.make_callback());
  EXPECT_EQ(get_value(run_until_done(locked_read)).grantor, Grantor::kLocal);
  EXPECT_EQ(text, "old");
}

TEST_F(CoreTest, TheFirstLockAfterARestartAsksForTheFormerRanges) {
  const OpenReference file = open_visited_ledger();
  clients_.clear();
  server_.restart();
  now_ += 3s;
  core_.handle_disconnect(now_);
  connect_core();
  // It keeps the file shared, and returns when the grace period has ended.
  const File visited = open_undelegated();
  PendingResult<Grantor> lock;
  core_.lock({}, file, {get_record(2)}, now_, lock.make_callback());
  EXPECT_EQ(get_value(run_until_done(lock)), Grantor::kLocal);
}

TEST_F(CoreTest, ResumesARecallOnlyAfterTheDelegationIsReclaimed) {
  const OpenReference file = open_ledger({.want_delegation = false});
  lock_record(file, 0);
  lock_record(open_ledger(), 5);
  ASSERT_TRUE(ClientCore::is_delegated(*file));
  receive_record();  // The reply to the release of the server's locks is lost.
  PendingResult<File> rival;
  connect_client().open_async("ledger", {.first_lock = LockRequest{get_record(9)}},
                              rival.make_callback());

  deliver_record(receive_record());
  server_.restart();
  core_.handle_disconnect(now_);
  start_connection();
  while (output_.find(ClientCore::get_node(*file).handle.bytes) == std::string::npos) {
    deliver_record(receive_record());
  }
  PendingResult<Grantor> lock;
  core_.lock({}, file, {get_record(1)}, now_, lock.make_callback());
  EXPECT_TRUE(run_until_done(lock));
  while (core_.get_statistics().handoff_count == 0 && !ClientCore::is_lost(*file)) {
    deliver_record(receive_record());
  }
  flush_output();
  EXPECT_FALSE(ClientCore::is_lost(*file));
}

TEST_F(CoreTest, NeverResendsBytesThatALaterWriteReplaced) {
  const OpenReference file = open_ledger();
  const auto write_bytes = [&](uint64_t offset, std::string_view data, Stability stability) {
    PendingResult<void> write;
    core_.write(file, offset, std::as_bytes(std::span{data}), stability, now_,
                write.make_callback());
    get_value(run_until_done(write));
  };
  write_bytes(0, "head-superseded-tail", Stability::kUnstable);
  write_bytes(5, "0123456789", Stability::kUnstable);
  const std::string resent_bytes = commit_after_restart(file);
  EXPECT_THAT(resent_bytes, testing::HasSubstr("head-"));
  EXPECT_THAT(resent_bytes, testing::HasSubstr("-tail"));
  EXPECT_THAT(resent_bytes, testing::Not(testing::HasSubstr("superseded")));
}

TEST_F(CoreTest, NeverResendsAWriteThatWasInFlightBeforeATruncation) {
  const OpenReference file = open_ledger();
  PendingResult<void> write;
  PendingResult<Attributes> truncation;
  core_.write(file, 0, std::as_bytes(std::span{"truncated"}), Stability::kUnstable, now_,
              write.make_callback());
  const std::string write_reply = receive_record();
  core_.execute(now_, [&](CoreState& state) {
    set_attributes(state, file, {.size = 0}, truncation.make_callback());
  });
  deliver_record(write_reply);
  get_value(run_until_done(write));
  get_value(run_until_done(truncation));
  EXPECT_THAT(commit_after_restart(file), testing::Not(testing::HasSubstr("truncated")));
}

TEST_F(CoreTest, AnUnlockThatAwaitsACommitNeverReleasesALaterLock) {
  const OpenReference file = open_ledger({.want_delegation = false});
  const OpenReference data = open_ledger({}, "data");
  lock_record(file, 0);
  PendingResult<void> write;
  core_.write(data, 0, std::as_bytes(std::span{"data"}), Stability::kUnstable, now_,
              write.make_callback());
  get_value(run_until_done(write));
  PendingResult<void> unlock;
  PendingResult<Grantor> second_lock;
  core_.unlock(file, get_record(0), {}, now_, unlock.make_callback());
  core_.lock({}, file, {get_record(0)}, now_, second_lock.make_callback());
  const std::string commit_reply = receive_record();

  const OpenReference other = open_ledger();
  lock_record(other, 5);
  ASSERT_TRUE(ClientCore::is_delegated(*file));
  deliver_record(commit_reply);
  get_value(run_until_done(unlock));
  get_value(run_until_done(second_lock));
  PendingResult<Grantor> conflicting_lock;
  core_.lock({}, other, make_try_lock(get_record(0)), now_, conflicting_lock.make_callback());
  EXPECT_EQ(get_error_code(run_until_done(conflicting_lock)), ErrorCode::kWouldBlock);
}

TEST_F(CoreTest, ARangeReturnTransfersNoLockWhoseUnlockIsQueued) {
  const File rival = open_undelegated();
  const OpenReference file = open_ledger();
  lock_record(file, 0);
  // Shared ranges, which leave that exclusive lock at the server.
  ASSERT_TRUE(wait_until([&] {
    now_ += 2ms;
    PendingResult<Grantor> lock;
    core_.lock({}, file, {get_record(2), LockType::kShared}, now_, lock.make_callback());
    const Grantor grantor = get_value(run_until_done(lock));
    unlock_record(file, 2);
    return grantor == Grantor::kLocal;
  }));
  lock_record(file, 2, LockType::kShared);
  core_.handle_disconnect(now_);
  PendingResult<void> unlock;
  core_.unlock(file, Range{}, {}, now_, unlock.make_callback());
  for (int idle_check_count = 0; idle_check_count < 2; ++idle_check_count)
    core_.handle_timer(now_ += 2s);
  connect_core();
  while (core_.has_calls_in_flight()) deliver_record(receive_record());
  EXPECT_TRUE(unlock.wait_for_result());
  EXPECT_TRUE(rival.lock({.timeout = 2s}));
}

TEST_F(CoreTest, AGuardedWriteIsStableBeforeAReclaimOmitsItsLock) {
  const OpenReference index = open_ledger({}, "index");
  const OpenReference data = open_ledger({}, "data");
  lock_record(index, 0);
  PendingResult<void> write;
  core_.write(data, 0, std::as_bytes(std::span{"100"}), Stability::kUnstable, now_,
              write.make_callback());
  get_value(run_until_done(write));
  unlock_record(index, 0);
  server_.restart();
  core_.handle_disconnect(now_);
  connect_core();

  // The core sends nothing after RECLAIM_COMPLETE, and its next instance has no copy of the write.
  server_.restart();
  std::destroy_at(&core_);
  std::construct_at(&core_, options_, *this);
  connect_core();
  EXPECT_EQ(read_text(open_undelegated("data"), 0, 3), "100");
}

TEST_F(CoreTest, RefusedReclaimOfAFileThatAwaitsItsReopenLosesNoLock) {
  const OpenReference ledger = open_ledger();
  const OpenReference notes = open_ledger({}, "notes");
  // Another instance with the same owner makes the server forget both files.
  ClientCore impostor{options_, *this};
  const auto reconnect = [&](ClientCore& core) {
    server_.restart();
    core.handle_disconnect(now_);
    start_connection(core);
    while (!core.is_ready()) {
      const std::string record = receive_record();
      core.handle_record(std::as_bytes(std::span{record}), now_);
    }
  };
  reconnect(impostor);
  reconnect(core_);
  // Only the first of the two OPEN requests arrives.
  output_.resize(kRecordMarkerSize + (XdrReader{output_}.read_value<uint32_t>() & 0x7fffffff));
  ASSERT_THAT(output_, testing::HasSubstr(ClientCore::get_node(*ledger).handle.bytes));
  lock_record(ledger, 0);
  lock_record(ledger, 2);

  now_ += 100s;
  core_.unlock(ledger, get_record(2), {}, now_, [](const Result<void>&) {});
  reconnect(core_);
  EXPECT_FALSE(ClientCore::is_lost(*ledger));
  EXPECT_FALSE(ClientCore::is_lost(*notes));
}

TEST_F(CoreTest, FailsACallWhoseReplyIsTruncated) {
  const OpenReference file = open_ledger();
  const std::string_view data = "record";
  PendingResult<void> write;
  core_.write(file, 0, std::as_bytes(std::span{data}), Stability::kStable, now_,
              write.make_callback());
  const std::string reply = receive_record();
  deliver_record(reply.substr(0, reply.size() - 4));
  EXPECT_EQ(get_result_errno(write.wait_for_result()), EPROTO);
}

}  // namespace
}  // namespace rangefs::client
