#include "mount/inodes/inode_table.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "mount/fuse/kernel_channel.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// Indexed by FileType.
constexpr std::array<mode_t, 8> kTypeBits{0,       S_IFREG, S_IFDIR,  S_IFBLK,
                                          S_IFCHR, S_IFLNK, S_IFSOCK, S_IFIFO};
constexpr int kVolumeIndexShift = 48;
/// Rounded up to a tick. Bounds the age of attributes for an O_PATH descriptor, whose open the
/// kernel does not report.
constexpr double kLookupTimeoutSeconds = 0.001;
/// From a reply to the time at which its thread runs and the kernel takes the attributes.
constexpr std::chrono::seconds kMaxReplyDelay{1};
constexpr size_t kMaxRepeatedCallCount = 256;
constexpr size_t kMaxEntryNameCount = 4096;
/// A rename's lookups hold the kernel's rename lock too, but only an earlier RENAME predicts them.
constexpr std::chrono::seconds kRenamePredictionInterval{1};
/// Programs size their I/O by st_blksize, and each call is a round trip.
constexpr blksize_t kPreferredIoSize = 128 * 1024;

/// Whether `ancestor` is `directory` or is above it. Stale locations can form a cycle.
bool is_ancestor(const Inode& ancestor, std::shared_ptr<Inode> directory) {
  absl::flat_hash_set<const Inode*> visited;
  while (directory && visited.insert(directory.get()).second) directory = directory->parent.lock();
  return visited.contains(&ancestor);
}

/// Whether `directory` or one above it has the filehandle `ancestor`.
bool has_ancestor(std::shared_ptr<Inode> directory, const client::Handle& ancestor) {
  absl::flat_hash_set<const Inode*> visited;
  for (; directory && visited.insert(directory.get()).second;
       directory = directory->parent.lock()) {
    if (directory->handle == ancestor) return true;
  }
  return false;
}

}  // namespace

mode_t get_type_bits(client::FileType type) {
  const auto index = static_cast<size_t>(type);
  return index < kTypeBits.size() ? kTypeBits[index] : 0;
}

client::FileType get_file_type(mode_t mode) {
  return static_cast<client::FileType>(
      std::find(kTypeBits.begin(), kTypeBits.end(), mode & S_IFMT) - kTypeBits.begin());
}

InodeTable::InodeTable(const client::Node& root) { replace_root(root); }

void InodeTable::replace_root(const client::Node& directory) {
  const std::lock_guard lock(mutex_);
  if (root_ != nullptr && directory.attributes.volume_id == root_volume_id_) return;
  std::shared_ptr<Inode>& inode =
      inodes_[std::pair{directory.handle.group_index, directory.handle.bytes}];
  if (!inode) {
    inode = make_inode(directory);
    inode->node_id = FUSE_ROOT_ID;
    inode->lookup_count = 1;
  }
  if (inode->node_id != FUSE_ROOT_ID) return;
  root_volume_id_ = directory.attributes.volume_id;
  root_ = inode.get();
}

std::shared_ptr<Inode> InodeTable::make_inode(const client::Node& node) {
  auto inode = std::make_shared<Inode>();
  inode->handle = node.handle;
  inode->node_id = reinterpret_cast<fuse_ino_t>(inode.get());
  inode->inode_number = make_inode_number(node.attributes);
  if (node.attributes.type == client::FileType::kDirectory) {
    inode->directory_id = node.attributes.file_id;
    inode->has_alias = std::ranges::any_of(detached_inodes_, [&](const auto& other) {
      return other->handle == node.handle && !other->is_disposable;
    });
  }
  return inode;
}

Inode& InodeTable::add_reference(const client::Node& node) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Inode>& inode = inodes_[std::pair{node.handle.group_index, node.handle.bytes}];
  if (!inode) inode = make_inode(node);
  ++inode->lookup_count;
  return *inode;
}

Inode& InodeTable::add_disposable_reference(const client::Node& directory) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Inode> inode = make_inode(directory);
  inode->is_disposable = true;
  inode->has_alias = true;
  inode->lookup_count = 1;
  detached_inodes_.insert(inode);
  return *inode;
}

Inode& InodeTable::add_substitute_reference(const client::Node& file) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Inode> inode = make_inode(file);
  inode->is_disposable = true;
  inode->is_detached = true;
  inode->may_reattach = file.attributes.type == client::FileType::kRegular;
  inode->restart_time = BootClock::now();
  inode->lookup_count = 1;
  detached_inodes_.insert(inode);
  return *inode;
}

