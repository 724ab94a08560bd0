#include "state/protocol_fixture.h"
#include "wire/entry_lease_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// `lister_` leases the files "first" and "second", which `changer_` owns.
class EntryLeaseTest : public ProtocolTest {
 protected:
  EntryLeaseTest() {
    options.delegates_to_all_clients = false;
    options.directory_cache_lease = 500ms;
    options.read_clock = [this] { return now; };
    restart_server();
    lister_ = &add_client("lister");
    changer_ = &add_client("changer");
    advance_time(1s);
    for (const char* name : {"first", "second", "other"}) create_file(name, FileType::kRegular);
  }

  void create_file(std::string_view name, FileType type) {
    ASSERT_TRUE(store->create_file(kRootFileId, name,
                                   {.type = type, .metadata = {.mode = 0666, .uid = 1000}}));
  }
  Reply request_lease(std::vector<std::string_view> names) {
    return lister_->call_server(PutRootFhArgs{}, LeaseEntriesArgs{std::move(names), {Attr::kMode}});
  }
  /// Returns whether each name was leased.
  std::vector<bool> lease_entries(std::vector<std::string_view> names = {"first", "second"}) {
    const Reply reply = request_lease(std::move(names));
    std::vector<bool> is_leased;
    for (const auto& entry : reply.get_result<LeaseEntriesResult>(Op::kLeaseEntries).entries) {
      is_leased.push_back(entry.has_value());
    }
    return is_leased;
  }
  static uint32_t send_chmod(TestClient& client, std::string_view name) {
    const Attributes attributes{.mask = {Attr::kMode}, .mode = 0600};
    return client.send_request(
        PutRootFhArgs{}, LookupArgs{name},
        SetAttrArgs{.attributes = {attributes.mask, encode_attribute_values(attributes)}});
  }
  uint32_t send_rename(std::string_view source_name, std::string_view target_name) {
    return changer_->send_request(PutRootFhArgs{}, SaveFhArgs{},
                                  RenameArgs{source_name, target_name});
  }
  /// Expects that the request `xid` changes nothing until `lister_` has answered one recall.
  void check_recall(TestClient& client, uint32_t xid) {
    const auto get_change = [&] { return store->get_metadata(first_id_)->change; };
    EXPECT_FALSE(client.has_reply(xid));
    EXPECT_EQ(get_change(), first_change_);
    const auto callbacks = lister_->take_callbacks();
    ASSERT_EQ(callbacks.size(), 1);
    EXPECT_EQ(callbacks[0].op, CallbackOp::kRecallDirectory);
    lister_->answer_callback(callbacks[0], Status::kOk, uint32_t{0});
    EXPECT_EQ(client.get_reply(xid).status, Status::kOk);
  }
  void lease_files() {
    first_id_ = store->lookup_name(kRootFileId, "first").value();
    first_change_ = store->get_metadata(first_id_)->change;
    EXPECT_EQ(lease_entries(), (std::vector{true, true}));
  }

  TestClient* lister_ = nullptr;
  TestClient* changer_ = nullptr;
  FileId first_id_ = 0;
  uint64_t first_change_ = 0;
};

TEST_F(EntryLeaseTest, AttributeChangeWaitsForTheRecall) {
  lease_files();
  check_recall(*changer_, send_chmod(*changer_, "first"));
  // The recall has ended the whole lease.
  EXPECT_EQ(changer_->get_reply(send_chmod(*changer_, "second")).status, Status::kOk);
}

TEST_F(EntryLeaseTest, MarksTheFilesWithoutExtendedAttributes) {
  ASSERT_TRUE(
      store->update_metadata(*store->lookup_name(kRootFileId, "second"),
                             {.extended_attributes = ExtendedAttributes{{"reviewer", "kim"}}}));
  const auto result = lister_
                          ->call_server(PutRootFhArgs{},
                                        LeaseEntriesArgs{{"first", "second"}, {Attr::kLacksXattrs}})
                          .get_result<LeaseEntriesResult>(Op::kLeaseEntries);
  EXPECT_TRUE(result.entries.at(0).value().mask.has(Attr::kLacksXattrs));
  EXPECT_FALSE(result.entries.at(1).value().mask.has(Attr::kLacksXattrs));
}

TEST_F(EntryLeaseTest, ChangeByTheHolderWaitsForTheRecall) {
  lease_files();
  check_recall(*lister_, send_chmod(*lister_, "first"));
}

TEST_F(EntryLeaseTest, WriteWaitsForTheRecall) {
  lease_files();
  const OpenFile file = changer_->open_file("first");
  check_recall(*changer_, changer_->send_request(PutFhArgs{file.filehandle},
                                                 WriteArgs{.stateid = file.stateid, .data = "x"}));
}

