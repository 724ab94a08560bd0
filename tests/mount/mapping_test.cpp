// Shared memory mappings through real mounts.

#include "mount/support/mapping.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mount.h>

#include <csignal>
#include <future>

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

using MappingSupportTest = MountFixture;

/// Returns 0 or the errno of a shared mapping of a new file at `path`.
int try_map_shared(const std::string& path, int flags = O_RDWR) {
  write_text_file(path, "....");
  try {
    EXPECT_EQ(Mapping(path, 4, flags).load_text(0), "....");
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  }
}

TEST_F(MappingSupportTest, SharedMappingsNeedTheOption) {
  const MountProcess& mount = start_mount();
  for (const char* name : {"ledger", "ledger-shm"}) {
    for (const int flags : {O_RDWR, O_RDONLY}) {
      EXPECT_EQ(try_map_shared(mount.get_path(name), flags), ENODEV) << name;
    }
  }
}

TEST_F(MappingSupportTest, SharedMappingsNeedAKernelWithoutTemporaryPages) {
  EXPECT_EQ(try_map_shared(start_mapping_mount().get_path()), has_kernel("6.16") ? 0 : ENODEV);
}

class MappingTest : public MountFixture {
 protected:
  void SetUp() override {
    if (!has_kernel("6.16")) GTEST_SKIP() << "this test needs Linux 6.16";
    MountFixture::SetUp();
    if (IsSkipped()) return;
    start_server(server_options_);
    first_ = &start_mapping_mount();
    second_ = &start_mapping_mount();
    write_text_file(first_->get_path(), "............");
  }

  /// Maps the file in its agent, which stores `text` at `offset`. Returns the mapping's address.
  static int64_t map_and_store(const AgentFile& file, int64_t offset, const std::string& text) {
    Agent& agent = file.agent;
    const int64_t address = agent.make_call(
        SYS_mmap, {0, kRecordSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.descriptor, 0});
    std::array<int, 2> pipe_ends{};
    EXPECT_EQ(agent.make_call(SYS_pipe2, {&pipe_ends, 0}), 0);
    EXPECT_EQ(agent.make_call(SYS_write, {pipe_ends[1], text, text.size()}), text.size());
    EXPECT_EQ(agent.make_call(SYS_read, {pipe_ends[0], address + offset, text.size()}),
              text.size());
    return address;
  }

  ServerProcessOptions server_options_;
  MountProcess* first_ = nullptr;
  MountProcess* second_ = nullptr;
};

TEST_F(MappingTest, WriteBackKeepsTheOtherRecordsOfAPage) {
  Mapping first(first_->get_path(), 12);
  Mapping second(second_->get_path(), 12);
  first.set_lock(F_WRLCK, 0);
  first.store_text(0, "AAAA");
  second.set_lock(F_WRLCK, 4);
  second.store_text(4, "BBBB");
  ASSERT_EQ(pwrite(second.get_descriptor(), "CCCC", 4, 8), 4);
  second.set_lock(F_UNLCK, 4);
  first.set_lock(F_UNLCK, 0);
  const AgentFile reader = open_file(start_mount().get_path(), O_RDONLY);
  EXPECT_EQ(reader.agent.read_text(reader.descriptor), "AAAABBBBCCCC");
}

