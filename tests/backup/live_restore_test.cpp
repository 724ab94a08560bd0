// Restoring files on a running server, from a snapshot and from a backup.

#include "admin/admin_client.h"
#include "backup/snapshot_service.h"
#include "backup/transfer_fixture.h"
#include "rangefs/client.h"
#include "support/server_process.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

class RunningServerTest : public TransferTest {
 protected:
  std::string run_on_server(int exit_code, std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--data-dir", server_.get_data_directory()});
    return run_rangefs(exit_code, arguments);
  }

  client::File write_file(const std::string& path, std::string_view data, uint64_t offset = 0) {
    auto file = client_->open(path, {.creation = client::Creation::kCreateIfMissing}).value();
    EXPECT_TRUE(file.write(offset, std::as_bytes(std::span{data})));
    return file;
  }

  static std::string read_file(const client::File& file, uint64_t offset = 0) {
    std::string data(1 << 20, '?');
    data.resize(file.read(offset, std::as_writable_bytes(std::span{data})).value());
    return data;
  }
  std::string read_file(const std::string& path, uint64_t offset = 0) {
    return read_file(client_->open(path, {.access = client::Access::kRead}).value(), offset);
  }

  client::Node get_node(const std::string& path) { return client_->resolve_path(path).value(); }

  /// Restarts the server with a changed byte in the block that holds `marker`.
  void damage_block(std::string_view marker) {
    client_.reset();
    ASSERT_EQ(server_.terminate(), 0);
    const std::filesystem::path data_directory = server_.get_data_directory();
    unwrap(unwrap(LogStore::open(data_directory))->write_checkpoint());
    std::string blocks = read_text_file(data_directory / "blocks/0");
    blocks.at(blocks.find(marker)) ^= 1;
    write_text_file(data_directory / "blocks/0", blocks);
    server_.start();
    client_ = client::Client::connect({.addresses = {server_.get_address()}}).value();
  }

  // The restore must not depend on the rights that clients have.
  ServerProcess server_{{.squashes_root = true}};
  std::unique_ptr<client::Client> client_ =
      client::Client::connect({.addresses = {server_.get_address()}}).value();
};

enum class Source : uint8_t { kSnapshot, kIncrementalBackup };

class LiveRestoreTest : public RunningServerTest, public testing::WithParamInterface<Source> {
 protected:
  LiveRestoreTest() {
    EXPECT_TRUE(client_->create_node(get_node("/").handle, "books", {}));
    write_file("/books/ledger", std::string(100'000, 'o'));
    run_on_server(0, {"backup", base_});
    write_file("/books/ledger", ledger_);
  }

  void save_state() {
    run_on_server(0, GetParam() == Source::kSnapshot
                         ? std::vector<std::string>{"admin", "create-snapshot", "before-close"}
                         : std::vector<std::string>{"backup", increment_, "--base", base_});
  }

  std::string restore(int exit_code, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"restore", base_, increment_});
    if (GetParam() == Source::kSnapshot) {
      arguments[1] = "--snapshot";
      arguments[2] = "before-close";
    }
    return run_on_server(exit_code, arguments);
  }

  const std::string base_ = directory_.get_path("base");
  const std::string increment_ = directory_.get_path("increment");
  const std::string ledger_ = std::string(60'000, 'a') + std::string(40'000, 'o');
};

INSTANTIATE_TEST_SUITE_P(Sources, LiveRestoreTest,
                         testing::Values(Source::kSnapshot, Source::kIncrementalBackup));

