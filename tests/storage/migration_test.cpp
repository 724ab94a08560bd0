#include <gmock/gmock.h>
#include <sys/stat.h>

#include "storage/format.h"
#include "storage/replica_node.h"
#include "support/child_process.h"
#include "support/files.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

/// The size and checksum of each file by its path; the target of each link.
using Tree = std::map<std::string, std::string>;

std::string describe_data(std::string_view data) {
  return fmt::format("size={} data={:x}", data.size(), compute_checksum(data));
}

template <typename Reader>
void read_store_tree(Reader& reader, FileId directory_id, const std::string& prefix, Tree& tree) {
  const auto entries = reader.list_directory(directory_id, 0, SIZE_MAX).value();
  for (const StoredEntry& entry : entries) {
    const FileMetadata file = reader.get_metadata(entry.file_id).value();
    std::string& description = tree[prefix + entry.name];
    if (file.type == FileType::kDirectory) {
      read_store_tree(reader, file.file_id, prefix + entry.name + "/", tree);
    } else if (file.type == FileType::kSymlink) {
      description = reader.read_symlink(file.file_id).value();
    } else {
      std::string data(file.size, '?');
      const auto read = reader.read_file_blocking(file.file_id, 0, data);
      description = read ? describe_data(data) : "damaged";
    }
  }
}

template <typename Reader>
Tree read_store_tree(Reader& reader) {
  Tree tree;
  read_store_tree(reader, kRootFileId, "", tree);
  return tree;
}

/// Fails the next `failure_count` reads of data files with `error_number`.
class FaultyLegacyFiles final : public LegacyFiles {
 public:
  explicit FaultyLegacyFiles(std::shared_ptr<LegacyFiles> files) : files_(std::move(files)) {}

  IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output,
                       ReadMode mode) override {
    if (failure_count == 0) return files_->read_data(file_id, offset, output, mode);
    --failure_count;
    return make_system_error(error_number, "read", "a data file");
  }
  IoResult<> scan_rows(StoreView::RowVisitor visitor) override {
    return files_->scan_rows(visitor);
  }
  IoResult<std::vector<FileId>> list_data_files() override { return files_->list_data_files(); }
  IoResult<uint64_t> get_data_size(FileId file_id) override {
    return files_->get_data_size(file_id);
  }
  IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) override {
    return files_->find_data_extent(file_id, offset);
  }
  IoResult<> truncate_data(FileId file_id, uint64_t size) override {
    return files_->truncate_data(file_id, size);
  }
  IoResult<> remove_directory() override { return files_->remove_directory(); }

  uint64_t failure_count = 0;
  int error_number = 0;

 private:
  const std::shared_ptr<LegacyFiles> files_;
};

/// See fixtures/create-version-1.
class MigrationTest : public testing::Test {
 protected:
  MigrationTest() {
    extract_fixture("expected");
    extract_fixture("store");
    const fs::path root = directory_.get_path("expected");
    for (const auto& entry : fs::recursive_directory_iterator{root}) {
      std::string& description = expected_[entry.path().lexically_relative(root)];
      if (entry.is_symlink()) {
        description = fs::read_symlink(entry);
      } else if (entry.is_regular_file()) {
        description = describe_data(read_text_file(entry));
      }
    }
    options_.on_failure = [](const IoError&) {};
  }

  void extract_fixture(const std::string& name) {
    fs::remove_all(directory_.get_path(name));
    const CommandResult result =
        run_command({"tar", "--extract", "--no-same-owner", "--directory", directory_.get_path(),
                     "--file", std::string{FIXTURE_DIRECTORY} + "/version-1.tar.gz", name});
    if (result.exit_code != 0) throw std::runtime_error{result.output};
  }

  /// Has the fixture's log, and uses its table and data files.
  std::shared_ptr<MemoryDisk> make_memory_disk() {
    const auto directory = unwrap(open_data_directory(path_));
    auto disk = std::make_shared<MemoryDisk>();
    disk->legacy_files = {directory, directory->get_legacy_files()};
    const std::string log = read_text_file(path_ / "log");
    unwrap(disk->create_log(log.size()));
    unwrap(disk->write_log(0, log.substr(0, round_up_to_block(log.find_last_not_of('\0') + 1))));
    unwrap(disk->sync_log());
    return disk;
  }

  uint64_t get_data_directory_bytes() {
    uint64_t byte_count = 0;
    std::error_code error;
    for (const auto& entry : fs::directory_iterator{path_ / "data", error}) {
      struct stat status {};
      if (stat(entry.path().c_str(), &status) == 0) byte_count += status.st_blocks * 512;
    }
    return byte_count;
  }

