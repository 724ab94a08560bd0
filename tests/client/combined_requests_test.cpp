// Requests that share a compound each get their own results, or are sent again.

#include "client/session/combined_requests.h"

#include <gmock/gmock.h>

#include "client/core/client_core.h"
#include "client/model/file_state.h"

namespace rangefs::client {
namespace {

using nfs::Status;

/// Has two operations, and reads the results of the first `read_count`.
class TwoOperationRequest final : public Request {
 public:
  bool encode(CallBuilder& builder) override {
    builder.add_operations(nfs::PutRootFhArgs{}, nfs::PutRootFhArgs{});
    return true;
  }
  void handle_reply(Reply& reply) override {
    outcome = reply.skip_results(read_count) ? "succeeded" : "failed";
  }
  void handle_failure(const Error& /*error*/) override {
    outcome = may_have_executed ? "repeated" : "not executed";
  }

  size_t read_count = 2;
  std::string outcome;
};

class CombinedRequestsTest : public testing::Test, public CoreEffects {
 protected:
  CombinedRequestsTest() {
    CallBuilder builder;
    for (auto& request : requests_) {
      combined_.encode_request(request = std::make_shared<TwoOperationRequest>(), builder);
    }
  }

  void send_record(std::span<const std::byte> /*record*/) override {}
  void drop_connection() override {}
  void report_event(const Event& /*event*/) override {}

  /// Returns the requests' outcomes. An abort fails those that were submitted again.
  std::vector<std::string> deliver_results(const std::vector<Status>& statuses) {
    std::string results;
    for (const Status status : statuses) {
      results += encode_xdr(nfs::ResultHeader{nfs::Op::kPutRootFh, status});
    }
    Reply reply{XdrReader{results}};
    core_.execute({}, [&](CoreState& core) { combined_.handle_reply(core.session, reply); });
    core_.abort({.code = ErrorCode::kShutDown});
    return {requests_[0]->outcome, requests_[1]->outcome, requests_[2]->outcome};
  }

  ClientCore core_{{}, *this};
  CombinedRequests combined_;
  std::array<std::shared_ptr<TwoOperationRequest>, 3> requests_;
};

TEST_F(CombinedRequestsTest, RequestsBehindAFailureAreSubmittedAgain) {
  EXPECT_THAT(deliver_results({Status::kOk, Status::kOk, Status::kStale}),
              testing::ElementsAre("succeeded", "failed", "not executed"));
}

TEST_F(CombinedRequestsTest, RequestsBehindAnUnreadResultAreRepeated) {
  requests_[1]->read_count = 1;
  EXPECT_THAT(deliver_results(std::vector(6, Status::kOk)),
              testing::ElementsAre("succeeded", "succeeded", "repeated"));
}

TEST_F(CombinedRequestsTest, RequestsBehindATruncatedResultAreRepeated) {
  EXPECT_THAT(deliver_results({Status::kOk}),
              testing::ElementsAre("failed", "repeated", "repeated"));
}

}  // namespace
}  // namespace rangefs::client
