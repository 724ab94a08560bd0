#include <sys/resource.h>
#include <sys/wait.h>

#include <future>

#include "client/client_fixture.h"
#include "client/driver/connector.h"
#include "net/socket.h"
#include "support/certificates.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using ConnectionTest = ClientFixture;

TEST_F(ConnectionTest, LongWaitIsNotWokenByTheRepliesToAnotherThread) {
  constexpr int kCallCount = 1000;
  const File holder = open_undelegated();
  get_value(holder.lock({}));
  Client& client = connect_client({.use_delegations = false});
  const File file = open_file(client);
  auto switch_count = std::async(std::launch::async, [&] {
    get_value(file.lock({}));
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  });
  ASSERT_TRUE(wait_until([&] { return client.get_statistics().lock_message_count > 0; }));
  for (int index = 0; index < kCallCount; ++index) get_value(client.resolve_path("ledger"));
  get_value(holder.unlock({}));
  EXPECT_LT(switch_count.get(), kCallCount / 4);
}

TEST_F(ConnectionTest, ConnectsThroughAUnixSocket) {
  get_value(write_text(open_file(connect_client({{server_.get_unix_address()}})), 0, "text"));
  EXPECT_EQ(read_text(open_undelegated(), 0, 9), "text");
}

TEST(ConnectTest, NamesTheCauseOfAFailure) {
  const ReservedPort unused_port;
  const auto refused =
      Client::connect({.addresses = {unused_port.get_address()}, .connect_timeout = 50ms});
  ASSERT_EQ(get_error_code(refused), ErrorCode::kConnectionFailed);
  EXPECT_THAT(format_error(refused.error()), HasSubstr(unused_port.get_address()));
  EXPECT_EQ(get_result_errno(Client::connect({})), EINVAL);
  EXPECT_EQ(get_result_errno(Client::connect({{"127.0.0.1:port"}})), EINVAL);
}

TEST_F(ConnectionTest, TransfersALargeRecordOverASlowLink) {
  TcpProxy proxy{server_.get_address()};
  const ReservedPort unused_port;
  const auto client = get_value(Client::connect(
      {.addresses = {proxy.get_address(), unused_port.get_address()}, .use_delegations = false}));
  const File file = open_file(*client);
  const std::string data(1 << 20, 'x');
  get_value(write_text(file, 0, data));
  proxy.set_rate(500'000);

  std::string buffer(data.size(), '?');
  PendingResult<size_t> read;
  file.read_async(0, std::as_writable_bytes(std::span{buffer}), read.make_callback());
  EXPECT_EQ(get_value(read.wait_for_result()), data.size());
  EXPECT_EQ(client->get_statistics().reconnect_count, 0);
  // The proxy acknowledges the request at once, so the client cannot see its progress.
  PendingResult<void> write;
  file.write_async(0, std::as_bytes(std::span{data}), Stability::kStable, write.make_callback());
  EXPECT_TRUE(write.wait_for_result());
}

TEST_F(ConnectionTest, LeavesASilentAddressWhileIdle) {
  const ReservedPort standby;
  TcpProxy first{server_.get_address()};
  const TcpProxy second{server_.get_address()};
  Client& client =
      connect_client({{first.get_address(), standby.get_address(), second.get_address()}});
  const File file = open_file(client);
  get_value(file.lock({}));
  first.hold_traffic();
  EXPECT_EQ(get_error_code(open_undelegated().lock(make_try_lock({}))), ErrorCode::kWouldBlock);
  EXPECT_GE(second.get_accepted_connection_count(), 1);
  EXPECT_FALSE(file.is_lost());
  clients_.clear();
}

TEST_F(ConnectionTest, SendsNoProbesWithoutFilesAndLeavesASilentAddressAtTheNextCall) {
  TcpProxy first{server_.get_address()};
  const TcpProxy second{server_.get_address()};
  Client& client = connect_client({{first.get_address(), second.get_address()}});
  const uint64_t message_count = client.get_statistics().message_count;
  std::this_thread::sleep_for(1600ms);
  EXPECT_EQ(client.get_statistics().message_count, message_count);
  first.hold_traffic();
  get_value(open_file(client).lock({}));
  EXPECT_GE(second.get_accepted_connection_count(), 1);
  clients_.clear();
}

TEST_F(ConnectionTest, TriesTheNextAddressWhileAHandshakeIsUnanswered) {
  // A listener with a full queue drops each SYN, as a lost machine does.
  const UniqueFd listener = listen_on({"127.0.0.1", 0}).value();
  ASSERT_EQ(listen(listener.get(), 0), 0);
  const Endpoint silent_endpoint = get_local_endpoint(listener.get());
  const UniqueFd queued_socket = connect_to(silent_endpoint, kTestTimeout).value();
  // This is less than the timeout of one attempt. Only a busy machine needs a second try.
  EXPECT_TRUE(wait_until([&] {
    return Client::connect({.addresses = {format_endpoint(silent_endpoint), server_.get_address()},
                            .connect_timeout = 1s})
        .has_value();
  }));
}

TEST_F(ConnectionTest, ReconnectsToTheNextEndpointUnlessTheLastIsPreferred) {
  const TcpProxy first{server_.get_address()};
  const TcpProxy second{server_.get_address()};
  Connector connector{
      {parse_endpoint(first.get_address()).value(), parse_endpoint(second.get_address()).value()},
      std::nullopt};
  get_value(connector.connect(TimePoint::max(), false));
  connector.prefer_last_endpoint();
  get_value(connector.connect(TimePoint::max(), false));
  EXPECT_EQ(first.get_accepted_connection_count(), 2);
  get_value(connector.connect(TimePoint::max(), false));
  EXPECT_EQ(second.get_accepted_connection_count(), 1);
}

TEST(ConnectTest, BacksOffFromAServerThatClosesConnections) {
  const UniqueFd listener = listen_on({"127.0.0.1", 0}).value();
  std::atomic<int> attempt_count = 0;
  const std::jthread acceptor{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (accept_connection(listener.get())) ++attempt_count;
      std::this_thread::sleep_for(1ms);
    }
  }};
  EXPECT_FALSE(Client::connect(
      {.addresses = {format_endpoint(get_local_endpoint(listener.get()))}, .connect_timeout = 1s}));
  EXPECT_TRUE(wait_until([&] { return attempt_count > 0; }));
  // Without the backoff there are about 40 attempts.
  EXPECT_LE(attempt_count, 12);
}

