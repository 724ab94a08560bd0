#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "base/time.h"

namespace httplib {
class Client;
}

namespace rangefs {

struct EtcdOptions {
  std::vector<std::string> endpoints;  ///< "http://HOST:PORT" or "https://HOST:PORT".
  std::string key_prefix = "/rangefs";
  /// PEM files for https endpoints. An empty `ca_file` means the system's authorities.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

/// A client of etcd's v3 HTTP/JSON gateway. Calls block. Not thread-safe.
///
/// Keys are relative to `key_prefix` and start with "/". Reads are linearizable. Each call makes
/// one attempt; after a failure the next call uses the next endpoint.
class EtcdClient {
 public:
  template <typename T>
  using Result = tl::expected<T, std::string>;
  using Value = std::optional<std::string>;  ///< Absent if the key does not exist.

  /// `timeout` applies to connecting, sending and receiving separately. Makes the process ignore
  /// SIGPIPE, which the HTTP library would raise.
  EtcdClient(EtcdOptions options, Duration timeout, size_t first_endpoint_index = 0);
  ~EtcdClient();

  Result<Value> get_value(const std::string& key);
  /// Every key that starts with `prefix`, without that prefix, with its value.
  Result<std::map<std::string, std::string>> list_values(const std::string& prefix);
  /// Stores `desired` if the key has the value `expected`, and returns the key's value afterwards.
  /// After an error the change may have happened, or may still happen.
  Result<Value> compare_and_swap(const std::string& key, const Value& expected,
                                 const std::string& desired);

 private:
  Result<std::map<std::string, std::string>> send_request(const std::string& path,
                                                          const nlohmann::json& request);

  EtcdOptions options_;
  Duration timeout_;
  size_t endpoint_index_;
  std::unique_ptr<httplib::Client> client_;
};

}  // namespace rangefs
