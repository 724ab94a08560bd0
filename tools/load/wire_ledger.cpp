// A minimal NFSv4.1 client that shares only the XDR types with the library: one blocking
// connection, one slot, one state operation per request, no delegations and no recovery.

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "load/child.h"
#include "load/ledger.h"
#include "net/socket.h"
#include "wire/compound_builder.h"

namespace rangefs::load {
namespace {

using nfs::Status;

constexpr std::chrono::microseconds kRetryDelay{500};
constexpr uint32_t kMaxMessageSize = 16384;

Outcome<void> convert_status(Status status) {
  if (status == Status::kOk) return {};
  return tl::make_unexpected(
      Failure{status == Status::kDenied ? Failure::Kind::kDenied : Failure::Kind::kOther,
              nfs::format_status(status)});
}

/// Transport and session failures are thrown.
class Session {
 public:
  Session(const std::string& address, bool polls)
      : polls_(polls),
        credential_(
            encode_xdr(AuthSys{.machine_name = "load", .uid = geteuid(), .gid = getegid()})) {
    auto socket = parse_endpoint(address).and_then(
        [](const Endpoint& endpoint) { return connect_to(endpoint, std::chrono::seconds{30}); });
    if (!socket) throw std::runtime_error(socket.error().message);
    socket_ = std::move(*socket);
    fcntl(socket_.get(), F_SETFL, 0);

    const auto require_success = [](Status status) {
      if (status == Status::kOk) return;
      throw std::runtime_error("cannot create a session: " + nfs::format_status(status));
    };
    const std::string owner =
        fmt::format("load-wire-{}-{}", getpid(), BootClock::now().time_since_epoch().count());
    begin_call().add_operations(nfs::ExchangeIdArgs{.owner = owner});
    require_success(exchange_messages());
    const auto client = read_result<nfs::ExchangeIdResult>();
    const nfs::ChannelAttributes channel{0, kMaxMessageSize, kMaxMessageSize, kMaxMessageSize, 16,
                                         1};
    begin_call().add_operations(nfs::CreateSessionArgs{.client_id = client.client_id,
                                                       .sequence_id = client.sequence_id,
                                                       .fore_channel = channel,
                                                       .back_channel = channel,
                                                       .callback_security = {{}}});
    require_success(exchange_messages());
    client_id_ = client.client_id;
    sequence_.session_id = read_result<nfs::CreateSessionResult>().session_id;
    require_success(
        call_server([](auto& call) { call.add_operations(nfs::ReclaimCompleteArgs{}); }));
  }

