#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "storage/random_workload.h"
#include "support/files.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DataDirectoryTest : public testing::Test {
 protected:
  IoResult<std::unique_ptr<LogStore>> open_store() {
    auto disk = open_data_directory(path_);
    RANGEFS_RETURN_IF_ERROR(disk);
    return LogStore::open(*disk, {.log_bytes = 4 << 20, .write_buffer_bytes = 1 << 20});
  }

  /// Inverts the first byte of the first occurrence of `pattern`.
  static void corrupt_file(const fs::path& path, std::string_view pattern) {
    std::fstream file{path, std::ios::in | std::ios::out | std::ios::binary};
    const std::string contents{std::istreambuf_iterator<char>{file}, {}};
    const size_t offset = contents.find(pattern);
    ASSERT_NE(offset, std::string::npos);
    file.seekp(offset).put(static_cast<char>(~pattern[0]));
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path("store");
};

TEST_F(DataDirectoryTest, KeepsRandomMutationsAcrossRestarts) {
  RandomWorkload workload{1};
  auto store = unwrap(open_store());
  for (int round = 0; round < 4; ++round) {
    for (int count = 0; count < 3000; ++count) workload.mutate(*store);
    if (round % 2 == 0) unwrap(store->write_checkpoint());
    const std::string expected = describe_store(*store);
    store.reset();
    store = unwrap(open_store());
    ASSERT_EQ(describe_store(*store), expected);
  }
}

TEST_F(DataDirectoryTest, HoldsNoStoreAfterAKillDuringItsCreation) {
  fs::create_directory(path_);
  for (const char* name : {"metadata", "log", "log.mark", "log.mark.copy"}) {
    write_text_file(path_ / name, "");
    const auto disk = open_data_directory(path_, {.may_create = false, .is_read_only = true});
    ASSERT_FALSE(disk) << name;
    EXPECT_EQ(disk.error().kind, IoErrorKind::kInvalid) << name;
  }
  EXPECT_TRUE(open_store());
}

TEST_F(DataDirectoryTest, ServesConcurrentWritersAcrossCheckpoints) {
  constexpr int kThreadCount = 4;
  constexpr int kFileCount = 50;
  constexpr int kRoundCount = 8;
  const auto make_record = [](int file_index, int round) {
    return std::string(4096, static_cast<char>('A' + (file_index + round) % 50));
  };
  auto store = unwrap(open_store());
  store->put_row({1}, ClientRow{.owner = "client"});
  std::vector<std::vector<FileId>> file_ids(kThreadCount);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      auto& own_ids = file_ids[thread_index];
      for (int index = 0; index < kFileCount; ++index) {
        own_ids.push_back(create_file(*store, fmt::format("{}-{}", thread_index, index)));
      }
      for (int round = 0; round < kRoundCount; ++round) {
        for (int index = 0; index < kFileCount; ++index) {
          if (round > 0) {
            EXPECT_TRUE(read_all(*store, own_ids[index]) == make_record(index, round - 1));
          }
          if (round % 2 == 0) store->update_metadata(own_ids[index], {.size = 0}).value();
          store->put_row({1, own_ids[index]}, ClientFileRow{});
          write_blocking(*store, own_ids[index], 0, make_record(index, round));
        }
        wait_until_durable(*store);
      }
    });
  }
  threads.clear();
  EXPECT_GT(store->get_statistics().checkpoint_count, 0);
  store.reset();
  store = unwrap(open_store());
  for (const auto& own_ids : file_ids) {
    for (int index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(read_all(*store, own_ids[index]) == make_record(index, kRoundCount - 1));
    }
  }
}

