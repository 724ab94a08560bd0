// The transport of a group member: promotion, the notice to waiting clients, and held output.

#include "server/transport_fixture.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

class StandbyTransportTest : public TransportFixture {
 protected:
  /// The handler before the promotion.
  struct Standby final : RecordHandler {
    void handle_record(const std::shared_ptr<Connection>& connection, std::string_view,
                       TimePoint) override {
      connection->close_connection();
    }
    void handle_disconnect(const std::shared_ptr<Connection>&) override {}
    void advance_time(TimePoint) override { ++tick_count; }
    [[nodiscard]] bool may_reply() const override { return false; }
    [[nodiscard]] bool poll_acceptance(TimePoint) override { return accepts_connections; }

    std::atomic<bool> accepts_connections = true;
    std::atomic<size_t> tick_count = 0;
  };

  StandbyTransportTest() {
    options_.list_members = [this] { return MemberList{false, "store", epoch_, {"a", "b"}}; };
    options_.member_name = "b";
    options_.limits.held_output_timeout = kTestTimeout;
  }

  void start_standby() { transport_ = Transport::start_standby(options_, standby_).value(); }
  static void send_call(Stream& stream, uint32_t procedure) {
    XdrWriter writer;
    begin_record(writer, 7, MessageType::kCall);
    writer(CallHeader{.procedure = procedure});
    ASSERT_TRUE(stream.write_all(finish_record(writer), get_deadline()));
  }
  static MemberList read_member_list(Stream& stream) {
    const std::string record = read_record(stream).value();
    MessagePrefix prefix;
    ReplyHeader header;
    MemberList list;
    std::string name;
    EXPECT_TRUE(XdrReader{record}(prefix, header, list, name));
    EXPECT_EQ(name, "b");
    return list;
  }
  /// Returns once the server has read the call, which has no reply yet.
  Stream await_primary() {
    Stream stream = connect_client();
    send_call(stream, kAwaitPrimaryProcedure);
    send_call(stream, kListMembersProcedure);
    EXPECT_FALSE(read_member_list(stream).is_serving);
    return stream;
  }
  /// 30 ticks include a check of each connection's timeouts.
  static void wait_for_ticks(const std::atomic<size_t>& tick_count, size_t count = 3) {
    const size_t end_count = tick_count + count;
    ASSERT_TRUE(wait_until([&] { return tick_count >= end_count; }));
  }
  static void expect_open_and_silent(Stream& stream) {
    std::array<char, 1> byte{};
    EXPECT_EQ(stream.read_some(byte).value_or(1), 0);
  }
  /// Sends `body`, and returns once the handler has queued its reply.
  void send_request(Stream& stream, std::string_view body) {
    const size_t count = handled_count_;
    ASSERT_TRUE(stream.write_all(make_record(body), get_deadline()));
    ASSERT_TRUE(wait_until([&] { return handled_count_ > count; }));
  }

  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint now) override {
    if (!has_lease_) connection->hold_record({});
    TransportFixture::handle_record(connection, record, now);
    ++handled_count_;
  }
  [[nodiscard]] bool may_reply() const override {
    return has_lease_ || single_grant_.exchange(false);
  }

  Standby standby_;
  std::atomic<uint64_t> epoch_ = 1;
  std::atomic<bool> has_lease_ = true;
  mutable std::atomic<bool> single_grant_ = false;  ///< Makes one call of `may_reply` succeed.
  std::atomic<size_t> handled_count_ = 0;
};

TEST_F(StandbyTransportTest, AWaitingConnectionGetsTheNoticeAndThenCarriesRequests) {
  options_.limits.first_request_timeout = 1s;
  start_standby();
  Stream stream = await_primary();
  Stream idle_stream = connect_client();
  ASSERT_TRUE(wait_for_close(idle_stream));
  wait_for_ticks(standby_.tick_count, 30);
  EXPECT_FALSE(std::filesystem::exists(options_.listen_endpoints[1].unix_path));

  has_lease_ = false;
  epoch_ = 2;
  ASSERT_TRUE(transport_->promote(*this));
  wait_for_ticks(tick_count_);
  expect_open_and_silent(stream);
  has_lease_ = true;
  const MemberList list = read_member_list(stream);
  EXPECT_TRUE(list.is_serving);
  EXPECT_EQ(list.version, 2);
  EXPECT_EQ(exchange_record(stream, "request"), "request");
  Stream local_stream = connect_client(1);
  EXPECT_EQ(exchange_record(local_stream, "request"), "request");
}

TEST_F(StandbyTransportTest, APrimaryAnswersTheWaitAtOnce) {
  start_transport();
  Stream stream = connect_client();
  send_call(stream, kAwaitPrimaryProcedure);
  EXPECT_TRUE(read_member_list(stream).is_serving);
}

TEST_F(StandbyTransportTest, AConnectionThatWasNotAcceptedReachesTheNewPrimary) {
  standby_.accepts_connections = false;
  start_standby();
  Stream stream = connect_client();
  send_call(stream, kListMembersProcedure);
  wait_for_ticks(standby_.tick_count);
  expect_open_and_silent(stream);
  ASSERT_TRUE(transport_->promote(*this));
  EXPECT_TRUE(read_member_list(stream).is_serving);
}

TEST_F(StandbyTransportTest, HeldRepliesLeaveInOrderOnlyUnderAValidLease) {
  start_transport();
  Stream stream = connect_client();
  has_lease_ = false;
  send_request(stream, "first");
  send_request(stream, "second");
  // The lease lapses again between the timer's check and the event loop's.
  single_grant_ = true;
  ASSERT_TRUE(wait_until([&] { return !single_grant_; }));
  wait_for_ticks(tick_count_);
  expect_open_and_silent(stream);
  has_lease_ = true;
  EXPECT_EQ(read_record(stream).value(), "first");
  EXPECT_EQ(read_record(stream).value(), "second");
}

TEST_F(StandbyTransportTest, HeldOutputPausesTheInput) {
  start_transport();
  Stream stream = connect_client();
  has_lease_ = false;
  send_request(stream, "large");
  ASSERT_TRUE(stream.write_all(make_record("next"), get_deadline()));
  wait_for_ticks(tick_count_);
  EXPECT_EQ(handled_count_, 1);
  has_lease_ = true;
  EXPECT_EQ(read_record(stream).value().size(), kLargeReplySize);
  EXPECT_EQ(read_record(stream).value(), "next");
}

TEST_F(StandbyTransportTest, HeldOutputIsDiscardedAtItsTimeoutAndAtTheStop) {
  for (const bool is_stopped : {false, true}) {
    options_.limits.held_output_timeout = is_stopped ? Duration{kTestTimeout} : Duration{1ms};
    start_transport();
    Stream stream = connect_client();
    has_lease_ = false;
    send_request(stream, "stale");
    if (is_stopped) transport_->stop();
    EXPECT_EQ(read_record(stream).error().error_number, ECONNRESET);
    transport_.reset();
  }
}

}  // namespace
}  // namespace rangefs
