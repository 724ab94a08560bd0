#pragma once

#include <toml++/toml.h>

#include "access/client_rules.h"

namespace rangefs {

/// What to do about a `certificate` pattern that no subject can match.
enum class DefectivePatterns { kReject, kKeep };

/// Converts the [[client]] tables of the settings file; see docs/security.md. An error names the
/// file, line and key. Does not read the user database: see `resolve_accounts`.
tl::expected<ClientRules, std::string> parse_client_rules(
    const toml::node& tables, DefectivePatterns defective_patterns = DefectivePatterns::kReject);

/// The same for a document that has only those tables, or is empty.
tl::expected<ClientRules, std::string> parse_client_rule_text(
    const std::string& text, const std::string& source_name,
    DefectivePatterns defective_patterns = DefectivePatterns::kReject);

}  // namespace rangefs
