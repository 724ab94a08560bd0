#include <fcntl.h>
#include <sys/stat.h>

#include "backup/backup_file.h"
#include "backup/frame_parity.h"
#include "backup/transfer_fixture.h"
#include "rangefs/client.h"
#include "storage/random_workload.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class BackupTest : public TransferTest {
 protected:
  static client::File create_ledger(client::Client& client, std::string_view path, size_t size) {
    auto file = client.open(path, {.creation = client::Creation::kCreateNew}).value();
    const std::vector<std::byte> data(size);
    EXPECT_TRUE(file.write(0, data));
    return file;
  }

  const fs::path backup_ = directory_.get_path("ledgers.backup");
  const fs::path restored_ = directory_.get_path("restored");
};

TEST_F(BackupTest, ARestoredStoreHasTheSameFilesButNoClientsAndNewChangeAttributes) {
  std::string expected;
  LogPosition later_position = 0;
  {
    const auto store = open_store();
    RandomWorkload workload{3};
    for (int count = 0; count < 2000; ++count) workload.mutate(*store);
    for (const auto& [key, client] : store->list_rows<ClientRow>()) {
      store->erase_row<ClientRow>(key);
    }
    expected = describe_store(*store);
    store->put_row({1}, ClientRow{.owner = "client"});
    store->put_row({1, 2}, ClientFileRow{});
  }
  const std::string pipeline = R"("$0" backup - --data-dir "$1" | "$0" restore - --data-dir "$2")";
  const auto result = run_command({"sh", "-c", pipeline, get_program_path(), data_, restored_});
  ASSERT_EQ(result.exit_code, 0) << result.output;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    later_position = open_store()->get_last_position();
  }
  run_rangefs(0, {"check", "--data-dir", restored_});
  const auto restored = unwrap(LogStore::open(restored_));
  EXPECT_EQ(describe_store(*restored), expected);
  EXPECT_GT(restored->get_last_position(), later_position);
}

// A writer stores n in the first file and then in the last one, with a large file between them in
// the backup. At any one instant the two differ by at most 1.
TEST_F(BackupTest, AnOnlineBackupHoldsOneInstantOfAChangingStore) {
  ServerProcess server{{.log_size_mib = 128}};
  const auto client = client::Client::connect({.addresses = {server.get_address()}}).value();
  const client::File first = create_ledger(*client, "first", 8);
  create_ledger(*client, "large", 24 << 20);
  const client::File last = create_ledger(*client, "last", 8);
  ASSERT_EQ(mkfifo(backup_.c_str(), 0600), 0);
  ChildProcess backup{
      {get_program_path(), "backup", backup_, "--data-dir", server.get_data_directory()}};

  // The backup advances only as this loop reads it, so writes certainly fall within it.
  const UniqueFd pipe{open(backup_.c_str(), O_RDONLY)};
  std::string contents;
  std::string buffer(1 << 16, '\0');
  uint64_t counter = 0;
  for (ssize_t count = 0; (count = read(pipe.get(), buffer.data(), buffer.size())) > 0;) {
    contents.append(buffer, 0, count);
    if (contents.size() >> 18 <= counter) continue;
    ++counter;
    for (const client::File& file : {first, last}) {
      ASSERT_TRUE(file.write(0, std::as_bytes(std::span{&counter, 1})));
    }
  }
  ASSERT_EQ(backup.wait_for_exit(), 0) << backup.get_output();
  fs::remove(backup_);
  write_text_file(backup_, contents);
  run_rangefs(0, {"restore", backup_, "--data-dir", restored_});
  run_rangefs(0, {"export", output_, "--data-dir", restored_});
  const auto read_counter = [&](const char* name) {
    uint64_t value = 0;
    read_text_file(output_ / name).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  };
  // The instant precedes the first byte of the backup.
  EXPECT_GT(counter, 10);
  EXPECT_EQ(read_counter("first"), 0);
  EXPECT_EQ(read_counter("last"), 0);
  EXPECT_EQ(fs::file_size(output_ / "large"), 24 << 20);
}

