#include "client/data/io_requests.h"

#include <fmt/core.h>

#include "client/data/uncommitted_writes.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// The most READ or WRITE calls in flight for one large call of the application.
constexpr size_t kMaxStreamCount = 8;
/// The cache is for records that are read again; a scan would only evict them.
constexpr size_t kMaxCachedReadSize = 64 << 10;
constexpr size_t kMaxCacheSize = 8 << 20;
constexpr uint64_t kMaxFileOffset = std::numeric_limits<int64_t>::max();

/// One read or write call. Its streams take consecutive chunks until none is left.
struct Transfer {
  OpenReference open;
  FilePin pin;
  uint64_t offset = 0;
  size_t size = 0;                   ///< A read lowers it at the end of the file.
  std::byte* destination = nullptr;  ///< Null for a write.
  const std::byte* source = nullptr;
  Stability stability = Stability::kStable;
  Callback<size_t> read_callback;
  Callback<void> write_callback;

  size_t next_position = 0;
  size_t stream_count = 0;
  std::optional<Error> error;
};

class TransferStream final : public Request {
 public:
  TransferStream(CoreState& core, std::shared_ptr<Transfer> transfer)
      : core_(core), transfer_(std::move(transfer)), file_(*transfer_->open->file) {
    credentials = transfer_->open->credentials;
    is_idempotent = transfer_->destination != nullptr;
    if (!is_idempotent) priority = Priority::kStorage;
    ++transfer_->stream_count;
  }

  bool encode(nfs::CompoundBuilder& builder) override {
    end_attempt();
    if (file_.final_error) transfer_->error = file_.final_error;
    if (defer_during_resend(core_, &file_, *this)) return false;
    if (!select_chunk()) {
      finish();
      return false;
    }
    const uint64_t offset = transfer_->offset + position_;
    builder.add_operations(nfs::PutFhArgs{file_.handle});
    if (transfer_->destination != nullptr) {
      cache_version_ = file_.cache.get_version();
      builder.add_operations(nfs::ReadArgs{file_.open_stateid, offset, get_request_size()});
      return true;
    }
    write_attempt_ = begin_write_attempt(core_, file_, transfer_->stability);
    const bool is_stable = write_attempt_ == Stability::kStable;
    builder.add_operations(nfs::WriteArgs{
        file_.open_stateid, offset,
        is_stable ? nfs::Stability::kFileSync : nfs::Stability::kUnstable, get_source()});
    return true;
  }

  void handle_reply(Reply& reply) override {
    if (file_.final_error) return handle_failure(*file_.final_error);
    reply.skip_results(1);
    const std::optional<size_t> count =
        transfer_->destination != nullptr ? decode_read(reply) : decode_write(reply);
    end_attempt();
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    if (reply.get_status() != nfs::Status::kOk) {
      return handle_failure(handle_file_status(core_, file_, reply.get_status()));
    }
    if (!count)
      return handle_failure(make_errno_error(EIO, "the server returned an invalid count"));
    position_ += *count;
    if (!select_chunk()) return finish();
    core_.session.submit(shared_from_this());
  }

  void handle_failure(const Error& error) override {
    end_attempt();
    transfer_->error = error;
    finish();
  }

 private:
  void end_attempt() {
    if (const auto stability = std::exchange(write_attempt_, std::nullopt)) {
      end_write_attempt(core_, file_, *stability);
    }
  }

  /// Returns false if this stream has nothing more to do.
  bool select_chunk() {
    Transfer& transfer = *transfer_;
    if (position_ >= end_position_) {
      position_ = transfer.next_position;
      transfer.next_position = end_position_ = position_ + core_.session.get_max_io_size();
    }
    end_position_ = std::min(end_position_, transfer.size);
    return !transfer.error && position_ < end_position_;
  }

  [[nodiscard]] uint32_t get_request_size() const {
    return std::min<size_t>(end_position_ - position_, core_.session.get_max_io_size());
  }
  [[nodiscard]] std::string_view get_source() const {
    return {reinterpret_cast<const char*>(transfer_->source) + position_, get_request_size()};
  }

  std::optional<size_t> decode_read(Reply& reply) {
    nfs::ReadResult result;
    if (!reply.take_result(result) || result.data.size() > get_request_size() ||
        (result.data.empty() && !result.is_end_of_file)) {
      return std::nullopt;
    }
    std::memcpy(transfer_->destination + position_, result.data.data(), result.data.size());
    store_in_cache(result.data);
    if (result.is_end_of_file) {
      transfer_->size = std::min(transfer_->size, position_ + result.data.size());
    }
    return result.data.size();
  }

