// Current waits, their counting and the timeline, on a server process.

#include <gmock/gmock.h>

#include <future>

#include "admin/admin_client.h"
#include "admin/timeline.h"
#include "rangefs/client.h"
#include "support/server_process.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using client::File;
using testing::HasSubstr;

const client::OpenOptions kCreate{.creation = client::Creation::kCreateIfMissing, .mode = 0666};
const client::OpenOptions kLock{.first_lock = client::LockRequest{}};

class WaitsTest : public testing::Test {
 protected:
  explicit WaitsTest(int lease_seconds = 90)
      : server_({.lease_seconds = lease_seconds, .extra_arguments = {"--park-timeout-ms=100"}}) {}

  static std::unique_ptr<client::Client> connect_client(const std::string& address,
                                                        const char* name, uint32_t uid) {
    return client::Client::connect(
               {.addresses = {address}, .credentials = {{uid, uid}}, .name = name})
        .value();
  }
  AdminJson call_command(const std::string& name,
                         const AdminJson& arguments = AdminJson::object()) {
    return call_admin_command(std::filesystem::path{server_.get_data_directory()}, name, arguments)
        .value();
  }
  /// The longest wait, once `count` have lasted `min_seconds`.
  AdminJson wait_for_waits(size_t count, double min_seconds) {
    AdminJson waits;
    EXPECT_TRUE(wait_until([&] {
      waits = call_command("waits")["waits"];
      return waits.size() == count && waits.back()["wait_seconds"] >= min_seconds;
    })) << waits;
    return waits[0];
  }
  AdminJson get_totals(const char* kind) {
    const AdminJson status = call_command("status");
    return *std::ranges::find_if(status["waits"],
                                 [&](const auto& row) { return row["kind"] == kind; });
  }

  ServerProcess server_;
  TcpProxy proxy_{server_.get_address()};
  const std::unique_ptr<client::Client> desktop_ =
      connect_client(proxy_.get_address(), "records", 54001);
  const std::unique_ptr<client::Client> clerk_ =
      connect_client(server_.get_address(), "close", 54002);
};

class WaitsShortLeaseTest : public WaitsTest {
 protected:
  WaitsShortLeaseTest() : WaitsTest(2) {}
};

TEST_F(WaitsTest, NamesAStoppedHolderAndCountsEachWaitOnce) {
  const File first = desktop_->open("first", kCreate).value();
  const File second = desktop_->open("second", kCreate).value();
  proxy_.hold_traffic();
  auto first_open = std::async(std::launch::async, [&] { return clerk_->open("first", kLock); });
  wait_for_waits(1, 0.3);
  auto second_open = std::async(std::launch::async, [&] { return clerk_->open("second", kLock); });
  const AdminJson wait = wait_for_waits(2, 2);
  EXPECT_EQ(wait["path"], "/first");
  EXPECT_EQ(wait["waits_for"], "recall");
  EXPECT_EQ(wait["waiter_program"], "close");
  EXPECT_EQ(wait["waiter_user"], "54002");
  EXPECT_EQ(wait["holder_program"], "records");
  EXPECT_EQ(wait["holder_user"], "54001");
  EXPECT_EQ(wait["holder_pid"], getpid());
  EXPECT_THAT(wait["advice"].dump(), HasSubstr("silent"));
  EXPECT_THAT(run_command({get_program_path(), "admin", "--data-dir", server_.get_data_directory(),
                           "waits"})
                  .output,
              testing::ContainsRegex("\nholder: +host [^ ]+, user 54001, program records, pid"));
  EXPECT_EQ(call_command("waits", {{"search", "SECOND records"}})["waits"][0]["path"], "/second");
  EXPECT_EQ(call_command("waits", {{"search", "payroll"}})["matching"], 0);
  EXPECT_EQ(call_command("waits", {{"limit", 1}})["total"], 2);
  EXPECT_TRUE(wait_until([&] { return !call_command("health")["warnings"].empty(); }));
  EXPECT_EQ(get_totals("handoff")["count"], 0);

  proxy_.release_traffic();
  EXPECT_TRUE(first_open.get() && second_open.get());
  const AdminJson totals = get_totals("handoff");
  EXPECT_EQ(totals["count"], 2);
  EXPECT_GE(totals["mean_seconds"], 2);
  EXPECT_GE(totals["max_seconds"], wait["wait_seconds"]);
  EXPECT_EQ(call_command("waits")["total"], 0);
  EXPECT_TRUE(wait_until([&] { return call_command("health")["warnings"].empty(); }));
}

