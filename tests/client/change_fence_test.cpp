// Every call that changes the file system without an open file, against each end of its lock.

#include "client/client_fixture.h"
#include "client/fencing/mutation.h"
#include "support/tcp_proxy.h"
#include "wire/change_types.h"
#include "wire/copy_types.h"
#include "wire/sparse_types.h"

namespace rangefs::client {
namespace {

template <typename Args>
constexpr bool kNeedsToken = !requires(CallBuilder builder, Args args) {
  builder.add_operations(args);
};

struct UnlistedArgs {
  static constexpr nfs::Op kOp = nfs::Op::kOpenAttr;
};

static_assert(kNeedsToken<nfs::WriteArgs> && kNeedsToken<nfs::AppendArgs> &&
              kNeedsToken<nfs::AppendPartArgs> && kNeedsToken<nfs::SetAttrArgs> &&
              kNeedsToken<nfs::AllocateArgs> && kNeedsToken<nfs::DeallocateArgs> &&
              kNeedsToken<nfs::CopyArgs> && kNeedsToken<nfs::CreateArgs> &&
              kNeedsToken<nfs::LinkArgs> && kNeedsToken<nfs::RemoveArgs> &&
              kNeedsToken<nfs::RenameArgs>);
static_assert(kNeedsToken<UnlistedArgs> && !kNeedsToken<nfs::ReadArgs>);
static_assert(!std::is_default_constructible_v<MutationToken>);

struct Change {
  const char* name;
  std::function<void(Client&, const Handle& root, const Handle& data, Callback<void>)> start;
};

auto discard_value(Callback<void> callback) {
  return [callback = std::move(callback)](const auto& result) {
    callback(result.map([](const auto&) {}));
  };
}

const Change kChanges[] = {
    {"TruncatingOpen",
     [](Client& client, const auto&, const auto&, const auto& done) {
       client.open_async("data", {.truncate = true}, discard_value(done));
     }},
    {"Creation",
     [](Client& client, const auto&, const auto&, const auto& done) {
       client.open_async("added", {.creation = Creation::kCreateNew}, discard_value(done));
     }},
    {"Truncation",
     [](Client& client, const auto&, const auto& data, const auto& done) {
       client.set_attributes_async(data, {.size = 0}, {}, discard_value(done));
     }},
    {"ModeChange",
     [](Client& client, const auto&, const auto& data, const auto& done) {
       client.set_attributes_async(data, {.mode = 0600}, {}, discard_value(done));
     }},
    {"Rename",
     [](Client& client, const auto& root, const auto&, const auto& done) {
       client.rename_async(root, "data", root, "added", {}, done);
     }},
    {"Removal", [](Client& client, const auto& root, const auto&,
                   const auto& done) { client.remove_async(root, "data", {}, done); }},
    {"Link",
     [](Client& client, const auto& root, const auto& data, const auto& done) {
       client.create_link_async(data, root, "added", {}, discard_value(done));
     }},
    {"Directory",
     [](Client& client, const auto& root, const auto&, const auto& done) {
       client.create_node_async(root, "added", {}, {}, discard_value(done));
     }},
};

class LostLockTest : public ClientFixture {
 protected:
  LostLockTest() : ClientFixture({.lease_seconds = 2}) {
    const File data = open_file(successor_, "data");
    get_value(write_text(data, 0, "kept"));
    data_ = data.get_node().handle;
    get_value(guard_.lock({}));
  }
  ~LostLockTest() override { clients_.clear(); }

  /// Precondition: the proxy holds the traffic.
  void revoke_holder() {
    get_value(open_file(successor_, "guard").lock({}));
    proxy_.release_traffic();
    ASSERT_TRUE(wait_until([&] { return guard_.is_lost(); }));
  }
  bool is_unchanged() {
    const Result<Node> data = successor_.resolve_path("data");
    return data && data->attributes.size == 4 && data->attributes.mode == 0644 &&
           !successor_.resolve_path("added");
  }

