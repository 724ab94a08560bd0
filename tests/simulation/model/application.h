#pragma once

#include <set>

#include "simulation/model/process_context.h"

namespace rangefs::simulation {

enum class Role : uint8_t {
  kRandom,   ///< Any call, on any ledger.
  kBusy,     ///< Mostly short transactions on single records of one ledger, without a pause.
  kVisitor,  ///< The same on any ledger, with long pauses between transactions.
  kReader,   ///< As `kBusy`, with a read-only open.
  kAuditor,  ///< Locks and reads each whole ledger, and waits for its delegation.
};

struct ApplicationOptions {
  Role role = Role::kRandom;
  uint64_t owner_id = 0;
  /// Threads that share `owner_id` must have disjoint records.
  RecordRange records;
};

/// The oracle's view of an application's two opens.
struct ApplicationHolders {
  Holder& lock_file;
  Holder& data_file;
};

/// One thread with one lock owner. It makes random calls on one ledger at a time, and reports
/// each result to the oracle. Like most programs, it never checks the lease deadline.
class Application {
 public:
  Application(ProcessContext& process, ApplicationHolders holders, ApplicationOptions options);
  /// The process has been killed.
  ~Application();
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;

  /// Reports the current deadline or the loss of each open file to the oracle.
  void observe_files();
  [[nodiscard]] std::string describe_pending_work() const;
  void begin_shutdown();
  /// The cores have been aborted. `is_complete`: their shutdown had finished.
  void finish_shutdown(bool is_complete);

 private:
  template <typename T>
  using ResultHandler = std::function<void(const client::Result<T>&)>;

  struct OpenFile {
    Holder& holder;
    client::OpenReference reference;
    bool is_lost = false;
  };

  // application.cpp: the choice of the next call, and the checks of every call.
  void observe_file(OpenFile& file);
  /// A pause then lets another owner take the lock before this one's next call.
  [[nodiscard]] bool is_lock_expiring() const;
  [[nodiscard]] bool is_brief_visitor() const {
    return role_ == Role::kVisitor && parameters_.has_brief_visits();
  }
  void schedule_step();
  void run_step();
  void run_random_step();
  void run_transaction_step();
  void run_scan_step();
  void run_audit_step();
  /// `has_bounded_wait`: only a recall can delay the call. `handler` gets every result.
  template <typename T>
  client::Callback<T> begin_call(OpenFile& file, std::string description, bool has_bounded_wait,
                                 ResultHandler<T> handler);
  [[nodiscard]] bool must_fail(const OpenFile& file) const;
  void check_result(const OpenFile& file, const client::Error* error, bool is_fenced,
                    Time start_time);
  void check_error(const client::Error& error, Time start_time);
  void check_wait(Time start_time);
  void open_ledger(size_t file_index);
  void open_data_file();
  void open_file(OpenFile& file, size_t file_index, client::OpenOptions options,
                 std::optional<RecordRange> first_lock);
  void close_file(OpenFile& file);

  // application_locks.cpp
  void lock_range(RecordRange range, Mode mode, client::Timeout timeout);
  /// Records a grant, or that a failure changed no lock.
  void finish_lock(RecordRange range, Mode mode, const client::Grantor* grantor,
                   const RecordModes& previous_modes);
  void lock_random_range(RecordRange range, size_t exclusive_percent);
  /// Sometimes lets the next call start before this one completes, as the mount does.
  client::Callback<void> begin_unlock(std::string description);
  void unlock_range(RecordRange range);
  void unlock_all();
  void test_lock();
  [[nodiscard]] RecordRange draw_range(size_t single_record_percent = 60);
  [[nodiscard]] client::Timeout draw_timeout();
  [[nodiscard]] std::optional<size_t> draw_locked_record(Mode minimum_mode);
  [[nodiscard]] bool has_locks() const;
  [[nodiscard]] client::Range convert_range(RecordRange range) const;
  [[nodiscard]] client::LockRequest make_request(RecordRange range, Mode mode,
                                                 client::Timeout timeout) const;
  /// Sometimes cancels the request after a random delay.
  client::RequestId make_request_id(const OpenFile& file);

