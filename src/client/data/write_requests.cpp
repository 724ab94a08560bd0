#include "client/data/write_requests.h"

#include <fmt/core.h>

#include "client/data/attribute_conversion.h"
#include "client/data/attribute_ticket.h"
#include "client/data/transfer.h"
#include "client/data/uncommitted_writes.h"
#include "client/fencing/mutation.h"
#include "client/session/errors.h"
#include "wire/change_types.h"

namespace rangefs::client {
namespace {

/// The cache keeps written records, but not the data of a bulk copy.
constexpr size_t kMaxCachedWriteSize = 64 << 10;

/// Fewer writes between two commits are not worth a delegation.
constexpr uint64_t kMinMissedWriteCount = 4;
constexpr Range kNoBytes{0, 0};

nfs::Stability convert_stability(Stability stability) {
  return stability == Stability::kStable ? nfs::Stability::kFileSync : nfs::Stability::kUnstable;
}

struct WriteCall : Transfer {
  MutationToken token;
  std::span<const std::byte> data;
  Stability stability = Stability::kStable;
  Callback<void> callback;
  std::function<bool()> may_send;
  bool is_changing = false;  ///< A WRITE has been sent.
  size_t written_size = 0;   ///< Of the prefix of `data` that the server has acknowledged.
  std::map<size_t, size_t> later_parts;  ///< The other acknowledged sizes, by position.
  std::optional<uint64_t> file_size;     ///< As a chunk of this call has found it.
  std::vector<std::shared_ptr<Request>> waiting_streams;  ///< Until one of those changes.
};

/// A chunk must not extend the file past an earlier one that is refused, which would leave a hole.
/// So the first unacknowledged chunk asks for the size, and a later one past that size is
/// conditional: the file must end exactly at its offset.
class WriteStream final : public TransferStream {
 public:
  WriteStream(CoreState& core, std::shared_ptr<WriteCall> call)
      : TransferStream(core, *call), call_(std::move(call)) {
    priority = Priority::kStorage;
    is_recorded = true;
  }

  void handle_recorded_result(const nfs::FindCallResult& /*result*/) override {
    if (file_.final_error) return handle_failure(*file_.final_error);
    end_attempt();
    // The earlier writes have survived too, and their resend would replace this one.
    confirm_writes(core_, file_, earlier_serial_);
    file_.cache.invalidate_range(call_->offset + get_position(), get_attempt_size());
    record_progress(get_attempt_size());
    advance_stream(get_attempt_size());
  }

 private:
  enum class Prefix : uint8_t { kNone, kSizeQuery, kSizeCheck };

  [[nodiscard]] LockRange get_chunk_range() const {
    const uint64_t offset = call_->offset + get_position();
    return {offset, offset + get_attempt_size() - 1};
  }

  void record_progress(size_t size) {
    if (call_->size == size) return;
    call_->later_parts[get_position()] = size;
    while (const auto part = call_->later_parts.extract(call_->written_size)) {
      call_->written_size += part.mapped();
    }
    resume_waiting_streams();
  }

  void resume_waiting_streams() {
    for (auto& stream : std::exchange(call_->waiting_streams, {})) {
      core_.session.submit(std::move(stream));
    }
  }

  void handle_stream_end() override { resume_waiting_streams(); }

  [[nodiscard]] bool needs_retry(nfs::Status status) const override {
    return is_transient(status) || (prefix_ == Prefix::kSizeCheck && has_failed_size_check_);
  }

  void encode_prefix(CallBuilder& builder, size_t position, uint32_t size) {
    const uint64_t offset = call_->offset + position;
    prefix_ = Prefix::kNone;
    if (position == call_->written_size) {
      if (position + size == call_->size || (call_->file_size && !has_failed_size_check_)) return;
      prefix_ = Prefix::kSizeQuery;
      builder.add_operations(nfs::GetAttrArgs{{nfs::Attr::kSize}});
    } else if (offset > *call_->file_size) {
      prefix_ = Prefix::kSizeCheck;
      builder.add_operations(nfs::VerifyArgs{{{nfs::Attr::kSize}, encode_xdr(offset)}});
    }
  }

