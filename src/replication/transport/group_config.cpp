#include "replication/transport/group_config.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace rangefs {
namespace {

constexpr size_t kMinSecretLength = 32;
constexpr size_t kMaxMemberCount = 7;
constexpr uint16_t kDefaultReplicationPort = 2050;

/// Typed access to one table. Throws std::runtime_error with the name of the offending key.
class ConfigTable {
 public:
  ConfigTable(const toml::table* table, std::string prefix,
              std::initializer_list<std::string_view> known_keys)
      : table_(table), prefix_(std::move(prefix)) {
    if (table == nullptr) throw std::runtime_error(prefix_ + "* is missing or not a table");
    for (const auto& [key, value] : *table) {
      if (std::count(known_keys.begin(), known_keys.end(), key.str()) == 0) {
        reject(key.str(), fmt::format("is unknown; expected {}", fmt::join(known_keys, ", ")));
      }
    }
  }

  [[noreturn]] void reject(std::string_view key, std::string_view problem) const {
    throw std::runtime_error(fmt::format("{}{} {}", prefix_, key, problem));
  }

  [[nodiscard]] std::string get_string(std::string_view key,
                                       const std::optional<std::string>& fallback = {}) const {
    if (fallback && !table_->contains(key)) return *fallback;
    const std::optional<std::string> value = (*table_)[key].value<std::string>();
    if (!value || value->empty()) reject(key, "must be a non-empty string");
    return *value;
  }

  [[nodiscard]] std::string get_name(std::string_view key = "name",
                                     const std::optional<std::string>& fallback = {}) const {
    std::string name = get_string(key, fallback);
    if (name.size() > 64 || !std::all_of(name.begin(), name.end(), [](char character) {
          return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
                 character == '.';
        })) {
      reject(key, "must have at most 64 letters, digits, '-', '_' and '.'");
    }
    return name;
  }

  /// Empty if the key is absent.
  [[nodiscard]] std::vector<std::string> get_strings(std::string_view key) const {
    if (!table_->contains(key)) return {};
    const toml::array* array = (*table_)[key].as_array();
    if (array == nullptr || !array->is_homogeneous<std::string>()) {
      reject(key, "must be a non-empty array of strings");
    }
    std::vector<std::string> strings;
    for (const toml::node& node : *array) strings.push_back(node.ref<std::string>());
    return strings;
  }

  [[nodiscard]] Endpoint parse_address(std::string_view key, const std::string& text,
                                       uint16_t default_port) const {
    const auto endpoint = parse_endpoint(text, default_port);
    if (!endpoint) reject(key, "is invalid: " + endpoint.error().message);
    if (endpoint->port == 0) reject(key, "must be HOST:PORT with a port above 0");
    return *endpoint;
  }

  [[nodiscard]] Endpoint get_endpoint(std::string_view key, uint16_t default_port,
                                      const std::optional<std::string>& fallback = {}) const {
    return parse_address(key, get_string(key, fallback), default_port);
  }

  [[nodiscard]] Duration get_milliseconds(std::string_view key, Duration fallback,
                                          int64_t minimum = 100) const {
    if (!table_->contains(key)) return fallback;
    const std::optional<int64_t> value = (*table_)[key].value_exact<int64_t>();
    if (!value || *value < minimum || *value > GroupTiming::kMaxLease.count()) {
      reject(key,
             fmt::format("must be between {} and {}", minimum, GroupTiming::kMaxLease.count()));
    }
    return std::chrono::milliseconds{*value};
  }

