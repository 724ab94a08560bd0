#include <absl/cleanup/cleanup.h>

#include "server/transport_fixture.h"

namespace rangefs {
namespace {

class WorkSharingTest : public TransportFixture {
 protected:
  void connect_subscribers(size_t count) {
    while (subscribers_.size() < count) {
      ASSERT_EQ(exchange_record(subscribers_.emplace_back(connect_client()), "subscribe"),
                "subscribe");
      subscriber_connections_.push_back(get_subscriber());
    }
  }
  void send_to_subscribers(std::string_view body) {
    for (const auto& connection : subscriber_connections_)
      connection->send_record(make_record(body));
  }

  std::vector<Stream> subscribers_;
  std::vector<std::shared_ptr<Connection>> subscriber_connections_;
};

TEST_F(WorkSharingTest, ABusyLoopServesTheConnectionsOfAStalledOne) {
  start_transport();
  Stream blocker = connect_client();
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  absl::Cleanup unblock = [this] { unblocked_.release(); };
  ASSERT_TRUE(wait_until([&] { return record_count_ == 1; }));
  ASSERT_TRUE(blocker.write_all(make_record("after"), get_deadline()));

  // One of the two loops is blocked, and each of these clients is in a different set.
  std::atomic<int> finished_count = 0;
  std::vector<std::jthread> clients(2);
  for (std::jthread& thread : clients) {
    thread = std::jthread([&] {
      Stream client = connect_client();
      for (int count = 1; finished_count < 2 && !HasFailure(); ++count) {
        EXPECT_EQ(exchange_record(client, "request"), "request");
        if (count == 100) ++finished_count;
      }
    });
  }
  clients.clear();

  std::move(unblock).Invoke();
  EXPECT_EQ(read_record(blocker).value(), "block");
  EXPECT_EQ(read_record(blocker).value(), "after");
}

TEST_F(WorkSharingTest, AnIdleLoopServesTheConnectionsOfAStalledOne) {
  options_.thread_count = 4;
  start_transport();
  // The first and the last are in one set, and the other loops get no input.
  std::vector<Stream> clients;
  while (clients.size() < 5) {
    ASSERT_EQ(exchange_record(clients.emplace_back(connect_client()), "first"), "first");
  }
  ASSERT_TRUE(clients.front().write_all(make_record("block"), get_deadline()));
  const absl::Cleanup unblock = [this] { unblocked_.release(); };
  ASSERT_TRUE(wait_until([&] { return record_count_ == 6; }));
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(exchange_record(clients.back(), "request"), "request");
  }
}

TEST_F(WorkSharingTest, TheLoopOfAnActiveMountWritesForALoopWithABacklog) {
  options_.thread_count = 1;
  start_transport();
  connect_subscribers(40);
  Stream blocker = connect_client();
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  const absl::Cleanup unblock = [this] { unblocked_.release(); };
  ASSERT_TRUE(wait_until([&] { return record_count_ == 41; }));

  Stream mount = connect_client(/*endpoint_index=*/1);
  ASSERT_EQ(exchange_record(mount, "request"), "request");
  const std::jthread mount_thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) ASSERT_EQ(exchange_record(mount, "request"), "request");
  });
  send_to_subscribers("durable");
  for (size_t index = 0; index < 20; ++index) {
    ASSERT_EQ(read_record(subscribers_[index]).value_or("timed out"), "durable");
  }
}

TEST_F(WorkSharingTest, WritesAWholeBacklogWithoutFurtherInput) {
  start_transport();
  connect_subscribers(200);
  for (int round = 0; round < 20; ++round) {
    send_to_subscribers("durable");
    for (Stream& client : subscribers_)
      ASSERT_EQ(read_record(client).value_or("timed out"), "durable");
  }
}

TEST_F(WorkSharingTest, OverdueWritesPrecedeFurtherInput) {
  options_.thread_count = 1;
  start_transport();
  connect_subscribers(7);  // More than one batch of writes, and too few for another loop to help.
  Stream blocker = connect_client();
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  const absl::Cleanup unblock = [this] { unblocked_.release(); };
  ASSERT_TRUE(wait_until([&] { return record_count_ == 8; }));
  send_to_subscribers("durable");
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  std::this_thread::sleep_for(std::chrono::milliseconds{10});

  unblocked_.release();
  ASSERT_TRUE(wait_until([&] { return record_count_ == 9; }));
  for (Stream& client : subscribers_) {
    ASSERT_EQ(read_record(client).value_or("timed out"), "durable");
  }
}

TEST_F(WorkSharingTest, WritesAReplyBeforeItReadsTheNextReadyConnection) {
  options_.thread_count = 1;
  start_transport();
  connect_subscribers(2);
  Stream blocker = connect_client();
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  const absl::Cleanup unblock = [this] { unblocked_.release(3); };
  ASSERT_TRUE(wait_until([&] { return record_count_ == 3; }));
  for (Stream& client : subscribers_) {
    ASSERT_TRUE(client.write_all(make_record("block"), get_deadline()));
  }

  unblocked_.release(2);  // The request that is read last stays blocked.
  EXPECT_TRUE(wait_until([&] {
    std::array<char, 1> byte{};
    return std::ranges::any_of(subscribers_,
                               [&](Stream& client) { return client.read_some(byte) == 1U; });
  }));
}