TEST_P(LiveRestoreTest, RecallsTheDelegationAndReplacesWhatItsHolderHasCached) {
  save_state();
  const client::File file = write_file("/books/ledger", "mistake", 8192);
  ASSERT_TRUE(file.set_size(20'000));
  ASSERT_TRUE(wait_until([&] { return file.lock({}) && file.unlock({}) && file.is_delegated(); }));
  EXPECT_EQ(read_file(file).size(), 20'000);
  const uint64_t change = file.get_attributes()->change;

  restore(0, {"--path", "/books/ledger"});
  EXPECT_GE(client_->get_statistics().recall_count, 1);
  EXPECT_EQ(read_file(file), ledger_);
  EXPECT_GT(file.get_attributes()->change, change);
  EXPECT_THAT(restore(0, {"--path", "/books/ledger"}), HasSubstr("already present: 1"));
}

TEST_P(LiveRestoreTest, RestoresAclsAndExtendedAttributes) {
  const std::string acl = "user::rwx,user:7:r-x,group::---,mask::r-x,other::---";
  const auto set_attribute = [&](const char* path, const char* name, const char* value) {
    EXPECT_TRUE(client_->change_path_extended_attribute(path, {name, value}));
  };
  write_file("/books/plain", "");
  ASSERT_TRUE(client_->set_path_attributes("/books", {.access_acl = acl, .default_acl = acl}));
  const std::string inherited_acl =
      write_file("/books/inherited", "").get_node().attributes.access_acl;
  ASSERT_NE(inherited_acl, "");
  set_attribute("/books/ledger", "user.reviewer", "kim");
  set_attribute("/books/inherited", "user.reviewer", "lee");
  save_state();
  ASSERT_TRUE(client_->remove_path("/books/plain") && client_->remove_path("/books/inherited"));
  ASSERT_TRUE(client_->set_path_attributes("/books", {.access_acl = ""}));
  ASSERT_TRUE(client_->set_path_attributes("/books/ledger", {.access_acl = acl}));
  set_attribute("/books/ledger", "user.reviewer", "mistake");
  set_attribute("/books/ledger", "user.added", "mistake");

  restore(0, {"--path", "/books"});
  EXPECT_EQ(get_node("/books").attributes.access_acl, acl);
  EXPECT_EQ(get_node("/books").attributes.default_acl, acl);
  EXPECT_EQ(get_node("/books/plain").attributes.access_acl, "");
  EXPECT_EQ(get_node("/books/inherited").attributes.access_acl, inherited_acl);
  EXPECT_EQ(client_->get_extended_attribute(get_node("/books/inherited").handle, "user.reviewer"),
            "lee");
  const client::Node ledger = get_node("/books/ledger");
  EXPECT_EQ(ledger.attributes.access_acl, "");
  EXPECT_EQ(client_->list_extended_attributes(ledger.handle),
            std::vector<std::string>{"user.reviewer"});
  EXPECT_EQ(client_->get_extended_attribute(ledger.handle, "user.reviewer"), "kim");
}

TEST_P(LiveRestoreTest, ChangesNothingWhileAnyFileOfTheSubtreeIsLocked) {
  const client::File index = write_file("/books/index", "index");
  save_state();
  write_file("/books/ledger", "mistake");
  ASSERT_TRUE(index.lock({.range = {4096, 1}, .type = client::LockType::kShared}));
  EXPECT_THAT(
      restore(1, {"--path", "/books"}),
      testing::AllOf(HasSubstr("/books/index: it is locked"), HasSubstr("nothing was restored")));
  EXPECT_EQ(read_file("/books/ledger").substr(0, 7), "mistake");
  EXPECT_FALSE(index.is_lost());

  ASSERT_TRUE(index.unlock({}));
  restore(0, {"--path", "/books"});
  EXPECT_EQ(read_file("/books/ledger"), ledger_);
  EXPECT_TRUE(index.lock({.timeout = client::kNoWait}));
}

TEST_P(LiveRestoreTest, RecreatesADeletedSubtreeAndKeepsNewerFiles) {
  constexpr uint64_t kDistantOffset = uint64_t{1} << 36;
  const client::Handle books = get_node("/books").handle;
  const client::Handle year = client_->create_node(books, "2026", {.mode = 0750}).value().handle;
  const client::Node sparse = write_file("/books/2026/sparse", "end", kDistantOffset).get_node();
  const client::Attributes expected =
      client_->set_attributes(sparse.handle, {.mode = 0640, .modify_time = timespec{1000, 5}})
          .value();
  ASSERT_TRUE(client_->create_link(sparse.handle, year, "link"));
  ASSERT_TRUE(client_->create_node(year, "latest", {client::FileType::kSymlink, 0777, "sparse"}));
  write_file("/books/holes", "end", 300'000);
  save_state();
  for (const char* name : {"sparse", "link", "latest"}) ASSERT_TRUE(client_->remove(year, name));
  ASSERT_TRUE(client_->remove(books, "2026"));
  write_file("/books/holes", "in a hole", 100'000);
  write_file("/books/newer", "newer");

  restore(0, {"--path", "/books/2026/latest"});
  EXPECT_EQ(client_->read_link(get_node("/books/2026/latest").handle), "sparse");
  restore(0, {"--path", "/"});
  EXPECT_EQ(get_node("/books/2026").attributes.mode, 0750);
  const client::Attributes restored = get_node("/books/2026/link").attributes;
  EXPECT_EQ(std::tie(restored.mode, restored.uid, restored.size, restored.modify_time.tv_sec),
            std::tie(expected.mode, expected.uid, expected.size, expected.modify_time.tv_sec));
  EXPECT_EQ(restored.link_count, 2);
  EXPECT_EQ(read_file("/books/2026/sparse", kDistantOffset), "end");
  EXPECT_EQ(read_file("/books/holes"), std::string(300'000, '\0') + "end");
  EXPECT_EQ(read_file("/books/newer"), "newer");
}

TEST_P(LiveRestoreTest, RestoresDataThatSpansARegionOfTheSpoolFile) {
  constexpr uint64_t kOffset = (uint64_t{1} << 30) - 70'000;
  write_file("/books/sparse", ledger_, kOffset);
  save_state();
  restore(0, {"--path", "/books/sparse", "--to", "/copy"});
  EXPECT_TRUE(read_file("/copy", kOffset) == ledger_);
}

TEST_P(LiveRestoreTest, RestoresUnderAnotherPathAndRefusesWhatDoesNotFit) {
  save_state();
  const client::File file = write_file("/books/ledger", "newer");
  ASSERT_TRUE(file.lock({}));
  restore(0, {"--path", "/books", "--to", "/old-books"});
  EXPECT_EQ(read_file("/old-books/ledger"), ledger_);
  EXPECT_EQ(read_file(file).substr(0, 5), "newer");
  EXPECT_THAT(restore(1, {"--path", "/books/ledger", "--to", "/books"}),
              HasSubstr("/books exists as another type of file"));
  EXPECT_THAT(restore(1, {"--path", "/books", "--to", "/missing/books"}),
              HasSubstr("no directory /missing"));
  EXPECT_THAT(restore(1, {"--path", "/missing"}), HasSubstr("has no file /missing"));
}

// An unset shell variable gives an empty argument.
TEST_P(LiveRestoreTest, RefusesAnEmptyPath) {
  constexpr int kUsageError = 105;
  save_state();
  write_file("/books/ledger", "newer");
  EXPECT_THAT(restore(kUsageError, {"--path", ""}), HasSubstr("--path: must not be empty"));
  EXPECT_THAT(restore(kUsageError, {"--path", "/books/ledger", "--to", ""}),
              HasSubstr("--to: must not be empty"));
  EXPECT_EQ(read_file("/books/ledger").substr(0, 5), "newer");
}

TEST_P(LiveRestoreTest, KeepsTheBytesOfNamesThatAreNotUtf8) {
  const std::string path = "/books/\xe9tat";
  const client::File file = write_file(path, "december");
  save_state();
  write_file(path, "mistake");
  restore(0, {"--path", "/books/ledger", "--to", path + ".old"});
  EXPECT_TRUE(client_->resolve_path(path + ".old"));
  restore(0, {"--path", path});
  EXPECT_EQ(read_file(file), "december");
  EXPECT_THAT(run_on_server(0, {"admin", "--json", "recall", path}), HasSubstr("\"files\": 1"));
}

TEST_P(LiveRestoreTest, KeepsAFileToWhichARestoredNameHasBecomeALink) {
  const client::Handle books = get_node("/books").handle;
  const auto force_link = [&](const std::string& path, const char* name) {
    static_cast<void>(client_->remove(books, name));
    ASSERT_TRUE(client_->create_link(get_node(path).handle, books, name));
  };
  write_file("/books/current", "december");
  write_file("/books/index", "index");
  save_state();
  write_file("/books/january", "january");
  force_link("/books/january", "current");
  force_link("/books/ledger", "index");
  restore(0, {"--path", "/books"});
  EXPECT_EQ(read_file("/books/january"), "january");
  EXPECT_EQ(read_file("/books/current"), "december");
  EXPECT_EQ(read_file("/books/index"), "index");
  EXPECT_TRUE(read_file("/books/ledger") == ledger_);

  write_file("/books/ledger", "newer");
  force_link("/books/ledger", "old");
  restore(0, {"--path", "/books/ledger", "--to", "/books/old"});
  EXPECT_TRUE(read_file("/books/old") == ledger_);
  EXPECT_EQ(read_file("/books/ledger").substr(0, 5), "newer");
}

TEST_P(LiveRestoreTest, ARestoreThatWaitsForARecallEndsWithTheServer) {
  save_state();
  TcpProxy proxy{server_.get_address()};
  const auto holder = client::Client::connect({.addresses = {proxy.get_address()}}).value();
  const client::File file = holder->open("/books/ledger").value();
  ASSERT_TRUE(wait_until([&] { return file.lock({}) && file.unlock({}) && file.is_delegated(); }));
  proxy.hold_traffic();
  auto output = std::async(std::launch::async, [&] { return restore(1, {"--path", "/books"}); });
  ASSERT_TRUE(wait_until([&] { return proxy.get_buffered_byte_count(Direction::kToClient) > 0; }));
  EXPECT_EQ(server_.terminate(), 0);
  EXPECT_THAT(output.get(), HasSubstr("the restore was interrupted"));
}

TEST_P(LiveRestoreTest, ChangesNothingIfADirectoryIsRenamedBeforeItsFilesAreLocked) {
  ASSERT_TRUE(client_->create_node(get_node("/books").handle, "current", {}));
  write_file("/books/current/index", "december");
  save_state();
  write_file("/books/current/index", "january!");
  TcpProxy proxy{server_.get_address()};
  const auto holder = client::Client::connect({.addresses = {proxy.get_address()}}).value();
  const client::File file = holder->open("/books/ledger").value();
  ASSERT_TRUE(wait_until([&] { return file.lock({}) && file.unlock({}) && file.is_delegated(); }));
  proxy.hold_traffic();
  auto output = std::async(std::launch::async, [&] { return restore(1, {"--path", "/books"}); });
  EXPECT_TRUE(wait_until([&] {
    return run_on_server(0, {"admin", "locks", "/books/current/index"}).find("restore") !=
           std::string::npos;
  }));
  EXPECT_TRUE(
      client_->rename(get_node("/books").handle, "current", get_node("/").handle, "archive"));
  proxy.release_traffic();
  EXPECT_THAT(output.get(), HasSubstr("nothing was restored"));
  EXPECT_EQ(read_file("/archive/index"), "january!");
}

TEST_F(RunningServerTest, ABackupAndASnapshotWaitForAClientThatMayResendWrites) {
  TcpProxy proxy{server_.get_address()};
  const auto writer = client::Client::connect({.addresses = {proxy.get_address()}}).value();
  const auto file = writer->open("/ledger", {.creation = client::Creation::kCreateNew}).value();
  ASSERT_TRUE(file.lock({}));
  const std::string_view record = "unstable record";
  ASSERT_TRUE(file.write(0, std::as_bytes(std::span{record}), client::Stability::kUnstable));
  proxy.hold_traffic();
  server_.restart();
  const std::string path = directory_.get_path("backup");
  const std::string data_directory = server_.get_data_directory();
  ChildProcess backup{{get_program_path(), "backup", path, "--data-dir", data_directory}};
  ChildProcess snapshot{
      {get_program_path(), "admin", "create-snapshot", "daily", "--data-dir", data_directory}};
  for (ChildProcess* command : {&backup, &snapshot}) {
    EXPECT_TRUE(
        wait_until([&] { return command->get_output().find("may resend") != std::string::npos; }));
  }
  proxy.release_traffic();
  EXPECT_EQ(snapshot.wait_for_exit(), 0) << snapshot.get_output();
  ASSERT_EQ(backup.wait_for_exit(), 0) << backup.get_output();
  EXPECT_NE(read_text_file(path).find(record), std::string::npos);
}

TEST_F(RunningServerTest, SnapshotsSurviveACrashUntilTheyAreDeleted) {
  write_file("/ledger", "before");
  run_on_server(0, {"admin", "create-snapshot", "2026-01"});
  write_file("/ledger", "after!");
  EXPECT_THAT(run_on_server(1, {"admin", "create-snapshot", "2026-01"}),
              HasSubstr("already exists"));
  EXPECT_THAT(run_on_server(1, {"admin", "create-snapshot", "a/b"}), HasSubstr("letters, digits"));
  client_->shut_down();
  server_.restart();
  EXPECT_THAT(run_on_server(0, {"admin", "snapshots"}), HasSubstr("2026-01"));

  const std::string backup = directory_.get_path("backup");
  run_on_server(0, {"backup", backup, "--snapshot", "2026-01"});
  run_rangefs(0, {"restore", backup, "--data-dir", data_});
  run_rangefs(0, {"export", output_, "--data-dir", data_});
  EXPECT_EQ(read_text_file(output_ / "ledger"), "before");

  run_on_server(0, {"admin", "delete-snapshot", "2026-01"});
  EXPECT_THAT(run_on_server(1, {"admin", "delete-snapshot", "2026-01"}), HasSubstr("no snapshot"));
  EXPECT_THAT(run_on_server(1, {"restore", "--snapshot", "2026-01", "--path", "/"}),
              HasSubstr("2026-01"));
}

TEST_F(RunningServerTest, DamageFailsABackupUntilTheFileIsRestored) {
  const std::string backup = directory_.get_path("backup");
  const std::string ledger = std::string(8192, 'a') + "marker" + std::string(8192, 'b');
  write_file("/ledger", ledger);
  run_on_server(0, {"backup", backup});
  damage_block("marker");

  EXPECT_THAT(run_on_server(1, {"backup", backup}), HasSubstr("cannot read /ledger"));
  run_on_server(0, {"restore", backup, "--path", "/ledger"});
  run_on_server(0, {"backup", backup});
  EXPECT_EQ(read_file("/ledger"), ledger);
}

TEST_F(RunningServerTest, ABackupOfADamagedStoreHasEverythingElseAndNamesTheFile) {
  const std::string backup = directory_.get_path("backup");
  const std::string tail(5000, 'b');
  write_file("/ledger", std::string(8192, 'a') + "marker" + std::string(4090, 'm') + tail);
  write_file("/other", "intact");
  damage_block("marker");

  EXPECT_THAT(run_on_server(1, {"backup", backup}), HasSubstr("cannot read /ledger"));
  EXPECT_THAT(run_on_server(1, {"backup", backup}), HasSubstr("backup.incomplete"));
  EXPECT_THAT(run_on_server(1, {"backup", backup + "-2", "--base", backup}), HasSubstr("/ledger"));
  EXPECT_THAT(run_rangefs(1, {"check", "--backup", backup + ".incomplete"}), HasSubstr("/ledger"));
  ASSERT_THAT(run_rangefs(1, {"restore", backup, "--data-dir", data_}), HasSubstr("/ledger"));
  const auto store = open_store();
  EXPECT_EQ(read_all(*store, store->lookup_name(kRootFileId, "other").value()), "intact");
  const FileId file_id = store->lookup_name(kRootFileId, "ledger").value();
  EXPECT_EQ(read_range(*store, file_id, 0, 8192), std::string(8192, 'a'));
  EXPECT_EQ(read_range(*store, file_id, 12288, 8192), tail);
  std::string lost(1, '?');
  EXPECT_EQ(get_error_kind(store->read_file_blocking(file_id, 8192, lost)), IoErrorKind::kCorrupt);

  EXPECT_THAT(run_on_server(1, {"restore", backup, "--path", "/", "--to", "/copy"}),
              HasSubstr("/copy/ledger: 4096 bytes, the first at offset 8192"));
  EXPECT_FALSE(client_->resolve_path("/copy/ledger"));
  const auto entries = client_->read_directory(get_node("/copy").handle, 0).value().entries;
  const std::string name = std::ranges::min(entries, {}, &client::DirectoryEntry::name).name;
  EXPECT_THAT(name, testing::StartsWith("ledger.incomplete-"));
  EXPECT_EQ(read_file("/copy/" + name, 12288), tail);
  EXPECT_EQ(read_file("/copy/other"), "intact");
}

TEST_F(RunningServerTest, APartlyRestoredFileCannotBeLockedUntilARestoreCompletes) {
  const std::string intact_backup = directory_.get_path("intact");
  const std::string ledger = std::string(8192, 'a') + "marker";
  write_file("/ledger", ledger);
  run_on_server(0, {"backup", intact_backup});
  write_file("/ledger", std::string(12288, 'n'));
  ASSERT_TRUE(call_admin_command(
      server_.get_data_directory(), kRestoreStepCommandName,
      {{"file_id", get_node("/ledger").attributes.file_id}, {"is_marked", true}}));
  write_file("/other", "makes the mark durable");
  const auto lock_after_restart = [&] {
    client_.reset();
    server_.restart();
    client_ = client::Client::connect({.addresses = {server_.get_address()}}).value();
    return client_->open("/ledger").value().lock({});
  };
  const auto locked = client_->open("/ledger").value().lock({});
  ASSERT_FALSE(locked);
  EXPECT_EQ(get_errno(locked.error()), EIO);
  EXPECT_FALSE(lock_after_restart());
  EXPECT_THAT(run_on_server(0, {"admin", "health"}), HasSubstr("/ledger, are partly restored"));
  run_on_server(0, {"restore", intact_backup, "--path", "/ledger"});
  EXPECT_TRUE(lock_after_restart());
  EXPECT_EQ(read_file("/ledger"), ledger);
}

TEST_F(RunningServerTest, APartlyRestoredFileIsDeletedWithItsLastName) {
  const client::File file = write_file("/ledger", "ledger");
  const FileId file_id = file.get_node().attributes.file_id;
  ASSERT_TRUE(call_admin_command(server_.get_data_directory(), kRestoreStepCommandName,
                                 {{"file_id", file_id}, {"is_marked", true}}));
  ASSERT_TRUE(client_->remove_path("/ledger"));
  ASSERT_TRUE(file.close());
  client_.reset();
  ASSERT_EQ(server_.terminate(), 0);
  server_.start();
  ASSERT_EQ(server_.terminate(), 0);
  EXPECT_FALSE(unwrap(LogStore::open(server_.get_data_directory()))->get_metadata(file_id));
  run_on_server(0, {"check"});
}

TEST_F(RunningServerTest, ARestoreOfAMissingFileWaitsForTheFirstLeaseOfARestoredStore) {
  const std::string sunday = directory_.get_path("sunday");
  const std::string monday = directory_.get_path("monday");
  run_on_server(0, {"backup", sunday});
  write_file("/ledger", "monday");
  run_on_server(0, {"backup", monday});
  client_.reset();
  ASSERT_EQ(server_.terminate(), 0);
  std::filesystem::remove_all(server_.get_data_directory());
  run_on_server(0, {"restore", sunday});
  server_.start();
  ChildProcess restore{{get_program_path(), "restore", monday, "--path", "/ledger", "--data-dir",
                        server_.get_data_directory()}};
  ASSERT_TRUE(wait_until([&] { return restore.get_output().find("grace") != std::string::npos; }));
  EXPECT_EQ(server_.terminate(), 0);
  EXPECT_EQ(restore.wait_for_exit(), 1);
  EXPECT_THAT(restore.get_output(), HasSubstr("the restore was interrupted"));
}

TEST_F(RunningServerTest, ARestoredStoreServesOnlyReadsDuringItsFirstLeaseEvenAfterARestart) {
  const std::string backup = directory_.get_path("backup");
  write_file("/ledger", "sunday");
  run_on_server(0, {"backup", backup});
  client_.reset();
  ASSERT_EQ(server_.terminate(), 0);
  std::filesystem::remove_all(server_.get_data_directory());
  run_on_server(0, {"restore", backup});
  server_.start();
  server_.restart();
  client_ = client::Client::connect({.addresses = {server_.get_address()}}).value();
  const client::File file = client_->open("/ledger", {.access = client::Access::kRead}).value();
  EXPECT_EQ(read_file(file), "sunday");
  constexpr std::chrono::milliseconds kTimeout{300};
  EXPECT_FALSE(file.lock({.type = client::LockType::kShared, .timeout = kTimeout}));
  EXPECT_FALSE(client_->open("/ledger", {.timeout = kTimeout}));
  EXPECT_THAT(run_on_server(0, {"admin", "grace"}), HasSubstr("before the restore"));
}

TEST_F(RunningServerTest, ARestoreFailsIfTheSnapshotSharesTheDamagedBlock) {
  write_file("/ledger", std::string(8192, 'a') + "marker");
  run_on_server(0, {"admin", "create-snapshot", "close"});
  damage_block("marker");
  EXPECT_THAT(run_on_server(1, {"restore", "--snapshot", "close", "--path", "/"}),
              HasSubstr("/ledger: 6 bytes, the first at offset 8192, are damaged"));
}

// The fixture is a backup that version 0.1.0 made while /books/busy was truncated and rewritten.
TEST_F(RunningServerTest, RestoresABackupOfFormatVersion1) {
  const std::string backup = directory_.get_path("version1.rangefs");
  std::filesystem::copy_file(RANGEFS_FIXTURE_DIRECTORY "/version1.rangefs.gz", backup + ".gz");
  ASSERT_EQ(run_command({"gzip", "-d", backup + ".gz"}).exit_code, 0);
  std::string expected(20'000, '\0');
  expected.replace(0, 5, "start").replace(19'997, 3, "end");
  const std::string busy = "oo" + std::string(8998, '\0') + "new";
  run_rangefs(0, {"check", "--backup", backup});
  run_rangefs(0, {"restore", backup, "--data-dir", data_});
  run_rangefs(0, {"check", "--data-dir", data_});
  run_rangefs(0, {"export", output_, "--data-dir", data_});
  EXPECT_EQ(read_text_file(output_ / "books/ledger"), expected);
  EXPECT_EQ(read_text_file(output_ / "books/busy"), busy);
  EXPECT_EQ(std::filesystem::read_symlink(output_ / "books/latest"), "ledger");

  run_on_server(0, {"restore", backup, "--path", "/books"});
  EXPECT_EQ(read_file("/books/ledger"), expected);
  EXPECT_EQ(read_file("/books/busy"), busy);
  EXPECT_FALSE(client_->resolve_path("/books/removed"));
  EXPECT_EQ(get_node("/books/ledger").attributes.uid, 1234);
}

}  // namespace
}  // namespace rangefs
