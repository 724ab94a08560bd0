#include "mount/names/directory_cache.h"

#include "base/snapshot_directory.h"
#include "mount/fuse/kernel_channel.h"
#include "posix/platform/completion_group.h"

namespace rangefs::mount {
namespace {

client::DirectoryPart get_contents_part(const Inode& directory) {
  return {directory.handle.group_index, *directory.directory_id};
}

void invalidate_kernel_attributes(fuse_ino_t node_id) {
  if (node_id != 0) KernelChannel::invalidate_attributes(node_id);
}

}  // namespace

std::vector<uint64_t> DirectoryCache::list_versions() const {
  std::vector<uint64_t> versions(groups_.empty() ? 0 : groups_.rbegin()->first + 1);
  for (const auto& [index, group] : groups_) versions[index] = group.directories.get_version();
  return versions;
}

void DirectoryCache::store_result(const client::LeasedNode& found,
                                  std::span<const uint64_t> start_versions,
                                  std::optional<client::DirectoryPart> parent,
                                  std::string_view name) {
  if (!found.lease) return;
  const auto& [handle, attributes] = found.node;
  const uint64_t serial = groups_[handle.group_index].directories.store_result(
      found, name,
      handle.group_index < start_versions.size() ? start_versions[handle.group_index] : 0,
      BootClock::now());
  if (!parent || serial == 0) return;
  // No client can move or remove a referral.
  if (handle.group_index != parent->group_index || found.lease->parent_file_id == parent->file_id) {
    groups_[parent->group_index].directories.store_subdirectory(
        parent->file_id, name, {handle, attributes.file_id, serial});
  }
}

std::optional<DirectoryCache::CachedAttributes> DirectoryCache::find_attributes(
    const Inode& directory) {
  const TimePoint now = BootClock::now();
  LeasedDirectories& directories = get_group(directory).directories;
  const client::Attributes* attributes = directories.find_attributes(*directory.directory_id);
  if (attributes == nullptr || !directories.is_lease_valid(now)) return std::nullopt;
  if (directory.has_alias) return CachedAttributes{*attributes};
  return CachedAttributes{*attributes, directories.grant_attribute_timeout(*directory.directory_id,
                                                                           directory.node_id, now)};
}

std::optional<DirectoryCache::CachedAttributes> DirectoryCache::find_leased_attributes(
    const Inode& directory) {
  const std::lock_guard lock(mutex_);
  return find_attributes(directory);
}

void DirectoryCache::request_attributes(std::unique_lock<std::mutex>& lock, Inode& directory,
                                        const client::Caller& caller,
                                        client::Callback<CachedAttributes> callback) {
  Group& group = get_group(directory);
  const TimePoint start_time = BootClock::now();
  const bool is_renewal = !std::exchange(group.is_renewing, true);
  const client::RecallCursor cursor = group.directories.get_cursor();
  auto handle_result =
      [=, this, &group, inode = directory.shared_from_this(), versions = list_versions(),
       callback = std::move(callback)](const client::Result<client::LeasedNode>& found) {
        std::unique_lock result_lock(mutex_);
        if (found && found->lease) {
          group.min_round_trip = std::min(group.min_round_trip, BootClock::now() - start_time);
          store_result(*found, versions);
        }
        const auto cached = found ? find_attributes(*inode) : std::nullopt;
        std::vector<std::function<void()>> waiters;
        if (is_renewal) {
          group.is_renewing = false;
          waiters.swap(group.renewal_waiters);
        }
        result_lock.unlock();
        if (callback) {
          callback(found.map([&](const client::LeasedNode& value) {
            return cached.value_or(CachedAttributes{value.node.attributes});
          }));
        }
        for (const auto& waiter : waiters) waiter();
      };
  lock.unlock();
  client_.lookup_and_lease_async(directory.handle, ".", cursor, caller, std::move(handle_result));
}

void DirectoryCache::renew_lease_if_due(std::unique_lock<std::mutex>& lock, Inode& directory) {
  const Group& group = get_group(directory);
  // A snapshot's directory gets no lease.
  if ((*directory.directory_id & kSnapshotFileIdFlag) != 0) return;
  if (!group.is_renewing && group.directories.is_renewal_due(BootClock::now())) {
    request_attributes(lock, directory, {}, nullptr);
  }
}

void DirectoryCache::get_attributes(Inode& directory, const client::Caller& caller,
                                    client::Callback<CachedAttributes> callback) {
  auto answer = [=, this, inode = directory.shared_from_this(), callback = std::move(callback)] {
    std::unique_lock lock(mutex_);
    const auto cached = find_attributes(*inode);
    if (!cached) return request_attributes(lock, *inode, caller, callback);
    renew_lease_if_due(lock, *inode);
    if (lock) lock.unlock();
    callback(*cached);
  };
  {
    // However many paths meet an expired lease, they share one renewal.
    const std::lock_guard lock(mutex_);
    Group& group = get_group(directory);
    if (group.is_renewing && group.directories.has_contents(*directory.directory_id) &&
        !find_attributes(directory)) {
      return static_cast<void>(group.renewal_waiters.emplace_back(std::move(answer)));
    }
  }
  answer();
}

std::optional<DirectoryCache::Entry> DirectoryCache::find_cached_entry(const Inode& directory,
                                                                       std::string_view name) {
  const TimePoint now = BootClock::now();
  const uint64_t directory_id = *directory.directory_id;
  LeasedDirectories& directories = get_group(directory).directories;
  if (!directories.is_lease_valid(now)) return std::nullopt;
  if (directories.is_absent(directory_id, name)) return Entry{};
  const auto* child = directories.find_subdirectory(directory_id, name);
  if (child == nullptr) return std::nullopt;
  LeasedDirectories& child_directories = groups_[child->handle.group_index].directories;
  const client::Attributes* attributes = child_directories.find_attributes(child->file_id);
  if (attributes == nullptr || !child_directories.is_current(*child, now)) return std::nullopt;
  return Entry{{child->handle, *attributes}};
}

std::optional<DirectoryCache::Entry> DirectoryCache::find_entry(Inode& directory,
                                                                std::string_view name) {
  std::unique_lock lock(mutex_);
  auto entry = find_cached_entry(directory, name);
  renew_lease_if_due(lock, directory);
  return entry;
}

void DirectoryCache::look_up_entry(Inode& directory, const std::string& name,
                                   const client::Caller& caller, client::Callback<Entry> callback) {
  std::unique_lock lock(mutex_);
  LeasedDirectories& directories = get_group(directory).directories;
  const uint64_t directory_id = *directory.directory_id;
  const client::RecallCursor cursor = directories.get_cursor();
  auto make_entry = [=, this, &directories, parent = directory.shared_from_this(),
                     ticket = directories.get_ticket(directory_id), versions = list_versions()](
                        const client::Result<client::LeasedNode>& found) -> client::Result<Entry> {
    const std::lock_guard result_lock(mutex_);
    if (!found && client::get_errno(found.error()) != ENOENT)
      return tl::make_unexpected(found.error());
    if (caller && !parent->is_searchable_by_all)
      directories.store_searcher(directory_id, *caller, ticket);
    if (!found) {
      directories.store_absence(directory_id, name, ticket);
      return Entry{};
    }
    store_result(*found, versions, get_contents_part(*parent), name);
    return Entry{found->node};
  };
  lock.unlock();
  client_.lookup_and_lease_async(
      directory.handle, name, cursor, caller,
      [make_entry = std::move(make_entry), callback = std::move(callback)](
          const client::Result<client::LeasedNode>& found) { callback(make_entry(found)); });
}

void DirectoryCache::record_searcher(const Inode& directory, const client::Credentials& caller,
                                     LeasedDirectories::Ticket ticket) {
  if (directory.is_searchable_by_all) return;
  const std::lock_guard lock(mutex_);
  get_group(directory).directories.store_searcher(*directory.directory_id, caller, ticket);
}

bool DirectoryCache::has_search_permission(const Inode& directory,
                                           const client::Credentials& caller) {
  const std::lock_guard lock(mutex_);
  const LeasedDirectories& directories = get_group(directory).directories;
  return directories.is_lease_valid(BootClock::now()) &&
         directories.is_searcher(*directory.directory_id, caller);
}

// The lease outlasts a restart or a reload, after which the server may squash other callers.
void DirectoryCache::handle_event(const client::Event& event) {
  if (event.type != client::EventType::kDisconnected) return;
  const std::lock_guard lock(mutex_);
  groups_[event.file.group_index].directories.drop_searchers();
}

bool DirectoryCache::has_leases(const Inode& file) {
  const std::lock_guard lock(mutex_);
  return get_group(file).min_round_trip != Duration::max();
}

Duration DirectoryCache::get_min_round_trip(const Inode& file) {
  const std::lock_guard lock(mutex_);
  const Duration round_trip = get_group(file).min_round_trip;
  return round_trip == Duration::max() ? Duration{} : round_trip;
}

bool DirectoryCache::has_high_latency(const Inode& file) {
  return get_min_round_trip(file) >= std::chrono::milliseconds{1};
}

bool DirectoryCache::may_have_subdirectories(const Inode& directory) {
  const std::lock_guard lock(mutex_);
  const auto* attributes =
      get_group(directory).directories.find_attributes(*directory.directory_id);
  return attributes == nullptr || attributes->link_count > 2;
}

void DirectoryCache::prefetch_path(const Inode& directory, const std::vector<std::string>& names,
                                   const client::Caller& caller, std::function<void()> next) {
  const auto results = std::make_shared<std::vector<client::LeasedNode>>(names.size());
  std::unique_lock lock(mutex_);
  const client::RecallCursor cursor = get_group(directory).directories.get_cursor();
  const auto completion = std::make_shared<CompletionGroup>(
      [=, this, parent = get_contents_part(directory), versions = list_versions(),
       next = std::move(next)](int /*error_number*/) mutable {
        std::unique_lock result_lock(mutex_);
        for (size_t index = 0; index < names.size() && (*results)[index].lease; ++index) {
          const client::LeasedNode& found = (*results)[index];
          // The library must learn a referral from its own parent.
          if (index > 0 && found.node.handle.group_index != parent.group_index) break;
          store_result(found, versions, parent, names[index]);
          parent = {found.node.handle.group_index, found.node.attributes.file_id};
        }
        result_lock.unlock();
        next();
      });
  lock.unlock();
  std::string path;
  for (size_t index = 0; index < names.size(); ++index) {
    path.append(names[index]).push_back('/');
    client_.lookup_and_lease_async(
        directory.handle, path, cursor, caller,
        [results, index, completion](client::Result<client::LeasedNode> found) {
          if (found) (*results)[index] = std::move(*found);
        });
  }
}

Duration DirectoryCache::recall_part(const client::DirectoryPart& part) {
  const std::lock_guard lock(mutex_);
  const auto copies =
      groups_[part.group_index].directories.drop_part(part.file_id, part.is_location);
  invalidate_kernel_attributes(copies.node_id);
  return std::max(copies.expiry - BootClock::now(), Duration{});
}

void DirectoryCache::record_creation(const Inode& directory, const client::Attributes& attributes) {
  // The times differ if another client has added a name before the attributes were read.
  if (attributes.access_time.tv_sec != attributes.change_time.tv_sec ||
      attributes.access_time.tv_nsec != attributes.change_time.tv_nsec) {
    return;
  }
  const std::lock_guard lock(mutex_);
  get_group(directory).directories.record_empty_directory(attributes);
}

LeasedDirectories::Ticket DirectoryCache::get_ticket(const Inode& directory) {
  const std::lock_guard lock(mutex_);
  return get_group(directory).directories.get_ticket(*directory.directory_id);
}

bool DirectoryCache::has_changed_since(const Inode& directory, LeasedDirectories::Ticket ticket) {
  const std::lock_guard lock(mutex_);
  return get_group(directory).directories.has_changed_since(*directory.directory_id,
                                                            ticket.version);
}

bool DirectoryCache::has_kept_contents(const Inode& directory, LeasedDirectories::Ticket ticket) {
  const std::lock_guard lock(mutex_);
  const LeasedDirectories& directories = get_group(directory).directories;
  return directories.is_lease_valid(BootClock::now()) &&
         directories.has_kept_contents(*directory.directory_id, ticket);
}

void DirectoryCache::refresh_changed_directory(std::unique_lock<std::mutex>& lock,
                                               Inode& directory) {
  // The kernel discards the attributes by itself, but not a reply with them that is on its way.
  KernelChannel::invalidate_attributes(directory.node_id);
  // The next path through the directory needs them again.
  const Group& group = get_group(directory);
  if (!group.is_renewing && group.directories.has_contents(*directory.directory_id) &&
      group.directories.find_attributes(*directory.directory_id) == nullptr) {
    request_attributes(lock, directory, {}, nullptr);
  }
}

void DirectoryCache::record_entry_change(Inode& directory,
                                         const LeasedDirectories::EntryChange& change) {
  std::unique_lock lock(mutex_);
  get_group(directory).directories.record_entry_change(*directory.directory_id, change);
  refresh_changed_directory(lock, directory);
}

void DirectoryCache::record_change(Inode& directory) {
  std::unique_lock lock(mutex_);
  get_group(directory).directories.record_change(*directory.directory_id);
  refresh_changed_directory(lock, directory);
}

void DirectoryCache::record_relocation(const Inode& directory) {
  for (const bool is_location : {false, true}) {
    recall_part({directory.handle.group_index, *directory.directory_id, is_location});
  }
}

}  // namespace rangefs::mount