void InodeTable::record_refusal(const Inode& substitute) {
  const std::lock_guard lock(mutex_);
  const auto current = inodes_.find(make_file_key(substitute.handle));
  if (current == inodes_.end()) return;
  current->second->restart_time = std::max(current->second->restart_time, substitute.restart_time);
}

bool InodeTable::has_refusal(const Inode& file, TimePoint since_time) {
  const std::lock_guard lock(mutex_);
  return file.restart_time >= since_time;
}

void InodeTable::remove_references(fuse_ino_t node_id, uint64_t reference_count) {
  if (node_id == FUSE_ROOT_ID) return;
  const std::lock_guard lock(mutex_);
  Inode& inode = get_inode(node_id);
  inode.lookup_count -= reference_count;
  if (inode.lookup_count > 0) return;
  if (inode.directory_id) move_directory(inode, {});
  const auto removed = inode.shared_from_this();
  const std::pair key{inode.handle.group_index, inode.handle.bytes};
  if (detached_inodes_.erase(removed) > 0) {
    absl::erase_if(replaced_directories_,
                   [&](const auto& entry) { return entry.second == removed; });
  } else if (const auto replaced = replaced_directories_.extract(key)) {
    detached_inodes_.erase(replaced.mapped());
    inodes_[key] = replaced.mapped();
  } else {
    inodes_.erase(key);
  }
}

std::shared_ptr<Inode> InodeTable::find_inode(const client::Handle& handle) {
  const std::lock_guard lock(mutex_);
  const auto entry = inodes_.find(std::pair{handle.group_index, handle.bytes});
  return entry == inodes_.end() ? nullptr : entry->second;
}

std::vector<client::Handle> InodeTable::find_handles(
    const std::function<bool(const Inode&)>& predicate) {
  const std::lock_guard lock(mutex_);
  std::vector<client::Handle> handles;
  for (const auto& [key, inode] : inodes_) {
    if (predicate(*inode)) handles.push_back(inode->handle);
  }
  return handles;
}

void InodeTable::detach_file(Inode& file, bool may_reattach) {
  const std::lock_guard lock(mutex_);
  file.is_detached = true;
  file.may_reattach = may_reattach;
  detach_inode(file.handle);
}

bool InodeTable::try_reattach_file(Inode& file) {
  std::unique_lock lock(mutex_);
  if (!file.may_reattach) return false;
  const std::pair key{file.handle.group_index, file.handle.bytes};
  if (const auto current = inodes_.find(key); current != inodes_.end()) {
    if (current->second->open_count > 0) {
      lock.unlock();
      record_refusal(file);
      return false;
    }
    current->second->is_detached = true;
    current->second->may_reattach = true;
    detach_inode(file.handle);
  }
  inodes_[key] = file.shared_from_this();
  detached_inodes_.erase(file.shared_from_this());
  file.is_detached = false;
  return true;
}

void InodeTable::move_directory(Inode& directory, std::pair<fuse_ino_t, std::string> location) {
  const auto entry = directory_by_location_.find(directory.location);
  if (entry != directory_by_location_.end() && entry->second == &directory) {
    directory_by_location_.erase(entry);
  }
  directory.location = std::move(location);
  if (directory.location.first == 0) return;
  directory_by_location_[directory.location] = &directory;
  directory.parent = get_inode(directory.location.first).weak_from_this();
  directory.parent_inode_number = get_inode(directory.location.first).inode_number;
}

void InodeTable::record_entry(fuse_ino_t parent, std::string_view name) {
  Inode& directory = get_inode(parent);
  directory.has_reported_entry = true;
  const std::lock_guard lock(mutex_);
  auto& hashes = directory.entry_name_hashes;
  if (hashes) hashes->insert(absl::HashOf(name));
  if (hashes && hashes->size() > kMaxEntryNameCount) hashes.reset();
}

bool InodeTable::may_have_entry(fuse_ino_t parent, std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto& hashes = get_inode(parent).entry_name_hashes;
  return !hashes || hashes->contains(absl::HashOf(name));
}

void InodeTable::set_location(Inode& directory, fuse_ino_t parent, std::string_view name) {
  const std::lock_guard lock(mutex_);
  move_directory(directory, {parent, std::string{name}});
}

void InodeTable::clear_location(fuse_ino_t parent, const std::string& name) {
  const std::lock_guard lock(mutex_);
  directory_by_location_.erase(std::pair{parent, name});
}

std::string InodeTable::get_name(const Inode& directory) {
  const std::lock_guard lock(mutex_);
  return directory.location.second;
}

std::shared_ptr<Inode> InodeTable::find_directory(fuse_ino_t parent, const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = directory_by_location_.find(std::pair{parent, name});
  return entry == directory_by_location_.end() ? nullptr : entry->second->shared_from_this();
}

