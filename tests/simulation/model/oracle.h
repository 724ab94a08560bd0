#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>

#include "simulation/model/parameters.h"
#include "simulation/model/record_history.h"

namespace rangefs::simulation {

/// Applications lock whole records, and store one 64-bit value at the start of each.
inline constexpr size_t kRecordCount = 5;

/// In order of strength.
enum class Mode : uint8_t { kUnlocked, kShared, kExclusive };

using RecordModes = std::array<Mode, kRecordCount>;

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
  RecordModes modes{};
  /// The locks count as held only before this time.
  Time deadline{};
  /// Names an owner that held a conflicting lock after `deadline`. Then the state must be lost.
  std::string successor;
  /// Increases whenever a lock is weakened or released.
  uint64_t release_count = 0;
};

/// A record of `file`'s open. `guard` is the open with the locks for it, which may be the same.
struct RecordAccess {
  const Holder& file;
  const Holder& guard;
  size_t record_index = 0;
};

enum class WriteOutcome : uint8_t {
  kStable,
  kUnstable,
  kRefused,     ///< It may have been applied, but cannot be any more.
  kNotApplied,  ///< It has had no effect, and will have none.
  kAbandoned,   ///< The client gave up, possibly with the request in flight.
};

/// Checks the promises against what applications observe. It keeps a mode for each record of each
/// owner and the writes to each record, and uses no lock, range or lease code of the product.
class Oracle {
 public:
  Oracle(Scheduler& scheduler, const Parameters& parameters);

  /// The reference stays valid.
  Holder& add_holder(std::string name, size_t client_index);
  void record_open(Holder& holder, size_t file_index);
  void record_close(Holder& holder);
  void record_deadline(Holder& holder, Time deadline);
  /// Call it when the grant is reported.
  void record_grant(Holder& holder, RecordRange range, Mode mode);
  /// Weakens the locks to at most `mode`. Call it before the request is made.
  void record_release(Holder& holder, RecordRange range, Mode mode);
  /// The holder was told that its state is gone.
  void record_loss(Holder& holder);
  [[nodiscard]] bool is_valid(const Holder& holder) const;
  /// Whether another client has the holder's file open.
  [[nodiscard]] bool is_shared(const Holder& holder) const;
  /// Another owner whose valid lock conflicts, or null.
  [[nodiscard]] const Holder* find_conflict(const Holder& holder, RecordRange range,
                                            Mode mode) const;

  Step advance_step() { return ++step_; }
  /// The reference stays valid.
  Write& begin_write(RecordAccess access, bool is_truncation = false);
  void end_write(RecordAccess access, Write& write, WriteOutcome outcome);
  /// The client's writes to the file that completed before `start_step` are stable. Those of
  /// another open are excepted if they may have been lost, because only that open is told.
  void record_commit(const Holder& holder, Step start_step);
  void record_read(RecordAccess access, Step start_step, uint64_t value);

  /// The reference stays valid.
  Write& begin_append(const Holder& holder);
  void end_append(Write& write, uint64_t offset, bool is_stable);
  /// `values` is the whole journal.
  void record_journal_read(const Holder& holder, Step start_step, std::span<const uint64_t> values);

  /// The client's state on a volume may be revoked until `time`: it was silent for a full lease,
  /// its process ended, or an administrator revoked it.
  void permit_revocation(size_t client_index, size_t volume_index, Time time);
  /// The client has lost a file on a volume whose lease ran until `deadline`. If that loss is
  /// permitted, or `is_resend_refused`, it may lose all its other files at this same instant.
  void record_fence(size_t client_index, size_t volume_index, Time deadline,
                    bool is_resend_refused);
  void record_server_start(size_t volume_index);

  /// Called when a lock passes on while the oracle knows of no commit of a write under it.
  std::function<void(size_t client_index, size_t volume_index)> on_uncommitted_handoff;

 private:
  struct Volume {
    Time start_time{};
    Step start_step = 0;
    uint64_t start_count = 0;
    std::vector<Time> revocation_times;  ///< By client index.
  };

  void check_exclusion(Holder& holder);
  void fence_previous_writes(const Holder& holder);
  [[nodiscard]] const Volume& get_volume(const Holder& holder) const;

  /// Judged by what had been acknowledged before `step`.
  [[nodiscard]] bool may_be_lost(const Write& write, const Volume& volume, Step step) const;

  Scheduler& scheduler_;
  const Parameters& parameters_;
  std::deque<Holder> holders_;
  std::vector<std::array<RecordHistory, kRecordCount>> files_;
  /// The value of each is its index plus 1.
  std::deque<Write> appends_;
  std::vector<Volume> volumes_;
  std::vector<Time> fence_times_;  // By client index: of its latest permitted fence.
  Step step_ = 0;
  uint64_t last_value_ = 0;
  uint64_t last_open_id_ = 0;
};

}  // namespace rangefs::simulation
