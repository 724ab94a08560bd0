// Keeps the requests of a call that has timed out or been cancelled from taking effect later.

#include "client/session/session.h"

namespace rangefs::client {

class Session::CallCancellation : public Request {
 public:
  CallCancellation(Session& session, uint32_t slot_index)
      : session_(session), slot_index_(slot_index), xid_(session.slots_[slot_index].xid) {
    priority = Priority::kUrgent;
    is_idempotent = true;
  }

  bool encode(CallBuilder& builder) override {
    const Slot* const slot = session_.slots_.find_busy_slot(slot_index_);
    if (slot == nullptr || slot->xid != xid_) return false;
    builder.add_operations(nfs::CancelCallArgs{slot_index_, slot->sequence_id});
    return true;
  }
  /// It may have overtaken the call, for example when both were retransmitted.
  void handle_reply(Reply& /*reply*/) override {
    constexpr Duration kRepeatInterval = std::chrono::milliseconds{50};
    CoreContext& context = session_.context_;
    context.timers.add_timer(context.now + kRepeatInterval,
                             [self = share(this)] { self->session_.submit(self); });
  }
  void handle_failure(const Error& /*error*/) override {}

 private:
  Session& session_;
  uint32_t slot_index_;
  uint32_t xid_;
};

bool Session::cancel_calls(absl::FunctionRef<bool(const Request&)> is_selected) {
  if (!has_extensions()) return false;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].request && is_selected(*slots_[index].request)) {
      submit(std::make_shared<CallCancellation>(*this, index));
    }
  }
  return true;
}

TimePoint Session::start_effect_window(const Request& request) {
  Cancellation* const cancellation = request.cancellation;
  if (cancellation == nullptr || !request.is_recorded) return TimePoint::max();
  cancellation->effect_deadline =
      has_extensions() ? context_.now + cancellation->effect_window : TimePoint::max();
  return cancellation->effect_deadline;
}

void Session::end_effect_window(const Request& request, bool was_late) {
  Cancellation* const cancellation = request.cancellation;
  if (cancellation == nullptr) return;
  cancellation->effect_deadline = {};
  if (was_late) {
    cancellation->effect_window =
        std::max(cancellation->effect_window, 2 * (context_.now - request.send_time));
  }
}

}  // namespace rangefs::client
