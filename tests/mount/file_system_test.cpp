// Names, attributes, data and permissions through real mounts.

#include <dirent.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>

#include <fstream>
#include <numeric>
#include <random>
#include <set>

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

class FileSystemTest : public TwoMountFixture {
 protected:
  Agent& start_user(uid_t uid, std::vector<gid_t> groups = {}) {
    Agent& agent = start_agent();
    agent.set_credentials(uid, uid, std::move(groups));
    return agent;
  }
};

struct stat get_status(const fs::path& path) {
  struct stat status {};
  EXPECT_EQ(lstat(path.c_str(), &status), 0) << path;
  return status;
}

TEST_F(FileSystemTest, OtherMountSeesEveryNamespaceChange) {
  fs::create_directories(first_ / "a/b");
  EXPECT_FALSE(fs::exists(second_ / "a/b/file"));
  write_text_file(first_ / "a/b/file", "one");
  fs::create_hard_link(first_ / "a/b/file", first_ / "a/link");
  fs::create_symlink("b/file", first_ / "a/symlink");
  ASSERT_EQ(mkfifo((first_ / "fifo").c_str(), 0600), 0);
  ASSERT_EQ(mknod((first_ / "empty").c_str(), S_IFREG | 0640, 0), 0);
  EXPECT_EQ(read_text_file(second_ / "a/symlink"), "one");
  EXPECT_TRUE(fs::equivalent(second_ / "a/link", second_ / "a/b/file"));
  EXPECT_EQ(get_status(second_ / "a/link").st_nlink, 2);
  EXPECT_EQ(get_status(second_ / "fifo").st_mode, S_IFIFO | 0600);
  EXPECT_EQ(get_status(second_ / "empty").st_mode, S_IFREG | 0640);

  write_text_file(first_ / "replacement", "two");
  fs::rename(first_ / "replacement", first_ / "a/b/file");
  EXPECT_EQ(read_text_file(second_ / "a/b/file"), "two");
  EXPECT_EQ(read_text_file(second_ / "a/link"), "one");
  EXPECT_EQ(
      start_agent().make_call(SYS_unlinkat, {AT_FDCWD, (first_ / "a").string(), AT_REMOVEDIR}),
      -ENOTEMPTY);
  EXPECT_EQ(start_agent().open_file(second_ / "empty", O_RDWR | O_CREAT | O_EXCL), -EEXIST);

  // The second mount has cached the names of the removed directories.
  EXPECT_EQ(fs::remove_all(first_ / "a"), 5);
  fs::create_directories(first_ / "a/b");
  write_text_file(second_ / "a/b/file", "three");
  EXPECT_EQ(read_text_file(first_ / "a/b/file"), "three");
}

TEST_F(FileSystemTest, SetsAttributes) {
  const fs::path path = first_ / "file";
  write_text_file(path, "0123456789");
  const std::array times{timespec{1000, 1}, timespec{2000, 999'999'999}};
  fs::resize_file(path, 1ULL << 33);
  ASSERT_EQ(chown(path.c_str(), 1234, 5678), 0);
  ASSERT_EQ(chmod(path.c_str(), 0604), 0);
  ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), times.data(), 0), 0);
  const struct stat status = get_status(second_ / "file");
  EXPECT_EQ(std::tuple(status.st_size, status.st_uid, status.st_gid, status.st_mode),
            std::tuple(1LL << 33, 1234, 5678, S_IFREG | 0604));
  EXPECT_EQ(std::tuple(status.st_atim.tv_sec, status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
            std::tuple(1000, 2000, 999'999'999));
  ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), nullptr, 0), 0);
  EXPECT_GT(get_status(second_ / "file").st_mtim.tv_sec, 2000);
  EXPECT_GT(fs::space(first_).capacity, 0);
}

