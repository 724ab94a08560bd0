#include "net/stream.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "net/socket.h"
#include "support/certificates.h"
#include "support/server_process.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

TimePoint get_deadline() { return BootClock::now() + kTestTimeout; }

Stream connect_stream(const Endpoint& endpoint) {
  return Stream(connect_to(endpoint, kTestTimeout).value());
}

Stream accept_stream(int listener) {
  EXPECT_TRUE(wait_for_events(listener, POLLIN, get_deadline()));
  return Stream(accept_connection(listener).value().socket);
}

TEST(SocketTest, ReplacesOnlyAStaleUnixSocket) {
  const TemporaryDirectory directory;
  const Endpoint endpoint{.unix_path = directory.get_path("socket")};
  auto first = listen_on(endpoint);
  ASSERT_TRUE(first);
  EXPECT_EQ(listen_on(endpoint).error().error_number, EADDRINUSE);
  first->reset();
  EXPECT_TRUE(listen_on(endpoint));

  write_text_file(directory.get_path("file"), "content");
  EXPECT_FALSE(listen_on({.unix_path = directory.get_path("file")}));
  EXPECT_EQ(read_text_file(directory.get_path("file")), "content");
}

TEST(SocketTest, ListensOnTheIpv4AddressOfAName) {
  EXPECT_EQ(get_local_endpoint(listen_on({.host = "localhost"}).value().get()).host, "127.0.0.1");
}

TEST(SocketTest, NamesTheAddressOfARefusedConnection) {
  const ReservedPort port;
  const auto socket = connect_to(parse_endpoint(port.get_address()).value(), kTestTimeout);
  ASSERT_FALSE(socket);
  EXPECT_EQ(socket.error().error_number, ECONNREFUSED);
  EXPECT_THAT(socket.error().message, HasSubstr(port.get_address()));
}

TEST(TcpProxyTest, HoldsReleasesAndCutsTraffic) {
  const UniqueFd listener = listen_on({.host = "127.0.0.1"}).value();
  TcpProxy proxy(format_endpoint(get_local_endpoint(listener.get())));
  Stream client = connect_stream(parse_endpoint(proxy.get_address()).value());
  Stream server = accept_stream(listener.get());
  std::string input(5, '\0');

  proxy.hold_traffic(Direction::kToServer);
  ASSERT_TRUE(client.write_all("hello", get_deadline()));
  ASSERT_TRUE(wait_until([&] { return proxy.get_buffered_byte_count(Direction::kToServer) == 5; }));
  EXPECT_EQ(server.read_some(input).value(), 0);
  proxy.release_traffic();
  ASSERT_TRUE(server.read_exactly(input, get_deadline()));
  EXPECT_EQ(input, "hello");
  proxy.cut_connections();
  EXPECT_EQ(client.read_exactly(input, get_deadline()).error().error_number, ECONNRESET);
}

class TlsStreamTest : public testing::Test {
 protected:
  void run_handshake(const TlsFiles& client_files, const std::string& server_name) {
    auto server_task = std::async([&] {
      return server_.start_tls(TlsContext::create(TlsRole::kServer, server_files_).value(), "",
                               get_deadline());
    });
    client_result_ = client_.start_tls(TlsContext::create(TlsRole::kClient, client_files).value(),
                                       server_name, get_deadline());
    server_result_ = server_task.get();
  }

  TestCertificateAuthority authority_;
  TlsFiles server_files_ = authority_.issue_certificate("server");
  UniqueFd listener_ = listen_on({.host = "127.0.0.1"}).value();
  Stream client_ = connect_stream(get_local_endpoint(listener_.get()));
  Stream server_ = accept_stream(listener_.get());
  NetResult<void> client_result_;
  NetResult<void> server_result_;
};