  TcpProxy proxy_{server_.get_address()};
  std::atomic<bool> closes_guard_at_loss_ = false;
  Client& holder_ =
      connect_client({.addresses = {proxy_.get_address()}, .on_event = [this](const Event& event) {
                        if (event.type == EventType::kLocksLost && closes_guard_at_loss_)
                          guard_.close_async({});
                      }});
  Client& successor_ = connect_client({.use_delegations = false});
  Handle root_ = get_value(holder_.resolve_path("/")).handle;
  Handle data_;
  File guard_ = open_file(holder_, "guard");
};

class ChangeFenceTest : public LostLockTest, public testing::WithParamInterface<size_t> {
 protected:
  PendingResult<void> start_change() {
    PendingResult<void> result;
    kChanges[GetParam()].start(holder_, root_, data_, result.make_callback());
    return result;
  }
};

TEST_P(ChangeFenceTest, FailsIfPendingAtTheLossAndUntilTheLostFileIsClosed) {
  proxy_.hold_traffic();
  PendingResult<void> pending = start_change();
  revoke_holder();
  EXPECT_EQ(get_error_code(pending.wait_for_result()), ErrorCode::kLockLost);
  EXPECT_EQ(get_error_code(start_change().wait_for_result()), ErrorCode::kLockLost);
  EXPECT_TRUE(is_unchanged());
  EXPECT_EQ(get_error_code(guard_.close()), ErrorCode::kLockLost);
  EXPECT_TRUE(start_change().wait_for_result());
  EXPECT_FALSE(is_unchanged());
}

TEST_P(ChangeFenceTest, PrecedesALaterUnlockAndClose) {
  const File second_guard = open_file(holder_, "second guard");
  get_value(second_guard.lock({}));
  const File other_open = open_file(holder_, "second guard");
  proxy_.hold_traffic();
  PendingResult<void> change = start_change();
  PendingResult<void> unlock;
  PendingResult<void> close;
  guard_.unlock_async({}, {}, unlock.make_callback());
  second_guard.close_async(close.make_callback());
  const bool has_overtaken = unlock.is_ready() || close.is_ready();
  // Past the deadline, a local unlock returns before it takes effect.
  EXPECT_FALSE(has_overtaken && BootClock::now().time_since_epoch() < guard_.get_lease_deadline());
  proxy_.release_traffic();
  EXPECT_TRUE(close.wait_for_result());
  EXPECT_FALSE(is_unchanged());
  EXPECT_TRUE(unlock.wait_for_result());
  EXPECT_TRUE(change.wait_for_result());
}

INSTANTIATE_TEST_SUITE_P(AllCalls, ChangeFenceTest, testing::Range<size_t>(0, std::size(kChanges)),
                         [](const auto& test) { return kChanges[test.param].name; });

TEST_F(LostLockTest, FileThatIsOpenedAfterTheLossIsWritableOnceTheLostFileIsClosed) {
  proxy_.hold_traffic();
  revoke_holder();
  const File data = open_file(holder_, "data");
  const auto bytes = std::as_bytes(std::span{"stale data"});
  get_value(data.lock({}));
  EXPECT_THAT(
      (std::array{get_error_code(data.write(0, bytes)), get_error_code(data.append(bytes)),
                  get_error_code(data.write_and_unlock({}, bytes)),
                  get_error_code(data.set_size(0)), get_error_code(data.allocate({0, 9})),
                  get_error_code(data.deallocate({0, 9})),
                  get_error_code(holder_.open("added", {.creation = Creation::kCreateIfMissing}))}),
      testing::Each(ErrorCode::kLockLost));
  EXPECT_TRUE(is_unchanged());
  guard_ = {};
  EXPECT_TRUE(data.write(0, bytes));
}

TEST_F(LostLockTest, CallOfSeveralStepsStaysFencedAfterTheLostFileIsClosed) {
  closes_guard_at_loss_ = true;
  proxy_.hold_traffic();
  std::promise<void> started;
  auto removal = std::async(std::launch::async, [&] {
    started.set_value();
    return holder_.remove_path("data");
  });
  started.get_future().wait();
  revoke_holder();
  EXPECT_EQ(get_error_code(removal.get()), ErrorCode::kLockLost);
  EXPECT_TRUE(is_unchanged());
  EXPECT_TRUE(wait_until([&] { return holder_.remove_path("data").has_value(); }));
}

using CallOrderTest = ClientFixture;

TEST_F(CallOrderTest, WriteAndUnlockPrecedesTheOwnersNextLock) {
  TcpProxy proxy{server_.get_address()};
  const std::string data(2 * kRecordSize, 'x');
  for (const bool use_delegations : {false, true}) {
    // A write beyond the range is never combined with the unlock.
    for (const size_t size : {kRecordSize, 2 * kRecordSize}) {
      const std::string name = std::to_string(size + use_delegations);
      const File file = open_file(
          connect_client({.addresses = {proxy.get_address()}, .use_delegations = use_delegations}),
          name);
      get_value(file.lock({get_record(0)}));
      proxy.hold_traffic();
      PendingResult<void> unlock;
      PendingResult<Grantor> lock;
      file.write_and_unlock_async(get_record(0), std::as_bytes(std::span{data}).first(size),
                                  Stability::kStable, {}, unlock.make_callback());
      file.lock_async({get_record(0)}, lock.make_callback());
      proxy.release_traffic();
      EXPECT_TRUE(unlock.wait_for_result());
      EXPECT_TRUE(lock.wait_for_result());
      EXPECT_FALSE(open_undelegated(name).lock(make_try_lock(get_record(0)))) << name;
    }
  }
  clients_.clear();
}

TEST_F(CallOrderTest, OverlappingCallsThatAllFailLeaveNothingLocked) {
  TcpProxy proxy{server_.get_address()};
  for (int variant = 0; variant < 4; ++variant) {
    const bool is_second_reading = (variant & 1) != 0;
    const std::string name = std::to_string(variant);
    const File other = open_undelegated(name);
    get_value(write_text(other, 0, std::string(2 * kRecordSize, 'x')));
    get_value(other.close());
    Client& client = connect_client({.addresses = {proxy.get_address()}});
    const File file = open_file(client, name);
    ASSERT_TRUE(wait_until([&] {
      get_value(file.lock({get_record(9)}));
      get_value(file.unlock(get_record(9)));
      return file.is_delegated();
    }));
    get_value(file.lock({.range = get_record(5), .owner = {7}}));
    proxy.hold_traffic();
    std::vector<std::byte> buffer(kRecordSize);
    std::array<PendingResult<void>, 2> results;
    const auto first_done = discard_value(results[0].make_callback());
    const auto second_done = discard_value(results[1].make_callback());
    std::array ids{file.lock_and_read_async({get_record(0), LockType::kShared}, buffer, first_done),
                   is_second_reading
                       ? file.lock_and_read_async({get_record(0)}, buffer, second_done)
                       : file.lock_async({}, second_done)};
    if ((variant & 2) != 0) std::swap(ids[0], ids[1]);
    for (const RequestId id : ids) client.cancel(id);
    for (auto& result : results) {
      EXPECT_EQ(get_error_code(result.wait_for_result()), ErrorCode::kCancelled);
    }
    proxy.release_traffic();
    EXPECT_TRUE(
        file.lock({.range = get_record(0), .owner = {8}, .timeout = std::chrono::seconds{10}}))
        << variant;
  }
  clients_.clear();
}

TEST_F(CallOrderTest, CancelledLockAndReadKeepsALockThatItsOwnerTookDuringTheRead) {
  const File other = open_undelegated();
  get_value(write_text(other, 0, std::string(2 * kRecordSize, 'x')));
  get_value(other.close());
  TcpProxy proxy{server_.get_address()};
  Client& client = connect_client({.addresses = {proxy.get_address()}});
  const File file = open_file(client);
  ASSERT_TRUE(wait_until([&] {
    get_value(file.lock({get_record(9)}));
    get_value(file.unlock(get_record(9)));
    return file.is_delegated();
  }));
  proxy.hold_traffic();
  std::vector<std::byte> buffer(2 * kRecordSize);
  PendingResult<LockedRead> read;
  const RequestId id = file.lock_and_read_async({{0, buffer.size()}}, buffer, read.make_callback());
  get_value(file.lock({get_record(0)}));
  client.cancel(id);
  EXPECT_EQ(get_error_code(read.wait_for_result()), ErrorCode::kCancelled);
  proxy.release_traffic();
  EXPECT_FALSE(open_undelegated().lock(make_try_lock(get_record(0))));
  EXPECT_TRUE(open_undelegated().lock(make_try_lock(get_record(1))));
  clients_.clear();
}

}  // namespace
}  // namespace rangefs::client
