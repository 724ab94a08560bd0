#include "state/model/directory_lease_table.h"

#include <utility>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSlotCount = 16'381;
/// How long a change keeps other clients from leasing its directory. The longer time, after a
/// change that had to wait, bounds the share of time that is spent waiting.
constexpr Duration kHoldoff = 100ms;
constexpr Duration kHoldoffAfterWait = 500ms;

}  // namespace

void DirectoryLeaseTable::Deadlines::extend_deadline(uint64_t client_serial, TimePoint deadline) {
  if (std::exchange(client_serial_, client_serial) != client_serial) {
    other_deadline_ = get_latest_deadline();
    deadline_ = {};
  }
  deadline_ = std::max(deadline_, deadline);
}

DirectoryLeaseTable::DirectoryLeaseTable(Duration duration, TimePoint start_time)
    : duration_(duration),
      inherited_expiry_(start_time + duration),
      slots_(duration > Duration{} ? kSlotCount : 1) {}

Duration DirectoryLeaseTable::grant_lease(FileId directory_id, uint64_t client_serial,
                                          TimePoint now) {
  if (is_contended(directory_id, client_serial, now)) return {};
  get_slot(directory_id).leases.extend_deadline(client_serial, now + duration_);
  return duration_;
}

Duration DirectoryLeaseTable::request_change(FileId directory_id, uint64_t client_serial,
                                             TimePoint now) {
  if (duration_ == Duration{}) return {};
  Slot& slot = get_slot(directory_id);
  const TimePoint expiry = slot.leases.get_deadline_of_others(client_serial);
  slot.holdoffs.extend_deadline(client_serial, now + (now < expiry ? kHoldoffAfterWait : kHoldoff));
  return std::max(std::max(expiry, inherited_expiry_) - now, Duration{});
}

void DirectoryLeaseTable::copy_lease(FileId source_id, FileId target_id, uint64_t client_serial) {
  get_slot(target_id).leases.extend_deadline(client_serial,
                                             get_slot(source_id).leases.get_latest_deadline());
}

}  // namespace rangefs
