// Changes of names that race with another mount's, or that must wait for another client.

#include <dirent.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

using NameRaceTest = TwoMountFixture;

/// The errno of a call that returned `result`, or 0.
int get_error(int64_t result) { return result < 0 ? errno : 0; }

TEST_F(NameRaceTest, ConcurrentRenamesWithoutReplacementLoseNoFile) {
  constexpr int kFileCount = 100;
  fs::create_directory(first_ / "target");
  for (const char* source : {"a", "b"}) {
    fs::create_directory(first_ / source);
    for (int index = 0; index < kFileCount; ++index) {
      write_text_file(first_ / source / std::to_string(index), source);
    }
  }
  const auto move_files = [](const fs::path& mountpoint, const char* source) {
    for (int index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      const int error =
          get_error(renameat2(AT_FDCWD, (mountpoint / source / name).c_str(), AT_FDCWD,
                              (mountpoint / "target" / name).c_str(), RENAME_NOREPLACE));
      ASSERT_TRUE(error == 0 || error == EEXIST) << error;
    }
  };
  {
    const std::jthread other_thread(move_files, second_, "b");
    move_files(first_, "a");
  }
  const auto count_files = [&](const char* name) {
    return std::distance(fs::directory_iterator(first_ / name), {});
  };
  EXPECT_EQ(count_files("target"), kFileCount);
  EXPECT_EQ(count_files("a") + count_files("b"), kFileCount);
}

TEST_F(NameRaceTest, RemovalSparesAReplacementOfAnotherType) {
  TcpProxy proxy(server_->get_address());
  MountProcess& slow_mount = start_mount(proxy.get_address());
  Agent& agent = start_agent();
  for (const int flags : {AT_REMOVEDIR, 0}) {
    SCOPED_TRACE(flags);
    const fs::path path = first_ / std::to_string(flags);
    const auto create_entry = [&](bool is_directory) {
      is_directory ? static_cast<void>(fs::create_directory(path)) : write_text_file(path, "");
    };
    // The entry is replaced after the server's first reply, then after its second, and so on.
    bool is_removed = false;
    for (int reply_count = 1; !is_removed; ++reply_count) {
      create_entry(flags == AT_REMOVEDIR);
      proxy.hold_traffic();
      agent.start_call(SYS_unlinkat, {AT_FDCWD, slow_mount.get_path(path.filename()), flags});
      for (int index = 0; index < 2 * reply_count - 1; ++index) {
        const Direction direction = index % 2 == 0 ? Direction::kToServer : Direction::kToClient;
        const Direction reverse = index % 2 == 0 ? Direction::kToClient : Direction::kToServer;
        proxy.release_traffic(direction);
        ASSERT_TRUE(wait_until([&] {
          return proxy.get_buffered_byte_count(reverse) > 0 || !agent.is_call_pending({});
        }));
        proxy.hold_traffic(direction);
      }
      fs::remove(path);
      create_entry(flags != AT_REMOVEDIR);
      proxy.release_traffic();
      is_removed = agent.finish_call() == 0;
      ASSERT_TRUE(fs::remove(path)) << "reply_count=" << reply_count;
    }
  }
  TearDown();
}

TEST_F(NameRaceTest, NameThatIsRemovedWithoutAPauseCanAlwaysBeCreated) {
  TcpProxy proxy(server_->get_address());
  const std::string path = start_mount(proxy.get_address()).get_path("lock");
  // Longer than the life of each file.
  proxy.set_delay(Direction::kToClient, std::chrono::milliseconds{20});
  {
    const std::jthread remover([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        write_text_file(first_ / "lock", "");
        std::this_thread::sleep_for(std::chrono::milliseconds{5});
        fs::remove(first_ / "lock");
      }
    });
    for (int count = 0; count < 25; ++count) EXPECT_GE(start_agent().open_file(path), 0);
  }
  TearDown();
}

