#include "rangefs/client.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "support/certificates.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using client::Client;
using client::ErrorCode;
using testing::HasSubstr;

client::OpenOptions make_create_options() {
  return {.creation = client::Creation::kCreateIfMissing, .mode = 0666};
}

std::unique_ptr<Client> connect_client(const ServerProcess& server) {
  return Client::connect({.addresses = {server.get_address()}, .connect_timeout = kTestTimeout})
      .value();
}

/// Whether another client is refused the first record of "ledger" once the grace period has ended.
bool is_first_record_locked(const ServerProcess& server) {
  const auto other_client = connect_client(server);
  const client::File file = other_client->open("ledger").value();
  const auto result = file.lock({.range = {0, 4096}, .timeout = client::kNoWait});
  EXPECT_TRUE(result || result.error().code == ErrorCode::kWouldBlock);
  return !result;
}

TEST(ServeClientTest, KeepsLocksAcrossSigterm) {
  ServerProcess server;
  const auto holder = connect_client(server);
  const client::File file = holder->open("ledger", make_create_options()).value();
  ASSERT_TRUE(file.lock({.range = {0, 4096}}));
  ASSERT_EQ(server.terminate(), 0);
  server.start();
  EXPECT_TRUE(is_first_record_locked(server));
  ASSERT_TRUE(file.unlock({0, 4096}));
  EXPECT_FALSE(is_first_record_locked(server));
}

TEST(ServeClientTest, SquashesRootByDefault) {
  const ServerProcess server({.squashes_root = true});
  const auto root_client =
      Client::connect({.addresses = {server.get_address()}, .credentials = client::Credentials{}})
          .value();
  const client::File file = root_client->open("ledger", make_create_options()).value();
  EXPECT_EQ(file.get_attributes().value().uid, 65534);
}

TEST(ServeClientTest, RequiredTlsAdmitsOnlyClientsWithACertificate) {
  TestCertificateAuthority authority;
  const TlsFiles server_files = authority.issue_certificate("server");
  const TlsFiles client_files = authority.issue_certificate("desktop");
  ServerProcess server(
      {.extra_arguments = {"--require-tls", "--tls-certificate", server_files.certificate_file,
                           "--tls-key", server_files.key_file, "--tls-ca", server_files.ca_file}});
  const client::TlsOptions tls{client_files.ca_file, client_files.certificate_file,
                               client_files.key_file};
  const auto secure_client =
      Client::connect({.addresses = {server.get_address()}, .tls = tls}).value();
  const client::File file = secure_client->open("ledger", make_create_options()).value();
  ASSERT_TRUE(file.lock({.range = {0, 4096}}));
  server.restart();
  EXPECT_TRUE(file.write(0, std::vector<std::byte>(1 << 20)));
  EXPECT_FALSE(file.is_lost());

  EXPECT_FALSE(Client::connect(
      {.addresses = {server.get_address()}, .connect_timeout = std::chrono::seconds{1}}));
}

TEST(ServeMountOptionTest, NamesAMissingMountpoint) {
  const TemporaryDirectory directory;
  const CommandResult result = run_command(
      {get_program_path(), "serve", "--data-dir", directory.get_path("data"), "--log-size-mib=16",
       "--listen=127.0.0.1:0", "--mount", directory.get_path("no")});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("mount=" + directory.get_path("no")));
}

TEST(ServeMountOptionTest, RefusesADataDirectoryThatTheMountCannotName) {
  const TemporaryDirectory directory;
  const TemporaryDirectory mountpoint;
  for (const std::string name : {"data,1", "data:"}) {
    const CommandResult result = run_command(
        {get_program_path(), "serve", "--data-dir", directory.get_path(name), "--log-size-mib=16",
         "--listen=127.0.0.1:0", "--mount", mountpoint.get_path()});
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.output, HasSubstr("data_dir=" + directory.get_path(name)));
  }
}

/// Above every valid process ID.
constexpr pid_t kNoPid = INT32_MAX;

class ServeMountTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!UniqueFd(open("/dev/fuse", O_RDWR | O_CLOEXEC))) GTEST_SKIP() << "FUSE is unavailable";
    std::filesystem::create_directory(mountpoint_);
    server_.emplace(ServerProcessOptions{.extra_arguments = arguments_});
    ASSERT_TRUE(wait_until([&] { return is_mounted() && get_mount_pid() != kNoPid; }))
        << server_->get_process().get_output();
  }
  void TearDown() override {
    if (!server_) return;
    server_->kill();
    if (is_mounted()) kill(get_mount_pid(), SIGKILL);
    run_command({"fusermount3", "-uz", mountpoint_});
  }

  [[nodiscard]] bool is_mounted() const {
    return read_text_file("/proc/self/mountinfo").find(mountpoint_) != std::string::npos;
  }
  [[nodiscard]] pid_t get_mount_pid() const {
    const std::string text = read_text_file(server_->get_data_directory() + "/mount.lock");
    return text.empty() ? kNoPid : std::stoi(text);
  }
  [[nodiscard]] UniqueFd open_ledger() const {
    return UniqueFd(open((mountpoint_ + "/ledger").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  }

  TemporaryDirectory directory_;
  std::string mountpoint_ = directory_.get_path("mount");
  std::vector<std::string> arguments_{"--mount", mountpoint_};
  std::optional<ServerProcess> server_;
};

class ServeMountMappingTest : public ServeMountTest, public testing::WithParamInterface<bool> {
 protected:
  ServeMountMappingTest() {
    if (GetParam()) arguments_.emplace_back("--mount-shared-mappings");
  }
};

TEST_P(ServeMountMappingTest, PassesSharedMappingsOnlyOnRequest) {
  EXPECT_EQ(
      read_text_file(fmt::format("/proc/{}/cmdline", get_mount_pid())).find("shared_mappings") !=
          std::string::npos,
      GetParam());
  EXPECT_TRUE(open_ledger());
}

INSTANTIATE_TEST_SUITE_P(Settings, ServeMountMappingTest, testing::Bool());

TEST_F(ServeMountTest, KeepsTheMountAndItsLocksAcrossSigkillAndSigterm) {
  const pid_t mount_pid = get_mount_pid();
  const UniqueFd file = open_ledger();
  struct flock lock {
    .l_type = F_WRLCK, .l_len = 4096
  };
  ASSERT_EQ(fcntl(file.get(), F_OFD_SETLKW, &lock), 0);
  server_->restart();
  EXPECT_TRUE(is_first_record_locked(*server_));
  ASSERT_EQ(server_->terminate(), 0);
  server_->start();
  EXPECT_TRUE(is_first_record_locked(*server_));
  EXPECT_EQ(pwrite(file.get(), "data", 4, 0), 4);
  EXPECT_EQ(get_mount_pid(), mount_pid);
}

TEST_F(ServeMountTest, RestartsAKilledMountProcess) {
  const pid_t first_pid = get_mount_pid();
  ASSERT_EQ(kill(first_pid, SIGKILL), 0);
  ASSERT_TRUE(wait_until([&] { return get_mount_pid() != first_pid; }));
  EXPECT_TRUE(wait_until([&] {
    return is_mounted() && open_ledger() && connect_client(*server_)->resolve_path("ledger");
  }));
}

TEST_F(ServeMountTest, UnmountsAnUnusedMountOnSigint) {
  server_->get_process().send_signal(SIGINT);
  EXPECT_EQ(server_->get_process().wait_for_exit(), 0);
  EXPECT_FALSE(is_mounted());
}

}  // namespace
}  // namespace rangefs