TEST_F(FileSystemTest, AttributesOfADelegatedFileAreVisibleAtOnceAndSurviveACrash) {
  const UniqueFd file(open((first_ / "file").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  for (time_t round = 1; round <= 60; ++round) {
    if (round % 20 == 1) server_->prepare_start();
    const std::array times{timespec{round, 1}, timespec{round, 2}};
    const mode_t mode = 0600 | (round % 8);
    ASSERT_EQ(write(file.get(), "x", 1), 1);
    ASSERT_EQ(futimens(file.get(), times.data()), 0);
    ASSERT_EQ(fchmod(file.get(), 0400), 0);
    ASSERT_EQ(fchmod(file.get(), mode), 0);
    if (round % 20 == 0) {
      server_->restart();
      ASSERT_EQ(fsync(file.get()), 0);
    }
    const struct stat status = get_status(second_ / "file");
    ASSERT_EQ(std::tuple(status.st_size, status.st_mtim.tv_sec, status.st_mode),
              std::tuple(round, round, S_IFREG | mode));
  }
  Agent& user = start_user(1001);
  ASSERT_EQ(chmod(first_.c_str(), 0777), 0);
  EXPECT_EQ(user.make_call(SYS_fchown, {open_file(user, first_ / "own").descriptor, 1002, -1}),
            -EPERM);
}

TEST_F(FileSystemTest, TransfersLargeUnalignedData) {
  std::string data(5'000'003, '\0');
  std::generate(data.begin(), data.end(), std::minstd_rand(1));
  const auto [writer, descriptor] = open_file(first_ / "file");
  ASSERT_EQ(writer.write_text(descriptor, 1001, data), data.size());
  const auto reader = open_file(second_ / "file", O_RDONLY);
  EXPECT_TRUE(reader.agent.read_text(reader.descriptor, 0, 6'000'000) ==
              std::string(1001, '\0') + data);
  open_file(first_ / "file", O_WRONLY | O_TRUNC);
  EXPECT_EQ(reader.agent.read_text(reader.descriptor), "");
}

TEST_F(FileSystemTest, AppendsAfterDataFromAnotherMount) {
  const auto first = open_file(first_ / "log", O_WRONLY | O_CREAT | O_APPEND);
  const auto second = open_file(second_ / "log", O_WRONLY | O_APPEND);
  for (const auto& [file, text] : {std::pair{first, "a"}, {second, "b"}, {first, "c"}}) {
    ASSERT_EQ(file.agent.make_call(SYS_write, {file.descriptor, text, 1}), 1);
  }
  EXPECT_EQ(read_text_file(second_ / "log"), "abc");
}

TEST_F(FileSystemTest, UnlinkedFileStaysUsable) {
  const auto [agent, descriptor] = open_file(first_ / "file");
  ASSERT_TRUE(fs::remove(first_ / "file"));
  EXPECT_TRUE(fs::is_empty(first_));
  EXPECT_EQ(agent.write_text(descriptor, 0, "data"), 4);
  EXPECT_EQ(agent.make_call(SYS_ftruncate, {descriptor, 3}), 0);
  EXPECT_EQ(agent.get_file_size(descriptor), 3);
  EXPECT_EQ(agent.read_text(descriptor), "dat");
  EXPECT_EQ(agent.close_file(descriptor), 0);
}

TEST_F(FileSystemTest, ListsAndSeeksInALargeDirectory) {
  std::multiset<std::string> expected_names{".", ".."};
  for (int index = 0; index < 1500; ++index) {
    const auto name = expected_names.insert(fmt::format("{:x<{}}", index, 5 + index % 250));
    fs::create_symlink("target", first_ / *name);
  }
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(second_.c_str()), closedir);
  ASSERT_TRUE(directory);
  std::multiset<std::string> names;
  std::vector<std::pair<long, std::string>> positions;
  for (long position = 0; const dirent* entry = readdir(directory.get()); position = entry->d_off) {
    positions.emplace_back(position, *names.insert(entry->d_name));
  }
  EXPECT_EQ(names, expected_names);
  for (const size_t index : {1400, 1399, 700, 1, 2, 3, 0}) {
    seekdir(directory.get(), positions.at(index).first);
    EXPECT_EQ(readdir(directory.get())->d_name, positions[index].second);
  }
  for (const auto& entry : fs::directory_iterator(second_)) fs::remove(entry);
  EXPECT_TRUE(fs::is_empty(first_));
}

TEST_F(FileSystemTest, ListingHidesNoLaterChange) {
  write_text_file(first_ / "file", "");
  ASSERT_EQ(std::distance(fs::directory_iterator(first_), {}), 1);
  fs::resize_file(second_ / "file", 1);
  EXPECT_EQ(fs::file_size(first_ / "file"), 1);
}

TEST_F(FileSystemTest, OtherMountSeesADirectoryRenameAtOnce) {
  fs::create_directory(first_ / "current");
  for (int round = 0; round < 3; ++round) {
    const std::string archive = fmt::format("archive-{}", round);
    write_text_file(second_ / "current/ledger", "old");
    fs::rename(first_ / "current", first_ / archive);
    fs::create_directory(first_ / "current");
    write_text_file(second_ / "current/ledger", "new");
    EXPECT_EQ(read_text_file(first_ / archive / "ledger"), "old");
    EXPECT_EQ(read_text_file(first_ / "current/ledger"), "new");
  }
}

TEST_F(FileSystemTest, DirectoryAttributesFollowEachChangeAtOnce) {
  for (const fs::path& changing_mount : {first_, second_}) {
    const std::string name = changing_mount.filename();
    fs::create_directory(first_ / name);
    ASSERT_FALSE(fs::exists(first_ / name / "child"));
    ASSERT_EQ(get_status(first_ / name).st_nlink, 2);
    fs::create_directory(changing_mount / name / "child");
    EXPECT_EQ(get_status(first_ / name).st_nlink, 3);
    EXPECT_TRUE(fs::exists(first_ / name / "child"));
  }
}

TEST_F(FileSystemTest, NameThatIsReplacedWithoutAPauseAlwaysOpens) {
  write_text_file(first_ / "file", "data");
  fs::create_symlink("file", first_ / "link");
  const std::jthread replacer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      write_text_file(first_ / "new", "data");
      fs::rename(first_ / "new", first_ / "file");
      fs::create_symlink("file", first_ / "new");
      fs::rename(first_ / "new", first_ / "link");
    }
  });
  const TimePoint deadline = BootClock::now() + std::chrono::seconds{2};
  while (BootClock::now() < deadline) {
    ASSERT_TRUE(UniqueFd(open((second_ / "link").c_str(), O_RDONLY | O_CLOEXEC))) << errno;
  }
}

