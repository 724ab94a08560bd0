#pragma once

#include "net/address.h"
#include "wire/member_list.h"

namespace rangefs::client {

/// The addresses of one replica group: those that are configured, and those that its members have
/// listed. Performs no I/O. Not thread-safe.
class GroupAddresses {
 public:
  static constexpr size_t kMaxLearnedCount = 16;

  explicit GroupAddresses(std::vector<Endpoint> configured) : configured_(std::move(configured)) {}

  [[nodiscard]] const std::vector<Endpoint>& get_configured() const { return configured_; }
  void replace_configured(std::vector<Endpoint> endpoints) {
    configured_ = std::move(endpoints);
    are_configured_current_ = true;
  }
  /// Unless `store_id` is empty, a group member with another store is refused at any address.
  void set_expected_store_id(std::string store_id);
  [[nodiscard]] const std::string& get_expected_store_id() const { return expected_store_id_; }
  /// Until `replace_configured`, checks the configured addresses like learned ones, if a member has
  /// answered before. Those of a referral may have passed to another group.
  void expire_configured() { are_configured_current_ = store_id_.empty(); }
  /// The configured addresses, then the learned ones that differ from them.
  [[nodiscard]] std::vector<Endpoint> list_endpoints() const;

  /// Records the answer of the server at `source`; `list` is null if it has no such procedure.
  /// Returns false, and changes nothing, if `source` is a learned address that now belongs to a
  /// server outside the group. A client of only Unix sockets learns nothing unless it
  /// `has_mount_key`.
  [[nodiscard]] bool record_answer(const Endpoint& source, const MemberList* list,
                                   bool has_mount_key = false);

 private:
  std::vector<Endpoint> configured_;
  std::vector<Endpoint> learned_;
  std::string store_id_;
  std::string expected_store_id_;
  uint64_t version_ = 0;
  bool are_configured_current_ = true;
};

}  // namespace rangefs::client
