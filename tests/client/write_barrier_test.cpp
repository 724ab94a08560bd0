// No write lands after the lock that guards it has passed on, however that lock ends.

#include <absl/strings/str_join.h>

#include <csignal>
#include <list>

#include "client/client_fixture.h"
#include "support/cluster_process.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr const char* kProxiedPath = "proxied";
constexpr const char* kDirectPath = "volume1/direct";

/// The writer reaches the root group through proxies, and the group of /volume1 directly.
class TwoGroupTest : public testing::Test {
 protected:
  explicit TwoGroupTest(int lease_seconds = 90) : cluster_(lease_seconds) {
    for (const std::string& address : cluster_.get_addresses()) {
      // A client of Unix sockets learns no member addresses, which would bypass the proxies.
      proxy_addresses_.push_back("unix:" + directory_.get_path(address));
      proxies_.emplace_back(address, proxy_addresses_.back());
    }
    old_record_.resize(kRecordSize);
  }

  static std::unique_ptr<Client> connect_client(const std::vector<std::string>& addresses,
                                                bool use_delegations = true) {
    return get_value(Client::connect({.addresses = addresses,
                                      .use_delegations = use_delegations,
                                      .connect_timeout = kTestTimeout}));
  }
  static File open_file(Client& client, std::string_view path) {
    return get_value(client.open(path, {.creation = Creation::kCreateIfMissing}));
  }
  void hold_traffic() {
    for (TcpProxy& proxy : proxies_) proxy.hold_traffic();
  }
  [[nodiscard]] size_t count_held_bytes() const {
    size_t byte_count = 0;
    for (const TcpProxy& proxy : proxies_) {
      byte_count += proxy.get_buffered_byte_count(Direction::kToServer);
    }
    return byte_count;
  }
  void wait_for_held_write() const {
    EXPECT_TRUE(wait_until([&] { return count_held_bytes() >= kRecordSize; }));
  }
  void release_traffic() {
    for (TcpProxy& proxy : proxies_) proxy.release_traffic();
    EXPECT_TRUE(wait_until([&] { return count_held_bytes() == 0; }));
  }
  void start_old_write(const File& file) {
    file.write_async(0, std::as_bytes(std::span{old_record_}), Stability::kStable,
                     old_write_.make_callback());
  }

  /// Writes "new" under the lock, and before the held write arrives if the lock passes on that
  /// early. Returns the final data.
  std::string overwrite_under_lock(const File& index, const File& data) {
    const bool is_locked = index.lock({.timeout = 2s}).has_value();
    if (!is_locked) {
      release_traffic();
      get_value(index.lock({.timeout = 30s}));
    }
    get_value(write_text(data, 0, "new"));
    release_traffic();
    static_cast<void>(wait_until([&] { return read_text(data, 0, 3) != "new"; }, 500ms));
    return read_text(data, 0, 3);
  }

  ClusterProcess cluster_;
  TemporaryDirectory directory_;
  std::list<TcpProxy> proxies_;
  std::vector<std::string> proxy_addresses_;
  std::string old_record_ = "old";
  PendingResult<void> old_write_;
  std::unique_ptr<Client> successor_ = connect_client(cluster_.get_addresses(), false);
};

TEST_F(TwoGroupTest, ProofOfDeathFencesTheWritesInOtherGroups) {
  const File data = open_file(*successor_, kProxiedPath);
  const File index = open_file(*successor_, kDirectPath);
  ChildProcess holder{{get_program_path("lock_holder"), absl::StrJoin(proxy_addresses_, ","),
                       "writes", kDirectPath, kProxiedPath}};
  ASSERT_TRUE(wait_until([&] { return holder.get_output().starts_with("locked"); }));
  hold_traffic();
  holder.send_signal(SIGUSR1);
  wait_for_held_write();
  holder.send_signal(SIGKILL);
  holder.wait_for_exit();
  // The lease is 90 s, so this shows an early release.
  ASSERT_TRUE(index.lock({.timeout = 30s}));
  EXPECT_EQ(overwrite_under_lock(index, data), "new");
}

TEST_F(TwoGroupTest, ProofOfDeathFencesARemovalInAGroupWithoutAnOpenFile) {
  // Without a session there, the successor would reach the root group through the holder's proxies.
  const File data = open_file(*successor_, kProxiedPath);
  const File index = open_file(*successor_, kDirectPath);
  ChildProcess holder{{get_program_path("lock_holder"), absl::StrJoin(proxy_addresses_, ","),
                       "removes", kDirectPath}};
  ASSERT_TRUE(wait_until([&] { return holder.get_output().starts_with("locked"); }));
  hold_traffic();
  holder.send_signal(SIGUSR1);
  ASSERT_TRUE(wait_until([&] { return count_held_bytes() > 0; }));
  holder.send_signal(SIGKILL);
  holder.wait_for_exit();
  ASSERT_TRUE(index.lock({.timeout = 30s}));
  open_file(*successor_, "marker");
  release_traffic();
  EXPECT_FALSE(wait_until([&] { return !successor_->resolve_path("marker"); }, 2s));
}

struct LockEnd {
  const char* name;
  std::function<void(Client& client, const File& index)> end_lock;
};

class LockEndTest : public TwoGroupTest,
                    public testing::WithParamInterface<std::tuple<LockEnd, bool>> {};

