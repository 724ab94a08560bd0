#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "storage/store_types.h"

namespace rangefs {

struct Client;
struct Compound;

/// Which clients may use the names and attributes of which files without a request. One lease
/// covers a batch of entries of one directory. It is short and never renewed, and one recall ends
/// all of it. See journal/design/state/entry-leases.md. Thread-safe. Performs no I/O.
class EntryLeaseTable {
 public:
  static constexpr Duration kMaxLease = std::chrono::milliseconds{50};
  static constexpr size_t kMaxFileCount = 262'144;

  struct Lease {
    std::weak_ptr<Client> client;
    FileId directory_id = 0;
    uint64_t serial = 0;
  };

  /// A `lease` of 0 grants nothing.
  explicit EntryLeaseTable(Duration lease) : lease_(std::min(lease, kMaxLease)) {}

  [[nodiscard]] Duration get_duration() const { return lease_; }
  /// The previous server instance may have granted leases on any file until `start_time`. Call it
  /// before the first request.
  void inherit_leases(TimePoint start_time);
  /// Whether any lease may be in use. Takes no mutex.
  [[nodiscard]] bool has_leases(TimePoint now) const { return now < last_expiry_.load(); }

  /// Returns the serial of a lease without files.
  [[nodiscard]] uint64_t begin_lease(std::weak_ptr<Client> client, FileId directory_id,
                                     TimePoint now);
  /// Refuses if the lease has been recalled, or a change has just waited for the file. Requires the
  /// file's mutex.
  [[nodiscard]] bool try_add_file(uint64_t serial, FileId file_id, TimePoint now);

  struct Change {
    TimePoint ready_time;        ///< The change must wait until then, or until it is woken.
    std::vector<Lease> recalls;  ///< To send.
  };
  /// Recalls the file's leases, also those of the client that changes it. Requires the file's mutex
  /// until the change is made. Call again before the change, if it has had to wait.
  [[nodiscard]] Change request_change(FileId file_id, const std::weak_ptr<Compound>& waiter,
                                      TimePoint now);
  /// The holder has answered the recall. Returns the waiters to wake.
  [[nodiscard]] std::vector<std::weak_ptr<Compound>> release_lease(uint64_t serial);

 private:
  struct LeaseState {
    Lease lease;
    TimePoint expiry;
    bool is_recalled = false;
    bool is_released = false;
    std::vector<FileId> file_ids;
    std::vector<std::weak_ptr<Compound>> waiters;
  };
  struct LeasedFile {
    std::vector<uint64_t> serials;
    TimePoint change_deadline;  ///< Until then the file is not leased again.
  };

  /// These require `mutex_`.
  LeaseState* find_lease(uint64_t serial);
  void remove_old_leases(TimePoint now);

  const Duration lease_;
  TimePoint inherited_expiry_;
  std::atomic<TimePoint> last_expiry_{};
  std::mutex mutex_;               // Follows a file's mutex.
  std::deque<LeaseState> leases_;  // By serial, without gaps.
  uint64_t last_serial_ = 0;
  absl::flat_hash_map<FileId, LeasedFile> files_;
};

}  // namespace rangefs
