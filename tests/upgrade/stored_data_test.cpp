// What each earlier release stored opens whole. create_fixtures.py describes the fixtures.

#include <absl/strings/str_replace.h>

#include "backup/transfer_fixture.h"
#include "storage/directory/checkpoint_file.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::SizeIs;

constexpr uint32_t kReadAccess = 1;
constexpr uint32_t kFullAccess = 3;
constexpr std::string_view kKernelClientOwner = "Linux NFSv4.2 desktop";

template <typename Row>
std::vector<Row> list_values(const Store& store) {
  std::vector<Row> values;
  for (const auto& [key, row] : store.list_rows<Row>()) values.push_back(row);
  return values;
}

/// The access of each client on each file, by owner and file ID.
std::map<std::string, std::map<FileId, uint32_t>> list_client_files(const Store& store) {
  std::map<uint64_t, std::string> owners;
  for (const auto& [key, client] : store.list_rows<ClientRow>()) owners[key.id] = client.owner;
  std::map<std::string, std::map<FileId, uint32_t>> files;
  for (const auto& [key, row] : store.list_rows<ClientFileRow>()) {
    files[owners.at(key.id)][key.child_id] = row.access;
  }
  return files;
}

class FixtureTest : public TransferTest {
 protected:
  void extract_fixture(const std::string& release, const std::string& name) {
    const CommandResult result =
        run_command({"tar", "--extract", "--no-same-owner", "--directory", directory_.get_path(),
                     "--file", fmt::format("{}/{}/{}.tar.xz", FIXTURE_DIRECTORY, release, name)});
    ASSERT_EQ(result.exit_code, 0) << result.output;
  }

  void expect_files(const fs::path& data_directory, const std::string& expected_name) {
    run_rangefs(0, {"check", "--data-dir", data_directory});
    run_rangefs(0, {"export", output_, "--data-dir", data_directory});
    const CommandResult difference =
        run_command({"diff", "--recursive", "--brief", "--no-dereference",
                     directory_.get_path(expected_name), output_});
    EXPECT_EQ(difference.exit_code, 0) << difference.output;
    EXPECT_EQ(fs::hard_link_count(output_ / "ledger"), 2);
    fs::remove_all(output_);
  }

  void expect_restored_files(const std::vector<std::string>& backup_names,
                             const std::string& expected_name) {
    const fs::path restored = directory_.get_path("new-store");
    std::vector<std::string> arguments = {"restore", "--data-dir", restored};
    for (const std::string& name : backup_names) arguments.push_back(directory_.get_path(name));
    run_rangefs(0, arguments);
    expect_files(restored, expected_name);
    fs::remove_all(restored);
  }

  /// Serves the directory until all its data has the current format.
  static std::unique_ptr<LogStore> upgrade_store(const fs::path& data_directory) {
    auto store = unwrap(LogStore::open(data_directory, {.has_threads = false}));
    EXPECT_EQ(CheckpointFile::read_version(data_directory / "metadata"), 6);
    EXPECT_FALSE(store->convert_legacy_records());
    store->run_pending_tasks();
    unwrap(store->write_checkpoint());
    EXPECT_EQ(store->get_statistics().unmigrated_bytes, 0);
    store.reset();
    return unwrap(LogStore::open(data_directory, {.has_threads = false}));
  }
};

class ReleaseTest : public FixtureTest, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Releases, ReleaseTest,
                         testing::Values("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0.dev5", "0.5.0"),
                         [](const auto& info) {
                           return absl::StrReplaceAll(info.param, {{".", "_"}});
                         });

TEST_P(ReleaseTest, ItsStoreAndSnapshotOpenBeforeAndAfterTheUpgrade) {
  extract_fixture(GetParam(), "files");
  for (const bool is_upgraded : {false, true}) {
    SCOPED_TRACE(fmt::format("is_upgraded={}", is_upgraded));
    if (is_upgraded) upgrade_store(data_);
    expect_files(data_, "expected-2");
    if (GetParam() == "0.1.0") continue;
    run_rangefs(0, {"backup", directory_.get_path("new"), "--snapshot", "1", "--data-dir", data_});
    expect_restored_files({"new"}, "expected-1");
  }
}