  // application_data.cpp
  void access_unlocked_record();
  void read_record(size_t record_index);
  void write_record(size_t record_index);
  /// Lets the next call start first, as a program does whose wait for the write has timed out.
  void write_without_waiting(size_t record_index);
  /// Requires a ledger without a data file, as does `write_and_unlock`.
  void lock_and_read(RecordRange range, Mode mode, client::Timeout timeout);
  void write_and_unlock(size_t record_index);
  /// `buffer_` has the result of a read that began at `start_step`.
  void record_read(size_t record_index, Step start_step, size_t byte_count);
  /// Fills `buffer_`.
  Write& begin_write(size_t record_index);
  /// Records a truncation to `record_count` records, and returns the function for its outcome.
  std::function<void(WriteOutcome)> begin_truncation(size_t record_count);
  void truncate_file();
  void check_size();
  void commit_writes();
  [[nodiscard]] RecordAccess make_access(size_t record_index);

  [[nodiscard]] bool has_data_file() const {
    const size_t file_index = lock_file_.holder.file_index;
    return parameters_.files[file_index].data_file_index != file_index;
  }
  [[nodiscard]] OpenFile& get_record_file() { return has_data_file() ? data_file_ : lock_file_; }
  [[nodiscard]] client::ClientCore& get_core(const OpenFile& file) const {
    return process_.get_core(file.holder.file_index);
  }
  [[nodiscard]] bool may_read() const { return access_ != client::Access::kWrite; }
  [[nodiscard]] bool may_write() const { return access_ != client::Access::kRead; }
  [[nodiscard]] TimePoint read_clock() const { return process_.host.read_clock(); }

  ProcessContext& process_;
  World& world_;
  const Parameters& parameters_;
  Scheduler& scheduler_;
  Oracle& oracle_;
  Role role_;
  client::LockOwner owner_;
  RecordRange records_;
  OpenFile lock_file_;
  OpenFile data_file_;
  Holder& holder_ = lock_file_.holder;
  client::Access access_ = client::Access::kReadWrite;
  client::Caller caller_;
  /// A lock was lost while `data_file_` was open.
  bool is_data_file_fenced_ = false;
  bool is_finished_ = false;
  std::string pending_call_;
  size_t unawaited_call_count_ = 0;
  /// Of the latest grant.
  std::optional<size_t> scan_index_;  // Of the next record, during a scan.
  std::vector<size_t> unread_records_;
  /// Implied by the latest call, if that was a read or write.
  uint64_t minimum_size_ = 0;
  /// That size follows from an own write that is not acknowledged, which a crash may undo.
  bool is_size_provisional_ = false;
  std::set<uint64_t> unacknowledged_values_;
  size_t audited_file_count_ = 0;
  client::Grantor last_grantor_ = client::Grantor::kServer;
  std::vector<std::byte> buffer_;
};

template <typename T>
WriteOutcome get_outcome(const client::Result<T>& result, bool is_stable) {
  if (result) return is_stable ? WriteOutcome::kStable : WriteOutcome::kUnstable;
  if (result.error().code == client::ErrorCode::kWouldBlock) return WriteOutcome::kNotApplied;
  return result.error().code == client::ErrorCode::kLockLost ? WriteOutcome::kAbandoned
                                                             : WriteOutcome::kRefused;
}

template <typename T>
client::Callback<T> Application::begin_call(OpenFile& file, std::string description,
                                            bool has_bounded_wait, ResultHandler<T> handler) {
  scheduler_.trace("{} calls {}", file.holder.name, description);
  pending_call_ = std::move(description);
  minimum_size_ = 0;
  return [=, this, &file, is_fenced = must_fail(file),
          start_time = scheduler_.get_time()](const client::Result<T>& result) {
    if (process_.is_shutting_down) return pending_call_.clear();
    if (has_bounded_wait) check_wait(start_time);
    check_result(file, result ? nullptr : &result.error(), is_fenced, start_time);
    handler(result);
    pending_call_.clear();
    schedule_step();
  };
}

}  // namespace rangefs::simulation
