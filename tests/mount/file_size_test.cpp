// The calls that use the kernel's copy of a file's size, after another mount has changed the size.

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <set>
#include <sstream>

#include "mount/support/mapping.h"
#include "mount/support/mount_fixture.h"
#include "support/cluster_process.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

UniqueFd open_path(const std::string& path, int flags = 0) {
  return UniqueFd{open(path.c_str(), flags | O_RDWR | O_CREAT | O_CLOEXEC, 0644)};
}

std::string copy_with_sendfile(int descriptor) {
  const UniqueFd copy(memfd_create("copy", MFD_CLOEXEC));
  off_t offset = 0;
  EXPECT_GE(sendfile(copy.get(), descriptor, &offset, 1 << 20), 0);
  return read_text_file(fmt::format("/proc/self/fd/{}", copy.get()));
}

/// Two mounts take turns to append to a data file under the lock of an index file.
void check_guarded_appends(const std::array<UniqueFd, 2>& indexes,
                           const std::array<UniqueFd, 2>& files) {
  for (int turn = 0; turn < 6; ++turn) {
    const int index = indexes.at(turn % 2).get();
    const int file = files.at(turn % 2).get();
    ASSERT_EQ(flock(index, LOCK_EX), 0);
    ASSERT_EQ(write(file, "0123456789", 10), 10);
    EXPECT_EQ(lseek(file, 0, SEEK_CUR), 10 * (turn + 1));
    ASSERT_EQ(flock(index, LOCK_UN), 0);
  }
}

class FileSizeTest : public TwoMountFixture {
 protected:
  void SetUp() override {
    TwoMountFixture::SetUp();
    if (IsSkipped()) return;
    path_ = first_ / "ledger";
    other_path_ = second_ / "ledger";
    write_text_file(path_, "head");
  }

