#include "backup/backup_format.h"
#include "backup/frame_parity.h"
#include "backup/transfer_fixture.h"
#include "storage/random_workload.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class IncrementalBackupTest : public TransferTest {
 protected:
  /// Writes backup `name`, based on backup `base_name` unless that is empty, and returns the
  /// output.
  std::string back_up(const std::string& name, const std::string& base_name = "") {
    std::vector<std::string> arguments = {"backup", get_path(name), "--data-dir", data_};
    if (!base_name.empty()) arguments.insert(arguments.end(), {"--base", get_path(base_name)});
    return run_rangefs(0, arguments);
  }

  std::string restore_and_describe(const std::vector<std::string>& names) {
    const fs::path restored = get_path("restored");
    fs::remove_all(restored);
    std::vector<std::string> arguments = {"restore", "--data-dir", restored};
    for (const std::string& name : names) arguments.push_back(get_path(name));
    run_rangefs(0, arguments);
    return describe_store(*unwrap(LogStore::open(restored)));
  }

  static std::string describe_without_clients(LogStore& store) {
    for (const auto& [key, client] : store.list_rows<ClientRow>()) {
      store.erase_row<ClientRow>(key);
    }
    return describe_store(store);
  }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return directory_.get_path(name);
  }
};

TEST_F(IncrementalBackupTest, EachLinkOfAChainRestoresItsOwnInstant) {
  RandomWorkload workload{5};
  std::vector<std::string> names;
  for (int index = 0; index < 4; ++index) {
    std::string expected;
    {
      const auto store = open_store();
      for (int count = 0; count < (index == 0 ? 1500 : 150); ++count) workload.mutate(*store);
      expected = describe_without_clients(*store);
    }
    EXPECT_THAT(back_up(std::to_string(index), names.empty() ? "" : names.back()),
                testing::Not(HasSubstr("full backup")));
    names.push_back(std::to_string(index));
    EXPECT_EQ(restore_and_describe(names), expected) << "after backup " << index;
  }
}

