#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

#include "storage/server/append_load.h"
#include "storage/store_fixture.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

void wait_for_progress(const AppendLoad& load, uint64_t change_count) {
  const uint64_t expected_count = load.get_acknowledged_count() + change_count;
  ASSERT_TRUE(wait_until([&] { return load.get_acknowledged_count() >= expected_count; }));
}

std::unique_ptr<client::Client> connect_client(const ServerProcess& server) {
  return client::Client::connect({.addresses = {server.get_address()}}).value();
}

/// Creates the file "ledger" with one stable write, and so one log frame, for each record.
void write_ledger(const ServerProcess& server, std::initializer_list<std::string_view> records) {
  const auto client = connect_client(server);
  const auto file = client->open("ledger", {.creation = client::Creation::kCreateNew}).value();
  uint64_t offset = 0;
  for (const std::string_view record : records) {
    ASSERT_TRUE(file.write(offset, std::as_bytes(std::span{record})));
    offset += record.size();
  }
}

std::string read_ledger(const ServerProcess& server) {
  const auto client = connect_client(server);
  const auto file = client->open("ledger").value();
  std::string contents(100, '?');
  contents.resize(file.read(0, std::as_writable_bytes(std::span{contents})).value());
  return contents;
}

/// Overwrites `byte_count` bytes of the log with zeros, from the first occurrence of `pattern` on.
void zero_log_range(const ServerProcess& server, std::string_view pattern, size_t byte_count) {
  const std::string path = server.get_data_directory() + "/log";
  const size_t offset = read_text_file(path).find(pattern);
  ASSERT_NE(offset, std::string::npos);
  std::fstream log{path, std::ios::in | std::ios::out | std::ios::binary};
  ASSERT_TRUE(log.seekp(offset) << std::string(byte_count, '\0') << std::flush);
}

class ServerFaultTest : public testing::Test {
 protected:
  ServerProcessOptions make_faulty_options(const std::string& call, const std::string& path = "") {
    return {.log_size_mib = 16,
            .environment = {"LD_PRELOAD=" + get_program_path("libsync_fault.so"),
                            "ASAN_OPTIONS=verify_asan_link_order=0", "SYNC_FAULT_CALL=" + call,
                            "SYNC_FAULT_PATH=" + path, "SYNC_FAULT_TRIGGER=" + trigger_path_,
                            fmt::format("SYNC_FAULT_ERRNO={}", EIO)}};
  }

  TemporaryDirectory directory_;
  const std::string trigger_path_ = directory_.get_path("trigger");
};

TEST_F(ServerFaultTest, KillsUnderLoadLoseNoAcknowledgedChange) {
  ServerProcess server{{.log_size_mib = 16}};
  AppendLoad load{server.get_address(), "load", 8};
  for (int kill_count = 0; kill_count < 4; ++kill_count) {
    wait_for_progress(load, 500);
    server.restart();
  }
  EXPECT_THAT(load.stop_and_verify(), IsEmpty());
}

TEST_F(ServerFaultTest, StartsWithoutATornLastFrame) {
  ServerProcess server{{.lease_seconds = 3, .log_size_mib = 16}};
  const std::string mark_path = server.get_data_directory() + "/log.mark";
  const std::string first_mark = read_text_file(mark_path);
  write_ledger(server, {"opening balance", "closing balance"});
  server.kill();
  // Neither mark ever covers a frame whose write is still in progress.
  write_text_file(mark_path, first_mark);
  write_text_file(mark_path + ".copy", first_mark);
  zero_log_range(server, "closing balance", 1 << 20);
  zero_log_range(server, "closing balance", 1 << 20);  // The frame's copy.
  server.start();
  EXPECT_EQ(read_ledger(server), "opening balance");
}

TEST_F(ServerFaultTest, RefusesToStartOnACorruptLogAndLeavesItUnchanged) {
  ServerProcess server{{.log_size_mib = 16}};
  write_ledger(server, {"opening balance", "closing balance"});
  server.kill();
  zero_log_range(server, "opening balance", 1);
  const std::string log_path = server.get_data_directory() + "/log";
  const std::string log = read_text_file(log_path);
  const CommandResult result = run_command({get_program_path(), "serve", "--listen", "127.0.0.1:0",
                                            "--data-dir", server.get_data_directory()});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("the log is corrupt at byte"));
  EXPECT_TRUE(read_text_file(log_path) == log);
}

