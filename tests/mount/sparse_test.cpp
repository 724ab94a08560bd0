// fallocate, SEEK_DATA and SEEK_HOLE through real mounts.

#include "mount/support/mapping.h"
#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

constexpr off_t kMebibyte = 1 << 20;

/// Returns the negated errno on failure.
off_t seek_file(int descriptor, off_t offset, int whence) {
  const off_t result = lseek(descriptor, offset, whence);
  return result < 0 ? -errno : result;
}

using SparseTest = MountFixture;

TEST_F(SparseTest, FallocateExtendsAndZeroes) {
  const std::string path = start_mount().get_path();
  const std::string other_path = start_mount().get_path();
  write_text_file(path, "0123456789");
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  using namespace std::string_literals;
  const struct {
    int mode;
    off_t offset, length;
    std::string expected_contents;
  } steps[] = {
      {0, 2, 4, "0123456789"},
      {0, 8, 4, "0123456789\0\0"s},
      {FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2, "\0\00023456789\0\0"s},
      {FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE, 9, 100, "\0\0002345678\0\0\0"s},
      {FALLOC_FL_ZERO_RANGE, 8, 5, "\0\000234567\0\0\0\0\0"s},
  };
  for (const auto& [mode, offset, length, expected_contents] : steps) {
    ASSERT_EQ(fallocate(file.get(), mode, offset, length), 0)
        << "mode=" << mode << " errno=" << errno;
    EXPECT_EQ(read_text_file(other_path), expected_contents) << "mode=" << mode;
  }
  EXPECT_EQ(posix_fallocate(file.get(), 0, kMebibyte * kMebibyte * 15), ENOSPC);
}

TEST_F(SparseTest, SeekFindsDataAndHoles) {
  const AgentFile writer = open_file(start_mount().get_path());
  const UniqueFd file(open(start_mount().get_path().c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_EQ(writer.agent.write_text(writer.descriptor, kMebibyte, std::string(kMebibyte, 'x')),
            kMebibyte);
  ASSERT_EQ(ftruncate(file.get(), 3 * kMebibyte), 0);
  EXPECT_EQ(seek_file(file.get(), 0, SEEK_HOLE), 0);
  EXPECT_EQ(seek_file(file.get(), 0, SEEK_DATA), kMebibyte);
  EXPECT_EQ(seek_file(file.get(), kMebibyte, SEEK_HOLE), 2 * kMebibyte);
  EXPECT_EQ(seek_file(file.get(), 2 * kMebibyte, SEEK_DATA), -ENXIO);
  EXPECT_EQ(seek_file(file.get(), 3 * kMebibyte, SEEK_HOLE), -ENXIO);
  ASSERT_EQ(
      fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kMebibyte, kMebibyte / 2),
      0);
  EXPECT_EQ(seek_file(file.get(), 0, SEEK_DATA), kMebibyte + kMebibyte / 2);
}

TEST_F(SparseTest, MappedStoresCountAsDataAndSurviveARepeatAfterAPunch) {
  if (!has_kernel("6.16")) GTEST_SKIP() << "this test needs Linux 6.16";
  const std::string path = start_mapping_mount().get_path();
  write_text_file(path, "");
  std::filesystem::resize_file(path, 2 * kMebibyte);
  Mapping mapping(path, 2 * kMebibyte);
  mapping.store_text(kMebibyte, "data");
  EXPECT_EQ(seek_file(mapping.get_descriptor(), 0, SEEK_DATA), kMebibyte);
  ASSERT_EQ(mapping.load_text(kMebibyte), "data");
  ASSERT_EQ(
      fallocate(mapping.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kMebibyte, 2),
      0);
  mapping.store_text(kMebibyte, "data");
  ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
  EXPECT_EQ(read_text_file(path).substr(kMebibyte, 4), "data");
}

}  // namespace
}  // namespace rangefs
