// SET_DEADLINE on the operations that add a name, and after a pause of the server.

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

TEST_F(WriteDeadlineTest, APauseAfterTheArrivalCountsTowardTheDeadline) {
  options.read_clock = [this] { return now + std::chrono::seconds{2}; };
  restart_server();
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  const auto write_with_timeout = [&](std::chrono::seconds timeout) {
    const SetDeadlineArgs deadline{(now + timeout).time_since_epoch().count()};
    return client.call_server(deadline, PutFhArgs{file.filehandle}, WriteArgs{.data = "n"}).status;
  };
  EXPECT_EQ(write_with_timeout(std::chrono::seconds{1}), Status::kDelay);
  EXPECT_EQ(write_with_timeout(std::chrono::seconds{3}), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
