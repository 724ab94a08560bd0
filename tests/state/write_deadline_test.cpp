// SET_DEADLINE on the operations that add a name.

#include "state/protocol_fixture.h"
#include "wire/process_types.h"

namespace rangefs::nfs {
namespace {

using WriteDeadlineTest = ProtocolTest;

constexpr SetDeadlineArgs kPastDeadline{1};
constexpr SetDeadlineArgs kFutureDeadline{INT64_MAX / 2};

TEST_F(WriteDeadlineTest, CreatePastItsDeadlineAddsNoName) {
  TestClient& client = add_client("client");
  advance_time(std::chrono::seconds{1});
  const CreateArgs create{.type = FileKind::kDirectory, .name = "added"};
  EXPECT_EQ(client.call_server(kPastDeadline, PutRootFhArgs{}, create).status, Status::kDelay);
  EXPECT_EQ(client.call_server(PutRootFhArgs{}, LookupArgs{"added"}).status, Status::kNoEnt);
  EXPECT_EQ(client.call_server(kFutureDeadline, PutRootFhArgs{}, create).status, Status::kOk);
}

TEST_F(WriteDeadlineTest, LinkPastItsDeadlineAddsNoName) {
  TestClient& client = add_client("client");
  advance_time(std::chrono::seconds{1});
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  const auto create_link = [&](const SetDeadlineArgs& deadline) {
    return client
        .call_server(deadline, PutFhArgs{file.filehandle}, SaveFhArgs{}, PutRootFhArgs{},
                     LinkArgs{"added"})
        .status;
  };
  EXPECT_EQ(create_link(kPastDeadline), Status::kDelay);
  EXPECT_EQ(client.call_server(PutRootFhArgs{}, LookupArgs{"added"}).status, Status::kNoEnt);
  EXPECT_EQ(create_link(kFutureDeadline), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
