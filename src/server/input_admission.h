#pragma once

#include <functional>
#include <list>
#include <mutex>

namespace rangefs {

/// Limits how many connections receive a large request at a time while buffer memory is short. The
/// others are admitted in order of arrival. Thread-safe.
class InputAdmission {
 public:
  /// One connection's state. It must be released before it is destroyed.
  class Ticket {
    friend InputAdmission;

    bool is_admitted_ = false;
    std::function<void()> on_admission_;  ///< Set while it waits.
    std::list<Ticket*>::iterator position_;
  };

  explicit InputAdmission(size_t max_admitted_count) : free_count_(max_admitted_count) {}

  /// Returns whether `ticket` is admitted. Otherwise it waits, and `on_admission` runs once it is
  /// admitted. That must not call this object.
  bool try_admit(Ticket& ticket, std::function<void()> on_admission);
  /// Ends the admission or the wait of `ticket`.
  void release_ticket(Ticket& ticket);

 private:
  std::mutex mutex_;
  size_t free_count_;
  std::list<Ticket*> waiting_tickets_;
};

}  // namespace rangefs
