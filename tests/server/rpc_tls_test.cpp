#include "server/transport_fixture.h"
#include "support/certificates.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

std::string encode_call(uint32_t procedure, AuthFlavor flavor = AuthFlavor::kNone) {
  return encode_xdr(MessagePrefix{.xid = 7},
                    CallHeader{.procedure = procedure, .credential = {.flavor = flavor}});
}

std::string encode_reply(const ReplyHeader& header) {
  return encode_xdr(MessagePrefix{.xid = 7, .type = MessageType::kReply}, header);
}

class RpcTlsTest : public TransportFixture {
 protected:
  RpcTlsTest() { offer_tls(false); }

  void offer_tls(bool is_required) {
    options_.access->replace_policy({.tls = server_context_, .require_tls = is_required});
  }

  NetResult<void> start_tls(Stream& client, std::string_view alpn_protocol = kRpcAlpnProtocol) {
    return client.start_rpc_tls(
        TlsContext::create(TlsRole::kClient, client_files_, alpn_protocol).value(), "127.0.0.1",
        get_deadline());
  }

  TestCertificateAuthority authority_;
  const TlsContext server_context_ =
      TlsContext::create(TlsRole::kServer, authority_.issue_certificate("server")).value();
  TlsFiles client_files_ = authority_.issue_certificate("desktop");
};

TEST_F(RpcTlsTest, ReportsTheIdentityAndCarriesLargeRecords) {
  offer_tls(true);
  start_transport();
  Stream client = connect_client();
  ASSERT_TRUE(start_tls(client));
  EXPECT_EQ(exchange_record(client, "identity"), "CN=desktop");
  const std::string body(kMaxRecordSize, 't');
  EXPECT_TRUE(exchange_record(client, body) == body);
}

// The server would reject each hello with an alert, and count it as dropped.
TEST_F(RpcTlsTest, ReadsNoHelloOfAPeerThatHasGivenUp) {
  options_.thread_count = 1;
  start_transport();
  std::vector<Stream> clients;
  while (clients.size() < 8) {
    Stream& client = clients.emplace_back(connect_client());
    exchange_record(client, encode_call(kNullProcedure, AuthFlavor::kTls));
  }
  Stream blocker = connect_client();
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  ASSERT_TRUE(wait_until([&] { return record_count_ == 1; }));
  for (Stream& client : clients) ASSERT_TRUE(client.write_all("not a hello", get_deadline()));
  clients.clear();
  unblocked_.release();
  EXPECT_TRUE(wait_until([&] { return get_statistics().connections == 1; }));
  EXPECT_EQ(get_statistics().dropped_connections, 0);
}

TEST_F(RpcTlsTest, ResumesAPausedConnection) {
  start_transport();
  Stream client = connect_client();
  ASSERT_TRUE(start_tls(client));
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(client.write_all(make_record("large"), get_deadline()));
  }
  for (int index = 0; index < 50; ++index) {
    ASSERT_EQ(read_record(client).value().size(), kLargeReplySize);
  }
}

TEST_F(RpcTlsTest, ServesCleartextUnlessTlsIsRequired) {
  start_transport();
  Stream client = connect_client();
  EXPECT_EQ(exchange_record(client, "identity"), "");
  // The identity of a connection cannot change after its first request.
  EXPECT_FALSE(start_tls(client));
}

TEST_F(RpcTlsTest, RequiredTlsRejectsCleartextCallsOnTcpOnly) {
  offer_tls(true);
  start_transport();
  const std::string compound = encode_call(kCompoundProcedure);
  Stream client = connect_client();
  EXPECT_EQ(exchange_record(client, encode_call(kNullProcedure)), encode_reply({}));
  ASSERT_TRUE(client.write_all(make_record("malformed"), get_deadline()));
  EXPECT_EQ(exchange_record(client, compound),
            encode_reply({.status = ReplyStatus::kDenied, .auth_status = AuthStatus::kTooWeak}));
  EXPECT_EQ(record_count_, 0);
  ASSERT_TRUE(start_tls(client));
  EXPECT_EQ(exchange_record(client, compound), compound);

  Stream local_client = connect_client(1);
  EXPECT_EQ(exchange_record(local_client, compound), compound);
}

TEST_F(RpcTlsTest, DeliversNoCleartextThatFollowsTheProbe) {
  start_transport();
  Stream client = connect_client();
  ASSERT_TRUE(client.write_all(make_record(encode_call(kNullProcedure, AuthFlavor::kTls)) +
                                   make_record(encode_call(kCompoundProcedure)),
                               get_deadline()));
  EXPECT_TRUE(wait_for_close(client));
  EXPECT_EQ(record_count_, 0);
}

TEST_F(RpcTlsTest, RejectsACertificateOfAnotherAuthority) {
  start_transport();
  TestCertificateAuthority other_authority;
  const std::string server_ca_file = client_files_.ca_file;
  client_files_ = other_authority.issue_certificate("desktop");
  client_files_.ca_file = server_ca_file;
  Stream client = connect_client();
  ASSERT_TRUE(start_tls(client));
  EXPECT_THAT(read_record(client).error().message, HasSubstr("unknown ca"));
  EXPECT_EQ(record_count_, 0);
}

TEST_F(RpcTlsTest, RejectsAnotherApplicationProtocol) {
  start_transport();
  Stream client = connect_client();
  EXPECT_THAT(start_tls(client, "h2").error().message, HasSubstr("no application protocol"));
}

TEST_F(RpcTlsTest, ClientDoesNotFallBackToCleartext) {
  options_.access->replace_policy({});
  start_transport();
  Stream client = connect_client();
  EXPECT_THAT(start_tls(client).error().message, HasSubstr("does not offer RPC-with-TLS"));
}

}  // namespace
}  // namespace rangefs
