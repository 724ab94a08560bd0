// Appends whose flags or extent a FUSE request does not show.

#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <sys/file.h>
#include <sys/uio.h>

#include <future>

#include "mount/support/mapping.h"
#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

/// Returns the byte count, or the negated errno.
int64_t write_with_aio(int descriptor, const std::string& text, int flags, off_t offset = 0) {
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, 1, &context) != 0) return -errno;
  iocb block{.aio_rw_flags = flags,
             .aio_lio_opcode = IOCB_CMD_PWRITE,
             .aio_fildes = static_cast<uint32_t>(descriptor),
             .aio_buf = reinterpret_cast<uintptr_t>(text.data()),
             .aio_nbytes = text.size(),
             .aio_offset = offset};
  iocb* address = &block;
  io_event event{};
  if (syscall(SYS_io_submit, context, 1, &address) != 1 ||
      syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) {
    event.res = -errno;
  }
  syscall(SYS_io_destroy, context);
  return event.res;
}

ssize_t write_in_buffers(int descriptor, std::string text, size_t buffer_count) {
  std::vector<iovec> buffers(buffer_count);
  const size_t size = text.size() / buffer_count;
  for (size_t index = 0; index < buffer_count; ++index)
    buffers[index] = {&text[index * size], size};
  return writev(descriptor, buffers.data(), static_cast<int>(buffer_count));
}

class AppendTest : public MountFixture {
 protected:
  void start_mounts(PidNamespace pid_namespace) {
    path_ = start_mount(server_->get_address(), "rw", pid_namespace).get_path();
    other_path_ = start_mount().get_path();
    write_text_file(other_path_, "head");
    // With a readable descriptor, the kernel would never have a stale size.
    file_ = UniqueFd{open(path_.c_str(), O_WRONLY | O_CLOEXEC)};
  }

  std::string path_;
  std::string other_path_;
  UniqueFd file_;
};

TEST_F(AppendTest, AppendsThatTheKernelSplitsStayWhole) {
  start_mounts(PidNamespace::kShared);
  for (const auto& [size, buffer_count, count] :
       {std::array<size_t, 3>{3000, 300, 100}, {3 << 20, 1, 4}}) {
    write_text_file(other_path_, "");
    const auto append_records = [](const std::string& path, const std::string& record,
                                   size_t part_count, size_t record_count) {
      const UniqueFd file(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
      for (size_t index = 0; index < record_count; ++index) {
        ASSERT_EQ(write_in_buffers(file.get(), record, part_count), record.size());
      }
    };
    {
      const std::jthread other(append_records, other_path_, std::string(size, 'b'), buffer_count,
                               count);
      append_records(path_, std::string(size, 'a'), buffer_count, count);
    }
    const std::string contents = read_text_file(path_);
    ASSERT_EQ(contents.size(), 2 * count * size);
    for (size_t offset = 0; offset < contents.size(); offset += size) {
      ASSERT_GE(contents.find_first_not_of(contents[offset], offset), offset + size)
          << "size=" << size;
    }
  }
}

TEST_F(AppendTest, SplitAppendOfAStalledMountEndsWithAShortCount) {
  constexpr size_t kSize = 3 << 20;
  TcpProxy proxy(server_->get_address());
  const std::string path = start_mount(proxy.get_address(), "nodelegations").get_path();
  const std::string other_path = start_mount().get_path();
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644));
  const UniqueFd other(open(other_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  ASSERT_EQ(write(file.get(), "a", 1), 1);
  proxy.hold_traffic(Direction::kToClient);
  auto written_size =
      std::async(std::launch::async, write_in_buffers, file.get(), std::string(kSize, 'a'), 1);
  EXPECT_TRUE(wait_until([&] { return std::filesystem::file_size(other_path) > 1; }));
  EXPECT_EQ(write(other.get(), "b", 1), 1);
  proxy.release_traffic();
  const ssize_t size = written_size.get();
  EXPECT_LT(size, kSize);
  EXPECT_TRUE(read_text_file(other_path) == std::string(1 + size, 'a') + "b");
}

TEST_F(AppendTest, LinuxAioWritesWhereItsFlagsSay) {
  start_mounts(PidNamespace::kShared);
  write_text_file(other_path_, "head....tail");
  ASSERT_EQ(write_with_aio(file_.get(), "AA", 0, 4), 2);
  ASSERT_EQ(write_with_aio(file_.get(), "!", RWF_APPEND), 1);
  EXPECT_EQ(read_text_file(other_path_), "headAA..tail!");
}

TEST_F(AppendTest, CallerOutsideThePidNamespaceAppendsUnderALock) {
  start_mounts(PidNamespace::kPrivate);
  write_text_file(other_path_, "head....");
  ASSERT_EQ(flock(file_.get(), LOCK_EX), 0);
  ASSERT_EQ(write_with_flags(file_.get(), "!", RWF_APPEND), 1);
  EXPECT_EQ(lseek(file_.get(), 0, SEEK_CUR), 9);
  EXPECT_EQ(read_text_file(other_path_), "head....!");
  // Another client may extend the file outside the lock.
  write_text_file(other_path_, "head....!..tail");
  ASSERT_EQ(write_with_flags(file_.get(), "AA", 0, 9), -1);
  ASSERT_EQ(errno, EINTR);
  ASSERT_EQ(read_text_file(other_path_), "head....!..tail");
  ASSERT_EQ(write_with_flags(file_.get(), "AA", 0, 9), 2);
  EXPECT_EQ(read_text_file(other_path_), "head....!AAtail");
}

TEST_F(AppendTest, LockedAppendWithUnknownFlagsOverwritesNoOtherAppend) {
  start_mounts(PidNamespace::kPrivate);
  ASSERT_EQ(flock(file_.get(), LOCK_EX), 0);
  write_text_file(other_path_, "head..tail");
  ASSERT_EQ(write_with_flags(file_.get(), "!", RWF_APPEND), -1);
  ASSERT_EQ(errno, EINTR);
  ASSERT_EQ(write_with_flags(file_.get(), "!", RWF_APPEND), 1);
  EXPECT_EQ(read_text_file(other_path_), "head..tail!");
}

TEST_F(AppendTest, WriteWithUnknownFlagsAtAFormerEndSucceedsAfterALockOrAnOpen) {
  start_mounts(PidNamespace::kPrivate);
  const UniqueFd other(open(other_path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  ASSERT_EQ(write(other.get(), "....", 4), 4);
  ASSERT_EQ(flock(file_.get(), LOCK_EX), 0);
  EXPECT_EQ(pwrite(file_.get(), "L", 1, 4), 1);
  file_ = {};
  ASSERT_EQ(write(other.get(), "....", 4), 4);
  file_ = UniqueFd{open(path_.c_str(), O_WRONLY | O_CLOEXEC)};
  EXPECT_EQ(pwrite(file_.get(), "O", 1, 8), 1);
  EXPECT_EQ(read_text_file(other_path_), "headL...O...");
}

TEST_F(AppendTest, TruncatingOpenOfAnEmptyFileUpdatesItsTime) {
  const std::string path = start_mount().get_path();
  write_text_file(path, "");
  const std::array<timespec, 2> times{};
  ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), times.data(), 0), 0);
  write_text_file(path, "");
  struct stat status {};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_NE(status.st_mtime, 0);
}

