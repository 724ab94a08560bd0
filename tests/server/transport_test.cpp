#include <latch>

#include "server/transport_fixture.h"

namespace rangefs {
namespace {

using TransportTest = TransportFixture;

std::string repeat_record(std::string_view body, size_t count) {
  std::string records;
  while (count-- > 0) records += make_record(body);
  return records;
}

TEST_F(TransportTest, AnswersOnTcpAndUnixSocketsAndTicks) {
  start_transport();
  for (const size_t endpoint_index : {0, 1}) {
    Stream client = connect_client(endpoint_index);
    EXPECT_EQ(exchange_record(client, "request"), "request");
  }
  EXPECT_TRUE(wait_until([&] { return tick_count_ >= 3 && get_statistics().connections == 0; }));
}

TEST_F(TransportTest, ReassemblesFragmentsSentByteByByte) {
  start_transport();
  Stream client = connect_client();
  for (const char byte : make_record("ab", false) + make_record("", false) + make_record("cd")) {
    ASSERT_TRUE(client.write_all({&byte, 1}, get_deadline()));
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  EXPECT_EQ(read_record(client).value(), "abcd");
}

TEST_F(TransportTest, AcceptsTheLargestRecordAndClosesOnALargerOne) {
  start_transport();
  Stream client = connect_client();
  const std::string body(kMaxRecordSize, 'r');
  EXPECT_TRUE(exchange_record(client, body) == body);
  ASSERT_TRUE(client.write_all(encode_xdr((1U << 31) | (kMaxRecordSize + 1)), get_deadline()));
  EXPECT_TRUE(wait_for_close(client));
  EXPECT_EQ(get_statistics().dropped_connections, 1);
}

TEST_F(TransportTest, DiscardsATruncatedRecord) {
  start_transport();
  {
    Stream client = connect_client();
    const std::string record = make_record(std::string(100'000, 't'));
    ASSERT_TRUE(client.write_all(record.substr(0, record.size() - 1), get_deadline()));
    ASSERT_TRUE(wait_until([&] { return get_statistics().buffered_bytes >= 99'999; }));
  }
  EXPECT_TRUE(wait_until([&] { return get_statistics().connections == 0; }));
  EXPECT_EQ(record_count_, 0);
}

TEST_F(TransportTest, SendsNothingAfterCloseConnection) {
  start_transport();
  Stream client = connect_client();
  EXPECT_THAT(exchange_record(client, "close"), testing::StartsWith("error"));
}

TEST_F(TransportTest, PausesANonReadingClientAndServesOthers) {
  constexpr size_t kRequestCount = 200;
  options_.thread_count = 1;
  start_transport();
  Stream non_reader = connect_client();
  ASSERT_TRUE(non_reader.write_all(repeat_record("large", kRequestCount), get_deadline()));
  ASSERT_TRUE(wait_until([&] { return get_statistics().buffered_bytes > 0; }));

  Stream bystander = connect_client();
  for (int index = 0; index < 1000; ++index) ASSERT_EQ(exchange_record(bystander, "b"), "b");
  EXPECT_LT(record_count_ - 1000, kRequestCount / 2);
  EXPECT_LT(get_statistics().buffered_bytes, 2 * kLargeReplySize);

  for (size_t index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(read_record(non_reader).value().size(), kLargeReplySize);
  }
  EXPECT_EQ(exchange_record(non_reader, "after"), "after");
}

TEST_F(TransportTest, KeepsRecordsWholeAndOrderedUnderConcurrentSenders) {
  constexpr size_t kSenderCount = 6;
  constexpr size_t kRecordCount = 300;
  const auto make_body = [](size_t sender, size_t index) {
    return fmt::format("publish{}{}", sender, std::string(index * 131, 'a' + index % 26));
  };
  options_.thread_count = 4;
  start_transport();
  Stream subscriber = connect_client();
  ASSERT_EQ(exchange_record(subscriber, "subscribe"), "subscribe");
  std::vector<std::jthread> senders;
  for (size_t sender = 0; sender < kSenderCount; ++sender) {
    // Even senders write from an event loop, odd ones from a foreign thread.
    senders.emplace_back([&, sender] {
      Stream publisher = connect_client();
      for (size_t index = 0; index < kRecordCount; ++index) {
        const std::string body = make_body(sender, index);
        if (sender % 2 == 0) {
          ASSERT_TRUE(exchange_record(publisher, body) == body);
        } else {
          get_subscriber()->send_record(make_record(body));
        }
      }
    });
  }
  std::array<size_t, kSenderCount> next_indexes{};
  for (size_t count = 0; count < kSenderCount * kRecordCount; ++count) {
    const std::string body = read_record(subscriber).value();
    const size_t sender = body.at(7) - '0';
    ASSERT_TRUE(body == make_body(sender, next_indexes.at(sender)++));
  }
}

TEST_F(TransportTest, ClosesAConnectionWhoseUnreadCallbacksExceedTheLimit) {
  start_transport();
  Stream subscriber = connect_client();
  ASSERT_EQ(exchange_record(subscriber, "subscribe"), "subscribe");
  const std::string record = make_record(std::string(kLargeReplySize, 'c'));
  for (int index = 0; index < 160; ++index) get_subscriber()->send_record(record);
  EXPECT_TRUE(wait_until([&] { return get_statistics().connections == 0; }));
  EXPECT_TRUE(wait_for_close(subscriber));
}

TEST_F(TransportTest, BoundsTheMemoryOfIncompleteRecordsAndShedsStalledConnections) {
  options_.limits.max_buffered_bytes = 8 << 20;
  options_.limits.stall_timeout = std::chrono::milliseconds{100};
  start_transport();
  Stream bystander = connect_client();
  ASSERT_EQ(exchange_record(bystander, "before"), "before");
  const std::string fragment = make_record(std::string(1 << 20, 'f'), false);
  std::vector<Stream> clients;
  for (int index = 0; index < 40; ++index) {
    // The write fails if the server has already closed the connection.
    static_cast<void>(clients.emplace_back(connect_client()).write_all(fragment, get_deadline()));
    EXPECT_LE(get_statistics().buffered_bytes, 9 << 20);
  }
  EXPECT_TRUE(wait_until([&] { return get_statistics().dropped_connections >= 36; }));
  EXPECT_TRUE(wait_until([&] { return get_statistics().buffered_bytes <= 4 << 20; }));
  EXPECT_EQ(exchange_record(bystander, "after"), "after");
}

TEST_F(TransportTest, LargeRequestsWaitForMemoryWhileSmallOnesPass) {
  options_.limits.max_buffered_bytes = 8 << 20;
  options_.limits.stall_timeout = std::chrono::hours{1};
  start_transport();
  const std::string record = make_record(std::string(1 << 20, 'w'));
  const std::string_view last_byte = std::string_view{record}.substr(record.size() - 1);
  std::latch may_finish{1};
  std::vector<std::jthread> writers;
  writers.reserve(16);
  for (int index = 0; index < 16; ++index) {
    writers.emplace_back([&] {
      Stream client = connect_client();
      EXPECT_EQ(exchange_record(client, "admitted"), "admitted");
      EXPECT_TRUE(client.write_all({record.data(), record.size() - 1}, get_deadline()));
      may_finish.wait();
      EXPECT_TRUE(client.write_all(last_byte, get_deadline()));
      EXPECT_EQ(read_record(client).value_or("").size(), 1 << 20);
    });
  }
  // More reports than the arrivals alone can cause.
  EXPECT_TRUE(wait_until([&] { return delayed_request_count_ > 2 * writers.size(); }));
  Stream bystander = connect_client();
  EXPECT_EQ(exchange_record(bystander, "renewal"), "renewal");
  may_finish.count_down();
  writers.clear();
  EXPECT_EQ(get_statistics().dropped_connections, 0);
}

TEST_F(TransportTest, ARequestWhoseBytesKeepArrivingIsNotStalled) {
  options_.limits.max_buffered_bytes = 1536 << 10;
  start_transport();
  Stream client = connect_client();
  ASSERT_EQ(exchange_record(client, "admitted"), "admitted");
  const std::string record = make_record(std::string(1 << 20, 'w'));
  std::string_view rest = record;
  // Over half of the limit, and then the rest in twice the stall timeout.
  for (size_t size = 800 << 10; !rest.empty(); size = 6 << 10) {
    ASSERT_TRUE(client.write_all(rest.substr(0, size), get_deadline()));
    rest.remove_prefix(std::min(size, rest.size()));
    std::this_thread::sleep_for(options_.limits.stall_timeout / 20);
  }
  EXPECT_EQ(read_record(client).value_or("").size(), 1 << 20);
  EXPECT_GT(delayed_request_count_, 0);
}

TEST_F(TransportTest, RefusesConnectionsPastTheLimitUntilOneCloses) {
  options_.limits.max_connections = 1;
  start_transport();
  Stream first = connect_client();
  ASSERT_EQ(exchange_record(first, "first"), "first");
  Stream second = connect_client();
  EXPECT_TRUE(wait_for_close(second));
  EXPECT_EQ(get_statistics().refused_connections, 1);
  first.shut_down();
  ASSERT_TRUE(wait_until([&] { return get_statistics().connections == 0; }));
  Stream third = connect_client();
  EXPECT_EQ(exchange_record(third, "third"), "third");
}

TEST_F(TransportTest, TheReserveIsOnlyForClientsThatTheServerKnows) {
  options_.limits.max_connections = 1;
  options_.limits.reserved_connection_count = 2;
  start_transport();
  Stream first = connect_client();
  ASSERT_EQ(exchange_record(first, "subscribe"), "subscribe");
  const auto first_connection = get_subscriber();
  Stream second = connect_client();
  ASSERT_EQ(exchange_record(second, "subscribe"), "subscribe");
  EXPECT_FALSE(get_subscriber()->admit_new_client(/*absent_count=*/0));
  EXPECT_TRUE(wait_for_close(second));
  ASSERT_TRUE(wait_until([&] { return get_statistics().connections == 1; }));
  EXPECT_TRUE(first_connection->admit_new_client(/*absent_count=*/2));
  EXPECT_FALSE(first_connection->admit_new_client(/*absent_count=*/3));
}

TEST_F(TransportTest, ChargesAReplyAtOnce) {
  options_.limits.max_buffered_bytes = 32 << 20;
  options_.limits.stall_timeout = std::chrono::hours{1};
  start_transport();
  Stream non_reader = connect_client(1);
  ASSERT_EQ(exchange_record(non_reader, "subscribe"), "subscribe");
  const std::string reply = make_record(std::string(kLargeReplySize, 'x'));
  size_t reply_count = 0;
  for (; reply_count < 30 && get_subscriber()->may_queue_large_reply(); ++reply_count) {
    get_subscriber()->send_record(reply);
  }
  EXPECT_LT(reply_count, 20);
}

TEST_F(TransportTest, ClosesAConnectionThatNeverSendsARequest) {
  options_.limits.first_request_timeout = std::chrono::milliseconds{50};
  start_transport();
  Stream client = connect_client();
  EXPECT_TRUE(wait_for_close(client));
}

TEST_F(TransportTest, AcceptsABurstOfConnections) {
  const size_t client_count = std::min<size_t>(3000, raise_descriptor_limit() / 3);
  start_transport();
  std::vector<Stream> clients;
  while (clients.size() < client_count) {
    ASSERT_TRUE(clients.emplace_back(connect_client()).write_all(make_record("r"), get_deadline()));
  }
  for (Stream& client : clients) ASSERT_EQ(read_record(client).value(), "r");
  EXPECT_EQ(get_statistics().connections, client_count);
}

TEST_F(TransportTest, StopClosesClientsAndFreesTheAddresses) {
  start_transport();
  Stream client = connect_client();
  ASSERT_EQ(exchange_record(client, "subscribe"), "subscribe");
  options_.listen_endpoints = transport_->get_endpoints();
  EXPECT_EQ(Transport::start(options_, *this).error().error_number, EADDRINUSE);
  transport_->stop();
  get_subscriber()->send_record(make_record("late"));
  EXPECT_FALSE(read_record(client));

  start_transport();
  Stream next_client = connect_client(1);
  EXPECT_EQ(exchange_record(next_client, "again"), "again");
}

TEST_F(TransportTest, AdmitsRemotePeersOnlyFromAllowedNetworksAndWithinTheHostLimit) {
  const auto make_peer = [](const char* host) { return resolve_endpoint({.host = host})->front(); };
  TransportContext default_context(options_, *this);
  EXPECT_TRUE(default_context.admit_peer(make_peer("127.0.0.1")));
  EXPECT_FALSE(default_context.admit_peer(make_peer("192.0.2.1")));

  options_.access->replace_policy({.allowed_networks = {IpNetwork::parse("192.0.2.0/24").value()}});
  options_.limits.max_connections_per_host = 1;
  TransportContext context(options_, *this);
  EXPECT_FALSE(context.admit_peer(make_peer("198.51.100.1")));
  EXPECT_TRUE(context.admit_peer(make_peer("192.0.2.1")));
  EXPECT_FALSE(context.admit_peer(make_peer("192.0.2.1")));
  EXPECT_TRUE(context.admit_peer(make_peer("192.0.2.2")));
  context.release_peer(make_peer("192.0.2.1"));
  EXPECT_TRUE(context.admit_peer(make_peer("192.0.2.1")));
}

}  // namespace
}  // namespace rangefs
