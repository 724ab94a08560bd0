#include <cstring>

#include "simulation/model/clients.h"
#include "wire/compound_builder.h"

namespace rangefs::simulation {
namespace {

using namespace nfs;

/// Repeats: open a file of volume 0, lock one record, write it, unlock, write with the old stateid,
/// close. After a disconnect or an error it starts again as a new instance of the client.
///
/// Or it takes a read delegation, and locks and reads one record under it without a message.
class MinimalClient final : public ClientHost {
 public:
  MinimalClient(World& world, size_t client_index)
      : ClientHost(world, client_index, 1),
        holder_(world.oracle.add_holder(host_.get_name(), client_index)) {}

  [[nodiscard]] std::string describe_pending_work() const override {
    return is_finished_ ? "" : host_.get_name() + " is still running; ";
  }

 private:
  /// `reader` is at the result of the last operation.
  using ReplyHandler = std::function<void(Status status, XdrReader& reader)>;

  void handle_start() override { is_finished_ = false; }
  void handle_kill() override { abandon_state(); }
  void handle_disconnect(size_t) override { abandon_state(); }

  void abandon_state() {
    ++request_number_;
    world_.oracle.record_close(holder_);
  }

  void restart_instance() {
    abandon_state();
    get_connection(0).reconnect();
  }

  void handle_connect(size_t) override {
    if (is_finished_) return;
    Verifier verifier{};
    for (uint8_t& byte : verifier) byte = scheduler_.draw_bits();
    begin_call();
    builder_.add_operations(ExchangeIdArgs{.verifier = verifier, .owner = host_.get_name()});
    send_call([this](Status, XdrReader& reader) {
      create_session(reader.read_value<ExchangeIdResult>());
    });
  }

  void create_session(const ExchangeIdResult& exchange) {
    const ChannelAttributes channel{0, 65536, 65536, 4096, 16, 1};
    begin_call();
    builder_.add_operations(CreateSessionArgs{.client_id = exchange.client_id,
                                              .sequence_id = exchange.sequence_id,
                                              .flags = kSessionBindBackchannel,
                                              .fore_channel = channel,
                                              .back_channel = channel,
                                              .callback_security = {CallbackSecurity{}}});
    send_call([this](Status, XdrReader& reader) {
      sequence_ = {.session_id = reader.read_value<CreateSessionResult>().session_id};
      begin_call();
      add_sequence();
      builder_.add_operations(ReclaimCompleteArgs{});
      send_call([this](Status, XdrReader&) { open_file(); });
    });
  }

  void open_file() {
    is_finished_ = world_.is_stopping;
    if (is_finished_) return;
    const size_t file_index = scheduler_.draw_index(world_.parameters.ledger_count);
    if (world_.parameters.files[file_index].volume_index != 0) {
      return run_later([this] { open_file(); });
    }
    world_.oracle.record_open(holder_, file_index);
    if (scheduler_.draw_percent(world_.parameters.sharing == Sharing::kReaders ? 70 : 20)) {
      return open_for_reading();
    }
    const OpenArgs open{.share_access = kShareBoth | kWantNoDelegation, .owner = {.name = "open"}};
    call_on_file(open, [this](Status, XdrReader& reader) {
      open_stateid_ = reader.read_value<Stateid>();
      run_later([this] { lock_record(); });
    });
  }

  void open_for_reading() {
    const OpenArgs open{.share_access = kShareRead | kWantReadDelegation,
                        .owner = {.name = "open"}};
    call_on_file(open, [this](Status, XdrReader& reader) {
      const auto result = reader.read_value<OpenResult>();
      open_stateid_ = result.stateid;
      if (result.delegation.type != DelegationType::kRead) return close_file();
      delegation_stateid_ = result.delegation.stateid;
      scheduler_.trace("{} has a read delegation of file {}", holder_.name, holder_.file_index);
      scheduler_.count_event("read_delegations");
      read_record();
    });
  }

  void read_record() {
    record_index_ = scheduler_.draw_index(kRecordCount);
    const ReadArgs read{delegation_stateid_, get_offset(), sizeof(uint64_t)};
    call_on_file(read, [this](Status, XdrReader& reader) {
      uint64_t value = 0;
      const std::string_view data = reader.read_value<ReadResult>().data;
      data.copy(reinterpret_cast<char*>(&value), sizeof value);
      // As Linux does. No other client may have an exclusive lock.
      world_.oracle.record_grant(holder_, {record_index_, record_index_}, Mode::kShared);
      run_later([this, value] { read_cache_and_return(value); });
    });
  }

  void read_cache_and_return(uint64_t cached_value) {
    if (world_.oracle.is_valid(holder_)) {
      world_.oracle.record_read({holder_, holder_, record_index_}, world_.oracle.advance_step(),
                                cached_value);
    }
    world_.oracle.record_release(holder_, {}, Mode::kUnlocked);
    call_on_file(DelegReturnArgs{delegation_stateid_},
                 [this](Status, XdrReader&) { close_file(); });
  }

  void close_file() {
    call_on_file(CloseArgs{.stateid = open_stateid_},
                 [this](Status, XdrReader&) { run_later([this] { open_file(); }); });
  }

