#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "access/access_control.h"
#include "server/transport_options.h"
#include "state/model/server_options.h"
#include "storage/log_store.h"

namespace CLI {
class App;
}

namespace rangefs {

/// The validated settings of `rangefs serve`.
struct ServeConfig {
  std::filesystem::path data_directory;
  std::filesystem::path store_id_file;  ///< See StoreIdFile.
  TransportOptions transport;
  NfsServerOptions nfs;
  StoreOptions store;
  std::filesystem::path mountpoint;  ///< Empty if no mount is supervised.
  bool mount_allows_shared_mappings = false;
  std::optional<Endpoint> monitor;
  std::filesystem::path group_config;  ///< Empty for a single server.
  std::string node_name;
  std::string log_level;
  AccessPolicy access;
  std::string rule_text;  ///< The client rules as TOML; empty if there are none.
  /// The value of each setting that a reload does not apply, by key.
  std::map<std::string, std::string> fixed_settings;

  /// The socket for the mount at `mountpoint`.
  [[nodiscard]] Endpoint get_mount_endpoint() const {
    return {.unix_path = data_directory / "nfs.sock"};
  }
};

struct ServeSettings;

/// Each setting is the option `--some-name` and the key `some_name` of the TOML file given by
/// `--config`. An option overrides the key.
class ServeConfigParser {
 public:
  /// Declares the options of `command`, which must outlive this object.
  explicit ServeConfigParser(CLI::App& command);
  ~ServeConfigParser();

  /// Call after the command line is parsed, any number of times. An error names the option, or the
  /// file, line and key.
  [[nodiscard]] tl::expected<ServeConfig, std::string> load_config() const;

 private:
  CLI::App& command_;
  std::string config_file_;
  std::unique_ptr<ServeSettings> settings_;
};

}  // namespace rangefs
