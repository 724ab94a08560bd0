#pragma once

#include "client/core/namespace_requests.h"
#include "client/driver/driver.h"

namespace rangefs::client {

/// A call on a path, repeated on the next replica group each time that it meets a referral.
template <typename T>
class RoutedCall : public std::enable_shared_from_this<RoutedCall<T>> {
 public:
  /// Starts the call on the core of `location.base`, with the part of the timeout that is left.
  using Attempt = std::function<void(CoreState&, const Location&, Timeout, Callback<T>)>;

  struct Parameters {
    Location location;
    Caller caller;
    RequestId id{};
    Timeout timeout = kWaitForever;
    Attempt attempt;
    Callback<T> callback;
  };

  RoutedCall(Driver& driver, TimePoint now, Parameters parameters)
      : driver_(driver), start_time_(now), parameters_(std::move(parameters)) {}

  /// Requires the driver's mutex. The callback runs under it.
  static void start(Driver& driver, TimePoint now, Parameters parameters) {
    std::make_shared<RoutedCall>(driver, now, std::move(parameters))->start_attempt(now);
  }

 private:
  static constexpr int kMaxReferralCount = 16;

  [[nodiscard]] Timeout get_remaining_timeout(TimePoint now) const {
    const Timeout timeout = parameters_.timeout;
    if (timeout == kWaitForever || timeout <= kNoWait) return timeout;
    return std::max(timeout - (now - start_time_), Timeout{1});
  }

  /// Of the latest attempt.
  [[nodiscard]] const Location& get_location() const {
    return referred_location_ ? *referred_location_ : parameters_.location;
  }

  void start_attempt(TimePoint now) {
    reassignment_count_ = driver_.referrals.get_reassignment_count();
    referred_location_ = driver_.referrals.find_referred_location(parameters_.location);
    driver_.get_core(get_location().base.group_index).execute(now, [&](CoreState& core) {
      const bool was_blocked =
          std::exchange(core.shared->is_caller_blocked,
                        is_caller_blocked_.value_or(core.shared->is_caller_blocked));
      is_caller_blocked_ = core.shared->is_caller_blocked;
      parameters_.attempt(core, get_location(), get_remaining_timeout(now),
                          [self = this->shared_from_this(), &core](Result<T> result) {
                            self->handle_result(core, std::move(result));
                          });
      core.shared->is_caller_blocked = was_blocked;
    });
  }

  void handle_result(CoreState& core, Result<T> result) {
    // The path may no longer lead to the group that has failed the call.
    if (!result && reassignment_count_ != driver_.referrals.get_reassignment_count() &&
        (is_referral(result.error()) || get_errno(result.error()) == ENOENT)) {
      return start_attempt(BootClock::now());
    }
    if (result || !is_referral(result.error()) || ++referral_count_ > kMaxReferralCount) {
      return parameters_.callback(std::move(result));
    }
    find_referral(core, parameters_.id, get_remaining_timeout(BootClock::now()), get_location(),
                  parameters_.caller,
                  [self = this->shared_from_this()](const Result<Referral>& referral) {
                    self->follow_referral(referral);
                  });
  }

  void follow_referral(const Result<Referral>& referral) {
    // A group names no location for a volume that has been reassigned from it.
    if (!referral && is_referral(referral.error()) &&
        driver_.referrals.remove_referrals(parameters_.location)) {
      return start_attempt(BootClock::now());
    }
    const Result<void> added = referral.and_then([&](const Referral& value) {
      return driver_.referrals.add_referral(get_location(), value, parameters_.caller);
    });
    if (!added) return parameters_.callback(tl::make_unexpected(added.error()));
    start_attempt(BootClock::now());
  }

  Driver& driver_;
  TimePoint start_time_;
  Parameters parameters_;
  std::optional<Location> referred_location_;
  std::optional<bool> is_caller_blocked_;  // At the first attempt.
  uint64_t reassignment_count_ = 0;        // At the latest attempt.
  int referral_count_ = 0;
};

}  // namespace rangefs::client