TEST_P(LockEndTest, WaitsForADelayedWriteInAnotherGroup) {
  const File data = open_file(*successor_, kProxiedPath);
  const auto writer = connect_client(proxy_addresses_, std::get<bool>(GetParam()));
  const File writer_index = open_file(*writer, kDirectPath);
  const File writer_data = open_file(*writer, kProxiedPath);
  get_value(writer_index.lock({}));
  hold_traffic();
  const std::jthread writing_thread{
      [&] { static_cast<void>(write_text(writer_data, 0, old_record_)); }};
  wait_for_held_write();
  const auto lock_end = std::async(std::launch::async, std::get<LockEnd>(GetParam()).end_lock,
                                   std::ref(*writer), writer_index);
  lock_end.wait_for(100ms);  // So that a local unlock precedes the handoff.
  EXPECT_EQ(overwrite_under_lock(open_file(*successor_, kDirectPath), data), "new");
}

const LockEnd kLockEnds[] = {
    {"Shutdown", [](Client& client, const File&) { client.shut_down(); }},
    {"Close", [](Client&, const File& index) { EXPECT_TRUE(index.close()); }},
    {"Unlock", [](Client&, const File& index) { EXPECT_TRUE(index.unlock({})); }},
    {"WriteAndUnlock",
     [](Client&, const File& index) {
       EXPECT_TRUE(index.write_and_unlock({}, std::as_bytes(std::span{"entry"})));
     }},
};

INSTANTIATE_TEST_SUITE_P(AllKinds, LockEndTest,
                         testing::Combine(testing::ValuesIn(kLockEnds), testing::Bool()),
                         [](const auto& test) {
                           return std::string{std::get<bool>(test.param) ? "Delegated" : "Server"} +
                                  std::get<LockEnd>(test.param).name;
                         });

class ShortLeaseTwoGroupTest : public TwoGroupTest {
 protected:
  ShortLeaseTwoGroupTest() : TwoGroupTest(3) {}

  /// Cuts the writer off from its lock's group until the successor has the lock and has written.
  void supersede_writer() {
    get_value(writer_index_.lock({}));
    hold_traffic();
    const File index = open_file(*successor_, kProxiedPath);
    get_value(index.lock({}));
    get_value(write_text(data_, 0, "new"));
  }
  void expect_fenced_write() {
    EXPECT_FALSE(wait_until([&] { return old_write_.is_ready(); }, 1s));
    release_traffic();
    EXPECT_EQ(get_error_code(old_write_.wait_for_result()), ErrorCode::kLockLost);
    EXPECT_EQ(read_text(data_, 0, 3), "new");
  }

  File data_ = open_file(*successor_, kDirectPath);
  std::unique_ptr<Client> writer_ = connect_client(proxy_addresses_);
  File writer_index_ = open_file(*writer_, kProxiedPath);
  File writer_data_ = open_file(*writer_, kDirectPath);
};

TEST_F(ShortLeaseTwoGroupTest, LocalUnlockOfALostLockAdmitsNoPendingWrite) {
  supersede_writer();
  start_old_write(writer_data_);
  get_value(writer_index_.unlock({}));
  expect_fenced_write();
}

TEST_F(ShortLeaseTwoGroupTest, LocalUnlockOfALostLockAdmitsNoLaterWrite) {
  supersede_writer();
  get_value(writer_index_.unlock({}));
  start_old_write(writer_data_);
  expect_fenced_write();
}

TEST_F(ShortLeaseTwoGroupTest, CloseAfterTheUnlockOfALostLockAdmitsNoPendingWrite) {
  supersede_writer();
  get_value(writer_index_.unlock({}));
  start_old_write(writer_data_);
  writer_index_.close_async(nullptr);
  expect_fenced_write();
}

TEST_F(ShortLeaseTwoGroupTest, RenameUnderALostLockFails) {
  const Handle directory = get_value(writer_->resolve_path("volume1")).handle;
  get_value(open_file(*writer_, "volume1/saved").close());
  supersede_writer();
  writer_->rename_async(directory, "saved", directory, "direct", {}, old_write_.make_callback());
  expect_fenced_write();
  EXPECT_EQ(read_text(open_file(*successor_, kDirectPath), 0, 3), "new");
}

using OneGroupBarrierTest = ClientFixture;

TEST_F(OneGroupBarrierTest, DowngradeAndUnlockFollowAnAsynchronousWriteThatIsParked) {
  TcpProxy proxy{server_.get_address()};
  const File delegated_data =
      open_file(connect_client({.addresses = {proxy.get_address()}}), "data");
  get_value(write_text(delegated_data, 0, "000"));
  const File other_index = open_undelegated("index");
  Client& writer = connect_client();
  const File index = open_file(writer, "index");
  const File data = open_file(writer, "data");
  ASSERT_TRUE(wait_until([&] {
    const Grantor grantor = get_value(delegated_data.lock({get_record(0)}));
    get_value(delegated_data.unlock(get_record(0)));
    return grantor == Grantor::kLocal;
  }));
  proxy.hold_traffic();

  get_value(index.lock({}));
  PendingResult<void> write;
  PendingResult<Grantor> downgrade;
  PendingResult<void> unlock;
  data.write_async(0, std::as_bytes(std::span{"old"}), Stability::kStable, write.make_callback());
  index.lock_async({get_record(0), LockType::kShared}, downgrade.make_callback());
  index.unlock_async(get_record(1), {}, unlock.make_callback());
  EXPECT_FALSE(other_index.lock({get_record(0), LockType::kShared, {}, 300ms}));
  EXPECT_FALSE(other_index.lock({.range = get_record(1), .timeout = 300ms}));
  proxy.release_traffic();
  EXPECT_TRUE(write.wait_for_result());
  EXPECT_TRUE(downgrade.wait_for_result());
  EXPECT_TRUE(unlock.wait_for_result());
  clients_.clear();
}

}  // namespace
}  // namespace rangefs::client
