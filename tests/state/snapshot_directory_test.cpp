#include "state/protocol_fixture.h"
#include "wire/name_types.h"

namespace rangefs::nfs {
namespace {

/// The snapshot "sunday" has /team/ledger, which anyone may read. It has changed since.
class SnapshotDirectoryTest : public ProtocolTest {
 protected:
  SnapshotDirectoryTest() {
    store->write_file(file_id_, 0, "old").value();
    store->create_named_snapshot("sunday").value();
    store->write_file(file_id_, 0, "new").value();
  }

  FileId create_node(FileId directory_id, std::string_view name, FileType type, uint32_t mode) {
    return store->create_file(directory_id, name, {type, {.mode = mode}})->metadata.file_id;
  }

  static Reply look_up_ledger(TestClient& client) {
    return client.call_server(PutRootFhArgs{}, LookupArgs{"team"}, LookupArgs{".snapshot"},
                              LookupArgs{"sunday"}, LookupArgs{"ledger"}, GetFhArgs{});
  }
  std::string get_handle() { return look_up_ledger(client_).get_result<std::string>(Op::kGetFh); }

  /// The data, or the name of the error.
  static std::string read_file(TestClient& client, const std::string& handle) {
    const Reply reply = client.call_server(PutFhArgs{handle}, ReadArgs{.count = 100});
    if (reply.status != Status::kOk) return format_status(reply.status);
    return std::string{reply.get_result<ReadResult>(Op::kRead).data};
  }