TEST_F(DataDirectoryTest, ServesAReplayThatExceedsTheWriteBufferAndWrapsAroundTheLog) {
  StoreOptions options{.has_threads = false, .log_bytes = 4 << 20};
  auto store = unwrap(LogStore::open(path_, options));
  const FileId file_id = create_file(*store, "ledger");
  std::string expected;
  for (char fill = 'a'; fill < 'y'; ++fill) {
    const std::string data(200'001, fill);
    store->write_file(file_id, expected.size(), data).value();
    expected += data;
    while (store->run_task(StoreTask::kWriteLog)) store->run_task(StoreTask::kSyncLog);
    if (fill == 'k') unwrap(store->write_checkpoint());
  }
  store.reset();
  options.write_buffer_bytes = 256 << 10;
  store = unwrap(LogStore::open(path_, options));
  ASSERT_TRUE(store->write_file(file_id, expected.size(), "record"));
  expected += "record";
  std::string contents(expected.size(), '?');
  unwrap(store->read_file_blocking(file_id, 0, contents));
  EXPECT_TRUE(contents == expected);
  unwrap(store->write_checkpoint());
  store.reset();
  unwrap(unwrap(LogStore::open(path_, options))->read_file_blocking(file_id, 0, contents));
  EXPECT_TRUE(contents == expected);
}

TEST_F(DataDirectoryTest, IsPrivate) {
  fs::create_directory(path_);
  fs::permissions(path_, fs::perms::all);
  unwrap(open_store());
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_all);
}

TEST_F(DataDirectoryTest, RefusesASecondStore) {
  auto store = unwrap(open_store());
  const auto second = open_store();
  ASSERT_EQ(get_error_kind(second), IoErrorKind::kLocked);
  EXPECT_THAT(second.error().message, HasSubstr(path_.native() + " is in use"));
  store.reset();
  EXPECT_TRUE(open_store());
}

TEST_F(DataDirectoryTest, LeavesADirectoryWithOtherFilesUntouched) {
  fs::create_directory(path_);
  fs::permissions(path_, fs::perms::all);
  std::ofstream{path_ / "ledger.dat"} << "records";
  const auto store = open_store();
  ASSERT_EQ(get_error_kind(store), IoErrorKind::kInvalid);
  EXPECT_THAT(store.error().message, HasSubstr("ledger.dat"));
  EXPECT_EQ(std::distance(fs::directory_iterator{path_}, {}), 1);
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::all);
}

TEST_F(DataDirectoryTest, ReportsCorruptionOfTheLastMutationBeforeACleanStop) {
  {
    const auto store = unwrap(open_store());
    store->write_file(create_file(*store, "ledger"), 0, "closing balance").value();
  }
  corrupt_file(path_ / "log", "closing balance");
  const auto store = open_store();
  ASSERT_EQ(get_error_kind(store), IoErrorKind::kCorrupt);
  EXPECT_THAT(store.error().message, HasSubstr("the log is corrupt at byte"));
}

TEST_F(DataDirectoryTest, ReportsACorruptMetadataRow) {
  {
    const auto store = unwrap(open_store());
    create_file(*store, "general-ledger");
    unwrap(store->write_checkpoint());
  }
  corrupt_file(path_ / "metadata", "general-ledger");
  const auto store = open_store();
  ASSERT_EQ(get_error_kind(store), IoErrorKind::kCorrupt);
  EXPECT_THAT(store.error().message, HasSubstr("wrong checksum"));
}

TEST_F(DataDirectoryTest, RefusesOrIgnoresAnyDamageToTheMetadataFile) {
  {
    const auto store = unwrap(open_store());
    for (const char* name : {"first", "second"}) {
      store->write_file(create_file(*store, name), 0, "record").value();
      unwrap(store->write_checkpoint());
    }
  }
  const std::string expected = describe_store(*unwrap(open_store()));
  const std::string original = read_text_file(path_ / "metadata");
  std::vector<std::string> variants;
  for (size_t offset = 0; offset < original.size(); offset += offset % 4096 < 24 ? 1 : 509) {
    variants.push_back(original.substr(0, offset));
    variants.push_back(original);
    variants.back()[offset] ^= 1 << offset % 8;
  }
  size_t refused_count = 0;
  for (const std::string& variant : variants) {
    write_text_file(path_ / "metadata", variant);
    const auto store = LogStore::open(path_, {.role = StoreRole::kStandby, .has_threads = false});
    if (store) {
      unwrap((*store)->scrub_data([](uint64_t) {}));
      ASSERT_EQ(describe_store(**store), expected);
    } else {
      ASSERT_EQ(store.error().kind, IoErrorKind::kCorrupt);
      ASSERT_THAT(store.error().message, HasSubstr("metadata"));
      ++refused_count;
    }
  }
  EXPECT_GT(refused_count, variants.size() / 2);
}

