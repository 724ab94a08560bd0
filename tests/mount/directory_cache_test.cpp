// What a path costs, and that the cache which makes it cheap hides no change.

#include <fmt/core.h>
#include <sys/stat.h>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kDeepDirectory = "1/2/3/4/5/6/7/8";
constexpr Duration kLongerThanLease = 600ms;

class DirectoryCacheTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    proxy_.emplace(server_->get_address());
    MountProcess& holder = start_mount(proxy_->get_address());
    holder_process_ = &holder.get_process();
    holder_ = holder.get_mountpoint();
    changer_ = start_mount().get_mountpoint();
    fs::create_directories(changer_ / kDeepDirectory);
  }

  int64_t read_metric(const std::string& name) {
    const std::string label = fmt::format("\nrangefs_{} ", name);
    const std::string metrics = run_command({get_program_path(), "admin", "--data-dir",
                                             server_->get_data_directory(), "metrics"})
                                    .output;
    return std::stoll(metrics.substr(metrics.find(label)).substr(label.size()));
  }

  std::optional<TcpProxy> proxy_;
  ChildProcess* holder_process_ = nullptr;
  fs::path holder_;  ///< Behind the proxy.
  fs::path changer_;
};

TEST_F(DirectoryCacheTest, UpdateTakesFewRequestsAtAnyDepthAndLatency) {
  constexpr int kFileCount = 6;
  const auto get_name = [](int index) { return fmt::format("{}/{}", kDeepDirectory, index); };
  Agent& desktop = start_agent();
  for (int index = 0; index < kFileCount; ++index) {
    const AgentFile file =
        open_file(desktop, changer_ / get_name(index), O_RDWR | O_CREAT | O_DSYNC);
    ASSERT_EQ(desktop.write_text(file.descriptor, 0, std::string(4 * kRecordSize, 'a')),
              4 * kRecordSize);
    ASSERT_EQ(file.try_lock(0), 0);
  }
  proxy_->set_delay(Direction::kToServer, 20ms);
  proxy_->set_delay(Direction::kToClient, 20ms);
  Agent& job = start_agent();
  // A slow machine can add a renewal in the background, so the least of several counts.
  size_t open_count = SIZE_MAX;
  size_t update_count = SIZE_MAX;
  for (int index = 0; index < kFileCount; ++index) {
    std::this_thread::sleep_for(kLongerThanLease);
    const size_t start_count = proxy_->get_call_count();
    const AgentFile file = open_file(job, holder_ / get_name(index), O_RDWR | O_DSYNC);
    open_count = std::min(open_count, proxy_->get_call_count() - start_count);
    ASSERT_EQ(file.wait_for_lock(1), 0);
    ASSERT_EQ(job.read_text(file.descriptor, kRecordSize), std::string(kRecordSize, 'a'));
    ASSERT_EQ(job.write_text(file.descriptor, kRecordSize, "b"), 1);
    ASSERT_EQ(file.unlock_record(1), 0);
    ASSERT_EQ(job.close_file(file.descriptor), 0);
    std::this_thread::sleep_for(100ms);  // For the CLOSE, which no call waits for.
    update_count = std::min(update_count, proxy_->get_call_count() - start_count);
  }
  // Both include the renewal of the expired lease.
  EXPECT_LE(open_count, 2);
  EXPECT_LE(update_count, 6);
}

TEST_F(DirectoryCacheTest, DistantMountRequestsAllDirectoriesOfANewPathTogether) {
  write_text_file(changer_ / kDeepDirectory / "file", "");
  proxy_->set_delay(Direction::kToClient, 40ms);
  Agent& agent = start_agent();
  std::this_thread::sleep_for(kLongerThanLease);
  const size_t start_count = proxy_->get_round_trip_count();
  open_file(agent, holder_ / kDeepDirectory / "file", O_RDWR);
  // The root, the other directories, and the file. A slow machine can add a renewal.
  EXPECT_LE(proxy_->get_round_trip_count() - start_count, 4);
}

TEST_F(DirectoryCacheTest, SecondOpenOfAFileTakesOneRequestAndFindsAReplacement) {
  write_text_file(changer_ / "file", "old");
  std::this_thread::sleep_for(kLongerThanLease);
  Agent& job = start_agent();
  open_file(job, holder_ / "file", O_RDWR);
  size_t call_count = SIZE_MAX;
  for (int index = 0; index < 10; ++index) {
    const size_t start_count = proxy_->get_call_count();
    open_file(job, holder_ / "file", O_RDWR);
    std::this_thread::sleep_for(10ms);  // For a request in the background.
    call_count = std::min(call_count, proxy_->get_call_count() - start_count);
  }
  EXPECT_EQ(call_count, 1);
  write_text_file(changer_ / "replacement", "new");
  fs::rename(changer_ / "replacement", changer_ / "file");
  EXPECT_EQ(job.read_text(open_file(job, holder_ / "file", O_RDWR).descriptor), "new");
}

TEST_F(DirectoryCacheTest, FirstOpenOfANewProcessTakesOneRequest) {
  constexpr int kFileCount = 10;
  for (int index = 0; index < kFileCount; ++index)
    write_text_file(changer_ / fmt::format("file{}", index), "");
  std::this_thread::sleep_for(kLongerThanLease);
  size_t call_count = SIZE_MAX;
  for (int index = 0; index < kFileCount; ++index) {
    Agent& job = start_agent();
    ASSERT_TRUE(fs::exists(holder_));  // Renews the lease.
    const size_t start_count = proxy_->get_call_count();
    open_file(job, holder_ / fmt::format("file{}", index), O_RDWR);
    call_count = std::min(call_count, proxy_->get_call_count() - start_count);
  }
  EXPECT_EQ(call_count, 1);
}

