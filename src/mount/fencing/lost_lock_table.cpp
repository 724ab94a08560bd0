#include "mount/fencing/lost_lock_table.h"

#include <unistd.h>

#include <csignal>

#include "mount/inodes/inode_table.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxProcessCount = 65'536;
/// An ancestor can be in an execve, which waits for the request loop.
constexpr std::chrono::seconds kAncestorTimeout{2};
constexpr pid_t kInitProcessId = 1;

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

/// Whether `ancestry` has the process that had the ID `process_id` at `time`.
bool has_process(const std::vector<ProcessNode>& ancestry, std::optional<pid_t> process_id,
                 TimePoint time) {
  return std::ranges::any_of(ancestry, [&](const ProcessNode& node) {
    return node.process_id == process_id && node.min_start_time <= time;
  });
}

}  // namespace

bool LostLockTable::Description::may_belong_to(const std::vector<ProcessNode>& ancestry) const {
  return opener_id == ancestry.front().process_id ||
         (ancestry.front().max_start_time >= open_time &&
          (has_process(ancestry, opener_id, open_time) || has_exited(opener_id)));
}

std::optional<dev_t> LostLockTable::find_device_to_fence() {
  const std::lock_guard lock{mutex_};
  const auto has_lock_owner = [](const auto& entry) {
    return !entry.second.inode->lock_owners.is_empty();
  };
  if (!lost_locks_.empty() || std::ranges::any_of(descriptions_, has_lock_owner)) return device_;
  return predecessor_ ? predecessor_->get_device() : std::nullopt;
}

void LostLockTable::add_description(uint64_t file_handle, std::shared_ptr<Inode> inode,
                                    client::File file, pid_t opener_id) {
  const std::lock_guard lock{mutex_};
  file_handles_by_inode_[inode.get()].insert(file_handle);
  descriptions_[file_handle] = {std::move(inode), std::move(file), opener_id, BootClock::now()};
}

void LostLockTable::remove_description(uint64_t file_handle) {
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.extract(file_handle);
  if (!description) return;
  const auto file_handles = file_handles_by_inode_.find(description.mapped().inode.get());
  file_handles->second.erase(file_handle);
  if (file_handles->second.empty()) file_handles_by_inode_.erase(file_handles);
  for (const uint64_t serial : description.mapped().lost_lock_serials) lost_locks_.erase(serial);
  if (!lost_locks_.empty()) return;
  dependencies_.clear();
  origins_.clear();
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
    // A thread with the ID 0 need not be of the locker's process.
    if (thread_id != 0 && lost.locker_id == process.process_id) lost.locker_id.reset();
    return lost.owner_id == owner_id && lost_locks_.erase(serial) > 0;
  });
}

void LostLockTable::add_lost_lock(uint64_t file_handle, uint64_t owner_id, pid_t locker_id,
                                  TimePoint lock_time) {
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end()) return;
  description->second.lost_lock_serials.push_back(++last_serial_);
  const auto [origin, is_new] = origins_.try_emplace({locker_id, description->second.opener_id});
  if (is_new) {
    for (const pid_t process_id : {locker_id, description->second.opener_id}) {
      origin->second.process_ids.insert(process_id);
      for (const pid_t ancestor_id : list_ancestor_ids(process_id))
        origin->second.process_ids.insert(ancestor_id);
      origin->second.cgroups.insert(read_cgroups(process_id));
    }
  }
  lost_locks_[last_serial_] = {file_handle, owner_id,        locker_id,
                               lock_time,   &origin->second, BootClock::now()};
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
  {
    const std::lock_guard lock{mutex_};
    is_examination_scheduled_ = false;
    if (lost_locks_.empty()) return;
  }
  std::vector<ProcessNode> processes;
  for (const pid_t process_id : list_process_ids()) {
    const auto process = read_process_node(process_id);
    const std::lock_guard lock{mutex_};
    if (process && may_share_lost_lock(*process)) processes.push_back(*process);
  }
  std::ranges::stable_sort(processes, {}, &ProcessNode::min_start_time);  // Ancestors first.
  for (const ProcessNode& process : processes) {
    static_cast<void>(depends_on_lost_lock(process.process_id));
  }
}

bool LostLockTable::may_share_lost_lock(const ProcessNode& process) const {
  return std::ranges::any_of(lost_locks_, [&](const auto& entry) {
    const Description& description = descriptions_.at(entry.second.file_handle);
    return process.process_id == description.opener_id ||
           process.max_start_time >= description.open_time;
  });
}

bool LostLockTable::may_share_description(const std::vector<ProcessNode>& ancestry,
                                          const LostLock& lost, size_t description_count) const {
  if (description_count == 0) return false;
  const Description& description = descriptions_.at(lost.file_handle);
  const pid_t process_id = ancestry.front().process_id;
  if (description.opener_id == process_id) return true;
  const bool may_have_inherited = description.may_belong_to(ancestry);
  const auto is_other_description = [&](uint64_t file_handle) {
    const Description& other = descriptions_.at(file_handle);
    return other.lost_lock_serials.empty() && other.may_belong_to(ancestry) &&
           (!may_have_inherited || other.opener_id == process_id ||
            other.open_time > lost.loss_time);
  };
  return std::cmp_greater(description_count,
                          std::ranges::count_if(file_handles_by_inode_.at(description.inode.get()),
                                                is_other_description));
}

