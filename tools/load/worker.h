#pragma once

#include <mutex>

#include "history/history_file.h"
#include "load/child.h"
#include "load/ledger.h"
#include "load/plan.h"
#include "load/shared_state.h"

namespace rangefs::load {

/// Of one part. Also the stride of auditors' indexes, because parts can have different counts.
constexpr uint32_t kMaxAuditorCount = 64;

/// How long after the end of its phase an overloaded process still starts operations.
inline constexpr std::chrono::seconds kOverloadTimeout{1};

/// What every process of a run inherits from the controller.
struct RunContext {
  const Plan& plan;
  const SharedState& shared;
  client::ClientOptions client_options;
  std::string mount_directory;
  std::filesystem::path history_directory;
  /// The clock fields, and `may_lose_locks` if it applies to every owner.
  history::Header history_header;
  /// Positive. Tells this run's updates from those of earlier runs on the same files.
  uint32_t run_id = 1;
  uint32_t part = 0;
  uint32_t part_count = 1;
  uint32_t auditor_count = 1;
  Gate start_gate;
  Gate exit_gate;
};

std::unique_ptr<Ledger> connect_ledger(const RunContext& context, Interface interface,
                                       bool connects_to_all_groups = false);

/// A file of the plan. `handle` is null while it is closed.
struct WorkFile {
  uint32_t number = 0;
  std::unique_ptr<LedgerFile> handle;
};

enum class Access : uint8_t { kNone, kRead, kUpdate };

/// One process of the run and one lock owner. Records each lock in the owner's history, and counts
/// and prints failed calls. Thread-safe, if each WorkFile is used by one thread at a time.
class Worker {
 public:
  Worker(const RunContext& context, const Process& process, std::unique_ptr<Ledger> ledger);

  [[nodiscard]] const Plan& get_plan() const { return context_.plan; }
  [[nodiscard]] const SharedState& get_shared() const { return context_.shared; }
  [[nodiscard]] const RunContext& get_context() const { return context_; }
  [[nodiscard]] const Process& get_process() const { return process_; }
  [[nodiscard]] Random make_random() const { return {get_plan().get_workload().seed, owner_}; }

  /// Reports the end of set-up, and returns shortly before time zero.
  void wait_for_start();
  /// Reports the end of the timed work, and returns after the audit.
  void wait_for_exit();
  void finish_history();

  /// From time zero.
  [[nodiscard]] Duration get_time() const { return BootClock::now() - start_time_; }
  [[nodiscard]] Duration get_grant_time(const history::Hold& hold) const {
    return TimePoint{Duration{hold.acquired_at}} - start_time_;
  }
  /// Sleeps until `time`, and returns the time afterwards.
  Duration wait_for_arrival(Duration time) const;
  void add_sample(Metric metric, Duration scheduled_at, Duration completed_at) const {
    get_shared().add_samples(metric, scheduled_at, completed_at, completed_at - scheduled_at);
  }
  /// For operations that an overloaded process gave up at `now`: their waits are at least that.
  void add_unstarted_samples(Metric metric, Duration scheduled_at, Duration now,
                             uint32_t count = 1) const;
  /// The requests that the interface has sent; 0 if it does not count them.
  [[nodiscard]] Ledger& get_ledger() const { return *ledger_; }
  [[nodiscard]] uint64_t get_message_count() const { return ledger_->get_message_count(); }

  /// For set-up: throws on failure.
  WorkFile create_file(uint32_t number, bool want_delegation);
  bool open_file(WorkFile& file, bool want_delegation);
  void close_file(WorkFile& file);

  /// Opens a closed `file`, without a delegation. Empty if the lock was denied or the call failed.
  std::optional<history::Hold> acquire_lock(WorkFile& file, const RecordLock& lock,
                                            bool want_delegation = false);
  /// Also reads the record, in the same call if the interface has one. Empty, with the record
  /// unlocked, if a call failed.
  std::optional<history::Hold> lock_and_read(WorkFile& file, const RecordLock& lock);
  /// Performs what remains of `access` on the locked record, unlocks it and records the hold.
  void complete_hold(WorkFile& file, history::Hold hold, Access access);
  /// Requests a record that its desktop holds. A grant appears in the history as an overlap.
  void probe_held_lock(WorkFile& file, uint32_t lock_index);

 private:
  /// Starts the hold of `lock` if it was granted, and otherwise reports the failure.
  Outcome<history::Grantor> open_and_lock(WorkFile& file, const OpenRequest& request);
  std::optional<history::Hold> begin_hold(WorkFile& file, const RecordLock& lock,
                                          const Outcome<history::Grantor>& grantor);
  Outcome<void> read_record(LedgerFile& file, history::Hold& hold) const;
  /// With `combined_calls`, a successful call also unlocks the record.
  Outcome<void> update_record(LedgerFile& file, CombinedCalls* combined_calls, history::Hold& hold);
  /// `result` is that of the accesses. Unlocks the record, unless they succeeded and set
  /// `hold.released_at`.
  void end_hold(WorkFile& file, history::Hold hold, Outcome<void> result);
  void report_failure(uint32_t file, const Failure& failure) const;

  const RunContext& context_;
  Process process_;
  uint32_t owner_;
  bool may_lose_locks_;
  std::unique_ptr<Ledger> ledger_;
  /// Far in the future during set-up, whose samples have negative times and are ignored.
  TimePoint start_time_ = TimePoint::max();
  std::mutex history_mutex_;
  std::vector<UpdatedRecord> updated_records_;
  history::HistoryWriter history_;
};

/// Each performs a role from set-up to the end of the audit.
void run_desktop(Worker& worker);
void run_clerk(Worker& worker);
void run_bystander(Worker& worker);
void run_throughput(Worker& worker);
/// Runs after the timed work: probes every long-held lock, and reads every updated record.
void run_auditor(Worker& worker);
/// Runs before set-up: writes the initial records of the desktops' files.
void run_populator(Worker& worker);

/// The body of a child process.
void run_process(RunContext& context, const Process& process);

}  // namespace rangefs::load
