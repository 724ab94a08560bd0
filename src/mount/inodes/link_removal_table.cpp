#include "mount/inodes/link_removal_table.h"

#include <absl/hash/hash.h>

namespace rangefs::mount {
namespace {

constexpr size_t kMaxEntryCount = 4096;
/// From a reply to the time at which its thread runs.
constexpr std::chrono::seconds kMaxReplyDelay{1};

}  // namespace

void LinkRemovalTable::record_entry(fuse_ino_t parent, std::string_view name, fuse_ino_t node_id) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() == kMaxEntryCount) previous_entries_ = std::exchange(entries_, {});
  entries_[absl::HashOf(parent, name)] = node_id;
}

std::shared_ptr<void> LinkRemovalTable::begin_removal(fuse_ino_t parent, std::string_view name,
                                                      pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  const size_t key = absl::HashOf(parent, name);
  const auto previous_entry = previous_entries_.extract(key);
  const auto entry = entries_.extract(key);
  if (!entry && !previous_entry) return nullptr;
  const TimePoint now = BootClock::now();
  absl::erase_if(removals_,
                 [now](const auto& other) { return other.second->expiry_time.load() <= now; });
  const auto removal = std::make_shared<Removal>();
  removal->thread_id = thread_id;
  removals_[entry ? entry.mapped() : previous_entry.mapped()] = removal;
  return {removal.get(), [removal](void* /*pointer*/) {
            removal->expiry_time = BootClock::now() + kMaxReplyDelay;
          }};
}

bool LinkRemovalTable::must_hide_link_count(const Inode& inode,
                                            const client::Attributes& attributes, pid_t thread_id) {
  if (attributes.link_count == 0 || inode.multiple_link_report_count == 0) return false;
  const std::lock_guard lock(mutex_);
  const auto removal = removals_.find(inode.node_id);
  if (removal == removals_.end()) return false;
  // All threads outside the mount's PID namespace have the ID 0.
  const bool has_returned = thread_id != 0 && thread_id == removal->second->thread_id;
  if (!has_returned && BootClock::now() < removal->second->expiry_time.load()) return true;
  removals_.erase(removal);
  return false;
}

}  // namespace rangefs::mount