TEST_F(NameRaceTest, RemovedDirectoryIsEmptyForItsUsers) {
  const std::vector<std::function<void()>> removers{
      [&] { fs::remove(first_ / "directory"); }, [&] { fs::remove(second_ / "directory"); },
      [&] {
        fs::create_directories(second_ / "replacement/child");
        fs::rename(second_ / "replacement", second_ / "directory");
      }};
  const fs::path file = first_ / "file";
  write_text_file(file, "");
  for (const auto& remove_directory : removers) {
    ASSERT_EQ(mkdir((first_ / "directory").c_str(), 0750), 0);
    const UniqueFd descriptor(open((first_ / "directory").c_str(), O_RDONLY | O_CLOEXEC));
    const int directory = descriptor.get();
    remove_directory();
    struct stat status {};
    EXPECT_EQ(get_error(fstat(directory, &status)), 0);
    EXPECT_EQ(std::pair(status.st_mode, status.st_nlink), std::pair(S_IFDIR | 0750U, nlink_t{0}));
    EXPECT_EQ(get_error(fstatat(directory, "child", &status, 0)), ENOENT);
    EXPECT_EQ(get_error(openat(directory, "new", O_RDWR | O_CREAT | O_CLOEXEC, 0600)), ENOENT);
    EXPECT_EQ(get_error(mkdirat(directory, "new", 0700)), ENOENT);
    EXPECT_EQ(get_error(symlinkat("target", directory, "new")), ENOENT);
    EXPECT_EQ(get_error(linkat(AT_FDCWD, file.c_str(), directory, "new", 0)), ENOENT);
    EXPECT_EQ(get_error(renameat(AT_FDCWD, file.c_str(), directory, "new")), ENOENT);
    EXPECT_EQ(get_error(unlinkat(directory, "child", AT_REMOVEDIR)), ENOENT);
    dirent** entries = nullptr;
    EXPECT_EQ(scandirat(directory, ".", &entries, nullptr, nullptr), 0);
    struct statvfs usage {};
    EXPECT_EQ(get_error(fstatvfs(directory, &usage)), 0);
    EXPECT_EQ(get_error(fchmod(directory, 0700)), 0);
    EXPECT_EQ(get_error(fstat(directory, &status)), 0);
    EXPECT_EQ(status.st_mode, S_IFDIR | 0700);
  }
}

TEST_F(NameRaceTest, RemovedFifoKeepsItsAttributes) {
  ASSERT_EQ(mkfifo((first_ / "fifo").c_str(), 0600), 0);
  const UniqueFd fifo(open((first_ / "fifo").c_str(), O_RDWR | O_CLOEXEC));
  fs::remove(second_ / "fifo");
  struct stat status {};
  ASSERT_EQ(get_error(fstat(fifo.get(), &status)), 0);
  EXPECT_EQ(std::pair(status.st_mode, status.st_nlink), std::pair(S_IFIFO | 0600U, nlink_t{0}));
}

TEST_F(NameRaceTest, ChangeThatWaitsForAStoppedHolderBlocksNoOtherName) {
  MountProcess& holder = start_mount();
  fs::create_directory(first_ / "archive");
  write_text_file(first_ / "new", "");
  const auto get_path = [&](const std::string& name) { return (first_ / name).string(); };
  const std::vector<std::pair<int64_t, std::vector<Agent::Argument>>> calls{
      {SYS_unlinkat, {AT_FDCWD, get_path("0"), 0}},
      {SYS_renameat2, {AT_FDCWD, get_path("1"), AT_FDCWD, get_path("archive/1"), 0}},
      {SYS_renameat2, {AT_FDCWD, get_path("new"), AT_FDCWD, get_path("2"), 0}},
      {SYS_linkat, {AT_FDCWD, get_path("3"), AT_FDCWD, get_path("link"), 0}}};
  for (size_t index = 0; index < calls.size(); ++index) {
    ASSERT_EQ(open_file(holder.get_path(std::to_string(index))).try_lock(0), 0);
  }
  holder.get_process().pause();
  Agent& bystander = start_agent();
  std::vector<Agent*> waiters;
  for (const auto& [number, arguments] : calls) {
    const std::string name = fmt::format("other-{}", waiters.size());
    SCOPED_TRACE(name);
    waiters.push_back(&start_agent());
    waiters.back()->start_call(number, arguments);
    EXPECT_TRUE(waiters.back()->is_call_pending());
    bystander.start_call(SYS_mkdirat, {AT_FDCWD, get_path(name), 0700});
    if (bystander.is_call_pending(kTestTimeout / 3)) {
      ADD_FAILURE() << "the directory is blocked";
      break;
    }
    EXPECT_EQ(bystander.finish_call(), 0);
    EXPECT_EQ(bystander.make_call(SYS_renameat2, {AT_FDCWD, get_path(name), AT_FDCWD,
                                                  get_path("archive/" + name), 0}),
              0);
  }
  holder.get_process().resume();
  for (Agent* waiter : waiters) EXPECT_EQ(waiter->finish_call(), 0);
  for (const char* name : {"0", "1", "new"}) EXPECT_FALSE(fs::exists(second_ / name)) << name;
  for (const char* name : {"archive/1", "2", "link"}) EXPECT_TRUE(fs::exists(second_ / name));
}

}  // namespace
}  // namespace rangefs
