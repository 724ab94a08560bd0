#include "net/address.h"

#include <gmock/gmock.h>

namespace rangefs {
namespace {

using testing::HasSubstr;

SocketAddress resolve_text(std::string_view text) {
  return resolve_endpoint(parse_endpoint(text).value()).value().front();
}

TEST(EndpointTest, ParsesAndFormatsEachForm) {
  const std::pair<std::string_view, std::string_view> test_cases[] = {
      {"files.example:2050", "files.example:2050"},
      {"127.0.0.1:0", "127.0.0.1:0"},
      {"files", "files:2049"},
      {"[::1]:65535", "[::1]:65535"},
      {"[fd00::1]", "[fd00::1]:2049"},
      {"unix:/run/a:b.sock", "unix:/run/a:b.sock"},
  };
  for (const auto& [text, expected] : test_cases) {
    EXPECT_EQ(format_endpoint(parse_endpoint(text).value()), expected);
  }
}

TEST(EndpointTest, RejectsMalformedTextAndQuotesIt) {
  const std::string long_path = "unix:/" + std::string(107, 'a');
  for (const char* text :
       {"", ":2049", "host:", "host:65536", "host:-1", "host:+1", "host:1x", "::1", "fd00::1",
        "[::1", "[::1]2049", "[]:1", "unix:", "/run/nfs.sock", "nfs://host", long_path.c_str()}) {
    const auto endpoint = parse_endpoint(text);
    ASSERT_FALSE(endpoint) << text;
    EXPECT_THAT(endpoint.error().message, HasSubstr(fmt::format("\"{}\"", text)));
  }
}

TEST(IpNetworkTest, MatchesOnlyAddressesWithItsPrefix) {
  const struct {
    const char* network;
    const char* address;
    bool expected_match;
  } test_cases[] = {
      {"10.1.0.0/16", "10.1.255.255", true},
      {"10.1.0.0/16", "10.2.0.0", false},
      {"10.1.0.0/17", "10.1.127.255", true},
      {"10.1.0.0/17", "10.1.128.0", false},
      {"10.1.0.0/16", "[::ffff:10.1.2.3]", true},
      {"10.1.2.3", "10.1.2.3", true},
      {"10.1.2.3", "10.1.2.2", false},
      {"0.0.0.0/0", "192.0.2.1", true},
      {"0.0.0.0/0", "[2001:db8::1]", false},
      {"fd00::/8", "[fdff::1]", true},
      {"fd00::/8", "[fe00::1]", false},
      {"::/0", "unix:/run/nfs.sock", false},
  };
  for (const auto& [network, address, expected_match] : test_cases) {
    EXPECT_EQ(IpNetwork::parse(network).value().contains(resolve_text(address)), expected_match)
        << network << ' ' << address;
  }
}

TEST(IpNetworkTest, RejectsMalformedText) {
  for (const char* text : {"", "*", "10.1/16", "10.0.0.0/", "10.0.0.0/33", "::/129", "host/8"}) {
    EXPECT_FALSE(IpNetwork::parse(text)) << text;
  }
}

TEST(SocketAddressTest, RecognizesLocalAddresses) {
  for (const char* text : {"127.0.0.1", "127.9.9.9", "[::1]", "[::ffff:127.0.0.1]", "unix:/a"}) {
    EXPECT_TRUE(is_local_address(resolve_text(text))) << text;
  }
  for (const char* text : {"0.0.0.0", "128.0.0.1", "[::]", "[::2]"}) {
    EXPECT_FALSE(is_local_address(resolve_text(text))) << text;
  }
}

}  // namespace
}  // namespace rangefs
