#pragma once

#include <map>

#include "client/core/client_core.h"
#include "client/core/namespace_requests.h"

namespace rangefs::client {

/// The replica groups that a client uses. Group 0 is the one that it first connected to.
class GroupSet {
 public:
  [[nodiscard]] virtual uint32_t get_group_count() const = 0;
  /// An index that is no group's gives the first group, which rejects the foreign handle.
  [[nodiscard]] virtual ClientCore& get_core(uint32_t group_index) = 0;
  /// Returns the index of the group of `referral`, connecting to it if it is new.
  [[nodiscard]] virtual Result<uint32_t> find_or_add_group(const Referral& referral) = 0;
  /// As in a Referral.
  [[nodiscard]] virtual std::string get_store_id(uint32_t group_index) = 0;
  /// Applies to later connection attempts. Ignores malformed servers, and the first group.
  virtual void replace_group_servers(uint32_t group_index, const Referral& referral) = 0;

 protected:
  ~GroupSet() = default;
};

/// Where a client's paths lead, and which groups it stays connected to. Not thread-safe.
class ReferralTable {
 public:
  explicit ReferralTable(GroupSet& groups) : groups_(groups) {}

  /// `location` with each prefix replaced that is a known referral, or nothing if it has none.
  [[nodiscard]] std::optional<Location> find_referred_location(const Location& location);
  /// The group to which that leads.
  [[nodiscard]] uint32_t find_group_index(const Location& location);
  /// Records where `referral` leads, and starts connecting to that group. `caller` may look up
  /// `location`.
  [[nodiscard]] Result<void> add_referral(const Location& location, const Referral& referral,
                                          const Caller& caller = {});

  /// Forgets the referrals that `location` leads through. Returns false if there is none.
  bool remove_referrals(Location location);
  /// Asks the first group for all its referrals, if it can list them, so that no later call needs
  /// that group to find a volume. Also updates the addresses of the groups in use.
  void fetch_referrals(TimePoint now);
  /// The same, in place of a session. Call it before the first group is connected. Every client
  /// starts at that group, which could not hold all their sessions.
  void fetch_referrals_at_connect(TimePoint now);
  /// Asks the group that referred to `group_index` for that group's addresses.
  void refresh_group_servers(TimePoint now, uint32_t group_index);
  [[nodiscard]] bool is_fetching() const { return is_fetching_; }
  /// How often a referral in use has turned out to lead to another store.
  [[nodiscard]] uint64_t get_reassignment_count() const { return reassignment_count_; }

  /// Connects to every listed group, and keeps all groups connected.
  void connect_all_groups(TimePoint now);
  /// Calls `connect_all_groups` at the first open in a second group. A program that works in one
  /// volume keeps its single connection.
  void record_open(TimePoint now, uint32_t group_index);
  /// Call after a group has been added.
  void set_idle_timeouts();

 private:
  using Path = std::vector<std::string>;
  /// The group, base filehandle and path of a referring directory.
  using Key = std::tuple<uint32_t, std::string, Path>;

  /// The latest lookup that led to a group.
  struct ReferralSource {
    Location location;
    Caller caller;
    Path root_path;
    bool is_refreshing = false;
  };

  /// A mount names the first group's root by its filehandle, and a path by the empty one.
  [[nodiscard]] Handle normalize_base(const Handle& base) const {
    return base == root_handle_ ? Handle{} : base;
  }
  void use_listed_referral(const Path& path);
  /// With `removes_referral`, it also forgets that referral.
  bool apply_first_referral(Location& location, bool removes_referral = false);
  /// The referral `key`, which has led to `group_index`, is now `referral`.
  void update_referral(const Key& key, uint32_t group_index, const Referral& referral);

  GroupSet& groups_;
  std::map<Key, Location> referrals_;           ///< Those in use.
  std::map<Path, Referral> listed_referrals_;   ///< By path from the first group's root.
  Handle root_handle_;                          ///< Empty until the referrals are listed.
  std::map<uint32_t, ReferralSource> sources_;  ///< By group index.
  std::optional<uint32_t> last_open_group_index_;
  uint64_t reassignment_count_ = 0;
  bool keeps_groups_connected_ = false;
  bool is_fetching_ = false;
};

}  // namespace rangefs::client