  void decode_prefix(Reply& reply) {
    has_failed_size_check_ = prefix_ == Prefix::kSizeCheck && !reply.take_result() &&
                             reply.get_status() == nfs::Status::kNotSame;
    if (nfs::Attributes attributes;
        prefix_ == Prefix::kSizeQuery && reply.take_result(attributes)) {
      call_->file_size = attributes.size;
    }
  }

  bool defer_chunk() override {
    if (get_position() != call_->written_size && (!call_->file_size || has_failed_size_check_)) {
      call_->waiting_streams.push_back(shared_from_this());
      return true;
    }
    if (defer_overlapping_write(file_, get_chunk_range(), *this)) return true;
    if (!call_->may_send || call_->may_send()) return false;
    handle_failure({.code = ErrorCode::kCancelled});
    return true;
  }

  void encode_chunk(CallBuilder& builder, size_t position, uint32_t size) override {
    const uint64_t offset = call_->offset + position;
    // A program that examines a file and then extends it tends to examine it again.
    const auto* cached = file_.cache.get_attributes();
    const bool is_extension =
        cached != nullptr && offset + size > cached->attributes.size && core_.may_cache(file_);
    if (!std::exchange(call_->is_changing, true))
      file_.cache.begin_change({call_->offset, call_->size});
    attempt_ = begin_write_attempt(core_, file_, get_chunk_range(), call_->stability);
    earlier_serial_ = file_.uncommitted.last_serial;
    if (call_->size <= kMaxCachedWriteSize && may_cache_bytes(core_, file_, offset, size)) {
      file_.cache.track_io(io_, offset, size);
    }
    encode_prefix(builder, position, size);
    call_->token.add_operation(
        builder, nfs::WriteArgs{file_.open_stateid, offset, convert_stability(*attempt_),
                                view_data(call_->data.subspan(position, size))});
    encode_write_version(core_, *attempt_, builder);
    attribute_ticket_.reset();
    if (attempt_ != Stability::kStable) return;
    if (!is_extension) return encode_piggyback(builder, LockKind::kExclusive);
    attribute_ticket_.emplace().begin_attempt(core_, &file_, /*changes_namespace=*/false);
    builder.add_operations(nfs::GetAttrArgs{get_attribute_mask(core_.session)});
  }

  std::optional<size_t> decode_chunk(Reply& reply, size_t position, uint32_t size) override {
    decode_prefix(reply);
    nfs::WriteResult result;
    if (!reply.take_result(result) || result.count == 0 || result.count > size) return std::nullopt;
    const auto attributes = attribute_ticket_ ? peek_attributes(reply) : std::nullopt;
    if (reply.get_status() != nfs::Status::kOk) return std::nullopt;
    const uint64_t offset = call_->offset + position;
    const auto data = call_->data.subspan(position, result.count);
    record_write(core_, file_, offset, view_data(data), result, reply);
    if (result.committed != nfs::Stability::kUnstable && core_.session.is_server_rangefs()) {
      confirm_writes(core_, file_, earlier_serial_);
    }
    if (!may_cache_bytes(core_, file_, offset, data.size())) io_.unlink();
    const auto store_write = [&] { file_.cache.store_write(io_, offset, data); };
    attribute_ticket_ ? attribute_ticket_->finish_attempt(core_, file_, attributes, store_write)
                      : store_write();
    record_progress(result.count);
    return result.count;
  }

  void end_attempt() override {
    io_.unlink();
    if (const auto stability = std::exchange(attempt_, std::nullopt)) {
      end_write_attempt(core_, file_, get_chunk_range(), *stability);
    }
  }

  void complete_transfer() override {
    if (call_->error) file_.cache.invalidate_range(call_->offset, call_->size);
    if (call_->is_changing) file_.cache.end_change({call_->offset, call_->size});
    if (!call_->error) return complete_once(call_->callback, {});
    complete_once(call_->callback, tl::make_unexpected(*call_->error));
  }

