// What the MountKey of another replica group permits.

#include "client/driver/server_greeting.h"
#include "server/transport_fixture.h"
#include "wire/rpc.h"

namespace rangefs {
namespace {

class GroupKeyTest : public TransportFixture {
 protected:
  GroupKeyTest() {
    options_.mount_key = own_key_;
    options_.exchange_drains = [this](const ExchangeArgs& /*args*/) {
      ++exchange_count_;
      return std::optional{ExchangeResult{}};
    };
    options_.access->set_mount_hosts({.group_keys = {peer_key_.get_public_key()}});
  }

  bool start_tls(Stream& stream, const MountKey& key) {
    return client::start_mount_key_tls(stream, {key, {own_key_.get_public_key()}}, get_deadline())
        .has_value();
  }
  void call_exchange(Stream& stream) {
    EXPECT_TRUE(client::call_procedure(stream, kExchangeDrainsProcedure, encode_xdr(ExchangeArgs{}),
                                       get_deadline()));
  }

  const MountKey own_key_{derive_mount_secret("own secret")};
  const MountKey peer_key_{derive_mount_secret("peer secret")};
  std::atomic<int> exchange_count_ = 0;
};

TEST_F(GroupKeyTest, GroupWithoutAMountMayOnlyExchangeDrains) {
  start_transport();
  Stream stream = connect_client();
  ASSERT_TRUE(start_tls(stream, peer_key_));
  call_exchange(stream);
  EXPECT_EQ(exchange_count_, 1);
  EXPECT_FALSE(client::call_procedure(stream, kCompoundProcedure, {}, get_deadline()));
  EXPECT_EQ(record_count_, 0);
}

TEST_F(GroupKeyTest, ExchangeNeedsAKnownKey) {
  start_transport();
  Stream plain_stream = connect_client();
  call_exchange(plain_stream);
  EXPECT_EQ(exchange_count_, 0);
  Stream stream = connect_client();
  EXPECT_FALSE(start_tls(stream, MountKey{derive_mount_secret("unknown secret")}));
}

}  // namespace
}  // namespace rangefs
