#include <fmt/core.h>
#include <gmock/gmock.h>

#include "storage/server/append_load.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

void wait_for_progress(const AppendLoad& load, uint64_t change_count) {
  const uint64_t expected_count = load.get_acknowledged_count() + change_count;
  ASSERT_TRUE(wait_until([&] { return load.get_acknowledged_count() >= expected_count; }));
}

class ServerFaultTest : public testing::Test {
 protected:
  ServerProcessOptions make_faulty_options(const std::string& call) {
    return {.log_size_mib = 16,
            .environment = {"LD_PRELOAD=" + get_program_path("libsync_fault.so"),
                            "ASAN_OPTIONS=verify_asan_link_order=0", "SYNC_FAULT_CALL=" + call,
                            "SYNC_FAULT_TRIGGER=" + trigger_path_,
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

TEST_F(ServerFaultTest, AFailedLogSyncStopsTheServerWithoutAReply) {
  ServerProcess server{make_faulty_options("fdatasync")};
  const auto client = client::Client::connect({.addresses = {server.get_address()}}).value();
  const auto file = client->open("ledger", {.creation = client::Creation::kCreateNew}).value();
  write_text_file(trigger_path_, "");
  static const std::array<std::byte, 4096> record{};
  const auto is_acknowledged = std::make_shared<std::atomic<bool>>(false);
  file.write_async(0, record, client::Stability::kStable, [=](const client::Result<void>& result) {
    *is_acknowledged = result.has_value();
  });
  EXPECT_EQ(server.get_process().wait_for_exit(), 1);
  EXPECT_THAT(server.get_process().get_output(), HasSubstr("/log: Input/output error"));
  EXPECT_FALSE(*is_acknowledged);

  std::filesystem::remove(trigger_path_);
  server.restart();
  EXPECT_TRUE(wait_until([&] { return is_acknowledged->load(); }));
}

TEST_F(ServerFaultTest, AFailedCheckpointSyncStopsTheServerAndLosesNothing) {
  ServerProcess server{make_faulty_options("syncfs")};
  write_text_file(trigger_path_, "");
  AppendLoad load{server.get_address(), "load", 8};
  EXPECT_EQ(server.get_process().wait_for_exit(), 1);
  EXPECT_THAT(server.get_process().get_output(), HasSubstr("/data: Input/output error"));
  // The kernel may discard data whose writeback failed.
  for (const auto& entry :
       std::filesystem::directory_iterator{server.get_data_directory() + "/data"}) {
    std::filesystem::resize_file(entry.path(), 0);
  }
  std::filesystem::remove(trigger_path_);
  server.restart();
  wait_for_progress(load, 100);
  EXPECT_THAT(load.stop_and_verify(), IsEmpty());
}

}  // namespace
}  // namespace rangefs
