#include "cluster/shared_rules.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/periodic_thread.h"

namespace rangefs {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::chrono::seconds kEtcdTimeout{1};
constexpr std::chrono::milliseconds kPollInterval{1000};
constexpr std::chrono::milliseconds kStartPollInterval{50};

struct Publication {
  int version = kFormatVersion;
  std::string member;
  std::string rules;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Publication, version, member, rules)

EtcdClient::Result<Publication> decode_publication(const EtcdClient::Entry& value) try {
  const auto publication =
      value ? nlohmann::json::parse(value->value).get<Publication>() : Publication{};
  if (publication.version == kFormatVersion) return publication;
  return tl::make_unexpected(fmt::format("they have format version {}", publication.version));
} catch (const nlohmann::json::exception& error) {
  return tl::make_unexpected(error.what());
}

}  // namespace

SharedRules::SharedRules(SharedRulesOptions options)
    : options_(std::move(options)),
      etcd_(options_.etcd, kEtcdTimeout),
      thread_(start_periodic_thread([this] { return update_rules(); })) {}

EtcdClient::Result<std::string> SharedRules::exchange_rules() {
  const std::string key = "/client-rules/" + options_.root_group;
  const auto value = etcd_.get_entry(key);
  auto published = value.and_then(decode_publication);
  if (published && options_.group == options_.root_group) {
    const Publication own{.member = options_.member_name, .rules = options_.get_own_rules()};
    const bool is_publisher = published->member == own.member;
    const bool may_publish = is_publisher || (!own.rules.empty() && options_.is_primary());
    if (may_publish && (own.rules != published->rules || !is_publisher)) {
      published = etcd_.compare_and_swap(key, *value, nlohmann::json(own).dump())
                      .and_then(decode_publication);
    }
  }
  return published.map([](const Publication& publication) { return publication.rules; });
}

Duration SharedRules::update_rules() {
  const auto rules = exchange_rules();
  if (!std::exchange(has_failed_, !rules) && !rules) {
    spdlog::warn("the client rules in etcd were not updated: {}", rules.error());
  }
  if (rules) {
    if (std::exchange(known_rules_, *rules) != *rules) options_.on_rules_changed(*rules);
    are_rules_known_ = true;
  }
  return are_rules_known_ ? kPollInterval : kStartPollInterval;
}

}  // namespace rangefs