TEST_F(EntryLeaseTest, TruncatingOpenWaitsForTheRecall) {
  lease_files();
  check_recall(*changer_, changer_->send_truncating_open("first"));
}

TEST_F(EntryLeaseTest, RemovalWaitsForTheRecall) {
  lease_files();
  check_recall(*changer_, changer_->send_request(PutRootFhArgs{}, RemoveArgs{"first"}));
}

TEST_F(EntryLeaseTest, LinkWaitsForTheRecall) {
  lease_files();
  check_recall(*changer_, changer_->send_request(PutRootFhArgs{}, LookupArgs{"first"}, SaveFhArgs{},
                                                 PutRootFhArgs{}, LinkArgs{"link"}));
}

TEST_F(EntryLeaseTest, RenameWaitsForTheRecall) {
  lease_files();
  check_recall(*changer_, send_rename("first", "renamed"));
}

TEST_F(EntryLeaseTest, ReplacementWaitsForTheRecall) {
  lease_files();
  check_recall(*changer_, send_rename("other", "first"));
}

TEST_F(EntryLeaseTest, ChangeOfAnotherFileRecallsNothing) {
  lease_files();
  EXPECT_EQ(changer_->get_reply(send_chmod(*changer_, "other")).status, Status::kOk);
  EXPECT_TRUE(lister_->take_callbacks().empty());
}

TEST_F(EntryLeaseTest, SilentHolderDelaysAChangeByOneLease) {
  lease_files();
  const uint32_t xid = send_chmod(*changer_, "first");
  advance_time(40ms);
  EXPECT_FALSE(changer_->has_reply(xid));
  EXPECT_EQ(lease_entries(), (std::vector{false, true}));
  advance_time(20ms);
  EXPECT_EQ(changer_->get_reply(xid).status, Status::kOk);
  advance_time(300ms);
  EXPECT_EQ(lease_entries(), (std::vector{true, true}));
}

TEST_F(EntryLeaseTest, LeasesNoDirectoryAbsentNameOrFileWithAWriter) {
  create_file("directory", FileType::kDirectory);
  changer_->open_file("first");
  changer_->open_file("second", kShareRead);
  EXPECT_EQ(lease_entries({"first", "second", "directory", "absent", "..", ""}),
            (std::vector{false, true, false, false, false, false}));
}

TEST_F(EntryLeaseTest, RefusesAnInvalidNameCount) {
  EXPECT_EQ(request_lease({}).status, Status::kInval);
  EXPECT_EQ(request_lease(std::vector<std::string_view>(kMaxLeasedEntryCount + 1, "first")).status,
            Status::kInval);
}

TEST_F(EntryLeaseTest, NeedsSearchPermission) {
  ASSERT_TRUE(store->update_metadata(kRootFileId, {.mode = 0744, .uid = 0}));
  EXPECT_EQ(request_lease({"first"}).status, Status::kAccess);
}

TEST_F(EntryLeaseTest, LeasesNoEntryOutsideTheClientRule) {
  lister_->access.subtrees = {{"/first", AccessLevel::kRead}};
  lister_->replace_connection();
  EXPECT_EQ(lease_entries(), (std::vector{true, false}));
}

TEST_F(EntryLeaseTest, RestartedServerWaitsForTheLeasesOfItsPredecessor) {
  lease_files();
  restart_server();
  TestClient& client = add_client("new");
  const uint32_t xid = send_chmod(client, "first");
  advance_time(40ms);
  EXPECT_FALSE(client.has_reply(xid));
  advance_time(20ms);
  EXPECT_EQ(client.get_reply(xid).status, Status::kOk);
}

TEST_F(EntryLeaseTest, SwitchoverDelaysChangesOnlyIfALeaseRemains) {
  for (const bool has_lease : {true, false}) {
    if (has_lease) lease_files();
    server->record_leased_directories();
    store->run_pending_tasks();
    restart_server();
    TestClient& client = add_client(has_lease ? "delayed" : "undelayed");
    EXPECT_EQ(client.has_reply(send_chmod(client, "first")), !has_lease);
    advance_time(1s);
  }
}

TEST_F(EntryLeaseTest, ServerThatDelegatesToKernelClientsGrantsNone) {
  options.delegates_to_all_clients = true;
  restart_server();
  lister_ = &add_client("new");
  EXPECT_EQ(request_lease({"first"}).status, Status::kNotSupp);
}

}  // namespace
}  // namespace rangefs::nfs
