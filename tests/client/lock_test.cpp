#include <random>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
constexpr LockType kShared = LockType::kShared;
constexpr LockType kExclusive = LockType::kExclusive;

/// Locks behave the same whoever arbitrates them. The parameter enables delegations.
class LockTest : public ClientFixture, public testing::WithParamInterface<bool> {
 protected:
  /// Returns once the requests started so far are waiting, locally or at the server.
  void synchronize() { get_value(file_.test_lock({get_record(999), kShared, {999}})); }

  Client& client_ = connect_client({.use_delegations = GetParam()});
  File file_ = open_file(client_);
};

INSTANTIATE_TEST_SUITE_P(Arbiters, LockTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Local" : "Server"; });

TEST_P(LockTest, ReportsTheGrantor) {
  EXPECT_EQ(get_value(file_.lock({get_record(0)})),
            GetParam() ? Grantor::kLocal : Grantor::kServer);
  EXPECT_EQ(file_.is_delegated(), GetParam());
  const Statistics statistics = client_.get_statistics();
  EXPECT_EQ(statistics.local_lock_count, GetParam() ? 1 : 0);
  EXPECT_EQ(statistics.server_lock_count, GetParam() ? 0 : 1);
  EXPECT_EQ(statistics.lock_message_count, GetParam() ? 0 : 1);
}

TEST_P(LockTest, MatchesAByteModelUnderRandomCalls) {
  constexpr uint64_t kByteCount = 24;
  constexpr uint64_t kOwnerCount = 3;
  std::array<std::array<std::optional<LockType>, kByteCount>, kOwnerCount + 1> model{};
  const auto has_conflict = [&](uint64_t owner, Range range, LockType type) {
    for (uint64_t other = 1; other <= kOwnerCount; ++other) {
      for (uint64_t byte = range.offset; byte < range.offset + range.length; ++byte) {
        const auto held = model[other][byte];
        if (other != owner && held && (held == kExclusive || type == kExclusive)) return true;
      }
    }
    return false;
  };
  std::mt19937 random{1};
  for (int step = 0; step < 3000; ++step) {
    const uint64_t owner = 1 + random() % kOwnerCount;
    const uint64_t offset = random() % kByteCount;
    const Range range{offset, 1 + random() % std::min<uint64_t>(8, kByteCount - offset)};
    const LockType type = random() % 2 == 0 ? kShared : kExclusive;
    const auto bytes = std::span{model[owner]}.subspan(range.offset, range.length);
    const auto choice = random() % 20;
    if (choice == 0) {
      get_value(file_.unlock_all({owner}));
      model[owner] = {};
    } else if (choice < 6) {
      get_value(file_.unlock(range, {owner}));
      std::fill(bytes.begin(), bytes.end(), std::nullopt);
    } else {
      const bool is_granted = file_.lock(make_try_lock(range, type, owner)).has_value();
      // A denied downgrade is undone in the background, ahead of the owner's next call.
      get_value(file_.test_lock({range, type, {owner}}));
      ASSERT_EQ(is_granted, !has_conflict(owner, range, type)) << "step " << step;
      if (is_granted) std::fill(bytes.begin(), bytes.end(), type);
    }
  }
  const File observer = open_undelegated();
  for (uint64_t byte = 0; byte < kByteCount; ++byte) {
    for (const LockType type : {kShared, kExclusive}) {
      EXPECT_EQ(get_value(observer.test_lock({{byte, 1}, type})).has_value(),
                has_conflict(0, {byte, 1}, type));
    }
  }
}

TEST_P(LockTest, DescribesTheConflictingLock) {
  get_value(file_.lock({{100, 50}, kShared, {.id = 7, .process_id = 4242}}));
  const auto conflict = get_value(file_.test_lock({{0, kToEndOfFile}}));
  ASSERT_TRUE(conflict);
  EXPECT_EQ(conflict->range, (Range{100, 50}));
  EXPECT_EQ(conflict->type, kShared);
  EXPECT_EQ(conflict->process_id, 4242);
  EXPECT_TRUE(conflict->is_same_client);
  const auto remote_conflict = get_value(open_undelegated().test_lock({{0, kToEndOfFile}}));
  ASSERT_TRUE(remote_conflict);
  EXPECT_EQ(remote_conflict->process_id, 4242);
  EXPECT_FALSE(remote_conflict->is_same_client);
}

TEST_P(LockTest, GrantsWaitersInArrivalOrder) {
  get_value(file_.lock({get_record(0), kExclusive, {1}}));
  std::array<PendingResult<Grantor>, 4> waits;
  for (uint64_t index = 0; index < waits.size(); ++index) {
    file_.lock_async({get_record(0), kExclusive, {index + 2}}, waits[index].make_callback());
    synchronize();
  }
  for (uint64_t index = 0; index < waits.size(); ++index) {
    EXPECT_FALSE(waits[index].is_ready());
    get_value(file_.unlock(get_record(0), {index + 1}));
    EXPECT_TRUE(waits[index].wait_for_result());
  }
}

TEST_P(LockTest, ServesMoreWaitersThanTheSessionHasSlots) {
  constexpr uint64_t kWaiterCount = 1200;
  get_value(file_.lock({get_record(0)}));
  std::atomic<uint64_t> grant_count = 0;
  for (uint64_t owner = 1; owner <= kWaiterCount; ++owner) {
    file_.lock_async({get_record(0), kExclusive, {owner}},
                     [&, owner](const Result<Grantor>& result) {
                       file_.unlock_async(get_record(0), {owner}, nullptr);
                       grant_count += result ? 1 : 0;
                     });
  }
  get_value(write_text(file_, 0, "the holder still gets a slot"));
  get_value(file_.unlock(get_record(0)));
  EXPECT_TRUE(wait_until([&] { return grant_count == kWaiterCount; }));
  client_.shut_down();
}

TEST_P(LockTest, LeavesNoLockAfterATimeout) {
  get_value(file_.lock({get_record(0), kShared, {1}}));
  get_value(file_.lock({get_record(0), kShared, {2}}));
  EXPECT_EQ(get_error_code(file_.lock({{0, 2 * kRecordSize}, kExclusive, {2}, 20ms})),
            ErrorCode::kTimedOut);
  get_value(file_.unlock(get_record(0), {1}));
  get_value(file_.test_lock({get_record(0), kShared, {2}}));
  EXPECT_TRUE(file_.lock(make_try_lock(get_record(1), kExclusive, 3)));
  EXPECT_TRUE(file_.lock(make_try_lock(get_record(0), kShared, 3)));
  EXPECT_EQ(get_error_code(file_.lock(make_try_lock(get_record(0), kExclusive, 3))),
            ErrorCode::kWouldBlock);
}

TEST_P(LockTest, CancellationRacesWithTheGrant) {
  for (int round = 0; round < 300; ++round) {
    get_value(file_.lock({get_record(0), kExclusive, {1}}));
    PendingResult<Grantor> wait;
    const RequestId id = file_.lock_async({get_record(0), kExclusive, {2}}, wait.make_callback());
    if (round % 3 == 0) client_.cancel(id);
    file_.unlock_async(get_record(0), {1}, nullptr);
    client_.cancel(id);
    const Result<Grantor> result = wait.wait_for_result();
    if (result) {
      get_value(file_.unlock(get_record(0), {2}));
    } else {
      ASSERT_EQ(result.error().code, ErrorCode::kCancelled);
    }
  }
  EXPECT_TRUE(open_undelegated().lock({.range = get_record(0), .timeout = kTestTimeout}));
}

TEST_P(LockTest, SharedLocksDoNotStarveAnExclusiveWaiter) {
  get_value(file_.lock({get_record(0), kShared, {1}}));
  PendingResult<Grantor> writer;
  PendingResult<Grantor> late_reader;
  file_.lock_async({get_record(0), kExclusive, {2}}, writer.make_callback());
  synchronize();
  file_.lock_async({get_record(0), kShared, {3}}, late_reader.make_callback());
  get_value(file_.unlock(get_record(0), {1}));
  EXPECT_TRUE(writer.wait_for_result());
  get_value(file_.unlock(get_record(0), {2}));
  EXPECT_TRUE(late_reader.wait_for_result());
}

TEST_P(LockTest, CloseReleasesOnlyThePrivateOwnerUntilTheLastFile) {
  const File second = open_file(client_);
  get_value(second.lock({get_record(0)}));
  get_value(second.lock({get_record(1), kExclusive, {5}}));
  EXPECT_EQ(get_error_code(file_.lock(make_try_lock(get_record(0)))), ErrorCode::kWouldBlock);
  get_value(second.close());
  EXPECT_EQ(get_error_code(second.lock({get_record(2)})), ErrorCode::kBadFile);
  EXPECT_TRUE(file_.lock(make_try_lock(get_record(0))));
  EXPECT_EQ(get_error_code(file_.lock(make_try_lock(get_record(1)))), ErrorCode::kWouldBlock);
  get_value(file_.close());
  EXPECT_TRUE(open_undelegated().lock(make_try_lock({})));
  EXPECT_EQ(client_.get_statistics().recall_count, 0);
}

TEST_P(LockTest, CloseAndShutdownEndWaits) {
  get_value(file_.lock({get_record(0)}));
  const File second = open_file(client_);
  PendingResult<Grantor> closed_wait;
  PendingResult<Grantor> last_wait;
  second.lock_async({get_record(0)}, closed_wait.make_callback());
  file_.lock_async({get_record(0), kExclusive, {9}}, last_wait.make_callback());
  get_value(second.close());
  EXPECT_EQ(get_error_code(closed_wait.wait_for_result()), ErrorCode::kCancelled);
  clients_.clear();
  EXPECT_EQ(get_error_code(last_wait.wait_for_result()), ErrorCode::kShutDown);
  EXPECT_FALSE(file_.lock({get_record(1)}));
  EXPECT_TRUE(open_undelegated().lock(make_try_lock({})));
}

TEST_P(LockTest, TakesTheFirstLockWithTheOpen) {
  const OpenOptions options{.creation = Creation::kCreateIfMissing,
                            .first_lock = make_try_lock(get_record(0))};
  for (const std::string_view path : {"ledger", "not yet open"}) {
    SCOPED_TRACE(path);
    const File holder = get_value(client_.open(path, options));
    EXPECT_EQ(get_error_code(client_.open(path, options)), ErrorCode::kWouldBlock);
    Client& other = connect_client();
    EXPECT_EQ(get_error_code(other.open(path, options)), ErrorCode::kWouldBlock);
    EXPECT_EQ(get_error_code(other.open(path, {.first_lock = {{.timeout = 20ms}}})),
              ErrorCode::kTimedOut);
    get_value(holder.unlock(get_record(0)));
    EXPECT_TRUE(other.open(path, {.first_lock = {{.timeout = kTestTimeout}}}));
  }
}

TEST_P(LockTest, RejectsInvalidRequests) {
  EXPECT_EQ(get_result_errno(file_.lock({{5, 0}})), EINVAL);
  EXPECT_EQ(get_result_errno(file_.unlock({kToEndOfFile - 1, 2})), EINVAL);
  const File reader = get_value(client_.open("ledger", {.access = Access::kRead}));
  EXPECT_EQ(get_result_errno(reader.lock({get_record(0)})), EBADF);
  EXPECT_TRUE(reader.lock({get_record(0), kShared}));
  EXPECT_EQ(get_result_errno(File{}.lock({})), EBADF);
}

}  // namespace
}  // namespace rangefs::client
