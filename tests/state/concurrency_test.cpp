// One server under several client threads, a ticking thread and a store with threads.

#include <thread>

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kClientCount = 4;
constexpr size_t kFileCount = 3;
constexpr size_t kUpdateCount = 300;  ///< For each client.

std::string get_file_name(size_t file_index) { return "ledger" + std::to_string(file_index); }

/// Repeats `send_request` while the reply asks for that, and returns the last xid.
uint32_t send_until_admitted(TestClient& client, auto send_request) {
  while (true) {
    const uint32_t xid = send_request();
    const Status status = client.get_reply(xid).status;
    if (status == Status::kDelay || status == Status::kDenied) continue;
    EXPECT_EQ(status, Status::kOk);
    return xid;
  }
}

/// Appends one byte at the size that it has read, so that overlapping calls lose a byte.
void append_byte(TestClient& client, const OpenFile& file) {
  const PutFhArgs put_file{file.filehandle};
  const Reply reply =
      client.call_server(put_file, ReadArgs{.stateid = file.stateid, .count = 4096});
  ASSERT_EQ(reply.status, Status::kOk);
  const WriteArgs write{.stateid = file.stateid,
                        .offset = reply.get_result<ReadResult>(Op::kRead).data.size(),
                        .stability = Stability::kFileSync,
                        .data = "x"};
  EXPECT_EQ(client.call_server(put_file, write).status, Status::kOk);
}

class ConcurrencyTest : public ProtocolTest {
 protected:
  ConcurrencyTest() {
    options.lease = 24h;
    options.park_timeout = 50ms;
    options.min_delegation_holdoff = options.max_delegation_holdoff = {};
    has_store_threads = true;
    restart_server();
  }

  /// Each update holds the delegation or a server lock, and then gives it up in one of three ways.
  void run_updates(TestClient& client, uint32_t seed) {
    std::mt19937 random{seed};
    for (size_t update_index = 0; update_index < kUpdateCount; ++update_index) {
      const std::string name = get_file_name(update_index % kFileCount);
      const OpenFile file = client.get_opened_file(
          send_until_admitted(client, [&] { return client.send_open(name); }));
      if (!file.delegation) {
        send_until_admitted(client,
                            [&] { return client.send_lock(file, 0, LockType::kBlockingWrite); });
      }
      append_byte(client, file);
      for (const ReceivedCallback& callback : client.take_callbacks()) {
        client.answer_callback(callback, random() % 2 == 0 ? Status::kOk : Status::kDelay);
      }
      const uint32_t choice = random() % 16;
      if (choice > 1) {
        release_file(client, file);
        continue;
      }
      if (choice == 0) {
        EXPECT_TRUE(server->revoke_client(client.client_id));
      } else {
        ++client.verifier[0];
      }
      client.establish_session();
      client.complete_reclaims();
    }
  }

  static void release_file(TestClient& client, const OpenFile& file) {
    if (file.delegation) {
      EXPECT_EQ(client.return_delegation(file), Status::kOk);
    }
    EXPECT_EQ(
        client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid}).status,
        Status::kOk);
  }

  /// Each of these operations recalls the delegation or asks its holder for the size.
  static void run_name_changes(const std::stop_token& stop_token, TestClient& client) {
    const auto execute_in_root = [&](const auto&... args) {
      send_until_admitted(client, [&] { return client.send_request(PutRootFhArgs{}, args...); });
    };
    for (size_t index = 0; !stop_token.stop_requested(); ++index) {
      const std::string name = get_file_name(index % kFileCount);
      execute_in_root(LookupArgs{name}, SaveFhArgs{}, PutRootFhArgs{}, LinkArgs{"first"});
      execute_in_root(SaveFhArgs{}, RenameArgs{"first", "second"});
      execute_in_root(RemoveArgs{"second"});
      execute_in_root(LookupArgs{name}, GetAttrArgs{{Attr::kSize}});
    }
  }

  void run_ticks(const std::stop_token& stop_token) {
    for (TimePoint time = now; !stop_token.stop_requested(); time += NfsServer::kTickInterval) {
      server->advance_time(time);
      EXPECT_LE(server->list_clients().size(), 2 * kClientCount + 1);
      for (const DelegationReport& delegation : server->list_delegations(false)) {
        server->recall_file(delegation.file_id, {}, time);
      }
      for (const FileActivity& activity : server->list_file_activity()) {
        EXPECT_LE(server->describe_file(activity.file_id).locks.size(), 1);
      }
      std::this_thread::sleep_for(1ms);
    }
  }
};

TEST_F(ConcurrencyTest, LosesNoUpdateUnderRecallsRevocationsAndRenames) {
  TestClient& renamer = add_client("renamer");
  for (size_t index = 0; index < kFileCount; ++index) {
    release_file(renamer, renamer.open_file(get_file_name(index)));
  }
  std::vector<TestClient*> clients(kClientCount);
  for (size_t index = 0; index < kClientCount; ++index) {
    clients[index] = &add_client(std::to_string(index));
  }
  {
    const std::jthread ticker{[this](const std::stop_token& token) { run_ticks(token); }};
    const std::jthread renamer_thread{run_name_changes, std::ref(renamer)};
    std::array<std::jthread, kClientCount> client_threads;
    for (size_t index = 0; index < kClientCount; ++index) {
      client_threads[index] = std::jthread{[&, index] { run_updates(*clients[index], index); }};
    }
  }

  for (size_t index = 0; index < kFileCount; ++index) {
    const FileId file_id = store->lookup_name(kRootFileId, get_file_name(index)).value();
    EXPECT_EQ(store->get_metadata(file_id)->size, kClientCount * kUpdateCount / kFileCount);
  }
  store->stop();
  const ServerStatistics statistics = server->get_statistics();
  EXPECT_GT(statistics.revocations, 0);
  EXPECT_EQ(statistics.open_states, 0);
  EXPECT_EQ(statistics.locks, 0);
  EXPECT_EQ(statistics.delegations, 0);
  EXPECT_EQ(statistics.active_recalls, 0);
  EXPECT_EQ(statistics.waiting_requests, 0);
}

}  // namespace
}  // namespace rangefs::nfs
