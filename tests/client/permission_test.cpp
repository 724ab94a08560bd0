#include <numeric>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

class PermissionTest : public ClientFixture {
 protected:
  void set_permissions(uint32_t mode, uint32_t gid) {
    const Handle handle = open_file(root_).get_node().handle;
    get_value(root_.set_attributes(handle, {.mode = mode, .gid = gid}));
  }

  Client& root_ = connect_client({.use_delegations = false, .credentials = Credentials{}});
};

TEST_F(PermissionTest, EveryOneOfManyGroupsGrantsAccess) {
  Credentials user{1000, 1000, std::vector<uint32_t>(1024)};
  std::iota(user.groups.begin(), user.groups.end(), 5000);
  Client& client = connect_client({.credentials = user});
  for (const uint32_t gid : {5000, 5016, 6023}) {
    set_permissions(0660, gid);
    EXPECT_TRUE(write_text(get_value(client.open("ledger")), 0, std::string(2 << 20, 'x'))) << gid;
    EXPECT_TRUE(root_.open("ledger", {.caller = user})) << gid;
  }
  set_permissions(0660, 6024);
  EXPECT_EQ(get_result_errno(client.open("ledger")), EACCES);
}

TEST_F(PermissionTest, LocksOfTwoUsersOfOneClientOutlastAModeChangeAndARestart) {
  set_permissions(0624, 2000);
  Client& mount = connect_client({.credentials = Credentials{}});
  const File writer =
      get_value(mount.open("ledger", {.access = Access::kWrite, .caller = {{2000, 2000}}}));
  const File reader =
      get_value(mount.open("ledger", {.access = Access::kRead, .caller = {{3000, 3000}}}));
  get_value(writer.lock({get_record(0)}));
  get_value(reader.lock({get_record(1), LockType::kShared}));
  set_permissions(0400, 0);
  server_.restart();
  EXPECT_TRUE(write_text(writer, 0, "entry"));
  EXPECT_EQ(read_text(reader, 0, 5), "entry");
  const File other = open_file(root_);
  for (const uint64_t index : {0, 1}) {
    EXPECT_EQ(get_error_code(other.lock(make_try_lock(get_record(index)))), ErrorCode::kWouldBlock);
  }
}

}  // namespace
}  // namespace rangefs::client
