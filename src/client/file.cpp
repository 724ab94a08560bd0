#include "client/core/change_requests.h"
#include "client/core/combined_calls.h"
#include "client/core/copy_request.h"
#include "client/core/namespace_requests.h"
#include "client/core/sparse_requests.h"
#include "client/data/read_requests.h"
#include "client/data/write_requests.h"
#include "client/driver/open_file.h"
#include "client/locking/lock_requests.h"
#include "client/model/file_state.h"
#include "rangefs/client.h"

namespace rangefs::client {
namespace {

using FilePointer = std::shared_ptr<OpenFile>;

tl::unexpected<Error> make_closed_error() {
  return tl::make_unexpected(Error{.code = ErrorCode::kBadFile, .detail = "the file is not open"});
}

/// Calls `start(core, now, callback)` and waits for the callback.
template <typename T, typename Start>
Result<T> call_blocking(const FilePointer& file, const Start& start) {
  if (!file) return make_closed_error();
  return file->driver->call_blocking<T>(
      [&](TimePoint now, Callback<T> done) { start(file->get_core(), now, std::move(done)); });
}

template <typename T, typename Start>
void call_async(const FilePointer& file, Callback<T> callback, const Start& start) {
  if (!file) {
    if (callback) callback(make_closed_error());
    return;
  }
  // A callback that runs inside this call may destroy the last File.
  const FilePointer reference = file;  // NOLINT(performance-unnecessary-copy-initialization)
  reference->driver->call_async(std::move(callback), [&](TimePoint now, Callback<T> done) {
    start(reference->get_core(), now, std::move(done));
  });
}

/// The time for a call in the fast path, or nothing if that is off.
std::optional<TimePoint> enter_fast_path(const FilePointer& file) {
  if (!file || !ClientCore::may_lock_locally(*file->open) || file->driver->is_inherited()) {
    return std::nullopt;
  }
  const auto [now, uncounted_time] = file->driver->read_clock();
  return uncounted_time == Duration::zero() ? std::optional{now} : std::nullopt;
}

bool try_local_lock(const FilePointer& file, const LockRequest& request) {
  const std::optional<TimePoint> now = enter_fast_path(file);
  return now && ClientCore::try_local_lock(*file->open, request, *now);
}

bool try_local_unlock(const FilePointer& file, Range range, LockOwner owner) {
  return file && !file->driver->is_inherited() &&
         ClientCore::try_local_unlock(*file->open, range, owner, BootClock::get_recent_time());
}

std::optional<size_t> try_cached_read(const FilePointer& file, uint64_t offset,
                                      std::span<std::byte> buffer) {
  const std::optional<TimePoint> now = enter_fast_path(file);
  return now ? try_cached_read(*file->open, offset, buffer, *now) : std::nullopt;
}

std::optional<size_t> try_local_lock_and_read(const FilePointer& file, const LockRequest& request,
                                              std::span<std::byte> buffer) {
  const std::optional<TimePoint> now = enter_fast_path(file);
  return now ? ClientCore::try_local_lock_and_read(*file->open, request, buffer, *now)
             : std::nullopt;
}

/// Encloses an asynchronous call whose callback may run inside it, and may start the next one.
/// From a small depth on such a call leaves the fast path, so that the driver runs the callback.
class NestingScope {
 public:
  NestingScope() { ++depth_; }
  ~NestingScope() { --depth_; }
  NestingScope(const NestingScope&) = delete;
  NestingScope& operator=(const NestingScope&) = delete;

  /// `file`, or no file if the call must leave the fast path.
  [[nodiscard]] const FilePointer& filter_file(const FilePointer& file) const {
    return depth_ <= kMaxDepth ? file : no_file_;
  }

