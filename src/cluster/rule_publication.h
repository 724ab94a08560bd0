#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <tl/expected.hpp>

namespace rangefs {

/// The client rules of one replica group, as etcd and each member's disk hold them.
struct RulePublication {
  /// Values of `time_us`, both older than any rules that a member has published.
  static constexpr int64_t kUnknown = -1;
  static constexpr int64_t kNeverPublished = 0;

  int version = 1;
  std::string member;
  std::string rules;  ///< TOML text; empty for none.
  /// Calendar time, which orders the publications when etcd has lost or rolled back its data.
  int64_t time_us = kUnknown;

  bool operator==(const RulePublication&) const = default;
};

// A value that version 0.2.0 has stored in etcd has no `time_us`.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RulePublication, version, member, rules, time_us)

/// The value for etcd, which is compressed if it is large. Fails if etcd, with its default limit on
/// the size of a request, could not replace the value.
[[nodiscard]] tl::expected<std::string, std::string> encode_publication(
    const RulePublication& publication);
[[nodiscard]] tl::expected<RulePublication, std::string> decode_publication(
    const std::string& value);

}  // namespace rangefs
