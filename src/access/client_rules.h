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

/// A rule matches a peer that has one of its certificates and is on one of its networks. A rule
/// without certificates, or without networks, does not ask for one.
struct ClientRule {
  /// Subjects, in which "*" stands for any text.
  std::vector<std::string> certificates;
  std::vector<IpNetwork> networks;
  /// Sockets that count as networks. An empty path stands for all.
  std::vector<std::string> unix_paths;
  ClientAccess access;
};

/// Rules in order of precedence.
class ClientRules {
 public:
  void append_rule(ClientRule rule);

  [[nodiscard]] size_t get_rule_count() const { return rules_.size(); }
  /// The first rule that matches, or null. The time does not grow with the number of rules for
  /// single certificates.
  [[nodiscard]] const ClientRule* find_rule(const PeerIdentity& peer) const;

 private:
  std::vector<ClientRule> rules_;
  absl::flat_hash_map<std::string, std::vector<size_t>> indexes_by_subject_;
  std::vector<size_t> other_indexes_;  ///< Of rules with a pattern, or without a certificate.
};

}  // namespace rangefs