TEST_F(ServerFaultTest, DamagedDataGivesAnErrorAHealthProblemAndAnAuditEvent) {
  ServerProcess server{{.lease_seconds = 3, .log_size_mib = 16}};
  write_ledger(server, {"opening balance"});
  ASSERT_EQ(server.terminate(), 0);
  const std::string path = server.get_data_directory();
  unwrap(unwrap(LogStore::open(path))->write_checkpoint());
  std::string blocks = read_text_file(path + "/blocks/0");
  blocks.at(blocks.rfind("opening balance")) ^= 1;
  write_text_file(path + "/blocks/0", blocks);
  server.start();

  const auto client = connect_client(server);
  const auto file = client->open("ledger").value();
  std::array<std::byte, 4096> record{};
  EXPECT_EQ(get_errno(file.read(0, record).error()), EIO);
  const auto check_health = [&] {
    return run_command({get_program_path(), "admin", "--data-dir", path, "health"});
  };
  EXPECT_THAT(check_health().output, HasSubstr("damaged data gives I/O errors: file 2 (/ledger)"));
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(read_text_file(path + "/audit.log"),
                          testing::ContainsRegex("data_damaged.*/ledger"));
  }));

  ASSERT_TRUE(file.write(0, record));
  EXPECT_TRUE(wait_until([&] { return check_health().exit_code == 0; }));
}

TEST_F(ServerFaultTest, AFalseEndOfFileFromANonblockingReadIsNotServedAsZeros) {
  const ServerProcess server{make_faulty_options("preadv2")};
  write_ledger(server, {"balance"});
  write_text_file(trigger_path_, "");
  // Reads reach the block pool once the write has been applied.
  EXPECT_TRUE(wait_until([&] {
    EXPECT_EQ(read_ledger(server), "balance");
    return !std::filesystem::exists(trigger_path_);
  }));
}

TEST_F(ServerFaultTest, OnlyStoreThreadsWaitForAFileSystemWithoutNonBlockingReads) {
  write_text_file(trigger_path_, "");
  ServerProcess server{make_faulty_options("zfs")};
  write_ledger(server, {"balance"});
  ASSERT_EQ(server.terminate(), 0);
  unwrap(unwrap(LogStore::open(server.get_data_directory()))->write_checkpoint());
  server.start();
  EXPECT_EQ(read_ledger(server), "balance");
  EXPECT_THAT(server.get_process().get_output(), testing::Not(HasSubstr("blocking read")));
}

TEST_F(ServerFaultTest, TheReserveTakesSpaceIfFallocateReservesNothing) {
  write_text_file(trigger_path_, "");
  const ServerProcess server{make_faulty_options("zfs")};
  const std::string reserve = read_text_file(server.get_data_directory() + "/reserve");
  EXPECT_LT(std::ranges::count(reserve, '\0'), reserve.size() / 100);
}

class CommitFaultTest : public ServerFaultTest, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Files, CommitFaultTest, testing::Values("/log", "/log.mark.copy"),
                         [](const auto& info) { return info.index == 0 ? "Log" : "MarkCopy"; });

TEST_P(CommitFaultTest, AFailedSyncStopsTheServerWithoutAReply) {
  ServerProcess server{make_faulty_options("fdatasync", GetParam())};
  const auto client = connect_client(server);
  const auto file = client->open("ledger", {.creation = client::Creation::kCreateNew}).value();
  write_text_file(trigger_path_, "");
  // Only a frame that is too large for a copy needs the mark.
  static const std::array<std::byte, 300 << 10> data{};
  const auto record =
      std::span{data}.first(std::string_view{GetParam()} == "/log" ? 4096 : data.size());
  const auto is_acknowledged = std::make_shared<std::atomic<bool>>(false);
  file.write_async(0, record, client::Stability::kStable, [=](const client::Result<void>& result) {
    *is_acknowledged = result.has_value();
  });
  EXPECT_EQ(server.get_process().wait_for_exit(), 1);
  EXPECT_THAT(server.get_process().get_output(),
              HasSubstr(std::string{GetParam()} + ": Input/output error"));
  EXPECT_FALSE(*is_acknowledged);

  std::filesystem::remove(trigger_path_);
  server.restart();
  EXPECT_TRUE(wait_until([&] { return is_acknowledged->load(); }));
}

