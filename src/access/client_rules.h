#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/address.h"
#include "state/model/client_access.h"

namespace rangefs {

/// What is known about the other end of a connection.
struct PeerIdentity {
  SocketAddress address;
  std::string unix_path;            ///< Of the server's socket; empty for TCP.
  std::string certificate_subject;  ///< Empty without TLS.
};

/// The users and groups of a rule that the host's user database must resolve, as names or decimal
/// IDs. See `resolve_accounts`.
struct RuleAccounts {
  std::string origin;  ///< "FILE:LINE" of the rule.
  /// In addition to the IDs in `ClientAccess::users` and `ClientAccess::groups`.
  std::vector<std::string> users;
  std::vector<std::string> groups;
  std::string mapped_user;                 ///< Empty for none.
  std::vector<std::string> mapped_groups;  ///< Empty means those of `mapped_user`.
};

/// With the primary group, as many as an AUTH_SYS credential holds.
inline constexpr size_t kMaxMappedGroupCount = 17;

/// A rule matches a peer that has one of its certificates and is on one of its networks. A rule
/// without certificates, or without networks, does not ask for one.
struct ClientRule {
  /// Subjects, in which "*" stands for any text.
  std::vector<std::string> certificates;
  std::vector<IpNetwork> networks;
  /// Sockets that count as networks. An empty path stands for all.
  std::vector<std::string> unix_paths;
  ClientAccess access;
  RuleAccounts accounts;
};

/// Rules in order of precedence.
class ClientRules {
 public:
  void append_rule(ClientRule rule);

  [[nodiscard]] size_t get_rule_count() const { return rules_.size(); }
  /// The first rule that matches, or null. The time does not grow with the number of rules for
  /// single certificates.
  [[nodiscard]] const ClientRule* find_rule(const PeerIdentity& peer) const;
  /// Calls `update(accounts, access)` for each rule, which may change `access`.
  void update_access(const auto& update) {
    for (ClientRule& rule : rules_) update(std::as_const(rule.accounts), rule.access);
  }
  /// Whether the rules at each index give the same access.
  [[nodiscard]] bool has_same_access(const ClientRules& other) const {
    return std::ranges::equal(rules_, other.rules_, {}, &ClientRule::access, &ClientRule::access);
  }

 private:
  std::vector<ClientRule> rules_;
  absl::flat_hash_map<std::string, std::vector<size_t>> indexes_by_subject_;
  std::vector<size_t> other_indexes_;  ///< Of rules with a pattern, or without a certificate.
};

}  // namespace rangefs
