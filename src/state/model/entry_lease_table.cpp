#include "state/model/entry_lease_table.h"

#include <algorithm>
#include <utility>

namespace rangefs {
namespace {

/// From the end of a change's wait to its next attempt, which can be a client's retry.
constexpr Duration kChangeRetryMargin = std::chrono::milliseconds{200};

}  // namespace

void EntryLeaseTable::inherit_leases(TimePoint start_time) {
  if (lease_ != Duration{}) last_expiry_ = inherited_expiry_ = start_time + lease_;
}

EntryLeaseTable::LeaseState* EntryLeaseTable::find_lease(uint64_t serial) {
  const uint64_t age = last_serial_ - serial;
  return age < leases_.size() ? &leases_[leases_.size() - 1 - age] : nullptr;
}

// A lease outlives its expiry by the margin, so that its files keep their `change_deadline`.
void EntryLeaseTable::remove_old_leases(TimePoint now) {
  while (!leases_.empty() && leases_.front().expiry + kChangeRetryMargin <= now) {
    for (const FileId file_id : leases_.front().file_ids) {
      const auto file = files_.find(file_id);
      std::erase(file->second.serials, leases_.front().lease.serial);
      if (file->second.serials.empty()) files_.erase(file);
    }
    leases_.pop_front();
  }
}

uint64_t EntryLeaseTable::begin_lease(std::weak_ptr<Client> client, FileId directory_id,
                                      TimePoint now) {
  const std::scoped_lock lock{mutex_};
  remove_old_leases(now);
  leases_.push_back({{std::move(client), directory_id, ++last_serial_}, now + lease_});
  return last_serial_;
}

bool EntryLeaseTable::try_add_file(uint64_t serial, FileId file_id, TimePoint now) {
  const std::scoped_lock lock{mutex_};
  LeaseState* state = find_lease(serial);
  if (state == nullptr || state->is_recalled || state->expiry <= now ||
      files_.size() >= kMaxFileCount) {
    return false;
  }
  LeasedFile& file = files_[file_id];
  if (now < file.change_deadline) return false;
  // The lease has the file already if it has another link to it.
  if (std::ranges::find(file.serials, serial) != file.serials.end()) return true;
  file.serials.push_back(serial);
  state->file_ids.push_back(file_id);
  last_expiry_ = std::max(last_expiry_.load(), state->expiry);
  return true;
}

EntryLeaseTable::Change EntryLeaseTable::request_change(FileId file_id,
                                                        const std::weak_ptr<Compound>& waiter,
                                                        TimePoint now) {
  Change change{.ready_time = inherited_expiry_};
  const std::scoped_lock lock{mutex_};
  const auto file = files_.find(file_id);
  if (file == files_.end()) return change;
  for (const uint64_t serial : file->second.serials) {
    LeaseState& state = *find_lease(serial);
    if (state.is_released || state.expiry <= now) continue;
    if (!std::exchange(state.is_recalled, true)) change.recalls.push_back(state.lease);
    state.waiters.push_back(waiter);
    change.ready_time = std::max(change.ready_time, state.expiry);
    file->second.change_deadline = change.ready_time + kChangeRetryMargin;
  }
  return change;
}

std::vector<std::weak_ptr<Compound>> EntryLeaseTable::release_lease(uint64_t serial) {
  const std::scoped_lock lock{mutex_};
  LeaseState* state = find_lease(serial);
  if (state == nullptr) return {};
  state->is_released = true;
  return std::exchange(state->waiters, {});
}

}  // namespace rangefs