  void store_in_cache(std::string_view data) {
    if (transfer_->size > kMaxCachedReadSize || data.empty() ||
        !core_.may_cache(file_,
                         *LockRange::from_length(transfer_->offset + position_, data.size())) ||
        cache_version_ != file_.cache.get_version()) {
      return;
    }
    if (core_.cached_byte_count >= kMaxCacheSize) {
      for (const auto& [handle, file] : core_.files) file->cache.clear();
    }
    file_.cache.store_data(transfer_->offset + position_, data);
  }

  std::optional<size_t> decode_write(Reply& reply) {
    nfs::WriteResult result;
    if (!reply.take_result(result) || result.count == 0 || result.count > get_request_size()) {
      return std::nullopt;
    }
    record_write(core_, file_, transfer_->offset + position_, get_source().substr(0, result.count),
                 result);
    return result.count;
  }

  void finish() {
    Transfer& transfer = *transfer_;
    if (--transfer.stream_count > 0) return;
    if (transfer.source != nullptr) file_.cache.invalidate_range(transfer.offset, transfer.size);
    transfer.pin.release();
    if (transfer.error) {
      complete_once(transfer.read_callback, tl::make_unexpected(*transfer.error));
      complete_once(transfer.write_callback, tl::make_unexpected(*transfer.error));
    } else {
      complete_once(transfer.read_callback, transfer.size);
      complete_once(transfer.write_callback, {});
    }
  }

  CoreState& core_;
  std::shared_ptr<Transfer> transfer_;
  FileState& file_;
  size_t position_ = 0;
  size_t end_position_ = 0;
  uint64_t cache_version_ = 0;
  std::optional<Stability> write_attempt_;  // Set while a WRITE is in flight.
};

void start_transfer(CoreState& core, Transfer description) {
  const auto transfer = std::make_shared<Transfer>(std::move(description));
  transfer->pin = FilePin{core, transfer->open->file};
  const size_t chunk_count = (transfer->size - 1) / core.session.get_max_io_size() + 1;
  for (size_t index = 0; index < std::min(chunk_count, kMaxStreamCount); ++index) {
    core.session.submit(std::make_shared<TransferStream>(core, transfer));
  }
}

}  // namespace

void read_file(CoreState& core, const OpenReference& open, uint64_t offset,
               std::span<std::byte> buffer, Callback<size_t> callback) {
  if (const auto usable = check_open(core, *open, nfs::kShareRead); !usable) {
    return callback(tl::make_unexpected(usable.error()));
  }
  if (buffer.empty() || offset >= kMaxFileOffset) return callback(0);
  FileState& file = *open->file;
  const LockRange range{offset, offset + buffer.size() - 1};
  if (!core.may_cache(file, range)) {
    ++file.ranges.server_read_count;
    file.ranges.missed_read = range;
    core.schedule_advance(file);
  } else if (!file.cache.read_data(offset, buffer)) {
    ++file.ranges.server_read_count;
  } else {
    file.locks.count_cached_read();
    ++core.statistics.cached_read_count;
    return callback(buffer.size());
  }
  start_transfer(core, {.open = open,
                        .offset = offset,
                        .size = std::min<uint64_t>(buffer.size(), kMaxFileOffset - offset),
                        .destination = buffer.data(),
                        .read_callback = std::move(callback)});
}

void write_file(CoreState& core, const OpenReference& open, uint64_t offset,
                std::span<const std::byte> data, Stability stability, Callback<void> callback) {
  if (auto usable = check_open(core, *open, nfs::kShareWrite); !usable || data.empty()) {
    return callback(std::move(usable));
  }
  if (offset > kMaxFileOffset || data.size() > kMaxFileOffset - offset) {
    return callback(tl::make_unexpected(
        make_errno_error(EFBIG, fmt::format("write offset={} size={}", offset, data.size()))));
  }
  start_transfer(core, {.open = open,
                        .offset = offset,
                        .size = data.size(),
                        .source = data.data(),
                        .stability = stability,
                        .write_callback = std::move(callback)});
}

void commit_file(CoreState& core, const OpenReference& open, Callback<void> callback) {
  if (auto usable = check_open(core, *open); !usable) return callback(std::move(usable));
  call_when_committed(core, *open->file, [file = open->file, callback = std::move(callback)] {
    callback(take_commit_result(*file));
  });
}

}  // namespace rangefs::client
