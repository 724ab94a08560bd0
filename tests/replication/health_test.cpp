// What a group does and reports when a member cannot serve, with real processes.

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <httplib.h>
#include <sched.h>
#include <sys/mount.h>

#include "replication/ledger_clients.h"
#include "replication/test_group.h"
#include "support/certificates.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

std::string get_problems(const TestGroup& group, size_t index) {
  return call_admin_command(group.get_data_directory(index), "health").value()["problems"].dump();
}

TEST(GroupHealthTest, APrimaryWithoutItsLeaseFailsEveryHealthCheck) {
  TestCertificateAuthority authority;
  const TlsFiles files = authority.issue_certificate("server");
  TestGroup group;
  group.extra_arguments = {"--monitor=127.0.0.1:0", "--tls-ca=" + files.ca_file,
                           "--tls-certificate=" + files.certificate_file,
                           "--tls-key=" + files.key_file};
  const size_t primary = group.start_all();
  const AdminJson status = call_admin_command(group.get_data_directory(primary), "status").value();
  httplib::Client monitor("127.0.0.1", status["monitor_port"].get<int>());
  EXPECT_EQ(monitor.Get("/health/primary")->status, 200);

  group.get_process((primary + 1) % 3).pause();
  group.get_process((primary + 2) % 3).pause();
  ASSERT_TRUE(wait_until([&] { return group.get_status(primary)["serving"] == false; }));
  EXPECT_EQ(monitor.Get("/health/primary")->status, 503);
  EXPECT_FALSE(is_nfs_server_responding(group.get_nfs_address(primary)));
}

TEST(GroupHealthTest, APrimaryWithAFullDiskHandsOver) {
  TestGroup group;
  const std::string path = group.get_data_directory(0);
  std::filesystem::create_directory(path);
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("tmpfs", path.c_str(), "tmpfs", 0, "size=128m") != 0) {
    GTEST_SKIP() << "cannot mount a small file system";
  }
  const absl::Cleanup unmount = [&] { umount2(path.c_str(), MNT_DETACH); };
  group.start_all();
  CounterWorkload workload(group.get_nfs_addresses());
  ASSERT_TRUE(wait_until([&] {
    const size_t primary = group.wait_until_in_sync();
    if (primary == 0) return true;
    static_cast<void>(
        call_admin_command(group.get_data_directory(primary), "switchover", {{"to", "a"}}));
    return false;
  }));
  workload.stop_and_verify();

  run_command({"dd", "if=/dev/zero", "of=" + path + "/filler", "bs=1M", "count=128"});
  const size_t successor = group.wait_for_primary(0);
  const auto client = connect_client(group.get_nfs_addresses());
  write_counter(open_ledger(*client, "ledger"), 7);
  for (const size_t index : {size_t{0}, successor}) {
    EXPECT_TRUE(wait_until([&] {
      return get_problems(group, index).find("the disk of member a is full") != std::string::npos;
    })) << get_problems(group, index);
  }
  std::filesystem::remove(path + "/filler");
  group.wait_until_in_sync();
}

TEST(GroupHealthTest, FailsOverWithEtcdAuthentication) {
  TestGroup group;
  group.get_etcd().enable_authentication("etcd password");
  group.start_member(0);
  ASSERT_TRUE(wait_until([&] {
    return group.get_status(0).value("unavailability_reason", "").find("set etcd.user") !=
           std::string::npos;
  }));
  group.kill_member(0);

  for (size_t index = 0; index < TestGroup::kMemberCount; ++index) {
    const std::string path = group.get_config_path(index);
    write_text_file(path + ".password", "etcd password\r\n");
    permissions(path + ".password", std::filesystem::perms::owner_all);
    write_text_file(path, "etcd.user = 'root'\netcd.password_file = '" + path + ".password'\n" +
                              read_text_file(path));
  }
  const size_t primary = group.start_all();
  group.kill_member(primary);
  EXPECT_THAT(get_problems(group, group.wait_for_primary(primary)), HasSubstr("is not in sync"));
}

}  // namespace
}  // namespace rangefs
