#pragma once

#include "simulation/model/process_context.h"

namespace rangefs::simulation {

/// A thread that appends unique values to the journal without a lock, and reads all of it.
class Appender {
 public:
  /// An auditor reads the journal once.
  Appender(ProcessContext& process, Holder& holder, bool is_auditor);
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;

  [[nodiscard]] std::string describe_pending_work() const;

 private:
  void schedule_step();
  void run_step();
  template <typename T>
  client::Callback<T> begin_call(const char* name,
                                 std::function<void(const client::Result<T>&)> handler);
  void open_journal();
  void close_journal();
  void append_value();
  void read_journal();

  ProcessContext& process_;
  Scheduler& scheduler_;
  Oracle& oracle_;
  Holder& holder_;
  size_t file_index_;
  client::ClientCore& core_;
  bool is_auditor_;
  bool is_audit_pending_;
  /// Differs between threads, so that one of them is often the only user.
  Duration max_closed_time_;
  client::OpenReference file_;
  bool is_finished_ = false;
  std::vector<uint64_t> buffer_;
};

}  // namespace rangefs::simulation
