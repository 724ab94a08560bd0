#pragma once

#include <memory>
#include <utility>

#include "base/time.h"
#include "locks/lock_types.h"
#include "wire/handoff_types.h"

namespace rangefs::client {

struct Handoff {
  nfs::HandOverArgs args;
  std::vector<OwnerId> owners;  ///< Of `args.transfer`.
};

/// The state of one file's write delegation. Only client/delegation changes it.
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
  [[nodiscard]] bool is_requested() const { return is_requested_; }
  [[nodiscard]] bool is_request_due(TimePoint now) const {
    return is_requested_ && !is_held() && now >= next_request_time_;
  }
  [[nodiscard]] const nfs::Stateid& get_stateid() const { return stateid_; }
  /// Whether the client answers for `stateid`, so that a bare DELEGRETURN would lose locks.
  [[nodiscard]] bool has_stateid(const nfs::Stateid& stateid) const {
    return (is_held() || unconfirmed_handoff_) && stateid_ == stateid;
  }
  /// See delegation/handoff.h. May be null.
  [[nodiscard]] const Handoff* get_unconfirmed_handoff() const {
    return unconfirmed_handoff_.get();
  }

  void mark_wanted() { is_requested_ = true; }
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
    unconfirmed_handoff_.reset();
    end_upgrade();
  }

  void await_confirmation(Handoff handoff) {
    unconfirmed_handoff_ = std::make_unique<Handoff>(std::move(handoff));
  }
  void mark_confirmed() { unconfirmed_handoff_.reset(); }

  void begin_upgrade() { is_upgrading_ = true; }
  /// During an upgrade an unknown stateid may be its result, with this client's locks under it.
  /// Returns true if the recall of `stateid` must wait for `end_upgrade`, which returns it.
  bool defer_recall(const nfs::Stateid& stateid) {
    if (is_upgrading_) deferred_recall_ = stateid;
    return is_upgrading_;
  }
  std::optional<nfs::Stateid> end_upgrade() {
    is_upgrading_ = false;
    return std::exchange(deferred_recall_, std::nullopt);
  }

 private:
  enum class State : uint8_t { kNone, kPending, kActive, kReturning };

  State state_ = State::kNone;
  bool is_recalled_ = false;
  bool is_busy_ = false;
  bool is_requested_ = false;
  bool is_upgrading_ = false;
  nfs::Stateid stateid_;
  std::optional<nfs::Stateid> deferred_recall_;
  std::unique_ptr<Handoff> unconfirmed_handoff_;
  TimePoint next_request_time_;
};

}  // namespace rangefs::client
