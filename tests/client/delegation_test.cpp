#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

class DelegationTest : public ClientFixture {
 protected:
  DelegationTest()
      : ClientFixture({.extra_arguments = {"--min-delegation-holdoff-ms", "50",
                                           "--max-delegation-holdoff-ms", "50"}}) {}

  void lock_until_delegated() {
    ASSERT_TRUE(wait_until([&] {
      const Grantor grantor = get_value(file_.lock({get_record(500)}));
      get_value(file_.unlock(get_record(500)));
      return grantor == Grantor::kLocal;
    }));
  }

  Client& holder_ = connect_client();
  File file_ = open_file(holder_);
};

TEST_F(DelegationTest, HandsOverEveryOwnersLocks) {
  // More locks than one compound can carry.
  constexpr uint64_t kLockCount = 5000;
  for (uint64_t index = 0; index < kLockCount; ++index) {
    get_value(file_.lock({get_record(2 * index), LockType::kExclusive, {1 + index % 7}}));
  }
  const File other = open_and_recall();
  EXPECT_FALSE(file_.is_delegated());
  for (uint64_t index = 0; index < 2 * kLockCount; index += 37) {
    EXPECT_EQ(other.lock(make_try_lock(get_record(index))).has_value(), index % 2 == 1);
  }
  get_value(file_.unlock(get_record(0), {1}));
  EXPECT_TRUE(other.lock(make_try_lock(get_record(0))));
  EXPECT_EQ(holder_.get_statistics().transferred_lock_count, kLockCount);
}

TEST_F(DelegationTest, HandsOverInOneCompoundIfTheLocksDoNotFitTheReply) {
  for (uint64_t index = 0; index < 1000; ++index) get_value(file_.lock({get_record(2 * index)}));
  open_and_recall();
  ASSERT_TRUE(wait_until([&] { return holder_.get_statistics().handoff_count == 1; }));
  EXPECT_EQ(holder_.get_statistics().lock_message_count, 1);
}

TEST_F(DelegationTest, ReleasesServerLocksThatWereUnlockedLocally) {
  get_value(file_.lock({get_record(0)}));
  get_value(file_.lock({get_record(2)}));
  get_value(open_and_recall().close());
  lock_until_delegated();
  get_value(file_.unlock(get_record(0)));
  const File other = open_undelegated();
  EXPECT_TRUE(other.lock(make_try_lock(get_record(0))));
  EXPECT_FALSE(other.lock(make_try_lock(get_record(2))));
}

TEST_F(DelegationTest, KeepsExclusionWhileThreadsLockThroughHandoffs) {
  std::atomic<int> holder_count = 0;
  std::atomic<int> overlap_count = 0;
  const auto hold_lock = [&](const File& file, uint64_t owner) {
    get_value(file.lock({get_record(0), LockType::kExclusive, {owner}}));
    if (++holder_count > 1) ++overlap_count;
    std::this_thread::yield();
    --holder_count;
    get_value(file.unlock(get_record(0), {owner}));
  };
  std::vector<std::jthread> threads;
  for (uint64_t owner = 1; owner <= 3; ++owner) {
    threads.emplace_back([&, owner](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) hold_lock(file_, owner);
    });
  }
  Client& visitor = connect_client({.use_delegations = false});
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(wait_until([&] { return file_.is_delegated(); }));
    const File other = open_file(visitor);
    for (int count = 0; count < 50; ++count) hold_lock(other, 1);
  }
  threads.clear();
  EXPECT_EQ(overlap_count, 0);
  EXPECT_EQ(holder_.get_statistics().handoff_count, 4);
}

TEST_F(DelegationTest, CachesOnlyUntilTheRecall) {
  get_value(write_text(file_, 0, "first"));
  EXPECT_EQ(read_text(file_, 0, 5), "first");
  EXPECT_EQ(read_text(file_, 1, 3), "irs");
  EXPECT_EQ(holder_.get_statistics().cached_read_count, 2);
  EXPECT_EQ(get_value(file_.get_attributes()).size, 5);

  get_value(write_text(file_, 4, "stage", Stability::kUnstable));
  EXPECT_EQ(read_text(file_, 0, 5), "firss");
  EXPECT_EQ(get_value(file_.get_attributes()).size, 9);
  get_value(file_.set_size(2));
  EXPECT_EQ(read_text(file_, 0, 5), "fi");
  EXPECT_EQ(get_value(file_.get_attributes()).link_count, 1);
  get_value(holder_.create_link(file_.get_node().handle,
                                get_value(holder_.resolve_path("/")).handle, "alias"));
  EXPECT_EQ(get_value(file_.get_attributes()).link_count, 2);

  const File other = open_undelegated();
  get_value(write_text(other, 0, "second"));
  get_value(other.close());
  EXPECT_EQ(read_text(file_, 0, 2), "se");
  lock_until_delegated();
  EXPECT_EQ(read_text(file_, 0, 2), "se");
  EXPECT_EQ(get_value(file_.get_attributes()).size, 6);
}

TEST_F(DelegationTest, ServesRecallsOfManyFilesWhileIdle) {
  constexpr size_t kFileCount = 300;
  std::vector<File> files;
  for (size_t index = 0; index < kFileCount; ++index) {
    get_value(files.emplace_back(open_file(holder_, std::to_string(index))).lock({get_record(0)}));
  }
  Client& other = connect_client();
  std::vector<PendingResult<File>> opens(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    other.open_async(std::to_string(index), {.first_lock = make_try_lock(get_record(index % 2))},
                     opens[index].make_callback());
  }
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(opens[index].wait_for_result().has_value(), index % 2 == 1);
  }
}

}  // namespace
}  // namespace rangefs::client
