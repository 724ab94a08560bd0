// A data directory, its snapshots and a backup chain that version 0.2.0 wrote.

#include "backup/transfer_fixture.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

class Version2Test : public TransferTest {
 protected:
  Version2Test() {
    const CommandResult result =
        run_command({"tar", "--extract", "--no-same-owner", "--directory", directory_.get_path(),
                     "--file", std::string{RANGEFS_FIXTURE_DIRECTORY} + "/version-2.tar.gz"});
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }

  void expect_restored_files(const std::vector<std::string>& backup_names,
                             const std::string& round) {
    const fs::path restored = directory_.get_path("restored");
    std::vector<std::string> arguments = {"restore", "--data-dir", restored};
    for (const std::string& name : backup_names) arguments.push_back(directory_.get_path(name));
    run_rangefs(0, arguments);
    run_rangefs(0, {"export", output_, "--data-dir", restored});
    const CommandResult difference =
        run_command({"diff", "--recursive", "--brief", "--no-dereference",
                     directory_.get_path("expected-" + round), output_});
    EXPECT_EQ(difference.exit_code, 0) << difference.output;
    for (const fs::path& path : {restored, output_}) fs::remove_all(path);
  }
};

TEST_F(Version2Test, ItsBackupChainRestoresAndCanBeContinued) {
  expect_restored_files({"backup-1", "backup-2", "backup-3"}, "3");
  const std::string base = directory_.get_path("backup-3");
  run_rangefs(1, {"backup", directory_.get_path("backup-1"), "--base", base, "--data-dir", data_});
  EXPECT_THAT(run_rangefs(0, {"backup", directory_.get_path("backup-4"), "--base", base,
                              "--data-dir", data_}),
              testing::Not(testing::HasSubstr("full backup")));
  run_rangefs(0, {"check", "--backup", directory_.get_path("backup-4")});
  expect_restored_files({"backup-1", "backup-2", "backup-3", "backup-4"}, "4");
}

TEST_F(Version2Test, ItsSnapshotsSurviveLaterChangesAndFreeExactlyTheirBlocks) {
  const StoreOptions options{.has_threads = false, .archive_threshold = 1};
  {
    const auto store = unwrap(LogStore::open(data_, options));
    for (const char* name : {"ledger", "sparse"}) {
      for (uint64_t index = 0; index < 100; ++index) {
        store->run_pending_tasks();
        store->write_file(*store->lookup_name(kRootFileId, name), index * 170 * kBlockSize, "new")
            .value();
      }
    }
    unwrap(store->write_checkpoint());
  }
  for (const char* name : {"2", "3", "1"}) {
    run_rangefs(0, {"check", "--data-dir", data_});
    run_rangefs(0,
                {"backup", directory_.get_path("backup"), "--snapshot", name, "--data-dir", data_});
    expect_restored_files({"backup"}, name);
    const auto store = unwrap(LogStore::open(data_, options));
    store->delete_named_snapshot(name).value();
    store->run_pending_tasks();
    unwrap(store->write_checkpoint());
  }
  run_rangefs(0, {"check", "--data-dir", data_});
}

}  // namespace
}  // namespace rangefs