TEST_F(WorkSharingTest, AnswersAHalfClosedConnectionWhoseWriteTokenIsQueued) {
  options_.thread_count = 1;
  start_transport();
  Stream client = connect_client();
  ASSERT_EQ(exchange_record(client, "subscribe"), "subscribe");
  Stream blocker = connect_client();
  ASSERT_TRUE(blocker.write_all(make_record("block"), get_deadline()));
  absl::Cleanup unblock = [this] { unblocked_.release(); };
  ASSERT_TRUE(wait_until([&] { return record_count_ == 2; }));

  // The loop takes a backlog of events at once, and reads the end of the stream before it takes the
  // job.
  Stream publisher = connect_client();
  ASSERT_TRUE(publisher.write_all(make_record("publish"), get_deadline()));
  std::vector<Stream> backlog;
  while (backlog.size() < 20) {
    ASSERT_TRUE(
        backlog.emplace_back(connect_client()).write_all(make_record("request"), get_deadline()));
  }
  ASSERT_TRUE(wait_until([&] { return get_statistics().connections == 23; }));
  Stream last_client = connect_client();  // Once it is counted, the others are being watched.
  ASSERT_TRUE(wait_until([&] { return get_statistics().connections == 24; }));
  ASSERT_EQ(shutdown(client.get_descriptor(), SHUT_WR), 0);

  std::move(unblock).Invoke();
  EXPECT_EQ(read_record(client).value_or("closed"), "publish");
  EXPECT_TRUE(wait_for_close(client));
}

TEST_F(WorkSharingTest, AnswersARequestThatArrivesTogetherWithTheEndOfTheStream) {
  start_transport();
  for (int count = 0; count < 200; ++count) {
    Stream client = connect_client(count % 2);
    ASSERT_TRUE(client.write_all(make_record("last"), get_deadline()));
    ASSERT_EQ(shutdown(client.get_descriptor(), SHUT_WR), 0);
    ASSERT_EQ(read_record(client).value_or("closed"), "last");
    ASSERT_TRUE(wait_for_close(client));
  }
}

TEST_F(WorkSharingTest, LosesNoWakeUpForRecordsOfAnotherThread) {
  options_.thread_count = 4;
  start_transport();
  Stream client = connect_client();
  ASSERT_EQ(exchange_record(client, "subscribe"), "subscribe");
  for (int count = 0; count < 5000; ++count) {
    get_subscriber()->send_record(make_record("durable"));
    ASSERT_EQ(read_record(client).value_or("timed out"), "durable");
  }
}

TEST_F(WorkSharingTest, RunsTheTasksOfAnotherThreadOnALoopEvenAfterADisconnect) {
  options_.thread_count = 4;
  start_transport();
  Stream client = connect_client();
  ASSERT_EQ(exchange_record(client, "subscribe"), "subscribe");
  std::atomic<int> task_count = 0;
  const auto count_task = [&, caller = std::this_thread::get_id()] {
    EXPECT_NE(std::this_thread::get_id(), caller);
    get_subscriber()->send_record(make_record("task"));
    ++task_count;
  };
  for (int batch_size = 1; batch_size <= 100; ++batch_size) {
    for (int count = 0; count < batch_size; ++count) get_subscriber()->run_task(count_task);
    for (int count = 0; count < batch_size; ++count) {
      ASSERT_EQ(read_record(client).value_or("timed out"), "task");
    }
  }
  // A task releases its request's slot, which the client needs on its next connection.
  client.shut_down();
  ASSERT_TRUE(wait_until([&] { return get_statistics().connections == 0; }));
  get_subscriber()->run_task(count_task);
  EXPECT_TRUE(wait_until([&] { return task_count == 5051; }));
}

TEST_F(WorkSharingTest, KeepsEachStreamInOrderWhileClientsConnectAndDisconnect) {
  options_.thread_count = 4;
  start_transport();
  const auto make_body = [](size_t client_index, size_t index) {
    return std::string(1 + (client_index * 977 + index * 131) % 3000, 'a' + index % 26);
  };
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 10; ++round) {
        std::vector<Stream> clients;
        while (clients.size() < 30) clients.push_back(connect_client());
        for (size_t index = 0; index < 20; ++index) {
          for (size_t client = 0; client < clients.size(); ++client) {
            ASSERT_TRUE(
                clients[client].write_all(make_record(make_body(client, index)), get_deadline()));
            // The last replies are unread at the disconnect.
            if (index < 3) continue;
            ASSERT_TRUE(read_record(clients[client]).value() == make_body(client, index - 3));
          }
        }
      }
    });
  }
  threads.clear();
  EXPECT_TRUE(wait_until([&] { return get_statistics().connections == 0; }));
}

}  // namespace
}  // namespace rangefs
