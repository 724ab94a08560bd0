#include "mount/locks/description_lock_table.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "mount/process/call_arguments.h"
#include "mount/process/process_tree.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxIgnoredOwnerCount = 4096;

std::vector<int> list_file_descriptors(pid_t process_id, ino_t inode_number) {
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error),
       end;
       entry != end; entry.increment(error)) {
    struct statx status {};
    if (statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
        status.stx_ino == inode_number) {
      descriptors.push_back(std::stoi(entry->path().filename()));
    }
  }
  return descriptors;
}

/// Whether `process` has been reparented out of the session of `locker_id`, in which it was forked.
bool is_session_orphan(const ProcessNode& process, pid_t locker_id) {
  if (process.session_id != getsid(locker_id)) return false;
  return process.parent_id == 1 || getsid(process.parent_id) != process.session_id;
}

bool may_have_description(pid_t process_id, pid_t locker_id,
                          const DescriptionLockTable::Description& description) {
  if (process_id == description.opener_id) return true;
  if (read_start_time(process_id) < description.open_time) return false;
  const auto process = read_process_node(process_id);
  return process && std::ranges::any_of(list_ancestry(*process), [&](const ProcessNode& node) {
           return node.process_id == locker_id || node.process_id == description.opener_id ||
                  (node.max_start_time >= description.open_time &&
                   is_session_orphan(node, locker_id));
         });
}

bool is_shared(pid_t locker_id, const DescriptionLockTable::Description& description) {
  for (const pid_t process_id : list_process_ids()) {
    if (process_id == locker_id || !may_have_description(process_id, locker_id, description))
      continue;
    for (const int other : list_file_descriptors(process_id, description.inode_number)) {
      for (const int own : list_file_descriptors(locker_id, description.inode_number)) {
        // Only a positive result shows that they differ.
        if (syscall(SYS_kcmp, locker_id, process_id, KCMP_FILE, own, other) <= 0) return true;
      }
    }
  }
  return false;
}

}  // namespace

void DescriptionLockTable::record_request(uint64_t file_handle, const Description& description,
                                          uint64_t owner_id, pid_t process_id, pid_t thread_id) {
  const std::pair locker{process_id, owner_id};
  const std::lock_guard lock(mutex_);
  if (process_id == 0 || ignored_owner_ids_.contains(owner_id)) return;
  auto entry = entries_.find(file_handle);
  if (entry != entries_.end() && entry->second.lockers.contains(locker)) return;
  if (is_locking_description(thread_id)) {
    entries_.try_emplace(file_handle, Entry{description}).first->second.lockers.insert(locker);
    return;
  }
  if (ignored_owner_ids_.size() >= kMaxIgnoredOwnerCount) ignored_owner_ids_.clear();
  ignored_owner_ids_.insert(owner_id);
}

void DescriptionLockTable::remove_description(uint64_t file_handle) {
  const std::lock_guard lock(mutex_);
  entries_.erase(file_handle);
}

bool DescriptionLockTable::has_shared_lock(pid_t process_id) {
  std::vector<Description> descriptions;
  std::unique_lock lock(mutex_);
  for (const auto& [file_handle, entry] : entries_) {
    for (const auto& [locker_id, owner_id] : entry.lockers) {
      const auto owners = locker_id == process_id ? entry.description.lock_owners.lock() : nullptr;
      if (owners && owners->has_lock(owner_id)) descriptions.push_back(entry.description);
    }
  }
  lock.unlock();
  return std::ranges::any_of(descriptions, [&](const Description& description) {
    return is_shared(process_id, description);
  });
}

}  // namespace rangefs::mount
