#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "rangefs/types.h"

namespace rangefs::mount {

/// What the mount knows of the kernel's copy of one file's mode, owner and group. The kernel checks
/// permissions against that copy, also after it has discarded a reply with newer ones. Thread-safe.
class KernelPermissions {
 public:
  /// Call before a reply that the kernel may take `attributes` from.
  void record_report(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    const Values values = get_values(attributes);
    if (latest_.value_or(values) != values) is_ambiguous_ = true;
    latest_ = values;
  }
  /// Call when the kernel has shown that it has `attributes`.
  void confirm_report(const client::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    if (latest_ == get_values(attributes)) is_ambiguous_ = false;
  }
  [[nodiscard]] bool is_exactly(const client::Attributes& attributes) const {
    const std::lock_guard lock(mutex_);
    return !is_ambiguous_ && latest_ == get_values(attributes);
  }

 private:
  using Values = std::array<uint32_t, 3>;

  static Values get_values(const client::Attributes& attributes) {
    return {attributes.mode, attributes.uid, attributes.gid};
  }

  mutable std::mutex mutex_;
  std::optional<Values> latest_;
  bool is_ambiguous_ = false;
};

}  // namespace rangefs::mount