TEST_F(BackupTest, AStalledBackupDoesNotDelayShutdownAndFails) {
  ServerProcess server;
  const auto client = client::Client::connect({.addresses = {server.get_address()}}).value();
  ASSERT_TRUE(create_ledger(*client, "large", 8 << 20).close());
  client->shut_down();
  ASSERT_EQ(mkfifo(backup_.c_str(), 0600), 0);
  ChildProcess backup{
      {get_program_path(), "backup", backup_, "--data-dir", server.get_data_directory()}};
  const UniqueFd pipe{open(backup_.c_str(), O_RDONLY)};
  std::string buffer(1 << 16, '\0');
  ASSERT_GT(read(pipe.get(), buffer.data(), 1), 0);
  EXPECT_EQ(server.terminate(), 0);
  while (read(pipe.get(), buffer.data(), buffer.size()) > 0) {
  }
  EXPECT_EQ(backup.wait_for_exit(), 1) << backup.get_output();
}

TEST_F(BackupTest, ABackupWithDamagedRowsOrNoEndGivesNoUsableStore) {
  {
    const auto store = open_store();
    const FileId file_id = create_file(*store, "ledger");
    for (uint64_t index = 0; index < 48; ++index) {
      write_blocking(*store, file_id, index << 16, std::string(1 << 16, 'l'));
    }
  }
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  run_rangefs(0, {"check", "--backup", backup_});
  const std::string contents = read_text_file(backup_);
  std::string damaged_contents = contents;
  damaged_contents[contents.find("ledger")] ^= 1;
  damaged_contents[contents.rfind("ledger")] ^= 1;
  const std::pair<std::string, const char*> test_cases[] = {
      {damaged_contents, "is damaged"},
      {contents.substr(0, contents.size() - 1), "is incomplete"},
      {"\x1f\x8b gzip", "is not a rangefs backup"},
  };
  for (const auto& [bad_contents, expected_message] : test_cases) {
    write_text_file(backup_, bad_contents);
    EXPECT_THAT(run_rangefs(1, {"check", "--backup", backup_}), HasSubstr(expected_message));
    EXPECT_THAT(run_rangefs(1, {"restore", backup_, "--data-dir", restored_}),
                HasSubstr(expected_message));
    EXPECT_EQ(get_error_kind(LogStore::open(restored_)), IoErrorKind::kIncompleteSnapshot);
  }
  write_text_file(backup_, contents);
  run_rangefs(0, {"restore", backup_, "--data-dir", restored_});
  run_rangefs(0, {"check", "--data-dir", restored_});
}

TEST_F(BackupTest, DamageWithinOneSectorLosesNothing) {
  const FileId file_id = create_file(*open_store(), "ledger");
  write_blocking(*open_store(), file_id, 0, "a record");
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  // Returns the rows, the data, and whether no damage was seen.
  const auto read_backup = [](std::string bytes) {
    std::string rows;
    std::string data;
    BackupFile file = unwrap(
        BackupFile::open({fmemopen(bytes.data(), bytes.size(), "r"), std::fclose}, "backup"));
    EXPECT_TRUE(file.visit_rows([&](const MetadataKey& key, std::string_view value) {
      rows += encode_value(BackupRow{key, value});
      return IoResult<>{};
    }));
    EXPECT_TRUE(file.visit_ranges(nullptr, [&](const BackupRange& range) {
      data += range.is_lost ? "lost" : range.data;
      return IoResult<>{};
    }));
    return std::tuple{rows, data, file.get_data_status().has_value()};
  };
  const std::string contents = read_text_file(backup_);
  const std::string expected_rows = std::get<0>(read_backup(contents));
  const auto check_damage = [&](size_t offset, size_t size) {
    std::string damaged_contents = contents;
    for (char& byte : std::span{damaged_contents}.subspan(offset, size)) byte ^= 1;
    ASSERT_EQ(read_backup(damaged_contents), std::tuple(expected_rows, "a record", false))
        << "offset=" << offset << " size=" << size;
  };
  for (size_t offset = 0; offset < contents.size() && !HasFailure(); ++offset) {
    check_damage(offset, 1);
  }
  for (size_t offset = 0; offset < contents.size() && !HasFailure(); offset += 13) {
    check_damage(offset, std::min(kMaxRepairableSize, contents.size() - offset));
  }
  write_text_file(backup_, std::string(512, 't') + contents);
  EXPECT_EQ(get_error_kind(BackupFile::open(backup_)), IoErrorKind::kInvalid);
}

