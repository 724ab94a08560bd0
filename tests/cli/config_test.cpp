#include <gmock/gmock.h>

#include <CLI/CLI.hpp>

#include "cli/serve_config.h"
#include "support/certificates.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

class ConfigTest : public testing::Test {
 protected:
  std::vector<std::string> make_command(std::string_view config,
                                        std::vector<std::string> arguments = {}) {
    write_text_file(directory_.get_path("serve.toml"), config);
    arguments.insert(arguments.begin(),
                     {get_program_path(), "serve", "--config", directory_.get_path("serve.toml")});
    return arguments;
  }

  TemporaryDirectory directory_;
};

// pynfs REBT5 connects at the restart, and sends its first request at the end of the grace period.
TEST_F(ConfigTest, NewConnectionMayBeSilentForOneLease) {
  CLI::App command;
  ServeConfigParser parser(command);
  command.parse("--data-dir=data --lease-seconds=200");
  EXPECT_EQ(parser.load_config().value().transport.limits.first_request_timeout,
            std::chrono::seconds{200});
}

TEST_F(ConfigTest, LoopbackAndTrustedNetworksNeedNoTls) {
  for (const char* options :
       {"--allow-network=127.1.0.0/16 --allow-network=::1 --monitor=[::1]:1",
        "--allow-network=10.0.0.0/8 --monitor=0.0.0.0:1 --trust-allowed-networks"}) {
    CLI::App command;
    ServeConfigParser parser(command);
    command.parse(std::string{"--data-dir=data "} + options);
    EXPECT_TRUE(parser.load_config()) << options;
  }
}

TEST_F(ConfigTest, ErrorsNameTheLineAndTheKey) {
  const std::pair<std::string_view, std::string_view> test_cases[] = {
      {"lease_second = 5", "serve.toml:2: lease_second: unknown key"},
      {"Lease-Seconds = 5", "serve.toml:2: Lease-Seconds: write it as lease_seconds"},
      {"lease_seconds = '5'", "serve.toml:2: lease_seconds: the value must be an integer"},
      {"lease_seconds = 1.5", "serve.toml:2: lease_seconds: the value must be an integer"},
      {"lease_seconds = 0", "serve.toml:2: lease_seconds: 0 is not between 1 and 3600"},
      {"root_squash = 'no'", "serve.toml:2: root_squash: the value must be true or false"},
      {"listen = [2049]", "serve.toml:2: listen: the value must be a string or an array"},
      {"listen = []", "serve.toml:2: listen: at least one address"},
      {"listen = 'a:b'", "serve.toml:2: listen: invalid address \"a:b\""},
      {"allow_network = ['10.0.0.0/40']", "serve.toml:2: allow_network: invalid network"},
      {"allow_network = ['127.0.0.0/7']",
       "serve.toml:2: allow_network: every user of another host"},
      {"monitor = '0.0.0.0:9249'", "serve.toml:2: monitor: every user of another host"},
      {"monitor = 'localhost'", "serve.toml:2: monitor: \"localhost\" is not HOST:PORT"},
      {"log_level = 'loud'", "serve.toml:2: log_level: \"loud\" is not"},
      {"require_tls = true", "serve.toml:2: require_tls: also requires tls_ca, tls_certificate"},
      {"tls_key = 'missing.pem'", "serve.toml:2: tls_key: "},
      {"node = 'a'", "serve.toml:2: node: group_config and node must be set together"},
      {"[server]\nthreads = 1", "serve.toml:2: server: the file has no sections"},
      {"threads = ", "serve.toml:2:"},
      {"min_delegation_holdoff_ms = 9000", "min_delegation_holdoff_ms=9000 must not exceed"},
  };
  for (const auto& [line, expected_message] : test_cases) {
    const CommandResult result =
        run_command(make_command("data_dir = 'data'\n" + std::string(line) + "\n"));
    EXPECT_EQ(result.exit_code, 1) << line;
    EXPECT_THAT(result.output, HasSubstr(expected_message));
  }
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path("data")));
}

TEST_F(ConfigTest, ErrorsNameTheOption) {
  EXPECT_THAT(run_command(make_command("")).output, HasSubstr("--data-dir"));
  EXPECT_THAT(run_command(make_command("data_dir = 'data'", {"--threads=-1"})).output,
              HasSubstr("--threads: -1 is not between"));
  EXPECT_THAT(run_command({get_program_path(), "serve", "--config", directory_.get_path()}).output,
              HasSubstr("--config: "));
}

TEST_F(ConfigTest, NamesAKeyFileThatDoesNotMatchTheCertificate) {
  TestCertificateAuthority authority;
  const TlsFiles files = authority.issue_certificate("server");
  const CommandResult result = run_command(make_command(
      "data_dir = 'data'", {"--tls-certificate", files.certificate_file, "--tls-ca", files.ca_file,
                            "--tls-key", authority.issue_certificate("other").key_file}));
  EXPECT_THAT(result.output, HasSubstr("--tls-key: cannot load TLS private key"));
}

TEST_F(ConfigTest, ReadsAWindowsFileWithRelativePathsAndLetsOptionsOverrideIt) {
  const ReservedPort file_port;
  const ReservedPort option_port;
  const std::string config =
      "\xEF\xBB\xBF# comment\r\ndata_dir = \"data\"\r\nlog_size_mib = 16\r\n"
      "threads = 1\r\nlisten = \"" +
      file_port.get_address() + "\"\r\n";
  {
    ChildProcess server(make_command(config));
    ASSERT_TRUE(wait_until([&] { return is_nfs_server_responding(file_port.get_address()); }))
        << server.get_output();
    EXPECT_TRUE(std::filesystem::exists(directory_.get_path("data")));
  }
  ChildProcess server(make_command(config, {"--listen", option_port.get_address()}));
  ASSERT_TRUE(wait_until([&] { return is_nfs_server_responding(option_port.get_address()); }));
  EXPECT_FALSE(is_nfs_server_responding(file_port.get_address()));
}

}  // namespace
}  // namespace rangefs