TEST_F(ServerFaultTest, AFailedCheckpointSyncStopsTheServerAndLosesNothing) {
  ServerProcess server{make_faulty_options("fdatasync", "/blocks/0")};
  write_text_file(trigger_path_, "");
  AppendLoad load{server.get_address(), "load", 8};
  EXPECT_EQ(server.get_process().wait_for_exit(), 1);
  EXPECT_THAT(server.get_process().get_output(), HasSubstr("/blocks/0: Input/output error"));
  // The kernel may discard data whose writeback failed.
  std::filesystem::resize_file(server.get_data_directory() + "/blocks/0", 0);
  std::filesystem::remove(trigger_path_);
  server.restart();
  wait_for_progress(load, 100);
  EXPECT_THAT(load.stop_and_verify(), IsEmpty());
}

/// A server on a file system that has 80 MiB beside the log.
class SmallDiskTest : public testing::Test {
 protected:
  void start_server(int log_size_mib) {
    const std::string options = fmt::format("size={}m", log_size_mib + 80);
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("tmpfs", path_.c_str(), "tmpfs", 0, options.c_str()) != 0) {
      GTEST_SKIP() << "cannot mount a small file system";
    }
    const std::string default_directory = std::filesystem::temp_directory_path();
    setenv("TMPDIR", path_.c_str(), 1);
    server_.emplace(ServerProcessOptions{.log_size_mib = log_size_mib});
    setenv("TMPDIR", default_directory.c_str(), 1);
  }

  void TearDown() override {
    server_.reset();
    umount2(path_.c_str(), MNT_DETACH);
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path();
  std::optional<ServerProcess> server_;
};

TEST_F(SmallDiskTest, AcceptsRepeatedOverwritesThatExceedTheFreeSpace) {
  start_server(128);
  if (IsSkipped()) return;
  const auto client = connect_client(*server_);
  const auto ledger = client->open("ledger", {.creation = client::Creation::kCreateNew}).value();
  const std::vector<std::byte> data(10 << 20, std::byte{7});
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(ledger.write(0, data))
        << "count=" << count << " " << server_->get_process().get_output();
  }
}

TEST_F(SmallDiskTest, AFullDiskRefusesWritesButKeepsServingLocksAndDeletions) {
  start_server(16);
  if (IsSkipped()) return;
  ServerProcess& server = *server_;
  const auto client = connect_client(server);
  const client::OpenOptions create{.creation = client::Creation::kCreateNew,
                                   .want_delegation = false};
  const auto ledger = client->open("ledger", create).value();
  const std::vector<std::byte> block(1 << 18, std::byte{7});
  uint64_t size = 0;
  client::Result<void> written;
  while ((written = ledger.write(size, block))) size += block.size();
  EXPECT_EQ(get_errno(written.error()), ENOSPC);
  // The refusal precedes the log message, which another thread writes.
  EXPECT_TRUE(wait_until([&] {
    return server.get_process().get_output().find("is out of space") != std::string::npos;
  }));

  // Another program takes the remaining space, and the server restarts.
  EXPECT_NE(
      run_command({"dd", "if=/dev/zero", "of=" + path_ + "/filler", "bs=1M", "count=96"}).exit_code,
      0);
  server.restart();
  EXPECT_TRUE(ledger.lock({}));
  std::vector<std::byte> contents(size + 1);
  contents.resize(ledger.read(0, contents).value());
  EXPECT_TRUE(contents == std::vector<std::byte>(size, std::byte{7}));

  std::filesystem::remove(path_ + "/filler");
  ASSERT_TRUE(ledger.set_size(0));
  EXPECT_TRUE(wait_until([&] { return ledger.write(0, block).has_value(); }));
}

}  // namespace
}  // namespace rangefs
