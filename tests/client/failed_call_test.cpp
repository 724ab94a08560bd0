// A call that has failed, timed out or been cancelled has no later effect.

#include <thread>

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// `remote_` reaches the server through a proxy, and `local_` directly.
class FailedCallTest : public ClientFixture {
 protected:
  ~FailedCallTest() override {
    proxy_.release_traffic();
    clients_.clear();
  }

  /// Returns once the server has executed every request of `client`.
  static void drain_requests(Client& client) { client.shut_down(); }

  /// The proxy still holds that request on return.
  void cancel_open_in_second_request(const OpenOptions& options) {
    proxy_.hold_traffic(Direction::kToClient);
    PendingResult<File> open;
    const RequestId id = remote_.open_async("ledger", options, open.make_callback());
    ASSERT_TRUE(
        wait_until([&] { return proxy_.get_buffered_byte_count(Direction::kToClient) > 0; }));
    proxy_.hold_traffic(Direction::kToServer);
    proxy_.release_traffic(Direction::kToClient);
    ASSERT_TRUE(
        wait_until([&] { return proxy_.get_buffered_byte_count(Direction::kToServer) > 0; }));
    remote_.cancel(id);
    const Result<File> result = open.wait_for_result();
    ASSERT_EQ(get_error_code(result), ErrorCode::kCancelled);
    EXPECT_TRUE(result.error().is_outcome_unknown);
  }

  TcpProxy proxy_{server_.get_address()};
  Client& remote_ = connect_client({.addresses = {proxy_.get_address()}});
  Client& local_ = connect_client({.use_delegations = false});
};

class UnknownOutcomeTest : public FailedCallTest {
 protected:
  /// Cancels the call that `start(callback)` begins, once the proxy holds a reply.
  template <typename T>
  Error cancel_without_reply(const auto& start) {
    proxy_.hold_traffic(Direction::kToClient);
    PendingResult<T> call;
    const RequestId id = start(call.make_callback());
    EXPECT_TRUE(
        wait_until([&] { return proxy_.get_buffered_byte_count(Direction::kToClient) > 0; }));
    remote_.cancel(id);
    const Result<T> result = call.wait_for_result();
    EXPECT_EQ(get_error_code(result), ErrorCode::kCancelled);
    return result ? Error{} : result.error();
  }
  Error cancel_open(const OpenOptions& options) {
    return cancel_without_reply<File>(
        [&](auto done) { return remote_.open_async("ledger", options, done); });
  }
};

TEST_F(UnknownOutcomeTest, UnansweredCreation) {
  const Error error = cancel_open({.creation = Creation::kCreateNew});
  EXPECT_TRUE(error.is_outcome_unknown);
  EXPECT_THAT(format_error(error), testing::HasSubstr("may have taken effect"));
}

TEST_F(UnknownOutcomeTest, UnansweredFirstLock) {
  const File other = open_file(local_);
  EXPECT_TRUE(cancel_open({.first_lock = LockRequest{}}).is_outcome_unknown);
}

TEST_F(UnknownOutcomeTest, UnansweredLock) {
  const File other = open_file(local_);
  const File file = get_value(remote_.open("ledger", {.want_delegation = false}));
  EXPECT_TRUE(cancel_without_reply<Grantor>([&](auto done) {
                return file.lock_async({}, done);
              }).is_outcome_unknown);
}

TEST_F(UnknownOutcomeTest, NotForAnOpenWhoseTruncationWasNotSent) {
  const File other = open_file(local_);
  EXPECT_FALSE(cancel_open({.truncate = true}).is_outcome_unknown);
}

TEST_F(UnknownOutcomeTest, NotForAWaitThatWasNeverSent) {
  const File file = open_file(remote_);
  ASSERT_EQ(get_value(file.lock({.owner = {1}})), Grantor::kLocal);
  proxy_.hold_traffic();
  const Result<Grantor> lock = file.lock({.owner = {2}, .timeout = 1ms});
  ASSERT_EQ(get_error_code(lock), ErrorCode::kTimedOut);
  EXPECT_FALSE(lock.error().is_outcome_unknown);
}

TEST_F(FailedCallTest, TruncationThatTimesOutBehindARangeHolderNeverRuns) {
  const File appender = open_undelegated();
  get_value(write_text(appender, 0, "balance"));
  const File holder = open_file(remote_);
  ASSERT_TRUE(wait_until([&] {
    const Grantor grantor = get_value(holder.lock({get_record(0)}));
    get_value(holder.unlock(get_record(0)));
    return grantor == Grantor::kLocal;
  }));
  proxy_.hold_traffic();
  EXPECT_EQ(get_error_code(local_.open("ledger", {.truncate = true, .timeout = 200ms})),
            ErrorCode::kTimedOut);
  proxy_.release_traffic();
  drain_requests(local_);
  EXPECT_EQ(read_text(appender, 0, 7), "balance");
}

TEST_F(FailedCallTest, TruncationThatTheNetworkDelaysPastItsCancellationNeverRuns) {
  const File appender = open_undelegated();
  get_value(write_text(appender, 0, "balance"));
  // The client learns the server's clock, so that the next truncation is valid when it is sent.
  get_value(remote_.open("other", {.creation = Creation::kCreateNew, .timeout = kTestTimeout})
                .and_then(&File::close));
  ASSERT_NO_FATAL_FAILURE(cancel_open_in_second_request({.truncate = true}));
  proxy_.release_traffic();
  drain_requests(remote_);
  EXPECT_EQ(read_text(appender, 0, 7), "balance");
}