 private:
  const toml::table* table_;
  std::string prefix_;
};

/// The contents of the file that `key` names, without surrounding white space.
std::string read_private_file(const ConfigTable& table, std::string_view key,
                              const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / table.get_string(key);
  std::ifstream file(path);
  if (!file) table.reject(key, fmt::format("\"{}\" cannot be read", path.string()));
  if ((status(path).permissions() & std::filesystem::perms::others_all) !=
      std::filesystem::perms::none) {
    table.reject(
        key, fmt::format("\"{}\" is accessible to all users; run chmod o= on it", path.string()));
  }
  std::ostringstream contents;
  contents << file.rdbuf();
  std::string text = contents.str();
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  absl::StripAsciiWhitespace(&text);
  return text;
}

std::string read_secret(const ConfigTable& table, const std::filesystem::path& directory) {
  std::string secret = read_private_file(table, "secret_file", directory);
  if (secret.size() < kMinSecretLength) {
    table.reject(
        "secret_file",
        fmt::format("\"{}\" must hold at least {} characters; create it with `openssl "
                    "rand -hex 32`",
                    (directory / table.get_string("secret_file")).string(), kMinSecretLength));
  }
  return secret;
}

EtcdOptions parse_etcd(const toml::table& root, const std::filesystem::path& directory) {
  const ConfigTable table(root["etcd"].as_table(), "etcd.",
                          {"endpoints", "key_prefix", "ca_file", "certificate_file", "key_file",
                           "user", "password_file"});
  EtcdOptions options;
  options.endpoints = table.get_strings("endpoints");
  if (options.endpoints.empty()) table.reject("endpoints", "is missing");
  for (std::string& url : options.endpoints) {
    if (url.ends_with('/')) url.pop_back();
    if (!url.starts_with("http://") && !url.starts_with("https://")) {
      table.reject("endpoints", fmt::format("has \"{}\"; expected http[s]://HOST:PORT", url));
    }
  }
  options.key_prefix = table.get_string("key_prefix", options.key_prefix);
  const auto get_path = [&](std::string_view key) {
    const std::string path = table.get_string(key, "");
    if (!path.empty() && !std::ifstream(directory / path)) table.reject(key, "cannot be read");
    return path.empty() ? std::filesystem::path{} : directory / path;
  };
  options.ca_file = get_path("ca_file");
  options.certificate_file = get_path("certificate_file");
  options.key_file = get_path("key_file");
  if (options.certificate_file.empty() != options.key_file.empty()) {
    table.reject("certificate_file", "and etcd.key_file must be given together");
  }
  options.user = table.get_string("user", "");
  if (options.user.empty() != table.get_string("password_file", "").empty()) {
    table.reject("user", "and etcd.password_file must be given together");
  }
  if (!options.user.empty())
    options.password = read_private_file(table, "password_file", directory);
  if (options.password.find('\0') != std::string::npos) {
    table.reject("password_file", "has a zero byte; save it as UTF-8, not UTF-16");
  }
  return options;
}

GroupConfig parse_group(const toml::table& root, const std::filesystem::path& directory) {
  const ConfigTable table(
      &root, "",
      {"name", "root_group", "referral_addresses", "secret_file", "primary_lease_milliseconds",
       "standby_timeout_milliseconds", "lag_tolerance_milliseconds", "commit", "etcd", "member"});
  GroupConfig config{.name = table.get_name(),
                     .root_group = table.get_name("root_group", table.get_name()),
                     .secret = read_secret(table, directory),
                     .etcd = parse_etcd(root, directory)};
  const std::string commit_rule = table.get_string("commit", "all");
  config.commits_on_all = commit_rule == "all";
  if (!config.commits_on_all && commit_rule != "majority") {
    table.reject("commit", R"(must be "all" or "majority")");
  }
  GroupTiming& timing = config.timing;
  timing.lease = table.get_milliseconds("primary_lease_milliseconds",
                                        GroupTiming::get_default_lease(config.commits_on_all));
  const Duration stall_timeout = timing.get_stall_timeout();
  timing.standby_timeout =
      table.get_milliseconds("standby_timeout_milliseconds", stall_timeout * 2 / 5);
  timing.lag_tolerance =
      table.get_milliseconds("lag_tolerance_milliseconds", timing.lag_tolerance, 1);
  if (timing.standby_timeout > stall_timeout / 2) {
    table.reject("standby_timeout_milliseconds",
                 "must be at most half of primary_lease_milliseconds, or 500 if that is more");
  }
  timing.disk_timeout = stall_timeout * 10;

  const toml::array* members = root["member"].as_array();
  if (members == nullptr || members->size() < 2 || members->size() > kMaxMemberCount) {
    table.reject("[[member]]", fmt::format("must appear 2 to {} times", kMaxMemberCount));
  }
  for (const toml::node& node : *members) {
    const ConfigTable entry(node.as_table(), fmt::format("member[{}].", config.members.size()),
                            {"name", "address", "listen", "nfs_address"});
    MemberConfig member{entry.get_name(), entry.get_endpoint("address", kDefaultReplicationPort)};
    member.listen_address =
        entry.get_endpoint("listen", member.address.port, format_endpoint(member.address));
    member.has_listen_key = node.as_table()->contains("listen");
    member.nfs_address = format_endpoint(entry.get_endpoint(
        "nfs_address", kNfsPort, format_endpoint({member.address.host, kNfsPort})));
    for (const MemberConfig& other : config.members) {
      if (other.name == member.name) entry.reject("name", "repeats \"" + other.name + "\"");
      if (other.address == member.address) entry.reject("address", "repeats that of " + other.name);
    }
    config.members.push_back(std::move(member));
  }
  for (const std::string& address : table.get_strings("referral_addresses")) {
    config.referral_addresses.push_back(
        format_endpoint(table.parse_address("referral_addresses", address, kNfsPort)));
  }
  if (config.referral_addresses.empty()) config.referral_addresses = config.list_nfs_addresses();
  return config;
}

}  // namespace

std::vector<std::string> GroupConfig::list_nfs_addresses() const {
  std::vector<std::string> addresses(members.size());
  std::ranges::transform(members, addresses.begin(), &MemberConfig::nfs_address);
  return addresses;
}

const MemberConfig* GroupConfig::find_member(const std::string& member_name) const {
  const auto member = std::find_if(members.begin(), members.end(), [&](const MemberConfig& entry) {
    return entry.name == member_name;
  });
  return member == members.end() ? nullptr : &*member;
}

bool is_loopback_alias(const Endpoint& endpoint, const std::vector<SocketAddress>& addresses) {
  return endpoint.host != "localhost" && !IpNetwork::parse(endpoint.host) &&
         std::ranges::all_of(addresses, is_local_address);
}

tl::expected<GroupConfig, std::string> load_group_config(const std::filesystem::path& path) {
  try {
    return parse_group(toml::parse_file(path.string()), path.parent_path());
  } catch (const toml::parse_error& error) {
    return tl::make_unexpected(
        fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  } catch (const std::runtime_error& error) {
    return tl::make_unexpected(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace rangefs