TEST_F(FileSystemTest, RenamedEntryIsNotCachedBeyondItsNewDirectorysLease) {
  for (const char* name : {"source", "target"}) fs::create_directory(first_ / name);
  fs::create_directory(first_ / "source/file");
  ASSERT_TRUE(fs::exists(first_ / "source/file"));
  fs::rename(first_ / "source/file", first_ / "target/file");
  fs::rename(second_ / "target/file", second_ / "target/other");
  EXPECT_FALSE(fs::exists(first_ / "target/file"));
}

TEST_F(FileSystemTest, RenamesADirectoryThatAnotherMountHasMoved) {
  for (const char* name : {"archive", "current"}) fs::create_directory(first_ / name);
  const UniqueFd archive(open((first_ / "archive").c_str(), O_RDONLY | O_CLOEXEC));
  fs::rename(second_ / "archive", second_ / "current/old");
  ASSERT_EQ(rename((first_ / "current/old").c_str(), (first_ / "archive").c_str()), 0) << errno;
  ASSERT_FALSE(fs::exists(first_ / "archive/child"));
  ASSERT_EQ(mkdirat(archive.get(), "child", 0755), 0);
  EXPECT_TRUE(fs::exists(first_ / "archive/child"));
}

TEST_F(FileSystemTest, DescriptorFollowsTheRenamesOfItsOwnMount) {
  for (const char* name : {"moved", "a", "b"}) fs::create_directory(first_ / name);
  const UniqueFd moved(open((first_ / "moved").c_str(), O_RDONLY | O_CLOEXEC));
  fs::rename(first_ / "moved", first_ / "a/moved");
  std::this_thread::sleep_for(std::chrono::milliseconds{100});  // The cached entry expires.
  fs::rename(first_ / "a/moved", first_ / "b/moved");
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", moved.get())), first_ / "b/moved");
}

