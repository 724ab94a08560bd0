#include <gtest/gtest.h>

#include <random>

#include "posix/fakes.h"

namespace rangefs::posix::test {
namespace {

using namespace std::chrono_literals;

constexpr pid_t kUserId = 100;
constexpr pid_t kBystanderId = 200;

class CacheCoherenceTest : public testing::Test, protected FakeMount {
 protected:
  /// A grant's result: no value while it waits.
  using Outcome = std::shared_ptr<std::optional<int>>;

  ~CacheCoherenceTest() override { finish_work(); }

  void finish_work() {
    scheduler.blocked_queue_ids.clear();
    scheduler.advance_time(10s);
    for (const auto& callback : std::exchange(server.pending_lists, {})) {
      callback(client::ChangedFiles{});
    }
    scheduler.advance_time(10s);
  }

  std::shared_ptr<Inode> open_file(NodeId node_id, pid_t process_id, uint32_t group_index = 0) {
    auto inode = make_inode(node_id);
    inode->handle.group_index = group_index;
    inode->kernel_size.record_report(kernel.sizes[node_id] = server.sizes[node_id]);
    ++inode->open_count;
    OpenHandle& handle = handles_.emplace_back();
    handle.process_id = process_id;
    processes.open_files[process_id].insert(node_id);
    coherence_.add_handle(handle, *inode, server.sizes[node_id], coherence_.begin_open());
    return inode;
  }

  void read_page(Inode& inode) {
    if (!inode.mapped_file) inode.mapped_file = std::make_unique<MappedFile>(scheduler);
    mapped_inodes.set_mapped(inode, true);
    kernel.page_versions.try_emplace(inode.node_id, server.versions[inode.node_id]);
    coherence_.start_heartbeats(0);
  }

  Outcome grant_lock(const std::shared_ptr<Inode>& inode, pid_t locker_id) {
    auto outcome = std::make_shared<std::optional<int>>();
    coherence_.revalidate_files({inode, locker_id, locker_id},
                                [=](int result) { *outcome = result; });
    return outcome;
  }

