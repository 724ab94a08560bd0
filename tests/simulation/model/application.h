#pragma once

#include "client/core/client_core.h"
#include "simulation/model/world.h"

namespace rangefs::simulation {

/// What an application needs from its process.
struct ProcessContext {
  World& world;
  Host& host;
  const Time& fault_end;
  client::ClientCore& core;
  /// Must run after each call of the core.
  Action finish_core_call;
};

/// One thread with one lock owner. It makes random calls on one open file at a time,
/// and reports each result to the oracle. Like most programs, it never checks the lease deadline.
///
/// An auditor instead locks and reads each whole file, and waits for its delegation.
class Application {
 public:
  /// Threads that share `owner_id` must have disjoint `records`.
  Application(ProcessContext& process, Holder& holder, uint64_t owner_id, RecordRange records,
              bool is_auditor);
  /// The process has been killed.
  ~Application();
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;

  /// Reports the file's current deadline or loss to the oracle.
  void observe_file();
  [[nodiscard]] std::string describe_pending_work() const;

 private:
  template <typename T>
  using ResultHandler = std::function<void(const client::Result<T>&)>;

  void schedule_step();
  void run_step();
  void run_audit_step();
  /// `has_bounded_wait`: only a recall can delay the call. `handler` gets every result.
  template <typename T>
  client::Callback<T> begin_call(std::string description, bool has_bounded_wait,
                                 ResultHandler<T> handler);
  /// Sometimes lets the next call start before this one completes, as the mount does.
  client::Callback<void> begin_unlock(std::string description);
  void check_error(const client::Error& error);
  void check_wait(Time start_time);

  void open_file(size_t file_index);
  void close_file();
  void lock_range(RecordRange range, Mode mode, client::Timeout timeout);
  void unlock_range(RecordRange range);
  void unlock_all();
  void test_lock();
  void read_record(size_t record_index);
  void write_record(size_t record_index);
  void truncate_file();
  void check_size();
  void commit_writes();

  [[nodiscard]] RecordRange draw_range();
  [[nodiscard]] client::Timeout draw_timeout();
  [[nodiscard]] std::optional<size_t> draw_locked_record(Mode minimum_mode);
  [[nodiscard]] client::Range convert_range(RecordRange range) const;
  [[nodiscard]] client::LockRequest make_request(RecordRange range, Mode mode,
                                                 client::Timeout timeout) const;
  /// Sometimes cancels the request after a random delay.
  client::RequestId make_request_id();
  [[nodiscard]] TimePoint read_clock() const { return process_.host.read_clock(); }

  ProcessContext& process_;
  World& world_;
  Scheduler& scheduler_;
  Oracle& oracle_;
  Holder& holder_;
  client::LockOwner owner_;
  RecordRange records_;
  bool is_auditor_;
  client::OpenReference file_;
  bool is_lost_ = false;
  bool is_finished_ = false;
  std::string pending_call_;
  size_t pending_unlock_count_ = 0;
  std::vector<size_t> unread_records_;
  /// Implied by the latest call, if that was a read or write.
  uint64_t minimum_size_ = 0;
  size_t audited_file_count_ = 0;
  client::Grantor last_grantor_ = client::Grantor::kServer;
  std::vector<std::byte> buffer_;
};

}  // namespace rangefs::simulation
