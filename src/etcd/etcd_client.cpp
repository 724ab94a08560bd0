#include "etcd/etcd_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <httplib.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "net/address.h"

namespace rangefs {
namespace {

using nlohmann::json;

/// etcd verifies a password with bcrypt, which takes much longer than any other request.
constexpr std::chrono::seconds kMinAuthenticationTimeout{2};

/// The entry in a range response, or in a transaction that ends with a range request.
EtcdClient::Entry parse_entry(const json& response) {
  const json& range =
      response.contains("responses") ? response["responses"].back().at("response_range") : response;
  if (!range.contains("kvs")) return std::nullopt;
  const json& key_value = range["kvs"].at(0);
  EtcdEntry entry{.revision = std::stoll(key_value.at("mod_revision").get<std::string>())};
  absl::Base64Unescape(key_value.value("value", ""), &entry.value);
  return entry;
}

/// Whether etcd refused a request because its token is absent, expired or outdated.
bool is_token_required(const httplib::Response& response) {
  return response.status == 401 ||
         (response.status != 200 && (absl::StrContains(response.body, "user name is empty") ||
                                     absl::StrContains(response.body, "revision")));
}

/// Throws unless `response` is a successful answer of etcd.
json parse_response(const httplib::Response& response) {
  if (response.status == 404) {
    throw std::runtime_error(
        "it has no JSON gateway (HTTP status 404); set enable-grpc-gateway: true in etcd's "
        "configuration file, and use etcd 3.4 or later");
  }
  json body = json::parse(response.body, nullptr, false);
  if (response.status == 200 && body.contains("header")) return body;
  throw std::runtime_error(
      fmt::format("HTTP status {}: {:.200}", response.status,
                  body.contains("message") ? body["message"].get<std::string>() : response.body));
}

/// Unlike the library's constructor, also loads the intermediate certificates.
std::unique_ptr<httplib::ClientImpl> create_tls_client(const Endpoint& address,
                                                       const EtcdOptions& options) {
  auto client = std::make_unique<httplib::SSLClient>(address.host, address.port);
  if (options.certificate_file.empty()) return client;
  SSL_CTX* context = client->ssl_context();
  if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw std::runtime_error("cannot load the client certificate");
  }
  return client;
}

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options, Duration timeout, size_t first_endpoint_index)
    : options_(std::move(options)), timeout_(timeout), endpoint_index_(first_endpoint_index) {
  std::signal(SIGPIPE, SIG_IGN);
}

EtcdClient::~EtcdClient() = default;

void EtcdClient::connect_endpoint(const std::string& endpoint) {
  const bool is_https = endpoint.starts_with("https://");
  // The library's own URL parser refuses the letters of an IPv6 address.
  const auto address =
      parse_endpoint(endpoint.substr(endpoint.find("//") + 2), is_https ? 443 : 80);
  if (!address) throw std::runtime_error(address.error().message);
  client_ = is_https ? create_tls_client(*address, options_)
                     : std::make_unique<httplib::ClientImpl>(address->host, address->port);
  if (!options_.ca_file.empty()) client_->set_ca_cert_path(options_.ca_file);
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
  client_->set_connection_timeout(timeout_);
  client_->set_write_timeout(timeout_);
}

httplib::Response EtcdClient::post_request(const std::string& path, const json& request,
                                           Duration timeout) {
  httplib::Request http_request;
  http_request.method = "POST";
  http_request.path = path;
  http_request.body = request.dump();
  http_request.set_header("Content-Type", "application/json");
  if (!auth_token_.empty()) http_request.set_header("Authorization", auth_token_);
  client_->set_read_timeout(timeout);
  httplib::Response response;
  httplib::Error error{};
  // etcd ends an error response with a trailer, which the HTTP library reports as a read error.
  if (!client_->send(http_request, response, error) && response.status < 400) {
    throw std::runtime_error("request failed: " + to_string(error));
  }
  return response;
}

void EtcdClient::authenticate_user() {
  auth_token_.clear();
  if (options_.user.empty()) {
    throw std::runtime_error(
        "it requires authentication; set etcd.user and etcd.password_file in the group file");
  }
  const httplib::Response response = post_request(
      "/v3/auth/authenticate", {{"name", options_.user}, {"password", options_.password}},
      std::max<Duration>(timeout_, kMinAuthenticationTimeout));
  auth_token_ = parse_response(response).at("token");
}

