#include "mount/lost_lock_table.h"

#include <unistd.h>

#include <csignal>

#include "mount/inode_table.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxProcessCount = 65'536;

/// All threads outside the mount's PID namespace have the ID 0, and count as one process.
ProcessNode identify_process(pid_t thread_id) {
  return read_process_node(thread_id).value_or(ProcessNode{thread_id});
}

std::pair<pid_t, TimePoint> make_key(const ProcessNode& process) {
  return {process.process_id, process.min_start_time};
}

bool has_exited(pid_t process_id) {
  return process_id > 0 && kill(process_id, 0) != 0 && errno == ESRCH;
}

}  // namespace

void LostLockTable::add_description(uint64_t file_handle, std::shared_ptr<Inode> inode,
                                    pid_t opener_id) {
  const std::lock_guard lock{mutex_};
  descriptions_[file_handle] = {std::move(inode), opener_id, BootClock::now()};
}

void LostLockTable::remove_description(uint64_t file_handle) {
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.extract(file_handle);
  if (!description) return;
  for (const uint64_t serial : description.mapped().lost_lock_serials) lost_locks_.erase(serial);
  if (lost_locks_.empty()) dependencies_.clear();
}

void LostLockTable::record_close(uint64_t file_handle, uint64_t owner_id, pid_t thread_id) {
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end() || lost_locks_.empty()) return;
  const ProcessNode process = identify_process(thread_id);
  Dependencies& dependencies = dependencies_[make_key(process)];
  ++dependencies.close_count;
  if (description->second.lost_lock_serials.empty()) return;
  dependencies.last_examined_serial = 0;
  dependencies.serials.clear();
  schedule_examination();
  std::erase_if(description->second.lost_lock_serials, [&](uint64_t serial) {
    LostLock& lost = lost_locks_.at(serial);
    if (lost.locker_id == process.process_id) lost.locker_id.reset();
    if (lost.unexamined_opener_id == process.process_id) lost.unexamined_opener_id.reset();
    return lost.owner_id == owner_id && lost_locks_.erase(serial) > 0;
  });
}

void LostLockTable::add_lost_lock(uint64_t file_handle, uint64_t owner_id, pid_t locker_id,
                                  TimePoint lock_time) {
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end()) return;
  description->second.lost_lock_serials.push_back(++last_serial_);
  lost_locks_[last_serial_] = {file_handle, owner_id, locker_id, lock_time,
                               description->second.opener_id};
  schedule_examination();
}

void LostLockTable::schedule_examination() {
  if (std::exchange(is_examination_scheduled_, true)) return;
  invalidator_.run_task(
      kQueueId,
      [this] {
        examine_possible_sharers();
        return true;
      },
      [](bool /*has_run*/) {});
}

void LostLockTable::examine_possible_sharers() {
  absl::flat_hash_set<pid_t> opener_ids;
  TimePoint first_open_time = TimePoint::max();
  {
    const std::lock_guard lock{mutex_};
    is_examination_scheduled_ = false;
    if (lost_locks_.empty()) return;
    for (const auto& [serial, lost] : lost_locks_) {
      const Description& description = descriptions_.at(lost.file_handle);
      opener_ids.insert(description.opener_id);
      first_open_time = std::min(first_open_time, description.open_time);
    }
  }
  std::vector<ProcessNode> processes;
  for (const pid_t process_id : list_process_ids()) {
    const auto process = read_process_node(process_id);
    if (process &&
        (opener_ids.contains(process_id) || process->max_start_time >= first_open_time)) {
      processes.push_back(*process);
    }
  }
  std::ranges::stable_sort(processes, {}, &ProcessNode::min_start_time);  // Ancestors first.
  for (const ProcessNode& process : processes) {
    static_cast<void>(depends_on_lost_lock(process.process_id));
  }
}

bool LostLockTable::has_unexamined_opener(const std::vector<ProcessNode>& ancestry) const {
  return std::ranges::any_of(lost_locks_, [&](const auto& entry) {
    return std::any_of(ancestry.begin() + 1, ancestry.end(), [&](const ProcessNode& node) {
      return node.process_id == entry.second.unexamined_opener_id &&
             node.min_start_time <= entry.second.lock_time;
    });
  });
}