bool LostLockTable::may_be_orphan(const std::vector<ProcessNode>& ancestry,
                                  const LostLock& lost) const {
  const TimePoint open_time = descriptions_.at(lost.file_handle).open_time;
  const auto may_be_adopted = [&](const ProcessNode& child, const ProcessNode& parent) {
    return child.max_start_time >= open_time &&
           lost.origin->process_ids.contains(parent.process_id) &&
           !lost.origin->process_ids.contains(child.process_id) &&
           (parent.process_id == kInitProcessId || parent.session_id != child.session_id) &&
           lost.origin->cgroups.contains(read_cgroups(child.process_id));
  };
  return std::ranges::adjacent_find(ancestry, may_be_adopted) != ancestry.end();
}

bool LostLockTable::has_lost_lock(Dependencies& dependencies) const {
  std::erase_if(dependencies.serials,
                [&](uint64_t serial) { return !lost_locks_.contains(serial); });
  return !dependencies.serials.empty();
}

void LostLockTable::examine_process(const std::vector<ProcessNode>& ancestry,
                                    const std::vector<OpenDescriptor>& descriptors) {
  const ProcessNode& process = ancestry.front();
  absl::flat_hash_set<uint64_t> inherited_serials;
  for (const ProcessNode& node : ancestry) {
    if (const auto entry = dependencies_.find(make_key(node)); entry != dependencies_.end()) {
      inherited_serials.insert(entry->second.serials.begin(), entry->second.serials.end());
    }
  }
  absl::flat_hash_map<ino_t, size_t> description_counts;
  for (const OpenDescriptor& descriptor : descriptors)
    ++description_counts[descriptor.inode_number];

  Dependencies& dependencies = dependencies_[make_key(process)];
  for (auto entry = lost_locks_.upper_bound(dependencies.last_examined_serial);
       entry != lost_locks_.end(); ++entry) {
    auto& [serial, lost] = *entry;
    const Description& description = descriptions_.at(lost.file_handle);
    if (has_process(ancestry, lost.locker_id, lost.lock_time) ||
        inherited_serials.contains(serial) ||
        may_share_description(ancestry, lost,
                              description_counts[description.inode->inode_number]) ||
        may_be_orphan(ancestry, lost)) {
      dependencies.serials.push_back(serial);
    }
  }
  dependencies.last_examined_serial = last_serial_;
}

bool LostLockTable::depends_on_lost_lock(pid_t thread_id) {
  if (predecessor_ && predecessor_->is_fenced(thread_id, kAncestorTimeout)) return true;
  std::unique_lock lock{mutex_};
  if (lost_locks_.empty()) return false;
  const ProcessNode process = identify_process(thread_id);
  if (process.process_id == getpid()) return false;
  if (dependencies_.size() >= kMaxProcessCount) {
    std::erase_if(dependencies_, [](const auto& entry) { return has_exited(entry.first.first); });
  }
  const auto is_examined = [&](const ProcessNode& node) {
    return dependencies_[make_key(node)].last_examined_serial == last_serial_;
  };
  while (!is_examined(process)) {
    lock.unlock();
    std::vector<ProcessNode> ancestry = list_ancestry(process);
    lock.lock();
    // A process inherits the results of its ancestors, so the oldest is examined first.
    auto next = ancestry.end() - 1;
    while (next != ancestry.begin() && (is_examined(*next) || !may_share_lost_lock(*next))) --next;
    const bool is_caller = next == ancestry.begin();
    ancestry.erase(ancestry.begin(), next);
    const ProcessKey key = make_key(ancestry.front());
    const uint64_t close_count = dependencies_[key].close_count;
    lock.unlock();
    const auto descriptors =
        is_caller ? list_descriptors(thread_id, device_)
                  : try_list_descriptors(ancestry.front().process_id, device_, kAncestorTimeout);
    if (!descriptors) return true;
    lock.lock();
    if (dependencies_[key].close_count == close_count) examine_process(ancestry, *descriptors);
  }
  return has_lost_lock(dependencies_[make_key(process)]);
}

bool LostLockTable::may_have_lost_descriptor(pid_t thread_id, const Inode& inode) {
  const std::lock_guard lock{mutex_};
  const auto file_handles = file_handles_by_inode_.find(&inode);
  if (file_handles == file_handles_by_inode_.end() ||
      std::ranges::none_of(file_handles->second, [&](uint64_t file_handle) {
        return descriptions_.at(file_handle).file.is_lost();
      })) {
    return false;
  }
  const std::vector<ProcessNode> ancestry = list_ancestry(identify_process(thread_id));
  const bool has_descriptor =
      std::ranges::count(list_descriptors(thread_id, device_), inode.inode_number,
                         &OpenDescriptor::inode_number) > 0;
  bool may_have_valid_descriptor = false;
  for (const uint64_t file_handle : file_handles->second) {
    const Description& description = descriptions_.at(file_handle);
    if (!description.may_belong_to(ancestry)) continue;
    if (description.file.is_lost()) return has_descriptor || thread_id == 0;
    may_have_valid_descriptor = true;
  }
  return has_descriptor && !may_have_valid_descriptor;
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