TEST_F(DataDirectoryTest, StoresAByteAtTheLargestOffsetInAFewBlocks) {
  auto store = unwrap(open_store());
  const FileId file_id = create_file(*store, "ledger");
  for (uint64_t index = 0; index < 40; ++index) {
    write_blocking(*store, file_id, Store::kMaxFileSize - 1 - index * kBlockSize, "x");
  }
  EXPECT_EQ(get_error(store->write_file(file_id, Store::kMaxFileSize, "x")),
            StoreError::kFileTooLarge);
  unwrap(store->write_checkpoint());
  store.reset();
  store = unwrap(open_store());
  EXPECT_EQ(read_range(*store, file_id, Store::kMaxFileSize - 2, 5), std::string("\0x", 2));
  // No limit of the file system on the size of a file applies.
  EXPECT_LT(fs::file_size(path_ / "blocks/0"), 100 * kBlockSize);
}

TEST_F(DataDirectoryTest, RefusesAStoreWithAMissingPart) {
  for (const char* name : {"log", "metadata", "blocks"}) {
    SCOPED_TRACE(name);
    fs::remove_all(path_);
    {
      const auto store = unwrap(open_store());
      store->write_file(create_file(*store, "ledger"), 0, "record").value();
      unwrap(store->write_checkpoint());
    }
    fs::remove_all(path_ / name);
    const auto store = open_store();
    ASSERT_FALSE(store);
    EXPECT_THAT(store.error().message, HasSubstr(name));
  }
}

TEST_F(DataDirectoryTest, GivesNoWrongAnswerWithOneFileLostAndAnotherDamaged) {
  FileId file_id = 0;
  {
    const auto store = unwrap(open_store());
    file_id = create_file(*store, "general-ledger");
    store->write_file(file_id, 0, "opening balance").value();
    unwrap(store->write_checkpoint());
    store->write_file(file_id, kBlockSize, "closing balance").value();
  }
  const fs::path original_path = directory_.get_path("original");
  fs::rename(path_, original_path);
  const std::map<std::string, std::string> patterns = {{"log", "closing balance"},
                                                       {"log.mark", "RFK"},
                                                       {"metadata", "general-ledger"},
                                                       {"blocks/0", "opening balance"}};
  for (const fs::path& lost_path : fs::recursive_directory_iterator{original_path}) {
    for (const auto& [damaged_name, pattern] : patterns) {
      for (const bool is_emptied : {false, true}) {
        SCOPED_TRACE(fmt::format("lost={} damaged={} is_emptied={}", lost_path.native(),
                                 damaged_name, is_emptied));
        fs::remove_all(path_);
        fs::copy(original_path, path_, fs::copy_options::recursive);
        is_emptied ? fs::resize_file(path_ / damaged_name, 0)
                   : corrupt_file(path_ / damaged_name, pattern);
        fs::remove_all(path_ / lost_path.lexically_relative(original_path));
        const auto store = open_store();
        if (!store) continue;
        ASSERT_EQ((*store)->get_metadata(file_id).value_or(FileMetadata{}).size, kBlockSize + 15);
        EXPECT_EQ(read_range(**store, file_id, kBlockSize, 15), "closing balance");
        std::string data(15, '?');
        EXPECT_TRUE(!(*store)->read_file_blocking(file_id, 0, data) || data == "opening balance");
      }
    }
  }
}

}  // namespace
}  // namespace rangefs