TEST_F(WaitsTest, SearchIgnoresLetterCaseAndComposition) {
  const File held = desktop_->open("\u00c9tat", kCreate).value();
  proxy_.hold_traffic();
  auto opened = std::async(std::launch::async, [&] { return clerk_->open("\u00c9tat", kLock); });
  wait_for_waits(1, 0.3);
  for (const char* word : {"\u00e9tat", "E\u0301TAT"}) {
    EXPECT_EQ(call_command("waits", {{"search", word}})["matching"], 1) << word;
  }
  proxy_.release_traffic();
  EXPECT_TRUE(opened.get());
  EXPECT_EQ(get_totals("handoff")["p99_at_most_seconds"], get_totals("handoff")["max_seconds"]);
}

TEST_F(WaitsTest, CountsAnAbandonedWaitOnce) {
  const File held = desktop_->open("ledger", kCreate).value();
  proxy_.hold_traffic();
  EXPECT_FALSE(clerk_->open("ledger", {.first_lock = kLock.first_lock, .timeout = 1s}));
  EXPECT_TRUE(wait_until(
      [&] { return get_totals("handoff")["count"] > 0 && call_command("waits")["total"] == 0; }));
  EXPECT_EQ(get_totals("handoff")["count"], 1);
  proxy_.release_traffic();
}

TEST_F(WaitsTest, ShowsAWaitForARange) {
  const File held = desktop_->open("ledger", kCreate).value();
  const File file = clerk_->open("ledger").value();
  ASSERT_TRUE(file.test_lock({}));
  const client::Range record{8192, 4096};
  ASSERT_TRUE(wait_until([&] {
    const auto grantor = held.lock({.range = record});
    return grantor == client::Grantor::kLocal || !held.unlock(record);
  }));
  EXPECT_EQ(call_command("delegations")["delegations"][0]["kind"], "ranges");
  proxy_.hold_traffic();
  auto granted = std::async(std::launch::async, [&] { return file.lock({.range = record}); });
  const AdminJson wait = wait_for_waits(1, 0.5);
  EXPECT_EQ(wait["waits_for"], "recall");
  EXPECT_EQ(wait["offset"], 8192);
  EXPECT_EQ(wait["holder_program"], "records");
  proxy_.release_traffic();
  EXPECT_TRUE(held.unlock(record));
  EXPECT_TRUE(granted.get());
  EXPECT_EQ(get_totals("range")["count"], 1);
  EXPECT_GE(get_totals("range")["max_seconds"], 0.5);
}

TEST_F(WaitsTest, ShowsAWaitInsideAClient) {
  const File file = desktop_->open("ledger", kCreate).value();
  ASSERT_TRUE(file.lock({.owner = {.id = 1}}));
  auto granted = std::async(std::launch::async, [&] {
    return file.lock({.range = {0, 10}, .owner = {.id = 2}});
  });
  const AdminJson wait = wait_for_waits(1, 1);
  EXPECT_EQ(wait["waits_for"], "lock");
  EXPECT_EQ(wait["holder_program"], "records");
  EXPECT_TRUE(file.unlock_all({.id = 1}));
  EXPECT_EQ(granted.get(), client::Grantor::kLocal);
  EXPECT_TRUE(wait_until([&] { return call_command("waits")["total"] == 0; }));
}

TEST_F(WaitsTest, KeepsTheClockOfAWaitThatMovesToTheServer) {
  const File file = desktop_->open("ledger", kCreate).value();
  ASSERT_TRUE(file.lock({.owner = {.id = 1}}));
  auto granted = std::async(std::launch::async, [&] { return file.lock({.owner = {.id = 2}}); });
  wait_for_waits(1, 3);
  const TimePoint recall_time = BootClock::now();
  call_command("recall", {{"path", "ledger"}, {"hold_seconds", 600}, {"wait_seconds", 60}});
  ASSERT_TRUE(wait_until([&] { return !call_command("locks")["waiters"].empty(); }));
  const std::chrono::duration<double> min_wait = BootClock::now() - recall_time + 2s;
  EXPECT_GE(wait_for_waits(1, 0)["wait_seconds"], min_wait.count());
  EXPECT_TRUE(file.unlock_all({.id = 1}) && granted.get());
}

TEST_F(WaitsTest, KeepsTheClockOfAWaitWhoseRecallEnds) {
  const File held = desktop_->open("ledger", kCreate).value();
  ASSERT_TRUE(held.lock({}));
  const File file = clerk_->open("ledger", {.access = client::Access::kRead}).value();
  proxy_.hold_traffic();
  auto granted = std::async(std::launch::async,
                            [&] { return file.lock({.type = client::LockType::kShared}); });
  wait_for_waits(1, 3);
  proxy_.release_traffic();
  const TimePoint return_time = BootClock::now();
  ASSERT_TRUE(wait_until([&] { return wait_for_waits(1, 0)["waits_for"] == "lock"; }));
  const std::chrono::duration<double> min_wait = BootClock::now() - return_time + 3s;
  EXPECT_GE(wait_for_waits(1, 0)["wait_seconds"], min_wait.count());
  EXPECT_TRUE(held.unlock_all({}) && granted.get());
}

