#include "access/user_database.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>

#include <cerrno>

namespace rangefs {
namespace {

/// An entry of the password or group database, with the storage of its strings.
template <typename Entry>
class DatabaseEntry {
 public:
  /// `function` is getpwnam_r or one of its relatives.
  DatabaseEntry(auto function, auto key) {
    while (function(key, &entry_, buffer_.data(), buffer_.size(), &result_) == ERANGE) {
      buffer_.resize(4 * buffer_.size());
    }
  }

  explicit operator bool() const { return result_ != nullptr; }
  const Entry* operator->() const { return &entry_; }

 private:
  Entry entry_{};
  Entry* result_ = nullptr;
  std::vector<char> buffer_ = std::vector<char>(4096);
};

}  // namespace

std::optional<uint32_t> parse_account_id(const std::string& text) {
  uint32_t id = 0;
  return std::ranges::all_of(text, absl::ascii_isdigit) && absl::SimpleAtoi(text, &id)
             ? std::optional{id}
             : std::nullopt;
}

std::optional<uint32_t> find_user_id(const std::string& name) {
  if (const auto id = parse_account_id(name)) return id;
  const DatabaseEntry<passwd> user{getpwnam_r, name.c_str()};
  return user ? std::optional{user->pw_uid} : std::nullopt;
}

std::optional<uint32_t> find_group_id(const std::string& name) {
  if (const auto id = parse_account_id(name)) return id;
  const DatabaseEntry<group> entry{getgrnam_r, name.c_str()};
  return entry ? std::optional{entry->gr_gid} : std::nullopt;
}

std::vector<uint32_t> list_user_groups(uint32_t uid) {
  const DatabaseEntry<passwd> user{getpwuid_r, uid};
  if (!user) return {};
  int count = 64;
  std::vector<uint32_t> groups;
  do {
    groups.resize(count);
  } while (getgrouplist(user->pw_name, user->pw_gid, groups.data(), &count) < 0);
  groups.resize(count);
  return groups;
}

std::string format_user(uint32_t uid) {
  const DatabaseEntry<passwd> user{getpwuid_r, uid};
  return user ? fmt::format("{} ({})", user->pw_name, uid) : std::to_string(uid);
}

}  // namespace rangefs
