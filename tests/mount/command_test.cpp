// The command line of `rangefs mount`.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <csignal>

#include "mount/mount_options.h"
#include "mount/support/mount_fixture.h"
#include "support/certificates.h"

namespace rangefs {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(MountOptionsTest, SplitsAddressesAndExportPath) {
  const struct {
    const char* source;
    std::vector<std::string> expected_addresses;
    const char* expected_path;
  } test_cases[] = {
      {"host:2049", {"host:2049"}, "/"},
      {"host:/ledgers", {"host"}, "/ledgers"},
      {"a:1,[::1]:2:/", {"a:1", "[::1]:2"}, "/"},
      {"a:1,unix:/run/nfs.sock", {"a:1", "unix:/run/nfs.sock"}, "/"},
      {"unix:/run/nfs.sock:/a/b", {"unix:/run/nfs.sock"}, "/a/b"},
  };
  for (const auto& [source, expected_addresses, expected_path] : test_cases) {
    const auto options = mount::parse_mount_options(source, "/mnt", {"_netdev", "ro", "x-a.b=c"});
    ASSERT_TRUE(options) << source;
    EXPECT_EQ(options->client.addresses, expected_addresses);
    EXPECT_EQ(options->export_path, expected_path);
    EXPECT_THAT(options->fuse_options, ElementsAre("ro"));
  }
}

using CommandTest = MountFixture;

TEST_F(CommandTest, NamesTheCauseOfEachFailure) {
  const TemporaryDirectory directory;
  const ReservedPort closed_port;
  const std::string mountpoint = directory.get_path();
  const std::string address = server_->get_address();
  const struct {
    std::string source, mountpoint, options, expected_text;
  } test_cases[] = {
      {address, directory.get_path("missing"), "rw", "missing: No such file"},
      {address + ":/absent", mountpoint, "rw", "absent"},
      {closed_port.get_address(), mountpoint, "connect_timeout=1", closed_port.get_address()},
      {address, mountpoint, "connect_timeout=soon", "connect_timeout=soon"},
      {address, mountpoint, "tls_key=key.pem", "tls_ca"},
      {address, mountpoint, "tls_ca=ca.pem", "tls_cert"},
      {address, mountpoint, "cache_mib=1G", "cache_mib=1G"},
      {address, mountpoint, "misspelled", "misspelled"},
  };
  for (const auto& [source, path, options, expected_text] : test_cases) {
    const auto result =
        run_command({get_program_path(), "mount", source, path, "-o", options, "--daemon"});
    EXPECT_EQ(result.exit_code, 1) << options;
    EXPECT_THAT(result.output, HasSubstr(expected_text));
    EXPECT_FALSE(is_mounted(path));
  }
}

TEST_F(CommandTest, DaemonReplacesTheRemainsOfAKilledMount) {
  MountProcess& killed = start_mount();
  write_text_file(start_mount().get_path(), "data");
  killed.get_process().send_signal(SIGKILL);
  killed.get_process().wait_for_exit();
  const auto result = run_command(
      {get_program_path(), "mount", server_->get_address(), killed.get_mountpoint(), "--daemon"});
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_EQ(read_text_file(killed.get_path()), "data");
  EXPECT_EQ(umount(killed.get_mountpoint().c_str()), 0);
  EXPECT_FALSE(is_mounted(killed.get_mountpoint()));
}

TEST_F(CommandTest, MountsASubdirectoryReadOnlyThroughTheSecondAddress) {
  MountProcess& whole = start_mount();
  std::filesystem::create_directory(whole.get_path("2027"));
  write_text_file(whole.get_path("2027/ledger"), "data");
  const ReservedPort closed_port;
  MountProcess& part = start_mount(
      fmt::format("{},{}:/2027", closed_port.get_address(), server_->get_address()), "ro,nofail");
  EXPECT_EQ(read_text_file(part.get_path()), "data");
  EXPECT_EQ(start_agent().open_file(part.get_path()), -EROFS);
  ASSERT_EQ(umount(part.get_mountpoint().c_str()), 0);
  EXPECT_EQ(part.get_process().wait_for_exit(), 0);
}

TEST_F(CommandTest, MountsWithMutualTls) {
  TestCertificateAuthority authority;
  const TlsFiles server = authority.issue_certificate("server");
  const TlsFiles client = authority.issue_certificate("client");
  start_server({.extra_arguments = {"--tls-certificate", server.certificate_file, "--tls-key",
                                    server.key_file, "--tls-ca", server.ca_file, "--require-tls"}});
  EXPECT_THROW(start_mount(server_->get_address(), "connect_timeout=1"), std::runtime_error);
  MountProcess& mount = start_mount(server_->get_address(),
                                    fmt::format("tls_ca={},tls_cert={},tls_key={}", client.ca_file,
                                                client.certificate_file, client.key_file));
  write_text_file(mount.get_path(), "data");
  EXPECT_EQ(read_text_file(mount.get_path()), "data");
}

TEST_F(CommandTest, KeepsItsLocksWhenItsExpiredCertificateIsRenewed) {
  TestCertificateAuthority authority;
  const TlsFiles server = authority.issue_certificate("server");
  start_server({.extra_arguments = {"--tls-certificate", server.certificate_file, "--tls-key",
                                    server.key_file, "--tls-ca", server.ca_file}});
  const AgentFile other = open_file(start_mount().get_path());
  const TlsFiles client = authority.issue_certificate(
      "client", TestCertificateAuthority::kLoopbackNames, {.lifetime = std::chrono::seconds{5}});
  MountProcess& mount = start_mount(server_->get_address(),
                                    fmt::format("tls_ca={},tls_cert={},tls_key={}", client.ca_file,
                                                client.certificate_file, client.key_file));
  const AgentFile holder = open_file(mount.get_path());
  ASSERT_EQ(holder.try_lock(0), 0);
  ASSERT_TRUE(wait_until([&] {
    return mount.get_process().get_output().find("certificate expired") != std::string::npos;
  }));
  authority.issue_certificate("client");
  EXPECT_EQ(holder.agent.write_text(holder.descriptor, 0, "data"), 4);
  EXPECT_EQ(other.try_lock(0), -EAGAIN);
}

}  // namespace
}  // namespace rangefs