TEST_F(TlsStreamTest, TransfersMoreThanTheSocketBuffersHold) {
  run_handshake(authority_.issue_certificate("desktop"), "127.0.0.1");
  ASSERT_TRUE(client_result_ && server_result_);
  EXPECT_EQ(server_.get_peer_subject(), "CN=desktop");
  EXPECT_EQ(client_.get_peer_subject(), "CN=server");

  std::string expected(16 << 20, '\0');
  for (size_t index = 0; index < expected.size(); ++index) expected[index] = index % 251;
  auto writer = std::async([&] { return client_.write_all(expected, get_deadline()); });
  std::string received(expected.size(), '\0');
  ASSERT_TRUE(server_.read_exactly(received, get_deadline()));
  EXPECT_TRUE(writer.get());
  EXPECT_TRUE(received == expected);
}

TEST_F(TlsStreamTest, DeliversBufferedRecordsBeforeTheEndOfTheStream) {
  run_handshake(authority_.issue_certificate("desktop"), "localhost");
  ASSERT_TRUE(client_result_ && server_result_);
  for (const char* record : {"first", "second", "third"}) {
    ASSERT_TRUE(client_.write_all(record, get_deadline()));
  }
  client_.shut_down();
  ASSERT_TRUE(wait_for_events(server_.get_descriptor(), POLLRDHUP, get_deadline()));

  std::string input(32, '\0');
  ASSERT_EQ(server_.read_some(std::span{input}.first(2)).value(), 2);
  ASSERT_EQ(server_.read_some(std::span{input}.subspan(2)).value(), 14);
  EXPECT_STREQ(input.c_str(), "firstsecondthird");
  EXPECT_EQ(server_.read_some(input).error().error_number, ECONNRESET);
}

TEST_F(TlsStreamTest, FailsAtACorruptRecordThatFollowsAValidOne) {
  run_handshake(authority_.issue_certificate("desktop"), "localhost");
  ASSERT_TRUE(client_result_ && server_result_);
  ASSERT_TRUE(client_.write_all("valid", get_deadline()));
  const std::string record = std::string{"\x17\x03\x03\x00\x20", 5} + std::string(32, 'x');
  ASSERT_EQ(write(client_.get_descriptor(), record.data(), record.size()), record.size());

  std::string input(32, '\0');
  EXPECT_EQ(server_.read_some(input, get_deadline()).value(), 5);
  EXPECT_NE(server_.read_some(input, get_deadline()).error().error_number, ETIMEDOUT);
  EXPECT_THAT(client_.read_some(input, get_deadline()).error().message,
              HasSubstr("bad record mac"));
}

TEST_F(TlsStreamTest, IdentifiesACertificateWithoutSubjectByItsAlternativeNames) {
  run_handshake(authority_.issue_certificate("", "DNS:desktop.example"), "localhost");
  ASSERT_TRUE(client_result_ && server_result_);
  EXPECT_EQ(server_.get_peer_subject(), "DNS:desktop.example");
}

TEST_F(TlsStreamTest, RejectsAServerWithAnotherName) {
  run_handshake(authority_.issue_certificate("desktop"), "other.example");
  ASSERT_FALSE(client_result_);
  EXPECT_THAT(client_result_.error().message, HasSubstr("hostname mismatch"));
}

TEST_F(TlsStreamTest, RejectsAClientOfAnotherAuthority) {
  TestCertificateAuthority other_authority;
  TlsFiles files = other_authority.issue_certificate("desktop");
  files.ca_file = server_files_.ca_file;
  run_handshake(files, "localhost");
  ASSERT_FALSE(server_result_);
  EXPECT_THAT(server_result_.error().message, HasSubstr("certificate verify failed"));
  std::string input(1, '\0');
  EXPECT_THAT(client_.read_exactly(input, get_deadline()).error().message, HasSubstr("unknown ca"));
}

TEST_F(TlsStreamTest, NamesAKeyThatDoesNotMatchTheCertificate) {
  TlsFiles files = server_files_;
  files.key_file = authority_.issue_certificate("desktop").key_file;
  EXPECT_THAT(TlsContext::create(TlsRole::kServer, files).error().message,
              HasSubstr(files.key_file));
}

}  // namespace
}  // namespace rangefs