TEST_P(ReleaseTest, ItsFilesGetExactUsage) {
  extract_fixture(GetParam(), "files");
  const auto store = upgrade_store(data_);
  EXPECT_EQ(store->get_uncounted_file_count(), 0);
  const FileId file_id = *store->lookup_name(kRootFileId, "ledger");
  const FileMetadata file = *store->get_metadata(file_id);
  uint64_t data_size = 0;
  for (DataExtent extent;
       (extent = unwrap(store->find_data_extent(file_id, extent.offset + extent.length))).length >
       0;) {
    data_size += round_up_to_block(extent.length);
    ASSERT_TRUE(store->write_file(file_id, extent.offset, "x"));
  }
  EXPECT_GT(data_size, 0);
  EXPECT_EQ(file.space_used, data_size);
  EXPECT_EQ(store->get_metadata(file_id)->space_used, data_size);
}

TEST_P(ReleaseTest, ACheckThatFindsDamageLeavesItsFormat) {
  extract_fixture(GetParam(), "files");
  const uint32_t version = CheckpointFile::read_version(data_ / "metadata");
  for (const auto& entry : fs::directory_iterator{data_ / (version == 0 ? "data" : "blocks")}) {
    fs::resize_file(entry, 1);
  }
  EXPECT_THAT(run_rangefs(1, {"check", "--data-dir", data_}), HasSubstr("damaged data"));
  EXPECT_EQ(CheckpointFile::read_version(data_ / "metadata"), version);
}

TEST_P(ReleaseTest, ItsBackupsRestore) {
  extract_fixture(GetParam(), "files");
  expect_restored_files({"backup-1"}, "expected-1");
  std::vector<std::string> names = {"backup-2"};
  if (GetParam() != "0.1.0") names.emplace_back("backup-1");
  expect_restored_files(names, "expected-2");
}

TEST_P(ReleaseTest, AStoreThatItRestoredKeepsItsUnknownClients) {
  extract_fixture(GetParam(), "files");
  const fs::path restored = directory_.get_path("restored");
  const std::vector<ClientRow> clients = list_values<ClientRow>(*upgrade_store(restored));
  if (GetParam() >= "0.4.0") {
    EXPECT_THAT(clients, ElementsAre(Field(&ClientRow::state, ClientRow::State::kUnknownClients)));
  }
  expect_files(restored, "expected-2");
}

TEST_P(ReleaseTest, ItsClientRecordsAreConverted) {
  extract_fixture(GetParam(), "client-records");
  const std::string& release = GetParam();
  auto store = unwrap(
      LogStore::open(directory_.get_path(), {.role = StoreRole::kStandby, .has_threads = false}));
  const auto unconverted_files = list_client_files(*store);
  store.reset();

  store = upgrade_store(directory_.get_path());
  const FileId ledger_id = store->lookup_name(kRootFileId, "ledger").value();
  const FileId page_id = store->lookup_name(kRootFileId, "page").value();
  const FileId orphan_id = store->list_orphans().at(0);
  const auto files = list_client_files(*store);
  EXPECT_EQ(files, unconverted_files);
  EXPECT_EQ(files.at(std::string{kKernelClientOwner}),
            (std::map<FileId, uint32_t>{
                {ledger_id, kFullAccess}, {orphan_id, kFullAccess}, {page_id, kFullAccess}}));
  EXPECT_EQ(files.at("other").at(ledger_id), release == "0.1.0" ? kFullAccess : kReadAccess);
  const ClientRow kernel = list_values<ClientRow>(*store).at(0);
  EXPECT_EQ(kernel.uid, 1000);
  EXPECT_EQ(kernel.state, ClientRow::State::kMayReclaim);
  EXPECT_EQ(kernel.verifier.has_value(), release >= "0.4.0");
  EXPECT_EQ(store->get_lease_seconds(), 90);
  if (release == "0.1.0") return;

  EXPECT_THAT(store->list_rows<CallRecord>(), SizeIs(1));
  EXPECT_THAT(
      list_values<StalePageRow>(*store),
      ElementsAre(AllOf(Field(&StalePageRow::kind, StalePageRow::Kind::kGuard),
                        Field(&StalePageRow::returned_size, 4096)),
                  AllOf(Field(&StalePageRow::kind, StalePageRow::Kind::kExtent),
                        Field(&StalePageRow::file_id, page_id), Field(&StalePageRow::offset, 2000),
                        Field(&StalePageRow::end_offset, 2004))));
  if (release < "0.3.0") return;

  EXPECT_EQ(store->find_row<LastPathRow>({orphan_id}).value_or(LastPathRow{}).path, "/orphan");
  if (release < "0.4.0") return;

  EXPECT_THAT(list_values<KernelClientRow>(*store),
              ElementsAre(Field(&KernelClientRow::owner, kKernelClientOwner)));
  EXPECT_THAT(list_values<DowngradeRow>(*store),
              ElementsAre(AllOf(Field(&DowngradeRow::file_id, ledger_id),
                                Field(&DowngradeRow::first_offset, 4096),
                                Field(&DowngradeRow::last_offset, 8191))));
}

