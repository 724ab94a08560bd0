#include "client/data/read_ahead.h"

#include "client/data/transfer.h"
#include "client/data/uncommitted_writes.h"

namespace rangefs::client {
namespace {

constexpr uint64_t kMinWindowSize = 32 << 10;
/// A recall arrives behind the replies that are on their way: up to two windows.
constexpr uint64_t kMaxWindowSize = 256 << 10;
constexpr uint64_t kMinStreamSize = 64 << 20;

/// A READ that only fills the cache. Its failure is left for a real read to find.
class FetchRequest final : public Request {
 public:
  FetchRequest(CoreState& core, const OpenReference& open, uint64_t offset, uint64_t end)
      : core_(core),
        pin_(core, open->file),
        fetch_(pin_->read_ahead.fetches.insert(pin_->read_ahead.fetches.end(), {offset, end})),
        pattern_(get_scan_pattern(core, *open)) {
    credentials = open->credentials;
    is_idempotent = true;
  }

  bool encode(CallBuilder& builder) override {
    io_.unlink();
    if (defer_during_recovery(core_, pin_.get(), *this)) return false;
    if (!may_cache_bytes(core_, *pin_, fetch_->offset, get_size())) {
      finish_fetch();
      return false;
    }
    pin_->cache.track_io(io_, fetch_->offset, get_size());
    builder.add_operations(nfs::PutFhArgs{pin_->handle},
                           nfs::ReadArgs{pin_->open_stateid, fetch_->offset, get_size()});
    return true;
  }

  void handle_reply(Reply& reply) override {
    nfs::ReadResult result;
    reply.skip_results(1);
    if (reply.take_result(result) && result.data.size() <= get_size()) {
      store_read_result(core_, *pin_, io_, fetch_->offset, result, pattern_);
    }
    finish_fetch();
  }

  void handle_failure(const Error& /*error*/) override { finish_fetch(); }

 private:
  [[nodiscard]] uint32_t get_size() const { return fetch_->end - fetch_->offset; }

  void finish_fetch() {
    io_.unlink();
    const auto waiters = std::move(fetch_->waiters);
    pin_->read_ahead.fetches.erase(fetch_);
    for (const auto& waiter : waiters) waiter();
    pin_.release();
  }

  CoreState& core_;
  FilePin pin_;
  std::list<ReadAhead::Fetch>::iterator fetch_;
  AccessPattern pattern_;
  PendingIo io_;
};

uint64_t get_window_size(const CoreState& core, const ReadAhead& state) {
  const uint64_t size = std::min<uint64_t>(
      {std::clamp(2 * state.detector.get_run_size(), kMinWindowSize, kMaxWindowSize),
       core.session.get_max_io_size(), core.shared->block_pool.get_scan_bytes() / 2});
  return size / Block::kSize * Block::kSize;
}

/// The highest block boundary up to `limit` below which all bytes from `offset` may be cached, or
/// `offset`.
uint64_t find_cacheable_end(const CoreState& core, FileState& file, uint64_t offset,
                            uint64_t limit) {
  uint64_t low_index = offset / Block::kSize;
  uint64_t high_index = std::min(limit, kMaxFileOffset) / Block::kSize;
  for (uint64_t index = high_index; low_index < high_index;
       index = (low_index + high_index + 1) / 2) {
    if (may_cache_bytes(core, file, offset, index * Block::kSize - offset)) {
      low_index = index;
    } else {
      high_index = index - 1;
    }
  }
  return std::max(offset, low_index * Block::kSize);
}

}  // namespace

void start_read_ahead(CoreState& core, const OpenReference& open, uint64_t missing_offset,
                      uint64_t end) {
  FileState& file = *open->file;
  ReadAhead& state = file.read_ahead;
  const uint64_t window_size = get_window_size(core, state);
  if (window_size == 0)
    return state.trigger_offset.store(kMaxFileOffset, std::memory_order_relaxed);
  if (state.end_offset > end + 2 * kMaxWindowSize) state.end_offset = 0;  // Of an earlier scan.
  if (missing_offset < std::min(end, state.end_offset) &&
      find_fetch(file, missing_offset) == nullptr) {
    // What was read ahead has been evicted or invalidated, so a large window may be wasted again.
    state.end_offset = 0;
    return state.detector.restart_run(end);
  }
  uint64_t offset = std::max(missing_offset, state.end_offset);
  while (offset < end + window_size) {
    offset = file.cache.find_missing_offset(offset, offset + window_size);
    if (file.cache.find_missing_offset(offset, offset + 1) != offset) continue;
    const uint64_t fetch_end = find_cacheable_end(core, file, offset, offset + window_size);
    if (fetch_end == offset) break;
    core.session.submit(std::make_shared<FetchRequest>(core, open, offset, fetch_end));
    offset = fetch_end;
  }
  state.end_offset = offset;
  state.trigger_offset.store(offset < end + window_size ? offset : offset - window_size,
                             std::memory_order_relaxed);
}

AccessPattern get_scan_pattern(const CoreState& core, const OpenInstance& open) {
  const uint64_t size =
      std::max(open.node.attributes.size, open.file->read_ahead.detector.get_run_size());
  return size > std::max(kMinStreamSize, core.shared->block_pool.get_scan_bytes())
             ? AccessPattern::kStream
             : AccessPattern::kScan;
}

ReadAhead::Fetch* find_fetch(FileState& file, uint64_t offset) {
  for (ReadAhead::Fetch& fetch : file.read_ahead.fetches) {
    if (fetch.offset <= offset && offset < fetch.end) return &fetch;
  }
  return nullptr;
}

void store_read_result(CoreState& core, FileState& file, PendingIo& io, uint64_t offset,
                       const nfs::ReadResult& result, AccessPattern pattern) {
  if (!result.data.empty() && may_cache_bytes(core, file, offset, result.data.size())) {
    file.locks.visit_contents(
        [](auto& contents) { return contents.has_read_during_change = true; });
    file.cache.store_read(io, std::as_bytes(std::span{result.data}), pattern);
  }
  if (result.is_end_of_file && core.may_cache(file)) {
    file.cache.store_end_of_file(io, result.data.size());
  }
}

}  // namespace rangefs::client
