#pragma once

#include <utility>

#include "base/time.h"
#include "wire/state_types.h"

namespace rangefs::client {

/// The state of one file's write delegation. Only client/authority changes it.
class FileDelegation {
 public:
  /// True from the grant until the return is answered.
  [[nodiscard]] bool is_held() const { return state_ != State::kNone; }
  /// Granted, but lock calls are in flight; the server's locks are still exact.
  [[nodiscard]] bool is_pending() const { return state_ == State::kPending; }
  /// Only this client knows the file's locks, so a restart reclaims the delegation.
  [[nodiscard]] bool is_active() const { return state_ == State::kActive; }
  /// This client arbitrates.
  [[nodiscard]] bool is_usable() const { return is_active() && !is_recalled_; }
  [[nodiscard]] bool is_recalled() const { return is_recalled_; }
  /// A request or commit on behalf of the delegation or of the file's ranges is pending.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] bool is_wanted() const { return is_wanted_; }
  [[nodiscard]] bool is_request_due(TimePoint now) const {
    return is_wanted_ && !is_held() && now >= next_request_time_;
  }
  [[nodiscard]] const nfs::Stateid& get_stateid() const { return stateid_; }

  void mark_wanted() { is_wanted_ = true; }
  void defer_request(TimePoint time) { next_request_time_ = time; }
  void set_busy(bool is_busy) { is_busy_ = is_busy; }

  void accept_grant(const nfs::Stateid& stateid) {
    state_ = State::kPending;
    stateid_ = stateid;
  }
  void mark_active() { state_ = State::kActive; }
  /// Returns false if there is no delegation, or if it is recalled already.
  bool mark_recalled() { return is_held() && !std::exchange(is_recalled_, true); }
  /// From now on DELEGRETURN may have been executed.
  void begin_return() { state_ = State::kReturning; }
  void end_delegation() {
    state_ = State::kNone;
    is_recalled_ = false;
  }

 private:
  enum class State : uint8_t { kNone, kPending, kActive, kReturning };

  State state_ = State::kNone;
  bool is_recalled_ = false;
  bool is_busy_ = false;
  bool is_wanted_ = false;
  nfs::Stateid stateid_;
  TimePoint next_request_time_;
};

}  // namespace rangefs::client
