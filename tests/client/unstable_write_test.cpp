// A resend of an unstable write changes no data and no attribute, or the writer is fenced.

#include <fstream>

#include "client/client_fixture.h"
#include "support/cluster_process.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

class UnstableWriteTest : public ClientFixture {
 protected:
  ~UnstableWriteTest() override { clients_.clear(); }

  /// Restarts the server, and waits until the writer has resent whatever it kept of `file`.
  void restart_and_commit(const File& file) {
    server_.restart();
    get_value(file.commit());
  }
  /// Applies at the next start.
  void make_server_read_only() {
    const std::string path = directory_.get_path("server.toml");
    std::ofstream{path} << "[[client]]\nnetwork = \"127.0.0.1\"\nread_only = true\n";
    server_.get_options().extra_arguments = {"--config", path};
  }
  static uint64_t count_messages(const Client& client, const std::function<void()>& action) {
    const uint64_t initial_count = client.get_statistics().message_count;
    action();
    return client.get_statistics().message_count - initial_count;
  }

  TemporaryDirectory directory_;
  TcpProxy proxy_{server_.get_address()};
  Client& writer_ = connect_client({.addresses = {proxy_.get_address()}});
  Client& other_ = connect_client();
};

TEST_F(UnstableWriteTest, KeepsTheNextHoldersWriteToAFileThatAnotherGuards) {
  const File other_index = open_file(other_, "t.idx");
  const File other_data = open_file(other_, "t.dat");
  const File index = open_file(writer_, "t.idx");
  const File data = open_file(writer_, "t.dat");
  get_value(index.lock({get_record(0)}));
  get_value(write_text(data, 0, "100", Stability::kUnstable));
  get_value(index.unlock(get_record(0)));
  get_value(other_index.lock({get_record(0)}));
  get_value(write_text(other_data, 0, "250"));
  restart_and_commit(data);
  EXPECT_EQ(read_text(other_data, 0, 3), "250");
}

TEST_F(UnstableWriteTest, KeepsALaterTruncationWithoutLocks) {
  const File other_data = open_file(other_);
  const File data = open_file(writer_);
  get_value(write_text(data, 0, "100", Stability::kUnstable));
  get_value(other_data.set_size(1));
  restart_and_commit(data);
  EXPECT_EQ(read_text(other_data, 0, 3), "1");
}

TEST_F(UnstableWriteTest, KeepsTheWritersOwnLaterTimes) {
  const File data = open_file(writer_);
  get_value(write_text(data, 0, "100", Stability::kUnstable));
  const Handle& handle = data.get_node().handle;
  get_value(writer_.set_attributes(handle, {.modify_time = timespec{.tv_sec = 1000}}));
  restart_and_commit(data);
  EXPECT_EQ(get_value(other_.get_attributes(handle)).modify_time.tv_sec, 1000);
}

TEST_F(UnstableWriteTest, ResendKeepsTheTimesOfTheWrite) {
  const File data = open_file(writer_);
  const auto get_times = [&] {
    const Attributes attributes = get_value(other_.get_attributes(data.get_node().handle));
    return std::tuple{attributes.modify_time.tv_sec, attributes.modify_time.tv_nsec,
                      attributes.change_time.tv_sec, attributes.change_time.tv_nsec};
  };
  for (const bool survives_crash : {false, true}) {
    SCOPED_TRACE(survives_crash);
    get_value(write_text(data, 0, "100", Stability::kUnstable));
    get_value(data.append(std::as_bytes(std::span{"250"}), Stability::kUnstable));
    const auto expected_times = get_times();
    if (survives_crash) open_file(other_, "syncs the log");
    restart_and_commit(data);
    EXPECT_EQ(get_times(), expected_times);
  }
}

TEST_F(UnstableWriteTest, RefusedResendFencesTheWriter) {
  const File index = open_file(writer_, "t.idx");
  const File data = open_file(writer_, "t.dat");
  get_value(index.lock({}));
  get_value(write_text(data, 0, "100", Stability::kUnstable));
  make_server_read_only();
  server_.restart();
  const File reader = get_value(other_.open("t.dat", {.access = Access::kRead}));
  // The commit timer can come first on a slow machine.
  const bool is_kept = read_text(reader, 0, 3) == "100";
  EXPECT_EQ(get_error_code(index.unlock({})),
            is_kept ? std::nullopt : std::optional{ErrorCode::kLockLost});
}

TEST_F(UnstableWriteTest, WriteThatSurvivedTheCrashNeedsNoWriteAccess) {
  const File data = open_file(writer_);
  get_value(write_text(data, 0, "100", Stability::kUnstable));
  open_file(other_, "syncs the log");
  make_server_read_only();
  restart_and_commit(data);
  EXPECT_EQ(read_text(data, 0, 3), "100");
}

// Its size can come from a truncation that is not durable yet.
TEST_F(UnstableWriteTest, OpenTruncatesAnEmptyFileToo) {
  const auto open_for_overwrite = [&] {
    return get_value(
        writer_.open("report", {.creation = Creation::kCreateIfMissing, .truncate = true}));
  };
  const Handle handle = open_for_overwrite().get_node().handle;
  get_value(writer_.set_attributes(handle, {.modify_time = timespec{.tv_sec = 1000}}));
  EXPECT_GT(open_for_overwrite().get_node().attributes.modify_time.tv_sec, 1000);
}