  /// Sends SEQUENCE and what `add_operations` appends, again after a retry-later reply.
  template <typename Function>
  Status call_server(const Function& add_operations) {
    while (true) {
      ++sequence_.sequence_id;
      begin_call().add_operations(sequence_);
      add_operations(call_);
      const Status status = exchange_messages();
      if (reply_.read_value<nfs::ResultHeader>().status != Status::kOk) {
        throw std::runtime_error("SEQUENCE failed: " + nfs::format_status(status));
      }
      reply_.read_value<nfs::SequenceResult>();
      if (status != Status::kDelay && status != Status::kGrace) return status;
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  /// Skips `skipped_count` results without a body, and decodes the next one.
  template <typename Result>
  Result read_result(size_t skipped_count = 0) {
    for (size_t index = 0; index <= skipped_count; ++index) reply_.read_value<nfs::ResultHeader>();
    auto result = reply_.read_value<Result>();
    if (!reply_.is_valid()) throw std::runtime_error("the server's reply is malformed");
    return result;
  }

  [[nodiscard]] nfs::StateOwner get_owner() const { return {client_id_, "owner"}; }

 private:
  nfs::CompoundBuilder& begin_call() {
    call_.begin_call(++xid_, {AuthFlavor::kSys, credential_});
    return call_;
  }

  Status exchange_messages() {
    const std::string_view call = call_.finish_call();
    if (send(socket_.get(), call.data(), call.size(), MSG_NOSIGNAL) != std::ssize(call)) {
      throw std::system_error(errno, std::generic_category(), "cannot send to the server");
    }
    std::string_view input;
    std::string_view record;
    while (assembler_.take_record(input, record) != RecordAssembler::Outcome::kRecord) {
      const ssize_t size = receive_bytes(socket_.get(), buffer_, polls_);
      if (size <= 0) throw std::runtime_error("the server closed the connection");
      input = {buffer_.data(), static_cast<size_t>(size)};
    }
    reply_ = XdrReader(record);
    MessagePrefix prefix;
    ReplyHeader header;
    nfs::CompoundReplyHeader compound;
    if (!reply_(prefix, header, compound) || prefix.xid != xid_ || !header.is_success()) {
      throw std::runtime_error("the server rejected an RPC call");
    }
    return compound.status;
  }

  bool polls_;
  std::string credential_;
  UniqueFd socket_;
  uint32_t xid_ = 0;
  nfs::ClientId client_id_ = 0;
  nfs::SequenceArgs sequence_{.cache_this = true};
  nfs::CompoundBuilder call_;
  RecordAssembler assembler_;
  std::array<char, kMaxMessageSize> buffer_{};
  XdrReader reply_;
};

class WireFile final : public LedgerFile {
 public:
  WireFile(Session& session, std::string filehandle, nfs::Stateid open_stateid)
      : session_(session), filehandle_(std::move(filehandle)), open_stateid_(open_stateid) {}

  Outcome<history::Grantor> lock_record(const RecordLock& lock) override {
    const nfs::LockArgs arguments{
        .type =
            lock.is_blocking
                ? (lock.is_exclusive ? nfs::LockType::kBlockingWrite : nfs::LockType::kBlockingRead)
                : (lock.is_exclusive ? nfs::LockType::kWrite : nfs::LockType::kRead),
        .offset = lock.record * kRecordSize,
        .length = kRecordSize,
        .locker = {!lock_stateid_, get_stateid(), session_.get_owner()}};
    Status status = Status::kOk;
    while ((status = call_server(arguments)) == Status::kDenied && lock.is_blocking) {
      std::this_thread::sleep_for(kRetryDelay);
    }
    return store_lock_stateid(status).map([] { return history::Grantor::kServer; });
  }
  Outcome<void> unlock_record(uint32_t record) override {
    return store_lock_stateid(call_server(nfs::LockUArgs{
        .stateid = get_stateid(), .offset = record * kRecordSize, .length = kRecordSize}));
  }
  Outcome<void> read_record(uint32_t record, RecordBuffer buffer) override {
    return convert_status(
               call_server(nfs::ReadArgs{get_stateid(), record * kRecordSize, kRecordSize}))
        .map([&] {
          session_.read_result<nfs::ReadResult>(1).data.copy(reinterpret_cast<char*>(buffer.data()),
                                                             buffer.size());
        });
  }
  Outcome<void> write_records(uint32_t record, std::span<const std::byte> data) override {
    const Status status =
        call_server(nfs::WriteArgs{get_stateid(),
                                   record * kRecordSize,
                                   nfs::Stability::kDataSync,
                                   {reinterpret_cast<const char*>(data.data()), data.size()}});
    if (status != Status::kOk) return convert_status(status);
    const auto result = session_.read_result<nfs::WriteResult>(1);
    const bool is_durable =
        result.count == data.size() && result.committed != nfs::Stability::kUnstable;
    return convert_status(is_durable ? Status::kOk : Status::kIo);
  }
  Outcome<void> set_size(uint64_t size) override {
    return convert_status(
        call_server(nfs::SetAttrArgs{open_stateid_, {{nfs::Attr::kSize}, encode_xdr(size)}}));
  }
  Outcome<void> close() override {
    return convert_status(call_server(nfs::CloseArgs{.stateid = open_stateid_}));
  }

 private:
  template <typename Arguments>
  Status call_server(const Arguments& arguments) {
    return session_.call_server(
        [&](auto& call) { call.add_operations(nfs::PutFhArgs{filehandle_}, arguments); });
  }
  Outcome<void> store_lock_stateid(Status status) {
    if (status == Status::kOk) lock_stateid_ = session_.read_result<nfs::Stateid>(1);
    return convert_status(status);
  }
  [[nodiscard]] nfs::Stateid get_stateid() const { return lock_stateid_.value_or(open_stateid_); }

  Session& session_;
  std::string filehandle_;
  nfs::Stateid open_stateid_;
  std::optional<nfs::Stateid> lock_stateid_;
};

class WireLedger final : public Ledger {
 public:
  WireLedger(const std::string& address, bool polls) : session_(address, polls) {}

  Outcome<OpenedFile> open_file(const std::string& path, const OpenRequest& request) override {
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    const std::string mode = encode_xdr(uint32_t{0666});
    nfs::OpenArgs open{.share_access = nfs::kShareBoth | nfs::kWantNoDelegation,
                       .owner = session_.get_owner(),
                       .claim = {nfs::ClaimType::kName, names.back()}};
    if (request.create) open.create = {.attributes = {{nfs::Attr::kMode}, mode}};
    const Status status = call_in_parent(names, open, nfs::GetFhArgs{});
    if (status != Status::kOk) return tl::make_unexpected(convert_status(status).error());
    const nfs::Stateid stateid = session_.read_result<nfs::OpenResult>(names.size()).stateid;
    auto file = std::make_unique<WireFile>(session_, session_.read_result<std::string>(), stateid);
    return take_first_lock(std::move(file), request);
  }

  Outcome<void> create_directory(const std::string& path) override {
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    const std::string mode = encode_xdr(uint32_t{0777});
    const Status status = call_in_parent(
        names, nfs::CreateArgs{.name = names.back(), .attributes = {{nfs::Attr::kMode}, mode}});
    return convert_status(status == Status::kExist ? Status::kOk : status);
  }

 private:
  template <typename... Arguments>
  Status call_in_parent(const std::vector<std::string>& names, const Arguments&... arguments) {
    return session_.call_server([&](nfs::CompoundBuilder& call) {
      call.add_operations(nfs::PutRootFhArgs{});
      for (size_t index = 0; index + 1 < names.size(); ++index) {
        call.add_operations(nfs::LookupArgs{names[index]});
      }
      call.add_operations(arguments...);
    });
  }

  Session session_;
};

}  // namespace

std::unique_ptr<Ledger> connect_wire_ledger(const std::string& address, bool polls) {
  return std::make_unique<WireLedger>(address, polls);
}

}  // namespace rangefs::load
