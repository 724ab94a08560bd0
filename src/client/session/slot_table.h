#pragma once

#include <deque>
#include <queue>

#include "client/session/request.h"
#include "client/session/timer_queue.h"

namespace rangefs::client {

struct Slot {
  uint32_t sequence_id = 1;  ///< Of the call in flight, or of the next one.
  uint32_t xid = 0;
  bool is_retransmitted = false;
  bool has_groups = false;         ///< The call has a SET_GROUPS.
  bool has_call_age = false;       ///< The call has a SET_CALL_AGE.
  bool has_deadline = false;       ///< The call has a SET_DEADLINE.
  bool has_change_window = false;  ///< Its deadline is that of kChangeWindow.
  int64_t server_deadline_ns = 0;  ///< Its argument.
  uint64_t call_serial = 0;        ///< Of the TAG_CALL in the call, or 0.
  std::shared_ptr<Request> request;
  CallBuilder call;
  TimerQueue::Key resend_timer;
  std::vector<std::function<void()>> deferred_actions;
};

/// The slots of one session (RFC 8881 section 2.10.6.1). The lowest free one is used first, which
/// keeps the table and the server's reply cache small. Not thread-safe.
class SlotTable {
 public:
  /// The index of the slot for the next call. Grows the table if all are busy.
  [[nodiscard]] uint32_t find_free_index();
  /// Gives that slot to `request`.
  void occupy_slot(std::shared_ptr<Request> request);
  /// Returns the request of the busy slot `index`.
  std::shared_ptr<Request> release_slot(uint32_t index);

  /// Null unless the slot exists and has a call in flight.
  [[nodiscard]] Slot* find_busy_slot(uint32_t index) {
    return index < slots_.size() && slots_[index].request ? &slots_[index] : nullptr;
  }
  /// References stay valid while the table grows.
  Slot& operator[](uint32_t index) { return slots_[index]; }
  [[nodiscard]] size_t size() const { return slots_.size(); }
  [[nodiscard]] auto begin() { return slots_.begin(); }
  [[nodiscard]] auto end() { return slots_.end(); }
  [[nodiscard]] auto begin() const { return slots_.begin(); }
  [[nodiscard]] auto end() const { return slots_.end(); }

  [[nodiscard]] size_t get_busy_count() const { return slots_.size() - free_indexes_.size(); }
  /// The busy slots whose request has Priority::kStorage.
  [[nodiscard]] uint32_t get_storage_count() const { return storage_count_; }
  [[nodiscard]] uint32_t get_highest_busy_index() const { return highest_busy_index_; }

 private:
  std::deque<Slot> slots_;
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> free_indexes_;
  uint32_t highest_busy_index_ = 0;
  uint32_t storage_count_ = 0;
};

}  // namespace rangefs::client
