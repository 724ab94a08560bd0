#include "state/protocol_fixture.h"
#include "wire/process_types.h"

namespace rangefs::nfs {
namespace {

constexpr uint32_t kFormerUid = 1000;
constexpr uint32_t kSocketUid = 2000;
constexpr const char* kOwner = "job on host pid 7 0123456789abcdef0123456789abcdef";

/// `job_` has a lock in a file of mode 0600. Its next connection belongs to another user.
class FormerUserTest : public ProtocolTest {
 protected:
  FormerUserTest() {
    EXPECT_EQ(job_.lock_record(file_, 0), Status::kOk);
    drop_privileges(job_);
  }

  static void drop_privileges(TestClient& client) {
    client.access.local_user = UserIdentity{kSocketUid, {kSocketUid}};
  }
  /// Whether a process of the socket's user may claim `uid` in an EXCHANGE_ID for `owner`.
  bool may_exchange_id(const std::string& owner, uint32_t uid, const std::string& address = "") {
    TestClient client{*this, owner, uid};
    client.peer_address = address;
    drop_privileges(client);
    client.replace_connection();
    return !client.is_denied(client.send_without_sequence(ExchangeIdArgs{.owner = owner}));
  }

  TestClient& job_ = add_client(kOwner, kFormerUid, /*is_library=*/true);
  OpenFile file_ = job_.open_file("ledger", kShareBoth | kWantNoDelegation);
};

TEST_F(FormerUserTest, ReclaimsItsLockAndKeepsItsOpen) {
  restart_server();
  job_.replace_connection();
  EXPECT_EQ(job_.call_server().status, Status::kBadSession);
  job_.establish_session();
  file_ = job_.get_opened_file(job_.send_reclaim(file_));
  EXPECT_EQ(job_.lock_record(file_, 0, LockType::kWrite, true), Status::kOk);
  job_.complete_reclaims();
  const WriteArgs write{.stateid = file_.stateid, .data = "record"};
  EXPECT_EQ(job_.call_server(PutFhArgs{file_.filehandle}, write).status, Status::kOk);
}

TEST_F(FormerUserTest, HasOnlyThePermissionsOfTheSocketsUser) {
  job_.replace_connection();
  const SetGroupsArgs set_groups{.gid = kFormerUid};
  EXPECT_EQ(job_.call_server(PutRootFhArgs{}, RemoveArgs{"ledger"}).status, Status::kPerm);
  EXPECT_EQ(job_.call_server(set_groups, PutRootFhArgs{}, RemoveArgs{"ledger"}).status,
            Status::kPerm);
  job_.open_file("new");
  EXPECT_EQ(store->get_metadata(*store->lookup_name(kRootFileId, "new"))->uid, kSocketUid);
}

TEST_F(FormerUserTest, CannotClaimAThirdUserOnItsSession) {
  job_.replace_connection();
  job_.uid = 3000;
  EXPECT_TRUE(job_.is_denied(job_.send_request(PutRootFhArgs{})));
}

TEST_F(FormerUserTest, CannotCreateAnotherClientOfItsFormerUser) {
  job_.replace_connection();
  EXPECT_EQ(job_.call_server(ExchangeIdArgs{.owner = "Linux NFSv4.1 host"}).status, Status::kPerm);
}

TEST_F(FormerUserTest, AClaimNeedsTheWholeSecretOfALocalLibraryClient) {
  const std::string kernel_owner = "Linux NFSv4.1 0123456789abcdef";
  add_client(kernel_owner, kFormerUid).open_file("other");
  std::string wrong_owner = kOwner;
  wrong_owner.back() = '0';
  for (const bool is_after_restart : {false, true}) {
    SCOPED_TRACE(is_after_restart);
    if (is_after_restart) restart_server();
    EXPECT_FALSE(may_exchange_id(wrong_owner, kFormerUid));
    EXPECT_FALSE(may_exchange_id(kernel_owner, kFormerUid));
    EXPECT_FALSE(may_exchange_id(kOwner, 0));
    EXPECT_FALSE(may_exchange_id(kOwner, kFormerUid, "127.0.0.2:700"));
    EXPECT_TRUE(may_exchange_id(kOwner, kFormerUid));
  }
}

}  // namespace
}  // namespace rangefs::nfs
