#pragma once

#include <mutex>
#include <optional>

#include "base/file_security.h"
#include "rangefs/types.h"

namespace rangefs::posix {

inline FileSecurity get_security(const client::Attributes& attributes) {
  return {attributes.mode, attributes.uid, attributes.gid,
          attributes.access_acl.empty() ? Acl{} : Acl::parse_text(attributes.access_acl).value()};
}

/// What the mount knows of the kernel's copy of one file's mode, owner and group. The kernel checks
/// permissions against that copy, also after it has discarded a reply with newer ones. Thread-safe.
class KernelPermissions {
 public:
  /// Call before a reply that the kernel may take `attributes` from.
  void record_report(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    const FileSecurity security = get_cached_part(attributes);
    if (latest_.value_or(security) != security) is_ambiguous_ = true;
    latest_ = security;
  }
  /// Call when the kernel has shown that it has `attributes`.
  void confirm_report(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    if (latest_ == get_cached_part(attributes)) is_ambiguous_ = has_foreign_change_ = false;
  }
  /// For a LOOKUP that has found `attributes`, before its `record_report`. Returns whether another
  /// client has changed them, and the kernel has not yet shown that it has that change.
  [[nodiscard]] bool record_lookup(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    if (latest_ && latest_ != get_cached_part(attributes)) has_foreign_change_ = true;
    return has_foreign_change_;
  }
  [[nodiscard]] bool is_exactly(const client::Attributes& attributes) const {
    const std::lock_guard lock(mutex_);
    return !is_ambiguous_ && latest_ == get_cached_part(attributes);
  }

 private:
  /// The kernel asks for the ACL again when it asks for the attributes.
  static FileSecurity get_cached_part(const client::Attributes& attributes) {
    return {attributes.mode, attributes.uid, attributes.gid};
  }

  mutable std::mutex mutex_;
  std::optional<FileSecurity> latest_;
  bool is_ambiguous_ = false;
  bool has_foreign_change_ = false;
};

}  // namespace rangefs::posix