  void expect_migrated(LogStore& store) {
    EXPECT_EQ(store.get_statistics().unmigrated_bytes, 0);
    EXPECT_FALSE(fs::exists(path_ / "data"));
    EXPECT_EQ(read_store_tree(store), expected_);
    EXPECT_THAT(unwrap(store.check_allocation()), IsEmpty());
  }

  TemporaryDirectory directory_;
  const fs::path path_ = directory_.get_path("store");
  StoreOptions options_ = make_stepped_options();
  Tree expected_;
};

TEST_F(MigrationTest, ServesAtOnceAndMovesTheDataInTheBackground) {
  for (const bool has_lost_data_writes : {false, true}) {
    SCOPED_TRACE(fmt::format("has_lost_data_writes={}", has_lost_data_writes));
    extract_fixture("store");
    if (has_lost_data_writes) {
      extract_fixture("checkpoint-data");
      fs::remove_all(path_ / "data");
      fs::rename(directory_.get_path("checkpoint-data"), path_ / "data");
    }
    auto store = unwrap(LogStore::open(path_, options_));
    EXPECT_FALSE(fs::exists(path_ / "metadata.mdb"));
    EXPECT_EQ(store->get_statistics().pool_used_bytes, 0);
    EXPECT_EQ(store->list_rows<ClientRow>().size(), 1);
    EXPECT_EQ(read_store_tree(*store), expected_);
    store.reset();

    store = unwrap(LogStore::open(path_, {.write_buffer_bytes = 1 << 20}));
    const FileId file_id = store->lookup_name(kRootFileId, "ledger").value();
    const std::string ledger = read_text_file(directory_.get_path("expected/ledger"));
    while (fs::exists(path_ / "data")) ASSERT_TRUE(read_all(*store, file_id) == ledger);
    store.reset();
    store = unwrap(LogStore::open(path_, options_));
    expect_migrated(*store);
    // Holes stay holes.
    EXPECT_LT(store->get_statistics().pool_used_bytes, 5 << 20);
  }
}