TEST_F(FailedCallTest, UndoOfAFailedOpenKeepsTheLaterLockOfItsOwner) {
  const File file = open_file(remote_);
  get_value(write_text(file, 0, "balance"));
  const LockRequest request{.owner = {.id = 7}};
  OpenOptions options{.truncate = true, .first_lock = request};
  options.expected_file = file.get_node().handle;
  ASSERT_NO_FATAL_FAILURE(cancel_open_in_second_request(options));

  PendingResult<Grantor> lock;
  file.lock_async(request, lock.make_callback());
  proxy_.release_traffic();
  get_value(lock.wait_for_result());
  get_value(write_text(file, 0, "updated"));
  EXPECT_EQ(get_error_code(open_file(local_).lock(make_try_lock({}))), ErrorCode::kWouldBlock);
}

TEST_F(FailedCallTest, CreationThatTheNetworkDelaysPastItsTimeoutNeverRuns) {
  get_value(remote_.open("other", {.creation = Creation::kCreateNew, .timeout = kTestTimeout}));
  proxy_.hold_traffic();
  for (const Creation creation : {Creation::kCreateNew, Creation::kCreateIfMissing}) {
    EXPECT_EQ(get_error_code(remote_.open("new", {.creation = creation, .timeout = 20ms})),
              ErrorCode::kTimedOut);
  }
  proxy_.release_traffic();
  drain_requests(remote_);
  EXPECT_EQ(get_result_errno(local_.resolve_path("new")), ENOENT);
}

TEST_F(FailedCallTest, CreationWithATimeoutSucceedsOnALinkWithALongRoundTrip) {
  proxy_.set_delay(Direction::kToServer, 700ms);
  EXPECT_TRUE(remote_.open("new", {.creation = Creation::kCreateNew, .timeout = kTestTimeout}));
  proxy_.set_delay(Direction::kToServer, {});
}

TEST_F(FailedCallTest, OpenWhoseFirstLockFailsDoesNotTruncate) {
  const File holder = open_undelegated();
  get_value(write_text(holder, 0, "balance"));
  get_value(holder.lock({}));
  for (const Timeout timeout : {kNoWait, Timeout{20ms}}) {
    EXPECT_EQ(get_error_code(local_.open(
                  "ledger", {.truncate = true, .first_lock = LockRequest{.timeout = timeout}})),
              timeout == kNoWait ? ErrorCode::kWouldBlock : ErrorCode::kTimedOut);
    EXPECT_EQ(read_text(holder, 0, 7), "balance");
  }
}

TEST_F(FailedCallTest, OpenTruncatesWhatThePreviousHolderOfItsFirstLockWrote) {
  const File holder = open_undelegated();
  get_value(holder.lock({}));
  PendingResult<File> open;
  local_.open_async("ledger", {.truncate = true, .first_lock = LockRequest{}},
                    open.make_callback());
  get_value(local_.resolve_path("ledger"));
  get_value(write_text(holder, 0, "balance"));
  get_value(holder.unlock({}));
  EXPECT_EQ(read_text(get_value(open.wait_for_result()), 0, 7), "");
}

TEST_F(FailedCallTest, CancelledWaitIsNeverGrantedAfterwards) {
  const File holder = open_undelegated();
  const File successor = open_file(local_);
  Client& waiter = connect_client({.addresses = {proxy_.get_address()}, .use_delegations = false});
  File waiting_file;
  proxy_.set_delay(Direction::kToServer, 20ms);
  // The first open has its lock in the same compound. The second finds the file open.
  for (const std::string_view call : {"open", "lock", "open"}) {
    SCOPED_TRACE(call);
    get_value(holder.lock({}));
    PendingResult<void> wait;
    const auto callback = [done = wait.make_callback()](const auto& result) {
      done(result.map([](const auto& /*value*/) {}));
    };
    if (call == "lock") waiting_file = open_file(waiter);
    const RequestId id = call == "lock"
                             ? waiting_file.lock_async({}, callback)
                             : waiter.open_async("ledger", {.first_lock = LockRequest{}}, callback);
    for (int index = 0; index < 4; ++index) get_value(waiter.resolve_path("ledger"));
    waiter.cancel(id);
    EXPECT_EQ(get_error_code(wait.wait_for_result()), ErrorCode::kCancelled);
    get_value(holder.unlock({}));
    EXPECT_TRUE(successor.lock(make_try_lock({})));
    get_value(successor.unlock({}));
  }
}

TEST_F(FailedCallTest, LockAndReadEndsWhileItsReadWaitsAndRestoresThePreviousLocks) {
  get_value(write_text(open_file(local_), 0, std::string(2 * kRecordSize, 'x')));
  drain_requests(local_);
  const File file = open_file(remote_);
  ASSERT_TRUE(file.is_delegated());
  get_value(file.lock({get_record(0), LockType::kShared}));
  proxy_.hold_traffic();
  std::vector<std::byte> buffer(2 * kRecordSize);
  for (const Timeout timeout : {Timeout{20ms}, kWaitForever}) {
    PendingResult<LockedRead> read;
    const RequestId id = file.lock_and_read_async({.range = {0, buffer.size()}, .timeout = timeout},
                                                  buffer, read.make_callback());
    if (timeout == kWaitForever) remote_.cancel(id);
    ASSERT_TRUE(wait_until([&] { return read.is_ready(); }, 10s));
    EXPECT_EQ(get_error_code(read.wait_for_result()),
              timeout == kWaitForever ? ErrorCode::kCancelled : ErrorCode::kTimedOut);
    EXPECT_EQ(get_value(file.test_lock({get_record(0), LockType::kExclusive, {2}})).value().type,
              LockType::kShared);
    EXPECT_FALSE(get_value(file.test_lock({get_record(1), LockType::kExclusive, {2}})));
  }
  proxy_.release_traffic();
  drain_requests(remote_);
  EXPECT_THAT(buffer, testing::Each(std::byte{}));
}

}  // namespace
}  // namespace rangefs::client