// A member's rows must stay those of its primary, which may still run the earlier release.
TEST_P(ReleaseTest, ItsMemberConvertsOnlyWhenItServes) {
  extract_fixture(GetParam(), "member");
  const auto store = unwrap(LogStore::open(directory_.get_path(), {.role = StoreRole::kStandby}));
  EXPECT_EQ(CheckpointFile::read_version(directory_.get_path("metadata")), 6);
  const FileId ledger_id = store->lookup_name(kRootFileId, "ledger").value();
  EXPECT_EQ(read_all(*store, ledger_id), "replicated");
  const auto files = list_client_files(*store);
  EXPECT_THAT(files, SizeIs(1));
  const LogCursor cursor = store->get_last_cursor();
  EXPECT_FALSE(store->convert_legacy_records());
  EXPECT_EQ(store->get_last_cursor(), cursor);

  unwrap(store->promote(get_epoch(cursor.position) + 1));
  EXPECT_EQ(store->convert_legacy_records(), GetParam() < "0.5.0");
  EXPECT_FALSE(store->convert_legacy_records());
  EXPECT_EQ(list_client_files(*store), files);
}

TEST_F(FixtureTest, TheWildcardRecordOfVersion3IsConverted) {
  extract_fixture("0.3.0", "wildcard-record");
  const auto store = upgrade_store(data_);
  const std::vector<WildcardRow> wildcards = list_values<WildcardRow>(*store);
  ASSERT_THAT(wildcards, SizeIs(1));
  EXPECT_TRUE(store->find_row<ClientRow>({wildcards[0].client_record_id}));
}

TEST_F(FixtureTest, TheRestoreMarksOfVersion4StayInItsStoreAndItsBackup) {
  extract_fixture("0.4.0", "restore-marks");
  const fs::path restored = directory_.get_path("restored");
  EXPECT_THAT(run_rangefs(1, {"restore", directory_.get_path("backup"), "--data-dir", restored}),
              HasSubstr("/ledger was partly restored"));
  for (const fs::path& path : {data_, restored}) {
    EXPECT_THAT(run_rangefs(1, {"export", output_, "--data-dir", path}),
                HasSubstr("partly restored"));
    fs::remove_all(output_);
    const auto store = upgrade_store(path);
    EXPECT_TRUE(store->find_row<RestoreMarkRow>({*store->lookup_name(kRootFileId, "ledger")}));
  }
}

TEST_F(FixtureTest, TheAclsAndQuotasOfVersion6StayInItsStoreAndItsBackup) {
  extract_fixture("0.5.0", "acls-and-quotas");
  const fs::path restored = directory_.get_path("restored");
  run_rangefs(0, {"restore", directory_.get_path("backup"), "--data-dir", restored});
  for (const fs::path& path : {data_, restored}) {
    SCOPED_TRACE(path);
    const auto store = upgrade_store(path);
    const FileId books_id = store->lookup_name(kRootFileId, "books").value();
    const FileId ledger_id = store->lookup_name(books_id, "ledger").value();
    EXPECT_EQ(store->get_metadata(ledger_id)->acls.access_acl,
              Acl::parse_text("user::rw-,group::---,group:600:r--,other::---").value());
    EXPECT_EQ(store->get_extended_attributes(ledger_id), (ExtendedAttributes{{"reviewer", "kim"}}));
    EXPECT_THAT(store->list_quotas(),
                ElementsAre(AllOf(Field(&Quota::limits, QuotaLimits{.max_files = 10}),
                                  Field(&Quota::usage, QuotaUsage{.file_count = 2}))));
    EXPECT_THAT(store->list_rows<SnapshotRetentionRow>(), SizeIs(path == data_ ? 1 : 0));
  }
}

}  // namespace
}  // namespace rangefs
