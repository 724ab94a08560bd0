#include "state/protocol_fixture.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using ReplacedFileTest = ProtocolTest;

TEST_F(ReplacedFileTest, HandleOutlastsARenameBrieflyAndOnlyForClientsThatAsk) {
  TestClient& writer = add_client("writer");
  TestClient& mount = add_client("mount");
  ASSERT_EQ(mount.call_server(ExtensionsArgs{kExtensionsVersion1}).status, Status::kOk);
  for (const char* name : {"current", "next"}) {
    const OpenFile file = writer.open_file(name, kShareBoth | kWantNoDelegation);
    writer.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid});
  }
  const auto filehandle = mount.call_server(PutRootFhArgs{}, LookupArgs{"current"}, GetFhArgs{})
                              .get_result<std::string>(Op::kGetFh);
  ASSERT_EQ(writer.call_server(PutRootFhArgs{}, SaveFhArgs{}, RenameArgs{"next", "current"}).status,
            Status::kOk);

  const OpenArgs open{.share_access = kShareRead | kWantNoDelegation,
                      .owner = {.name = "opener"},
                      .claim = {.type = ClaimType::kFilehandle}};
  const CloseArgs close{.stateid = kCurrentStateid};
  EXPECT_EQ(writer.call_server(PutFhArgs{filehandle}, open, close).status, Status::kStale);
  EXPECT_EQ(mount.call_server(PutFhArgs{filehandle}, open, close).status, Status::kOk);
  advance_time(3s);
  EXPECT_EQ(mount.call_server(PutFhArgs{filehandle}, open, close).status, Status::kStale);
  EXPECT_TRUE(store->list_orphans().empty());
}

}  // namespace
}  // namespace rangefs::nfs
