#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <mutex>

#include "locks/lock_table.h"
#include "rangefs/types.h"

namespace rangefs::mount {

struct OpenHandle;

/// The open file descriptions through which each owner has requested fcntl locks on one file.
///
/// An OFD lock ends at its description's RELEASE. So does a POSIX lock that was granted after its
/// descriptor was closed: the kernel fails that call with EBADF, and sends no unlock. The same
/// owner's locks through other descriptions must stay. Thread-safe.
class LockOwnerTable {
 public:
  /// A lock request, which is pending until this is destroyed.
  class Request {
   public:
    Request(std::shared_ptr<LockOwnerTable> table, const OpenHandle& handle,
            const client::LockRequest& lock);
    ~Request();
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;

    void record_grant();

   private:
    friend LockOwnerTable;

    std::shared_ptr<LockOwnerTable> table_;
    uint64_t owner_id_;
    HeldLock use_;
  };

  struct Release {
    uint64_t owner_id = 0;
    std::optional<client::Range> range;  ///< All of the owner's locks if absent.
  };

  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] std::vector<uint64_t> list_owners(const OpenHandle& handle) const;
  void record_unlock(uint64_t owner_id, client::Range range);
  /// For a FLUSH, which ends the owner's locks but not its pending requests.
  void record_close(uint64_t owner_id);
  /// For a RELEASE. Returns what must be unlocked.
  [[nodiscard]] std::vector<Release> remove_handle(const OpenHandle& handle);

 private:
  /// Each OwnerId in here is the address of an OpenHandle.
  struct Owner {
    absl::flat_hash_set<OwnerId> handles;
    std::vector<const Request*> pending_requests;
    LockTable granted_ranges;  ///< All are shared, whatever the type of the lock.
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Owner> owners_;
};

}  // namespace rangefs::mount
