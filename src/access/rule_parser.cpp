#include "access/rule_parser.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>

#include "access/subject_patterns.h"
#include "access/user_database.h"

namespace rangefs {
namespace {

constexpr std::array<std::string_view, 10> kRuleKeys{
    "certificate",   "network", "users",           "groups",    "map_to_user",
    "map_to_groups", "paths",   "read_only_paths", "read_only", "root_squash"};

std::string format_origin(const toml::node& node) {
  return fmt::format("{}:{}", node.source().path ? *node.source().path : "",
                     node.source().begin.line);
}

/// Caught by `parse_client_rules`.
struct RuleError : std::runtime_error {
  RuleError(const toml::node& node, std::string_view key, std::string_view reason)
      : runtime_error(fmt::format("{}: {}: {}", format_origin(node), key, reason)) {}
};

class RuleParser {
 public:
  RuleParser(const toml::table& table, DefectivePatterns defective_patterns)
      : table_(table), defective_patterns_(defective_patterns) {}

  ClientRule parse_rule() {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(kRuleKeys, key.str()) != kRuleKeys.end()) continue;
      reject(key.str(), fmt::format("a [[client]] table has only the keys {}; write other "
                                    "settings before the first table",
                                    fmt::join(kRuleKeys, ", ")));
    }
    parse_peer();
    parse_users();
    parse_subtrees();
    rule_.access.squash_root = read_flag("root_squash");
    return std::move(rule_);
  }

 private:
  [[noreturn]] void reject(std::string_view key, std::string_view reason) const {
    const toml::node* node = table_.get(key);
    throw RuleError(node != nullptr ? *node : table_, key, reason);
  }

  [[nodiscard]] std::optional<bool> read_flag(std::string_view key) const {
    const auto value = table_[key].value_exact<bool>();
    if (!value && table_.contains(key))
      reject(key, "the value must be true or false, without quotes");
    return value;
  }

  /// One string or integer, or an array of them. Empty only if the key is absent, because an empty
  /// array could mean nothing or everything.
  [[nodiscard]] std::vector<std::string> read_texts(std::string_view key) const {
    std::vector<std::string> texts;
    const auto append_text = [&](const toml::node& node) {
      const auto number = node.value_exact<int64_t>();
      texts.push_back(number ? std::to_string(*number) : node.value_or(std::string{}));
      if (texts.back().empty()) reject(key, "each value must be an integer or a string of text");
    };
    if (const toml::array* array = table_[key].as_array()) {
      if (array->empty()) reject(key, "the array is empty; remove the key, or the whole rule");
      for (const toml::node& element : *array) append_text(element);
    } else if (const toml::node* node = table_.get(key)) {
      append_text(*node);
    }
    return texts;
  }

  void check_account(std::string_view key, const std::string& text) const {
    if (text.find_first_not_of("-0123456789") != std::string::npos || parse_account_id(text))
      return;
    reject(key, fmt::format("\"{}\" is neither a name nor an ID from 0 to {}", text, UINT32_MAX));
  }

  /// Returns the ranges of IDs, and appends single accounts to `names`.
  [[nodiscard]] std::optional<IdSet> read_ids(std::string_view key,
                                              std::vector<std::string>& names) const {
    if (!table_.contains(key)) return std::nullopt;
    IdSet ids;
    for (const std::string& text : read_texts(key)) {
      const std::pair<std::string, std::string> bounds =
          absl::StrSplit(text, absl::MaxSplits('-', 1));
      const auto first = parse_account_id(bounds.first);
      const auto last = parse_account_id(bounds.second);
      if (text == "*") {
        ids.ranges.emplace_back(0, UINT32_MAX);
      } else if (first && last) {
        if (*first > *last) reject(key, fmt::format("the range {} is empty", text));
        ids.ranges.emplace_back(*first, *last);
      } else {
        check_account(key, text);
        names.push_back(text);
      }
    }
    return ids;
  }

  void parse_peer() {
    rule_.certificates = read_texts("certificate");
    for (const std::string& subject : rule_.certificates) {
      const auto defect = find_pattern_defect(subject);
      if (!defect || defective_patterns_ == DefectivePatterns::kKeep) continue;
      reject("certificate",
             fmt::format("\"{}\" is not a subject such as \"CN=desktop-17,O=Firm\", as printed by "
                         "`openssl x509 -noout -subject -nameopt RFC2253` after \"subject=\": {}",
                         subject, *defect));
    }
    for (const std::string& text : read_texts("network")) {
      if (text == "unix" || text.starts_with("unix:")) {
        const std::string path = text.substr(std::min(text.size(), std::strlen("unix:")));
        // The same relative path as in the option --listen, or as in the key listen.
        rule_.unix_paths.push_back(path);
        if (!path.empty() && table_.source().path) {
          rule_.unix_paths.push_back(std::filesystem::path(*table_.source().path).parent_path() /
                                     path);
        }
        continue;
      }
      const auto network = IpNetwork::parse(text);
      if (!network) reject("network", network.error().message);
      rule_.networks.push_back(*network);
    }
    if (!table_.contains("certificate") && !table_.contains("network")) {
      reject("client", "a rule needs the key certificate or network");
    }
  }

