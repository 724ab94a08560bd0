#include "mount/mount_options.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <filesystem>

namespace rangefs::mount {
namespace {

/// mount(8) and systemd interpret these options, and still pass some of them to the helper.
bool is_user_space_option(const std::string& name) {
  static const absl::flat_hash_set<std::string> kNames{
      "",      "defaults", "auto",  "noauto",  "nofail", "_netdev", "comment", "user",   "nouser",
      "users", "nousers",  "owner", "noowner", "group",  "nogroup", "helper",  "uhelper"};
  return kNames.contains(name) || name.starts_with("x-") || name.starts_with("X-");
}

/// Generic options that change nothing on a FUSE mount, whose times the server keeps. libfuse 3.14
/// refuses most of them.
bool is_ineffective_option(const std::string& option) {
  static const absl::flat_hash_set<std::string> kOptions{
      "atime",       "diratime",      "nodiratime", "relatime",   "norelatime",
      "strictatime", "nostrictatime", "lazytime",   "nolazytime", "iversion",
      "noiversion",  "mand",          "nomand",     "silent",     "loud"};
  return kOptions.contains(option);
}

/// Moves a trailing ":/PATH" from `addresses` to `export_path`. "unix:/PATH" is an address.
void split_export_path(std::string& addresses, std::string& export_path) {
  const size_t separator = addresses.rfind(":/");
  if (separator == std::string::npos) return;
  const std::string prefix = "," + addresses.substr(0, separator);
  if (prefix.ends_with(",unix")) return;
  export_path = addresses.substr(separator + 1);
  addresses.resize(separator);
}

}  // namespace

tl::expected<MountOptions, std::string> parse_mount_options(
    const std::string& source, const std::string& mountpoint,
    const std::vector<std::string>& options) {
  // The daemon changes its working directory, and opens these paths again later.
  const auto make_absolute = [](const std::string& path) {
    return path.empty() ? path : std::filesystem::absolute(path).string();
  };
  MountOptions result{.source = source, .mountpoint = make_absolute(mountpoint)};
  result.client.name = "mount";
  result.client.serves_other_processes = true;
  std::string addresses = source;
  split_export_path(addresses, result.export_path);
  for (const absl::string_view part : absl::StrSplit(addresses, ',')) {
    const std::string address(part);
    const std::string scheme = "unix:";
    result.client.addresses.push_back(address.starts_with(scheme)
                                          ? scheme + make_absolute(address.substr(scheme.size()))
                                          : address);
  }

  client::TlsOptions tls;
  const absl::flat_hash_map<std::string, std::string*> tls_fields{
      {"tls_ca", &tls.ca_file},
      {"tls_cert", &tls.certificate_file},
      {"tls_key", &tls.key_file},
      {"tls_server_name", &tls.server_name}};
  for (const std::string& option : options) {
    const auto [name, value] =
        std::pair<std::string, std::string>(absl::StrSplit(option, absl::MaxSplits('=', 1)));
    if (const auto field = tls_fields.find(name); field != tls_fields.end()) {
      if (value.empty()) return tl::make_unexpected(fmt::format("option {} needs a value", name));
      *field->second = name == "tls_server_name" ? value : make_absolute(value);
      result.client.tls = tls;
    } else if (name == "connect_timeout") {
      uint32_t seconds = 0;
      if (!absl::SimpleAtoi(value, &seconds) || seconds == 0) {
        return tl::make_unexpected(
            fmt::format("option connect_timeout={} must be a positive number of seconds", value));
      }
      result.client.connect_timeout = std::chrono::seconds{seconds};
    } else if (name == "cache_mib") {
      uint32_t mebibytes = 0;
      if (!absl::SimpleAtoi(value, &mebibytes)) {
        return tl::make_unexpected(
            fmt::format("option cache_mib={} must be a number of MiB", value));
      }
      result.client.cache_size = size_t{mebibytes} << 20;
    } else if (name == "mount_key") {
      result.mount_key_path = make_absolute(value);
    } else if (option == "supervised") {
      result.is_supervised = true;
    } else if (option == "all_groups") {
      // Gain: the first open in a second group takes 1 round trip, not up to 18. It is off because
      // it costs each group a connection. Turn it on for jobs that use many volumes in a burst.
      // See journal/design/cluster/first-use-of-a-volume.md.
      result.client.connects_to_all_groups = true;
    } else if (option == "acl" || option == "noacl") {
      // `noacl` saves a FUSE request of about 13 microseconds for each path component that the
      // caller does not own. It is off because named ACL entries then grant nothing on this mount.
      // Turn it on where no ACL names the mount's users. See journal/design/mount/acls.md.
      result.client.reports_acls = option == "acl";
    } else if (option == "nodelegations") {
      // Gain: a paused virtual machine grants no local lock after its lease. It is off because each
      // lock then takes a round trip. Turn it on where the machine's clocks can stop for a lease.
      // See journal/bugs/client/grants-without-a-valid-clock.md.
      result.client.use_delegations = false;
    } else if (option == "shared_mappings") {
      result.allows_shared_mappings = true;
    } else if (option == "symfollow" || option == "nosymfollow") {
      result.follows_symlinks = option == "symfollow";
    } else if (!is_user_space_option(name) && !is_ineffective_option(option)) {
      result.fuse_options.push_back(option);
    }
  }
  if (result.client.tls &&
      (tls.ca_file.empty() || tls.certificate_file.empty() || tls.key_file.empty())) {
    return tl::make_unexpected("TLS needs all of tls_ca=FILE, tls_cert=FILE and tls_key=FILE");
  }
  return result;
}

}  // namespace rangefs::mount
