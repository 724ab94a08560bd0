#include "client/core/combined_calls.h"

#include "client/data/read_requests.h"
#include "client/data/write_requests.h"
#include "client/locking/lock_requests.h"
#include "client/locking/write_and_unlock.h"

namespace rangefs::client {
namespace {

/// The reply to a LOCK is cached, so it must fit the session's limit of 32 KiB.
constexpr size_t kMaxAttachedReadSize = 30 << 10;

void unlock_range(CoreState& core, const OpenReference& open, Range range, LockOwner owner,
                  Callback<void> callback) {
  release_locks(core, open, open->resolve_owner(owner), *convert_range(range), std::move(callback));
}

}  // namespace

void lock_and_read(CoreState& core, RequestId id, const OpenReference& open,
                   const LockRequest& request, std::span<std::byte> buffer,
                   Callback<LockedRead> callback) {
  if (const auto usable = check_open(core, *open, nfs::kShareRead); !usable) {
    return callback(tl::make_unexpected(usable.error()));
  }
  const bool fits_reply = !buffer.empty() && buffer.size() <= kMaxAttachedReadSize;
  const auto read = fits_reply ? std::make_shared<AttachedRead>(AttachedRead{buffer}) : nullptr;
  auto on_locked = [&core, open, request, buffer, read,
                    callback = std::move(callback)](Result<Grantor> grantor) mutable {
    if (!grantor) return callback(tl::make_unexpected(std::move(grantor.error())));
    if (read && read->byte_count) return callback(LockedRead{*grantor, *read->byte_count});
    read_locked_range(core, open, request, *grantor, buffer, std::move(callback));
  };
  acquire_lock(core, id, open, request, std::move(on_locked), read);
}

void read_locked_range(CoreState& core, const OpenReference& open, const LockRequest& request,
                       Grantor grantor, std::span<std::byte> buffer,
                       Callback<LockedRead> callback) {
  read_file(
      core, open, request.range.offset, buffer,
      [&core, open, request, grantor, callback = std::move(callback)](Result<size_t> size) mutable {
        if (size) return callback(LockedRead{grantor, *size});
        unlock_range(core, open, request.range, request.owner,
                     [error = std::move(size.error()), callback = std::move(callback)](
                         const Result<void>&) { callback(tl::make_unexpected(error)); });
      });
}

void write_and_unlock(CoreState& core, const OpenReference& open, Range range,
                      std::span<const std::byte> data, Stability stability, LockOwner owner,
                      Callback<void> callback) {
  const Result<LockRange> lock_range = convert_range(range);
  if (!lock_range) return callback(tl::make_unexpected(lock_range.error()));
  auto on_tried = [&core, open, range, data, stability, owner,
                   callback = std::move(callback)](const Result<bool>& is_done) mutable {
    if (!is_done || *is_done) return callback(is_done.map([](bool) {}));
    write_file(
        core, open, range.offset, data, stability,
        [&core, open, range, owner, callback = std::move(callback)](Result<void> result) mutable {
          if (!result) return callback(std::move(result));
          unlock_range(core, open, range, owner, std::move(callback));
        });
  };
  try_write_and_unlock(core, open, {open->resolve_owner(owner), *lock_range}, data,
                       std::move(on_tried));
}

}  // namespace rangefs::client
