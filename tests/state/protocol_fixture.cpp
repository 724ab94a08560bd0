#include "state/protocol_fixture.h"

#include <condition_variable>

#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

/// Skips a successful result. Operations with other results must come last in a test's request.
void skip_result(XdrReader& reader, Op op, Reply& reply) {
  if (op == Op::kSequence) reply.status_flags = reader.read_value<SequenceResult>().status_flags;
  if (op == Op::kOpen) reader.read_value<OpenResult>();
  if (op == Op::kWrite) reader.read_value<WriteResult>();
  if (op == Op::kResumeSession) reader.read_value<ResumeSessionResult>();
  if (op == Op::kLock || op == Op::kLockU || op == Op::kClose) reader.read_value<Stateid>();
}

Reply decode_reply(std::string record) {
  Reply reply{.record = std::move(record)};
  XdrReader reader{reply.record};
  reader.read_value<MessagePrefix>();
  EXPECT_TRUE(reader.read_value<ReplyHeader>().is_success());
  const auto header = reader.read_value<CompoundReplyHeader>();
  reply.status = header.status;
  for (uint32_t index = 0; index < header.result_count; ++index) {
    const auto result = reader.read_value<ResultHeader>();
    reply.result_offsets[result.op] = reply.record.size() - reader.get_remaining().size();
    if (result.status == Status::kOk) skip_result(reader, result.op, reply);
  }
  EXPECT_TRUE(reader.is_valid());
  return reply;
}

LockArgs make_lock_args(const OpenFile& file, uint64_t record_index, LockType type,
                        bool is_reclaim) {
  return {type,
          is_reclaim,
          record_index * ProtocolTest::kRecordSize,
          ProtocolTest::kRecordSize,
          {.is_new_owner = true, .stateid = {0, file.stateid.other}, .owner = {.name = "process"}}};
}

}  // namespace

void PrintTo(Status status, std::ostream* output) { *output << format_status(status); }

struct TestClient::RecordingConnection : Connection {
  void send_record(std::string_view record) override {
    record.remove_prefix(kRecordMarkerSize);
    XdrReader reader{record};
    const auto prefix = reader.read_value<MessagePrefix>();
    const std::scoped_lock lock{mutex};
    if (prefix.type == MessageType::kReply) {
      replies[prefix.xid] = record;
      reply_added.notify_all();
      return;
    }
    ReceivedCallback& callback = callbacks.emplace_back(ReceivedCallback{.xid = prefix.xid});
    reader.read_value<CallHeader>();
    reader.read_value<CallbackHeader>();
    EXPECT_EQ(reader.read_value<CallbackOp>(), CallbackOp::kSequence);
    EXPECT_TRUE(reader(callback.sequence, callback.op));
    if (callback.op != CallbackOp::kWitness) return;
    callback.entry = reader.read_value<CallbackWitnessArgs>().entry;
    if (!reader.get_remaining().empty()) callback.op = reader.read_value<CallbackOp>();
  }
  void close_connection() override {}
  void run_task(std::function<void()>&& task) override {
    if (captured_task == nullptr) return task();
    *std::exchange(captured_task, nullptr) = std::move(task);
  }
  [[nodiscard]] bool may_queue_large_reply() const override { return !is_reply_buffer_full; }

  bool wait_for_reply(uint32_t xid, Duration timeout = {}) {
    std::unique_lock lock{mutex};
    const auto has_reply = [&] { return replies.contains(xid); };
    return timeout == Duration{} ? has_reply() : reply_added.wait_for(lock, timeout, has_reply);
  }

  std::mutex mutex;
  std::condition_variable reply_added;
  std::map<uint32_t, std::string> replies;
  std::vector<ReceivedCallback> callbacks;
  bool is_reply_buffer_full = false;
  std::function<void()>* captured_task = nullptr;
};

TestClient::TestClient(ProtocolTest& test, std::string owner, uint32_t uid)
    : uid(uid),
      answers_probes(owner.starts_with("Linux NFS")),
      test_(test),
      owner_(std::move(owner)) {
  replace_connection();
}

void TestClient::fill_reply_buffer() { connection_->is_reply_buffer_full = true; }

void TestClient::capture_next_task(std::function<void()>& task) {
  connection_->captured_task = &task;
}