TEST_F(AppendTest, NoAppendAtTheKernelsStaleSizeOverwrites) {
  constexpr int kNoAppendFlag = 0x20;
  if (!has_kernel("6.9")) GTEST_SKIP() << "RWF_NOAPPEND needs Linux 6.9";
  start_mounts(PidNamespace::kShared);
  ASSERT_EQ(fcntl(file_.get(), F_SETFL, O_APPEND), 0);
  write_text_file(other_path_, "head....");
  ASSERT_EQ(write_with_flags(file_.get(), "E", kNoAppendFlag, 4), 1);
  EXPECT_EQ(read_text_file(other_path_), "headE...");
}

TEST_F(AppendTest, CallerOutsideThePidNamespaceOverwritesWithNoAppend) {
  constexpr int kNoAppendFlag = 0x20;
  if (!has_kernel("6.9")) GTEST_SKIP() << "RWF_NOAPPEND needs Linux 6.9";
  start_mounts(PidNamespace::kPrivate);
  ASSERT_EQ(fcntl(file_.get(), F_SETFL, O_APPEND), 0);
  ASSERT_EQ(write_with_flags(file_.get(), "E", kNoAppendFlag, 1), 1);
  EXPECT_EQ(read_text_file(other_path_), "hEad");
}

TEST_F(AppendTest, UnlockedWriteWithUnknownFlagsAtAFormerEndIsRepeatedAfterEintr) {
  start_mounts(PidNamespace::kPrivate);
  ASSERT_EQ(write_with_flags(file_.get(), "!", RWF_APPEND), 1);
  std::string contents = "head!";
  for (const int flags : {RWF_APPEND, 0}) {
    const auto offset = static_cast<off_t>(contents.size());
    write_text_file(other_path_, contents += "....");
    ASSERT_EQ(write_with_flags(file_.get(), "A", flags, offset), -1);
    ASSERT_EQ(errno, EINTR);
    ASSERT_EQ(read_text_file(other_path_), contents);
    ASSERT_EQ(write_with_flags(file_.get(), "A", flags, offset), 1);
    contents = read_text_file(other_path_);
  }
  EXPECT_EQ(contents, "head!....AA...");
}

}  // namespace
}  // namespace rangefs
