#pragma once

#include <mutex>
#include <optional>

#include "base/file_security.h"
#include "rangefs/types.h"

namespace rangefs::mount {

/// What the mount knows of the kernel's copy of one file's mode, owner and group. The kernel checks
/// permissions against that copy, also after it has discarded a reply with newer ones. Thread-safe.
class KernelPermissions {
 public:
  /// Call before a reply that the kernel may take `attributes` from.
  void record_report(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    const FileSecurity security = get_security(attributes);
    if (latest_.value_or(security) != security) is_ambiguous_ = true;
    latest_ = security;
  }
  /// Call when the kernel has shown that it has `attributes`.
  void confirm_report(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    if (latest_ == get_security(attributes)) is_ambiguous_ = false;
  }
  [[nodiscard]] bool is_exactly(const client::Attributes& attributes) const {
    const std::lock_guard lock(mutex_);
    return !is_ambiguous_ && latest_ == get_security(attributes);
  }

 private:
  mutable std::mutex mutex_;
  std::optional<FileSecurity> latest_;
  bool is_ambiguous_ = false;
};

}  // namespace rangefs::mount