  void lock_record() {
    record_index_ = scheduler_.draw_index(kRecordCount);
    const LockArgs lock{
        .offset = get_offset(),
        .length = world_.parameters.record_size,
        .locker = {.is_new_owner = true, .stateid = open_stateid_, .owner = {.name = "lock"}}};
    call_on_file(lock, [this](Status, XdrReader& reader) {
      lock_stateid_ = reader.read_value<Stateid>();
      scheduler_.trace("{} holds record {} of file {}", holder_.name, record_index_,
                       holder_.file_index);
      world_.oracle.record_grant(holder_, {record_index_, record_index_}, Mode::kExclusive);
      run_later([this] { write_record(); });
    });
  }

  void write_record() {
    if (world_.parameters.files[holder_.file_index].data_file_index != holder_.file_index) {
      return unlock_record();
    }
    const RecordAccess access{holder_, holder_, record_index_};
    Write& write = world_.oracle.begin_write(access);
    scheduler_.trace("{} writes value {}", holder_.name, write.value);
    send_write(write.value, [this, access, &write](Status, XdrReader&) {
      world_.oracle.end_write(access, write, WriteOutcome::kStable);
      run_later([this] { unlock_record(); });
    });
  }

  void unlock_record() {
    world_.oracle.record_release(holder_, {}, Mode::kUnlocked);
    const LockUArgs unlock{
        .stateid = lock_stateid_, .offset = get_offset(), .length = world_.parameters.record_size};
    call_on_file(unlock,
                 [this](Status, XdrReader&) { run_later([this] { write_with_old_stateid(); }); });
  }

  void write_with_old_stateid() {
    send_write(UINT64_MAX, [this](Status status, XdrReader&) {
      scheduler_.count_event("writes_with_old_seqid");
      if (status != Status::kOldStateid) {
        scheduler_.report_violation("fencing: a WRITE with an old seqid got {}",
                                    format_status(status));
      }
      close_file();
    });
  }

  void send_write(uint64_t value, const ReplyHandler& handler) {
    const std::string_view data{reinterpret_cast<const char*>(&value), sizeof value};
    call_on_file(WriteArgs{.stateid = lock_stateid_, .offset = get_offset(), .data = data},
                 handler);
  }

  /// Sends nothing meanwhile, sometimes for longer than the lease.
  void run_later(const Action& action) {
    const bool is_long = !world_.is_stopping && scheduler_.draw_percent(15);
    const Duration delay = is_long ? scheduler_.draw_duration({}, 2 * world_.parameters.lease)
                                   : scheduler_.draw_skewed_duration(2s);
    host_.schedule(delay, [this, action, request_number = request_number_] {
      if (request_number == request_number_) action();
    });
  }

  void begin_call() {
    const std::string credential = encode_xdr(AuthSys{.machine_name = host_.get_name()});
    builder_.begin_call(++request_number_, {AuthFlavor::kSys, credential});
  }

  void add_sequence() {
    ++sequence_.sequence_id;
    builder_.add_operations(sequence_);
  }

  template <typename Args>
  void call_on_file(const Args& arguments, const ReplyHandler& handler) {
    const std::string name = make_file_name(holder_.file_index);
    begin_call();
    add_sequence();
    builder_.add_operations(PutRootFhArgs{}, LookupArgs{name}, arguments);
    send_call(handler);
  }

  void send_call(ReplyHandler handler) {
    reply_handler_ = std::move(handler);
    send_time_ = scheduler_.get_time();
    get_connection(0).transmit_record(builder_.finish_call());
    host_.schedule(2 * world_.parameters.lease, [this, request_number = request_number_] {
      if (request_number == request_number_ && reply_handler_) restart_instance();
    });
  }

  void handle_record(size_t, std::string_view record) override {
    XdrReader reader{record};
    if (reader.read_value<MessagePrefix>().type == MessageType::kCall) return;
    reader.read_value<ReplyHeader>();
    const auto header = reader.read_value<CompoundReplyHeader>();
    const ReplyHandler handler = std::exchange(reply_handler_, nullptr);
    if (header.status != Status::kOk && header.status != Status::kOldStateid) {
      if (header.status == Status::kBadSession && holder_.deadline != Time{}) {
        world_.oracle.record_loss(holder_);
      }
      abandon_state();
      return run_later([this] { restart_instance(); });
    }
    for (uint32_t index = 0; index < header.result_count; ++index) {
      if (reader.read_value<ResultHeader>().op != Op::kSequence) continue;
      reader.read_value<SequenceResult>();
      world_.oracle.record_deadline(holder_,
                                    send_time_ + Duration{world_.parameters.lease} * 9 / 10);
    }
    handler(header.status, reader);
  }

  [[nodiscard]] uint64_t get_offset() const {
    return record_index_ * world_.parameters.record_size;
  }

  Holder& holder_;
  CompoundBuilder builder_;
  uint32_t request_number_ = 0;
  ReplyHandler reply_handler_;
  Time send_time_{};
  SequenceArgs sequence_;
  Stateid open_stateid_;
  Stateid lock_stateid_;
  Stateid delegation_stateid_;
  size_t record_index_ = 0;
  bool is_finished_ = false;
};

}  // namespace

std::unique_ptr<ClientHost> make_minimal_client(World& world, size_t client_index) {
  return std::make_unique<MinimalClient>(world, client_index);
}

}  // namespace rangefs::simulation
