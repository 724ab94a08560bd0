#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

/// The parameter enables delegations.
class CombinedCallTest : public ClientFixture, public testing::WithParamInterface<bool> {
 protected:
  ~CombinedCallTest() override { clients_.clear(); }

  static Result<std::string> lock_and_read(const File& file, const LockRequest& request,
                                           size_t size = 8) {
    std::string text(size, '?');
    return file.lock_and_read(request, std::as_writable_bytes(std::span{text}))
        .map([&](const LockedRead& read) { return text.substr(0, read.byte_count); });
  }
  static Result<void> write_and_unlock(const File& file, Range range, std::string_view text) {
    return file.write_and_unlock(range, std::as_bytes(std::span{text}));
  }

  /// Starts a write-and-unlock of "100" whose traffic in `direction` is held.
  void start_held_update(Direction direction) {
    get_value(file_.lock({get_record(0)}));
    proxy_.hold_traffic(direction);
    file_.write_and_unlock_async(get_record(0), std::as_bytes(std::span{"100", 3}),
                                 Stability::kStable, {}, update_.make_callback());
    ASSERT_TRUE(wait_until([&] { return proxy_.get_buffered_byte_count(direction) > 0; }));
  }
  void restart_and_discard_traffic() {
    server_.restart();
    proxy_.cut_connections();
    proxy_.release_traffic();
  }

  TcpProxy proxy_{server_.get_address()};
  Client& client_ =
      connect_client({.addresses = {proxy_.get_address()}, .use_delegations = GetParam()});
  File file_ = open_file(client_);
  PendingResult<void> update_;
};

INSTANTIATE_TEST_SUITE_P(Arbiters, CombinedCallTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Local" : "Server"; });

TEST_P(CombinedCallTest, UpdatesARecordInTheFewestRequests) {
  constexpr uint64_t kUpdateCount = 50;
  get_value(write_text(file_, 0, "0"));
  const uint64_t message_count = client_.get_statistics().message_count;
  for (uint64_t index = 0; index < kUpdateCount; ++index) {
    EXPECT_EQ(get_value(lock_and_read(file_, {get_record(0)})), std::to_string(index));
    get_value(write_and_unlock(file_, get_record(0), std::to_string(index + 1)));
  }
  // The margin is for the first read and for lease renewals.
  EXPECT_NEAR(client_.get_message_count() - message_count, (GetParam() ? 1 : 2) * kUpdateCount, 3);
  EXPECT_EQ(get_value(lock_and_read(open_undelegated(), make_try_lock(get_record(0)))), "50");
}

TEST_P(CombinedCallTest, LosesNoUpdateOfCompetingClientsAcrossARestart) {
  constexpr int kUpdateCount = 100;
  const std::vector files{file_, file_, open_file(connect_client()), open_undelegated()};
  get_value(write_text(file_, 0, "0"));
  std::vector<std::future<void>> updaters;
  for (uint64_t index = 0; index < files.size(); ++index) {
    updaters.push_back(std::async(std::launch::async, [&file = files[index], index] {
      const LockRequest request{get_record(0), LockType::kExclusive, {index + 1}};
      for (int count = 0; count < kUpdateCount; ++count) {
        const auto text = std::to_string(std::stoi(get_value(lock_and_read(file, request))) + 1);
        get_value(file.write_and_unlock(request.range, std::as_bytes(std::span{text}),
                                        Stability::kUnstable, request.owner));
      }
    }));
  }
  EXPECT_TRUE(wait_until([&] { return std::stoi(read_text(files.back(), 0, 8)) >= 50; }));
  server_.restart();
  for (auto& updater : updaters) updater.get();
  EXPECT_EQ(read_text(file_, 0, 8), std::to_string(files.size() * kUpdateCount));
}

TEST_P(CombinedCallTest, ReadsMoreThanFitsTheReplyToALock) {
  const std::string data(100'000, 'x');
  get_value(write_text(file_, 0, data));
  EXPECT_EQ(get_value(lock_and_read(file_, {}, 2 * data.size())), data);
}

TEST_P(CombinedCallTest, TakesNoLockWithoutAReadAndKeepsItWithoutAWrite) {
  const File write_only = get_value(client_.open("ledger", {.access = Access::kWrite}));
  EXPECT_EQ(get_error_code(lock_and_read(write_only, {get_record(0)})), ErrorCode::kBadFile);
  EXPECT_FALSE(get_value(file_.test_lock({get_record(0)})));

  const Range past_limit{uint64_t{1} << 50, 8};
  get_value(file_.lock({past_limit}));
  EXPECT_EQ(get_result_errno(write_and_unlock(file_, past_limit, "data")), EFBIG);
  server_.restart();
  EXPECT_EQ(get_error_code(lock_and_read(open_undelegated(), make_try_lock(past_limit))),
            ErrorCode::kWouldBlock);
}

TEST_P(CombinedCallTest, KeepsTheLockUntilAWriteThatARestartLostIsRepeated) {
  const File other = open_undelegated();
  start_held_update(Direction::kToServer);
  restart_and_discard_traffic();
  EXPECT_EQ(get_value(lock_and_read(other, {get_record(0)})), "100");
  EXPECT_TRUE(update_.wait_for_result());
}

class ServerCombinedCallTest : public CombinedCallTest {};
INSTANTIATE_TEST_SUITE_P(Arbiters, ServerCombinedCallTest, testing::Values(false));

TEST_P(ServerCombinedCallTest, NeitherRepeatsNorReclaimsAfterALostReply) {
  const File other = open_undelegated();
  start_held_update(Direction::kToClient);
  EXPECT_EQ(get_value(lock_and_read(other, {get_record(0)})), "100");
  get_value(write_text(other, 0, "250"));
  restart_and_discard_traffic();
  EXPECT_TRUE(update_.wait_for_result());
  EXPECT_EQ(read_text(other, 0, 8), "250");
  EXPECT_EQ(get_error_code(file_.lock(make_try_lock(get_record(0)))), ErrorCode::kWouldBlock);
}

}  // namespace
}  // namespace rangefs::client
