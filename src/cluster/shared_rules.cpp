#include "cluster/shared_rules.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/periodic_thread.h"
#include "cluster/stored_rules.h"
#include "replication/membership/json_file.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedRules, format_version, own_group, root_group, is_publisher)

namespace {

constexpr const char* kFileName = "replica-rules.json";
constexpr std::chrono::seconds kEtcdTimeout{1};
constexpr std::chrono::milliseconds kPollInterval{1000};
constexpr std::chrono::milliseconds kStartPollInterval{50};
constexpr std::chrono::seconds kCopyTimeout{10};
constexpr std::chrono::seconds kCommitTimeout{2};
constexpr const char* kKeyPrefix = "/client-rules/";
/// With a group's name, the key for the `time_us` of a publication that a second server has saved.
constexpr const char* kCopyKeyPrefix = "/client-rules-copy/";

EtcdClient::Result<RulePublication> decode_entry(const EtcdClient::Entry& entry) {
  return entry ? decode_publication(entry->value) : RulePublication{};
}

/// Returns `previous` if it has that content, and otherwise a later publication.
RulePublication make_successor(const RulePublication& previous, const std::string& member,
                               const std::string& rules) {
  if (previous.member == member && previous.rules == rules) return previous;
  const int64_t now_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds{1};
  return {.member = member, .rules = rules, .time_us = std::max(previous.time_us + 1, now_us)};
}

}  // namespace

tl::expected<SavedRules, std::string> read_saved_rules(
    const std::filesystem::path& data_directory) {
  return read_json_file<SavedRules>(data_directory / kFileName).map_error([](const IoError& error) {
    return error.message;
  });
}

SharedRules::SharedRules(SharedRulesOptions options, SavedRules saved)
    : options_(std::move(options)),
      copied_rules_(saved.is_publisher ? std::nullopt : std::optional{std::string{}}),
      last_known_(saved),
      etcd_(options_.etcd, kEtcdTimeout),
      known_(saved),
      saved_(std::move(saved)),
      thread_(start_periodic_thread([this] { return update_rules(); })) {}

EtcdClient::Result<void> SharedRules::exchange_rules(const std::string& group,
                                                     RulePublication& known,
                                                     const std::string& own_rules) {
  const bool is_primary = options_.is_primary();
  const std::string key = kKeyPrefix + group;
  const auto value = etcd_.get_entry(key);
  const auto published = value.and_then(decode_entry);
  RANGEFS_RETURN_IF_ERROR(published);

  RulePublication latest = known.time_us > published->time_us ? known : *published;
  if (*value && published->time_us == RulePublication::kUnknown) {
    latest = make_successor(known, published->member, published->rules);
  }
  // A standby may have an empty disk, which says nothing about the rules before etcd lost them.
  if (is_primary) latest.time_us = std::max(latest.time_us, RulePublication::kNeverPublished);
  if (group == options_.group) {
    const bool has_own_name = latest.member == options_.member_name;
    known_.is_publisher = own_rules.empty() ? has_own_name && known_.is_publisher
                                            : has_own_name || is_primary || latest.rules.empty();
    if (known_.is_publisher) latest = make_successor(latest, options_.member_name, own_rules);
  }
  if (latest != *published) {
    const auto stored = encode_publication(latest)
                            .and_then([&](const std::string& desired) {
                              return etcd_.compare_and_swap(key, *value, desired);
                            })
                            .and_then(decode_entry);
    RANGEFS_RETURN_IF_ERROR(stored);
    if (stored->time_us > latest.time_us) latest = *stored;
  }
  known = std::move(latest);
  return {};
}

void SharedRules::report_copy(const std::string& group, const RulePublication& publication) {
  if (publication.time_us <= copied_times_us_[group]) return;
  const std::string key = kCopyKeyPrefix + group;
  const std::string value = std::to_string(publication.time_us);
  const auto stored = etcd_.get_entry(key).and_then(
      [&](const EtcdClient::Entry& entry) { return etcd_.compare_and_swap(key, entry, value); });
  if (stored && *stored && (*stored)->value == value) copied_times_us_[group] = publication.time_us;
}

