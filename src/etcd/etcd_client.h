#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <utility>
#include <vector>

#include "base/time.h"

namespace httplib {
class ClientImpl;
struct Response;
}  // namespace httplib

namespace rangefs {

struct EtcdOptions {
  std::vector<std::string> endpoints;  ///< "http://HOST:PORT" or "https://HOST:PORT".
  std::string key_prefix = "/rangefs";
  /// PEM files for https endpoints. An empty `ca_file` means the system's authorities.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  /// Used once etcd asks for authentication, so they can be set before `etcdctl auth enable`.
  std::string user;
  std::string password;
};

struct EtcdEntry {
  std::string value;
  int64_t revision = 0;  ///< Of the key's last modification.
};

/// A client of etcd's v3 HTTP/JSON gateway. Calls block. Not thread-safe.
///
/// Keys are relative to `key_prefix` and start with "/". Reads are linearizable. Each call makes
/// one attempt; after a failure the next call uses the next endpoint.
class EtcdClient {
 public:
  template <typename T>
  using Result = tl::expected<T, std::string>;
  using Entry = std::optional<EtcdEntry>;  ///< Absent if the key does not exist.

  /// `timeout` applies to connecting, sending and receiving separately. Makes the process ignore
  /// SIGPIPE, which the HTTP library would raise.
  EtcdClient(EtcdOptions options, Duration timeout, size_t first_endpoint_index = 0);
  ~EtcdClient();

  /// Lets each response take twice as long as the previous request did, up to four timeouts. An
  /// etcd whose disk is slower than the timeout then still answers, and a dead one is noticed as
  /// early.
  void allow_slow_responses() { max_response_timeout_ = 4 * timeout_; }

  Result<Entry> get_entry(const std::string& key);
  /// Stores `desired` if the key is unchanged since `expected` was read, and returns the key's
  /// entry afterwards. After an error the change may have happened, or may still happen.
  Result<Entry> compare_and_swap(const std::string& key, const Entry& expected,
                                 const std::string& desired);
  /// Reads the key in a transaction that etcd refuses whenever it would refuse to write the key.
  /// Changes nothing.
  Result<Entry> probe_write(const std::string& key);
  /// Whether, since the previous call, an endpoint's clock has advanced more than this machine's
  /// between two responses, as after the restoration of a virtual machine with its memory. A
  /// difference of over 2 s always shows.
  bool take_clock_jump() { return std::exchange(has_clock_jump_, false); }
  /// Whether `error` is a refusal that only etcd's administrator can end, unlike an outage.
  static bool is_persistent_error(const std::string& error);

 private:
  struct ClockSample {
    TimePoint request_time;
    std::chrono::sys_seconds endpoint_time;
  };

  void compare_clocks(const std::string& endpoint, const httplib::Response& response,
                      TimePoint request_time);
  Result<Entry> send_request(const std::string& path, const nlohmann::json& request);
  /// Stores `value` if all `comparisons` hold, and then reads the key.
  Result<Entry> send_transaction(const std::string& encoded_key, const nlohmann::json& comparisons,
                                 const std::string& value);
  /// Each throws std::exception.
  void connect_endpoint(const std::string& endpoint);
  void authenticate_user();
  httplib::Response post_request(const std::string& path, const nlohmann::json& request,
                                 Duration timeout);

  EtcdOptions options_;
  Duration timeout_;
  Duration max_response_timeout_ = timeout_;
  Duration previous_duration_{};
  size_t endpoint_index_;
  std::unique_ptr<httplib::ClientImpl> client_;
  std::string auth_token_;
  std::map<std::string, ClockSample> clock_samples_;  ///< By endpoint.
  bool has_clock_jump_ = false;
};

}  // namespace rangefs