TEST_F(BackupTest, OverwritesNeitherAStoreNorAFileThatIsNoBackup) {
  create_file(*open_store(), "old");
  write_text_file(backup_, "a ledger");
  EXPECT_THAT(run_rangefs(1, {"backup", backup_, "--data-dir", data_}),
              HasSubstr("is not a rangefs backup"));
  EXPECT_EQ(read_text_file(backup_), "a ledger");
  fs::remove(backup_);
  for (int count = 0; count < 2; ++count) run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  EXPECT_EQ(fs::status(backup_).permissions(), fs::perms::owner_read | fs::perms::owner_write);

  create_file(*open_store(), "new");
  EXPECT_THAT(run_rangefs(1, {"restore", backup_, "--data-dir", data_}),
              HasSubstr("already holds a store"));
  EXPECT_TRUE(open_store()->lookup_name(kRootFileId, "new"));
  EXPECT_THAT(run_rangefs(1, {"backup", "/dev/full", "--data-dir", data_}),
              HasSubstr("No space left"));
}

TEST_F(BackupTest, WritesThroughASymbolicLinkAndNeverReplacesIt) {
  create_file(*open_store(), "ledger");
  const fs::path link = directory_.get_path("latest");
  fs::create_symlink(backup_, link);
  EXPECT_THAT(run_rangefs(1, {"backup", link, "--data-dir", data_}), HasSubstr("No such file"));
  write_text_file(backup_, "");
  run_rangefs(0, {"backup", link, "--data-dir", data_});
  EXPECT_TRUE(fs::is_symlink(link));
  run_rangefs(0, {"check", "--backup", backup_});
}

// As when a nightly job runs after the server has started on an empty disk.
TEST_F(BackupTest, NeverReplacesTheBackupOfAnotherStore) {
  create_file(*open_store(), "ledger");
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  const std::string expected = read_text_file(backup_);
  fs::remove_all(data_);
  open_store();
  EXPECT_THAT(run_rangefs(1, {"backup", backup_, "--data-dir", data_}),
              HasSubstr("is a backup of another store"));
  EXPECT_TRUE(read_text_file(backup_) == expected);
}

TEST_F(BackupTest, AFailedWritebackKeepsTheEarlierBackup) {
  const FileId file_id = create_file(*open_store(), "ledger");
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  const std::string expected = read_text_file(backup_);
  {
    const auto store = open_store();
    for (uint64_t index = 0; index < 160; ++index) {
      write_blocking(*store, file_id, index << 16, std::string(1 << 16, 'l'));
    }
  }
  const std::string trigger = directory_.get_path("trigger");
  write_text_file(trigger, "");
  ChildProcess backup{{get_program_path(), "backup", backup_, "--data-dir", data_},
                      {"LD_PRELOAD=" + get_program_path("libsync_fault.so"),
                       "ASAN_OPTIONS=verify_asan_link_order=0", "SYNC_FAULT_CALL=sync_file_range",
                       "SYNC_FAULT_TRIGGER=" + trigger}};
  EXPECT_EQ(backup.wait_for_exit(), 1);
  EXPECT_THAT(backup.get_output(), HasSubstr("Input/output error"));
  EXPECT_TRUE(read_text_file(backup_) == expected);
}

TEST_F(BackupTest, ACommandThatLeavesOutAVolumeFailsUnlessToldToSkipIt) {
  ServerProcess server;
  ASSERT_EQ(server.terminate(), 0);
  {
    const auto store = unwrap(LogStore::open(server.get_data_directory()));
    const FileId parent_id = create_file(*store, "clients", FileType::kDirectory);
    store->create_file(parent_id, "east", {.type = FileType::kDirectory, .volume_id = 0x80000001})
        .value();
    store->create_named_snapshot("close").value();
  }
  const auto expect_omission = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--data-dir", server.get_data_directory()});
    EXPECT_THAT(run_rangefs(1, arguments), HasSubstr("/east is a volume of another group"));
    fs::remove_all(output_);
    arguments.emplace_back("--skip-volumes");
    run_rangefs(0, arguments);
  };
  expect_omission({"export", output_});
  expect_omission({"backup", backup_});
  server.start();
  expect_omission({"backup", backup_});
  expect_omission({"restore", backup_, "--path", "/clients", "--to", "/first"});
  expect_omission({"restore", "--snapshot", "close", "--path", "/clients", "--to", "/second"});
  EXPECT_THAT(run_rangefs(1, {"restore", backup_, "--path", "/clients/east", "--to", "/third",
                              "--data-dir", server.get_data_directory()}),
              HasSubstr("restore it there"));
}

