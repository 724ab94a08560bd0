// Finds out which of the recorded calls that were unanswered when a session ended took effect. It
// precedes all other work in the next session, whose calls replace the server's records.

#include "client/session/errors.h"
#include "client/session/session.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr size_t kArgumentSize = 16;
constexpr size_t kResultSize = 160;
/// A day is left for a difference between the clocks.
constexpr Duration kMaxCallAge = std::chrono::seconds{nfs::kCallRecordLifetimeSeconds} - 24h;

std::shared_ptr<Request> take_next_request(auto& calls) {
  std::shared_ptr<Request> request = std::move(calls.front().request);
  calls.pop_front();
  return request;
}

}  // namespace

class Session::CallResolution : public Request {
 public:
  CallResolution(Session& session, std::function<void()> on_done)
      : session_(session), on_done_(std::move(on_done)) {
    priority = Priority::kRecovery;
    is_idempotent = true;
  }

  bool encode(CallBuilder& builder) override {
    encoded_count_ = session_.encode_call_queries(
        builder, session_.get_operation_budget(kArgumentSize, kResultSize));
    return true;
  }

  void handle_reply(Reply& reply) override {
    if (session_.decode_call_queries(reply, encoded_count_)) {
      return session_.resolve_calls(std::move(on_done_));
    }
    if (is_transient(reply.get_status())) return session_.retry_later(shared_from_this());
    handle_failure(convert_status(reply.get_status()));
  }

  /// A repeat could take effect twice, so the calls fail.
  void handle_failure(const Error& error) override {
    while (!session_.unresolved_calls_.empty()) {
      take_next_request(session_.unresolved_calls_)->handle_failure(error);
    }
    on_done_();
  }

 private:
  Session& session_;
  std::function<void()> on_done_;
  size_t encoded_count_ = 0;
};

size_t Session::encode_call_queries(CallBuilder& builder, size_t max_count) const {
  const size_t count = std::min(unresolved_calls_.size(), max_count);
  for (size_t index = 0; index < count; ++index) {
    const UnresolvedCall& call = unresolved_calls_[index];
    builder.add_operations(nfs::FindCallArgs{call.slot_index, call.serial});
  }
  return count;
}

bool Session::decode_call_queries(Reply& reply, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    nfs::FindCallResult result;
    if (!reply.take_result(result)) return false;
    // The server finds only the records of the identity that asks.
    const bool has_other_identity = unresolved_calls_.front().identity != session_identity_;
    std::shared_ptr<Request> request = take_next_request(unresolved_calls_);
    if (result.is_found) {
      request->handle_recorded_result(result);
    } else if (has_other_identity || context_.now - request->send_time > kMaxCallAge) {
      request->handle_failure(make_errno_error(EIO, "the call's result is no longer known"));
    } else {
      request->handle_missing_record();
      queue_.push_front(std::move(request));
    }
  }
  return true;
}

void Session::resolve_calls(std::function<void()> on_done) {
  if (!has_extensions()) abandon_resolution();
  if (unresolved_calls_.empty()) return on_done();
  submit(std::make_shared<CallResolution>(*this, std::move(on_done)));
}

void Session::abandon_resolution() {
  for (UnresolvedCall& call : std::exchange(unresolved_calls_, {})) {
    call.request->may_have_executed = true;
    queue_.push_front(std::move(call.request));
  }
}

}  // namespace rangefs::client
