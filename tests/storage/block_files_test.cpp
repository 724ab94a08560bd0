#include "storage/directory/block_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include "storage/store_fixture.h"
#include "support/files.h"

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
  unwrap(files->sync_blocks());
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

}  // namespace
}  // namespace rangefs