TEST_F(FileSystemTest, NewDirectoryShowsEveryNameThatIsAdded) {
  const fs::path directory = first_ / "new";
  fs::create_directory(directory);
  const std::vector<std::function<void(const fs::path&)>> creators{
      [](const fs::path& path) { write_text_file(path, ""); },
      [](const fs::path& path) { fs::create_directory(path); },
      [&](const fs::path& path) { fs::create_hard_link(directory / "0", path); },
      [&](const fs::path& path) { fs::rename(directory / "2", path); },
      [&](const fs::path& path) { write_text_file(second_ / "new" / path.filename(), ""); }};
  for (size_t index = 0; index < creators.size(); ++index) {
    const fs::path path = directory / std::to_string(index);
    ASSERT_FALSE(fs::exists(path));
    creators[index](path);
    std::this_thread::sleep_for(std::chrono::milliseconds{60});  // The kernel's entry expires.
    EXPECT_TRUE(fs::exists(path)) << path;
  }
}

TEST_F(FileSystemTest, NewOwnerMayChangeAFileAtOnce) {
  Agent& user = start_user(1001);
  fs::create_directory(first_ / "directory");
  write_text_file(first_ / "closed", "");
  open_file(first_ / "open");
  EXPECT_EQ(user.open_file(first_ / "directory" / std::string(256, 'x'), O_RDONLY), -ENAMETOOLONG);
  for (const char* name : {"closed", "open", "directory"}) {
    const std::string path = first_ / name;
    ASSERT_EQ(user.make_call(SYS_fchmodat, {AT_FDCWD, path, 0700}), -EPERM);
    ASSERT_EQ(chown((second_ / name).c_str(), 1001, 1001), 0);
    EXPECT_EQ(user.make_call(SYS_fchmodat, {AT_FDCWD, path, 0700}), 0) << name;
  }
}

TEST_F(FileSystemTest, UsesEachCallersCredentials) {
  const fs::path directory = first_ / "accounts";
  fs::create_directories(directory / "public");
  write_text_file(directory / "public/file", "data");
  ASSERT_EQ(chown(directory.c_str(), 0, 500), 0);
  ASSERT_EQ(chmod(directory.c_str(), 0770), 0);
  Agent& member = start_user(1001, {400, 500});
  Agent& outsider = start_user(1002, {400});
  EXPECT_GE(member.open_file(directory / "public/file", O_RDONLY), 0);
  EXPECT_EQ(outsider.open_file(directory / "public/file", O_RDONLY), -EACCES);
  EXPECT_EQ(outsider.open_file(directory, O_RDONLY | O_DIRECTORY), -EACCES);
  EXPECT_EQ(outsider.make_call(SYS_faccessat, {AT_FDCWD, directory.string(), W_OK}), -EACCES);
  EXPECT_EQ(member.make_call(SYS_faccessat, {AT_FDCWD, directory.string(), W_OK}), 0);
  EXPECT_EQ(member.open_file(directory / "public/file", O_RDWR), -EACCES);
  EXPECT_EQ(member.make_call(SYS_fchmodat, {AT_FDCWD, directory.string(), 0777}), -EPERM);

  // The descriptor of a new read-only file is writable.
  const int descriptor = member.open_file(directory / "own", O_RDWR | O_CREAT, 0400);
  EXPECT_EQ(member.write_text(descriptor, 0, "data"), 4);
  EXPECT_EQ(member.make_call(SYS_ftruncate, {descriptor, 2}), 0);
  EXPECT_EQ(member.lock_record(descriptor, F_SETLK, 0), 0);
  EXPECT_EQ(get_status(second_ / "accounts/own").st_uid, 1001);
  EXPECT_EQ(member.open_file(directory / "own", O_RDWR), -EACCES);
}