TEST_F(MappingTest, NextHolderSeesStoresAfterEveryKindOfRelease) {
  Mapping writer(first_->get_path(), 12);
  const Mapping reader(second_->get_path(), 12, O_RDONLY);
  ASSERT_EQ(reader.load_text(0), "....");
  const auto load_under_lock = [&] {
    reader.set_lock(F_RDLCK, 0);
    std::string text = reader.load_text(0);
    reader.set_lock(F_UNLCK, 0);
    return text;
  };
  for (const auto& [text, type] : {std::pair{"down", F_RDLCK}, {"free", F_UNLCK}}) {
    writer.set_lock(F_WRLCK, 0);
    writer.store_text(0, text);
    writer.set_lock(static_cast<short>(type), 0);
    EXPECT_EQ(load_under_lock(), text);
  }
  ASSERT_EQ(flock(writer.get_descriptor(), LOCK_EX), 0);
  writer.store_text(0, "flck");
  ASSERT_EQ(flock(writer.get_descriptor(), LOCK_UN), 0);
  EXPECT_EQ(load_under_lock(), "flck");

  ASSERT_EQ(lockf(writer.get_descriptor(), F_LOCK, 0), 0);
  writer.store_text(0, "shut");
  close(dup(writer.get_descriptor()));  // Releases the process's lock.
  EXPECT_EQ(load_under_lock(), "shut");
}

TEST_F(MappingTest, CountersInOnePageLoseNoIncrement) {
  constexpr int kIncrementCount = 300;
  write_text_file(first_->get_path(), "000000000000");
  const auto increment_counters = [](const std::string& path, size_t first_index) {
    Mapping mapping(path, 12);
    for (size_t index = first_index; index < first_index + kIncrementCount; ++index) {
      const auto offset = static_cast<off_t>(index % 3 * 4);
      mapping.set_lock(F_WRLCK, offset);
      mapping.store_text(offset, fmt::format("{:04}", std::stoi(mapping.load_text(offset)) + 1));
      mapping.set_lock(F_UNLCK, offset);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < 4; ++index) {
      threads.emplace_back(increment_counters, (index % 2 == 0 ? first_ : second_)->get_path(),
                           index);
    }
  }
  EXPECT_EQ(read_text_file(first_->get_path()), "040004000400");
}

// The other thread's write-back cleans pages between the unlock request and its invalidation.
TEST_F(MappingTest, UnlockWaitsForAWriteBackThatAnotherThreadStarted) {
  constexpr size_t kPageSize = 4096;
  constexpr size_t kSize = 64 * kPageSize;
  std::filesystem::resize_file(first_->get_path(), kSize);
  Mapping writer(first_->get_path(), kSize);
  const Mapping reader(second_->get_path(), kSize, O_RDONLY);
  const std::jthread flusher([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      sync_file_range(writer.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
      std::this_thread::sleep_for(std::chrono::microseconds{500});
    }
  });
  for (int round = 0; round < 100; ++round) {
    const std::string text = fmt::format("{:04}", round);
    writer.set_lock(F_WRLCK, 0, kSize);
    for (size_t offset = 0; offset < kSize; offset += kPageSize) writer.store_text(offset, text);
    writer.set_lock(F_UNLCK, 0, kSize);
    reader.set_lock(F_RDLCK, 0, kSize);
    for (size_t offset = 0; offset < kSize; offset += kPageSize) {
      ASSERT_EQ(reader.load_text(offset), text) << "offset=" << offset;
    }
    reader.set_lock(F_UNLCK, 0, kSize);
  }
}

TEST_F(MappingTest, StoresIntoMoreThanTheCopiedPages) {
  constexpr size_t kSize = 80 << 20;
  constexpr size_t kStride = 64 << 10;
  std::filesystem::resize_file(first_->get_path(), kSize);
  {
    Mapping mapping(first_->get_path(), kSize);
    for (size_t offset = 0; offset < kSize; offset += kStride) mapping.store_text(offset, "data");
    EXPECT_EQ(fsync(mapping.get_descriptor()), 0);
  }
  const Mapping reader(second_->get_path(), kSize, O_RDONLY);
  for (size_t offset = 0; offset < kSize; offset += kStride) {
    ASSERT_EQ(reader.load_text(offset), "data") << "offset=" << offset;
  }
}

