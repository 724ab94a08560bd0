#include <gmock/gmock.h>
#include <poll.h>

#include <random>

#include "net/socket.h"
#include "net/stream.h"
#include "support/server_process.h"
#include "wire/compound_builder.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

TEST(ServeTest, AnnouncesItsAddressesAndExitsCleanlyOnSigterm) {
  ServerProcess server;
  EXPECT_TRUE(is_nfs_server_responding(server.get_unix_address()));
  EXPECT_EQ(server.terminate(), 0);
  EXPECT_THAT(server.get_process().get_output(), HasSubstr("listening on " + server.get_address()));
  EXPECT_FALSE(std::filesystem::exists(parse_endpoint(server.get_unix_address())->unix_path));
}

TEST(ServeTest, ReportsAnAddressOrDataDirectoryInUse) {
  const ServerProcess server;
  const TemporaryDirectory directory;
  const auto run_server = [](const std::string& data_directory, const std::string& address) {
    const CommandResult result = run_command({get_program_path(), "serve", "--log-size-mib=16",
                                              "--data-dir", data_directory, "--listen", address});
    EXPECT_EQ(result.exit_code, 1);
    return result.output;
  };
  EXPECT_THAT(run_server(directory.get_path("data"), server.get_address()),
              HasSubstr("cannot listen on " + server.get_address()));
  EXPECT_THAT(run_server(server.get_data_directory(), "127.0.0.1:0"),
              HasSubstr(server.get_data_directory()));
  EXPECT_TRUE(is_nfs_server_responding(server.get_address()));
}

TEST(ServeTest, NotifiesTheServiceManager) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("notify");
  const UniqueFd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const SocketAddress address = resolve_endpoint({.unix_path = path})->front();
  ASSERT_EQ(bind(socket.get(), address.get(), address.length), 0);
  const ServerProcess server({.environment = {"NOTIFY_SOCKET=" + path}});
  ASSERT_TRUE(wait_for_events(socket.get(), POLLIN, BootClock::now() + kTestTimeout));
  std::array<char, 64> message{};
  ASSERT_GT(recv(socket.get(), message.data(), message.size() - 1, 0), 0);
  EXPECT_STREQ(message.data(), "READY=1");
}

TEST(ServeTest, KeepsServingAfterMalformedInput) {
  ServerProcess server;
  nfs::CompoundBuilder builder;
  builder.begin_call(1, {});
  builder.add_operations(nfs::ExchangeIdArgs{.owner = "owner"});
  const std::string valid_record(builder.finish_call());
  std::mt19937 random(1);
  for (int index = 0; index < 500; ++index) {
    std::string record = valid_record;
    for (int count = 0; count < 3; ++count) record[random() % record.size()] = random();
    Stream stream(connect_to(parse_endpoint(server.get_address()).value(), kTestTimeout).value());
    ASSERT_TRUE(stream.write_all(record, BootClock::now() + kTestTimeout));
  }
  EXPECT_TRUE(is_nfs_server_responding(server.get_address(), kTestTimeout));
  EXPECT_EQ(server.terminate(), 0) << server.get_process().get_output();
}

}  // namespace
}  // namespace rangefs
