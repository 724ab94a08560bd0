#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <csignal>
#include <fstream>

#include "backup/transfer_fixture.h"
#include "base/unique_fd.h"
#include "storage/file_io.h"
#include "storage/format.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

struct stat get_status(const fs::path& path) {
  struct stat status {};
  EXPECT_EQ(lstat(path.c_str(), &status), 0) << path;
  return status;
}

/// Everything that a copy must preserve, by relative path.
std::map<std::string, std::string> describe_tree(const fs::path& root) {
  std::map<std::string, std::string> descriptions;
  const auto describe_file = [&](const fs::path& path) {
    const struct stat status = get_status(path);
    std::string text =
        fmt::format("mode={:o} owner={}:{} links={} time={}.{}", status.st_mode, status.st_uid,
                    status.st_gid, status.st_nlink, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
    if (S_ISLNK(status.st_mode)) text += " target=" + fs::read_symlink(path).native();
    if (S_ISREG(status.st_mode)) {
      text +=
          fmt::format(" size={} data={:x}", status.st_size, compute_checksum(read_text_file(path)));
    }
    for (const char* name :
         {"system.posix_acl_access", "system.posix_acl_default", "user.reviewer"}) {
      std::string value(4096, '\0');
      const ssize_t size = lgetxattr(path.c_str(), name, value.data(), value.size());
      if (size >= 0) text += fmt::format(" {}={}", name, value.substr(0, size));
    }
    descriptions[path.lexically_relative(root)] = text;
  };
  describe_file(root);
  for (const auto& entry : fs::recursive_directory_iterator{root}) describe_file(entry.path());
  return descriptions;
}

class TreeTest : public TransferTest {
 protected:
  TreeTest() {
    open_store();
    fs::create_directory(source_);
  }

  std::string run_import(int exit_code, std::vector<std::string> options = {}) {
    options.insert(options.begin(), {"import", source_, "--data-dir", data_});
    return run_rangefs(exit_code, options);
  }

  std::string run_export(int exit_code, std::vector<std::string> options = {}) {
    options.insert(options.begin(), {"export", output_, "--data-dir", data_});
    return run_rangefs(exit_code, options);
  }

  const fs::path source_ = directory_.get_path("source");
};

TEST_F(TreeTest, ImportAndExportPreserveEveryKindOfFile) {
  fs::create_directories(source_ / "2026/empty");
  write_text_file(source_ / "2026/ledger.dat", std::string(700'001, 'l'));
  write_text_file(source_ / "empty.dat", "");
  write_text_file(source_ / "M\xfcller \n\x1b[2J.dat", "Latin-1 and control characters");
  write_text_file(source_ / "EMPTY.DAT", "differs only in letter case");
  fs::create_hard_link(source_ / "2026/ledger.dat", source_ / "current.dat");
  fs::create_symlink("../missing", source_ / "dangling");
  fs::create_directory_symlink("2026", source_ / "latest");
  ASSERT_EQ(mkfifo((source_ / "queue").c_str(), 0640), 0);
  {
    const UniqueFd sparse{open((source_ / "sparse.dat").c_str(), O_WRONLY | O_CREAT, 0600)};
    ASSERT_TRUE(write_fully(sparse.get(), 5'000'000, "record"));
    ASSERT_TRUE(write_fully(sparse.get(), 9'000'000, "record"));
    ASSERT_EQ(ftruncate(sparse.get(), 20'000'000), 0);
  }
  if (geteuid() == 0) {
    ASSERT_EQ(lchown((source_ / "current.dat").c_str(), 1234, 5678), 0);
    ASSERT_EQ(lchown((source_ / "dangling").c_str(), 4321, 8765), 0);
    ASSERT_EQ(chmod((source_ / "current.dat").c_str(), 06750), 0);
  }
  ASSERT_EQ(chmod((source_ / "2026/empty").c_str(), 03550), 0);
  const std::array<timespec, 2> times = {{{1'000'000'000, 1}, {-86'400, 123'456'789}}};
  ASSERT_EQ(utimensat(AT_FDCWD, (source_ / "empty.dat").c_str(), times.data(), 0), 0);

  EXPECT_THAT(run_import(0, {"--into", "/firm/ledgers/"}), HasSubstr("imported 12 files"));
  EXPECT_THAT(run_rangefs(0, {"check", "--data-dir", data_}), HasSubstr("checked 13 of 13"));
  run_export(0, {"--from", "firm/ledgers"});
  EXPECT_EQ(get_status(output_ / "empty.dat").st_atim.tv_sec, times[0].tv_sec);
  EXPECT_EQ(describe_tree(output_), describe_tree(source_));
  EXPECT_LE(get_status(output_ / "sparse.dat").st_blocks,
            get_status(source_ / "sparse.dat").st_blocks);
}

TEST_F(TreeTest, AKilledImportLeavesNoPartialFileUnderItsNameAndResumes) {
  constexpr int kFileCount = 40;
  const auto make_contents = [](int index) { return std::string(1 << 20, 'A' + index); };
  for (int index = 0; index < kFileCount; ++index) {
    write_text_file(source_ / fmt::format("{:02}.dat", index), make_contents(index));
  }
  fs::create_hard_link(source_ / "00.dat", source_ / "last.dat");
  {
    ChildProcess import{{get_program_path(), "import", source_, "--data-dir", data_}};
    ASSERT_TRUE(wait_until([&] {
      return fs::exists(data_ / "blocks/0") && fs::file_size(data_ / "blocks/0") > 4 << 20;
    }));
    import.send_signal(SIGKILL);
    import.wait_for_exit();
  }
  {
    const auto store = open_store();
    for (int index = 0; index < kFileCount; ++index) {
      const auto file_id = store->lookup_name(kRootFileId, fmt::format("{:02}.dat", index));
      EXPECT_TRUE(!file_id || read_all(*store, *file_id) == make_contents(index)) << index;
    }
  }
  EXPECT_THAT(run_import(0), HasSubstr("already present"));
  run_rangefs(0, {"check", "--data-dir", data_});
  run_export(0);
  EXPECT_EQ(describe_tree(output_), describe_tree(source_));
}

TEST_F(TreeTest, ExportsTheRootOfOneFileSystemToTheRootOfAnother) {
  fs::create_directory(source_ / "lost+found");
  write_text_file(source_ / "lost+found/#12", "recovered");
  fs::create_directories(output_ / "lost+found");
  run_import(0);
  run_export(0);
  EXPECT_EQ(describe_tree(output_), describe_tree(source_));
}

TEST_F(TreeTest, CheckReportsAShortenedBlockFile) {
  write_text_file(source_ / "ledger.dat", "balance");
  run_import(0);
  fs::resize_file(data_ / "blocks/0", 3);
  EXPECT_THAT(run_rangefs(1, {"check", "--data-dir", data_}),
              HasSubstr("damaged data: file 2 (/ledger.dat), bytes 0 to 6"));
}

TEST_F(TreeTest, ImportReplacesADifferentFileOnlyOnRequest) {
  write_text_file(source_ / "ledger\x1b.dat", "January");
  run_import(0);
  write_text_file(source_ / "ledger\x1b.dat", "February");
  write_text_file(source_ / "new.dat", "March");
  const std::string output = run_import(1);
  EXPECT_THAT(output, HasSubstr("--overwrite replaces it"));
  EXPECT_THAT(output, testing::Not(HasSubstr("\x1b")));
  run_export(0);
  EXPECT_EQ(read_text_file(output_ / "ledger\x1b.dat"), "January");
  EXPECT_EQ(read_text_file(output_ / "new.dat"), "March");

  run_import(0, {"--overwrite"});
  EXPECT_THAT(run_rangefs(0, {"check", "--data-dir", data_}), HasSubstr("checked 3 of 3"));
  fs::remove_all(output_);
  run_export(0);
  EXPECT_EQ(read_text_file(output_ / "ledger\x1b.dat"), "February");
}

TEST_F(TreeTest, ImportAndExportKeepAclsAndExtendedAttributes) {
  const auto set_acl = [](const fs::path& path, const char* name, std::string_view text) {
    const std::string value = Acl::parse_text(text)->encode_xattr();
    ASSERT_EQ(setxattr(path.c_str(), name, value.data(), value.size(), 0), 0) << path;
  };
  fs::create_directory(source_ / "2026");
  write_text_file(source_ / "2026/plain.dat", "");
  set_acl(source_ / "2026", "system.posix_acl_default", "u::rwx,g::-,g:500:rx,o::-");
  write_text_file(source_ / "2026/inherited.dat", "");
  write_text_file(source_ / "payroll.dat", "record");
  ASSERT_EQ(setxattr((source_ / "payroll.dat").c_str(), "user.reviewer", "kim", 3, 0), 0);
  set_acl(source_ / "payroll.dat", "system.posix_acl_access", "u::r,u:1234:rw,g::r,o::-");
  run_import(0);
  set_acl(source_ / "payroll.dat", "system.posix_acl_access", "u::r,u:5678:rw,g::r,o::-");
  EXPECT_THAT(run_import(1),
              HasSubstr("payroll.dat: the store has another mode or owner, or other ACLs"));
  run_import(0, {"--overwrite"});
  set_acl(directory_.get_path(), "system.posix_acl_default", "u::rwx,u:9:rwx,g::-,o::-");
  run_export(0);
  EXPECT_EQ(describe_tree(output_), describe_tree(source_));
}

TEST_F(TreeTest, ARepeatedImportAppliesOrReportsANewMode) {
  write_text_file(source_ / "payroll.dat", "record");
  fs::permissions(source_ / "payroll.dat", fs::perms{0664});
  run_import(0);
  fs::permissions(source_ / "payroll.dat", fs::perms{0600});
  EXPECT_THAT(run_import(1), HasSubstr("payroll.dat: the store has another mode or owner"));
  run_rangefs(0, {"import", source_, "--data-dir", data_, "--overwrite"});
  run_export(0);
  EXPECT_EQ(describe_tree(output_), describe_tree(source_));
}

TEST_F(TreeTest, ImportListsEveryExtendedAttributeThatItDrops) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  fs::create_directory(source_ / "2026");
  write_text_file(source_ / "2026/ledger.dat", "record");
  for (const fs::path& path : {source_, source_ / "2026", source_ / "2026/ledger.dat"}) {
    ASSERT_EQ(setxattr(path.c_str(), "trusted.reviewer", "kim", 3, 0), 0);
  }
  for (const char* attempt : {"first import", "repeated import"}) {
    EXPECT_THAT(run_import(1),
                testing::AllOf(HasSubstr("/: imported without trusted.reviewer"),
                               HasSubstr("2026: imported without trusted.reviewer"),
                               HasSubstr("ledger.dat: imported without trusted.reviewer"),
                               HasSubstr("problems: 3")))
        << attempt;
  }
  run_export(0);
  EXPECT_EQ(read_text_file(output_ / "2026/ledger.dat"), "record");
}

TEST_F(TreeTest, FilesThatRootCreatesInTheStoreBelongToItsOwner) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  ASSERT_EQ(chown(data_.c_str(), 1234, 5678), 0);
  write_text_file(source_ / "ledger.dat", "record");
  run_import(0);
  for (const auto& entry : fs::recursive_directory_iterator{data_}) {
    EXPECT_EQ(get_status(entry.path()).st_uid, 1234) << entry.path();
  }
}

TEST_F(TreeTest, RefusesBadArguments) {
  EXPECT_THAT(run_rangefs(1, {"import", source_ / "missing", "--data-dir", data_}),
              HasSubstr("No such file"));
  EXPECT_THAT(run_rangefs(1, {"import", source_, "--data-dir", source_ / "store"}),
              HasSubstr("is inside the source"));
  EXPECT_THAT(run_import(1, {"--into", "a/../b"}), HasSubstr("a/../b"));
  EXPECT_THAT(run_export(1, {"--from", "missing"}), HasSubstr("no directory missing"));
  EXPECT_THAT(run_rangefs(1, {"check", "--data-dir", source_}), HasSubstr("not a data directory"));
  EXPECT_TRUE(fs::is_empty(source_));
  fs::create_directories(output_ / "existing");
  EXPECT_THAT(run_export(1), HasSubstr("must be empty"));
  const auto store = open_store();
  EXPECT_THAT(run_import(1), HasSubstr("in use by another rangefs process"));
}

TEST_F(TreeTest, ExportIncludesWritesThatAreOnlyInTheLog) {
  std::string expected(300'000, '\0');
  {
    const auto store = unwrap(LogStore::open(data_, {.has_threads = false}));
    const FileId file_id = create_file(*store, "ledger.dat");
    store->write_file(file_id, 100'000, std::string(100'000, 'a')).value();
    unwrap(store->write_checkpoint());
    store->update_metadata(file_id, {.size = 150'000}).value();
    store->write_file(file_id, 10, "first").value();
    store->write_file(file_id, 299'996, "last").value();
    store->run_task(StoreTask::kWriteLog);
    expected.replace(100'000, 50'000, 50'000, 'a')
        .replace(10, 5, "first")
        .replace(299'996, 4, "last");
  }
  run_export(0);
  EXPECT_TRUE(read_text_file(output_ / "ledger.dat") == expected);
}

TEST_F(TreeTest, SalvageExportsWhatPrecedesACorruptFrame) {
  {
    const auto store = open_store();
    create_file(*store, "intact.dat");
    wait_until_durable(*store);
    create_file(*store, "damaged.dat");
  }
  const size_t offset = read_text_file(data_ / "log").find("damaged.dat");
  std::fstream{data_ / "log", std::ios::in | std::ios::out}.seekp(offset).put('?');
  const std::string log = read_text_file(data_ / "log");
  EXPECT_THAT(run_rangefs(1, {"check", "--data-dir", data_}), HasSubstr("the log is corrupt"));
  EXPECT_THAT(run_export(1), HasSubstr("--salvage"));
  EXPECT_THAT(run_export(1, {"--salvage"}), HasSubstr("lacks the acknowledged changes"));
  EXPECT_TRUE(fs::exists(output_ / "intact.dat"));
  EXPECT_FALSE(fs::exists(output_ / "damaged.dat"));
  EXPECT_TRUE(read_text_file(data_ / "log") == log);
}

TEST_F(TreeTest, CheckNamesEachInconsistency) {
  for (const char* name : {"a.dat", "b.dat", "c.dat", "d.dat"})
    write_text_file(source_ / name, "record");
  run_import(0);
  {
    const auto store = unwrap(LogStore::open(data_, {.role = StoreRole::kStandby}));
    FileMetadata file = store->get_metadata(4).value();
    file.link_count = 2;
    OperationWriter operations;
    operations.put_metadata(file);
    operations.erase_row(make_file_key(5));
    std::string mutation(kMutationHeaderSize + operations.get_bytes().size(), '\0');
    encode_mutation(store->get_last_cursor(), store->get_last_position() + 1,
                    operations.get_bytes(), mutation.data());
    unwrap(store->append_batch(mutation));
  }
  const std::string output = run_rangefs(1, {"check", "--data-dir", data_, "--skip-data"});
  for (const char* expected : {"(/c.dat): link_count=2", "/d.dat names file 5"}) {
    EXPECT_THAT(output, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace rangefs