TEST_F(UnstableWriteTest, AnEmptyAppendCostsNoLaterWriteItsResend) {
  const File data = open_file(writer_);
  get_value(write_text(data, 0, "100"));
  EXPECT_EQ(get_value(data.append({}, Stability::kUnstable)), 3);
  get_value(write_text(data, 0, "250", Stability::kUnstable));
  restart_and_commit(data);
  EXPECT_EQ(read_text(open_file(other_), 0, 3), "250");
}

TEST_F(UnstableWriteTest, CommitsOtherFilesBeforeEachKindOfRelease) {
  const File data = open_file(writer_, "t.dat");
  const struct {
    const char* name;
    bool is_delegated;
    std::function<void(const File&, const char* name)> release;
  } test_cases[] = {
      {"unlock", false, [](const File& index, auto) { get_value(index.unlock({})); }},
      {"downgrade", false,
       [](const File& index, auto) { get_value(index.lock({.type = LockType::kShared})); }},
      {"close", false, [](const File& index, auto) { get_value(index.close()); }},
      {"delegated close", true, [](const File& index, auto) { get_value(index.close()); }},
      {"handoff", true,
       [&](const File&, const char* name) { get_value(open_file(other_, name).test_lock({})); }},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const File index =
        get_value(writer_.open(test_case.name, {.creation = Creation::kCreateNew,
                                                .want_delegation = test_case.is_delegated}));
    get_value(index.lock({}));
    get_value(write_text(data, 0, "100", Stability::kUnstable));
    test_case.release(index, test_case.name);
    EXPECT_EQ(count_messages(writer_, [&] { get_value(data.commit()); }), 0);
  }
}

TEST_F(UnstableWriteTest, AWriteThatALockInAnotherGroupMayGuardIsStable) {
  const ClusterProcess cluster;
  const auto client = get_value(Client::connect({.addresses = cluster.get_addresses()}));
  const File index = get_value(
      client->open("volume0/t.idx", {.creation = Creation::kCreateNew, .want_delegation = false}));
  const File data = open_file(*client, "volume1/t.dat");
  ASSERT_TRUE(data.is_delegated());
  get_value(index.lock({}));
  get_value(write_text(data, 0, "100", Stability::kUnstable));
  const uint64_t message_count = client->get_statistics().message_count;
  get_value(data.commit());
  EXPECT_EQ(client->get_statistics().message_count, message_count);
}

/// The writer has exclusive ranges of a file that the other client has open.
class UnstableRangeWriteTest : public UnstableWriteTest {
 protected:
  UnstableRangeWriteTest() {
    EXPECT_TRUE(wait_until([&] {
      get_value(write_text(data_, 0, "000", Stability::kUnstable));
      return writer_.get_statistics().range_grant_count > 0;
    }));
    get_value(data_.commit());
    get_value(write_text(data_, 0, "100", Stability::kUnstable));
  }

  File other_data_ = open_file(other_);
  File data_ = open_file(writer_);
};

TEST_F(UnstableRangeWriteTest, StaysUnstableUntilACommit) {
  EXPECT_EQ(read_text(other_data_, 0, 3), "100");
  // The commit timer can come first on a slow machine.
  EXPECT_TRUE(wait_until([&] {
    get_value(write_text(data_, 0, "100", Stability::kUnstable));
    return count_messages(writer_, [&] { get_value(data_.commit()); }) > 0;
  }));
}

TEST_F(UnstableRangeWriteTest, KeepsAnotherClientsLaterTimes) {
  const Handle& handle = other_data_.get_node().handle;
  get_value(other_.set_attributes(handle, {.modify_time = timespec{.tv_sec = 1000}}));
  restart_and_commit(data_);
  EXPECT_EQ(get_value(other_.get_attributes(handle)).modify_time.tv_sec, 1000);
}

TEST_F(UnstableRangeWriteTest, PrecedesAWriteThatFollowsTheRestart) {
  proxy_.hold_traffic();
  server_.restart();
  PendingResult<void> write;
  other_data_.write_async(0, std::as_bytes(std::span{"250", 3}), Stability::kStable,
                          write.make_callback());
  EXPECT_TRUE(wait_until([&] { return other_.get_statistics().recovery_count > 0; }));
  proxy_.cut_connections();
  proxy_.release_traffic();
  get_value(write.wait_for_result());
  get_value(data_.commit());
  EXPECT_EQ(read_text(other_data_, 0, 3), "250");
}

TEST_F(UnstableWriteTest, SendsNoCommitForALocalUnlock) {
  const File data = open_file(writer_);
  get_value(data.lock({}));
  EXPECT_EQ(count_messages(writer_,
                           [&] {
                             get_value(write_text(data, 0, "100", Stability::kUnstable));
                             get_value(data.unlock({}));
                           }),
            1);
}

}  // namespace
}  // namespace rangefs::client