  [[nodiscard]] UniqueFd open_ledger(int flags = O_RDWR) const {
    return UniqueFd{open(path_.c_str(), flags | O_CLOEXEC)};
  }
  /// The other mount replaces the contents under a lock. Then `descriptor` takes that lock.
  void hand_over_contents(int descriptor, const std::string& contents) {
    ASSERT_EQ(flock(descriptor, LOCK_UN), 0);
    const UniqueFd other(open(other_path_.c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_EQ(flock(other.get(), LOCK_EX), 0);
    ASSERT_EQ(ftruncate(other.get(), 0), 0);
    ASSERT_EQ(write(other.get(), contents.data(), contents.size()), contents.size());
    ASSERT_EQ(flock(other.get(), LOCK_UN), 0);
    ASSERT_EQ(flock(descriptor, LOCK_EX), 0);
  }
  /// The other mount replaces the contents under a lock on the index file.
  void write_under_lock(const std::string& contents) const {
    const UniqueFd index(open((other_path_ + ".idx").c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_EQ(flock(index.get(), LOCK_EX), 0);
    write_text_file(other_path_, contents);
    ASSERT_EQ(flock(index.get(), LOCK_UN), 0);
  }

  [[nodiscard]] static std::vector<UniqueFd> open_other_files(const std::string& path,
                                                              size_t count) {
    std::vector<UniqueFd> files;
    while (files.size() < count)
      files.push_back(open_path(fmt::format("{}.{}", path, files.size())));
    return files;
  }

  std::string path_;
  std::string other_path_;
};

class MappedFileSizeTest : public FileSizeTest {
 protected:
  void SetUp() override {
    if (!has_kernel("6.16")) GTEST_SKIP() << "this test needs Linux 6.16";
    mount_options_ = "shared_mappings";
    FileSizeTest::SetUp();
  }
};

TEST_F(FileSizeTest, AppendUnderALockFindsTheEndAndReportsItsOffset) {
  for (const auto& [open_flags, write_flags] : {std::pair{O_APPEND, 0}, {0, RWF_APPEND}}) {
    const UniqueFd file = open_ledger(O_RDWR | open_flags);
    for (const std::string contents : {"a longer record", "short"}) {
      SCOPED_TRACE(fmt::format("write_flags={} contents={}", write_flags, contents));
      hand_over_contents(file.get(), contents);
      ASSERT_EQ(write_with_flags(file.get(), "!", write_flags), 1);
      EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), contents.size() + 1);
      EXPECT_EQ(read_text_file(other_path_), contents + "!");
    }
  }
}

TEST_F(FileSizeTest, LocalGrantInARangeShowsAnAppendWithoutALock) {
  const UniqueFd file = open_ledger(O_RDONLY);
  const UniqueFd other(open(other_path_.c_str(), O_RDWR | O_APPEND | O_CLOEXEC));
  const UniqueFd copy(memfd_create("copy", MFD_CLOEXEC));
  // Readers that lock are given shared ranges, and an append recalls none.
  ASSERT_EQ(flock(other.get(), LOCK_SH), 0);
  for (int round = 1; round <= 3; ++round) {
    for (int index = 0; index < 300; ++index) {
      ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
      ASSERT_EQ(flock(file.get(), LOCK_SH), 0);
    }
    ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
    ASSERT_EQ(write(other.get(), "abc", 3), 3);
    ASSERT_EQ(flock(file.get(), LOCK_SH), 0);
    off_t offset = 0;
    EXPECT_EQ(sendfile(copy.get(), file.get(), &offset, 100), 4 + 3 * round);
    std::this_thread::sleep_for(std::chrono::milliseconds{150});
  }
}

TEST_F(FileSizeTest, LocalGrantUnderANewDelegationShowsTheNewSize) {
  const UniqueFd file = open_ledger(O_RDWR | O_APPEND);
  const UniqueFd other(open(other_path_.c_str(), O_RDWR | O_APPEND | O_CLOEXEC));
  for (int round = 1; round <= 3; ++round) {
    // A busy client is given the ranges, and then grants most of these locks itself.
    for (int index = 0; index < 300; ++index) {
      ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
      ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
    }
    ASSERT_EQ(flock(other.get(), LOCK_EX), 0);
    ASSERT_EQ(write(other.get(), "abc", 3), 3);
    ASSERT_EQ(flock(other.get(), LOCK_UN), 0);
    std::this_thread::sleep_for(std::chrono::milliseconds{100});
    ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
    ASSERT_EQ(write(file.get(), "!", 1), 1);
    EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 4 + 4 * round);
  }
}

TEST_F(FileSizeTest, KernelCopiesUnderALockAreComplete) {
  const UniqueFd file = open_ledger();
  const UniqueFd copy(open((path_ + ".copy").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  off_t offset = 0;
  hand_over_contents(file.get(), std::string(10'000, 'a'));
  EXPECT_EQ(sendfile(copy.get(), file.get(), &offset, 1 << 20), 10'000);
  offset = 0;
  hand_over_contents(file.get(), std::string(20'000, 'b'));
  EXPECT_EQ(copy_file_range(file.get(), &offset, copy.get(), nullptr, 1 << 20, 0), 20'000);
  EXPECT_TRUE(read_text_file(path_ + ".copy") ==
              std::string(10'000, 'a') + std::string(20'000, 'b'));
}

TEST_F(MappedFileSizeTest, MappingUnderALockReachesTheNewEnd) {
  Mapping mapping(path_, 2 * kRecordSize);
  ASSERT_EQ(mapping.load_text(0), "head");
  hand_over_contents(mapping.get_descriptor(), "head....");
  mapping.store_text(4, "AAAA");
  ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
  ASSERT_EQ(read_text_file(other_path_), "headAAAA");
  hand_over_contents(mapping.get_descriptor(), std::string(kRecordSize, '.') + "tail");
  EXPECT_EQ(mapping.load_text(kRecordSize), "tail");
}

TEST_F(FileSizeTest, LockInOneFileShowsTheSizeOfAnotherOpenFile) {
  const UniqueFd file = open_ledger();
  const UniqueFd copy(memfd_create("copy", MFD_CLOEXEC));
  const UniqueFd index(open((path_ + ".idx").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  for (const int lock_count : {1, 300}) {
    // The second count is enough for a range delegation.
    for (int iteration = 0; iteration < lock_count; ++iteration) {
      ASSERT_EQ(flock(index.get(), LOCK_EX), 0);
      ASSERT_EQ(flock(index.get(), LOCK_UN), 0);
    }
    write_under_lock(std::string(10'000 + lock_count, 'a'));
    ASSERT_EQ(flock(index.get(), LOCK_EX), 0);
    off_t offset = 0;
    EXPECT_EQ(sendfile(copy.get(), file.get(), &offset, 1 << 20), 10'000 + lock_count);
    ASSERT_EQ(flock(index.get(), LOCK_UN), 0);
  }
}

TEST_F(FileSizeTest, LockInANewlyDelegatedFileShowsTheSizeOfAnotherOpenFile) {
  const UniqueFd file = open_ledger(O_RDWR | O_APPEND);
  write_text_file(other_path_, "a longer record");
  const UniqueFd index(open((path_ + ".idx").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  ASSERT_EQ(flock(index.get(), LOCK_EX), 0);
  ASSERT_EQ(write(file.get(), "!", 1), 1);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 16);
}

TEST_F(MappedFileSizeTest, LockInOneFileExtendsAMappingWithoutADescriptor) {
  const UniqueFd index(open((path_ + ".idx").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  // A descriptor of another file system with the same inode number.
  const UniqueFd other(open(other_path_.c_str(), O_RDONLY | O_CLOEXEC));
  void* address = mmap(nullptr, kRecordSize, PROT_WRITE, MAP_SHARED, open_ledger().get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  write_under_lock("head....");
  EXPECT_EQ(flock(index.get(), LOCK_EX), 0);
  std::string_view{"AAAA"}.copy(static_cast<char*>(address) + 4, 4);
  EXPECT_EQ(flock(index.get(), LOCK_UN), 0);
  EXPECT_EQ(read_text_file(other_path_), "headAAAA");
  munmap(address, kRecordSize);
}

TEST_F(FileSizeTest, LockInOneFileGuardsAppendsWithManyOpenFiles) {
  const auto unrelated_files = open_other_files(path_, 20);
  check_guarded_appends(
      {open_path(path_), open_path(other_path_)},
      {open_path(path_ + ".dat", O_APPEND), open_path(other_path_ + ".dat", O_APPEND)});
}

TEST_F(FileSizeTest, LockInOneFileGuardsAppendsToAFileThatWasLocked) {
  const std::array files{open_path(path_ + ".dat", O_APPEND),
                         open_path(other_path_ + ".dat", O_APPEND)};
  ASSERT_EQ(flock(files[0].get(), LOCK_EX), 0);
  ASSERT_EQ(flock(files[0].get(), LOCK_UN), 0);
  check_guarded_appends({open_path(path_), open_path(other_path_)}, files);
}

TEST_F(FileSizeTest, LockInOneFileGuardsAppendsOnADetachedMount) {
  const std::array indexes{open_path(path_), open_path(other_path_)};
  const std::array files{open_path(path_ + ".dat", O_APPEND),
                         open_path(other_path_ + ".dat", O_APPEND)};
  ASSERT_EQ(umount2(std::filesystem::path(path_).parent_path().c_str(), MNT_DETACH), 0);
  check_guarded_appends(indexes, files);
}

TEST_F(FileSizeTest, LockInOneGroupGuardsAppendsInAnother) {
  const ClusterProcess cluster;
  const std::string addresses = fmt::format("{}", fmt::join(cluster.get_addresses(), ","));
  const MountProcess first(addresses, "rw");
  const MountProcess second(addresses, "rw");
  check_guarded_appends(
      {open_path(first.get_path("volume0/index")), open_path(second.get_path("volume0/index"))},
      {open_path(first.get_path("volume1/data"), O_APPEND),
       open_path(second.get_path("volume1/data"), O_APPEND)});
}

TEST_F(MappedFileSizeTest, LockInOneFileExtendsAnUnusedMappingWithManyOpenFiles) {
  const auto unrelated_files = open_other_files(path_, 20);
  const UniqueFd index = open_path(path_ + ".idx");
  Mapping mapping(path_, kRecordSize);
  write_under_lock("head....");
  ASSERT_EQ(flock(index.get(), LOCK_EX), 0);
  mapping.store_text(4, "AAAA");
  ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
  EXPECT_EQ(read_text_file(other_path_), "headAAAA");
}

TEST_F(FileSizeTest, LockAfterARestartShowsAnEarlierChangeOfAnotherFile) {
  server_->prepare_start();
  const UniqueFd file = open_ledger();
  const UniqueFd index = open_path(path_ + ".idx");
  write_under_lock("a longer record");
  server_->restart();
  ASSERT_EQ(flock(index.get(), LOCK_EX), 0);
  EXPECT_EQ(copy_with_sendfile(file.get()), "a longer record");
}

TEST_F(FileSizeTest, OtherOpenFilesAddNoRequestToALock) {
  TcpProxy proxy(server_->get_address());
  const MountProcess mount(proxy.get_address(), "nodelegations");
  const UniqueFd index = open_path(mount.get_path());
  const auto written_files = open_other_files(other_path_, 10);
  const auto count_sent_bytes = [&] {
    const size_t start_count = proxy.get_forwarded_byte_count(Direction::kToServer);
    for (int round = 0; round < 100; ++round) {
      EXPECT_EQ(pwrite(written_files[round % 10].get(), "data", 4, 0), 4);
      EXPECT_EQ(flock(index.get(), LOCK_EX), 0);
      EXPECT_EQ(flock(index.get(), LOCK_UN), 0);
    }
    return proxy.get_forwarded_byte_count(Direction::kToServer) - start_count;
  };
  const size_t byte_count = count_sent_bytes();
  const auto unrelated_files = open_other_files(mount.get_path(), 10);
  EXPECT_LT(count_sent_bytes(), byte_count * 11 / 10);
}

TEST_F(FileSizeTest, SendfileWithoutALockCopiesTheLatestData) {
  const UniqueFd file = open_ledger();
  const UniqueFd other = open_path(other_path_);
  for (int round = 1000; round < 1050; ++round) {
    const std::string contents = std::to_string(round) + std::string(round % 1000 / 10, '.');
    ASSERT_EQ(pwrite(other.get(), contents.data(), contents.size(), 0), contents.size());
    ASSERT_EQ(copy_with_sendfile(file.get()), contents);
  }
}

TEST_F(FileSizeTest, SendfileWithoutALockFollowsATruncationAndRewrite) {
  const UniqueFd file = open_ledger();
  ASSERT_EQ(copy_with_sendfile(file.get()), "head");
  for (const std::string contents : {"tail", "a longer record", "end"}) {
    write_text_file(other_path_, contents);
    EXPECT_EQ(copy_with_sendfile(file.get()), contents);
  }
}

TEST_F(FileSizeTest, StoppedMountWithCachedPagesDoesNotBlockWrites) {
  MountProcess& mount = start_mount(server_->get_address(), "nodelegations");
  const UniqueFd file = open_path(mount.get_path());
  ASSERT_EQ(copy_with_sendfile(file.get()), "head");
  mount.get_process().pause();
  const UniqueFd other = open_path(other_path_);
  // If each write waited for the timeout, these would outlast the test's.
  for (int round = 0; round < 1000; ++round) EXPECT_EQ(pwrite(other.get(), "tail", 4, 0), 4);
  mount.get_process().resume();
  EXPECT_TRUE(wait_until([&] { return copy_with_sendfile(file.get()) == "tail"; }));
}

TEST_F(FileSizeTest, MountThatIsCutOffDropsItsPagesBeforeItDisconnects) {
  TcpProxy proxy(server_->get_address());
  const MountProcess mount(proxy.get_address(), "nodelegations");
  const UniqueFd file = open_path(mount.get_path());
  const auto is_dropped_during_partition = [&] {
    void* address = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file.get(), 0);
    const auto is_dropped = [&] {
      unsigned char is_cached = 1;
      return mincore(address, 1, &is_cached) == 0 && is_cached == 0;
    };
    proxy.hold_traffic(Direction::kToClient);
    // The library disconnects after 10 s.
    const bool result = wait_until(is_dropped, std::chrono::seconds{4});
    proxy.release_traffic();
    munmap(address, 1);
    return result;
  };
  EXPECT_TRUE(wait_until(is_dropped_during_partition));
}

TEST_F(FileSizeTest, AppendsWithoutALockLoseNoLine) {
  constexpr int kLineCount = 300;
  for (const auto& [open_flags, write_flags] : {std::pair{O_APPEND, 0}, {0, RWF_APPEND}}) {
    write_text_file(path_, "");
    const auto append_lines = [](const std::string& path, int open_mode, int write_mode) {
      const UniqueFd file(open(path.c_str(), O_WRONLY | O_CLOEXEC | open_mode));
      for (int index = 0; index < kLineCount; ++index) {
        ASSERT_GT(write_with_flags(file.get(), fmt::format("{} {}\n", path, index), write_mode), 0);
      }
    };
    {
      const std::jthread other(append_lines, other_path_, open_flags, write_flags);
      append_lines(path_, open_flags, write_flags);
    }
    std::istringstream contents(read_text_file(path_));
    std::multiset<std::string> lines;
    for (std::string line; std::getline(contents, line);) lines.insert(line);
    EXPECT_EQ(lines.size(), 2 * kLineCount) << "write_flags=" << write_flags;
    EXPECT_EQ(std::set(lines.begin(), lines.end()).size(), lines.size());
  }
}

TEST_F(FileSizeTest, PositionedWriteAtTheFormerEndIsNoAppend) {
  const UniqueFd file = open_ledger();
  write_text_file(other_path_, "head....tail");
  ASSERT_EQ(write_with_flags(file.get(), "AAAA", 0, 4), 4);
  EXPECT_EQ(read_text_file(other_path_), "headAAAAtail");
}

}  // namespace
}  // namespace rangefs