  std::deque<OpenHandle> handles_;
  CacheCoherence coherence_{scheduler, server, processes, kernel, store_fence};
};

TEST_F(CacheCoherenceTest, GrantWithoutChangesSendsNoRequest) {
  EXPECT_EQ(*grant_lock(open_file(2, kUserId), kUserId), 0);
  EXPECT_EQ(server.list_count, 0);
}

TEST_F(CacheCoherenceTest, GrantAsksNoGroupWhoseChangeLeaseTheMountHas) {
  const auto guard = open_file(2, kUserId);
  for (uint32_t index = 1; index < 32; ++index) open_file(2 + index, kUserId, index);
  server.is_reachable = false;
  scheduler.advance_time(10s);
  EXPECT_EQ(*grant_lock(guard, kUserId), 0);
  EXPECT_EQ(server.list_count, 0);
}

TEST_F(CacheCoherenceTest, GrantAsksAGroupThatHasRecalledItsChangeLease) {
  const auto guard = open_file(2, kUserId);
  open_file(3, kUserId, 1);
  ++server.recall_count;
  const Outcome outcome = grant_lock(guard, kUserId);
  EXPECT_EQ(*outcome, std::nullopt);
  scheduler.advance_time(5ms);
  EXPECT_EQ(*outcome, 0);
  EXPECT_EQ(*grant_lock(guard, kUserId), 0);
  EXPECT_EQ(server.list_count, 1);
}

TEST_F(CacheCoherenceTest, ListDuringWhichTheChangeLeaseEndsDoesNotCount) {
  const auto guard = open_file(2, kUserId);
  open_file(3, kUserId, 1);
  coherence_.handle_notification(1);
  ++server.recall_count;
  scheduler.advance_time(10s);
  EXPECT_EQ(*grant_lock(guard, kUserId), std::nullopt);
}

TEST_F(CacheCoherenceTest, OpenInASecondGroupRenewsTheChangeLeases) {
  ++server.recall_count;
  const auto guard = open_file(2, kUserId);
  EXPECT_EQ(server.list_count, 0);
  open_file(3, kUserId, 1);
  scheduler.advance_time(5ms);
  EXPECT_EQ(*grant_lock(guard, kUserId), 0);
}

TEST_F(CacheCoherenceTest, PastTheLeaseDeadlineOnlyTheUsersOfThatGroupWait) {
  const auto guard = open_file(2, kBystanderId);
  open_file(3, kUserId, 1);
  server.is_reachable = false;
  server.is_past_lease_deadline = true;
  coherence_.handle_event({.type = client::EventType::kLeaseExpired, .file = {.group_index = 1}});
  const Outcome user_outcome = grant_lock(guard, kUserId);
  const Outcome bystander_outcome = grant_lock(guard, kBystanderId);
  scheduler.advance_time();
  EXPECT_EQ(*bystander_outcome, 0);
  scheduler.advance_time(10s);
  EXPECT_EQ(*user_outcome, std::nullopt);
  server.is_reachable = true;
}

TEST_F(CacheCoherenceTest, SizeInAnUnreachableGroupExceedsEveryOffsetUntilThatGroupAnswers) {
  const auto guard = open_file(2, kBystanderId);
  const auto ledger = open_file(3, kUserId, /*group_index=*/1);
  const uint64_t size = kernel.sizes[ledger->node_id];
  server.is_reachable = false;
  server.is_past_lease_deadline = true;
  coherence_.handle_event({.type = client::EventType::kLeaseExpired, .file = {.group_index = 1}});
  const Outcome outcome = grant_lock(guard, kBystanderId);
  scheduler.advance_time();
  EXPECT_EQ(*outcome, 0);
  EXPECT_GT(kernel.sizes[ledger->node_id], uint64_t{1} << 44);
  server.is_reachable = true;
  finish_work();
  EXPECT_EQ(kernel.sizes[ledger->node_id], size);
}

TEST_F(CacheCoherenceTest, GrantWaitsForTheSizeAndPagesOfAnotherFile) {
  const auto guard = open_file(2, kUserId);
  const auto ledger = open_file(3, kUserId);
  read_page(*ledger);
  server.change_file(*ledger, 4096);
  const Outcome outcome = grant_lock(guard, kUserId);
  EXPECT_EQ(*outcome, std::nullopt);
  scheduler.advance_time(5ms);
  EXPECT_EQ(*outcome, 0);
  EXPECT_EQ(kernel.sizes[3], 4096);
  EXPECT_FALSE(kernel.page_versions.contains(3));
}

TEST_F(CacheCoherenceTest, BlockedFileDelaysOnlyItsUsers) {
  const auto slow = open_file(2, kUserId);
  const auto other = open_file(3, kBystanderId);
  read_page(*slow);
  scheduler.blocked_queue_ids.insert(slow->node_id);
  server.change_file(*slow, 0);
  const Outcome user = grant_lock(other, kUserId);
  const Outcome bystander = grant_lock(other, kBystanderId);
  scheduler.advance_time(20ms);
  EXPECT_EQ(*bystander, 0);
  scheduler.advance_time(90s);
  EXPECT_EQ(*user, std::nullopt);
  finish_work();
  EXPECT_EQ(*user, 0);
}

TEST_F(CacheCoherenceTest, GrantDropsAnotherProcessesPagesAroundABlockedRead) {
  const auto mapped = open_file(2, kUserId);
  const auto guard = open_file(3, kBystanderId);
  read_page(*mapped);
  PendingPageReads& reads = mapped->mapped_file->pending_reads;
  std::stop_source abandoned;
  std::ignore = reads.add_read({0, 4096}, abandoned.get_token());
  abandoned.request_stop();
  const uint64_t read_id = reads.add_read({8192, 4096}, {});
  scheduler.blocked_queue_ids = {mapped->node_id, get_bypass_queue_id(mapped->node_id, read_id)};
  server.change_file(*mapped, 0);
  const Outcome outcome = grant_lock(guard, kBystanderId);
  scheduler.advance_time(5s);
  EXPECT_EQ(*outcome, std::nullopt);
  scheduler.blocked_queue_ids = {mapped->node_id};
  scheduler.advance_time();
  EXPECT_EQ(*outcome, 0);
  EXPECT_EQ(kernel.invalidated_ranges,
            (std::vector<std::pair<off_t, off_t>>{{0, 8192}, {12288, 0}}));
  EXPECT_TRUE(reads.remove_read(read_id));
}

TEST_F(CacheCoherenceTest, GrantWaitsForTheSizeOfAnotherProcessesFile) {
  const auto journal = open_file(2, kUserId);
  const auto guard = open_file(3, kBystanderId);
  scheduler.blocked_queue_ids = {journal->node_id};
  server.change_file(*journal, 100);
  const Outcome outcome = grant_lock(guard, kBystanderId);
  scheduler.advance_time(90s);
  EXPECT_EQ(*outcome, std::nullopt);
  finish_work();
  EXPECT_EQ(*outcome, 0);
  EXPECT_EQ(kernel.sizes[2], 100);
}

TEST_F(CacheCoherenceTest, OnlyALaterFinishedTruncationSupersedesAStaleSize) {
  const auto journal = open_file(2, kUserId);
  const auto guard = open_file(3, kBystanderId);
  scheduler.blocked_queue_ids = {journal->node_id};
  coherence_.begin_attribute_change(*journal, /*is_truncation=*/true);
  server.change_file(*journal, 100);
  const Outcome outcome = grant_lock(guard, kBystanderId);
  scheduler.advance_time(2s);
  coherence_.record_truncation(*journal);
  coherence_.begin_attribute_change(*journal, /*is_truncation=*/true);  // This one fails.
  coherence_.begin_attribute_change(*journal, /*is_truncation=*/true);
  coherence_.record_truncation(*journal);
  scheduler.advance_time(2s);
  EXPECT_EQ(*outcome, std::nullopt);
  coherence_.begin_attribute_change(*journal, /*is_truncation=*/false);
  scheduler.advance_time();
  EXPECT_EQ(*outcome, 0);
}

TEST_F(CacheCoherenceTest, GrantDoesNotWaitForASizeOfAnotherGroupThatIsDown) {
  const auto journal = open_file(2, kUserId, /*group_index=*/1);
  const auto guard = open_file(3, kBystanderId);
  scheduler.advance_time(1s);
  scheduler.blocked_queue_ids = {journal->node_id};
  coherence_.start_refresh(*journal);
  server.is_reachable = false;
  const Outcome outcome = grant_lock(guard, kBystanderId);
  scheduler.advance_time(5s);
  EXPECT_EQ(*outcome, 0);
}

TEST_F(CacheCoherenceTest, ManyChangedFilesNeedFewTasksAtOnceAndAtMostOneScan) {
  constexpr NodeId kLastNodeId = 7000;
  const auto guard = open_file(2, kUserId);
  for (NodeId node_id = 3; node_id <= kLastNodeId; ++node_id) {
    server.change_file(*open_file(node_id, kUserId), 100);
    scheduler.blocked_queue_ids.insert(node_id);
  }
  const Outcome outcome = grant_lock(guard, kUserId);
  scheduler.advance_time(1500ms);
  EXPECT_LT(scheduler.get_task_count(), 100);
  finish_work();
  EXPECT_EQ(*outcome, 0);
  EXPECT_EQ(kernel.sizes[kLastNodeId], 100);
  EXPECT_LE(processes.scan_count, 1);
}

TEST_F(CacheCoherenceTest, BlockedProcessDelaysNoOtherProcess) {
  const auto slow = open_file(2, kUserId);
  read_page(*slow);
  scheduler.blocked_queue_ids = {slow->node_id, get_process_queue_id(kUserId)};
  server.change_file(*slow, 0);
  std::ignore = grant_lock(slow, kUserId);
  for (pid_t process_id = kBystanderId; process_id < kBystanderId + 64; ++process_id) {
    const Outcome outcome = grant_lock(open_file(process_id, process_id), process_id);
    scheduler.advance_time(20ms);
    EXPECT_EQ(*outcome, 0) << "process_id=" << process_id;
  }
}

TEST_F(CacheCoherenceTest, GrantFailsIfTheKernelCannotGetTheSize) {
  const auto ledger = open_file(2, kUserId);
  kernel.is_detached = true;
  server.change_file(*ledger, 1);
  const Outcome outcome = grant_lock(ledger, kUserId);
  scheduler.advance_time(5ms);
  EXPECT_EQ(*outcome, EIO);
}

TEST_F(CacheCoherenceTest, WriterIsAcknowledgedOnlyAfterThePagesAreGone) {
  const auto ledger = open_file(2, kUserId);
  read_page(*ledger);
  scheduler.blocked_queue_ids.insert(ledger->node_id);
  server.has_waiting_writer = true;
  server.change_file(*ledger, 0);
  coherence_.handle_notification(0);
  scheduler.advance_time(900ms);
  EXPECT_EQ(server.acknowledged_serial, 0);
  finish_work();
  EXPECT_EQ(server.acknowledged_serial, 1);
  EXPECT_TRUE(kernel.page_versions.empty());
}

TEST_F(CacheCoherenceTest, SilentServerLosesItsPagesBeforeAWriterStopsWaiting) {
  read_page(*open_file(2, kUserId));
  scheduler.advance_time(10s);
  EXPECT_TRUE(kernel.page_versions.contains(2));
  server.is_reachable = false;
  scheduler.advance_time(800ms);
  EXPECT_TRUE(kernel.page_versions.empty());
}

/// Random writes, page reads, grants and blocked files. At the end of each grant, every file of the
/// locker has a size and pages that are no older than the grant's start.
class RandomCoherenceTest : public CacheCoherenceTest, public testing::WithParamInterface<int> {};

TEST_P(RandomCoherenceTest, EveryGrantSeesTheEarlierWrites) {
  constexpr size_t kFileCount = 6;
  std::mt19937 random(GetParam());
  std::vector<std::shared_ptr<Inode>> files;
  for (NodeId node_id = 2; files.size() < kFileCount; ++node_id) {
    files.push_back(open_file(node_id, static_cast<pid_t>(kUserId + node_id % 2)));
  }
  size_t pending_grant_count = 0;
  const auto start_grant = [&](const std::shared_ptr<Inode>& file, pid_t locker_id) {
    ++pending_grant_count;
    const auto check_files = [&, locker_id, sizes = server.sizes,
                              versions = server.versions](int result) mutable {
      --pending_grant_count;
      EXPECT_EQ(result, 0);
      for (const ino_t node_id : processes.open_files[locker_id]) {
        EXPECT_GE(kernel.sizes[node_id], sizes[node_id]);
        if (!kernel.page_versions.contains(node_id)) continue;
        EXPECT_GE(kernel.page_versions[node_id], versions[node_id]);
      }
    };
    coherence_.revalidate_files({file, locker_id, locker_id}, check_files);
  };
  for (int step = 0; step < 3000; ++step) {
    const std::shared_ptr<Inode>& file = files[random() % kFileCount];
    switch (random() % 6) {
      case 0:
        server.change_file(*file, server.sizes[file->node_id] + random() % 2);
        break;
      case 1:
        if (file->node_id > 3) read_page(*file);
        break;
      case 2:
        start_grant(file, static_cast<pid_t>(kUserId + random() % 2));
        break;
      case 3:
        if (scheduler.blocked_queue_ids.erase(file->node_id) == 0 && random() % 4 == 0) {
          scheduler.blocked_queue_ids.insert(file->node_id);
        }
        break;
      default:
        scheduler.advance_time(std::chrono::microseconds{1 << random() % 20});
    }
  }
  finish_work();
  EXPECT_EQ(pending_grant_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCoherenceTest, testing::Range(0, 8));

}  // namespace
}  // namespace rangefs::posix::test
