#include <random>

#include "base/check.h"
#include "fuzz/operations.h"
#include "fuzz/targets.h"
#include "fuzz/value_generator.h"
#include "state/nfs_server.h"
#include "storage/support/memory_disk.h"
#include "wire/compound_builder.h"

namespace rangefs {
namespace {

using namespace boost::mp11;
using nfs::Status;

constexpr uint32_t kSlotCount = 4;
constexpr uint32_t kCallbackProgram = 0x40000000;
constexpr FileId kCheckedFileCount = 8;

struct RecordingConnection final : Connection {
  void send_record(std::string_view record) override {
    RANGEFS_CHECK(record.size() <= kMaxRecordSize + kRecordMarkerSize);
    records.emplace_back(record.substr(kRecordMarkerSize));
  }
  void close_connection() override {}

  std::vector<std::string> records;
};

struct PendingCallback {
  uint32_t xid = 0;
  nfs::CallbackSequenceResult sequence;
  nfs::CallbackOp op{};
};

/// Checks that every record from the server is well-formed, and learns the values in it.
struct FuzzClient {
  void read_records() {
    for (const std::string& record : std::exchange(connection->records, {})) {
      XdrReader reader{record};
      const auto prefix = reader.read_value<MessagePrefix>();
      if (prefix.type == MessageType::kCall) {
        read_callback(prefix.xid, reader);
      } else if (reader.read_value<ReplyHeader>().is_success() && !reader.get_remaining().empty()) {
        const auto header = reader.read_value<nfs::CompoundReplyHeader>();
        for (uint32_t index = 0; index < header.result_count; ++index) read_result(reader);
        if (std::exchange(has_durable_position, false)) reader.read_value<uint64_t>();
        RANGEFS_CHECK(reader.get_remaining().empty());
      }
      RANGEFS_CHECK(reader.is_valid());
    }
  }

  void read_callback(uint32_t xid, XdrReader& reader) {
    CallHeader call;
    nfs::CallbackHeader header;
    nfs::CallbackOp op{};
    nfs::CallbackSequenceArgs sequence;
    reader(call, header, op, sequence, op);
    callbacks.push_back({xid, {sequence.session_id, sequence.sequence_id, sequence.slot_id}, op});
  }

  void read_result(XdrReader& reader) {
    const auto header = reader.read_value<nfs::ResultHeader>();
    if (header.status == Status::kDenied) reader.read_value<nfs::LockDenied>();
    if (header.status != Status::kOk && header.op != nfs::Op::kSetAttr) return;
    mp_for_each<nfs::Operations>([&]<typename Operation>(Operation) {
      if (Operation::Args::kOp != header.op) return;
      learn_result(header.op, reader.read_value<typename Operation::Result>());
    });
  }

  void learn_result(nfs::Op, const auto&) {}
  void learn_result(nfs::Op, const nfs::Stateid& stateid) { known.stateids.push_back(stateid); }
  void learn_result(nfs::Op op, const nfs::OpenDelegation& delegation) {
    if (delegation.type == nfs::DelegationType::kWrite) learn_result(op, delegation.stateid);
  }
  void learn_result(nfs::Op op, const nfs::OpenResult& result) {
    learn_result(op, result.delegation);
    learn_result(op, result.stateid);
  }
  void learn_result(nfs::Op op, std::string_view text) {
    if (op == nfs::Op::kGetFh && known.filehandles.size() < 8) known.filehandles.emplace_back(text);
  }
  void learn_result(nfs::Op, const nfs::ExchangeIdResult& result) {
    known.client_id = result.client_id;
    create_sequence_id = result.sequence_id;
  }
  void learn_result(nfs::Op, const nfs::CreateSessionResult& result) {
    known.session_id = result.session_id;
    sequence_ids = {};
  }
  void learn_result(nfs::Op, const nfs::SequenceResult& result) {
    if (result.slot_id < kSlotCount) sequence_ids[result.slot_id] = result.sequence_id;
    has_durable_position = (result.status_flags & nfs::kSequenceHasDurablePosition) != 0;
  }

