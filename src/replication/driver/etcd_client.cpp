#include "replication/driver/etcd_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <httplib.h>

#include <csignal>
#include <nlohmann/json.hpp>

namespace rangefs {
namespace {

using nlohmann::json;
using KeyValues = std::map<std::string, std::string>;

/// The key-value pairs of a range response, or of a transaction that ends with a range request.
KeyValues parse_key_values(const std::string& body) {
  const json response = json::parse(body);
  static_cast<void>(response.at("header"));  // Anything else is not an answer from etcd.
  const json& range =
      response.contains("responses") ? response["responses"].back().at("response_range") : response;
  KeyValues key_values;
  for (const json& entry : range.value("kvs", json::array())) {
    std::string key;
    absl::Base64Unescape(entry.at("key").get<std::string>(), &key);
    absl::Base64Unescape(entry.value("value", ""), &key_values[key]);
  }
  return key_values;
}

EtcdClient::Value get_only_value(const KeyValues& key_values) {
  return key_values.empty() ? EtcdClient::Value{} : key_values.begin()->second;
}

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options, Duration timeout, size_t first_endpoint_index)
    : options_(std::move(options)), timeout_(timeout), endpoint_index_(first_endpoint_index) {
  std::signal(SIGPIPE, SIG_IGN);
}

EtcdClient::~EtcdClient() = default;

EtcdClient::Result<KeyValues> EtcdClient::send_request(const std::string& path,
                                                       const json& request) {
  const std::string& endpoint = options_.endpoints[endpoint_index_ % options_.endpoints.size()];
  std::string error;
  try {
    if (!client_) {
      client_ =
          std::make_unique<httplib::Client>(endpoint, options_.certificate_file, options_.key_file);
      if (!client_->is_valid()) throw std::runtime_error("cannot load the client certificate");
      if (!options_.ca_file.empty()) client_->set_ca_cert_path(options_.ca_file);
      client_->set_keep_alive(true);
      client_->set_tcp_nodelay(true);
      client_->set_connection_timeout(timeout_);
      client_->set_read_timeout(timeout_);
      client_->set_write_timeout(timeout_);
    }
    const httplib::Result response = client_->Post(path, request.dump(), "application/json");
    if (response && response->status == 200) return parse_key_values(response->body);
    error = response ? fmt::format("HTTP status {}: {:.200}", response->status, response->body)
                     : "request failed: " + httplib::to_string(response.error());
  } catch (const std::exception& exception) {
    error = exception.what();
  }
  client_.reset();
  ++endpoint_index_;
  return tl::make_unexpected(fmt::format("etcd at {}: {}", endpoint, error));
}

EtcdClient::Result<EtcdClient::Value> EtcdClient::get_value(const std::string& key) {
  return send_request("/v3/kv/range", {{"key", absl::Base64Escape(options_.key_prefix + key)}})
      .map(get_only_value);
}

EtcdClient::Result<KeyValues> EtcdClient::list_values(const std::string& prefix) {
  const std::string start = options_.key_prefix + prefix;
  std::string end = start;
  ++end.back();
  return send_request("/v3/kv/range",
                      {{"key", absl::Base64Escape(start)}, {"range_end", absl::Base64Escape(end)}})
      .map([&](const KeyValues& key_values) {
        KeyValues values;
        for (const auto& [key, value] : key_values) {
          if (key.starts_with(start)) values.emplace(key.substr(start.size()), value);
        }
        return values;
      });
}

EtcdClient::Result<EtcdClient::Value> EtcdClient::compare_and_swap(const std::string& key,
                                                                   const Value& expected,
                                                                   const std::string& desired) {
  const std::string encoded_key = absl::Base64Escape(options_.key_prefix + key);
  const json comparison =
      expected ? json{{"key", encoded_key},
                      {"target", "VALUE"},
                      {"value", absl::Base64Escape(*expected)}}
               : json{{"key", encoded_key}, {"target", "CREATE"}, {"create_revision", 0}};
  const json put = {
      {"request_put", {{"key", encoded_key}, {"value", absl::Base64Escape(desired)}}}};
  const json get = {{"request_range", {{"key", encoded_key}}}};
  return send_request("/v3/kv/txn", {{"compare", json::array({comparison})},
                                     {"success", json::array({put, get})},
                                     {"failure", json::array({get})}})
      .map(get_only_value);
}

}  // namespace rangefs
