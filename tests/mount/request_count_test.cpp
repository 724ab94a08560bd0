// How many requests the mount sends for the calls of a batch job.

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

constexpr off_t kRecordCount = 512;

class RequestCountTest : public MountFixture {
 protected:
  /// Locks and reads each record, calls `visit` with its offset, and unlocks it. Returns the
  /// server's requests for each record.
  double visit_records(const AgentFile& file, short lock_type,
                       const std::function<void(off_t)>& visit) {
    const int64_t start_count = get_request_count();
    for (off_t index = 0; index < kRecordCount; ++index) {
      EXPECT_EQ(file.try_lock(index, lock_type), 0);
      EXPECT_EQ(file.agent.read_text(file.descriptor, index * kRecordSize, 4), "....");
      visit(index * kRecordSize);
      EXPECT_EQ(file.unlock_record(index), 0);
    }
    return static_cast<double>(get_request_count() - start_count) / kRecordCount;
  }

  AgentFile open_ledger(const std::string& options) {
    const std::string path = start_mount(server_->get_address(), options).get_path();
    if (!std::filesystem::exists(path))
      write_text_file(path, std::string(kRecordCount * kRecordSize, '.'));
    return open_file(path);
  }

  double update_records(const AgentFile& file) {
    return visit_records(file, F_WRLCK, [&](off_t offset) {
      EXPECT_EQ(file.agent.write_text(file.descriptor, offset, "post"), 4);
      EXPECT_EQ(file.agent.make_call(SYS_fdatasync, {file.descriptor}), 0);
    });
  }

 private:
  int64_t get_request_count() {
    const CommandResult result = run_command(
        {get_program_path(), "admin", "--data-dir", server_->get_data_directory(), "metrics"});
    constexpr std::string_view kName = "\nrangefs_compounds_total ";
    const size_t position = result.output.find(kName);
    if (position == std::string::npos) throw std::runtime_error(result.output);
    return std::stoll(result.output.substr(position + kName.size()));
  }
};

TEST_F(RequestCountTest, ScanOfAFileThatAnotherMountUses) {
  const AgentFile desktop = open_ledger("rw");
  const auto use_file = [&](off_t offset) {
    const off_t index = offset / kRecordSize;
    if (index % 16 != 0) return;
    EXPECT_EQ(desktop.try_lock(index * 37 % kRecordCount + 1), 0);
    EXPECT_EQ(desktop.unlock_record(index * 37 % kRecordCount + 1), 0);
  };
  use_file(0);
  EXPECT_LT(visit_records(open_ledger("rw"), F_RDLCK, use_file), 0.25);
}

TEST_F(RequestCountTest, UpdateAtTheServerSendsNoReadOrCommit) {
  EXPECT_LT(update_records(open_ledger("nodelegations")), 3.5);
}

TEST_F(RequestCountTest, UpdateOfADelegatedFileSendsOnlyTheWrite) {
  EXPECT_LT(update_records(open_ledger("rw")), 1.5);
}

}  // namespace
}  // namespace rangefs