TEST_F(MappingTest, LockInOneFileGuardsAMappingOfAnother) {
  write_text_file(first_->get_path("index"), "....");
  const Mapping first_index(first_->get_path("index"), 4);
  const Mapping second_index(second_->get_path("index"), 4);
  Mapping writer(first_->get_path(), 2 * kRecordSize);
  const Mapping reader(second_->get_path(), 2 * kRecordSize, O_RDONLY);
  ASSERT_EQ(reader.load_text(0), "....");
  first_index.set_lock(F_WRLCK, 0);
  writer.store_text(0, "AAAA");
  ASSERT_EQ(pwrite(writer.get_descriptor(), "BBBB", 4, kRecordSize), 4);
  first_index.set_lock(F_UNLCK, 0);
  second_index.set_lock(F_WRLCK, 0);
  EXPECT_EQ(reader.load_text(0), "AAAA");
  EXPECT_EQ(reader.load_text(kRecordSize), "BBBB");
}

TEST_F(MappingTest, CloseOfALockedFileWritesBackOthersButDoesNotBlockAnExec) {
  const UniqueFd index(open(first_->get_path("index").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  Mapping mapping(first_->get_path(), 12);
  ASSERT_EQ(lockf(index.get(), F_LOCK, 0), 0);
  ASSERT_EQ(mapping.load_text(0), "....");
  EXPECT_EQ(run_command({"true"}).exit_code, 0);
  mapping.store_text(0, "AAAA");
  ASSERT_EQ(close(dup(index.get())), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

TEST_F(MappingTest, EndOfAParentsLockWritesBackTheMappingOfItsChild) {
  for (const std::string ending : {"free", "shut", "kill"}) {
    const AgentFile guard = open_file(first_->get_path("index"));
    const AgentFile data = open_file(fork_agent(guard.agent), first_->get_path());
    ASSERT_EQ(guard.wait_for_lock(0), 0);
    map_and_store(data, 0, ending);
    if (ending == "kill") {
      guard.agent.get_process().send_signal(SIGKILL);
    } else {
      ASSERT_EQ(
          ending == "free" ? guard.unlock_record(0) : guard.agent.close_file(guard.descriptor), 0);
    }
    const AgentFile successor = open_file(second_->get_path("index"));
    ASSERT_EQ(successor.wait_for_lock(0), 0);
    EXPECT_EQ(read_text_file(second_->get_path()), ending + "........");
    ASSERT_EQ(successor.unlock_record(0), 0);
  }
}

// The kernel sends no FLUSH when munmap ends the last use of a description.
TEST_F(MappingTest, LockThatEndsWithAMappingWritesBackOthers) {
  const AgentFile guard = open_file(first_->get_path("index"));
  ASSERT_EQ(guard.agent.make_call(SYS_flock, {guard.descriptor, LOCK_EX}), 0);
  const int64_t address =
      guard.agent.make_call(SYS_mmap, {0, 1, PROT_READ, MAP_PRIVATE, guard.descriptor, 0});
  ASSERT_EQ(guard.agent.close_file(guard.descriptor), 0);
  map_and_store(open_file(first_->get_path()), 0, "AAAA");
  ASSERT_EQ(guard.agent.make_call(SYS_munmap, {address, 1}), 0);
  ASSERT_EQ(open_file(second_->get_path("index")).wait_for_lock(0), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

TEST_F(MappingTest, CloseReleasesAFlockAtOnceBesideAMapping) {
  map_and_store(open_file(first_->get_path()), 0, "AAAA");
  const AgentFile next = open_file(first_->get_path("index"));
  Agent& agent = next.agent;
  for (int round = 0; round < 50; ++round) {
    const int descriptor = agent.open_file(first_->get_path("index"));
    ASSERT_EQ(agent.make_call(SYS_flock, {descriptor, LOCK_EX | LOCK_NB}), 0);
    ASSERT_EQ(agent.close_file(descriptor), 0);
    ASSERT_EQ(next.try_lock(0), 0);
    ASSERT_EQ(next.unlock_record(0), 0);
  }
}

TEST_F(MappingTest, StoredZerosPastAFormerEndAreWritten) {
  const std::string zeros(4, '\0');
  Mapping mapping(first_->get_path(), kRecordSize);
  const AgentFile other = open_file(second_->get_path());
  std::string contents = "............";
  for (const std::string extension : {"remote", "local", "fallocate", "ftruncate"}) {
    SCOPED_TRACE(extension);
    const auto offset = static_cast<off_t>(contents.size());
    mapping.store_text(0, "....");
    ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
    if (extension == "remote") {
      ASSERT_EQ(other.agent.write_text(other.descriptor, offset, "AAAA"), 4);
      mapping.set_lock(F_WRLCK, offset);
    } else if (extension == "local") {
      ASSERT_EQ(pwrite(mapping.get_descriptor(), "AAAA", 4, offset), 4);
    } else {
      ASSERT_EQ(extension == "fallocate" ? fallocate(mapping.get_descriptor(), 0, offset, 4)
                                         : ftruncate(mapping.get_descriptor(), offset + 4),
                0);
      mapping.store_text(offset, "AAAA");
      ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
    }
    ASSERT_EQ(mapping.load_text(offset), "AAAA");
    mapping.store_text(offset, zeros);
    ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
    ASSERT_EQ(other.agent.read_text(other.descriptor), contents += zeros);
  }
}

TEST_F(MappingTest, ReadIntoAMappingSurvivesTheDropOfItsPage) {
  write_text_file(second_->get_path("source"), "--AAAABBBB");
  const AgentFile source = open_file(first_->get_path("source"), O_RDONLY);
  const int64_t address = map_and_store(open_file(source.agent, first_->get_path()), 0, "....");
  const Mapping other(first_->get_path(), 12);
  ASSERT_EQ(source.agent.make_call(SYS_lseek, {source.descriptor, 2, SEEK_SET}), 2);
  std::array<int64_t, 4> buffers{address + 8, 4, address, 4};
  server_->pause();
  source.agent.start_call(SYS_readv, {source.descriptor, &buffers, 2});
  EXPECT_TRUE(source.agent.is_call_pending());
  // A new mapping drops the file's pages.
  auto drop = std::async(std::launch::async, [&] {
    return munmap(mmap(nullptr, 12, PROT_READ, MAP_SHARED, other.get_descriptor(), 0), 12);
  });
  drop.wait_for(std::chrono::seconds{2});
  server_->resume();
  EXPECT_EQ(drop.get(), 0);
  ASSERT_EQ(source.agent.finish_call(), 8);
  ASSERT_EQ(fsync(other.get_descriptor()), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "BBBB....AAAA");
}

TEST_F(MappingTest, StableWriteWaitsForAMappingAndThenForTheDisk) {
  const Mapping mapping(first_->get_path(), 12, O_RDONLY);
  const auto [writer, descriptor] = open_file(second_->get_path(), O_RDWR | O_DSYNC);
  for (int value = 1000; value < 1300; ++value) {
    ASSERT_EQ(writer.write_text(descriptor, 0, std::to_string(value)), 4);
    ASSERT_EQ(mapping.load_text(0), std::to_string(value));
  }
}

TEST_F(MappingTest, UnlocksThatWaitForTheServerOccupyNoThread) {
  constexpr int kThreadCount = 1100;
  Mapping mapping(first_->get_path(), 12);
  mapping.store_text(0, "AAAA");
  server_->pause();
  std::atomic<int> started_count = 0;
  std::atomic<int> finished_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&] {
      ++started_count;
      mapping.set_lock(F_UNLCK, 0);
      ++finished_count;
    });
  }
  EXPECT_TRUE(wait_until([&] { return started_count == kThreadCount; }));
  std::this_thread::sleep_for(std::chrono::milliseconds{300});
  EXPECT_LT(first_->get_thread_count(), 16);
  server_->resume();
  if (!wait_until([&] { return finished_count == kThreadCount; })) {
    ADD_FAILURE() << "finished_count=" << finished_count;
    umount2(first_->get_mountpoint().c_str(), MNT_FORCE);
  }
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

/// The server's data directory is on a small file system.
class FullDiskTest : public MappingTest {
 protected:
  void SetUp() override {
    const std::string default_directory = std::filesystem::temp_directory_path();
    if (!has_kernel("6.16") || mount("tmpfs", disk_.get_path().c_str(), "tmpfs", 0, "size=160m")) {
      GTEST_SKIP() << "this test needs Linux 6.16 and root";
    }
    setenv("TMPDIR", disk_.get_path().c_str(), 1);
    start_server({.log_size_mib = 16});
    setenv("TMPDIR", default_directory.c_str(), 1);
    first_ = &start_mapping_mount();
    second_ = &start_mapping_mount();
    write_text_file(first_->get_path(), "............");
    probe_.reset(open(first_->get_path("probe").c_str(), O_WRONLY | O_CREAT | O_DSYNC, 0644));
  }
  void TearDown() override {
    probe_.reset();
    MappingTest::TearDown();
    server_.reset();
    umount2(disk_.get_path().c_str(), MNT_DETACH);
  }

  void fill_disk() {
    const uint64_t size = std::filesystem::space(disk_.get_path()).available - (1 << 20);
    write_text_file(disk_.get_path("filler"), std::string(size, 'x'));
    ASSERT_TRUE(wait_until([&] { return pwrite(probe_.get(), "x", 1, 0) < 0; }));
    ASSERT_EQ(errno, ENOSPC);
  }
  void free_space() {
    std::filesystem::remove(disk_.get_path("filler"));
    ASSERT_TRUE(wait_until([&] { return pwrite(probe_.get(), "x", 1, 0) == 1; }));
  }

  TemporaryDirectory disk_;
  UniqueFd probe_;
};

TEST_F(FullDiskTest, RepeatedStoreIsWrittenAfterAFailedWriteBack) {
  Mapping mapping(first_->get_path(), 12);
  mapping.set_lock(F_WRLCK, 0);
  fill_disk();
  mapping.store_text(0, "AAAA");
  ASSERT_EQ(fsync(mapping.get_descriptor()), -1);
  free_space();
  mapping.store_text(0, "AAAA");
  EXPECT_EQ(fsync(mapping.get_descriptor()), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

TEST_F(FullDiskTest, UnlockFailsAndKeepsTheLockUntilTheStoresAreWritten) {
  Mapping mapping(first_->get_path(), 12);
  const AgentFile other = open_file(second_->get_path());
  mapping.set_lock(F_WRLCK, 0, 12);
  fill_disk();
  mapping.store_text(0, "AAAAAAAAAAAA");
  for (const short type : {F_UNLCK, F_RDLCK}) {
    EXPECT_EQ(mapping.try_set_lock(type, 0, 12), ENOSPC);
    EXPECT_EQ(other.try_lock(0, F_RDLCK), -EAGAIN);
  }
  EXPECT_EQ(mapping.load_text(0), "AAAA");
  free_space();
  ASSERT_EQ(pwrite(mapping.get_descriptor(), "BBBB", 4, 4), 4);
  ASSERT_EQ(ftruncate(mapping.get_descriptor(), 10), 0);
  mapping.set_lock(F_UNLCK, 0, 12);
  ASSERT_EQ(other.try_lock(0), 0);
  EXPECT_EQ(other.agent.read_text(other.descriptor), "AAAABBBBAA");
}

TEST_F(FullDiskTest, StoresThatACloseAbandonsNeverReplaceALaterWrite) {
  Mapping mapping(first_->get_path(), 12);
  ASSERT_EQ(lockf(mapping.get_descriptor(), F_LOCK, 0), 0);
  fill_disk();
  mapping.store_text(0, "AAAA");
  ASSERT_EQ(fsync(mapping.get_descriptor()), -1);
  EXPECT_EQ(close(dup(mapping.get_descriptor())), -1);
  free_space();
  const AgentFile other = open_file(second_->get_path());
  ASSERT_EQ(other.try_lock(0), 0);
  ASSERT_EQ(other.agent.write_text(other.descriptor, 0, "BBBB"), 4);
  ASSERT_EQ(other.unlock_record(0), 0);
  mapping.set_lock(F_WRLCK, 0);
  EXPECT_EQ(mapping.load_text(0), "BBBB");
  mapping.set_lock(F_UNLCK, 0);
  EXPECT_EQ(other.agent.read_text(other.descriptor), "BBBB........");
}

TEST_F(FullDiskTest, CloseWithoutAnExclusiveLockDiscardsNoStore) {
  Mapping mapping(first_->get_path(), 12);
  mapping.set_lock(F_WRLCK, 0);
  const AgentFile reader = open_file(first_->get_path());
  ASSERT_EQ(reader.try_lock(1), 0);
  ASSERT_EQ(reader.try_lock(1, F_RDLCK), 0);
  fill_disk();
  mapping.store_text(0, "AAAA");
  EXPECT_EQ(reader.agent.close_file(reader.descriptor), -ENOSPC);
  free_space();
  mapping.set_lock(F_UNLCK, 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

TEST_F(FullDiskTest, UnlockOfALockFileReportsStoresThatAnotherProcessDiscarded) {
  const AgentFile guard = open_file(first_->get_path("index"));
  const AgentFile data = open_file(guard.agent, first_->get_path());
  const AgentFile other = open_file(first_->get_path("index"));
  ASSERT_EQ(guard.try_lock(0), 0);
  ASSERT_EQ(other.try_lock(1), 0);
  fill_disk();
  map_and_store(data, 0, "AAAA");
  ASSERT_EQ(guard.unlock_record(0), -ENOSPC);
  other.agent.get_process().send_signal(SIGKILL);
  other.agent.get_process().wait_for_exit();
  free_space();
  EXPECT_EQ(guard.unlock_record(0), -EIO);
  EXPECT_EQ(guard.unlock_record(0), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "............");
}

TEST_F(FullDiskTest, UnlockSendsTheRefusedStoresOfAProcessThatHasExited) {
  const AgentFile guard = open_file(first_->get_path("index"));
  open_file(first_->get_path());  // Keeps the refused stores.
  const AgentFile data = open_file(first_->get_path());
  ASSERT_EQ(guard.try_lock(0), 0);
  fill_disk();
  map_and_store(data, 0, "AAAA");
  data.agent.get_process().send_signal(SIGKILL);
  data.agent.get_process().wait_for_exit();
  EXPECT_EQ(guard.unlock_record(0), -ENOSPC);
  free_space();
  EXPECT_EQ(guard.unlock_record(0), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

class MappingRevocationTest : public MappingTest {
 protected:
  MappingRevocationTest() { server_options_.lease_seconds = 2; }
};

TEST_F(MappingRevocationTest, RevokedHolderCannotStoreThroughALaterOpen) {
  const AgentFile revoked = open_file(first_->get_path());
  const int64_t address = revoked.agent.make_call(
      SYS_mmap, {0, 12, PROT_READ | PROT_WRITE, MAP_SHARED, revoked.descriptor, 0});
  ASSERT_EQ(revoked.wait_for_lock(0), 0);
  Agent& successor = start_agent();
  first_->get_process().pause();
  ASSERT_EQ(open_file(successor, second_->get_path()).wait_for_lock(0), 0);
  first_->get_process().resume();
  ASSERT_TRUE(
      wait_until([&] { return revoked.agent.make_call(SYS_fsync, {revoked.descriptor}) != 0; }));
  EXPECT_EQ(revoked.agent.open_file(first_->get_path()), -EIO);
  // This ends the mount's fence, but not the mapping.
  EXPECT_EQ(revoked.agent.close_file(revoked.descriptor), -EIO);

  Mapping later(first_->get_path(), 12);
  const Mapping reader(first_->get_path(), 12, O_RDONLY);
  ASSERT_EQ(reader.load_text(0), "....");  // The revoked mapping must not get that page.
  ASSERT_EQ(revoked.agent.make_call(SYS_getrandom, {address, 12, 0}), -EFAULT);
  later.store_text(0, "AAAA");
  EXPECT_EQ(fsync(later.get_descriptor()), 0);
  EXPECT_EQ(read_text_file(second_->get_path()), "AAAA........");
}

class MappingWaitTest : public MappingTest {
 protected:
  MappingWaitTest() { server_options_.lease_seconds = 3; }
};

TEST_F(MappingWaitTest, ALockAndItsWriteBackShareOneLease) {
  MountProcess& third = start_mount();
  ASSERT_EQ(open_file(second_->get_path("data")).try_lock(1), 0);
  write_text_file(second_->get_path("data"), "....");
  ASSERT_EQ(open_file(third.get_path("index")).try_lock(1), 0);
  Mapping data(first_->get_path("data"), 4);
  const UniqueFd index(open(first_->get_path("index").c_str(), O_RDWR | O_CLOEXEC));
  const auto renew_and_pause = [](MountProcess& mount, const std::string& directory_name) {
    std::filesystem::create_directory(mount.get_path(directory_name));
    mount.get_process().pause();
  };
  data.store_text(0, "AAAA");
  renew_and_pause(*second_, "second");
  auto error_number =
      std::async(std::launch::async, [&] { return flock(index.get(), LOCK_SH) == 0 ? 0 : errno; });
  // The lease of the index's holder then ends long after the call has waited for a lease.
  std::this_thread::sleep_for(std::chrono::seconds{1});
  renew_and_pause(third, "third");
  EXPECT_EQ(error_number.get(), EIO);
  for (MountProcess* mount : {second_, &third}) mount->get_process().resume();
}

class MappingSignalTest : public MappingTest, public testing::WithParamInterface<int> {};

TEST_P(MappingSignalTest, EndsAWriteBackThatWaitsForTheServer) {
  Mapping mapping(first_->get_path(), 12);
  mapping.set_lock(F_WRLCK, 0);
  mapping.store_text(0, "AAAA");
  server_->kill();
  auto unlock =
      std::async(std::launch::async, [&] { return flock(mapping.get_descriptor(), LOCK_UN); });
  ASSERT_EQ(unlock.wait_for(std::chrono::milliseconds{300}), std::future_status::timeout);
  first_->get_process().send_signal(GetParam());
  if (unlock.wait_for(kTestTimeout) != std::future_status::ready) {
    ADD_FAILURE() << "flock is still blocked";
    umount2(first_->get_mountpoint().c_str(), MNT_FORCE);
  }
  EXPECT_EQ(first_->get_process().wait_for_exit(), GetParam() == SIGKILL ? 128 + SIGKILL : 0);
  EXPECT_EQ(unlock.get(), -1);
  server_->start();
}

INSTANTIATE_TEST_SUITE_P(Signals, MappingSignalTest, testing::Values(SIGTERM, SIGKILL));

TEST_F(MappingTest, NameOfAWalIndexAloneChangesNoLock) {
  write_text_file(first_->get_path("ledger-shm"), "....");
  for (MountProcess* mount : {first_, second_}) {
    const Mapping holder(first_->get_path("ledger-shm"), 4);
    const Mapping other(mount->get_path("ledger-shm"), 4);
    holder.set_lock(F_WRLCK, 120, 8);
    EXPECT_EQ(other.try_set_lock(F_WRLCK, 0, 4096), EAGAIN);
    holder.set_lock(F_UNLCK, 120, 8);
    EXPECT_EQ(other.try_set_lock(F_WRLCK, 0, 4096), 0);
    other.set_lock(F_UNLCK, 0, 4096);
  }
}

}  // namespace
}  // namespace rangefs