 private:
  static constexpr int kMaxDepth = 16;
  static inline thread_local int depth_ = 0;
  const FilePointer no_file_;
};

/// A `start` for the two functions above that calls `function(state, open, arguments...,
/// callback)`.
auto bind_request(const FilePointer& file, auto function, auto... arguments) {
  return [&file, function, arguments...](ClientCore& core, TimePoint now, auto done) {
    core.execute(
        now, [&](CoreState& state) { function(state, file->open, arguments..., std::move(done)); });
  };
}

}  // namespace

OpenFile::~OpenFile() {
  if (open->is_closed) return;
  driver->call_async(
      [&](TimePoint now) { get_core().close(open, now, [](const Result<void>&) {}); });
}

Result<Grantor> File::lock(const LockRequest& request) const {
  if (try_local_lock(open_file_, request)) return Grantor::kLocal;
  return call_blocking<Grantor>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.lock(RequestId{}, open_file_->open, request, now, std::move(done));
  });
}

RequestId File::lock_async(const LockRequest& request, Callback<Grantor> callback) const {
  const NestingScope scope;
  if (try_local_lock(scope.filter_file(open_file_), request)) {
    if (callback) callback(Grantor::kLocal);
    return RequestId{};
  }
  const RequestId id = open_file_ ? open_file_->driver->allocate_request_id() : RequestId{};
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.lock(id, open_file_->open, request, now, std::move(done));
  });
  return id;
}

Result<void> File::unlock(Range range, LockOwner owner) const {
  if (try_local_unlock(open_file_, range, owner)) return {};
  return call_blocking<void>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.unlock(open_file_->open, range, owner, now, std::move(done));
  });
}

void File::unlock_async(Range range, LockOwner owner, Callback<void> callback) const {
  const NestingScope scope;
  if (try_local_unlock(scope.filter_file(open_file_), range, owner)) {
    if (callback) callback({});
    return;
  }
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.unlock(open_file_->open, range, owner, now, std::move(done));
  });
}

Result<void> File::unlock_all(LockOwner owner) const {
  return call_blocking<void>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.unlock_all(open_file_->open, owner, now, std::move(done));
  });
}

void File::unlock_all_async(LockOwner owner, Callback<void> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.unlock_all(open_file_->open, owner, now, std::move(done));
  });
}

Result<std::optional<ConflictingLock>> File::test_lock(const LockRequest& request) const {
  return call_blocking<std::optional<ConflictingLock>>(
      open_file_, [&](ClientCore& core, TimePoint now, auto done) {
        core.test_lock(open_file_->open, request, now, std::move(done));
      });
}

void File::test_lock_async(const LockRequest& request,
                           Callback<std::optional<ConflictingLock>> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.test_lock(open_file_->open, request, now, std::move(done));
  });
}

Result<size_t> File::read(uint64_t offset, std::span<std::byte> buffer) const {
  if (const auto size = try_cached_read(open_file_, offset, buffer)) return *size;
  return call_blocking<size_t>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.read(open_file_->open, offset, buffer, now, std::move(done));
  });
}

void File::read_async(uint64_t offset, std::span<std::byte> buffer,
                      Callback<size_t> callback) const {
  const NestingScope scope;
  if (const auto size = try_cached_read(scope.filter_file(open_file_), offset, buffer)) {
    if (callback) callback(*size);
    return;
  }
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.read(open_file_->open, offset, buffer, now, std::move(done));
  });
}

Result<void> File::write(uint64_t offset, std::span<const std::byte> data,
                         Stability stability) const {
  return call_blocking<void>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.write(open_file_->open, offset, data, stability, now, std::move(done));
  });
}

void File::write_async(uint64_t offset, std::span<const std::byte> data, Stability stability,
                       Callback<void> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.write(open_file_->open, offset, data, stability, now, std::move(done));
  });
}

Result<uint64_t> File::append(std::span<const std::byte> data, Stability stability) const {
  return call_blocking<uint64_t>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.append(open_file_->open, data, stability, now, std::move(done));
  });
}

void File::append_async(std::span<const std::byte> data, Stability stability,
                        Callback<uint64_t> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.append(open_file_->open, data, stability, now, std::move(done));
  });
}

void File::append_async(std::span<const std::byte> data, Stability stability, AppendOptions options,
                        Callback<uint64_t> callback) const {
  append_async(data, stability, options, nullptr, std::move(callback));
}

