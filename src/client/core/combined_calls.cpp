#include "client/core/combined_calls.h"

#include "client/data/read_requests.h"
#include "client/data/write_requests.h"
#include "client/locking/lock_requests.h"

namespace rangefs::client {
namespace {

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
  acquire_lock(core, id, open, request,
               [&core, open, request, buffer, callback = std::move(callback)](Result<Grantor> grantor) mutable {
                 if (!grantor) return callback(tl::make_unexpected(std::move(grantor.error())));
                 read_locked_range(core, open, request, *grantor, buffer, std::move(callback));
               });
}

void read_locked_range(CoreState& core, const OpenReference& open, const LockRequest& request,
                       Grantor grantor, std::span<std::byte> buffer, Callback<LockedRead> callback) {
  read_file(core, open, request.range.offset, buffer,
            [&core, open, request, grantor, callback = std::move(callback)](Result<size_t> size) mutable {
              if (size) return callback(LockedRead{grantor, *size});
              unlock_range(core, open, request.range, request.owner,
                           [error = std::move(size.error()), callback = std::move(callback)](const Result<void>&) {
                             callback(tl::make_unexpected(error));
                           });
            });
}

void write_and_unlock(CoreState& core, const OpenReference& open, Range range,
                      std::span<const std::byte> data, Stability stability, LockOwner owner,
                      Callback<void> callback) {
  if (const auto valid = convert_range(range); !valid) return callback(tl::make_unexpected(valid.error()));
  write_file(core, open, range.offset, data, stability,
             [&core, open, range, owner, callback = std::move(callback)](Result<void> result) mutable {
               if (!result) return callback(std::move(result));
               unlock_range(core, open, range, owner, std::move(callback));
             });
}

}  // namespace rangefs::client
