// What a new server instance offers to the clients of its predecessor.

#include "state/protocol_fixture.h"
#include "wire/directory_lease_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class DirectoryHandoverTest : public ProtocolTest {
 protected:
  DirectoryHandoverTest() {
    options.read_clock = [this] { return now; };
    options.directory_cache_lease = 500ms;
    restart_server();
    advance_time(1s);
  }

  void lease_root_directory() {
    const Reply reply = add_client("mount").call_server(PutRootFhArgs{}, CacheDirectoryArgs{});
    ASSERT_TRUE(reply.get_result<std::optional<CacheDirectoryResult>>(Op::kCacheDirectory)
                    .value()
                    .has_contents);
  }
  void hand_over() {
    server->record_leased_directories();
    store->run_pending_tasks();
    restart_server();
  }
  bool does_creation_wait() {
    TestClient& client = add_client("creator");
    const uint32_t xid = client.send_open("new");
    const bool has_waited = !client.has_reply(xid);
    advance_time(600ms);
    EXPECT_EQ(client.get_reply(xid).status, Status::kOk);
    return has_waited;
  }
};

TEST_F(DirectoryHandoverTest, ACreationDoesNotWaitForALeaseThatHasExpired) {
  lease_root_directory();
  advance_time(1s);
  hand_over();
  EXPECT_FALSE(does_creation_wait());
}

TEST_F(DirectoryHandoverTest, ACreationWaitsForALeaseOfAnyPredecessor) {
  lease_root_directory();
  hand_over();
  hand_over();
  EXPECT_TRUE(does_creation_wait());
}

TEST_F(DirectoryHandoverTest, TheListDoesNotOutliveTheInstanceThatReadsIt) {
  hand_over();
  lease_root_directory();
  restart_server();
  EXPECT_TRUE(does_creation_wait());
}

TEST_F(DirectoryHandoverTest, UnknownLeasesStayUnknownAfterAHandover) {
  lease_root_directory();
  restart_server();
  hand_over();
  EXPECT_TRUE(does_creation_wait());
}

class ResumeSessionTest : public ProtocolTest {
 protected:
  static ResumeSessionArgs make_args() {
    const ChannelAttributes channel{.max_request_size = 4096,
                                    .max_response_size = 4096,
                                    .max_operations = 8,
                                    .max_requests = 4};
    return {{.owner = "resuming client"}, {.fore_channel = channel, .back_channel = channel}};
  }

  TestClient& client_ = add_client("client");
};

TEST_F(ResumeSessionTest, TheRestOfTheCompoundRunsOnTheFirstSlotOfTheNewSession) {
  const Reply reply =
      client_.get_reply(client_.send_without_sequence(make_args(), ReclaimCompleteArgs{}));
  ASSERT_EQ(reply.status, Status::kOk);
  const auto result = reply.get_result<ResumeSessionResult>(Op::kResumeSession);
  EXPECT_EQ(result.sequence.session_id, result.create.session_id);
  const uint32_t xid = client_.send_without_sequence(SequenceArgs{result.create.session_id, 2},
                                                     ReclaimCompleteArgs{});
  EXPECT_EQ(client_.get_reply(xid).status, Status::kCompleteAlready);
}

TEST_F(ResumeSessionTest, ADelayedRequestDoesNotReplaceALaterVerifier) {
  ResumeSessionArgs args = make_args();
  args.exchange.verifier[0] = 1;
  const Reply reply = client_.get_reply(client_.send_without_sequence(args));
  const SessionId session_id =
      reply.get_result<ResumeSessionResult>(Op::kResumeSession).create.session_id;
  EXPECT_EQ(client_.get_reply(client_.send_without_sequence(make_args())).status, Status::kNotSame);
  EXPECT_EQ(client_.get_reply(client_.send_without_sequence(SequenceArgs{session_id, 2})).status,
            Status::kOk);
  EXPECT_EQ(client_.get_reply(client_.send_without_sequence(args)).status, Status::kOk);
}

TEST_F(ResumeSessionTest, ADelayedRequestDoesNotAnswerALaterCreateSession) {
  ResumeSessionArgs args = make_args();
  client_.get_reply(client_.send_without_sequence(args));
  const auto exchange = client_.get_reply(client_.send_without_sequence(args.exchange))
                            .get_result<ExchangeIdResult>(Op::kExchangeId);
  client_.get_reply(client_.send_without_sequence(args));
  args.create.client_id = exchange.client_id;
  args.create.sequence_id = exchange.sequence_id;
  EXPECT_EQ(client_.get_reply(client_.send_without_sequence(args.create)).status,
            Status::kSeqMisordered);
}

TEST_F(ResumeSessionTest, AServerThatMayNotReplyExecutesNothing) {
  options.may_reply = [] { return false; };
  restart_server();
  client_.replace_connection();
  client_.send_without_sequence(make_args(), PutRootFhArgs{},
                                CreateArgs{.type = FileKind::kDirectory, .name = "added"});
  EXPECT_FALSE(store->lookup_name(kRootFileId, "added"));
  EXPECT_EQ(server->get_statistics().sessions, 0);
}

TEST_F(ResumeSessionTest, FailsLikeEachOfItsParts) {
  EXPECT_EQ(client_.call_server(make_args()).status, Status::kSequencePos);
  ResumeSessionArgs args = make_args();
  args.create.fore_channel.max_request_size = 1;
  EXPECT_EQ(client_.get_reply(client_.send_without_sequence(args)).status, Status::kTooSmall);
  args.exchange.owner = {};
  EXPECT_EQ(client_.get_reply(client_.send_without_sequence(args)).status, Status::kInval);
}

}  // namespace
}  // namespace rangefs::nfs