TEST_F(ConnectionTest, ShutsDownWhileTheServerIsPaused) {
  Client& client = connect_client();
  const File file = open_file(client);
  server_.pause();
  PendingResult<void> write;
  const std::array<std::byte, 4> data{};
  file.write_async(0, data, Stability::kStable, write.make_callback());
  client.shut_down();
  EXPECT_EQ(get_error_code(write.wait_for_result()), ErrorCode::kShutDown);
  EXPECT_EQ(get_error_code(client.open("ledger")), ErrorCode::kShutDown);
}

TEST_F(ConnectionTest, AForkedChildCannotUseOrDisturbTheClient) {
  const File file = open_file(connect_client());
  get_value(file.lock({get_record(0)}));
  const pid_t child = fork();
  if (child == 0) {
    const bool is_refused = get_error_code(file.lock({get_record(1)})) == ErrorCode::kShutDown;
    clients_.clear();
    _exit(is_refused ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_FALSE(open_undelegated().lock(make_try_lock(get_record(0))));
}

TEST_F(ConnectionTest, CompletesEveryCallOfABatch) {
  Client& client = connect_client({.use_delegations = false});
  const File file = open_file(client);
  std::array<PendingResult<Grantor>, 8> locks;
  client.begin_batch();
  for (uint64_t index = 0; index < locks.size(); ++index) {
    file.lock_async({get_record(index)}, locks[index].make_callback());
  }
  client.end_batch();
  for (auto& lock : locks) EXPECT_TRUE(lock.wait_for_result());
}

TEST(TlsTest, RequiresCertificatesOfTheAuthority) {
  TestCertificateAuthority authority;
  const TlsFiles server_files = authority.issue_certificate("server");
  ServerProcess server{{.extra_arguments = {"--tls-certificate", server_files.certificate_file,
                                            "--tls-key", server_files.key_file, "--tls-ca",
                                            server_files.ca_file, "--require-tls"}}};
  const auto connect = [&](const TlsFiles& files, const std::string& server_name = {}) {
    return Client::connect({.addresses = {server.get_address()},
                            .tls = TlsOptions{server_files.ca_file, files.certificate_file,
                                              files.key_file, server_name}});
  };
  const TlsFiles client_files = authority.issue_certificate("client");
  const auto holder = get_value(connect(client_files));
  const File file = get_value(holder->open("ledger", {.creation = Creation::kCreateNew}));
  const std::string data(3 << 20, 'x');
  get_value(file.lock({}));
  get_value(write_text(file, 0, data));
  server.restart();
  const auto other = get_value(connect(client_files));
  const File other_file = get_value(other->open("ledger"));
  EXPECT_FALSE(other_file.lock(make_try_lock({})));
  EXPECT_TRUE(read_text(other_file, 0, data.size()) == data);

  EXPECT_FALSE(connect(client_files, "another-name"));
  TestCertificateAuthority unknown_authority;
  EXPECT_FALSE(connect(unknown_authority.issue_certificate("client")));
  const auto plain = Client::connect({{server.get_address()}});
  ASSERT_FALSE(plain);
  EXPECT_THAT(format_error(plain.error()), HasSubstr("requires TLS"));
}

TEST(TlsTest, ReportsWhyAReconnectFails) {
  TestCertificateAuthority authority;
  const TlsFiles files = authority.issue_certificate("server");
  ServerProcess server{
      {.extra_arguments = {"--tls-certificate", files.certificate_file, "--tls-key", files.key_file,
                           "--tls-ca", files.ca_file}}};
  std::atomic<bool> has_cause = false;
  const auto client = get_value(
      Client::connect({.addresses = {server.get_address()},
                       .tls = TlsOptions{files.ca_file, files.certificate_file, files.key_file},
                       .on_event = [&](const Event& event) {
                         if (event.detail.find("certificate") != std::string::npos)
                           has_cause = true;
                       }}));
  const TlsFiles other_files = authority.issue_certificate("other", "DNS:another-name");
  server.get_options().extra_arguments[1] = other_files.certificate_file;
  server.get_options().extra_arguments[3] = other_files.key_file;
  server.restart();
  EXPECT_TRUE(wait_until([&] { return has_cause.load(); }));
}

}  // namespace
}  // namespace rangefs::client
