#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>

#include "simulation/model/scheduler.h"

namespace rangefs::simulation {

/// Applications lock whole records, and store one 64-bit value at the start of each.
inline constexpr size_t kRecordCount = 5;

/// In order of strength.
enum class Mode : uint8_t { kUnlocked, kShared, kExclusive };

/// The records `first` to `last`, both inclusive.
struct RecordRange {
  size_t first = 0;
  size_t last = kRecordCount - 1;
};

/// What one lock owner has been told about one file. Applications only read it.
struct Holder {
  std::string name;
  size_t client_index = 0;
  size_t file_index = 0;
  /// Differs for each open, among all holders.
  uint64_t open_id = 0;
  std::array<Mode, kRecordCount> modes{};
  /// The locks count as held only before this time.
  Time deadline{};
  /// Names an owner that held a conflicting lock after `deadline`. Then the state must be lost.
  std::string successor;
  /// Increases whenever a lock is weakened or released.
  uint64_t release_count = 0;
};

struct PendingWrite {
  size_t record_index = 0;
  uint64_t id = 0;
  uint64_t value = 0;  ///< Equal to `id`, or 0 for a truncation.
  Time start_time{};
  bool must_fail = false;
};

/// Checks the promises against what applications observe. It keeps a mode for each record of each
/// owner, and uses no lock, range or lease code of the product.
class Oracle {
 public:
  Oracle(Scheduler& scheduler, size_t client_count, size_t file_count);

  /// The reference stays valid.
  Holder& add_holder(std::string name, size_t client_index);
  void record_open(Holder& holder, size_t file_index);
  void record_deadline(Holder& holder, Time deadline);
  /// Call it when the grant is reported.
  void record_grant(Holder& holder, RecordRange range, Mode mode);
  /// Weakens the locks to at most `mode`. Call it before the request is made.
  void record_release(Holder& holder, RecordRange range, Mode mode);
  /// The holder was told that its state is gone.
  void record_loss(Holder& holder);
  [[nodiscard]] bool is_valid(const Holder& holder) const;
  /// Another owner whose valid lock conflicts, or null.
  [[nodiscard]] const Holder* find_conflict(const Holder& holder, RecordRange range,
                                            Mode mode) const;

  /// Precondition: `holder` has an exclusive lock on the record.
  PendingWrite begin_write(const Holder& holder, size_t record_index, bool is_truncation = false);
  void record_write_success(const Holder& holder, const PendingWrite& write, bool is_stable);
  /// The client's writes to the file that completed before `start_time` are stable. Those of
  /// another open are excepted if they may have been lost, because only that open is told.
  void record_commit(const Holder& holder, Time start_time);
  /// Precondition: `holder` held a lock on the record throughout the read.
  void record_read(const Holder& holder, size_t record_index, uint64_t value);

  /// The client's state may be revoked until `time`: it was silent for a full lease, its process
  /// ended, or an administrator revoked it.
  void permit_revocation(size_t client_index, Time time);
  void record_server_start();

 private:
  /// An acknowledged write that the client must send again if the server loses it.
  struct UnstableWrite {
    size_t client_index = 0;
    uint64_t open_id = 0;
    Time start_time{};
    Time end_time{};
    std::set<uint64_t> previous_values;
  };

  struct Record {
    std::set<uint64_t> possible_values = {0};
    /// The latest write, until it is acknowledged or the record is read.
    std::optional<PendingWrite> pending_write;
    std::optional<UnstableWrite> unstable_write;
  };

  void check_exclusion(Holder& holder);
  [[nodiscard]] bool may_be_lost(const UnstableWrite& write) const;

  Scheduler& scheduler_;
  std::deque<Holder> holders_;
  std::vector<std::array<Record, kRecordCount>> files_;
  std::vector<Time> revocation_times_;
  /// Writes that the next holder did not see, and that therefore must not succeed.
  std::set<uint64_t> unapplied_write_ids_;
  uint64_t last_write_id_ = 0;
  uint64_t last_open_id_ = 0;
  Time server_start_time_{};
};

}  // namespace rangefs::simulation
