// A call that waits for another client delays only the users of its own file.

#include "mount/support/mapping.h"
#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

class SlowFileTest : public MountFixture {
 protected:
  void SetUp() override {
    if (!has_kernel("6.16")) GTEST_SKIP() << "this test needs Linux 6.16";
    MountFixture::SetUp();
    if (IsSkipped()) return;
    holder_ = &start_mount();
    jobs_ = &start_mapping_mount();
    write_text_file(holder_->get_path("slow"), std::string(2 * kRecordSize, '.'));
    ASSERT_EQ(open_file(holder_->get_path("slow")).try_lock(1), 0);
  }

  /// Resumes the holder, once the started call of `bystander` has finished or is overdue.
  void expect_success_before_resume(Agent& bystander) {
    EXPECT_FALSE(bystander.is_call_pending(kTestTimeout / 3));
    holder_->get_process().resume();
    EXPECT_EQ(bystander.finish_call(), 0);
  }

  MountProcess* holder_ = nullptr;
  MountProcess* jobs_ = nullptr;
};

TEST_F(SlowFileTest, WaitingWriteBackFailsAnUnlockAndDelaysAClose) {
  const AgentFile other = open_file(jobs_->get_path("other"));
  ASSERT_EQ(other.try_lock(0), 0);
  const AgentFile competitor = open_file(jobs_->get_path("other"));
  const auto [agent, descriptor] = open_file(jobs_->get_path("slow"));
  const int64_t address = agent.make_call(
      SYS_mmap, {0, kRecordSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0});
  ASSERT_EQ(agent.make_call(SYS_getrandom, {address, 16, 0}), 16);
  holder_->get_process().pause();
  server_->restart();
  agent.start_call(SYS_msync, {address, kRecordSize, MS_SYNC});
  EXPECT_TRUE(agent.is_call_pending());
  other.agent.start_lock(other.descriptor, F_SETLK, 0, F_UNLCK);
  EXPECT_FALSE(other.agent.is_call_pending(kTestTimeout));
  EXPECT_EQ(other.agent.finish_call(), -ETIMEDOUT);
  EXPECT_EQ(competitor.try_lock(0), -EAGAIN);
  other.agent.start_call(SYS_close, {other.descriptor});
  EXPECT_TRUE(other.agent.is_call_pending(std::chrono::seconds{6}));
  EXPECT_EQ(competitor.try_lock(0), -EAGAIN);
  holder_->get_process().resume();
  EXPECT_EQ(other.agent.finish_call(), 0);
  EXPECT_EQ(competitor.wait_for_lock(0), 0);
  EXPECT_EQ(agent.finish_call(), 0);
}

TEST_F(SlowFileTest, PageFaultInGraceDelaysNoLockOfAnotherProcess) {
  const auto [agent, descriptor] = open_file(jobs_->get_path("slow"), O_RDONLY);
  const int64_t address =
      agent.make_call(SYS_mmap, {0, kRecordSize, PROT_READ, MAP_SHARED, descriptor, 0});
  const AgentFile sink = open_file(agent, jobs_->get_path("sink"));
  const AgentFile other = open_file(jobs_->get_path("other"));
  holder_->get_process().pause();
  server_->kill();
  agent.start_call(SYS_write, {sink.descriptor, address, 1});
  EXPECT_TRUE(agent.is_call_pending());
  server_->start();
  EXPECT_EQ(other.agent.write_text(other.descriptor, 0, "x"), 1);
  other.agent.start_lock(other.descriptor, F_SETLKW, 0);
  expect_success_before_resume(other.agent);
  EXPECT_EQ(agent.finish_call(), 1);
}

TEST_F(SlowFileTest, RemovalBehindAWaitingChangeBlocksNoOtherName) {
  Agent& changer = start_agent();
  Agent& remover = start_agent();
  Agent& bystander = start_agent();
  holder_->get_process().pause();
  changer.start_call(SYS_truncate, {jobs_->get_path("slow"), 0});
  EXPECT_TRUE(changer.is_call_pending(std::chrono::seconds{1}));
  remover.start_call(SYS_unlinkat, {AT_FDCWD, jobs_->get_path("slow"), 0});
  EXPECT_TRUE(remover.is_call_pending());
  bystander.start_call(SYS_mkdirat, {AT_FDCWD, jobs_->get_path("new"), 0700});
  expect_success_before_resume(bystander);
  EXPECT_EQ(changer.finish_call(), 0);
  EXPECT_EQ(remover.finish_call(), 0);
}

TEST_F(SlowFileTest, RemovalSucceedsIfItsRestartFindsAnotherSlowFile) {
  const TemporaryDirectory local_directory;
  const std::string link = local_directory.get_path("current");
  const auto set_link_target = [&](const std::string& name) {
    std::filesystem::create_symlink(jobs_->get_path(name), link + ".new");
    std::filesystem::rename(link + ".new", link);
  };
  Agent& changer = start_agent();
  Agent& remover = start_agent();
  for (const bool has_waiting_change : {false, true}) {
    SCOPED_TRACE(has_waiting_change);
    const std::string file_name = has_waiting_change ? "/truncated" : "/delegated";
    for (const std::string name : {"old", "new"}) {
      std::filesystem::create_directory(holder_->get_path(name));
      ASSERT_EQ(open_file(holder_->get_path(name + file_name)).try_lock(1), 0);
    }
    holder_->get_process().pause();
    if (has_waiting_change) {
      changer.start_call(SYS_truncate, {jobs_->get_path("new" + file_name), 0});
      EXPECT_TRUE(changer.is_call_pending());
    }
    set_link_target("old");
    jobs_->get_process().pause();
    remover.start_call(SYS_unlinkat, {AT_FDCWD, link + file_name, 0});
    EXPECT_TRUE(remover.is_call_pending());
    set_link_target("new");
    jobs_->get_process().resume();
    EXPECT_TRUE(remover.is_call_pending());
    holder_->get_process().resume();
    EXPECT_EQ(remover.finish_call(), 0);
    EXPECT_TRUE(!has_waiting_change || changer.finish_call() == 0);
  }
}

TEST_F(SlowFileTest, RemovalBlocksNoOtherNameAfterARestartThatFoundNoFile) {
  MountProcess& other_holder = start_mount();
  ASSERT_EQ(open_file(other_holder.get_path("removed")).try_lock(1), 0);
  Agent& remover = start_agent();
  other_holder.get_process().pause();
  remover.start_call(SYS_unlinkat, {AT_FDCWD, jobs_->get_path("removed"), 0});
  EXPECT_TRUE(remover.is_call_pending());
  jobs_->get_process().pause();
  other_holder.get_process().resume();
  EXPECT_TRUE(std::filesystem::remove(other_holder.get_path("removed")));
  jobs_->get_process().resume();
  EXPECT_EQ(remover.finish_call(), -ENOENT);

  Agent& bystander = start_agent();
  holder_->get_process().pause();
  remover.start_call(SYS_unlinkat, {AT_FDCWD, jobs_->get_path("slow"), 0});
  EXPECT_TRUE(remover.is_call_pending());
  bystander.start_call(SYS_mkdirat, {AT_FDCWD, jobs_->get_path("new"), 0700});
  expect_success_before_resume(bystander);
  EXPECT_EQ(remover.finish_call(), 0);
}

}  // namespace
}  // namespace rangefs