InodeTable::MoveAttempt InodeTable::record_move_attempt(const client::Handle& directory,
                                                        fuse_ino_t parent, const std::string& name,
                                                        pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = inodes_.find(std::pair{directory.group_index, directory.bytes});
  if (entry == inodes_.end() || entry->second.get() == root_) return MoveAttempt::kNone;
  Inode& inode = *entry->second;
  if (inode.location.first != parent && !inode.moving_calls) inode.moving_calls.emplace();
  if (!inode.moving_calls) return MoveAttempt::kNone;
  if (is_ancestor(inode, get_inode(parent).shared_from_this())) return MoveAttempt::kCycle;
  const size_t call_hash = read_call_hash(thread_id);
  const auto previous = inode.moving_calls->extract(thread_id);
  if (previous && previous.mapped() == call_hash) {
    if (repeated_calls_.size() == kMaxRepeatedCallCount) repeated_calls_.pop_front();
    repeated_calls_.push_back({thread_id, call_hash, inode.handle});
    return MoveAttempt::kLast;
  }
  // A directory further up the path has used the call's one repetition.
  const auto is_same_path = [&](const RepeatedCall& call) {
    return call.thread_id == thread_id && call.call_hash == call_hash &&
           has_ancestor(get_inode(parent).shared_from_this(), call.directory);
  };
  if (inode.location.first != parent && std::ranges::any_of(repeated_calls_, is_same_path))
    return MoveAttempt::kLast;
  // If the kernel has another directory there, this LOOKUP only invalidates that entry.
  const auto occupant = directory_by_location_.find(std::pair{parent, name});
  if (occupant == directory_by_location_.end() || occupant->second == &inode)
    inode.moving_calls->emplace(thread_id, call_hash);
  return MoveAttempt::kFirst;
}

std::shared_ptr<void> InodeTable::begin_rename() {
  ++renames_->pending_count;
  return {nullptr, [renames = renames_](void* /*pointer*/) {
            renames->last_end_time = BootClock::now();
            --renames->pending_count;
          }};
}

bool InodeTable::is_move_blocked(const client::Handle& directory, fuse_ino_t parent) {
  if (renames_->pending_count == 0 &&
      renames_->last_end_time.load() + kRenamePredictionInterval < BootClock::get_recent_time()) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  const auto entry = inodes_.find(make_file_key(directory));
  return entry != inodes_.end() && entry->second.get() != root_ &&
         entry->second->location.first != parent;
}

bool InodeTable::is_moving(const Inode& directory) {
  const std::lock_guard lock(mutex_);
  return directory.moving_calls.has_value();
}

void InodeTable::confirm_move(Inode& directory, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  auto& calls = directory.moving_calls;
  if (calls && calls->contains(thread_id)) calls.reset();
}

bool InodeTable::try_record_restart(Inode& file, fuse_ino_t parent, TimePoint since_time) {
  const std::lock_guard lock(mutex_);
  absl::flat_hash_set<const Inode*> visited;
  for (auto directory = get_inode(parent).shared_from_this();
       directory && visited.insert(directory.get()).second; directory = directory->parent.lock()) {
    if (directory->restart_time > since_time) return false;
  }
  file.restart_time = BootClock::now();
  return true;
}

void InodeTable::detach_directory(const client::Handle& directory) {
  const std::lock_guard lock(mutex_);
  detach_inode(directory);
}

void InodeTable::replace_directory(const client::Handle& directory) {
  const std::lock_guard lock(mutex_);
  if (auto inode = detach_inode(directory)) {
    replaced_directories_[std::pair{directory.group_index, directory.bytes}] = std::move(inode);
  }
}

bool InodeTable::has_unconfirmed_replacement(const client::Handle& directory) {
  const std::lock_guard lock(mutex_);
  return !replaced_directories_.empty() &&
         replaced_directories_.contains(std::pair{directory.group_index, directory.bytes});
}

void InodeTable::confirm_replacement(const client::Handle& directory) {
  const std::lock_guard lock(mutex_);
  replaced_directories_.erase(std::pair{directory.group_index, directory.bytes});
}

std::shared_ptr<Inode> InodeTable::detach_inode(const client::Handle& directory) {
  const auto entry = inodes_.extract(std::pair{directory.group_index, directory.bytes});
  if (!entry) return nullptr;
  entry.mapped()->has_alias = true;
  KernelChannel::invalidate_attributes(entry.mapped()->node_id);
  detached_inodes_.insert(entry.mapped());
  return entry.mapped();
}

