#pragma once

#include <mutex>
#include <string>

#include "base/time.h"
#include "rangefs/types.h"

namespace rangefs::posix {

/// A file's ACLs, as of the newest attributes that the kernel was given. The kernel drops its copy
/// of the access ACL at each lookup and asks for it again, which this answers. Thread-safe.
class ReportedAcls {
 public:
  /// Returns false, and records nothing, if newer attributes have been reported.
  bool record_report(const client::Attributes& attributes, TimePoint now) {
    const std::lock_guard lock(mutex_);
    // Replies overtake each other. After the rollback of a store, the change attribute stays lower.
    if (attributes.change < change_ && now < report_time_ + kMaxReplyDelay) return false;
    change_ = attributes.change;
    report_time_ = now;
    if (access_acl_ != attributes.access_acl) {
      access_acl_ = attributes.access_acl;
      is_kernel_copy_outdated_ = has_kernel_copy_;
    }
    default_acl_ = attributes.default_acl;
    return true;
  }
  /// Call it for the kernel's request.
  [[nodiscard]] std::string take_access_acl() {
    const std::lock_guard lock(mutex_);
    has_kernel_copy_ = true;
    is_kernel_copy_outdated_ = false;
    return access_acl_;
  }
  [[nodiscard]] std::string get_access_acl() const {
    const std::lock_guard lock(mutex_);
    return access_acl_;
  }
  [[nodiscard]] std::string get_default_acl() const {
    const std::lock_guard lock(mutex_);
    return default_acl_;
  }
  [[nodiscard]] bool has_access_acl() const {
    const std::lock_guard lock(mutex_);
    return !access_acl_.empty();
  }
  /// The kernel keeps its copy at the first lookup of another name of the file.
  [[nodiscard]] bool is_kernel_copy_outdated() const {
    const std::lock_guard lock(mutex_);
    return is_kernel_copy_outdated_;
  }

 private:
  static constexpr Duration kMaxReplyDelay = std::chrono::seconds{2};

  mutable std::mutex mutex_;
  uint64_t change_ = 0;
  TimePoint report_time_;
  std::string access_acl_;
  std::string default_acl_;
  bool has_kernel_copy_ = false;
  bool is_kernel_copy_outdated_ = false;
};

}  // namespace rangefs::posix
