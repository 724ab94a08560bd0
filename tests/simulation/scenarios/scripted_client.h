#pragma once

#include "simulation/model/core_host.h"

namespace rangefs::simulation {

/// Every call addresses one record of this size, by its index.
inline constexpr uint64_t kScenarioRecordSize = 4096;

enum class Outcome : uint8_t { kPending, kOk, kWouldBlock, kRetryLater, kLockLost, kOtherError };
std::ostream& operator<<(std::ostream& stream, Outcome outcome);

/// A call that has started. Only the waiting functions advance the time.
class ScriptedCall {
 public:
  struct State {
    Outcome outcome = Outcome::kPending;
    std::string buffer;
  };

  ScriptedCall(Scheduler& scheduler, std::shared_ptr<State> state)
      : scheduler_(scheduler), state_(std::move(state)) {}

  /// Returns kPending if the call has not ended within `timeout`.
  [[nodiscard]] Outcome wait_for(Duration timeout) const;
  /// Fails the test unless the call succeeds within `timeout`. Returns the text that a read found.
  std::string expect_success(Duration timeout = 500ms) const;  // NOLINT(modernize-use-nodiscard)

 private:
  Scheduler& scheduler_;
  std::shared_ptr<State> state_;
};

/// A library client with one lock owner, whose calls a scenario makes. A file is named by its path,
/// and is in the second volume if that starts with "volume1_".
class ScriptedClient final : public CoreHost {
 public:
  ScriptedClient(World& world, size_t client_index, bool uses_delegations)
      : CoreHost(world, client_index), uses_delegations_(uses_delegations) {}

  /// An open for writing creates the file if it is absent.
  [[nodiscard]] ScriptedCall open_file(const std::string& name,
                                       client::Access access = client::Access::kReadWrite);
  [[nodiscard]] ScriptedCall close_file(const std::string& name);
  [[nodiscard]] ScriptedCall lock_record(const std::string& name, uint64_t index,
                                         client::Timeout timeout = client::kWaitForever);
  [[nodiscard]] ScriptedCall unlock_record(const std::string& name, uint64_t index);
  [[nodiscard]] ScriptedCall read_record(const std::string& name, uint64_t index);
  [[nodiscard]] ScriptedCall write_record(const std::string& name, uint64_t index,
                                          std::string_view text,
                                          client::Stability stability = client::Stability::kStable);
  [[nodiscard]] ScriptedCall append_record(const std::string& name, std::string_view text);
  [[nodiscard]] ScriptedCall copy_record(const std::string& source_name, const std::string& name,
                                         uint64_t index);
  [[nodiscard]] ScriptedCall truncate_file(const std::string& name, uint64_t record_count = 0);
  /// The call's text is the number of records.
  [[nodiscard]] ScriptedCall count_records(const std::string& name);
  [[nodiscard]] ScriptedCall change_attribute(const std::string& name,
                                              const client::ExtendedAttributeChange& change);
  [[nodiscard]] ScriptedCall read_attribute(const std::string& name, std::string_view attribute);
  [[nodiscard]] ScriptedCall allocate_record(const std::string& name, uint64_t index);
  [[nodiscard]] ScriptedCall deallocate_record(const std::string& name, uint64_t index);
  /// Opens the file and locks the record, and fails the test unless both succeed at once.
  void open_and_lock(const std::string& name, uint64_t index);
  [[nodiscard]] bool is_delegated(const std::string& name) const;

  /// Delays all packets in both directions.
  void partition_host(Duration duration);
  /// Delays what the server sends to this client.
  void delay_input(Duration duration);
  /// Stops the process. Start no call meanwhile.
  void pause_process(Duration duration);
  /// Restarts the process. Each later one proves the death of its predecessor, in both volumes.
  void enable_death_proofs();
  [[nodiscard]] size_t get_index() const { return client_index_; }
  [[nodiscard]] std::string describe_pending_work() const override { return ""; }

 private:
  void handle_start() override;
  void handle_kill() override;
  void record_unbounded_changes() override { own_proof_.has_bounded_changes = false; }
  /// `start` makes the core's call with the callback and the buffer of `text` that it is given.
  template <typename T, typename Start>
  ScriptedCall start_call(const std::string& name, std::string_view text, Start start,
                          std::function<void(const client::Result<T>&)> on_result = nullptr);

  bool uses_delegations_;
  bool proves_deaths_ = false;
  client::ProcessExitProof own_proof_;
  std::map<std::string, client::OpenReference> files_;
};

}  // namespace rangefs::simulation
