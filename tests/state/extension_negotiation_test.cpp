#include "state/protocol_fixture.h"
#include "wire/extensions.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

// What the library of each release sends in EXTENSIONS.
constexpr Features kLibraryOf040 = 0x7631'7773;
constexpr Features kLibraryOf030 = 0x7611'7773;
constexpr Features kLibraryOf020 = 0x0001'5711;

class ExtensionNegotiationTest : public ProtocolTest, public ServerObserver {
 protected:
  ExtensionNegotiationTest() {
    options.observer = this;
    restart_server();
  }
  ~ExtensionNegotiationTest() override { server.reset(); }

  void record_outdated_client(const ClientName& client) override {
    outdated_owners_.push_back(client.owner);
  }

  std::vector<std::string> outdated_owners_;
};

TEST_F(ExtensionNegotiationTest, ALibraryOf040GetsAllThatItAsksForExceptReferrals) {
  const Reply reply = add_client("desktop").call_server(ExtensionsArgs{kLibraryOf040});
  EXPECT_EQ(reply.get_result<ExtensionsResult>(Op::kExtensions).features,
            kLibraryOf040 & ~kFeatureReferralList);
  EXPECT_TRUE(outdated_owners_.empty());
}

TEST_F(ExtensionNegotiationTest, AnEarlierLibraryIsReportedAndGetsStandardNfsOnly) {
  for (const Features features : {kLibraryOf030, kLibraryOf020}) {
    const std::string name = std::to_string(features);
    TestClient& client = add_client(name, 1000, /*is_library=*/true);
    EXPECT_EQ(client.call_server(ExtensionsArgs{features}).status, Status::kNotSupp);
    EXPECT_EQ(std::exchange(outdated_owners_, {}), std::vector{name});
    const OpenFile file = client.open_file(name, kShareBoth | kWantNoDelegation);
    EXPECT_EQ(client.lock_record(file, 0), Status::kOk);
    const RangeGetArgs request{.open_stateid = file.stateid, .sequence = 1};
    EXPECT_EQ(client.call_server(PutFhArgs{file.filehandle}, request).status, Status::kNotSupp);
  }
}

}  // namespace
}  // namespace rangefs::nfs
