#pragma once

// What the requests of one connection may do. The transport decides it before the first request,
// and closes the connection when it changes.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace rangefs {

/// User or group IDs, as inclusive ranges.
struct IdSet {
  std::vector<std::pair<uint32_t, uint32_t>> ranges;

  [[nodiscard]] bool contains(uint32_t id) const {
    return std::ranges::any_of(
        ranges, [id](const auto& range) { return range.first <= id && id <= range.second; });
  }
  bool operator==(const IdSet&) const = default;
};

struct UserIdentity {
  uint32_t uid = 0;
  std::vector<uint32_t> groups;  ///< The primary group first.
  bool operator==(const UserIdentity&) const = default;
};

/// Each level includes the lower ones. File permissions apply as well.
enum class AccessLevel : uint8_t {
  kNone,      ///< Only giving up or recovering state that the client already has.
  kTraverse,  ///< Attributes, and the names that lead to a higher level.
  kRead,
  kWrite,
};

struct ClientAccess {
  /// If not empty, why every request is refused.
  std::string refusal;
  /// The ordinary user of the server host who owns the peer's socket. It may claim no other user,
  /// and its other groups are ignored.
  std::optional<UserIdentity> local_user;
  /// The users that may be claimed, and the groups that are not ignored. Empty means all.
  std::optional<IdSet> users;
  std::optional<IdSet> groups;
  /// Replaces whatever is claimed.
  std::optional<UserIdentity> mapped_user;
  /// Empty means `NfsServerOptions::squash_root`.
  std::optional<bool> squash_root;
  /// kRead or kWrite by subtree. A key is a path without a final slash, so the root is "".
  std::map<std::string, AccessLevel, std::less<>> subtrees = {{"", AccessLevel::kWrite}};

  bool operator==(const ClientAccess&) const = default;
};

}  // namespace rangefs