  std::shared_ptr<WriteCall> call_;
  PendingIo io_;
  Prefix prefix_ = Prefix::kNone;  // The operation before the latest WRITE.
  bool has_failed_size_check_ = false;
  std::optional<AttributeTicket> attribute_ticket_;  // Set if a GETATTR follows the WRITE.
  std::optional<Stability> attempt_;                 // Set while a WRITE is in flight.
  uint64_t earlier_serial_ = 0;  // Of the last write that was acknowledged before it was sent.
};

/// An unanswered APPEND is repeated only if the server has no record of it. An acknowledged
/// unstable one is resent at its offset, which the delegation has kept free.
class AppendRequest final : public Request {
 public:
  AppendRequest(CoreState& core, const MutationToken& token, const OpenReference& open,
                std::span<const std::byte> data, Stability stability, AppendOptions options,
                Callback<uint64_t> callback, std::function<bool()> may_send)
      : core_(core),
        token_(token),
        file_(open->file),
        pin_(core, file_),
        data_(data),
        stability_(stability),
        options_(options),
        callback_(std::move(callback)),
        may_send_(std::move(may_send)) {
    credentials = open->credentials;
    priority = Priority::kStorage;
    is_recorded = true;
    file_->cache.begin_change(kNoBytes);
  }

  bool encode(CallBuilder& builder) override {
    end_attempt();
    if (const auto valid = check_call(); !valid) {
      handle_failure(valid.error());
      return false;
    }
    if (defer_during_recovery(core_, file_.get(), *this)) return false;
    // A crash must not leave a gap where an unanswered append preceded an acknowledged one.
    UncommittedWrites& state = file_->uncommitted;
    if (!state.unstable_ranges.empty()) {
      stability_ = Stability::kStable;  // So that concurrent appends share their commits.
      state.drain_waiters.emplace_back([self = share(this)] { self->core_.session.submit(self); });
      return false;
    }
    if (may_send_ && !may_send_()) {
      handle_failure({.code = ErrorCode::kCancelled});
      return false;
    }
    attempt_ = begin_write_attempt(
        core_, *file_, {},
        state.write_in_flight_count == 0 && file_->is_delegated ? stability_ : Stability::kStable);
    builder.add_operations(nfs::PutFhArgs{file_->handle});
    const nfs::AppendArgs args{file_->open_stateid, convert_stability(*attempt_), view_data(data_)};
    if (options_.expected_size || options_.has_next_part) {
      token_.add_operation(
          builder, nfs::AppendPartArgs{options_.expected_size, options_.has_next_part, args});
    } else {
      token_.add_operation(builder, args);
    }
    encode_write_version(core_, *attempt_, builder);
    return true;
  }

  void handle_reply(Reply& reply) override {
    nfs::AppendResult result;
    reply.skip_results(1);
    if (!reply.take_result(result)) {
      end_attempt();
      if (is_transient(reply.get_status())) {
        if (core_.final_error) return handle_failure(*core_.final_error);
        return core_.session.retry_later(shared_from_this());
      }
      if (reply.get_status() == nfs::Status::kNotSame) {
        return handle_failure(make_errno_error(ERANGE, "the file's size is not expected_size"));
      }
      return handle_failure(handle_file_status(core_, *file_, reply.get_status()));
    }
    if (!file_->final_error) {
      record_write(core_, *file_, result.offset, view_data(data_), result.write, reply);
    } else if (result.write.committed == nfs::Stability::kUnstable) {
      return handle_failure(*file_->final_error);
    }
    finish_append(result.offset);
  }

  void handle_recorded_result(const nfs::FindCallResult& result) override {
    finish_append(result.append_offset);
  }

  void handle_failure(const Error& error) override {
    file_->cache.invalidate_attributes();
    finish_call(tl::make_unexpected(error));
  }

 private:
  [[nodiscard]] Result<void> check_call() const {
    if (file_->final_error) return tl::make_unexpected(*file_->final_error);
    if (!core_.session.has_extensions()) {
      return tl::make_unexpected(make_errno_error(EOPNOTSUPP, "the server has no atomic append"));
    }
    if (data_.size() <= core_.session.get_max_io_size()) return {};
    return tl::make_unexpected(make_errno_error(
        EMSGSIZE,
        fmt::format("append size={} exceeds {}", data_.size(), core_.session.get_max_io_size())));
  }

