#include "client/client_fixture.h"
#include "client/driver/addresses.h"
#include "net/address.h"
#include "support/cluster_process.h"

namespace rangefs::client {
namespace {

TEST(ReferralTest, ParsesLocationServers) {
  const std::pair<const char*, Endpoint> test_cases[] = {
      {"10.0.0.1", {"10.0.0.1", 2049}},
      {"10.0.0.1.8.2", {"10.0.0.1", 2050}},
      {"fd00::1", {"fd00::1", 2049}},
      {"fd00::1.1.0", {"fd00::1", 256}},
      {"::ffff:10.0.0.1.0.9", {"::ffff:10.0.0.1", 9}},
      {"a.b.example", {"a.b.example", 2049}}};
  for (const auto& [server, expected] : test_cases) {
    EXPECT_EQ(get_value(parse_location_servers({server})).at(0), expected) << server;
  }
  EXPECT_FALSE(parse_location_servers({"unix:/run/socket"}));
  EXPECT_FALSE(parse_location_servers({}));
}

/// The sockets of this process whose peer is one of `addresses`.
size_t count_connections(const std::vector<std::string>& addresses) {
  size_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    SocketAddress peer;
    if (getpeername(std::stoi(entry.path().filename()), peer.get(), &peer.length) == 0) {
      count += std::ranges::count(addresses, format_endpoint(convert_to_endpoint(peer)));
    }
  }
  return count;
}

TEST(ReferralTest, ReleasesAnUnusedFirstGroupAndReconnectsOnDemand) {
  ClusterProcess cluster;
  auto client = get_value(
      Client::connect({.addresses = cluster.get_addresses(), .connect_timeout = kTestTimeout}));
  const Handle root = get_value(client->resolve_path("/")).handle;
  // One to the primary, and one to the standby.
  ASSERT_TRUE(wait_until([&] { return count_connections(cluster.get_addresses()) == 2; }));
  const File file = get_value(client->open("volume1/ledger", {.creation = Creation::kCreateNew}));
  EXPECT_EQ(file.get_node().handle.group_index, 1);

  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(wait_until([&] { return count_connections(cluster.get_addresses()) == 0; }));
    EXPECT_EQ(get_value(client->resolve_path("volume1/ledger")).handle, file.get_node().handle);
    const Handle volume = get_value(client->lookup(root, "volume1")).handle;
    EXPECT_EQ(get_result_errno(client->rename(volume, "ledger", root, "moved")), EXDEV);
    std::map<std::string, DirectoryEntry> entries;
    for (const DirectoryEntry& entry : get_value(client->read_directory(root, 0)).entries) {
      entries[entry.name] = entry;
    }
    EXPECT_EQ(entries.at("volume1").node.attributes.type, FileType::kDirectory);
    EXPECT_EQ(entries.at("volume1").node.handle.bytes, "");
  }
  EXPECT_EQ(client->get_statistics().lost_lock_count, 0);
  client.reset();
  EXPECT_EQ(cluster.terminate_process(), 0);
}

}  // namespace
}  // namespace rangefs::client