TEST_F(FileSystemTest, OtherMountEnforcesARestrictedRootAtOnce) {
  fs::create_directory(first_ / "public");
  write_text_file(first_ / "public/file", "data");
  Agent& outsider = start_user(1001);
  ASSERT_GE(outsider.open_file(first_ / "public/file", O_RDONLY), 0);
  ASSERT_EQ(chmod(second_.c_str(), 0700), 0);
  ASSERT_EQ(read_text_file(first_ / "public/file"), "data");
  EXPECT_EQ(outsider.open_file(first_ / "public/file", O_RDONLY), -EACCES);
}

TEST_F(FileSystemTest, EnforcesTheModesThatTheServerCannot) {
  write_text_file(first_ / "program", "secret");
  ASSERT_EQ(chmod((first_ / "program").c_str(), 0711), 0);
  ASSERT_EQ(mkfifo((first_ / "fifo").c_str(), 0600), 0);
  ASSERT_EQ(mknod((first_ / "socket").c_str(), S_IFSOCK | 0600, 0), 0);
  write_text_file(first_ / "own", "data");
  ASSERT_EQ(chown((first_ / "own").c_str(), 1001, 1001), 0);
  ASSERT_EQ(chmod((first_ / "own").c_str(), 0444), 0);

  Agent& user = start_user(1001);
  EXPECT_EQ(user.open_file(second_ / "program", O_RDONLY), -EACCES);
  EXPECT_EQ(user.open_file(second_ / "fifo", O_RDWR), -EACCES);
  EXPECT_EQ(user.make_call(SYS_truncate, {(second_ / "own").string(), 0}), -EACCES);
  sockaddr_un address{.sun_family = AF_UNIX};
  (second_ / "socket").string().copy(address.sun_path, sizeof address.sun_path - 1);
  const int64_t socket = user.make_call(SYS_socket, {int{AF_UNIX}, int{SOCK_STREAM}, 0});
  EXPECT_EQ(user.make_call(SYS_connect, {socket, &address, sizeof address}), -EACCES);
}

TEST_F(FileSystemTest, EveryGroupOfAUserGrantsAccess) {
  std::vector<gid_t> groups(100);
  std::iota(groups.begin(), groups.end(), 500);
  for (const auto& [name, gid] : {std::pair{"source", 599}, {"target", 598}}) {
    fs::create_directory(first_ / name);
    ASSERT_EQ(chown((first_ / name).c_str(), 0, gid), 0);
    ASSERT_EQ(chmod((first_ / name).c_str(), 0770), 0);
  }
  const std::string path = second_ / "source/file";
  write_text_file(path, "data");
  ASSERT_EQ(chown(path.c_str(), 0, 597), 0);
  ASSERT_EQ(chmod(path.c_str(), 0660), 0);

  Agent& member = start_user(1001, groups);
  const AgentFile file = open_file(member, path);
  EXPECT_EQ(member.write_text(file.descriptor, 0, "DATA"), 4);
  EXPECT_EQ(file.try_lock(0), 0);
  EXPECT_EQ(member.make_call(SYS_renameat2,
                             {AT_FDCWD, path, AT_FDCWD, (second_ / "target/file").string(), 0}),
            0);
  const AgentFile created = open_file(member, path);
  EXPECT_EQ(member.make_call(SYS_fchown, {created.descriptor, -1, 596}), 0);
  EXPECT_EQ(member.make_call(SYS_unlinkat, {AT_FDCWD, path, 0}), 0);
}

