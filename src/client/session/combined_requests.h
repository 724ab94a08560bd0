#pragma once

// Several requests in one compound.

#include <map>

#include "client/session/session.h"

namespace rangefs::client {

/// Requests whose operations are appended to another request's compound. One that does not get its
/// results there is submitted by itself. A member's `encode` must append nothing if it returns
/// false. Not thread-safe.
class CombinedRequests {
 public:
  void encode_request(std::shared_ptr<Request> request, CallBuilder& builder);
  /// `reply` has failed, or is positioned at the results of the first member.
  void handle_reply(Session& session, Reply& reply);
  /// Call if the compound's results will not be read.
  void resubmit_requests(Session& session, bool may_have_executed = true);
  [[nodiscard]] bool is_empty() const { return members_.empty(); }

 private:
  struct Member {
    std::shared_ptr<Request> request;
    uint32_t operation_count = 0;
  };

  std::vector<Member> members_;
};

/// Sends the requests that have equal credentials in few compounds. None of them may wait for
/// another client. Not thread-safe.
class RequestBatcher {
 public:
  /// A batch is sent `interval` after its first request, or after the previous batch, but within
  /// eight intervals.
  RequestBatcher(CoreContext& context, Session& session, Duration interval)
      : context_(context), session_(session), interval_(interval) {}

  /// Precondition: `request` has credentials, and the server is rangefs.
  void submit(std::shared_ptr<Request> request);

 private:
  class Batch;

  CoreContext& context_;
  Session& session_;
  Duration interval_;
  std::map<std::string, std::shared_ptr<Batch>> latest_batches_;  // Unsent, by credentials.
};

}  // namespace rangefs::client