TEST_F(WaitsTest, AHandoffWaitEndsWhenItsRequestQueuesForTheLock) {
  server_.get_options().extra_arguments = {"--park-timeout-ms=10000"};
  server_.restart();
  const File held = desktop_->open("ledger", kCreate).value();
  ASSERT_EQ(held.lock({}), client::Grantor::kLocal);
  auto opened = std::async(std::launch::async, [&] { return clerk_->open("ledger", kLock); });
  EXPECT_TRUE(wait_until([&] { return wait_for_waits(1, 0)["waits_for"] == "lock"; }));
  const AdminJson totals = get_totals("handoff");
  EXPECT_EQ(totals["count"], 1);
  EXPECT_TRUE(held.unlock_all({}) && opened.get());
  EXPECT_EQ(get_totals("handoff"), totals);
  EXPECT_EQ(get_totals("lock")["count"], 1);
}

TEST_F(WaitsTest, NoticesAStoppedLockHolderLongBeforeItsRenewalIsDue) {
  const File file = clerk_->open("ledger", kCreate).value();
  call_command("recall", {{"path", "ledger"}, {"hold_seconds", 600}, {"wait_seconds", 60}});
  const File held = desktop_->open("ledger").value();
  ASSERT_EQ(held.lock({}), client::Grantor::kServer);
  auto granted = std::async(std::launch::async, [&] { return file.lock({}); });
  EXPECT_THAT(wait_for_waits(1, 5)["command"].dump(), HasSubstr("revoke"));
  proxy_.hold_traffic();
  AdminJson wait;
  EXPECT_TRUE(wait_until([&] {
    wait = wait_for_waits(1, 0);
    return wait["command"] == "kill -CONT " + std::to_string(getpid());
  }));
  EXPECT_LT(wait["wait_seconds"], 40);
  proxy_.release_traffic();
  EXPECT_TRUE(held.unlock_all({}) && granted.get());
}

TEST_F(WaitsShortLeaseTest, RevocationIsNotAnAnsweredRecall) {
  const File held = desktop_->open("ledger", kCreate).value();
  proxy_.hold_traffic();
  ASSERT_TRUE(clerk_->open("ledger", kLock));
  EXPECT_EQ(call_command("status")["totals"]["recalls_revoked"], 1);
  EXPECT_EQ(get_totals("handoff")["count"], 1);
  proxy_.release_traffic();
}

TEST_F(WaitsShortLeaseTest, RevokesAWholeClientThatKeepsTheLocksOfARevokedProcess) {
  std::atomic<uint32_t> revoked_id = 0;
  const auto mount =
      client::Client::connect({.addresses = {server_.get_address()},
                               .use_delegations = false,
                               .on_process_revoked = [&](uint32_t id) { revoked_id = id; }})
          .value();
  const File held = mount->open("ledger", kCreate).value();
  ASSERT_TRUE(held.lock({.owner = {.id = 1, .process_id = INT32_MAX}}));
  const AdminJson client_id = call_command("locks")["holders"][0]["client_id"];
  const TimePoint start_time = BootClock::now();
  EXPECT_EQ(call_command("revoke",
                         {{"client_id", client_id}, {"pid", INT32_MAX}, {"wait_seconds", 0}})["ok"],
            false);
  EXPECT_TRUE(clerk_->open("ledger").value().lock({}));
  EXPECT_GE(BootClock::now() - start_time, 1900ms);
  EXPECT_EQ(revoked_id, INT32_MAX);
  EXPECT_FALSE(held.write(0, std::array<std::byte, 1>{}));
}

TEST(TimelineTest, SumsCountsAndKeepsMaximaInIntervalsAlignedToTheClock) {
  Timeline timeline;
  const CalendarTime start{std::chrono::days{20'000}};
  for (int second = 0; second < 25; ++second) {
    if (second >= 8) timeline.record_wait(WaitKind::kHandoff, second * 1ms);
    timeline.finish_sample(start + second * 1s, {.lock_requests = second < 20 ? second * 100 : 0},
                           {});
  }
  const AdminJson result = timeline.describe_window(start + 24s, 3000s);
  EXPECT_EQ(result["interval_seconds"], 10);
  const AdminJson& intervals = result["intervals"];
  ASSERT_EQ(intervals.size(), 3);
  EXPECT_EQ(intervals[0]["handoff_waits"], 2);
  EXPECT_EQ(intervals[1]["time"], "2024-10-04T00:00:10Z");
  EXPECT_EQ(intervals[1]["handoff_waits"], 10);
  EXPECT_EQ(intervals[1]["max_handoff_wait_seconds"], 0.019);
  EXPECT_EQ(intervals[1]["lock_requests"], 1000);
  EXPECT_EQ(intervals[2]["lock_requests"], 0);
  EXPECT_EQ(timeline.describe_window(start + 24s, 5s)["intervals"].size(), 5);
}

}  // namespace
}  // namespace rangefs