TEST_F(MigrationTest, SurvivesPowerLossesWhileFilesChangeAndSnapshotsShareTheData) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    extract_fixture("store");
    std::mt19937_64 random{seed};
    const auto disk = make_memory_disk();
    std::string ledger = read_text_file(directory_.get_path("expected/ledger"));
    const Tree original = expected_;
    bool has_snapshot = false;
    for (uint64_t operation_count = seed - 1; fs::exists(path_ / "data");
         operation_count += 1 + operation_count / 2) {
      disk->fail_after_operations(operation_count);
      if (auto store = LogStore::open(disk, options_)) {
        const FileId file_id = (*store)->lookup_name(kRootFileId, "ledger").value();
        has_snapshot = !(*store)->list_named_snapshots().empty();
        ASSERT_TRUE(has_snapshot || (*store)->create_named_snapshot("before"));
        const uint64_t offset = random() % (ledger.size() - 50'000);
        const bool writes = random() % 2 == 0;
        const auto position = writes
                                  ? (*store)->write_file(file_id, offset, std::string(50'000, 'w'))
                                  : (*store)->deallocate_range(file_id, {offset, 50'000});
        (*store)->run_pending_tasks();
        store->reset();
        disk->crash(random());
        if (!fs::exists(path_ / "data")) disk->legacy_files.reset();
        const auto standby = unwrap(LogStore::open(disk, {StoreRole::kStandby, false}));
        if (standby->get_last_position() >= position.value()) {
          ledger.replace(offset, 50'000, 50'000, writes ? 'w' : '\0');
        }
      }
      disk->crash(random());
    }
    const auto store = unwrap(LogStore::open(disk, options_));
    expected_["ledger"] = expected_["hard-link"] = describe_data(ledger);
    expect_migrated(*store);
    expected_ = original;
    EXPECT_EQ(read_store_tree(*unwrap(store->open_view("before"))), original);
    EXPECT_LT(store->get_statistics().pool_used_bytes, 5 << 20);
  }
}

TEST_F(MigrationTest, TransientReadErrorsLoseNothing) {
  for (const int error_number : {EMFILE, EIO}) {
    SCOPED_TRACE(fmt::format("error_number={}", error_number));
    extract_fixture("store");
    const auto disk = make_memory_disk();
    const auto files = std::make_shared<FaultyLegacyFiles>(disk->legacy_files);
    disk->legacy_files = files;
    const auto store = unwrap(LogStore::open(disk, options_));
    // The log has partial writes, whose application reads data files.
    while (error_number == EIO && store->run_task(StoreTask::kApply)) {
    }
    files->error_number = error_number;
    files->failure_count = 5;
    while (fs::exists(path_ / "data")) store->run_pending_tasks();
    expect_migrated(*store);
  }
}

TEST_F(MigrationTest, AnUnreadableIndexNodeDoesNotTurnUnmigratedDataIntoZeros) {
  const auto disk = make_memory_disk();
  const auto store = unwrap(LogStore::open(disk, options_));
  const FileId file_id = store->lookup_name(kRootFileId, "untouched").value();
  // Enough blocks for an index node. 7 remain in the data file.
  const std::string data(33 * kBlockSize, 'w');
  store->write_file(file_id, 0, data.substr(0, 16 * kBlockSize)).value();
  store->write_file(file_id, 16 * kBlockSize, data.substr(0, 16 * kBlockSize)).value();
  store->write_file(file_id, 32 * kBlockSize, data.substr(0, kBlockSize)).value();
  unwrap(store->write_checkpoint());
  disk->inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  for (int count = 0; count < 5; ++count) store->run_pending_tasks();
  disk->clear_failures();
  while (fs::exists(path_ / "data")) store->run_pending_tasks();
  expected_["untouched"] = describe_data(
      read_text_file(directory_.get_path("expected/untouched")).replace(0, data.size(), data));
  expect_migrated(*store);
}

TEST_F(MigrationTest, AnIndexNodeThatStaysUnreadableDelaysOnlyTheMigrationOfItsFile) {
  const auto disk = make_memory_disk();
  const auto store = unwrap(LogStore::open(disk, options_));
  while (store->run_task(StoreTask::kApply)) {
  }
  disk->inject_failure(DiskOperation::kReadData, IoErrorKind::kIo);
  for (int count = 0; count < 300; ++count) store->run_pending_tasks();
  const auto has_data_file = [&](const char* name) {
    return fs::exists(path_ / "data" /
                      std::to_string(store->lookup_name(kRootFileId, name).value()));
  };
  // The ledger takes several steps, of which the later ones need the index that the first wrote.
  EXPECT_TRUE(has_data_file("ledger"));
  EXPECT_FALSE(has_data_file("untouched"));
  disk->clear_failures();
  unwrap(store->scrub_data([](uint64_t) {}));
  while (fs::exists(path_ / "data")) store->run_pending_tasks();
  expect_migrated(*store);
}

TEST_F(MigrationTest, ALongReadOutageOfTheDataFilesLosesNothing) {
  const auto disk = make_memory_disk();
  const auto files = std::make_shared<FaultyLegacyFiles>(disk->legacy_files);
  disk->legacy_files = files;
  const auto store = unwrap(LogStore::open(disk, options_));
  files->error_number = EIO;
  files->failure_count = INT_MAX;
  // The log has partial writes, whose application reads data files too.
  for (int count = 0; count < 300; ++count) store->run_pending_tasks();
  files->failure_count = 0;
  unwrap(store->scrub_data([](uint64_t) {}));
  while (fs::exists(path_ / "data")) store->run_pending_tasks();
  expect_migrated(*store);
}

TEST_F(MigrationTest, ListsATruncationThatADataFileAlreadyHadAsAChange) {
  const auto disk = make_memory_disk();
  std::map<FileId, uint64_t> old_changes;
  unwrap(disk->legacy_files->scan_rows([&](const MetadataKey& key, std::string_view value) {
    if (FileMetadata file; key == make_file_key(key.id) && decode_value(value, file)) {
      old_changes[key.id] = file.change;
    }
    return IoResult<>{};
  }));
  const auto store = unwrap(LogStore::open(disk, options_));
  // Both had 160,001 bytes of data at the checkpoint.
  for (const auto& [name, offset] : {std::pair{"regrown", 5000}, {"shortened", 150'000}}) {
    const FileId file_id = store->lookup_name(kRootFileId, name).value();
    store->update_metadata(file_id, {.size = 160'001}).value();
    store->run_pending_tasks();
    const auto ranges = store->list_changed_ranges(file_id, old_changes.at(file_id), 100).value();
    ASSERT_EQ(ranges.size(), 1) << name;
    EXPECT_LE(ranges[0].offset, offset) << name;
    EXPECT_EQ(ranges[0].offset + ranges[0].length, 160'001) << name;
  }
}

TEST_F(MigrationTest, NeedsNoSpaceForASecondCopy) {
  const auto disk = make_memory_disk();
  const uint64_t data_bytes = get_data_directory_bytes();
  const uint64_t capacity = data_bytes + (3 << 20);
  ASSERT_LT(capacity, 2 * data_bytes);
  const auto store = unwrap(LogStore::open(disk, options_));
  for (bool has_run = true; has_run;) {
    disk->set_capacity(capacity - get_data_directory_bytes());
    has_run = false;
    for (const StoreTask task : kStoreTasks) has_run |= store->run_task(task);
    ASSERT_FALSE(store->get_statistics().is_out_of_space);
  }
  expect_migrated(*store);
}

TEST_F(MigrationTest, AStoreThatIsNotMigratedYetCanSendAndReceiveACopy) {
  Node source{1};
  source.disk = make_memory_disk();
  source.open_store();
  Node target{2};
  EXPECT_LT(copy_snapshot(source, target), 4 << 20);
  EXPECT_EQ(read_store_tree(*target.store), expected_);

  unwrap(target.store->promote(100));
  const FileId file_id = target.store->lookup_name(kRootFileId, "untouched").value();
  target.store->write_file(file_id, 0, "changed").value();
  const uint64_t row_bytes = 100 << 10;
  EXPECT_LT(copy_snapshot(target, source), row_bytes);
  expected_ = read_store_tree(*target.store);
  EXPECT_EQ(read_store_tree(*source.store), expected_);
  source.store->set_replicated_position(UINT64_MAX);
  source.store->run_pending_tasks();
  expect_migrated(*source.store);
}

TEST_F(MigrationTest, AShortenedOrDeletedDataFileIsDamageUntilItReturns) {
  const auto store = unwrap(LogStore::open(path_, options_));
  const auto get_data_path = [&](const char* name) {
    return path_ / "data" / std::to_string(store->lookup_name(kRootFileId, name).value());
  };
  for (const char* name : {"untouched", "renamed"})
    fs::copy_file(get_data_path(name), directory_.get_path(name));
  fs::resize_file(get_data_path("untouched"), 100'000);
  fs::remove(get_data_path("renamed"));
  const Tree intact_tree = expected_;
  expected_["untouched"] = expected_["renamed"] = "damaged";
  EXPECT_EQ(read_store_tree(*store), expected_);
  for (int count = 0; count < 300; ++count) store->run_pending_tasks();
  EXPECT_EQ(read_store_tree(*store), expected_);
  EXPECT_EQ(store->list_damage().size(), 2);
  EXPECT_EQ(read_range(*store, store->lookup_name(kRootFileId, "untouched").value(), 0, 11),
            "untouched 0");

  for (const char* name : {"untouched", "renamed"}) {
    fs::copy_file(directory_.get_path(name), get_data_path(name),
                  fs::copy_options::overwrite_existing);
  }
  expected_ = intact_tree;
  unwrap(store->scrub_data([](uint64_t) {}));
  store->run_pending_tasks();
  expect_migrated(*store);
}

TEST_F(MigrationTest, RefusesOrIgnoresAnyDamageToTheHeaderOfTheTable) {
  const std::string original = read_text_file(path_ / "metadata.mdb");
  const auto scan_rows = [&, disk = unwrap(open_data_directory(path_))](const std::string& table) {
    write_text_file(path_ / "metadata.mdb", table);
    size_t row_count = 0;
    return disk->get_legacy_files()
        ->scan_rows([&](const MetadataKey&, std::string_view) {
          ++row_count;
          return IoResult<>{};
        })
        .map([&] { return row_count; });
  };
  const size_t expected_count = unwrap(scan_rows(original));
  for (size_t size = 100; size < original.size() / 2; size += 3000) {
    EXPECT_THAT(scan_rows(original.substr(0, size)).error().message, HasSubstr("is damaged"));
  }
  for (const size_t page_offset : {0, 4096}) {
    for (size_t bit = 0; bit < 152 * 8; bit += 3) {
      std::string table = original;
      table[page_offset + bit / 8] ^= 1 << bit % 8;
      const auto row_count = scan_rows(table);
      ASSERT_TRUE(row_count == expected_count || get_error_kind(row_count) == IoErrorKind::kCorrupt)
          << "page_offset=" << page_offset << " bit=" << bit;
    }
  }
}

TEST_F(MigrationTest, CheckLeavesTheDirectoryInFormatVersion1) {
  const std::string table = read_text_file(path_ / "metadata.mdb");
  const CommandResult result = run_command({get_program_path(), "check", "--data-dir", path_});
  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_TRUE(read_text_file(path_ / "metadata.mdb") == table);
}

TEST_F(MigrationTest, RestoresABackup) {
  extract_fixture("backup");
  const fs::path path = directory_.get_path("restored");
  const CommandResult result = run_command(
      {get_program_path(), "restore", "--data-dir", path, directory_.get_path("backup")});
  ASSERT_EQ(result.exit_code, 0) << result.output;
  const auto store = unwrap(LogStore::open(path, options_));
  EXPECT_EQ(read_store_tree(*store), expected_);
  EXPECT_THAT(unwrap(store->check_allocation()), IsEmpty());
}

}  // namespace
}  // namespace rangefs
