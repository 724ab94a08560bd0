#pragma once

#include <string>
#include <vector>

#include "base/file_security.h"
#include "state/model/timer_queue.h"

namespace rangefs {

/// The security that a SETATTR is about to give a directory above other groups' volumes.
struct ParentRestriction {
  uint64_t id = 0;
  std::string path;
  FileSecurity security;
  bool operator==(const ParentRestriction&) const = default;
};

/// A client can reach a volume's group directly, so that group must enforce a restriction before
/// the root group makes it. This table has those that wait for their confirmation. Not thread-safe.
/// Performs no I/O. See journal/bugs/cluster/parent-mode-did-not-protect-a-volume.md.
class ParentRestrictionTable {
 public:
  static constexpr Duration kConfirmationTimeout = std::chrono::seconds{10};
  /// From a request's last attempt. Linux waits up to 15 s before a retry.
  static constexpr Duration kRetention = std::chrono::seconds{20};
  static constexpr size_t kMaxCount = 64;

  enum class State : uint8_t { kPending, kConfirmed, kTimedOut, kTooLarge };

  /// `first_id` must differ widely between server instances.
  explicit ParentRestrictionTable(uint64_t first_id) : next_id_(first_id) {}

  /// Call for each attempt of the request. A timeout withdraws the restriction.
  [[nodiscard]] State request_restriction(const std::string& path, const FileSecurity& security,
                                          LeaseTime now);
  /// Call once the store has the new security of `path`.
  void erase_restrictions(const std::string& path);

  /// Includes the confirmed ones, which the groups must keep enforcing.
  [[nodiscard]] std::vector<ParentRestriction> list_restrictions(LeaseTime now);
  void confirm_restriction(uint64_t id);
  /// The volume map has no room for it.
  void refuse_restriction(uint64_t id);

 private:
  struct Entry {
    ParentRestriction restriction;
    LeaseTime confirmation_deadline;
    LeaseTime expiry;
    bool is_confirmed = false;
    bool is_refused = false;
  };

  void erase_expired_entries(LeaseTime now);

  uint64_t next_id_;
  std::vector<Entry> entries_;
};

}  // namespace rangefs
