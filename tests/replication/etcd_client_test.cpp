#include "etcd/etcd_client.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <fstream>

#include "cli/group/local_group.h"
#include "replication/test_group.h"
#include "support/certificates.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

TEST(EtcdClientTest, SwapsOnlyTheExpectedRevision) {
  const TestEtcd etcd;
  EtcdClient client({.endpoints = {"http://" + etcd.get_address()}}, kTestTimeout);
  const auto swap = [&](const EtcdClient::Entry& expected, const char* desired) {
    return client.compare_and_swap("/a", expected, desired).value();
  };
  EXPECT_FALSE(client.get_entry("/a").value());
  EXPECT_FALSE(swap(EtcdEntry{"absent", 1}, "x"));
  const EtcdEntry first = swap(std::nullopt, "first").value();
  EXPECT_EQ(first.value, "first");
  EXPECT_EQ(swap(std::nullopt, "x")->value, "first");
  EXPECT_EQ(swap(EtcdEntry{"other", first.revision}, "x")->value, "first");
  EXPECT_EQ(swap(swap(first, "second"), "first")->value, "first");
  EXPECT_EQ(swap(first, "x")->value, "first");
}

TEST(EtcdClientTest, AuthenticatesOnceEtcdRequiresItAndAgainAfterARestart) {
  TestEtcd etcd({"--bcrypt-cost=4"});
  const auto make_client = [&](const char* user, const char* password) {
    return EtcdClient(
        {.endpoints = {"http://" + etcd.get_address()}, .user = user, .password = password},
        kTestTimeout);
  };
  EtcdClient client = make_client("root", "correct");
  const EtcdClient::Entry entry = client.compare_and_swap("/a", std::nullopt, "first").value();
  etcd.enable_authentication("correct");
  EXPECT_EQ(client.compare_and_swap("/a", entry, "second").value()->value, "second");
  EXPECT_THAT(make_client("", "").get_entry("/a").error(), HasSubstr("set etcd.user"));
  EXPECT_THAT(make_client("root", "wrong").get_entry("/a").error(),
              HasSubstr("invalid user ID or password"));
  etcd.kill();
  etcd.start();
  EXPECT_TRUE(wait_until([&] { return client.get_entry("/a").has_value(); }));
}

TEST(EtcdClientTest, NamesTheSettingThatEnablesTheJsonGateway) {
  const TestEtcd etcd({"--enable-grpc-gateway=false"});
  EtcdClient client({.endpoints = {"http://" + etcd.get_address()}}, kTestTimeout);
  EXPECT_THAT(client.get_entry("/a").error(), HasSubstr("enable-grpc-gateway: true"));
}

TEST(EtcdClientTest, UsesTheNextEndpointAfterAFailure) {
  const TestEtcd etcd;
  const ReservedPort closed_port;
  EtcdClient client(
      {.endpoints = {"http://" + closed_port.get_address(), "http://" + etcd.get_address()}},
      kTestTimeout);
  EXPECT_THAT(client.get_entry("/a").error(), HasSubstr(closed_port.get_address()));
  EXPECT_TRUE(client.get_entry("/a"));
}

TEST(EtcdClientTest, ReportsOnceThatAnEndpointsClockHasJumped) {
  std::atomic<const char*> date = "Sun, 10 Jan 2027 23:59:59 GMT";
  httplib::Server server;
  server.Post(".*", [&](const httplib::Request&, httplib::Response& response) {
    response.set_header("Date", date.load());
    response.set_content(R"({"header": {}})", "application/json");
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread thread([&] { server.listen_after_bind(); });
  {
    EtcdClient client({.endpoints = {"http://127.0.0.1:" + std::to_string(port)}}, kTestTimeout);
    const auto detects_jump = [&](const char* next_date) {
      date = next_date;
      EXPECT_TRUE(client.get_entry("/a"));
      return client.take_clock_jump();
    };
    EXPECT_FALSE(detects_jump(date));
    EXPECT_FALSE(detects_jump("Mon, 11 Jan 2027 00:00:00 GMT"));
    EXPECT_TRUE(detects_jump("Mon, 11 Jan 2027 01:00:00 GMT"));
    EXPECT_FALSE(detects_jump(date));
    EXPECT_FALSE(detects_jump("Sun, 10 Jan 2027 00:00:00 GMT"));
  }
  server.stop();
}

TEST(EtcdClientTest, AuthenticatesBothSidesOverHttps) {
  TestCertificateAuthority authority;
  const TlsFiles files = authority.issue_certificate("etcd");
  const TemporaryDirectory directory;
  const ReservedPort client_port;
  const ReservedPort peer_port;
  const std::string url = "https://" + client_port.get_address();
  std::vector<std::string> command = make_etcd_command(
      directory.get_path("data"), client_port.get_address(), peer_port.get_address());
  command.insert(command.end(),
                 {"--listen-client-urls=" + url, "--advertise-client-urls=" + url,
                  "--client-cert-auth", "--trusted-ca-file=" + files.ca_file,
                  "--cert-file=" + files.certificate_file, "--key-file=" + files.key_file});
  const ChildProcess etcd(command);
  const auto can_read = [&](const std::string& ca_file, const TlsFiles& identity) {
    EtcdClient client({{url}, "/rangefs", ca_file, identity.certificate_file, identity.key_file},
                      std::chrono::seconds{5});
    return client.get_entry("/a").has_value();
  };
  ASSERT_TRUE(wait_until([&] { return can_read(files.ca_file, files); })) << etcd.get_output();
  TestCertificateAuthority intermediate(&authority);
  const TlsFiles chain = intermediate.issue_certificate("member");
  std::ofstream(chain.certificate_file, std::ios::app)
      << std::ifstream(intermediate.get_certificate_file()).rdbuf();
  EXPECT_TRUE(can_read(files.ca_file, chain));
  EXPECT_FALSE(can_read(files.ca_file, {}));
  TestCertificateAuthority other_authority;
  EXPECT_FALSE(can_read(other_authority.issue_certificate("other").ca_file, files));
}

}  // namespace
}  // namespace rangefs