void TestClient::replace_connection() {
  if (connection_) test_.server->handle_disconnect(connection_);
  connection_ = std::make_shared<RecordingConnection>();
  connection_->peer_identity = peer_identity;
  connection_->peer_address = peer_address;
  connection_->access = access;
  connection_->peer_process_id = peer_process_id;
  for (SlotUse& slot : slots_) slot.xid = 0;
}

std::shared_ptr<Connection> TestClient::get_connection() const { return connection_; }

bool TestClient::is_denied(uint32_t xid) {
  if (!has_reply(xid)) return false;
  XdrReader reader{connection_->replies.at(xid)};
  reader.read_value<MessagePrefix>();
  return reader.read_value<ReplyHeader>().status == ReplyStatus::kDenied;
}

void TestClient::establish_session(uint32_t slot_count) {
  replace_connection();
  create_session(slot_count);
}

void TestClient::create_session(uint32_t slot_count) {
  const Reply exchange_reply = get_reply(send_without_sequence(ExchangeIdArgs{
      .verifier = verifier,
      .owner = owner_,
      .implementation = ImplementationId{.name = is_library ? kImplementationName : "test"}}));
  ASSERT_EQ(exchange_reply.status, Status::kOk);
  const auto exchange = exchange_reply.get_result<ExchangeIdResult>(Op::kExchangeId);
  client_id = exchange.client_id;
  const ChannelAttributes fore_channel{0, kMaxRecordSize, kMaxRecordSize, 8192, 64, slot_count};
  const Reply reply = get_reply(send_without_sequence(CreateSessionArgs{client_id,
                                                                        exchange.sequence_id,
                                                                        kSessionBindBackchannel,
                                                                        fore_channel,
                                                                        {0, 4096, 4096, 0, 2, 2}}));
  ASSERT_EQ(reply.status, Status::kOk);
  session_id = reply.get_result<CreateSessionResult>(Op::kCreateSession).session_id;
  slots_.assign(slot_count, {});
}

void TestClient::complete_reclaims() {
  EXPECT_EQ(call_server(ReclaimCompleteArgs{}).status, Status::kOk);
}

void TestClient::begin_call() {
  builder_.begin_call(++last_xid_, {AuthFlavor::kSys, encode_xdr(AuthSys{.uid = uid, .gid = uid})},
                      minor_version);
}

uint32_t TestClient::finish_call() {
  deliver_record(builder_.finish_call());
  return last_xid_;
}

uint32_t TestClient::retransmit_request() {
  {
    const std::scoped_lock lock{connection_->mutex};
    connection_->replies.erase(last_xid_);
  }
  return finish_call();
}

void TestClient::deliver_record(std::string_view record) {
  test_.server->handle_record(connection_, std::string{record.substr(kRecordMarkerSize)},
                              test_.now);
}

uint32_t TestClient::find_free_slot() {
  uint32_t slot_id = 0;
  while (slots_.at(slot_id).xid != 0 && !connection_->wait_for_reply(slots_[slot_id].xid)) {
    ++slot_id;
  }
  return slot_id;
}

bool TestClient::has_reply(uint32_t xid) {
  if (test_.has_store_threads) return connection_->wait_for_reply(xid, std::chrono::seconds{120});
  if (!test_.is_disk_stalled) test_.store->run_pending_tasks();
  return connection_->wait_for_reply(xid);
}

Reply TestClient::get_reply(uint32_t xid) {
  if (!has_reply(xid)) {
    throw std::runtime_error{"no reply to xid " + std::to_string(xid) + " of " + owner_};
  }
  const std::scoped_lock lock{connection_->mutex};
  return decode_reply(connection_->replies.at(xid));
}

uint32_t TestClient::send_open(std::string_view name, uint32_t flags, uint32_t deny) {
  const Attributes attributes{.mask = {Attr::kMode}, .mode = 0666};
  const std::string values = encode_attribute_values(attributes);
  return send_request(PutRootFhArgs{},
                      OpenArgs{.share_access = flags,
                               .share_deny = deny,
                               .owner = {.name = "opener"},
                               .create = CreateHow{.attributes = {attributes.mask, values}},
                               .claim = {.type = ClaimType::kName, .name = name}},
                      GetFhArgs{});
}

uint32_t TestClient::send_truncating_open(std::string_view name) {
  const Attributes attributes{.mask = {Attr::kSize}, .size = 0};
  const std::string values = encode_attribute_values(attributes);
  return send_request(PutRootFhArgs{},
                      OpenArgs{.share_access = kShareBoth,
                               .owner = {.name = "truncator"},
                               .create = CreateHow{.attributes = {attributes.mask, values}},
                               .claim = {.type = ClaimType::kName, .name = name}});
}