  void parse_users() {
    ClientAccess& access = rule_.access;
    RuleAccounts& accounts = rule_.accounts;
    accounts.origin = format_origin(table_);
    access.users = read_ids("users", accounts.users);
    access.groups = read_ids("groups", accounts.groups);
    const auto mapped_users = read_texts("map_to_user");
    if (mapped_users.empty()) {
      if (table_.contains("map_to_groups")) reject("map_to_groups", "also requires map_to_user");
      if (access.users && !access.groups) {
        reject("users",
               "also requires groups, or the client could claim any group and read its files; "
               "groups = \"*\" allows that");
      }
      return;
    }
    if (mapped_users.size() > 1) reject("map_to_user", "the value must be one user");
    if (access.groups) reject("groups", "has no effect with map_to_user; use map_to_groups");
    accounts.mapped_user = mapped_users.front();
    check_account("map_to_user", accounts.mapped_user);
    accounts.mapped_groups = read_texts("map_to_groups");
    for (const std::string& text : accounts.mapped_groups) check_account("map_to_groups", text);
    if (accounts.mapped_groups.size() > kMaxMappedGroupCount) {
      reject("map_to_groups", fmt::format("list at most {} groups, not {}", kMaxMappedGroupCount,
                                          accounts.mapped_groups.size()));
    }
    access.refusal = "map_to_user has not been resolved";
  }

  [[nodiscard]] std::string normalize_path(std::string_view key, const std::string& text) const {
    std::string path;
    for (const auto name : absl::StrSplit(text, '/', absl::SkipEmpty())) {
      if (name == "." || name == "..") reject(key, fmt::format("\"{}\" contains . or ..", text));
      path.append("/").append(name.begin(), name.end());
    }
    if (text.find('*') != std::string::npos) {
      reject(key,
             fmt::format("\"{}\" contains *; a directory stands for all files below it", text));
    }
    return path;
  }

  void parse_subtrees() {
    const bool is_read_only = read_flag("read_only").value_or(false);
    auto paths = read_texts("paths");
    const auto read_only_paths = read_texts("read_only_paths");
    if (paths.empty() && read_only_paths.empty()) paths.emplace_back("/");
    auto& subtrees = rule_.access.subtrees;
    subtrees.clear();
    for (const std::string& text : paths) {
      subtrees[normalize_path("paths", text)] =
          is_read_only ? AccessLevel::kRead : AccessLevel::kWrite;
    }
    for (const std::string& text : read_only_paths) {
      const std::string path = normalize_path("read_only_paths", text);
      for (const auto& [outer_path, level] : subtrees) {
        if (level == AccessLevel::kWrite && (path + "/").starts_with(outer_path + "/")) {
          reject(
              "read_only_paths",
              fmt::format("\"{}\" lies in \"{}/\", which the client may change", text, outer_path));
        }
      }
      subtrees[path] = AccessLevel::kRead;
    }
  }

  const toml::table& table_;
  DefectivePatterns defective_patterns_;
  ClientRule rule_;
};

}  // namespace

tl::expected<ClientRules, std::string> parse_client_rules(
    const toml::node& tables, DefectivePatterns defective_patterns) try {
  if (!tables.is_array_of_tables()) {
    throw RuleError(tables, "client", "start each rule with a line [[client]]");
  }
  ClientRules rules;
  for (const toml::node& table : *tables.as_array()) {
    rules.append_rule(RuleParser{*table.as_table(), defective_patterns}.parse_rule());
  }
  return rules;
} catch (const RuleError& error) {
  return tl::make_unexpected(error.what());
}

tl::expected<ClientRules, std::string> parse_client_rule_text(
    const std::string& text, const std::string& source_name,
    DefectivePatterns defective_patterns) try {
  const toml::table table = toml::parse(text, std::string{source_name});
  return table.contains("client") ? parse_client_rules(*table.get("client"), defective_patterns)
                                  : ClientRules{};
} catch (const toml::parse_error& error) {
  return tl::make_unexpected(fmt::format("{}: {}", source_name, error.description()));
}

}  // namespace rangefs
