// Private mappings and sendfile after the server has revoked their mount.

#include <sys/mman.h>

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

class PageRevocationTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    start_server({.lease_seconds = 2});
    revoked_ = &start_mount();
    other_ = &start_mount();
  }

  void revoke_mount() {
    const AgentFile guard = open_file(revoked_->get_path("guard"));
    ASSERT_EQ(guard.wait_for_lock(0), 0);
    const AgentFile successor = open_file(other_->get_path("guard"));
    revoked_->get_process().pause();
    ASSERT_EQ(successor.wait_for_lock(0), 0);
    revoked_->get_process().resume();
    ASSERT_TRUE(
        wait_until([&] { return guard.agent.make_call(SYS_fsync, {guard.descriptor}) != 0; }));
  }

  /// Returns the size that a system call reads from a new private mapping of `file`, or -EFAULT.
  static int64_t read_mapping(const AgentFile& file) {
    const int64_t address =
        file.agent.make_call(SYS_mmap, {0, 4, PROT_READ, MAP_PRIVATE, file.descriptor, 0});
    std::array<int, 2> pipe_ends{};
    EXPECT_EQ(file.agent.make_call(SYS_pipe2, {&pipe_ends, 0}), 0);
    return file.agent.make_call(SYS_write, {pipe_ends[1], address, 4});
  }

  MountProcess* revoked_ = nullptr;
  MountProcess* other_ = nullptr;
};

TEST_F(PageRevocationTest, OnlyAnUnlockedDescriptionOfAnUnchangedFileReadsPages) {
  const auto create_and_open = [&](const std::string& name, int flags) {
    write_text_file(other_->get_path(name), "data");
    return open_file(revoked_->get_path(name), flags);
  };
  const AgentFile unchanged = create_and_open("unchanged", O_RDONLY);
  const AgentFile changed = create_and_open("changed", O_RDONLY);
  const AgentFile writable = create_and_open("writable", O_RDWR);
  const AgentFile locked = create_and_open("locked", O_RDONLY);
  ASSERT_EQ(locked.try_lock(0, F_RDLCK), 0);
  revoke_mount();
  write_text_file(other_->get_path("changed"), "next");
  EXPECT_EQ(read_mapping(unchanged), 4);
  EXPECT_EQ(read_mapping(changed), -EFAULT);
  EXPECT_EQ(read_mapping(writable), -EFAULT);
  EXPECT_EQ(read_mapping(locked), -EFAULT);
}

}  // namespace
}  // namespace rangefs