TEST_F(FileSystemTest, NewGroupGrantsAccessAtOnce) {
  for (const auto& [name, mode] : {std::pair{"private", 0770}, {"public", 0771}}) {
    fs::create_directory(first_ / name);
    write_text_file(first_ / name / "file", "data");
    for (const fs::path& path : {first_ / name, first_ / name / "file"}) {
      ASSERT_EQ(chown(path.c_str(), 0, 500), 0);
      ASSERT_EQ(chmod(path.c_str(), mode), 0);
    }
  }
  const auto get_path = [&](const char* name) { return (first_ / name).string(); };
  const std::vector<std::pair<int64_t, std::vector<Agent::Argument>>> calls{
      {SYS_faccessat, {AT_FDCWD, get_path("private/file"), F_OK}},
      {SYS_openat, {AT_FDCWD, get_path("public/file"), O_RDWR}},
      {SYS_openat, {AT_FDCWD, get_path("public/own"), O_RDWR | O_CREAT, 0600}},
      {SYS_fchownat, {AT_FDCWD, get_path("public/own"), -1, 500, 0}},
      {SYS_truncate, {get_path("public/file"), 1}},
      {SYS_utimensat, {AT_FDCWD, get_path("public/file"), 0, 0}},
      {SYS_mkdirat, {AT_FDCWD, get_path("public/directory"), 0700}},
      {SYS_unlinkat, {AT_FDCWD, get_path("public/directory"), AT_REMOVEDIR}},
      {SYS_linkat, {AT_FDCWD, get_path("public/own"), AT_FDCWD, get_path("public/link"), 0}},
      {SYS_renameat2, {AT_FDCWD, get_path("public/link"), AT_FDCWD, get_path("public/new"), 0}},
      {SYS_unlinkat, {AT_FDCWD, get_path("public/new"), 0}}};
  const auto start_new_member = [&]() -> Agent& {
    Agent& agent = start_agent();
    agent.make_call(SYS_setfsgid, {1001});
    agent.make_call(SYS_setfsuid, {1001});
    EXPECT_EQ(agent.open_file(get_path("public/file"), O_RDWR), -EACCES);
    gid_t group = 500;
    EXPECT_EQ(agent.make_call(SYS_setgroups, {1, &group}), 0);
    return agent;
  };
  for (const auto& [number, arguments] : calls) {
    EXPECT_GE(start_new_member().make_call(number, arguments), 0) << "number=" << number;
  }
  // A listing needs only the permission of its open.
  Agent& reader = start_new_member();
  const int directory = reader.open_file(get_path("public"), O_RDONLY);
  ASSERT_EQ(reader.make_call(SYS_setgroups, {0, 0}), 0);
  std::array<char, 4096> entries{};
  EXPECT_GT(reader.make_call(SYS_getdents64, {directory, &entries, entries.size()}), 0);
}

TEST_F(FileSystemTest, DotEntriesHaveTheirInodeNumbers) {
  fs::create_directories(first_ / "a/b");
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir((second_ / "a/b").c_str()), closedir);
  ASSERT_TRUE(directory);
  for (const char* name : {"a/b", "a"}) {
    EXPECT_EQ(readdir(directory.get())->d_ino, get_status(second_ / name).st_ino);
  }
}

TEST_F(FileSystemTest, DelegationGrantsOtherUsersNoAccess) {
  const auto owner = open_file(first_ / "private");
  ASSERT_EQ(owner.agent.make_call(SYS_fchmod, {owner.descriptor, 0600}), 0);
  ASSERT_EQ(owner.try_lock(0), 0);
  EXPECT_EQ(start_user(1001).open_file(first_ / "private", O_RDONLY), -EACCES);
}

TEST_F(FileSystemTest, ExecutesOnlyPermittedPrograms) {
  const fs::path program = first_ / "program";
  fs::copy_file("/bin/true", program);
  ASSERT_EQ(chmod(program.c_str(), 0744), 0);
  EXPECT_EQ(run_command({second_ / "program"}).exit_code, 0);
  EXPECT_EQ(start_user(1001).make_call(SYS_execve, {program.string(), 0, 0}), -EACCES);
}

}  // namespace
}  // namespace rangefs
