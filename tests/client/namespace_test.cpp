#include <sys/stat.h>

#include <random>
#include <set>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

class NamespaceTest : public ClientFixture {
 protected:
  Client& client_ = connect_client();
  Handle root_ = get_value(client_.resolve_path("/")).handle;
};

TEST_F(NamespaceTest, OnlyDefaultModesFollowTheCurrentUmask) {
  const auto create_file = [&](const char* name, std::optional<uint32_t> mode) {
    const OpenOptions options{.creation = Creation::kCreateNew, .mode = mode};
    return get_value(client_.open(name, options)).get_node().attributes.mode;
  };
  const mode_t previous_mask = umask(027);
  EXPECT_EQ(create_file("default", {}), 0640);
  EXPECT_EQ(create_file("explicit", 0666), 0666);
  umask(003);
  EXPECT_EQ(get_value(client_.create_node(root_, "directory", {})).attributes.mode, 0774);
  EXPECT_EQ(get_value(client_.create_node(root_, "fifo", {FileType::kFifo})).attributes.mode, 0664);
  EXPECT_EQ(umask(previous_mask), 003);
}

TEST_F(NamespaceTest, CreatesLinksRenamesAndRemoves) {
  const Node directory = get_value(client_.create_node(root_, "books", {.mode = 0750}));
  EXPECT_EQ(directory.attributes.mode, 0750);
  EXPECT_EQ(get_value(client_.lookup(directory.handle, "..")).handle, root_);
  const File file = open_file(client_, "/books//./2026");
  EXPECT_EQ(
      get_value(client_.create_link(file.get_node().handle, root_, "alias")).attributes.link_count,
      2);
  const Node link = get_value(
      client_.create_node(root_, "link", {.type = FileType::kSymlink, .link_target = "books"}));
  EXPECT_EQ(get_value(client_.read_link(link.handle)), "books");

  get_value(client_.rename(directory.handle, "2026", root_, "moved"));
  EXPECT_EQ(get_value(client_.resolve_path("moved")).handle, file.get_node().handle);
  for (const char* name : {"books", "alias", "moved"}) get_value(client_.remove(root_, name));
  get_value(write_text(file, 0, "a removed file stays open"));
  EXPECT_EQ(read_text(file, 2, 7), "removed");
  EXPECT_GT(get_value(client_.get_usage(root_)).total_bytes, 0);
}

TEST_F(NamespaceTest, MapsErrorsToErrno) {
  open_file(client_);
  const auto missing = client_.open("books/missing");
  EXPECT_EQ(format_error(missing.error()), "books/missing: No such file or directory");
  EXPECT_EQ(get_result_errno(client_.open("ledger", {.creation = Creation::kCreateNew})), EEXIST);
  EXPECT_EQ(get_result_errno(client_.open("ledger/child")), ENOTDIR);
  EXPECT_EQ(get_result_errno(client_.open("/")), EISDIR);
  EXPECT_EQ(get_result_errno(client_.open("../ledger")), EINVAL);
  EXPECT_EQ(get_result_errno(client_.open(std::string(300, 'n'))), ENAMETOOLONG);
  EXPECT_EQ(get_result_errno(client_.lookup(root_, std::string(2 << 20, 'n'))), ENAMETOOLONG);

  EXPECT_EQ(get_result_errno(client_.get_attributes({"not a handle"})), ESTALE);
}

TEST_F(NamespaceTest, AppliesTheCallersCredentialsToEveryOpen) {
  const Credentials owner{1001, 1001};
  const Credentials stranger{1002, 1002};
  const File file = get_value(
      client_.open("private", {.creation = Creation::kCreateNew, .mode = 0600, .caller = owner}));
  const Handle& handle = file.get_node().handle;
  EXPECT_EQ(file.get_node().attributes.uid, 1001);
  EXPECT_EQ(get_result_errno(client_.open("private", {.caller = stranger})), EACCES);
  EXPECT_EQ(get_result_errno(client_.open_handle(handle, {.caller = stranger})), EACCES);
  EXPECT_EQ(get_result_errno(client_.check_access(handle, R_OK, stranger)), EACCES);
  EXPECT_EQ(get_result_errno(client_.check_access(handle, X_OK, owner)), EACCES);
  EXPECT_TRUE(client_.check_access(handle, R_OK | W_OK, owner));

  const Attributes changed = get_value(
      client_.set_attributes(handle, {.mode = 0400, .modify_time = timespec{1234, 5}}, owner));
  EXPECT_EQ(changed.mode, 0400);
  EXPECT_EQ(changed.modify_time.tv_sec, 1234);
  EXPECT_EQ(get_value(file.set_size(10)).size, 10);
}

TEST_F(NamespaceTest, WidensAndTruncatesAnOpenFile) {
  get_value(write_text(open_file(client_), 0, "old"));
  const File reader = get_value(client_.open("ledger", {.access = Access::kRead}));
  const File writer =
      get_value(client_.open("ledger", {.truncate = true, .first_lock = LockRequest{}}));
  EXPECT_EQ(writer.get_node().attributes.size, 0);
  EXPECT_EQ(get_result_errno(write_text(reader, 0, "new")), EBADF);
  get_value(write_text(writer, 1, "new"));
  EXPECT_EQ(read_text(reader, 0, 9), std::string_view("\0new", 4));
  EXPECT_FALSE(reader.lock(make_try_lock({}, LockType::kShared)));
}

TEST_F(NamespaceTest, ListsADirectoryInPages) {
  std::set<std::string> expected_names;
  for (int index = 0; index < 100; ++index) {
    open_file(client_, *expected_names.insert(std::to_string(index)).first);
  }
  std::set<std::string> names;
  DirectoryPage page;
  for (uint64_t cookie = 0; !page.is_last;) {
    page = get_value(client_.read_directory(root_, cookie, 2048));
    EXPECT_LT(page.entries.size(), expected_names.size());
    for (const DirectoryEntry& entry : page.entries) {
      EXPECT_TRUE(names.insert(entry.name).second);
      EXPECT_EQ(entry.node.handle, get_value(client_.lookup(root_, entry.name)).handle);
      cookie = entry.cookie;
    }
  }
  EXPECT_EQ(names, expected_names);
}

TEST_F(NamespaceTest, TransfersMoreThanOneMessage) {
  std::string data((20 << 20) + 123, '\0');
  std::generate(data.begin(), data.end(), std::minstd_rand{});
  const File file = open_file(client_);
  get_value(write_text(file, 7, data, Stability::kUnstable));
  get_value(file.commit());
  EXPECT_TRUE(read_text(open_undelegated(), 7, data.size() + (5 << 20)) == data);
  EXPECT_EQ(read_text(file, data.size() + 7, 10), "");
  EXPECT_EQ(get_result_errno(write_text(file, kToEndOfFile - 1, "past the end")), EFBIG);
}

TEST_F(NamespaceTest, OpensAndClosesOneFileFromManyThreads) {
  open_file(client_);
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 100; ++round) {
        const File file = get_value(client_.open("ledger", {.first_lock = LockRequest{}}));
        const uint64_t size = get_value(file.get_attributes()).size;
        get_value(write_text(file, size, "x", Stability::kUnstable));
        if (round % 2 == 0) get_value(file.close());
      }
    });
  }
  threads.clear();
  EXPECT_EQ(get_value(client_.resolve_path("ledger")).attributes.size, 400);
  EXPECT_EQ(client_.get_statistics().lost_lock_count, 0);
}

}  // namespace
}  // namespace rangefs::client
