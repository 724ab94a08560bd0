#include "client/session/combined_requests.h"

namespace rangefs::client {
namespace {

/// Bounds the time for which one compound occupies an event loop of the server.
constexpr size_t kMaxBatchSize = 16;
constexpr int kMaxIntervalCount = 8;

}  // namespace

void CombinedRequests::encode_request(std::shared_ptr<Request> request, CallBuilder& builder) {
  const uint32_t previous_count = builder.get_operation_count();
  if (!request->encode(builder)) return;
  members_.push_back({std::move(request), builder.get_operation_count() - previous_count});
}

void CombinedRequests::handle_reply(Session& session, Reply& reply) {
  while (!members_.empty() && reply.get_status() == nfs::Status::kOk) {
    const Member member = std::move(members_.front());
    members_.erase(members_.begin());
    const uint32_t end_count = reply.get_result_count() + member.operation_count;
    member.request->handle_reply(reply);
    // Results have no length, so those behind an unread one cannot be found.
    if (reply.get_status() == nfs::Status::kOk && reply.get_result_count() != end_count) {
      return resubmit_requests(session);
    }
  }
  // RFC 8881 section 16.2.3: the server executes nothing after a failed operation.
  resubmit_requests(session, reply.get_status() == nfs::Status::kBadXdr);
}

void CombinedRequests::resubmit_requests(Session& session, bool may_have_executed) {
  for (auto& [request, operation_count] : std::exchange(members_, {})) {
    request->may_have_executed = request->may_have_executed || may_have_executed;
    session.submit(std::move(request));
  }
}

class RequestBatcher::Batch final : public Request {
 public:
  Batch(RequestBatcher& batcher, const Request& first, TimePoint time)
      : due_time(time), batcher_(batcher) {
    credentials = first.credentials;
    priority = first.priority;
    is_idempotent = true;  // The results may not fit the server's reply cache.
  }

  bool encode(CallBuilder& builder) override {
    sent_requests_.resubmit_requests(batcher_.session_);
    for (auto& request : take_requests())
      sent_requests_.encode_request(std::move(request), builder);
    return !sent_requests_.is_empty();
  }
  void handle_reply(Reply& reply) override {
    sent_requests_.handle_reply(batcher_.session_, reply);
  }
  void handle_failure(const Error& error) override {
    sent_requests_.resubmit_requests(batcher_.session_);
    for (const auto& request : take_requests()) request->handle_failure(error);
  }

  const TimePoint due_time;
  std::vector<std::shared_ptr<Request>> requests;

 private:
  /// Closes the batch to further requests.
  std::vector<std::shared_ptr<Request>> take_requests() {
    auto& batches = batcher_.latest_batches_;
    const auto entry = batches.find(credentials->body);
    if (entry != batches.end() && entry->second.get() == this) batches.erase(entry);
    return std::exchange(requests, {});
  }

  RequestBatcher& batcher_;
  CombinedRequests sent_requests_;
};

void RequestBatcher::submit(std::shared_ptr<Request> request) {
  std::shared_ptr<Batch>& batch = latest_batches_[request->credentials->body];
  if (!batch || batch->requests.size() == kMaxBatchSize) {
    const TimePoint now = context_.now;
    const TimePoint time =
        std::min((batch ? batch->due_time : now) + interval_, now + kMaxIntervalCount * interval_);
    batch = std::make_shared<Batch>(*this, *request, time);
    time <= now ? session_.submit(batch) : session_.submit_at(batch, time);
  }
  batch->requests.push_back(std::move(request));
}

}  // namespace rangefs::client
