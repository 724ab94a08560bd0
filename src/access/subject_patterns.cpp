#include "access/subject_patterns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "net/certificates.h"

namespace rangefs {
namespace {

/// RFC 2253 section 2.4.
constexpr std::string_view kEscapedCharacters = " \"#+,;<=>\\";

/// Replaces each escape sequence with a letter. Nothing if one is malformed.
std::optional<std::string> mask_escapes(std::string_view pattern) {
  std::string masked;
  for (size_t index = 0; index < pattern.size(); ++index) {
    masked += pattern[index] == '\\' ? 'x' : pattern[index];
    if (pattern[index] != '\\') continue;
    if (++index == pattern.size()) return std::nullopt;
    const char next = pattern[index];
    if (kEscapedCharacters.find(next) == std::string_view::npos && next != '*' &&
        !absl::ascii_isxdigit(next)) {
      return std::nullopt;
    }
  }
  return masked;
}

/// `attribute` is one TYPE=VALUE of a subject, without escape sequences.
std::optional<std::string> find_attribute_defect(const std::string& attribute) {
  const size_t separator = attribute.find('=');
  const std::string type = attribute.substr(0, separator);
  const std::string value = separator == std::string::npos ? "" : attribute.substr(separator + 1);
  if (attribute.starts_with(' ') || attribute.ends_with(' ') || value.starts_with(' ') ||
      type.ends_with(' ')) {
    return "it has a space at an end, or beside a comma or an equals sign";
  }
  if (attribute.find_first_of("\";<>") != std::string::npos) {
    return "each of the characters \";<> needs a backslash";
  }
  const size_t wildcard = type.find('*');
  if (wildcard == 0 ||
      (wildcard != std::string::npos && is_attribute_type(type.substr(0, wildcard)))) {
    return std::nullopt;
  }
  if (separator == std::string::npos) return "each part needs the form TYPE=VALUE";
  if (type.find('*') != std::string::npos || is_attribute_type(type)) return std::nullopt;
  return fmt::format("{} is not the short name of an attribute type", type);
}

}  // namespace

std::optional<std::string> find_pattern_defect(std::string_view pattern) {
  // Alternative names, such as "DNS:a.example, IP Address:192.0.2.1", have no escapes.
  if (pattern.find(':') < pattern.find('=')) {
    if (!absl::ascii_isspace(pattern.front()) && !absl::ascii_isspace(pattern.back())) return {};
    return "it has a space at an end";
  }
  if (!std::ranges::all_of(pattern, absl::ascii_isprint)) {
    return "each byte outside printable ASCII needs the form \\C3";
  }
  const std::optional<std::string> masked = mask_escapes(pattern);
  if (!masked) return "a backslash needs a special character or two hexadecimal digits";
  for (const auto attribute : absl::StrSplit(*masked, absl::ByAnyChar(",+"))) {
    if (auto defect = find_attribute_defect(std::string{attribute})) return defect;
  }
  return std::nullopt;
}

}  // namespace rangefs
