#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "locks/lock_table.h"
#include "state/model/client_state.h"

namespace rangefs {

struct Holder;

/// The changing part of a stateid. The `other` field is the file ID followed by `serial`.
struct StateVersion {
  uint64_t serial = 0;
  uint32_t seqid = 1;

  /// RFC 8881 section 8.2.2: wraps to 1.
  void increment_seqid() { seqid = seqid == UINT32_MAX ? 1 : seqid + 1; }
};

/// What a request does to a file, as far as delegations are concerned.
enum class FileUse : uint8_t {
  kRead,        ///< Also an open that only reads and denies nothing.
  kOpen,        ///< Any other open.
  kSharedLock,  ///< These two include LOCKT.
  kExclusiveLock,
  kWrite,     ///< Also a change of size.
  kMetadata,  ///< A change of other attributes, or of a name.
};

struct RecalledRange {
  LockRange range;
  LeaseTime start_lease_time{};
  TimePoint start_time;
};

// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct Recall {
  /// What has not been returned, oldest first. Never empty.
  boost::container::small_vector<RecalledRange, 1> ranges;
  LeaseTime send_time{};  ///< When to send the callback again.
  Duration retry_interval{};
  std::weak_ptr<Callback> callback;  ///< The latest. Alive while queued or unanswered.
  LeaseTime last_expired_time{};     ///< When the holder's lease was last found expired.
  bool is_overdue = false;
  bool is_administrative = false;
  bool began_before_handoff = false;
};

/// One client's right to grant locks on a file, or on ranges of it, and to cache their data.
struct Delegation {
  DelegationKind kind = DelegationKind::kWrite;
  Holder* holder = nullptr;
  Client* client = nullptr;  ///< The holder's.
  LeaseTime grant_time{};
  std::optional<Recall> recall;

  // For the two kinds of RFC 8881.
  StateVersion version;
  GrantingCall granting_call;
  uint64_t granted_change = 0;
  bool is_reclaimed = false;
  bool is_upgrade = false;                ///< Of the ranges of `open_serial`.
  std::optional<uint64_t> reported_size;  ///< From CB_GETATTR, if the holder has unsent changes.

  // For ranges.
  uint64_t open_serial = 0;  ///< The delegation ends with this open.
  bool requests_file_delegation = false;
  std::weak_ptr<Callback> offer;  ///< Of the whole file. Alive while queued or unanswered.
  LeaseTime next_offer_time{};
  bool has_unstable_writes = false;  ///< Their resend would undo a change of the mode or times.
  LockKind extent_kind = LockKind::kShared;  ///< Exclusive once any extent has been.
};

/// Who may grant which byte of one file. A client has at most one delegation. A byte is delegated
/// exclusively to one client, or shared by several. Not thread-safe.
class DelegationTable {
 public:
  using List = boost::container::small_vector<const Delegation*, 2>;
  /// Required for every change. Only state/delegation defines it.
  struct EditKey;

  [[nodiscard]] bool is_empty() const { return delegations_.empty(); }
  [[nodiscard]] size_t get_count() const { return delegations_.size(); }
  [[nodiscard]] List list_delegations() const;
  /// The range delegations whose `extent_kind` is exclusive.
  [[nodiscard]] const List& get_exclusive_delegations() const { return exclusive_delegations_; }
  /// Of all range delegations.
  [[nodiscard]] size_t get_extent_count() const { return extents_.get_lock_count(); }
  [[nodiscard]] const Delegation* find_delegation(const Client& client) const;
  [[nodiscard]] bool has_delegation(const Client& client) const {
    return delegations_.contains(client.serial);
  }
  [[nodiscard]] std::optional<DelegationKind> find_kind(const Client& client) const;
  /// The write delegation, or null.
  [[nodiscard]] const Delegation* get_writer() const { return writer_; }
  /// Records the writer's answer to CB_GETATTR, which changes nobody's authority.
  void set_reported_size(std::optional<uint64_t> size) { writer_->reported_size = size; }

  /// The delegations that must give up `range` before `client` may `use` it. For a lock these
  /// include the client's own ranges, in which the server does not know its locks.
  [[nodiscard]] List find_conflicts(const Client& client, FileUse use, LockRange range) const;
  /// Whether those include the delegation of `holder_serial`, and `range` is recalled from it.
  [[nodiscard]] bool has_recalled_conflict(uint64_t holder_serial, const Client& client,
                                           FileUse use, LockRange range) const;

  [[nodiscard]] Delegation& get_mutable(const EditKey& key, const Delegation& delegation);
  /// Precondition: the client has no delegation.
  Delegation& add_delegation(const EditKey& key, Delegation delegation);
  void remove_delegation(const EditKey& key, const Client& client);

  /// Precondition: the delegation is of ranges, and no other client's extent conflicts.
  void add_extent(const EditKey& key, Delegation& delegation, LockRange range, LockKind kind);
  void remove_extents(const EditKey& key, const Delegation& delegation, LockRange range);
  [[nodiscard]] bool has_extent(const Delegation& delegation, LockRange range = {}) const;
  /// Whether all of `range` is in exclusive extents of `delegation`.
  [[nodiscard]] bool has_exclusive_extent(const Delegation& delegation, LockRange range) const;
  /// The delegated bytes of any kind of delegation, clipped to `range`, in ascending order.
  [[nodiscard]] std::vector<HeldLock> list_extents(const Delegation& delegation,
                                                   LockRange range = {}) const;

 private:
  [[nodiscard]] bool is_conflict(const Delegation& delegation, const Client& client, FileUse use,
                                 LockRange range) const;

  boost::container::small_flat_map<uint64_t, std::unique_ptr<Delegation>, 1> delegations_;
  Delegation* writer_ = nullptr;
  List exclusive_delegations_;
  LockTable extents_;  // Of the range delegations. The owner is the client's serial.
};

}  // namespace rangefs
