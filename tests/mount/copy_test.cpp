// copy_file_range through real mounts.

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <random>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

/// Repeats the call until it has copied `size` bytes or reached the end. Returns that count.
size_t copy_range(const UniqueFd& source, off_t source_offset, const UniqueFd& destination,
                  off_t offset, size_t size) {
  for (size_t total = 0;;) {
    const ssize_t count =
        copy_file_range(source.get(), &source_offset, destination.get(), &offset, size - total, 0);
    EXPECT_GE(count, 0) << "errno=" << errno;
    if (count <= 0) return total;
    total += count;
  }
}

UniqueFd open_descriptor(const std::string& path, int flags = O_RDWR | O_CREAT) {
  return UniqueFd(open(path.c_str(), flags | O_CLOEXEC, 0644));
}

class MountCopyTest : public MountFixture {
 protected:
  std::optional<TcpProxy> proxy_;
};

TEST_F(MountCopyTest, DataStaysOnTheServerAndSurvivesItsCrash) {
  TcpProxy& proxy = proxy_.emplace(server_->get_address());
  const MountProcess& copier = start_mount(proxy.get_address());
  const MountProcess& other = start_mount();
  std::string data;
  data.resize(9'500'003);
  std::ranges::generate(data, std::minstd_rand(1));
  write_text_file(other.get_path("source"), data);
  {
    const UniqueFd source = open_descriptor(copier.get_path("source"), O_RDONLY);
    const UniqueFd destination = open_descriptor(copier.get_path("copy"), O_WRONLY | O_CREAT);
    EXPECT_EQ(copy_range(source, 3, destination, 1001, SIZE_MAX / 4), data.size() - 3);
  }
  for (const Direction direction : {Direction::kToServer, Direction::kToClient}) {
    EXPECT_LT(proxy.get_forwarded_byte_count(direction), data.size() / 20);
  }
  server_->restart();
  EXPECT_TRUE(read_text_file(other.get_path("copy")) == std::string(1001, '\0') + data.substr(3));
}

TEST_F(MountCopyTest, ReplacesCachedAndMappedBytesAndMovesTheEnd) {
  const MountProcess& mount = start_mount();
  write_text_file(mount.get_path("source"), "NEW");
  const UniqueFd source = open_descriptor(mount.get_path("source"));
  const UniqueFd destination = open_descriptor(mount.get_path("copy"));
  ASSERT_EQ(write(destination.get(), "old!", 4), 4);
  EXPECT_EQ(read_text_file(mount.get_path("copy")), "old!");
  void* const mapping = mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE, destination.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_STREQ(static_cast<const char*>(mapping), "old!");
  EXPECT_EQ(copy_range(source, 0, destination, 2, 3), 3);
  EXPECT_STREQ(static_cast<const char*>(mapping), "olNEW");
  munmap(mapping, 4096);
  EXPECT_EQ(write_with_flags(destination.get(), "+", RWF_APPEND), 1);
  EXPECT_EQ(read_text_file(mount.get_path("copy")), "olNEW+");
}

TEST_F(MountCopyTest, CopiesWithinOneFile) {
  const std::string path = start_mount().get_path();
  write_text_file(path, "abc");
  const UniqueFd file = open_descriptor(path);
  EXPECT_EQ(copy_range(file, 0, file, 3, 2), 2);
  EXPECT_EQ(read_text_file(path), "abcab");
}

}  // namespace
}  // namespace rangefs
