#include "storage/directory/block_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include "storage/store_fixture.h"
#include "support/files.h"

namespace {

/// If set, gets the range of each msync, and returns an errno value for it or 0.
thread_local std::function<int(std::string_view)> msync_hook;

}  // namespace

extern "C" int msync(void* address, size_t size, int flags) {
  const int error_number = msync_hook ? msync_hook({static_cast<char*>(address), size}) : 0;
  if (error_number == 0) return static_cast<int>(syscall(SYS_msync, address, size, flags));
  errno = error_number;
  return -1;
}

namespace rangefs {
namespace {

int64_t count_requested_sectors() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock;
}

TEST(BlockFilesTest, AReadThatMayNotBlockSendsNoRequestToTheDevice) {
  constexpr uint64_t kSize = 1024 * kBlockSize;
  const TemporaryDirectory directory;
  const auto files = unwrap(BlockFiles::open(directory.get_path("")));
  unwrap(files->write_blocks(0, std::string(kSize, 'b')));
  files->seal_blocks();
  unwrap(files->sync_sealed_blocks());
  std::string block(kBlockSize, '?');
  unwrap(files->read_blocks(0, block, ReadMode::kCachedOnly));
  posix_fadvise(unwrap(open_path(directory.get_path("0"), O_RDONLY)).get(), 0, 0,
                POSIX_FADV_DONTNEED);

  const int64_t sector_count = count_requested_sectors();
  for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) {
    static_cast<void>(files->read_blocks(offset, block, ReadMode::kCachedOnly));
  }
  struct statfs status {};
  ASSERT_EQ(statfs(directory.get_path("").c_str(), &status), 0);
  if (status.f_type != OVERLAYFS_SUPER_MAGIC) {
    // The program's own pages may have to be read.
    EXPECT_LT((count_requested_sectors() - sector_count) * 512, kSize / 2);
  }
  unwrap(files->read_blocks(kBlockSize, block, ReadMode::kBlocking));
  unwrap(files->read_blocks(kBlockSize, block, ReadMode::kCachedOnly));
}

TEST(BlockFilesTest, ASyncBehindABacklogCoversTheSealedRangesAndReportsTheirErrors) {
  constexpr uint64_t kRegionSize = UnsyncedWrites::kRegionSize;
  const TemporaryDirectory directory;
  const auto files = unwrap(BlockFiles::open(directory.get_path("")));
  // Each region is filled with the digit of its index.
  const auto write_regions = [&](std::string_view digits) {
    for (const char digit : digits) {
      unwrap(files->write_blocks((digit - '0') * kRegionSize, std::string(kRegionSize, digit)));
    }
  };
  std::string synced_digits;
  const absl::Cleanup remove_hook = [] { msync_hook = nullptr; };
  msync_hook = [&](std::string_view range) {
    for (size_t offset = 0; offset < range.size(); offset += kRegionSize) {
      synced_digits += range[offset];
    }
    return 0;
  };
  write_regions("125");
  files->seal_blocks();
  write_regions("034");
  unwrap(files->sync_sealed_blocks());
  EXPECT_EQ(synced_digits, "125");

  files->seal_blocks();
  write_regions("125");
  msync_hook = [](std::string_view) { return EIO; };
  EXPECT_FALSE(files->sync_sealed_blocks());
  msync_hook = nullptr;
  files->seal_blocks();
  EXPECT_FALSE(files->sync_sealed_blocks());
}

}  // namespace
}  // namespace rangefs
