#include "client/data/read_requests.h"

#include <cstring>

#include "client/data/read_ahead.h"
#include "client/data/record_lease.h"
#include "client/data/transfer.h"

namespace rangefs::client {
namespace {

/// A larger read counts as a scan by itself, and is efficient without read-ahead.
constexpr size_t kMaxSmallReadSize = 128 << 10;

struct ReadCall : Transfer {
  std::byte* destination = nullptr;
  AccessPattern pattern = AccessPattern::kRandom;
  Callback<size_t> callback;
};

class ReadStream final : public TransferStream {
 public:
  ReadStream(CoreState& core, std::shared_ptr<ReadCall> call)
      : TransferStream(core, *call), call_(std::move(call)) {
    is_idempotent = true;
  }

 private:
  void encode_chunk(CallBuilder& builder, size_t position, uint32_t size) override {
    const uint64_t offset = call_->offset + position;
    // Whole blocks also serve the neighbors of a small record.
    const uint32_t prefix_size = offset % Block::kSize;
    const uint32_t block_size =
        (prefix_size + size + Block::kSize - 1) / Block::kSize * Block::kSize;
    const bool reads_blocks = std::exchange(may_read_blocks_, false) &&
                              block_size <= core_.session.get_max_io_size() &&
                              core_.shared->block_pool.get_capacity_bytes() > 0 &&
                              may_cache_bytes(core_, file_, offset - prefix_size, block_size);
    prefix_size_ = reads_blocks ? prefix_size : 0;
    request_size_ = reads_blocks ? block_size : size;
    const bool is_bulk =
        call_->pattern == AccessPattern::kStream && call_->size > kMaxSmallReadSize;
    if (!is_bulk && (reads_blocks || may_cache_bytes(core_, file_, offset, size))) {
      file_.cache.track_io(io_, offset - prefix_size_, request_size_);
    }
    builder.add_operations(nfs::ReadArgs{file_.open_stateid, offset - prefix_size_, request_size_});
    encode_piggyback(builder, LockKind::kShared);
  }

  std::optional<size_t> decode_chunk(Reply& reply, size_t position, uint32_t size) override {
    nfs::ReadResult result;
    if (!reply.take_result(result) || result.data.size() > request_size_ ||
        (result.data.empty() && !result.is_end_of_file)) {
      return std::nullopt;
    }
    store_read_result(core_, file_, io_, call_->offset + position - prefix_size_, result,
                      call_->pattern);
    const auto rest = result.data.substr(std::min<size_t>(prefix_size_, result.data.size()));
    const size_t count = rest.copy(reinterpret_cast<char*>(call_->destination) + position, size);
    if (result.is_end_of_file) call_->size = std::min(call_->size, position + rest.size());
    return count;
  }

  void end_attempt() override { io_.unlink(); }

  void complete_transfer() override {
    if (call_->error) return complete_once(call_->callback, tl::make_unexpected(*call_->error));
    complete_once(call_->callback, call_->size);
  }

  std::shared_ptr<ReadCall> call_;
  PendingIo io_;
  uint32_t prefix_size_ = 0;  // Requested before the caller's bytes.
  uint32_t request_size_ = 0;
  bool may_read_blocks_ = true;  // Only once: a server may return less than the prefix.
};

/// Serves `call` from the cache, after a read-ahead in flight, or from the server.
void continue_read(CoreState& core, ReadCall call, bool reads_ahead) {
  const OpenReference open = call.open;
  FileState& file = *open->file;
  if (!may_cache_bytes(core, file, call.offset, call.size)) {
    ++file.ranges.server_read_count;
    file.ranges.missed_read = {call.offset, call.offset + call.size - 1};
    core.schedule_advance(file);
    return start_transfer<ReadStream>(core, std::move(call));
  }
  const uint64_t end = call.offset + call.size;
  if (const auto size =
          file.cache.read_data(call.offset, {call.destination, call.size}, call.pattern)) {
    if (reads_ahead) start_read_ahead(core, open, end, end);
    ++file.ranges.server_read_count;
    ++core.statistics.cached_read_count;
    return call.callback(*size);
  }
  const uint64_t missing_offset = file.cache.find_missing_offset(call.offset, end);
  if (reads_ahead) start_read_ahead(core, open, missing_offset, end);
  ReadAhead::Fetch* fetch = find_fetch(file, missing_offset);
  if (fetch == nullptr) {
    ++file.ranges.server_read_count;
    return start_transfer<ReadStream>(core, std::move(call));
  }
  fetch->waiters.emplace_back(
      [&core, call = std::move(call)]() mutable { continue_read(core, std::move(call), false); });
}

}  // namespace

void read_file(CoreState& core, const OpenReference& open, uint64_t offset,
               std::span<std::byte> buffer, Callback<size_t> callback) {
  if (const auto usable = check_open(core, *open, nfs::kShareRead); !usable) {
    return callback(tl::make_unexpected(usable.error()));
  }
  if (buffer.empty() || offset >= kMaxFileOffset) return callback(0);
  const size_t size = std::min<uint64_t>(buffer.size(), kMaxFileOffset - offset);
  ScanDetector& detector = open->file->read_ahead.detector;
  // Nothing would be left of a small file once its scan was certain.
  const bool is_sequential =
      detector.is_scan(offset) ||
      (offset == 0 && detector.get_run_size() == 0 && size < open->node.attributes.size &&
       open->node.attributes.size <= kMaxSmallFileSize);
  detector.record_read(offset, size);
  if (try_read_leased_record(core, *open->file, offset, buffer)) return callback(size);
  continue_read(core,
                {{.open = open, .offset = offset, .size = size},
                 buffer.data(),
                 is_sequential || size > kMaxSmallReadSize ? get_scan_pattern(core, *open)
                                                           : AccessPattern::kRandom,
                 std::move(callback)},
                is_sequential && size <= kMaxSmallReadSize);
}

std::optional<size_t> read_in_fast_path(OpenInstance& open, const LocalLocks::Contents& contents,
                                        uint64_t offset, std::span<std::byte> buffer,
                                        TimePoint now) {
  FileState& file = *open.file;
  if (buffer.empty() || buffer.size() > kMaxSmallReadSize ||
      offset > kMaxFileOffset - buffer.size() || (open.share_access & nfs::kShareRead) == 0) {
    return std::nullopt;
  }
  const uint64_t end = offset + buffer.size();
  ScanDetector& detector = file.read_ahead.detector;
  const bool is_sequential = detector.is_scan(offset);
  if (is_sequential && end > file.read_ahead.trigger_offset.load(std::memory_order_relaxed)) {
    return std::nullopt;
  }
  if (now >= file.lease.get_deadline() || open.is_closed.load(std::memory_order_relaxed) ||
      file.is_client_halted.load(std::memory_order_relaxed) ||
      contents.delegated.get_authority({offset, end - 1}) == Authority::kNone) {
    return std::nullopt;
  }
  const std::optional<size_t> size = file.cache.read_data(
      offset, buffer, is_sequential ? AccessPattern::kScan : AccessPattern::kRandom);
  if (!size) return std::nullopt;
  detector.record_read(offset, buffer.size());
  file.locks.count_cached_read();
  return size;
}

std::optional<size_t> try_cached_read(OpenInstance& open, uint64_t offset,
                                      std::span<std::byte> buffer, TimePoint now) {
  std::optional<size_t> size;
  open.file->locks.try_fast_path([&](LocalLocks::Contents& contents) {
    size = read_in_fast_path(open, contents, offset, buffer, now);
    return size.has_value();
  });
  return size;
}

}  // namespace rangefs::client