  const std::string denied_{format_status(Status::kAccess)};
  const FileId team_id_ = create_node(kRootFileId, "team", FileType::kDirectory, 0777);
  const FileId private_id_ = create_node(kRootFileId, "private", FileType::kDirectory, 0700);
  const FileId file_id_ = create_node(team_id_, "ledger", FileType::kRegular, 0666);
  TestClient& client_ = add_client("clerk");
};

TEST_F(SnapshotDirectoryTest, ServesOldDataAcrossRestartsUntilTheSnapshotIsDeleted) {
  const std::string handle = get_handle();
  store->remove_entry(team_id_, "ledger").value();
  store->delete_orphan(file_id_);
  store->remove_entry(kRootFileId, "team").value();
  create_node(kRootFileId, "team", FileType::kDirectory, 0755);
  EXPECT_EQ(read_file(client_, get_handle()), "old");

  restart_server();
  client_.establish_session();
  EXPECT_EQ(read_file(client_, handle), "old");
  store->delete_named_snapshot("sunday").value();
  EXPECT_EQ(read_file(client_, handle), format_status(Status::kStale));
  EXPECT_EQ(look_up_ledger(client_).status, Status::kNoEnt);
  const OpenArgs reclaim{.share_access = kShareRead, .claim = {.type = ClaimType::kPrevious}};
  EXPECT_EQ(client_.call_server(PutFhArgs{handle}, reclaim).status, Status::kOk);
}

TEST_F(SnapshotDirectoryTest, ChangesNothing) {
  const std::string handle = get_handle();
  const PutFhArgs put_file{handle};
  const PutRootFhArgs root;
  const LookupArgs directory{".snapshot"};
  const LogPosition position = store->get_last_position();
  EXPECT_EQ(client_.call_server(put_file, WriteArgs{.data = "x"}).status, Status::kRoFs);
  EXPECT_EQ(client_.call_server(put_file, SetAttrArgs{}).status, Status::kRoFs);
  EXPECT_EQ(client_.call_server(root, directory, RemoveArgs{"sunday"}).status, Status::kRoFs);
  EXPECT_EQ(client_.call_server(root, RemoveArgs{".snapshot"}).status, Status::kRoFs);
  EXPECT_EQ(client_.call_server(put_file, SaveFhArgs{}, root, LinkArgs{"link"}).status,
            Status::kXDev);
  EXPECT_EQ(client_.call_server(root, SaveFhArgs{}, RenameArgs{"team", ".snapshot"}).status,
            Status::kExist);
  EXPECT_EQ(client_.get_reply(client_.send_open(".snapshot")).status, Status::kIsDir);
  EXPECT_EQ(store->get_last_position(), position);
}

TEST_F(SnapshotDirectoryTest, AnEntryWithItsNameHidesIt) {
  create_node(team_id_, ".snapshot", FileType::kDirectory, 0755);
  EXPECT_EQ(look_up_ledger(client_).status, Status::kNoEnt);
}

TEST_F(SnapshotDirectoryTest, DeniesWhatTheCurrentTreeDenies) {
  const std::string handle = get_handle();
  for (const FileId file_id : {kRootFileId, team_id_, file_id_}) {
    store->update_metadata(file_id, {.mode = 0700}).value();
    EXPECT_EQ(read_file(client_, handle), denied_) << "file_id=" << file_id;
    store->update_metadata(file_id, {.mode = 0755}).value();
  }
  for (const auto& [directory_id, name] :
       {std::pair{team_id_, "ledger"}, std::pair{kRootFileId, "team"}}) {
    store->rename_entry(directory_id, name, private_id_, "moved").value();
    EXPECT_EQ(read_file(client_, handle), denied_) << "name=" << name;
    store->rename_entry(private_id_, "moved", directory_id, name).value();
  }
  store->rename_entry(team_id_, "ledger", team_id_, "renamed").value();
  EXPECT_EQ(read_file(client_, handle), "old");
  create_node(team_id_, "ledger", FileType::kRegular, 0600);
  EXPECT_EQ(read_file(client_, handle), denied_);
}

TEST_F(SnapshotDirectoryTest, ExecutePermissionAllowsReadingOnlyIfTheSnapshotIsExecuteOnly) {
  const auto read_after_restriction = [&](uint32_t snapshot_mode) {
    store->delete_named_snapshot("sunday").value();
    store->update_metadata(file_id_, {.mode = snapshot_mode}).value();
    store->create_named_snapshot("sunday").value();
    store->update_metadata(file_id_, {.mode = 0711}).value();
    return read_file(client_, get_handle());
  };
  EXPECT_EQ(read_after_restriction(0755), denied_);
  EXPECT_EQ(read_after_restriction(0711), "new");
}

TEST_F(SnapshotDirectoryTest, DeniesWhatTheSnapshotDenies) {
  store->rename_entry(kRootFileId, "team", private_id_, "team").value();
  store->create_named_snapshot("monday").value();
  store->update_metadata(private_id_, {.mode = 0755}).value();
  EXPECT_EQ(client_
                .call_server(PutRootFhArgs{}, LookupArgs{"private"}, LookupArgs{"team"},
                             LookupArgs{".snapshot"}, LookupArgs{"monday"})
                .status,
            Status::kAccess);
}

TEST_F(SnapshotDirectoryTest, ObeysTheClientsRule) {
  const std::string handle = get_handle();
  const auto limit_client = [&](const char* subtree) {
    client_.access.subtrees = {{subtree, AccessLevel::kRead}};
    client_.replace_connection();
  };
  limit_client("/private");
  EXPECT_EQ(read_file(client_, handle), denied_);
  EXPECT_EQ(client_.call_server(PutRootFhArgs{}, LookupArgs{".snapshot"}).status, Status::kAccess);
  limit_client("/team");
  EXPECT_EQ(read_file(client_, get_handle()), "old");
  store->rename_entry(team_id_, "ledger", kRootFileId, "ledger").value();
  EXPECT_EQ(read_file(client_, handle), denied_);
}

TEST_F(SnapshotDirectoryTest, AnAlteredFilehandleReachesNoOtherFile) {
  for (int index = 0; index < 8; ++index) {
    const FileId id = create_node(team_id_, std::to_string(index), FileType::kRegular, 0666);
    store->write_file(id, 0, "secret").value();
  }
  store->delete_named_snapshot("sunday").value();
  store->create_named_snapshot("sunday").value();
  const std::string handle = get_handle();
  for (size_t index = 0; index < handle.size(); ++index) {
    for (int change = 1; change < 32; ++change) {
      std::string altered = handle;
      altered[index] = static_cast<char>(altered[index] + change);
      EXPECT_NE(read_file(client_, altered), "secret");
    }
  }
}

TEST_F(SnapshotDirectoryTest, ParentsLeadBackToTheCurrentDirectory) {
  const LookupPArgs parent;
  const Reply reply = client_.call_server(
      PutRootFhArgs{}, LookupArgs{".snapshot"}, LookupArgs{"sunday"}, LookupArgs{"team"}, parent,
      parent, parent, LookupArgs{"team"}, LookupArgs{"ledger"}, GetFhArgs{});
  EXPECT_EQ(read_file(client_, reply.get_result<std::string>(Op::kGetFh)), "new");
}

}  // namespace
}  // namespace rangefs::nfs
