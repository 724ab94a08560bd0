// The durability of a mount's writes.

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

using MountWriteTest = MountFixture;

// The kernel does not report a syncfs, so there must be nothing for it to do.
TEST_F(MountWriteTest, LeavesNothingToCommit) {
  const AgentFile file = open_file(start_mount().get_path());
  ASSERT_EQ(file.agent.write_text(file.descriptor, 0, "kept"), 4);
  server_->kill();
  file.agent.start_call(SYS_fsync, {file.descriptor});
  EXPECT_FALSE(file.agent.is_call_pending(kTestTimeout / 3));
  server_->start();
  EXPECT_EQ(file.agent.finish_call(), 0);
  EXPECT_EQ(file.agent.read_text(file.descriptor), "kept");
}

}  // namespace
}  // namespace rangefs