  bool has_durable_position = false;  ///< In the reply that is being read.
  std::string owner;
  std::string credential;
  std::shared_ptr<RecordingConnection> connection = std::make_shared<RecordingConnection>();
  KnownValues known;
  uint32_t create_sequence_id = 0;
  std::array<uint32_t, kSlotCount> sequence_ids{};
  std::vector<PendingCallback> callbacks;
  std::string last_request;
};

class ServerScript {
 public:
  explicit ServerScript(std::string_view input) : generator_(input) {
    start_server();
    const std::string mode = encode_xdr(uint32_t{0666});
    for (uint32_t uid = 0; FuzzClient & client : clients_) {
      client.owner = fmt::format("client {}", uid);
      client.credential = encode_xdr(AuthSys{.machine_name = "fuzz", .uid = 1000 * uid++});
      create_session(client);
      send_operations(client, make_sequence(client), nfs::ReclaimCompleteArgs{});
      for (const std::string_view name : {"a", "b"}) {
        send_operations(
            client, make_sequence(client), nfs::PutRootFhArgs{},
            nfs::OpenArgs{.share_access = nfs::kShareBoth | nfs::kWantNoDelegation,
                          .create = nfs::CreateHow{.attributes = {{nfs::Attr::kMode}, mode}},
                          .claim = {.type = nfs::ClaimType::kName, .name = name}},
            nfs::GetFhArgs{});
        // Leaves "a" without state, so that it can be delegated.
        if (name != "a") continue;
        send_operations(client, make_sequence(client), nfs::PutFhArgs{client.known.filehandles[0]},
                        nfs::CloseArgs{.stateid = client.known.stateids.back()});
      }
      send_operations(client, make_sequence(client), nfs::PutRootFhArgs{}, nfs::GetFhArgs{});
      RANGEFS_CHECK(client.known.filehandles.size() == 3);
    }
  }
  ~ServerScript() { stop_server(); }

  ServerStatistics run_script() {
    while (generator_.has_input()) {
      FuzzClient& client = clients_[generator_.take_index(clients_.size())];
      generator_.set_known_values(client.known);
      run_step(client);
      if (!generator_.take_rare_flag(4)) store_->run_pending_tasks();
      for (FuzzClient& receiver : clients_) receiver.read_records();
      check_exclusion();
    }
    const ServerStatistics statistics = server_->get_statistics();
#define RANGEFS_CHECK_GAUGE(name, description) RANGEFS_CHECK(statistics.name >= 0);
    RANGEFS_SERVER_GAUGES(RANGEFS_CHECK_GAUGE)
    static_cast<void>(server_->list_clients());
    static_cast<void>(server_->list_delegations(false));
    static_cast<void>(server_->get_grace_report());
    return statistics;
  }

 private:
  void start_server() {
    StoreOptions store_options = make_stepped_options(random_());
    store_options.log_bytes = 256 << 10;
    store_ = LogStore::open(disk_, std::move(store_options)).value();
    NfsServerOptions options{
        .lease = std::chrono::seconds{2}, .squash_root = false, .delegates_to_all_clients = true};
    options.limits = {8, 2, 16, 8};
    options.min_delegation_holdoff = std::chrono::milliseconds{100};
    options.fill_random = [this](std::span<uint8_t> output) {
      for (uint8_t& byte : output) byte = random_();
    };
    server_.emplace(*store_, std::move(options), now_);
  }

  void stop_server() {
    for (FuzzClient& client : clients_) replace_connection(client);
    server_.reset();
    store_.reset();
  }

  void replace_connection(FuzzClient& client) {
    server_->handle_disconnect(
        std::exchange(client.connection, std::make_shared<RecordingConnection>()));
  }

  void run_step(FuzzClient& client) {
    const size_t choice = generator_.take_index(128);
    if (choice < 100) {
      send_generated_compound(client);
    } else if (choice < 108) {
      answer_callback(client);
    } else if (choice < 116) {
      for (int count = generator_.pick_value({1, 1, 1, 3, 3, 11, 25}); count > 0; --count) {
        server_->advance_time(now_ += NfsServer::kMaxTickGap);
      }
    } else if (choice < 119) {
      send_message(client, client.last_request);
    } else if (choice < 122) {
      create_session(client);
      if (!generator_.take_rare_flag(2)) return;
      send_operations(client, make_sequence(client), nfs::ReclaimCompleteArgs{});
    } else if (choice < 124) {
      send_message(client, std::string(generator_.take_bytes(generator_.take_index(256))));
    } else if (choice < 126) {
      replace_connection(client);
      send_operations(client, nfs::BindConnToSessionArgs{client.known.session_id});
    } else if (choice == 126) {
      server_->revoke_client(client.known.client_id);
    } else {
      stop_server();
      if (generator_.take_rare_flag(2)) disk_->crash(random_());
      start_server();
      for (FuzzClient& other : clients_) create_session(other);
    }
  }

  static nfs::SequenceArgs make_sequence(const FuzzClient& client, uint32_t slot_id = 0) {
    return {client.known.session_id, client.sequence_ids[slot_id] + 1, slot_id, kSlotCount - 1};
  }