  void end_attempt() {
    if (const auto stability = std::exchange(attempt_, std::nullopt)) {
      end_write_attempt(core_, *file_, {}, *stability);
    }
  }

  void finish_append(uint64_t offset) {
    PendingIo untracked_io;
    file_->cache.store_write(untracked_io, offset, data_);
    finish_call(offset);
  }

  void finish_call(Result<uint64_t> result) {
    end_attempt();
    file_->cache.end_change(kNoBytes);
    pin_.release();
    complete_once(callback_, std::move(result));
  }

  CoreState& core_;
  MutationToken token_;
  FileReference file_;
  FilePin pin_;
  std::span<const std::byte> data_;
  Stability stability_;
  AppendOptions options_;
  Callback<uint64_t> callback_;
  std::function<bool()> may_send_;
  std::optional<Stability> attempt_;  // Set while an APPEND is in flight.
};

/// Asks for ranges on behalf of a series of unstable writes, which would otherwise each cost a
/// sync.
void record_unstable_write(CoreState& core, FileState& file, LockRange range) {
  RangeState& state = file.ranges;
  ++state.unstable_write_count;
  if (file.locks.get_delegated_bytes().may_grant(range, LockKind::kExclusive) ||
      ++state.missed_write_count < kMinMissedWriteCount) {
    return;
  }
  state.missed_write = range;
  core.schedule_advance(file);
}

}  // namespace

void start_write(CoreState& core, const MutationToken& token, const OpenReference& open,
                 uint64_t offset, std::span<const std::byte> data, Stability stability,
                 Callback<void> callback, std::function<bool()> may_send) {
  if (data.empty()) return callback({});
  if (offset > kMaxFileOffset || data.size() > kMaxFileOffset - offset) {
    return callback(tl::make_unexpected(
        make_errno_error(EFBIG, fmt::format("write offset={} size={}", offset, data.size()))));
  }
  if (stability == Stability::kUnstable) {
    record_unstable_write(core, *open->file, {offset, offset + data.size() - 1});
  }
  start_transfer<WriteStream>(core, WriteCall{{.open = open, .offset = offset, .size = data.size()},
                                              token,
                                              data,
                                              stability,
                                              std::move(callback),
                                              std::move(may_send)});
}

void write_file(CoreState& core, const OpenReference& open, uint64_t offset,
                std::span<const std::byte> data, Stability stability, Callback<void> callback,
                std::function<bool()> may_send) {
  const LockRange range =
      LockRange::from_length(offset, data.size()).value_or(LockRange{offset, offset});
  const auto submit = [&](const MutationToken& token, Callback<void> done) {
    start_write(core, token, open, offset, data, stability, std::move(done), std::move(may_send));
  };
  submit_mutation(core, {open.get(), range}, std::move(callback), submit);
}

void append_file(CoreState& core, const OpenReference& open, std::span<const std::byte> data,
                 Stability stability, AppendOptions options, Callback<uint64_t> callback,
                 std::function<bool()> may_send) {
  const auto submit = [&](const MutationToken& token, Callback<uint64_t> done) {
    core.session.submit(std::make_shared<AppendRequest>(core, token, open, data, stability, options,
                                                        std::move(done), std::move(may_send)));
  };
  // The offset is not known yet. Only a lock without an end is certain to cover it.
  submit_mutation(core, {open.get(), {LockRange::kLastOffset}}, std::move(callback), submit);
}

void commit_file(CoreState& core, const OpenReference& open, Callback<void> callback) {
  if (auto usable = check_open(core, *open); !usable) return callback(std::move(usable));
  open->file->ranges.missed_write_count = 0;
  call_when_committed(core, *open->file, [file = open->file, callback = std::move(callback)] {
    callback(get_commit_result(*file));
  });
}

}  // namespace rangefs::client