void File::append_async(std::span<const std::byte> data, Stability stability, AppendOptions options,
                        std::function<bool()> may_send, Callback<uint64_t> callback) const {
  const auto start = [&](CoreState& core, const OpenReference& open, Callback<uint64_t> done) {
    append_file(core, open, data, stability, options, std::move(done), std::move(may_send));
  };
  call_async(open_file_, std::move(callback), bind_request(open_file_, start));
}

void File::write_async(uint64_t offset, std::span<const std::byte> data, Stability stability,
                       std::function<bool()> may_send, Callback<void> callback) const {
  const auto start = [&](CoreState& core, const OpenReference& open, Callback<void> done) {
    write_file(core, open, offset, data, stability, std::move(done), std::move(may_send));
  };
  call_async(open_file_, std::move(callback), bind_request(open_file_, start));
}

Result<LockedRead> File::lock_and_read(const LockRequest& request,
                                       std::span<std::byte> buffer) const {
  if (const auto size = try_local_lock_and_read(open_file_, request, buffer)) {
    return LockedRead{Grantor::kLocal, *size};
  }
  return call_blocking<LockedRead>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.lock_and_read(RequestId{}, open_file_->open, request, buffer, now, std::move(done));
  });
}

RequestId File::lock_and_read_async(const LockRequest& request, std::span<std::byte> buffer,
                                    Callback<LockedRead> callback) const {
  const NestingScope scope;
  if (const auto size = try_local_lock_and_read(scope.filter_file(open_file_), request, buffer)) {
    if (callback) callback(LockedRead{Grantor::kLocal, *size});
    return RequestId{};
  }
  const RequestId id = open_file_ ? open_file_->driver->allocate_request_id() : RequestId{};
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.lock_and_read(id, open_file_->open, request, buffer, now, std::move(done));
  });
  return id;
}

Result<void> File::write_and_unlock(Range range, std::span<const std::byte> data,
                                    Stability stability, LockOwner owner) const {
  return call_blocking<void>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.write_and_unlock(open_file_->open, range, data, stability, owner, now, std::move(done));
  });
}

void File::write_and_unlock_async(Range range, std::span<const std::byte> data, Stability stability,
                                  LockOwner owner, Callback<void> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.write_and_unlock(open_file_->open, range, data, stability, owner, now, std::move(done));
  });
}

Result<void> File::commit() const {
  return call_blocking<void>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.commit(open_file_->open, now, std::move(done));
  });
}

void File::commit_async(Callback<void> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.commit(open_file_->open, now, std::move(done));
  });
}

Result<void> File::close() const {
  return call_blocking<void>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.close(open_file_->open, now, std::move(done));
  });
}

void File::close_async(Callback<void> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.close(open_file_->open, now, std::move(done));
  });
}

Result<Attributes> File::get_attributes() const {
  return call_blocking<Attributes>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.execute(now, [&](CoreState& state) {
      client::get_attributes(state, open_file_->open, std::move(done));
    });
  });
}

Result<Attributes> File::set_size(uint64_t size) const {
  return call_blocking<Attributes>(open_file_, [&](ClientCore& core, TimePoint now, auto done) {
    core.execute(now, [&](CoreState& state) {
      set_attributes(state, open_file_->open, {.size = size}, std::move(done));
    });
  });
}

void File::set_size_async(uint64_t size, Callback<Attributes> callback) const {
  set_size_async(size, nullptr, std::move(callback));
}

void File::set_size_async(uint64_t size, std::function<bool()> may_send,
                          Callback<Attributes> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.execute(now, [&](CoreState& state) {
      set_attributes(state, open_file_->open, {.size = size, .may_send = std::move(may_send)},
                     std::move(done));
    });
  });
}

void File::confirm_size_async(uint64_t size, Callback<Attributes> callback) const {
  call_async(open_file_, std::move(callback), [&](ClientCore& core, TimePoint now, auto done) {
    core.execute(now, [&](CoreState& state) { confirm_size(state, open_file_->open, size, done); });
  });
}

Result<void> File::allocate(Range range) const {
  return call_blocking<void>(open_file_, bind_request(open_file_, allocate_range, range, nullptr));
}

