#include "client/data/transfer.h"

#include "client/data/uncommitted_writes.h"
#include "client/session/errors.h"

namespace rangefs::client {

TransferStream::TransferStream(CoreState& core, Transfer& transfer)
    : core_(core), file_(*transfer.open->file), transfer_(transfer) {
  credentials = transfer.open->credentials;
  ++transfer.stream_count;
}

bool TransferStream::encode(CallBuilder& builder) {
  piggyback_.resubmit_requests(core_.session);
  end_attempt();
  if (file_.final_error) transfer_.error = file_.final_error;
  if (defer_during_recovery(core_, &file_, *this)) return false;
  if (!select_chunk()) {
    finish_stream();
    return false;
  }
  attempt_size_ = std::min<size_t>(end_position_ - position_, core_.session.get_max_io_size());
  if (defer_chunk()) return false;
  builder.add_operations(nfs::PutFhArgs{file_.handle});
  encode_chunk(builder, position_, attempt_size_);
  return true;
}

void TransferStream::handle_reply(Reply& reply) {
  if (file_.final_error) return handle_failure(*file_.final_error);
  reply.skip_results(1);
  const std::optional<size_t> count = decode_chunk(reply, position_, attempt_size_);
  end_attempt();
  if (count || reply.get_status() != nfs::Status::kOk)
    piggyback_.handle_reply(core_.session, reply);
  if (count) return advance_stream(*count);
  if (needs_retry(reply.get_status())) {
    if (core_.final_error) return handle_failure(*core_.final_error);
    return core_.session.retry_later(shared_from_this());
  }
  handle_failure(reply.get_status() != nfs::Status::kOk
                     ? handle_file_status(core_, file_, reply.get_status())
                     : make_errno_error(EIO, "the server returned an invalid count"));
}

void TransferStream::handle_failure(const Error& error) {
  end_attempt();
  transfer_.error = error;
  finish_stream();
}

void TransferStream::encode_piggyback(CallBuilder& builder, LockKind access) {
  constexpr uint32_t kMaxPiggybackRequestSize = 64 << 10;
  const uint64_t offset = transfer_.offset + position_;
  // Outside the client's delegated bytes, the chunk may wait for a recall.
  if (attempt_size_ > kMaxPiggybackRequestSize ||
      !file_.locks.get_delegated_bytes().may_grant({offset, offset + attempt_size_ - 1}, access)) {
    return;
  }
  auto request = core_.piggyback_queue.take_request(
      core_.now, *credentials, access == LockKind::kExclusive ? file_.serial : 0);
  if (request) piggyback_.encode_request(std::move(request), builder);
}

void TransferStream::advance_stream(size_t size) {
  position_ += size;
  if (wait_start_time) *wait_start_time += core_.now - send_time;  // Progress is not a wait.
  if (!select_chunk()) return finish_stream();
  core_.session.submit(shared_from_this());
}

bool TransferStream::select_chunk() {
  if (position_ >= end_position_) {
    position_ = transfer_.next_position;
    transfer_.next_position = end_position_ = position_ + core_.session.get_max_io_size();
  }
  end_position_ = std::min(end_position_, transfer_.size);
  return !transfer_.error && position_ < end_position_;
}

void TransferStream::finish_stream() {
  piggyback_.resubmit_requests(core_.session);
  handle_stream_end();
  if (--transfer_.stream_count > 0) return;
  transfer_.pin.release();
  complete_transfer();
}

}  // namespace rangefs::client