TEST_F(BackupTest, RefusesAnOutputThatIsClosedOrAlsoStandardError) {
  open_store();
  for (const std::string redirection : {">&-", R"(>"$2" 2>&1)"}) {
    const auto result = run_command({"sh", "-c", R"("$0" backup - --data-dir "$1" )" + redirection,
                                     get_program_path(), data_, backup_});
    EXPECT_EQ(result.exit_code, 1) << redirection;
  }
}

TEST_F(BackupTest, ADamagedDataFrameLosesOnlyItsOwnRanges) {
  constexpr int kFileCount = 20;
  constexpr size_t kFileSize = 200'000;
  const auto make_contents = [](int index) {
    return std::string(kFileSize, static_cast<char>('A' + index));
  };
  {
    const auto store = open_store();
    for (int index = 0; index < kFileCount; ++index) {
      write_blocking(*store, create_file(*store, std::to_string(index)), 0, make_contents(index));
    }
  }
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  const std::string contents = read_text_file(backup_);
  // The second data frame has files 6 to 11. A range's header has the size of 28 bytes.
  const size_t data_offset = contents.find(make_contents(6));
  const size_t prefix_copy_offset = data_offset - 28 - FramePrefix::kEncodedSize;
  const struct {
    std::vector<size_t> offsets;
    bool is_repairable;
  } test_cases[] = {
      {{data_offset + 500'000, data_offset + 500'000 + kMaxRepairableSize - 1}, true},
      {{data_offset + 100, data_offset + 100 + kParitySize + 1}, false},
      {{prefix_copy_offset}, true},
      {{prefix_copy_offset, prefix_copy_offset - kPrefixGapSize - 1}, false},
  };
  for (const auto& [offsets, is_repairable] : test_cases) {
    SCOPED_TRACE(offsets.front());
    std::string damaged_contents = contents;
    for (const size_t offset : offsets) damaged_contents[offset] ^= 1;
    write_text_file(backup_, damaged_contents);
    fs::remove_all(restored_);
    EXPECT_THAT(run_rangefs(1, {"check", "--backup", backup_}), HasSubstr("is damaged"));
    const std::string output =
        run_rangefs(is_repairable ? 0 : 1, {"restore", backup_, "--data-dir", restored_});
    const auto store = unwrap(LogStore::open(restored_));
    for (int index = 0; index < kFileCount; ++index) {
      const bool is_lost = !is_repairable && index >= 6 && index < 12;
      const std::string name = std::to_string(index);
      std::string data(kFileSize, '?');
      const auto read =
          store->read_file_blocking(store->lookup_name(kRootFileId, name).value(), 0, data);
      EXPECT_TRUE(is_lost ? !read : read && data == make_contents(index)) << name;
      EXPECT_EQ(output.find("cannot read /" + name + ":") != std::string::npos, is_lost) << name;
    }
  }
}

TEST_F(BackupTest, RemovesThePartialFileOfAKilledBackupButNoOtherFile) {
  open_store();
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  const std::string contents = read_text_file(backup_);
  const std::string prefix = backup_.native() + ".partial-";
  write_text_file(prefix + "killed", contents.substr(0, contents.size() - 1));
  write_text_file(prefix + "intact", contents);
  write_text_file(prefix + "ledger", "not a backup");
  run_rangefs(0, {"backup", backup_, "--data-dir", data_});
  EXPECT_FALSE(fs::exists(prefix + "killed"));
  EXPECT_TRUE(fs::exists(prefix + "intact"));
  EXPECT_TRUE(fs::exists(prefix + "ledger"));
}

}  // namespace
}  // namespace rangefs
