#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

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
  TransportOptions transport;
  NfsServerOptions nfs;
  StoreOptions store;
  std::filesystem::path mountpoint;  ///< Empty if no mount is supervised.
  std::optional<Endpoint> monitor;
  std::filesystem::path group_config;  ///< Empty for a single server.
  std::string node_name;
  std::string log_level;
};

struct ServeSettings;

/// Each setting is the option `--some-name` and the key `some_name` of the TOML file given by
/// `--config`. An option overrides the key.
class ServeConfigParser {
 public:
  /// Declares the options of `command`, which must outlive this object.
  explicit ServeConfigParser(CLI::App& command);
  ~ServeConfigParser();

  /// Call after the command line is parsed. An error names the option, or the file, line and key.
  [[nodiscard]] tl::expected<ServeConfig, std::string> load_config();

 private:
  CLI::App& command_;
  std::string config_file_;
  std::unique_ptr<ServeSettings> settings_;
};

}  // namespace rangefs