void EtcdClient::compare_clocks(const std::string& endpoint, const httplib::Response& response,
                                TimePoint request_time) {
  absl::Time date;
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", response.get_header_value("Date"), &date,
                       nullptr)) {
    return;
  }
  const ClockSample sample{
      request_time, std::chrono::sys_seconds{std::chrono::seconds{absl::ToUnixSeconds(date)}}};
  const ClockSample previous =
      std::exchange(clock_samples_.try_emplace(endpoint, sample).first->second, sample);
  const Duration local_duration = BootClock::now() - previous.request_time;
  // The header has whole seconds, and NTP changes a clock's rate by at most 0.05%.
  has_clock_jump_ |=
      sample.endpoint_time - previous.endpoint_time - std::chrono::seconds{1} >
      std::chrono::ceil<std::chrono::milliseconds>(local_duration + local_duration / 1000);
}

EtcdClient::Result<EtcdClient::Entry> EtcdClient::send_request(const std::string& path,
                                                               const json& request) {
  const std::string& endpoint = options_.endpoints[endpoint_index_ % options_.endpoints.size()];
  const Duration timeout = std::clamp(2 * previous_duration_, timeout_, max_response_timeout_);
  const TimePoint start_time = BootClock::now();
  const absl::Cleanup record_duration = [this, start_time] {
    previous_duration_ = BootClock::now() - start_time;
  };
  try {
    if (!client_) connect_endpoint(endpoint);
    httplib::Response response = post_request(path, request, timeout);
    if (is_token_required(response)) {
      authenticate_user();
      response = post_request(path, request, timeout);
    }
    compare_clocks(endpoint, response, start_time);
    return parse_entry(parse_response(response));
  } catch (const std::exception& exception) {
    client_.reset();
    ++endpoint_index_;
    return tl::make_unexpected(fmt::format("etcd at {}: {}", endpoint, exception.what()));
  }
}

EtcdClient::Result<EtcdClient::Entry> EtcdClient::get_entry(const std::string& key) {
  return send_request("/v3/kv/range", {{"key", absl::Base64Escape(options_.key_prefix + key)}});
}

EtcdClient::Result<EtcdClient::Entry> EtcdClient::compare_and_swap(const std::string& key,
                                                                   const Entry& expected,
                                                                   const std::string& desired) {
  const std::string encoded_key = absl::Base64Escape(options_.key_prefix + key);
  json comparisons = json::array({{{"key", encoded_key},
                                   {"target", "MOD"},
                                   {"mod_revision", expected ? expected->revision : 0}}});
  // Revisions start again in an etcd that has lost its data.
  if (expected) {
    comparisons.push_back({{"key", encoded_key},
                           {"target", "VALUE"},
                           {"value", absl::Base64Escape(expected->value)}});
  }
  return send_transaction(encoded_key, comparisons, desired);
}

// etcd checks its space quota and the permissions for both branches of a transaction.
EtcdClient::Result<EtcdClient::Entry> EtcdClient::probe_write(const std::string& key) {
  const std::string encoded_key = absl::Base64Escape(options_.key_prefix + key);
  const json false_comparison = {{"key", encoded_key}, {"target", "VERSION"}, {"version", -1}};
  return send_transaction(encoded_key, json::array({false_comparison}), {});
}

bool EtcdClient::is_persistent_error(const std::string& error) {
  return absl::StrContains(error, "database space exceeded") ||
         absl::StrContains(error, "permission denied");
}

EtcdClient::Result<EtcdClient::Entry> EtcdClient::send_transaction(const std::string& encoded_key,
                                                                   const json& comparisons,
                                                                   const std::string& value) {
  const json put = {{"request_put", {{"key", encoded_key}, {"value", absl::Base64Escape(value)}}}};
  const json get = {{"request_range", {{"key", encoded_key}}}};
  return send_request("/v3/kv/txn", {{"compare", comparisons},
                                     {"success", json::array({put, get})},
                                     {"failure", json::array({get})}});
}

}  // namespace rangefs
