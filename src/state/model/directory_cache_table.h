#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "base/time.h"
#include "wire/directory_lease_types.h"

namespace rangefs {

struct Client;

/// Which clients cache which parts of which directories. A grant lasts until it is recalled, but is
/// usable only during its holder's one short lease. So a change waits for a silent holder only
/// until that lease expires, and the holder learns of the recall when it renews.
/// See journal/design/state/directory-leases.md. Not thread-safe. Performs no I/O.
class DirectoryCacheTable {
 public:
  /// After this many grants, a client starts again with an empty cache.
  static constexpr size_t kMaxGrantCountPerEpoch = 16'384;
  static constexpr size_t kMaxGrantCount = 1'000'000;

  /// A `lease` of 0 grants nothing. `first_epoch` must differ widely between server instances.
  DirectoryCacheTable(Duration lease, uint64_t first_epoch)
      : lease_(lease), next_epoch_(first_epoch) {}

  using PartSet = std::set<nfs::DirectoryPart>;

  /// The previous server instance may have renewed leases until `start_time`: on `parts`, or on
  /// anything if those are unknown.
  void inherit_leases(TimePoint start_time, std::optional<PartSet> parts = std::nullopt) {
    inherited_expiry_ = start_time + lease_;
    inherited_parts_ = std::move(parts);
  }
  /// What clients may use from `now` on without a renewal, or nothing if that is unknown.
  [[nodiscard]] std::optional<PartSet> list_leased_parts(TimePoint now) const;

  /// Returns a result without grants.
  [[nodiscard]] nfs::CacheDirectoryResult renew_lease(uint64_t client_serial,
                                                      std::weak_ptr<Client> client,
                                                      const nfs::CacheDirectoryArgs& args,
                                                      TimePoint now);
  /// Call after `renew_lease`. Refuses while a change waits for `part`.
  [[nodiscard]] bool try_grant_part(uint64_t client_serial, nfs::DirectoryPart part, TimePoint now);

  struct Change {
    TimePoint ready_time;  ///< The change must wait until then, or until a recall is answered.
    std::vector<std::pair<std::weak_ptr<Client>, nfs::DirectoryRecall>> recalls;  ///< To send.
  };
  /// Recalls `parts` from the other clients. Call again before the change, if it has had to wait.
  [[nodiscard]] Change request_change(uint64_t client_serial,
                                      std::span<const nfs::DirectoryPart> parts, TimePoint now);
  /// The holder uses the part until `release_time`. Returns true if this was its last unanswered
  /// recall.
  bool record_answer(const nfs::DirectoryRecall& recall, TimePoint release_time);

  /// Renews nothing that was granted so far. Returns the time from which no client uses any of it.
  TimePoint end_epochs();
  void end_epoch(uint64_t client_serial) { holders_.erase(client_serial); }

  [[nodiscard]] size_t get_grant_count() const { return grant_count_; }

 private:
  /// One epoch of one client.
  struct Holder {
    std::weak_ptr<Client> client;
    uint64_t client_serial = 0;
    uint64_t epoch = 0;
    TimePoint expiry;
    size_t grant_count = 0;
    uint64_t last_recall_serial = 0;
    absl::btree_map<uint64_t, nfs::DirectoryPart> unacknowledged_recalls;  ///< By serial.
  };
  struct Grant {
    std::shared_ptr<Holder> holder;
    uint64_t recall_serial = 0;  ///< 0 until it is recalled.
    TimePoint release_time;      ///< Once it is recalled.
    bool awaits_answer = false;
  };
  struct PartState {
    absl::btree_map<uint64_t, Grant> grants;  ///< By epoch.
    size_t unanswered_count = 0;
    TimePoint change_deadline;  ///< Until then a change waits, and nothing is granted.
  };

  static void recall_grant(nfs::DirectoryPart part, PartState& state, Grant& grant, TimePoint now,
                           Change& change);
  void erase_grants(PartState& state, const auto& predicate);
  void remove_unused_grants(TimePoint now);

  Duration lease_;
  uint64_t next_epoch_;
  TimePoint inherited_expiry_;
  std::optional<PartSet> inherited_parts_;
  absl::btree_map<uint64_t, std::shared_ptr<Holder>> holders_;  // The current ones, by client.
  std::map<nfs::DirectoryPart, PartState> parts_;
  size_t grant_count_ = 0;
  size_t renewals_until_cleanup_ = 0;
};

}  // namespace rangefs
