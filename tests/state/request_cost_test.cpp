// Bounds on the work that one request causes.

#include "state/protocol_fixture.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

class RequestCostTest : public ProtocolTest {
 protected:
  /// Transfers `owner_count` new owners without locks.
  Reply transfer_owners(TestClient& client, const OpenFile& file, size_t owner_count) {
    std::deque<std::string> names;
    LockTransferArgs args{file.stateid, ++sequence_};
    while (names.size() < owner_count) {
      args.owners.push_back({names.emplace_back(std::to_string(++owner_count_))});
    }
    return client.call_server(PutFhArgs{file.filehandle}, args);
  }

  uint64_t sequence_ = 0;
  uint64_t owner_count_ = 0;
};

TEST_F(RequestCostTest, ParkedRequestRunsAgainOnlyAfterTheLastReturn) {
  for (const bool is_reversed : {false, true}) {
    const std::string name = is_reversed ? "reversed" : "ordered";
    std::vector<std::pair<TestClient*, OpenFile>> readers;
    for (int index = 0; index < 100; ++index) {
      TestClient& reader = add_client(name + std::to_string(index));
      const uint32_t xid = reader.send_open(name, kShareRead | kWantReadDelegation);
      OpenFile file = reader.get_opened_file(xid);
      file.delegation = reader.get_reply(xid).get_result<OpenResult>(Op::kOpen).delegation.stateid;
      readers.emplace_back(&reader, file);
    }
    if (is_reversed) std::ranges::reverse(readers);
    TestClient& writer = add_client(name);
    const int64_t initial_count = server->get_statistics().lock_requests;
    const uint32_t xid = writer.send_request(PutFhArgs{readers[0].second.filehandle},
                                             LockTArgs{.type = LockType::kWrite, .length = 1});
    for (const auto& [reader, file] : readers) {
      ASSERT_FALSE(writer.has_reply(xid));
      ASSERT_EQ(reader->return_delegation(file), Status::kOk);
    }
    EXPECT_EQ(writer.get_reply(xid).status, Status::kOk);
    EXPECT_EQ(server->get_statistics().lock_requests - initial_count, 2);
  }
}

TEST_F(RequestCostTest, OversizedTransferIsRefused) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger");
  EXPECT_EQ(transfer_owners(client, file, kMaxTransferLockCount + 1).status, Status::kInval);
  EXPECT_EQ(transfer_owners(client, file, kMaxTransferLockCount).status, Status::kOk);
}

TEST_F(RequestCostTest, TransferWithoutADelegationHasTheOrdinaryStateidLimit) {
  options.limits.max_stateids_per_client = 100;
  restart_server();
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareRead | kWantNoDelegation);
  const auto stateids =
      transfer_owners(client, file, 99).get_result<std::vector<Stateid>>(Op::kLockTransfer);
  EXPECT_EQ(transfer_owners(client, file, 1).status, Status::kNoSpc);
  for (const Stateid& stateid : stateids) {
    ASSERT_EQ(client.call_server(FreeStateidArgs{stateid}).status, Status::kOk);
  }
  EXPECT_EQ(transfer_owners(client, file, 99).status, Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
