#pragma once

// POSIX.1e access control lists, with the semantics of Linux. See docs/acls.md.

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace rangefs {

/// The values are Linux's, and give the order of a list's entries.
enum class AclTag : uint32_t {
  kOwner = 0x01,
  kUser = 0x02,
  kOwningGroup = 0x04,
  kGroup = 0x08,
  kMask = 0x10,
  kOther = 0x20,
};

/// Its fields are the format on the disk and on the wire.
struct AclEntry {
  AclTag tag = AclTag::kOther;
  uint32_t id = 0;           ///< 0 unless `is_named()`.
  uint32_t permissions = 0;  ///< As in three bits of a mode.

  [[nodiscard]] bool is_named() const { return tag == AclTag::kUser || tag == AclTag::kGroup; }
  auto operator<=>(const AclEntry&) const = default;
};

/// A valid list, or none. Immutable; copies share the entries.
class Acl {
 public:
  /// FUSE passes at most one page of 4 KiB.
  static constexpr size_t kMaxEntryCount = 500;

  struct Error {
    int error_number = 0;  ///< E2BIG above `kMaxEntryCount`, and otherwise EINVAL.
    std::string message;
  };
  using Result = tl::expected<Acl, Error>;

  /// No list.
  Acl() = default;
  /// `entries` may be in any order. Without any, the result is no list.
  static Result create(std::vector<AclEntry> entries);
  /// From text such as "user::rw-,user:1017:r--,group::---,other::---", with commas or newlines.
  /// Like setfacl, it adds a missing mask.
  static Result parse_text(std::string_view text);
  /// From the value of Linux's "system.posix_acl_access" or "system.posix_acl_default".
  static Result decode_xattr(std::string_view value);

  [[nodiscard]] std::string format_text() const;
  [[nodiscard]] std::string encode_xattr() const;

  explicit operator bool() const { return entries_ != nullptr; }
  /// Ordered by tag and ID.
  [[nodiscard]] std::span<const AclEntry> get_entries() const {
    return entries_ ? std::span<const AclEntry>{*entries_} : std::span<const AclEntry>{};
  }
  /// Whether it says more than a mode can.
  [[nodiscard]] bool is_extended() const { return get_entries().size() > kBaseEntryCount; }
  /// The nine permission bits of a file with this list. Its group bits are the mask, if any.
  [[nodiscard]] uint32_t get_mode() const;
  /// The list after a chmod to `mode`.
  [[nodiscard]] Acl apply_mode(uint32_t mode) const;
  /// The bits of `get_mode()` that, without the list, would give no user more than it does.
  [[nodiscard]] uint32_t get_narrowed_mode(uint32_t owner_uid) const;

  bool operator==(const Acl& other) const;

 private:
  static constexpr size_t kBaseEntryCount = 3;

  explicit Acl(std::vector<AclEntry> entries);

  std::shared_ptr<const std::vector<AclEntry>> entries_;
};

/// The three entries that equal `mode`.
[[nodiscard]] Acl make_mode_acl(uint32_t mode);

inline constexpr std::string_view kAccessAclXattr = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclXattr = "system.posix_acl_default";

}  // namespace rangefs
