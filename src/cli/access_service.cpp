#include "cli/access_service.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "access/account_resolution.h"
#include "access/rule_parser.h"
#include "base/periodic_thread.h"

namespace rangefs {
namespace {

constexpr std::chrono::days kExpiryWarningTime{30};
/// Revocation lists are issued far more often than certificates.
constexpr std::chrono::days kListWarningTime{1};
constexpr std::chrono::milliseconds kExpiryCheckInterval{250};
constexpr size_t kMaxListedClientCount = 3;
/// The pause between two lookups of all accounts is this multiple of the duration of one, within
/// the bounds below, so that thousands of rules do not saturate a directory service.
constexpr int kAccountPauseFactor = 20;
constexpr Duration kMinAccountPause = std::chrono::seconds{5};
constexpr Duration kMaxAccountPause = std::chrono::seconds{30};
constexpr std::chrono::seconds kAccountAgeWarningTime{60};
/// For the lookups of one rule. It outlasts a directory client's change to another server.
constexpr std::chrono::seconds kAccountLookupTimeout{60};

constexpr const char* kExpiredAccountsMessage =
    "the user database does not answer, so the clients of rules that need it are refused";

struct ExpiryDescription {
  const char* label;
  const char* noun;
};

/// Indexed by Expiry::Kind.
constexpr std::array kExpiryDescriptions{
    ExpiryDescription{"server", "the server's certificate"},
    ExpiryDescription{"authority", "the certificate of the authority"},
    ExpiryDescription{"revocation_list", "the revocation list of"}};

std::string format_time(CalendarTime time) {
  return absl::FormatTime("%Y-%m-%d %H:%M UTC",
                          absl::FromUnixSeconds(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

void audit_refusal(AdminService& admin, const ConnectionRefusal& refusal) {
  admin.get_observer().record_refusal(
      {.requester = {.client = {.address = refusal.address},
                     .certificate_subject = refusal.certificate_subject,
                     .claimed_uid = kUnknownUser,
                     .uid = kUnknownUser},
       .operation = "connect",
       .reason = refusal.reason});
}

}  // namespace

AccessService::AccessService(const ServeConfig& config, ConfigLoader load_config,
                             AdminService& admin)
    : load_config_(std::move(load_config)),
      admin_(admin),
      fixed_settings_(config.fixed_settings),
      mount_socket_path_(config.get_mount_endpoint().unix_path),
      has_mount_(!config.mountpoint.empty()),
      socket_directory_(config.data_directory),
      control_(std::make_shared<AccessControl>(
          AccessPolicy{}, [&admin](const auto& refusal) { audit_refusal(admin, refusal); })),
      own_policy_(config.access),
      own_rule_text_(config.rule_text) {
  refresh_accounts();
  admin.add_command("reload", AdminAccess::kPrivileged,
                    [this](const AdminRequest&) { return run_reload_command(); });
  admin.add_health_source([this](Health& health) { check_health(health); });
  admin.add_metrics([this] { return collect_metrics(); });
  admin.set_viewer_check([control = control_](const std::optional<LocalPeer>& peer) {
    const auto policy = control->get_policy();
    if (!peer) return policy->trusts_networks;
    return policy->is_trusted_user(*peer) ||
           (peer->uid && policy->monitor_users.uids.contains(*peer->uid));
  });
  expiry_thread_ = start_periodic_thread([this] {
    control_->close_expired_connections(get_calendar_time());
    control_->resume_overdue_admissions();
    const std::lock_guard lock{mutex_};
    if (control_->take_outdated_groups_flag()) control_->replace_policy(*control_->get_policy());
    expire_accounts();
    return kExpiryCheckInterval;
  });
  account_thread_ = start_periodic_thread([this] { return refresh_accounts(); });
}

AccessPolicy AccessService::combine_policies() const {
  AccessPolicy policy = own_policy_;
  policy.administrator_socket_path = get_administrator_endpoint().unix_path;
  policy.mount_socket_path = mount_socket_path_;
  if (own_rule_text_.empty()) policy.rules = inherited_rules_;
  // Only those who can read the data directory can reach this socket.
  if (policy.rules.get_rule_count() > 0 && has_mount_) {
    policy.rules.append_rule({.unix_paths = {mount_socket_path_}});
  }
  return policy;
}

size_t AccessService::apply_policy(std::unique_lock<std::mutex>& lock) {
  ResolvedPolicy resolved;
  TimePoint read_time;
  uint64_t version = 0;
  while (version != settings_version_) {
    version = settings_version_;
    read_time = BootClock::now();
    AccessPolicy policy = combine_policies();
    if (lookup_count_++ == 0) lookup_progress_time_ = read_time;
    lock.unlock();
    resolved =
        resolve_accounts(std::move(policy), [this] { lookup_progress_time_ = BootClock::now(); });
    lock.lock();
    --lookup_count_;
  }
  // Another thread may have applied these settings with a later state of the database.
  if (version == applied_version_ && read_time < account_read_time_) return 0;
  account_read_time_ = read_time;
  expired_version_ = 0;
  const std::set<std::string> logged_warnings{account_warnings_.begin(), account_warnings_.end()};
  account_warnings_ = std::move(resolved.warnings);
  for (const std::string& warning : account_warnings_) {
    if (!logged_warnings.contains(warning)) spdlog::warn("{}", warning);
  }
  if (std::exchange(applied_version_, version) == version &&
      has_same_accounts(resolved.policy, *control_->get_policy())) {
    return 0;
  }
  return control_->replace_policy(std::move(resolved.policy));
}

void AccessService::expire_accounts() {
  if (lookup_count_ == 0 || expired_version_ == settings_version_ ||
      BootClock::now() < lookup_progress_time_.load() + kAccountLookupTimeout) {
    return;
  }
  expired_version_ = settings_version_;
  const size_t closed_count = control_->replace_policy(
      resolve_without_database(combine_policies(), *control_->get_policy()));
  spdlog::error("{}: {} connections closed", kExpiredAccountsMessage, closed_count);
}

Duration AccessService::refresh_accounts() {
  const TimePoint start_time = BootClock::now();
  std::unique_lock lock{mutex_};
  if (const size_t closed_count = apply_policy(lock); closed_count > 0) {
    spdlog::info("applied the current users and groups: {} connections closed", closed_count);
  }
  return std::clamp(kAccountPauseFactor * (BootClock::now() - start_time), kMinAccountPause,
                    kMaxAccountPause);
}

AdminResult AccessService::reload_policy() {
  const std::lock_guard reload_lock{reload_mutex_};
  auto config = load_config_();
  if (config && replicate_rules_) replicate_rules_(config->rule_text);
  std::unique_lock lock{mutex_};
  if (!config) {
    reload_warning_ = "the settings were not reloaded: " + config.error();
    spdlog::error("{}", reload_warning_);
    admin_.append_audit_event("reload_failed", {{"error", config.error()}});
    return tl::make_unexpected(reload_warning_);
  }
  std::vector<std::string> changed_keys;
  for (const auto& [key, value] : config->fixed_settings) {
    if (fixed_settings_.at(key) != value) changed_keys.push_back(key);
  }
  own_policy_ = std::move(config->access);
  own_rule_text_ = std::move(config->rule_text);
  ++settings_version_;
  const size_t closed_count = apply_policy(lock);
  spdlog::info("reloaded the settings: {} client rules; {} connections closed",
               own_policy_.rules.get_rule_count(), closed_count);
  reload_warning_.clear();
  if (!changed_keys.empty()) {
    reload_warning_ = fmt::format("restart the server to apply the changed settings {}",
                                  fmt::join(changed_keys, ", "));
    spdlog::warn("{}", reload_warning_);
  }
  AdminJson result{{"client_rules", own_policy_.rules.get_rule_count()},
                   {"closed_connections", closed_count},
                   {"needs_restart", changed_keys}};
  admin_.append_audit_event("reload", result);
  if (!account_warnings_.empty()) result["warnings"] = account_warnings_;
  return result;
}

AdminResult AccessService::run_reload_command() {
  AdminResult result = reload_policy();
  std::unique_lock lock{mutex_};
  const auto wait_for_copy = wait_for_copy_;
  lock.unlock();
  if (!result || !wait_for_copy) return result;
  if (const auto copied = wait_for_copy(); !copied) {
    spdlog::error("{}", copied.error());
    admin_.append_audit_event("reload_failed", {{"error", copied.error()}});
    return tl::make_unexpected("the settings apply on this server, but " + copied.error());
  }
  (*result)["rules_copied"] = true;
  return result;
}

void AccessService::set_copy_waiter(CopyWaiter wait_for_copy) {
  const std::lock_guard lock{mutex_};
  wait_for_copy_ = std::move(wait_for_copy);
}

void AccessService::set_rule_replicator(RuleReplicator replicate_rules) {
  const std::lock_guard lock{reload_mutex_};
  replicate_rules_ = std::move(replicate_rules);
}

std::string AccessService::get_own_rule_text() const {
  const std::lock_guard lock{mutex_};
  return own_rule_text_;
}

void AccessService::inherit_rules(const std::string& rule_text) {
  // Release 0.5.0 accepts and shares such patterns. They match no client in either release.
  auto rules = parse_client_rule_text(rule_text, "the shared rules", DefectivePatterns::kKeep);
  const auto checked_rules = parse_client_rule_text(rule_text, "the shared rules");
  std::unique_lock lock{mutex_};
  inheritance_warning_ = rules && !checked_rules ? checked_rules.error() : "";
  inheritance_error_ = rules ? "" : rules.error();
  inherited_rules_ = std::move(rules).value_or(ClientRules{});
  if (!inheritance_error_.empty()) {
    inherited_rules_.append_rule({.access = {.refusal = inheritance_error_}});
  }
  if (!own_rule_text_.empty()) return;
  ++settings_version_;
  apply_policy(lock);
}

std::vector<Expiry> AccessService::list_expiries() const {
  const auto policy = control_->get_policy();
  if (!policy->tls) return {};
  auto expiries = policy->tls->get_trust_store().list_expiries();
  expiries.push_back(policy->tls->get_own_expiry());
  return expiries;
}

void AccessService::check_health(Health& health) const {
  const CalendarTime now = get_calendar_time();
  for (const auto& [kind, name, time] : list_expiries()) {
    const bool is_list = kind == Expiry::Kind::kRevocationList;
    if (time > now + (is_list ? kListWarningTime : kExpiryWarningTime)) continue;
    const bool has_expired = time <= now;
    (has_expired && kind == Expiry::Kind::kOwnCertificate ? health.problems : health.warnings)
        .push_back(fmt::format("{} {} {} at {}; renew it and run `rangefs admin reload`",
                               kExpiryDescriptions.at(static_cast<size_t>(kind)).noun, name,
                               has_expired ? "expired" : "expires", format_time(time)));
  }
  std::multimap<CalendarTime, std::string> expiring_clients;
  for (const auto& [subject, time] : control_->list_client_expiries()) {
    if (time <= now + kExpiryWarningTime) expiring_clients.emplace(time, subject);
  }
  if (!expiring_clients.empty()) {
    std::vector<std::string> first_clients;
    for (const auto& [time, subject] : expiring_clients) {
      if (first_clients.size() == kMaxListedClientCount) break;
      first_clients.push_back(fmt::format("{} at {}", subject, format_time(time)));
    }
    health.warnings.push_back(fmt::format(
        "certificates of connected clients that expire within {} days: {}; first {}",
        kExpiryWarningTime.count(), expiring_clients.size(), fmt::join(first_clients, "; ")));
  }
  const std::lock_guard lock{mutex_};
  if (!reload_warning_.empty()) health.warnings.push_back(reload_warning_);
  if (!account_warnings_.empty()) {
    const size_t listed_count = std::min(account_warnings_.size(), kMaxListedClientCount);
    health.warnings.push_back(
        fmt::format("accounts that cannot be resolved: {}; first {}", account_warnings_.size(),
                    fmt::join(std::span{account_warnings_}.first(listed_count), "; ")));
  }
  if (expired_version_ != 0) {
    health.warnings.emplace_back(kExpiredAccountsMessage);
  } else if (BootClock::now() - account_read_time_ > kAccountAgeWarningTime) {
    health.warnings.push_back(
        fmt::format("the user database is slow: the users and groups in effect are over {} s old",
                    kAccountAgeWarningTime.count()));
  }
  if (!inheritance_error_.empty() && own_rule_text_.empty()) {
    health.problems.push_back("all clients are refused: " + inheritance_error_);
  }
  if (!inheritance_warning_.empty() && own_rule_text_.empty()) {
    health.warnings.push_back("a pattern matches no client: " + inheritance_warning_);
  }
}

std::vector<MetricSample> AccessService::collect_metrics() const {
  std::map<std::string, CalendarTime> first_expiries;
  const auto add_expiry = [&](const char* label, CalendarTime time) {
    CalendarTime& first = first_expiries.try_emplace(label, time).first->second;
    first = std::min(first, time);
  };
  for (const Expiry& expiry : list_expiries()) {
    add_expiry(kExpiryDescriptions.at(static_cast<size_t>(expiry.kind)).label, expiry.time);
  }
  for (const auto& [subject, time] : control_->list_client_expiries()) add_expiry("client", time);
  std::vector<MetricSample> samples;
  samples.reserve(first_expiries.size());
  for (const auto& [label, time] : first_expiries) {
    samples.push_back({"certificate_remaining_seconds",
                       "Time until the first expiry of this kind; negative after it",
                       static_cast<double>((time - get_calendar_time()).count()),
                       {{"kind", label}}});
  }
  return samples;
}

}  // namespace rangefs