TEST_F(IncrementalBackupTest, HoldsOnlyChangedBlocksAndKeepsTruncatedDataOut) {
  FileId ledger_id = 0;
  FileId shortened_id = 0;
  {
    const auto store = open_store();
    ledger_id = create_file(*store, "ledger");
    shortened_id = create_file(*store, "shortened");
    for (uint64_t index = 0; index < 128; ++index) {
      write_blocking(*store, ledger_id, index << 16, std::string(1 << 16, 'l'));
    }
    write_blocking(*store, shortened_id, 0, std::string(50'000, 's'));
  }
  back_up("sunday");
  {
    const auto store = open_store();
    write_blocking(*store, ledger_id, 1 << 20, "monday");
    ASSERT_TRUE(store->deallocate_range(ledger_id, {2 << 20, 1 << 20}));
    ASSERT_TRUE(store->update_metadata(shortened_id, {.size = 5000}));
  }
  back_up("monday", "sunday");
  std::string expected;
  {
    const auto store = open_store();
    ASSERT_TRUE(store->update_metadata(shortened_id, {.size = 60'000}));
    expected = describe_store(*store);
  }
  back_up("tuesday", "monday");
  back_up("since_sunday", "sunday");
  for (const char* name : {"monday", "tuesday", "since_sunday"}) {
    // The parity, and the copies of four prefixes, do not depend on the changes.
    EXPECT_LT(fs::file_size(get_path(name)), (20 << 10) + kParitySize + 4 * kPrefixGapSize) << name;
  }
  EXPECT_EQ(restore_and_describe({"monday", "tuesday", "sunday"}), expected);
  EXPECT_EQ(restore_and_describe({"sunday", "since_sunday"}), expected);

  for (const auto& command : {std::vector<std::string>{"restore", "--data-dir", output_},
                              std::vector<std::string>{"check", "--backup"}}) {
    std::vector<std::string> arguments = command;
    arguments.insert(arguments.end(), {get_path("tuesday"), get_path("sunday")});
    EXPECT_THAT(run_rangefs(1, arguments), HasSubstr("tuesday is incremental"));
  }
  EXPECT_THAT(run_rangefs(1, {"backup", get_path("sunday"), "--base", get_path("sunday"),
                              "--data-dir", data_}),
              HasSubstr("cannot replace its own base"));
}

TEST_F(IncrementalBackupTest, ABaseFromAnotherHistoryGivesAFullBackup) {
  const FileId file_id = create_file(*open_store(), "ledger");
  back_up("sunday");
  write_blocking(*open_store(), file_id, 0, "undone by the restore");
  back_up("monday", "sunday");
  fs::remove_all(data_);
  run_rangefs(0, {"restore", get_path("sunday"), "--data-dir", data_});
  ASSERT_TRUE(open_store()->update_metadata(file_id, {.size = 100}));
  EXPECT_THAT(back_up("tuesday", "monday"), HasSubstr("this is a full backup"));
  const std::string expected = describe_store(*open_store());
  EXPECT_THAT(
      run_rangefs(1, {"restore", "--data-dir", output_, get_path("monday"), get_path("tuesday")}),
      HasSubstr("monday may be newer than"));
  EXPECT_EQ(restore_and_describe({"sunday", "tuesday"}), expected);

  fs::remove_all(data_);
  open_store();
  EXPECT_THAT(run_rangefs(1, {"backup", get_path("other"), "--base", get_path("sunday"),
                              "--data-dir", data_}),
              HasSubstr("a backup of another store"));
}

// As after the rollback of a virtual machine: both histories continue with the same epoch.
TEST_F(IncrementalBackupTest, ABaseFromBeforeTheRollbackOfTheDirectoryGivesAFullBackup) {
  const FileId file_id = create_file(*open_store(), "ledger");
  fs::copy(data_, get_path("copy"), fs::copy_options::recursive);
  const uint64_t lost_change = write_blocking(*open_store(), file_id, 0, "undone by the rollback");
  back_up("monday");
  fs::remove_all(data_);
  fs::rename(get_path("copy"), data_);
  std::string expected;
  {
    const auto store = open_store();
    for (const uint64_t offset : {10'000, 20'000}) write_blocking(*store, file_id, offset, "new");
    EXPECT_THAT(store->list_changed_ranges(file_id, lost_change, 10).value(),
                testing::ElementsAre(DataExtent{0, 20'003}));
    expected = describe_store(*store);
  }
  EXPECT_THAT(back_up("tuesday", "monday"), HasSubstr("this is a full backup"));
  EXPECT_EQ(restore_and_describe({"tuesday"}), expected);
}

TEST_F(IncrementalBackupTest, RefusesToChooseBetweenTheHistoriesBeforeAndAfterARollback) {
  open_store()->create_named_snapshot("close").value();
  fs::copy(data_, get_path("copy"), fs::copy_options::recursive);
  create_file(*open_store(), "ledger");
  back_up("monday");
  run_rangefs(0, {"backup", get_path("close"), "--snapshot", "close", "--data-dir", data_});
  EXPECT_THAT(restore_and_describe({"close", "monday"}), HasSubstr("ledger"));
  fs::remove_all(data_);
  fs::rename(get_path("copy"), data_);
  create_file(*open_store(), "journal");
  back_up("tuesday");
  EXPECT_THAT(
      run_rangefs(1, {"restore", "--data-dir", output_, get_path("monday"), get_path("tuesday")}),
      HasSubstr("does not continue it"));
}

TEST_F(IncrementalBackupTest, RefusesTwoHistoriesAlsoIfTheClockWasRolledBack) {
  open_store();
  fs::copy(data_, get_path("copy"), fs::copy_options::recursive);
  for (const char* name : {"a", "b", "c"}) create_file(*open_store(), name);
  back_up("monday");
  fs::remove_all(data_);
  fs::rename(get_path("copy"), data_);
  unwrap(LogStore::open(data_, {.wall_clock = [] { return Timestamp{1}; }}))
      ->create_named_snapshot("close")
      .value();
  run_rangefs(0, {"backup", get_path("tuesday"), "--snapshot", "close", "--data-dir", data_});
  EXPECT_THAT(
      run_rangefs(1, {"restore", "--data-dir", output_, get_path("monday"), get_path("tuesday")}),
      HasSubstr("tuesday may be newer than"));
  EXPECT_THAT(run_rangefs(1, {"check", "--backup", get_path("monday"), get_path("tuesday")}),
              HasSubstr("tuesday may be newer than"));
}

TEST_F(IncrementalBackupTest, NeverReplacesABackupThatItsChainNeeds) {
  const std::vector<std::string> names = {"sunday", "monday", "tuesday", "wednesday"};
  for (size_t index = 0; index < names.size(); ++index) {
    create_file(*open_store(), names[index]);
    back_up(names[index], index > 0 ? names[index - 1] : "");
  }
  const std::string expected = describe_store(*open_store());
  for (const std::string& name : names) {
    EXPECT_THAT(run_rangefs(1, {"backup", get_path(name), "--base", get_path("wednesday"),
                                "--data-dir", data_}),
                HasSubstr("cannot replace its own base"));
  }
  ASSERT_EQ(restore_and_describe(names), expected);

  // A link of the chain that is elsewhere cannot be verified.
  fs::create_directory(get_path("tape"));
  fs::rename(get_path("tuesday"), get_path("tape/tuesday"));
  EXPECT_THAT(back_up("thursday", "wednesday"), HasSubstr("chain is absent"));
  EXPECT_THAT(back_up("sunday", "wednesday"), HasSubstr("this is a full backup"));
  EXPECT_EQ(restore_and_describe({"sunday"}), expected);
}

TEST_F(IncrementalBackupTest, CheckFailsForAnIncrementWhoseBaseIsMissingReplacedOrTruncated) {
  create_file(*open_store(), "ledger");
  back_up("sunday");
  back_up("monday", "sunday");
  const std::vector<std::string> check = {"check", "--backup", get_path("monday")};
  fs::rename(get_path("sunday"), get_path("renamed"));
  run_rangefs(0, check);
  fs::resize_file(get_path("renamed"), fs::file_size(get_path("renamed")) - 40);
  EXPECT_THAT(run_rangefs(1, check), HasSubstr("renamed is incomplete"));
  EXPECT_THAT(back_up("tuesday", "monday"), HasSubstr("this is a full backup"));
  fs::remove(get_path("renamed"));
  EXPECT_THAT(run_rangefs(1, check), HasSubstr("monday is incremental"));
  back_up("sunday");
  EXPECT_THAT(run_rangefs(1, check), HasSubstr("sunday has been replaced"));
}

TEST_F(IncrementalBackupTest, EveryBackupOfARandomRotationThatSucceedsRestores) {
  std::mt19937 random{7};
  RandomWorkload workload{7};
  std::vector<std::string> names;
  for (int step = 0; step < 25; ++step) {
    std::string expected;
    {
      const auto store = open_store();
      for (int count = 0; count < 40; ++count) workload.mutate(*store);
      expected = describe_without_clients(*store);
    }
    const std::string name = std::to_string(random() % 5);
    std::vector<std::string> arguments = {get_program_path(), "backup", get_path(name),
                                          "--data-dir", data_};
    if (!names.empty() && random() % 5 != 0) {
      arguments.insert(arguments.end(), {"--base", get_path(names[random() % names.size()])});
    }
    const CommandResult result = run_command(arguments);
    if (result.exit_code != 0) {
      ASSERT_THAT(result.output, HasSubstr("cannot replace its own base"));
      continue;
    }
    if (std::ranges::count(names, name) == 0) names.push_back(name);
    run_rangefs(0, {"check", "--backup", get_path(name)});
    // A restore writes a log of the default size.
    if (step % 4 != 0) continue;
    ASSERT_EQ(restore_and_describe(names), expected) << "step=" << step;
  }
}

TEST_F(IncrementalBackupTest, DamageAnywhereInTheChainGivesAFullBackup) {
  const FileId file_id = create_file(*open_store(), "ledger");
  write_blocking(*open_store(), file_id, 0, "first record");
  back_up("sunday");
  back_up("monday", "sunday");
  std::string contents = read_text_file(get_path("sunday"));
  contents.at(contents.find("first record")) ^= 1;
  write_text_file(get_path("sunday"), contents);
  EXPECT_THAT(run_rangefs(1, {"check", "--backup", get_path("monday")}),
              HasSubstr("sunday is damaged"));
  EXPECT_THAT(back_up("tuesday", "monday"), HasSubstr("this is a full backup"));
}

TEST_F(IncrementalBackupTest, RefusesASecondBackupInOneFileButAcceptsPadding) {
  for (const char* name : {"sunday", "monday", "tuesday"}) {
    create_file(*open_store(), name);
    back_up(name);
  }
  const std::string padded = read_text_file(get_path("sunday")) + std::string(10'240, '\0');
  write_text_file(get_path("padded"), padded);
  run_rangefs(0, {"check", "--backup", get_path("padded")});
  write_text_file(get_path("both"), padded + read_text_file(get_path("tuesday")));
  EXPECT_THAT(run_rangefs(1, {"check", "--backup", get_path("both")}),
              HasSubstr("more than one backup"));
  EXPECT_THAT(
      run_rangefs(1, {"restore", get_path("both"), get_path("monday"), "--data-dir", output_}),
      HasSubstr("more than one backup"));
}

// Two histories share a position only by chance, so the test assigns one to the abandoned base.
TEST_F(IncrementalBackupTest, ABaseFromAnotherHistoryAtAnEqualPositionGivesAFullBackup) {
  const FileId file_id = create_file(*open_store(), "ledger");
  fs::copy(data_, get_path("copy"), fs::copy_options::recursive);
  write_blocking(*open_store(), file_id, 0, "undone by the rollback");
  back_up("monday");
  fs::remove_all(data_);
  fs::rename(get_path("copy"), data_);

  std::string contents = read_text_file(get_path("monday"));
  BackupHeader header;
  ASSERT_TRUE(XdrReader{std::string_view{contents}.substr(kBackupSignature.size() +
                                                          FramePrefix::kEncodedSize)}(header));
  header.cursor.position = write_blocking(*open_store(), file_id, 10'000, "new");
  const std::string payload = encode_xdr(header, BackupLineage{});
  const std::string prefix =
      encode_value(FramePrefix{FrameKind::kHeader, static_cast<uint32_t>(payload.size()),
                               kPrefixCopyMark, compute_checksum(payload)});
  const std::string frame = prefix + encode_value(compute_checksum(prefix)) + payload;
  write_text_file(get_path("monday"),
                  contents.replace(kBackupSignature.size(), frame.size(), frame));
  EXPECT_THAT(back_up("tuesday", "monday"), HasSubstr("it is not an earlier state"));
}

TEST_F(IncrementalBackupTest, ABackupWithAnUnknownTableIsRefused) {
  const auto encode_frame = [](FrameKind kind, const std::string& payload, uint64_t seed) {
    const std::string prefix = encode_value(
        FramePrefix{kind, static_cast<uint32_t>(payload.size()), 0, compute_checksum(payload)});
    return prefix + encode_value(compute_checksum(prefix, seed)) + payload;
  };
  write_text_file(
      get_path("later"),
      std::string{kBackupSignature} +
          encode_frame(FrameKind::kHeader, encode_xdr(BackupHeader{}, BackupLineage{}), 0) +
          encode_frame(FrameKind::kRows, encode_value(BackupRow{{MetadataTable{999}, 1}}), 1));
  EXPECT_THAT(run_rangefs(1, {"restore", get_path("later"), "--data-dir", data_}),
              HasSubstr("table=999"));
  EXPECT_THAT(run_rangefs(1, {"check", "--backup", get_path("later")}), HasSubstr("table=999"));
}

}  // namespace
}  // namespace rangefs