TEST_F(DirectoryCacheTest, StatAfterManyOpensRecallsNothingAndKeepsNothingOpen) {
  ASSERT_EQ(open_file(holder_ / "delegated").try_lock(0), 0);
  for (const char* name : {"opened", "unused"}) write_text_file(changer_ / name, "");
  Agent& job = start_agent();
  proxy_->hold_traffic();
  for (const char* name : {"delegated", "unused"}) {
    for (int count = 0; count < 10; ++count) {
      ASSERT_EQ(job.close_file(open_file(job, changer_ / "opened").descriptor), 0);
    }
    EXPECT_EQ(job.make_call(SYS_faccessat, {AT_FDCWD, (changer_ / name).string(), F_OK}), 0);
  }
  EXPECT_TRUE(wait_until([&] { return read_metric("open_states") == 1; }));
  EXPECT_EQ(read_metric("recalls_total"), 0);
  proxy_->release_traffic();
}

TEST_F(DirectoryCacheTest, ConcurrentPathsShareOneRenewal) {
  constexpr int kAgentCount = 20;
  const std::string path = holder_ / kDeepDirectory;
  std::vector<Agent*> agents;
  while (agents.size() < kAgentCount) agents.push_back(&start_agent());
  std::this_thread::sleep_for(kLongerThanLease);
  ASSERT_TRUE(fs::exists(path));
  std::this_thread::sleep_for(kLongerThanLease);
  const size_t start_count = proxy_->get_call_count();
  proxy_->hold_traffic(Direction::kToClient);
  for (Agent* agent : agents) agent->start_call(SYS_faccessat, {AT_FDCWD, path, F_OK});
  EXPECT_TRUE(agents.back()->is_call_pending());
  EXPECT_LE(proxy_->get_call_count() - start_count, 1);
  proxy_->release_traffic();
  for (Agent* agent : agents) EXPECT_EQ(agent->finish_call(), 0);
}

TEST_F(DirectoryCacheTest, HolderSeesEachChangeWhateverBecomesOfItsRecall) {
  const std::vector<std::pair<const char*, std::function<void()>>> faults{
      {"answered", [] {}},
      {"idle", [] { std::this_thread::sleep_for(kLongerThanLease); }},
      {"stopped", [&] { holder_process_->pause(); }},
      {"partitioned", [&] { proxy_->hold_traffic(); }},
      {"restarted", [&] {
         proxy_->hold_traffic();
         server_->restart();
       }}};
  Agent& agent = start_agent();
  agent.set_credentials(1001, 1001);
  const std::vector<std::tuple<const char*, std::function<void(const fs::path&)>, int>> changes{
      {"new", [](const fs::path& path) { write_text_file(path / "new", ""); }, 0},
      {"child", [](const fs::path& path) { fs::rename(path / "child", path / "moved"); }, -ENOENT},
      {"child", [](const fs::path& path) { fs::remove(path / "child"); }, -ENOENT},
      {"child", [](const fs::path& path) { fs::permissions(path, fs::perms::owner_all); },
       -EACCES}};
  int directory_count = 0;
  for (const auto& [fault_name, start_fault] : faults) {
    for (const auto& [name, make_change, expected_result] : changes) {
      const std::string directory = fmt::format("{}-{}", fault_name, ++directory_count);
      SCOPED_TRACE(directory);
      fs::create_directories(changer_ / directory / "child");
      const std::string path = holder_ / directory / name;
      // Long enough for the server to grant the directories, and for the kernel to cache them.
      for (const TimePoint end = BootClock::now() + 300ms; BootClock::now() < end;) {
        ASSERT_NE(agent.make_call(SYS_faccessat, {AT_FDCWD, path, F_OK}), expected_result);
      }
      start_fault();
      make_change(changer_ / directory);
      agent.start_call(SYS_faccessat, {AT_FDCWD, path, F_OK});
      static_cast<void>(agent.is_call_pending(50ms));  // An answer from the cache would come now.
      holder_process_->resume();
      proxy_->release_traffic();
      EXPECT_EQ(agent.finish_call(), expected_result);
    }
  }
}

TEST_F(DirectoryCacheTest, BusyReadersSeeEveryChangeThatHasReturned) {
  constexpr int kRoundCount = 12;
  std::atomic<int> completed_round = 0;
  fs::create_directories(changer_ / "parent/0");
  const auto check_names = [&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const int round = completed_round;
      ASSERT_FALSE(fs::exists(holder_ / fmt::format("parent/{}", round - 1)));
      ASSERT_TRUE(round == 0 || fs::exists(holder_ / fmt::format("parent/file-{}", round)));
      // These fill the cache with what the next round changes.
      static_cast<void>(fs::exists(holder_ / fmt::format("parent/{}", round)));
      static_cast<void>(fs::exists(holder_ / fmt::format("parent/file-{}", round + 1)));
    }
  };
  const std::array readers{std::jthread{check_names}, std::jthread{check_names}};
  for (int round = 1; round <= kRoundCount; ++round) {
    std::this_thread::sleep_for(round * 25ms);
    const fs::path parent = (round % 3 == 0 ? holder_ : changer_) / "parent";
    fs::rename(parent / std::to_string(round - 1), parent / std::to_string(round));
    write_text_file(parent / fmt::format("file-{}", round), "");
    completed_round = round;
  }
}

}  // namespace
}  // namespace rangefs