void File::allocate_async(Range range, Callback<void> callback) const {
  allocate_async(range, nullptr, std::move(callback));
}

void File::allocate_async(Range range, std::function<bool()> may_send,
                          Callback<void> callback) const {
  call_async(open_file_, std::move(callback),
             bind_request(open_file_, allocate_range, range, std::move(may_send)));
}

Result<void> File::deallocate(Range range) const {
  return call_blocking<void>(open_file_,
                             bind_request(open_file_, deallocate_range, range, nullptr));
}

void File::deallocate_async(Range range, Callback<void> callback) const {
  deallocate_async(range, nullptr, std::move(callback));
}

void File::deallocate_async(Range range, std::function<bool()> may_send,
                            Callback<void> callback) const {
  call_async(open_file_, std::move(callback),
             bind_request(open_file_, deallocate_range, range, std::move(may_send)));
}

void File::copy_async(const File& source, Range source_range, uint64_t offset,
                      std::function<bool()> may_send, Callback<uint64_t> callback) const {
  const bool is_same_client =
      open_file_ && source.open_file_ && source.open_file_->driver == open_file_->driver;
  const CopySource copy_source{is_same_client ? source.open_file_->open : nullptr, source_range};
  call_async(open_file_, std::move(callback),
             bind_request(open_file_, copy_range, copy_source, offset, std::move(may_send)));
}

Result<uint64_t> File::find_data(uint64_t offset) const {
  return call_blocking<uint64_t>(
      open_file_, bind_request(open_file_, find_content, nfs::DataContent::kData, offset));
}

void File::find_data_async(uint64_t offset, Callback<uint64_t> callback) const {
  call_async(open_file_, std::move(callback),
             bind_request(open_file_, find_content, nfs::DataContent::kData, offset));
}

Result<uint64_t> File::find_hole(uint64_t offset) const {
  return call_blocking<uint64_t>(
      open_file_, bind_request(open_file_, find_content, nfs::DataContent::kHole, offset));
}

void File::find_hole_async(uint64_t offset, Callback<uint64_t> callback) const {
  call_async(open_file_, std::move(callback),
             bind_request(open_file_, find_content, nfs::DataContent::kHole, offset));
}

void File::watch_data_async(Callback<void> callback) const {
  call_async(open_file_, std::move(callback), bind_request(open_file_, watch_data));
}

const Node& File::get_node() const { return ClientCore::get_node(*open_file_->open); }

bool File::is_delegated() const {
  return open_file_ && ClientCore::is_delegated(*open_file_->open);
}

uint64_t File::get_delegation_serial() const {
  return open_file_ ? open_file_->open->file->delegation_serial.load() : 0;
}

std::optional<uint64_t> File::get_change_notice_count() const {
  if (!open_file_ || !open_file_->open->file->change_notices.is_supported) return std::nullopt;
  return open_file_->open->file->change_notices.count;
}

std::optional<uint64_t> File::get_change_lease_serial() const {
  if (!open_file_) return std::nullopt;
  const FileState& file = *open_file_->open->file;
  // In this order: a reply's flags are counted before it renews the lease.
  const auto [now, uncounted_time] = open_file_->driver->read_clock();
  if (!file.change_notices.has_leases || now + uncounted_time >= file.lease.get_deadline()) {
    return std::nullopt;
  }
  return file.change_notices.get_lease_serial();
}

bool File::has_locks() const {
  const auto test = [](CoreState& /*core*/, const OpenReference& open, const Callback<bool>& done) {
    done(open->file->locks.has_locks());
  };
  return call_blocking<bool>(open_file_, bind_request(open_file_, test)).value_or(false);
}

bool File::is_lost() const { return open_file_ && ClientCore::is_lost(*open_file_->open); }

std::chrono::nanoseconds File::get_lease_deadline() const {
  if (!open_file_) return {};
  // In this order, a pause that the cores learn of meanwhile is in one of the two.
  const Duration uncounted_time = open_file_->driver->read_clock().uncounted_time;
  return ClientCore::get_lease_deadline(*open_file_->open).time_since_epoch() - uncounted_time;
}

}  // namespace rangefs::client
