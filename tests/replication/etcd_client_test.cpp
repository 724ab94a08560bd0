#include "replication/driver/etcd_client.h"

#include <gmock/gmock.h>

#include "replication/driver/local_group.h"
#include "replication/test_group.h"
#include "support/certificates.h"

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(EtcdClientTest, SwapsOnlyTheExpectedValue) {
  const TestEtcd etcd;
  EtcdClient client({.endpoints = {"http://" + etcd.get_address()}}, kTestTimeout);
  EXPECT_EQ(client.get_value("/a/1").value(), std::nullopt);
  EXPECT_EQ(client.compare_and_swap("/a/1", "absent", "x").value(), std::nullopt);
  EXPECT_EQ(client.compare_and_swap("/a/1", std::nullopt, "first").value(), "first");
  EXPECT_EQ(client.compare_and_swap("/a/1", std::nullopt, "x").value(), "first");
  EXPECT_EQ(client.compare_and_swap("/a/1", "other", "x").value(), "first");
  EXPECT_EQ(client.compare_and_swap("/a/1", "first", "second").value(), "second");
  EXPECT_EQ(client.compare_and_swap("/a/2", std::nullopt, "third").value(), "third");
  EXPECT_EQ(client.compare_and_swap("/a0", std::nullopt, "outside").value(), "outside");
  EXPECT_THAT(client.list_values("/a/").value(),
              ElementsAre(Pair("1", "second"), Pair("2", "third")));
}

TEST(EtcdClientTest, UsesTheNextEndpointAfterAFailure) {
  const TestEtcd etcd;
  const ReservedPort closed_port;
  EtcdClient client(
      {.endpoints = {"http://" + closed_port.get_address(), "http://" + etcd.get_address()}},
      kTestTimeout);
  EXPECT_THAT(client.get_value("/a").error(), testing::HasSubstr(closed_port.get_address()));
  EXPECT_TRUE(client.get_value("/a"));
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
    return client.get_value("/a").has_value();
  };
  ASSERT_TRUE(wait_until([&] { return can_read(files.ca_file, files); })) << etcd.get_output();
  EXPECT_FALSE(can_read(files.ca_file, {}));
  TestCertificateAuthority other_authority;
  EXPECT_FALSE(can_read(other_authority.issue_certificate("other").ca_file, files));
}

}  // namespace
}  // namespace rangefs