void SharedRules::exchange_copy_reports(const std::string& own_rules) {
  const RulePublication& own = saved_.own_group;
  if (options_.group != options_.root_group) report_copy(options_.root_group, saved_.root_group);
  int64_t& copied_time_us = copied_times_us_[options_.group];
  if (!saved_.is_publisher) {
    report_copy(options_.group, own);
  } else if (copied_time_us != own.time_us) {
    const auto entry = etcd_.get_entry(kCopyKeyPrefix + options_.group).value_or(std::nullopt);
    if (entry && entry->value == std::to_string(own.time_us)) copied_time_us = own.time_us;
  }
  const std::lock_guard lock{mutex_};
  const bool is_copied =
      own.time_us >= replicated_.time_us &&
      (!saved_.is_publisher || (copied_time_us == own.time_us && own.rules == own_rules));
  copied_rules_ = is_copied ? std::optional{own_rules} : std::nullopt;
  copy_changed_.notify_all();
}

std::string SharedRules::describe_missing_copy() const {
  return "no other server has confirmed that it saved this member's client rules, so a failover "
         "may restore the previous ones" +
         (update_error_.empty() ? "" : ": " + update_error_);
}

std::vector<std::string> SharedRules::list_keys() const {
  std::vector<std::string> keys = {kKeyPrefix + options_.group};
  if (options_.group != options_.root_group) keys.push_back(kKeyPrefix + options_.root_group);
  return keys;
}

void SharedRules::confirm_rules(const std::optional<std::vector<EtcdClient::Entry>>& entries,
                                const std::vector<int64_t>& predecessor_times_us) {
  const std::lock_guard lock{mutex_};
  bool is_current =
      entries || std::ranges::equal(predecessor_times_us, applied_times_us_, std::less_equal{});
  for (size_t index = 0; entries && is_current && index < entries->size(); ++index) {
    const auto published = decode_entry((*entries)[index]);
    is_current = published && published->time_us <= applied_times_us_.at(index);
  }
  if (is_current) return;
  are_rules_known_ = false;
  is_update_outdated_ = true;
}

std::vector<int64_t> SharedRules::get_applied_times() const {
  const std::lock_guard lock{mutex_};
  if (!are_rules_known_) return {};
  return {applied_times_us_.begin(), applied_times_us_.end()};
}

void SharedRules::attach_store(RecoveryStore& store) {
  const std::lock_guard lock{mutex_};
  store_ = &store;
  stored_ = find_stored_publication(store);
  if (stored_.time_us <= applied_times_us_.front()) return;
  are_rules_known_ = false;
  is_update_outdated_ = true;
}

void SharedRules::detach_store() {
  const std::lock_guard lock{mutex_};
  store_ = nullptr;
  stored_ = {};
}

void SharedRules::store_own_rules(const std::string& own_rules) {
  if (!options_.is_primary() || (own_rules.empty() && !known_.is_publisher)) return;
  const RulePublication latest = make_successor(known_.own_group, options_.member_name, own_rules);
  const std::lock_guard lock{mutex_};
  const bool are_rules_current = own_rules == next_own_rules_.value_or(options_.get_own_rules());
  if (store_ == nullptr || !are_rules_current || latest == known_.own_group ||
      !store_publication(*store_, latest))
    return;
  known_.own_group = stored_ = latest;
  known_.is_publisher = true;
}

void SharedRules::replicate_own_rules(const std::string& own_rules) {
  const bool is_primary = options_.is_primary();
  std::unique_lock lock{mutex_};
  next_own_rules_.reset();
  if (!is_primary) return;
  const bool is_stored_later = stored_.time_us > last_known_.own_group.time_us;
  const RulePublication previous = is_stored_later ? stored_ : last_known_.own_group;
  const RulePublication latest = make_successor(previous, options_.member_name, own_rules);
  if (store_ == nullptr || own_rules == options_.get_own_rules() ||
      (own_rules.empty() && previous.member != options_.member_name) ||
      !store_publication(*store_, latest)) {
    return;
  }
  replicated_ = stored_ = latest;
  copied_rules_.reset();
  next_own_rules_ = own_rules;
  const auto is_committed = std::make_shared<std::promise<void>>();
  const std::future<void> future = is_committed->get_future();
  store_->call_when_durable(store_->get_last_position(),
                            [is_committed] { is_committed->set_value(); });
  lock.unlock();
  // A withdrawal of access must also apply in a group that cannot commit.
  future.wait_for(kCommitTimeout);
}

