#include <sys/epoll.h>

#include "server/socket_connection.h"
#include "server/transport_fixture.h"

namespace rangefs {
namespace {

using testing::ElementsAre;

/// Uses Unix sockets, whose writes make the peer readable before they return.
class WritePriorityTest : public TransportFixture {
 protected:
  explicit WritePriorityTest(Duration bulk_idle_timeout = Duration::max()) {
    options_.bulk_idle_timeout = bulk_idle_timeout;
    options_.thread_count = 1;
    options_.shares_work = false;
  }

  // Not in the constructor: the transport's threads call virtual methods of this object.
  void SetUp() override {
    start_transport();
    // These two take the reserved loop, so that the later clients share the other one.
    for (int index = 0; index < 2; ++index) add_client(1);
  }

  /// Returns the index of a new client that has had `reply_count` immediate replies.
  size_t add_client(int reply_count, std::string_view request = "request") {
    Stream& client = clients_.emplace_back(connect_client(1));
    while (reply_count-- > 0) EXPECT_EQ(exchange_record(client, request), request);
    return clients_.size() - 1;
  }

  /// Lets the loop read all requests in one iteration, in order. Returns the indexes of
  /// `receivers` in the order in which they got output.
  std::vector<size_t> get_write_order(
      const std::vector<std::pair<size_t, std::string_view>>& requests,
      const std::vector<size_t>& receivers) {
    const size_t blocker = add_client(1);
    const size_t record_count = record_count_;
    send_request(blocker, "block");
    EXPECT_TRUE(wait_until([&] { return record_count_ > record_count; }));
    const UniqueFd epoll(epoll_create1(EPOLL_CLOEXEC));
    for (const size_t index : receivers) {
      epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = index}};
      epoll_ctl(epoll.get(), EPOLL_CTL_ADD, clients_[index].get_descriptor(), &event);
    }
    for (const auto& [index, request] : requests) send_request(index, request);
    unblocked_.release();

    std::vector<size_t> order;
    EXPECT_TRUE(wait_until([&] {
      for (epoll_event event{}; epoll_wait(epoll.get(), &event, 1, 0) == 1;) {
        order.push_back(size_t{event.data.u64});
      }
      return order.size() == receivers.size();
    }));
    return order;
  }

  void send_request(size_t index, std::string_view request) {
    EXPECT_TRUE(clients_[index].write_all(make_record(request), get_deadline()));
  }

  std::vector<Stream> clients_;
};

TEST_F(WritePriorityTest, WritesCallbacksThenOrdinaryRepliesThenBulkReplies) {
  const size_t bulk = add_client(SocketConnection::kBulkReplyCount);
  const size_t interactive = add_client(1);
  const size_t subscriber = add_client(1, "subscribe");
  const size_t publisher = add_client(1);
  EXPECT_THAT(get_write_order({{bulk, "request"}, {interactive, "request"}, {publisher, "publish"}},
                              {bulk, interactive, subscriber}),
              ElementsAre(subscriber, interactive, bulk));
}

TEST_F(WritePriorityTest, OnlyThePrioritizedReplyOfABulkClientOvertakesOtherBulkReplies) {
  const size_t first = add_client(SocketConnection::kBulkReplyCount);
  const size_t second = add_client(SocketConnection::kBulkReplyCount);
  EXPECT_THAT(get_write_order({{first, "request"}, {second, "prioritize"}}, {first, second}),
              ElementsAre(second, first));
  for (const size_t index : {first, second}) ASSERT_TRUE(read_record(clients_[index]));
  EXPECT_THAT(get_write_order({{first, "request"}, {second, "request"}}, {first, second}),
              ElementsAre(first, second));
}

TEST_F(WritePriorityTest, ARecalledClientIsABulkClientAtOnce) {
  const size_t recalled = add_client(1, "subscribe");
  const size_t interactive = add_client(1);
  get_subscriber()->expect_bulk_requests();
  EXPECT_THAT(
      get_write_order({{recalled, "request"}, {interactive, "request"}}, {recalled, interactive}),
      ElementsAre(interactive, recalled));
}

TEST_F(WritePriorityTest, WritesEveryPacedReplyWithoutFurtherInput) {
  std::vector<std::pair<size_t, std::string_view>> requests;
  std::vector<size_t> receivers;
  for (int count = 0; count < 20; ++count) {
    receivers.push_back(add_client(SocketConnection::kBulkReplyCount));
    requests.emplace_back(receivers.back(), "request");
  }
  add_client(1, "subscribe");
  requests.emplace_back(add_client(1), "publish");
  EXPECT_EQ(get_write_order(requests, receivers), receivers);
}

TEST_F(WritePriorityTest, ACallbackTakesAQueuedBulkReplyWithIt) {
  const size_t subscriber = add_client(SocketConnection::kBulkReplyCount, "subscribe");
  const size_t interactive = add_client(1);
  const size_t publisher = add_client(1);
  EXPECT_THAT(
      get_write_order({{interactive, "request"}, {subscriber, "request"}, {publisher, "publish"}},
                      {interactive, subscriber}),
      ElementsAre(subscriber, interactive));
  EXPECT_EQ(read_record(clients_[subscriber]).value(), "request");
  EXPECT_EQ(read_record(clients_[subscriber]).value(), "publish");
}

class IdleClientPriorityTest : public WritePriorityTest {
 protected:
  static constexpr std::chrono::milliseconds kIdleTimeout{1};
  IdleClientPriorityTest() : WritePriorityTest(kIdleTimeout) {}
};

TEST_F(IdleClientPriorityTest, APauseEndsTheBulkPriority) {
  const size_t idle = add_client(SocketConnection::kBulkReplyCount);
  const size_t interactive = add_client(1);
  std::this_thread::sleep_for(2 * kIdleTimeout);
  EXPECT_THAT(get_write_order({{idle, "request"}, {interactive, "request"}}, {idle, interactive}),
              ElementsAre(idle, interactive));
}

}  // namespace
}  // namespace rangefs
