#include "mount/fuse/restarted_call_table.h"

#include <sched.h>

#include "mount/fuse/kernel_channel.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// A thread that has not sent its GETATTR by then has failed or been killed before it.
constexpr std::chrono::seconds kCheckInterval{10};

}  // namespace

void RestartedCallTable::add_call(const Call& call, Wait wait, std::optional<size_t> call_hash) {
  {
    const std::lock_guard lock(mutex_);
    entry_by_thread_id_[call.thread_id] = {call, std::move(wait), BootClock::now() + kCheckInterval,
                                           call_hash};
    is_empty_ = false;
  }
  KernelChannel::invalidate_attributes(call.directory);
}

void RestartedCallTable::set_moved_target(const Call& target) {
  const std::lock_guard lock(mutex_);
  const auto entry = entry_by_thread_id_.find(target.thread_id);
  if (entry != entry_by_thread_id_.end()) entry->second.moved_target = target;
}

bool RestartedCallTable::is_moved_target(const Call& lookup) {
  if (is_empty_) return false;
  const std::lock_guard lock(mutex_);
  const auto entry = entry_by_thread_id_.find(lookup.thread_id);
  return entry != entry_by_thread_id_.end() && entry->second.moved_target == lookup;
}

bool RestartedCallTable::remove_call(pid_t thread_id) {
  if (is_empty_) return false;
  const std::lock_guard lock(mutex_);
  const auto entry = entry_by_thread_id_.extract(thread_id);
  is_empty_ = entry_by_thread_id_.empty();
  return entry && !entry.mapped().call_hash && !entry.mapped().is_absent;
}

void RestartedCallTable::record_lookup(const Call& lookup, bool is_absent) {
  if (is_empty_) return;
  {
    const std::lock_guard lock(mutex_);
    const auto entry = entry_by_thread_id_.find(lookup.thread_id);
    if (entry == entry_by_thread_id_.end() || entry->second.call != lookup) return;
    entry->second.is_absent = is_absent;
    if (!is_absent) return;
    entry->second.wait = {};
    entry->second.check_time = BootClock::now() + kCheckInterval;
  }
  KernelChannel::invalidate_attributes(lookup.directory);
}

bool RestartedCallTable::has_call(const Call& call) {
  const std::lock_guard lock(mutex_);
  const auto entry = entry_by_thread_id_.find(call.thread_id);
  return entry != entry_by_thread_id_.end() && entry->second.call == call;
}

bool RestartedCallTable::may_restart_at(const Call& lookup) {
  std::unique_lock lock(mutex_);
  const auto entry = entry_by_thread_id_.find(lookup.thread_id);
  if (entry == entry_by_thread_id_.end()) return true;
  if (entry->second.is_absent) return true;
  if (const std::optional<size_t> call_hash = entry->second.call_hash) {
    lock.unlock();
    return call_hash != read_call_hash(lookup.thread_id);
  }
  return entry->second.wait && entry->second.call == lookup;
}

RestartedCallTable::Wait RestartedCallTable::take_wait(pid_t thread_id, fuse_ino_t directory) {
  if (is_empty_) return {};
  const std::lock_guard lock(mutex_);
  const auto entry = entry_by_thread_id_.find(thread_id);
  if (entry == entry_by_thread_id_.end() || entry->second.call.directory != directory) return {};
  if (!entry->second.is_absent) return std::exchange(entry->second.wait, {});
  entry_by_thread_id_.erase(entry);
  is_empty_ = entry_by_thread_id_.empty();
  return {};
}

bool RestartedCallTable::is_awaiting_getattr(fuse_ino_t directory) {
  if (is_empty_) return false;
  const TimePoint now = BootClock::now();
  const std::lock_guard lock(mutex_);
  remove_exited_threads(now);
  return std::ranges::any_of(entry_by_thread_id_, [&](const auto& item) {
    return (item.second.wait || item.second.is_absent) && item.second.call.directory == directory;
  });
}

void RestartedCallTable::remove_exited_threads(TimePoint now) {
  absl::erase_if(entry_by_thread_id_, [&](auto& item) {
    if (now < item.second.check_time) return false;
    item.second.check_time = now + kCheckInterval;
    item.second.wait = {};
    return item.second.is_absent || sched_getscheduler(item.first) < 0;
  });
  is_empty_ = entry_by_thread_id_.empty();
}

}  // namespace rangefs::mount
