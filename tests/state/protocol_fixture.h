#pragma once

// Drives NfsServer with encoded RPC records, a virtual clock and an in-memory disk.

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "state/nfs_server.h"
#include "storage/support/memory_disk.h"
#include "wire/compound_builder.h"
#include "wire/witness_types.h"

namespace rangefs::nfs {

void PrintTo(Status status, std::ostream* output);

/// A COMPOUND reply.
struct Reply {
  std::string record;
  Status status = Status::kOk;
  uint32_t status_flags = 0;
  std::map<Op, size_t> result_offsets;  ///< Of the last result of each operation.

  template <typename Result>
  [[nodiscard]] Result get_result(Op op) const {
    XdrReader reader{std::string_view{record}.substr(result_offsets.at(op))};
    auto result = reader.read_value<Result>();
    EXPECT_TRUE(reader.is_valid());
    return result;
  }
};

struct ReceivedCallback {
  uint32_t xid = 0;
  CallbackSequenceArgs sequence;
  CallbackOp op = CallbackOp::kIllegal;
  std::optional<WitnessedEntry> entry;  ///< Of a CB_WITNESS, which is or precedes `op`.
};

struct OpenFile {
  std::string filehandle;
  Stateid stateid;
  std::optional<Stateid> delegation;
};

class ProtocolTest;

/// One client with one session. Requests return an xid, so that a test can leave them parked.
class TestClient {
 public:
  TestClient(ProtocolTest& test, std::string owner, uint32_t uid = 1000);

  /// EXCHANGE_ID and CREATE_SESSION on a new connection.
  void establish_session(uint32_t slot_count = 16);
  /// The same on the current connection.
  void create_session(uint32_t slot_count = 16);
  void replace_connection();
  [[nodiscard]] std::shared_ptr<Connection> get_connection() const;
  void complete_reclaims();
  /// Its connection then has no room for a large reply.
  void fill_reply_buffer();
  /// The next `Connection::run_task` stores its task in `task` instead of running it.
  void capture_next_task(std::function<void()>& task);
  void set_next_xid(uint32_t xid) { last_xid_ = xid - 1; }

  template <typename... Args>
  uint32_t send_without_sequence(const Args&... args) {
    begin_call();
    builder_.add_operations(args...);
    return finish_call();
  }
  template <typename... Args>
  uint32_t send_request(const Args&... args) {
    const uint32_t slot_id = find_free_slot();
    slots_[slot_id].xid = last_xid_ + 1;
    return send_without_sequence(
        SequenceArgs{session_id, ++slots_[slot_id].sequence_id, slot_id, highest_slot_id}, args...);
  }
  /// Lets the store finish, then returns the reply. A missing reply fails the test.
  Reply get_reply(uint32_t xid);
  bool has_reply(uint32_t xid);
  /// Whether the RPC layer has refused the call.
  bool is_denied(uint32_t xid);
  template <typename... Args>
  Reply call_server(const Args&... args) {
    return get_reply(send_request(args...));
  }
  /// Sends the last request again.
  uint32_t retransmit_request();

  uint32_t send_open(std::string_view name, uint32_t flags = kShareBoth, uint32_t deny = 0);
  uint32_t send_truncating_open(std::string_view name);
  OpenFile get_opened_file(uint32_t xid);
  OpenFile open_file(std::string_view name, uint32_t flags = kShareBoth, uint32_t deny = 0);
  uint32_t send_reclaim(const OpenFile& file);
  uint32_t send_lock(const OpenFile& file, uint64_t record_index, LockType type = LockType::kWrite,
                     bool is_reclaim = false);
  Status lock_record(const OpenFile& file, uint64_t record_index, LockType type = LockType::kWrite,
                     bool is_reclaim = false);
  /// Locks the record again to learn the lock stateid, then unlocks it.
  void unlock_record(const OpenFile& file, uint64_t record_index, LockType type = LockType::kWrite);
  Status return_delegation(const OpenFile& file);
  template <typename... Results>
  void answer_callback(const ReceivedCallback& callback, Status status, const Results&... results) {
    XdrWriter writer;
    begin_record(writer, callback.xid, MessageType::kReply);
    const bool has_leading_entry = callback.entry && callback.op != CallbackOp::kWitness;
    writer(ReplyHeader{},
           CompoundReplyHeader{.status = status, .result_count = has_leading_entry ? 3U : 2U},
           CallbackResultHeader{CallbackOp::kSequence}, CallbackSequenceResult{});
    if (has_leading_entry) writer(CallbackResultHeader{CallbackOp::kWitness}, true);
    writer(CallbackResultHeader{callback.op, status}, results...);
    deliver_record(finish_record(writer));
  }
  /// Fails the callback's CB_SEQUENCE.
  void refuse_callback(const ReceivedCallback& callback, Status status) {
    XdrWriter writer;
    begin_record(writer, callback.xid, MessageType::kReply);
    writer(ReplyHeader{}, CompoundReplyHeader{.status = status, .result_count = 1},
           CallbackResultHeader{CallbackOp::kSequence, status});
    deliver_record(finish_record(writer));
  }
  /// The callbacks received since the last call.
  std::vector<ReceivedCallback> take_callbacks();
  /// Answers each CB_RECALL_SLOT and then sends a SEQUENCE, as Linux does.
  void answer_probes();

  ClientId client_id = 0;
  uint32_t highest_slot_id = 0;  ///< What `send_request` reports.
  uint32_t minor_version = 1;
  SessionId session_id{};
  Verifier verifier{};
  uint32_t uid;
  std::string peer_address;
  std::string peer_identity;
  ClientAccess access;           ///< Of its next connection.
  uint32_t peer_process_id = 0;  ///< Likewise.
  bool is_library = false;       ///< Declares in EXCHANGE_ID that it writes through.
  bool answers_probes = false;   ///< At each tick. The default for a Linux client's owner.

 private:
  struct RecordingConnection;
  struct SlotUse {
    uint32_t sequence_id = 0;
    uint32_t xid = 0;
  };

  void begin_call();
  uint32_t finish_call();
  void deliver_record(std::string_view record);
  uint32_t find_free_slot();

  ProtocolTest& test_;
  std::string owner_;
  std::shared_ptr<RecordingConnection> connection_;
  CompoundBuilder builder_;
  uint32_t last_xid_ = 0;
  std::vector<SlotUse> slots_;
};

class ProtocolTest : public testing::Test {
 public:
  static constexpr uint64_t kRecordSize = 4096;
  static constexpr std::chrono::seconds kLease{10};

  ProtocolTest();

  /// Cuts the power, and starts a new server with `options`.
  void restart_server();
  /// Returns a client that has sent RECLAIM_COMPLETE.
  TestClient& add_client(const std::string& owner, uint32_t uid = 1000, bool is_library = false);
  /// Ticks for `duration`. The clients in `renewing` send a SEQUENCE every second.
  void advance_time(Duration duration, std::initializer_list<TestClient*> renewing = {});

  NfsServerOptions options{.lease = kLease, .delegates_to_all_clients = true};
  TimePoint now;
  /// While true, the store makes nothing durable.
  bool is_disk_stalled = false;
  /// Set before `restart_server`. Replies are then awaited, and each client may have its own
  /// thread.
  bool has_store_threads = false;
  std::unique_ptr<LogStore> store;
  std::unique_ptr<NfsServer> server;

 private:
  std::shared_ptr<MemoryDisk> disk_ = std::make_shared<MemoryDisk>();
  std::mt19937_64 random_{1};
  std::deque<TestClient> clients_;
};

}  // namespace rangefs::nfs