double InodeTable::grant_attribute_timeout(Inode& inode, const client::Attributes& attributes,
                                           pid_t thread_id) {
  const FileSecurity permissions{attributes.mode, attributes.uid, attributes.gid};
  std::unique_lock lock(mutex_);
  // The kernel can take another thread's earlier reply last, and would then discard this one.
  const TimePoint now = BootClock::now();
  const bool may_race = inode.lookup_thread_id != 0 && inode.lookup_thread_id != thread_id &&
                        now < inode.lookup_time + kMaxReplyDelay;
  if (thread_id != 0 && !may_race && inode.open_count == 0 &&
      !inode.acls.is_kernel_copy_outdated()) {
    inode.lookup_time = now;
    inode.lookup_thread_id = thread_id;
    inode.lookup_permissions = permissions;
    return kLookupTimeoutSeconds;
  }
  // An invalidation would make the kernel discard this reply, and it checks a file's owner without
  // a GETATTR. The reply itself ends the timeout.
  if (inode.lookup_permissions != permissions) inode.lookup_thread_id = 0;
  lock.unlock();
  revoke_attribute_timeout(inode);
  return 0;
}

void InodeTable::revoke_attribute_timeout(Inode& inode) {
  const std::lock_guard lock(mutex_);
  if (inode.lookup_thread_id == 0) return;
  inode.lookup_thread_id = 0;
  KernelChannel::invalidate_attributes(inode.node_id);
}

std::string InodeTable::get_link_target(const client::Handle& handle) {
  const std::lock_guard lock(mutex_);
  const auto entry = inodes_.find(std::pair{handle.group_index, handle.bytes});
  return entry == inodes_.end() ? std::string{} : entry->second->link_target;
}

void InodeTable::set_link_target(Inode& inode, std::string target) {
  const std::lock_guard lock(mutex_);
  inode.link_target = std::move(target);
}

ino_t InodeTable::get_inode_number(const client::Attributes& attributes) {
  const std::lock_guard lock(mutex_);
  return make_inode_number(attributes);
}

ino_t InodeTable::make_inode_number(const client::Attributes& attributes) {
  const uint64_t volume_index =
      index_by_volume_id_.try_emplace(attributes.volume_id, index_by_volume_id_.size())
          .first->second;
  return attributes.file_id ^ volume_index << kVolumeIndexShift;
}

void record_acls(Inode& inode, const client::Attributes& attributes) {
  if (inode.acls.record_report(attributes, BootClock::get_recent_time()) && inode.directory_id)
    inode.is_searchable_by_all = is_searchable_by_all(get_security(attributes));
}

struct stat make_stat(Inode& inode, const client::Attributes& attributes) {
  inode.kernel_size.record_report(attributes.size);
  inode.kernel_permissions.record_report(attributes);
  record_acls(inode, attributes);
  // A stale root can mean that the server has another store, which must not look empty.
  if (inode.node_id != FUSE_ROOT_ID) inode.last_attributes.record_report(attributes);
  return convert_attributes(inode, attributes);
}

struct stat make_stat_with_kernel_size(Inode& inode, const client::Attributes& attributes) {
  if (inode.open_count == 0) return make_stat(inode, attributes);
  inode.kernel_permissions.record_report(attributes);
  inode.acls.record_report(attributes, BootClock::get_recent_time());
  struct stat status = convert_attributes(inode, attributes);
  status.st_size = static_cast<off_t>(inode.kernel_size.get_latest());
  return status;
}

client::Result<client::Attributes> substitute_if_removed(Inode& inode,
                                                         client::Result<client::Attributes> result,
                                                         const client::AttributeChanges& changes) {
  if (result || inode.open_count > 0) return result;
  client::AttributeChanges resolved = changes;
  for (std::optional<timespec>* time : {&resolved.access_time, &resolved.modify_time}) {
    if (*time && (*time)->tv_nsec == UTIME_NOW) clock_gettime(CLOCK_REALTIME, &**time);
  }
  return inode.last_attributes.substitute_if_removed(std::move(result), resolved);
}

struct stat convert_attributes(const Inode& inode, const client::Attributes& attributes) {
  struct stat status {};
  status.st_ino = inode.inode_number;
  status.st_mode = get_type_bits(attributes.type) | attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = makedev(attributes.device_major, attributes.device_minor);
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = kPreferredIoSize;
  status.st_blocks = static_cast<blkcnt_t>((attributes.space_used + S_BLKSIZE - 1) / S_BLKSIZE);
  status.st_atim = attributes.access_time;
  status.st_mtim = attributes.modify_time;
  status.st_ctim = attributes.change_time;
  return status;
}

}  // namespace rangefs::mount