tl::expected<void, std::string> SharedRules::wait_until_copied() {
  const std::string own_rules = options_.get_own_rules();
  std::unique_lock lock{mutex_};
  if (copy_changed_.wait_for(lock, kCopyTimeout, [&] { return copied_rules_ == own_rules; }))
    return {};
  return tl::make_unexpected(describe_missing_copy());
}

void SharedRules::check_health(Health& health) const {
  const std::string own_rules = options_.get_own_rules();
  const std::lock_guard lock{mutex_};
  if (!are_rules_known_ && !update_error_.empty()) {
    health.problems.push_back(
        "this member cannot serve until it has exchanged the shared client rules: " +
        update_error_);
  } else if (copied_rules_ != own_rules) {
    health.warnings.push_back(describe_missing_copy());
  } else if (!update_error_.empty()) {
    health.warnings.push_back("the shared client rules may be outdated: " + update_error_);
  }
}

std::string SharedRules::begin_update() {
  const std::lock_guard lock{mutex_};
  is_update_outdated_ = false;
  std::string own_rules = options_.get_own_rules();
  if (next_own_rules_ == own_rules) next_own_rules_.reset();
  own_rules = next_own_rules_.value_or(own_rules);
  if (replicated_.time_us > known_.own_group.time_us) {
    known_.own_group = replicated_;
    known_.is_publisher = true;
  }
  if (stored_.time_us > known_.own_group.time_us) known_.own_group = stored_;
  // Even an exchange that fails can replace the copied rules in etcd.
  if (copied_rules_ != own_rules) copied_rules_.reset();
  return own_rules;
}

Duration SharedRules::update_rules() {
  const SavedRules previous = known_;
  const std::string own_rules = begin_update();
  const bool is_root = options_.group == options_.root_group;
  auto result = exchange_rules(options_.group, known_.own_group, own_rules);
  if (result && !is_root)
    result = exchange_rules(options_.root_group, known_.root_group, own_rules);
  if (!result) {
    known_ = previous;
    if (are_rules_known_) store_own_rules(own_rules);
  }
  if (result && options_.update_mount_hosts) {
    const auto updated = options_.update_mount_hosts(etcd_, options_.is_primary());
    if (!std::exchange(has_mount_host_update_failed_, !updated) && !updated) {
      spdlog::warn("the keys of the servers' mounts were not updated: {}", updated.error());
    }
  }

  if (known_.get_inherited_rules() != previous.get_inherited_rules()) {
    options_.on_rules_changed(known_.get_inherited_rules());
  }
  if (result && known_.own_group.time_us != RulePublication::kUnknown &&
      (is_root || known_.root_group.time_us != RulePublication::kUnknown)) {
    const std::lock_guard lock{mutex_};
    applied_times_us_ = {known_.own_group.time_us, known_.root_group.time_us};
    if (!is_update_outdated_) are_rules_known_ = true;
  }
  if (known_ != saved_) {
    if (const auto written = write_json_file(options_.data_directory / kFileName, known_)) {
      saved_ = known_;
    } else {
      result = tl::make_unexpected(written.error().message);
    }
  }
  if (result) exchange_copy_reports(own_rules);
  const std::lock_guard lock{mutex_};
  last_known_ = known_;
  if (result && stored_.time_us != RulePublication::kUnknown &&
      stored_.time_us <= known_.own_group.time_us) {
    erase_stored_publications(*store_, std::exchange(stored_, {}).time_us + 1);
  }
  if (std::exchange(update_error_, result ? "" : result.error()).empty() && !result) {
    spdlog::warn("the shared client rules were not updated: {}", result.error());
  }
  return are_rules_known_ ? kPollInterval : kStartPollInterval;
}

}  // namespace rangefs