OpenFile TestClient::get_opened_file(uint32_t xid) {
  const Reply reply = get_reply(xid);
  EXPECT_EQ(reply.status, Status::kOk);
  const auto result = reply.get_result<OpenResult>(Op::kOpen);
  OpenFile file{reply.get_result<std::string>(Op::kGetFh), result.stateid};
  if (result.delegation.type == DelegationType::kWrite) file.delegation = result.delegation.stateid;
  return file;
}

OpenFile TestClient::open_file(std::string_view name, uint32_t flags, uint32_t deny) {
  return get_opened_file(send_open(name, flags, deny));
}

uint32_t TestClient::send_reclaim(const OpenFile& file) {
  const OpenClaim claim{
      .type = ClaimType::kPrevious,
      .previous_delegation = file.delegation ? DelegationType::kWrite : DelegationType::kNone};
  return send_request(
      PutFhArgs{file.filehandle},
      OpenArgs{.share_access = kShareBoth, .owner = {.name = "opener"}, .claim = claim},
      GetFhArgs{});
}

uint32_t TestClient::send_lock(const OpenFile& file, uint64_t record_index, LockType type,
                               bool is_reclaim) {
  return send_request(PutFhArgs{file.filehandle},
                      make_lock_args(file, record_index, type, is_reclaim));
}

Status TestClient::lock_record(const OpenFile& file, uint64_t record_index, LockType type,
                               bool is_reclaim) {
  return get_reply(send_lock(file, record_index, type, is_reclaim)).status;
}

void TestClient::unlock_record(const OpenFile& file, uint64_t record_index, LockType type) {
  const LockArgs lock = make_lock_args(file, record_index, type, false);
  const LockUArgs unlock{.stateid = kCurrentStateid, .offset = lock.offset, .length = lock.length};
  EXPECT_EQ(call_server(PutFhArgs{file.filehandle}, lock, unlock).status, Status::kOk);
}

Status TestClient::return_delegation(const OpenFile& file) {
  return call_server(PutFhArgs{file.filehandle}, DelegReturnArgs{file.delegation.value()}).status;
}

std::vector<ReceivedCallback> TestClient::take_callbacks() {
  const std::scoped_lock lock{connection_->mutex};
  return std::exchange(connection_->callbacks, {});
}

void TestClient::answer_probes() {
  for (const ReceivedCallback& callback : take_callbacks()) {
    if (callback.op == CallbackOp::kRecallSlot) {
      answer_callback(callback, Status::kOk);
      send_request();
    } else {
      const std::scoped_lock lock{connection_->mutex};
      connection_->callbacks.push_back(callback);
    }
  }
}

ProtocolTest::ProtocolTest() {
  options.fill_random = [this](std::span<uint8_t> bytes) {
    static std::mutex mutex;
    const std::scoped_lock lock{mutex};
    for (uint8_t& byte : bytes) byte = random_();
  };
  restart_server();
}

void ProtocolTest::restart_server() {
  server.reset();
  store.reset();
  disk_->crash(random_());
  is_disk_stalled = false;
  StoreOptions store_options = make_stepped_options(random_());
  store_options.has_threads = has_store_threads;
  if (has_store_threads) store_options.wall_clock = nullptr;
  store = LogStore::open(disk_, store_options).value();
  server = std::make_unique<NfsServer>(*store, options, now);
}

TestClient& ProtocolTest::add_client(const std::string& owner, uint32_t uid, bool is_library) {
  TestClient& client = clients_.emplace_back(*this, owner, uid);
  client.is_library = is_library;
  client.establish_session();
  client.complete_reclaims();
  return client;
}

void ProtocolTest::advance_time(Duration duration, std::initializer_list<TestClient*> renewing) {
  const TimePoint end = now + duration;
  for (int tick_index = 0; now < end; ++tick_index) {
    now += NfsServer::kTickInterval;
    server->advance_time(now);
    for (TestClient& client : clients_) {
      if (client.answers_probes) client.answer_probes();
    }
    if (tick_index % 100 != 0) continue;
    for (TestClient* client : renewing) EXPECT_EQ(client->call_server().status, Status::kOk);
  }
}

}  // namespace rangefs::nfs