bool LostLockTable::has_lost_lock(Dependencies& dependencies) const {
  std::erase_if(dependencies.serials,
                [&](uint64_t serial) { return !lost_locks_.contains(serial); });
  return !dependencies.serials.empty();
}

void LostLockTable::examine_process(const std::vector<ProcessNode>& ancestry,
                                    const std::vector<OpenDescriptor>& descriptors) {
  const ProcessNode& process = ancestry.front();
  const auto is_in_ancestry = [&](std::optional<pid_t> process_id, TimePoint time) {
    return std::ranges::any_of(ancestry, [&](const ProcessNode& node) {
      return node.process_id == process_id && node.min_start_time <= time;
    });
  };
  absl::flat_hash_set<uint64_t> inherited_serials;
  for (const ProcessNode& node : ancestry) {
    if (const auto entry = dependencies_.find(make_key(node)); entry != dependencies_.end()) {
      inherited_serials.insert(entry->second.serials.begin(), entry->second.serials.end());
    }
  }
  absl::flat_hash_set<ino_t> open_files;
  for (const OpenDescriptor& descriptor : descriptors) open_files.insert(descriptor.inode_number);
  absl::flat_hash_set<ino_t> unattributed_files = open_files;
  for (const auto& [file_handle, description] : descriptions_) {
    const ino_t inode_number = description.inode->inode_number;
    if (!description.lost_lock_serials.empty() || !open_files.contains(inode_number)) continue;
    const pid_t opener_id = description.opener_id;
    if (opener_id == process.process_id ||
        (process.max_start_time >= description.open_time &&
         (is_in_ancestry(opener_id, description.open_time) || has_exited(opener_id)))) {
      unattributed_files.erase(inode_number);
    }
  }

  Dependencies& dependencies = dependencies_[make_key(process)];
  for (auto entry = lost_locks_.upper_bound(dependencies.last_examined_serial);
       entry != lost_locks_.end(); ++entry) {
    auto& [serial, lost] = *entry;
    if (lost.unexamined_opener_id == process.process_id) lost.unexamined_opener_id.reset();
    const Description& description = descriptions_.at(lost.file_handle);
    const auto& files =
        description.opener_id == process.process_id ? open_files : unattributed_files;
    if (is_in_ancestry(lost.locker_id, lost.lock_time) || inherited_serials.contains(serial) ||
        files.contains(description.inode->inode_number)) {
      dependencies.serials.push_back(serial);
    }
  }
  dependencies.last_examined_serial = last_serial_;
}

bool LostLockTable::depends_on_lost_lock(pid_t thread_id) {
  std::unique_lock lock{mutex_};
  if (lost_locks_.empty()) return false;
  const ProcessNode process = identify_process(thread_id);
  if (process.process_id == getpid()) return false;
  if (dependencies_.size() >= kMaxProcessCount) {
    std::erase_if(dependencies_, [](const auto& entry) { return has_exited(entry.first.first); });
  }
  while (dependencies_[make_key(process)].last_examined_serial < last_serial_) {
    const uint64_t close_count = dependencies_[make_key(process)].close_count;
    lock.unlock();
    const std::vector<ProcessNode> ancestry = list_ancestry(process);
    const std::vector<OpenDescriptor> descriptors = list_descriptors(thread_id, device_);
    lock.lock();
    if (has_unexamined_opener(ancestry)) return true;
    if (dependencies_[make_key(process)].close_count == close_count)
      examine_process(ancestry, descriptors);
  }
  return has_lost_lock(dependencies_[make_key(process)]);
}

std::vector<std::shared_ptr<Inode>> LostLockTable::list_mappable_files(pid_t process_id) {
  absl::flat_hash_set<ino_t> inode_numbers;
  for (const OpenDescriptor& descriptor : list_descriptors(process_id, device_)) {
    if (descriptor.is_read_write) inode_numbers.insert(descriptor.inode_number);
  }
  std::vector<std::shared_ptr<Inode>> inodes;
  const std::lock_guard lock{mutex_};
  for (const auto& [file_handle, description] : descriptions_) {
    if (inode_numbers.erase(description.inode->inode_number) > 0)
      inodes.push_back(description.inode);
  }
  return inodes;
}

}  // namespace rangefs::mount