  void create_session(FuzzClient& client) {
    send_operations(client, nfs::ExchangeIdArgs{.verifier = {!client.known.filehandles.empty() &&
                                                             generator_.take_rare_flag(8)},
                                                .owner = client.owner});
    const nfs::ChannelAttributes channel{0, 16384, 16384, 1024, 16, kSlotCount};
    send_operations(client, nfs::CreateSessionArgs{client.known.client_id,
                                                   client.create_sequence_id,
                                                   nfs::kSessionBindBackchannel,
                                                   channel,
                                                   channel,
                                                   kCallbackProgram,
                                                   {{}}});
  }

  void send_operations(FuzzClient& client, const auto&... operations) {
    builder_.begin_call(1, {AuthFlavor::kSys, client.credential});
    builder_.add_operations(operations...);
    server_->handle_record(client.connection, builder_.finish_call().substr(kRecordMarkerSize),
                           now_);
    store_->run_pending_tasks();
    client.read_records();
  }

  template <typename Args>
  void add_generated_operation() {
    Args args{};
    generator_(args);
    builder_.add_operations(args);
  }

  template <typename Choices>
  void add_any_operation() {
    mp_with_index<mp_size<Choices>>(
        generator_.take_index(mp_size<Choices>::value), [&](auto index) {
          add_generated_operation<typename mp_at<Choices, decltype(index)>::Args>();
        });
  }

  void send_generated_compound(FuzzClient& client) {
    builder_.begin_call(1, {AuthFlavor::kSys, client.credential}, 1 + generator_.take_index(2));
    if (!generator_.take_rare_flag(16)) {
      nfs::SequenceArgs sequence = make_sequence(client, generator_.take_index(kSlotCount));
      generator_(sequence.cache_this);
      builder_.add_operations(sequence);
      add_generated_operation<nfs::PutFhArgs>();
    }
    do {
      if (generator_.take_rare_flag(3)) {
        add_any_operation<nfs::Operations>();
      } else {
        add_any_operation<nfs::StateOperations>();
      }
    } while (generator_.take_rare_flag(3));
    client.last_request = builder_.finish_call().substr(kRecordMarkerSize);
    send_message(client, client.last_request);
  }

  void answer_callback(FuzzClient& client) {
    if (client.callbacks.empty()) return;
    const PendingCallback callback = client.callbacks.back();
    client.callbacks.pop_back();
    const Status status = generator_.pick_value({Status::kOk, Status::kDelay, Status::kBadStateid});
    nfs::Attributes attributes{.mask = {nfs::Attr::kChange, nfs::Attr::kSize}};
    generator_(attributes.change, attributes.size);
    send_message(
        client, encode_xdr(MessagePrefix{callback.xid, MessageType::kReply}, ReplyHeader{},
                           nfs::CompoundReplyHeader{.status = status, .result_count = 2},
                           nfs::CallbackResultHeader{nfs::CallbackOp::kSequence}, callback.sequence,
                           nfs::CallbackResultHeader{callback.op, status}, attributes));
  }

  /// Sometimes corrupts or truncates the message.
  void send_message(FuzzClient& client, std::string message) {
    while (message.size() > 1 && generator_.take_rare_flag(8)) {
      const size_t offset = message.size() - 1 - generator_.take_index(message.size());
      if (generator_.take_rare_flag(4)) {
        message.resize(offset);
      } else {
        message[offset] = generator_.take_index(256);
      }
    }
    // An allocation of the exact size, so that AddressSanitizer detects any read past the end.
    const std::vector<char> record(message.begin(), message.end());
    server_->handle_record(client.connection, {record.data(), record.size()}, now_);
  }

  void check_exclusion() const {
    for (FileId file_id = kRootFileId; file_id <= kCheckedFileCount; ++file_id) {
      const FileReport file = server_->describe_file(file_id);
      for (const LockReport& lock : file.locks) {
        RANGEFS_CHECK(!file.delegation ||
                      file.delegation->client.client_id == lock.client.client_id);
        for (const LockReport& other : file.locks) {
          RANGEFS_CHECK(
              (lock.client.client_id == other.client.client_id && lock.owner == other.owner) ||
              (lock.kind == LockKind::kShared && other.kind == LockKind::kShared) ||
              lock.range.last < other.range.first || other.range.last < lock.range.first);
        }
      }
    }
  }

  ValueGenerator generator_;
  std::mt19937_64 random_{1};
  TimePoint now_;
  std::shared_ptr<MemoryDisk> disk_ = std::make_shared<MemoryDisk>();
  std::unique_ptr<LogStore> store_;
  std::optional<NfsServer> server_;
  std::array<FuzzClient, 3> clients_;
  nfs::CompoundBuilder builder_;
};

}  // namespace

ServerStatistics fuzz_server(std::string_view input) { return ServerScript(input).run_script(); }

}  // namespace rangefs
