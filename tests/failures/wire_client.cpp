#include "failures/wire_client.h"

#include <fmt/format.h>
#include <poll.h>

#include <random>
#include <stdexcept>

#include "failures/record_socket.h"
#include "net/socket.h"
#include "support/wait.h"

namespace rangefs {
namespace {

using namespace nfs;

OpenArgs make_open(uint32_t want) {
  return {.share_access = kShareBoth | want, .owner = {.name = "open owner"}};
}

/// Decodes the first result of a successful reply. Its views are invalid once `reply` is gone.
template <typename Result>
Result decode_result(const WireClient::Reply& reply) {
  XdrReader reader{reply.results};
  const Status status = reader.read_value<ResultHeader>().status;
  if (status != Status::kOk || !reader.is_valid()) {
    throw std::runtime_error("unexpected status " + format_status(reply.status));
  }
  return reader.read_value<Result>();
}

}  // namespace

template <typename Result, typename Args>
Result WireClient::call_alone(const Args& arguments) {
  begin_call(std::nullopt);
  builder_.add_operations(arguments);
  finish_call();
  return decode_result<Result>(receive_reply());
}

WireClient::WireClient(const std::string& address, uint32_t slot_count)
    : socket_(connect_to(parse_endpoint(address).value(), kTestTimeout).value()) {
  const std::string owner = fmt::format("wire client {}", std::random_device{}());
  const auto exchange = call_alone<ExchangeIdResult>(ExchangeIdArgs{.owner = owner});
  const ChannelAttributes channel{0, 65536, 65536, 4096, 64, slot_count};
  session_id_ =
      call_alone<CreateSessionResult>(CreateSessionArgs{.client_id = exchange.client_id,
                                                        .sequence_id = exchange.sequence_id,
                                                        .flags = kSessionBindBackchannel,
                                                        .fore_channel = channel,
                                                        .back_channel = channel})
          .session_id;
  begin_call(0);
  builder_.add_operations(ReclaimCompleteArgs{});
  finish_call();
  decode_result<PutRootFhArgs>(receive_reply());
}

void WireClient::begin_call(std::optional<uint32_t> slot_id) {
  const std::string credential = encode_xdr(AuthSys{.uid = geteuid(), .gid = getegid()});
  builder_.begin_call(++xid_, {AuthFlavor::kSys, credential});
  if (slot_id)
    builder_.add_operations(SequenceArgs{session_id_, ++sequence_ids_[*slot_id], *slot_id});
}

void WireClient::finish_call() {
  if (!write_record(socket_.get(), builder_.finish_call().substr(kRecordMarkerSize))) {
    throw std::runtime_error("cannot send a request");
  }
}

WireClient::Reply WireClient::receive_reply() {
  while (records_.empty()) {
    const auto records = wait_for_events(socket_.get(), POLLIN, BootClock::now() + kTestTimeout)
                             ? read_records(socket_.get(), assembler_)
                             : std::nullopt;
    if (!records) throw std::runtime_error("no reply arrived");
    std::copy_if(records->begin(), records->end(), std::back_inserter(records_), [](auto& record) {
      return XdrReader{record}.read_value<MessagePrefix>().type == MessageType::kReply;
    });
  }
  XdrReader reader{records_.front()};
  reader.read_value<MessagePrefix>();
  reader.read_value<ReplyHeader>();
  Reply reply{reader.read_value<CompoundReplyHeader>().status};
  for (const Op op : {Op::kSequence, Op::kPutRootFh, Op::kLookup}) {
    if (XdrReader{reader}.read_value<Op>() != op) break;
    reader.read_value<ResultHeader>();
    if (op == Op::kSequence) reader.read_value<SequenceResult>();
  }
  reply.results = reader.get_remaining();
  records_.pop_front();
  return reply;
}

OpenResult WireClient::open_file(std::string_view name, uint32_t want) {
  send_request(0, name, make_open(want));
  return decode_result<OpenResult>(receive_reply());
}

Status WireClient::probe_lock(std::string_view name, uint64_t offset, uint64_t length) {
  send_request(0, name, make_open(kWantNoDelegation), make_lock(kCurrentStateid, offset, length));
  const Reply reply = receive_reply();
  if (reply.status == Status::kOk || reply.status == Status::kDenied) {
    send_request(0, name, CloseArgs{.stateid = decode_result<Stateid>(reply)});
    decode_result<Stateid>(receive_reply());
  }
  return reply.status;
}

LockArgs WireClient::make_lock(const Stateid& open_stateid, uint64_t offset, uint64_t length) {
  return {
      .offset = offset,
      .length = length,
      .locker = {.is_new_owner = true, .stateid = open_stateid, .owner = {.name = "lock owner"}}};
}

}  // namespace rangefs
