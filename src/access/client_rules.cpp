#include "access/client_rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fnmatch.h>

namespace rangefs {
namespace {

bool is_pattern(const std::string& subject) { return subject.find('*') != std::string::npos; }

/// Replaces each escaped separator with one control character, which no subject contains, so that
/// `*` cannot match only its backslash.
std::string encode_escapes(const std::string& name) {
  return absl::StrReplaceAll(name, {{"\\\\", "\1"}, {"\\,", "\2"}, {"\\+", "\3"}});
}

/// Names in certificates are compared without letter case (RFC 5280 section 7.1).
bool matches_subject(const std::string& pattern, const std::string& subject) {
  if (subject.empty() || !is_pattern(pattern)) return absl::EqualsIgnoreCase(pattern, subject);
  const std::string escaped =
      absl::StrReplaceAll(encode_escapes(pattern), {{"\\", "\\\\"}, {"?", "\\?"}, {"[", "\\["}});
  return fnmatch(escaped.c_str(), encode_escapes(subject).c_str(), FNM_CASEFOLD) == 0;
}

bool matches_peer(const ClientRule& rule, const PeerIdentity& peer) {
  const bool matches_network =
      (rule.networks.empty() && rule.unix_paths.empty()) ||
      std::ranges::any_of(
          rule.networks,
          [&](const IpNetwork& network) { return network.contains(peer.address); }) ||
      std::ranges::any_of(rule.unix_paths, [&](const std::string& path) {
        return !peer.unix_path.empty() && (path.empty() || path == peer.unix_path);
      });
  return matches_network &&
         (rule.certificates.empty() ||
          std::ranges::any_of(rule.certificates, [&](const std::string& pattern) {
            return matches_subject(pattern, peer.certificate_subject);
          }));
}

}  // namespace

void ClientRules::append_rule(ClientRule rule) {
  if (rule.certificates.empty() || std::ranges::any_of(rule.certificates, is_pattern)) {
    other_indexes_.push_back(rules_.size());
  } else {
    for (const auto& subject : rule.certificates)
      indexes_by_subject_[absl::AsciiStrToLower(subject)].push_back(rules_.size());
  }
  rules_.push_back(std::move(rule));
}

const ClientRule* ClientRules::find_rule(const PeerIdentity& peer) const {
  size_t first_index = rules_.size();
  const auto search_rules = [&](const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      if (index >= first_index) break;
      if (matches_peer(rules_[index], peer)) first_index = index;
    }
  };
  if (const auto entry = indexes_by_subject_.find(absl::AsciiStrToLower(peer.certificate_subject));
      entry != indexes_by_subject_.end()) {
    search_rules(entry->second);
  }
  search_rules(other_indexes_);
  return first_index < rules_.size() ? &rules_[first_index] : nullptr;
}

}  // namespace rangefs
