#include "mount/directory_cache.h"

#include <climits>

#include "mount/kernel_channel.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxSubdirectoryCount = 1024;
constexpr size_t kMaxPossibleNameCount = 65'536;

/// The kernel rounds a timeout up to whole ticks, and keeps the entry through the last one.
Duration get_kernel_rounding() {
  timespec tick{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
  return 2 * Duration{tick.tv_nsec};
}

}  // namespace

double DirectoryCache::get_kernel_timeout(TimePoint expiry) {
  static const Duration kRounding = get_kernel_rounding();
  const Duration timeout = std::max(expiry - BootClock::now() - kRounding, Duration{}) / 2;
  return std::chrono::duration<double>(timeout).count();
}

void DirectoryCache::request_lease(Inode& directory, const client::Caller& caller,
                                   client::Callback<CachedAttributes> callback) {
  const auto inode = directory.shared_from_this();
  std::unique_lock lock(mutex_);
  const uint64_t version = inode->directory->version;
  lock.unlock();
  client_.lease_directory_async(
      inode->handle, caller,
      [=, this, generation = generation_.load(),
       callback = std::move(callback)](const client::Result<client::DirectoryLease>& lease) {
        if (!lease) return callback(tl::make_unexpected(lease.error()));
        const TimePoint now = BootClock::now();
        const TimePoint expiry = inode->has_alias ? TimePoint{} : TimePoint{lease->deadline};
        std::unique_lock state_lock(mutex_);
        DirectoryState& state = *inode->directory;
        const bool may_have_foreign_change =
            now >= state.expiry &&
            (!state.attributes || state.attributes->change != lease->attributes.change);
        if (may_have_foreign_change) state.possible_names.reset();
        if (may_have_foreign_change || generation != state.generation) {
          state.subdirectories.clear();
          state.removed_name.clear();
          state.attributes.reset();
        }
        state.generation = generation;
        if (expiry > std::max(now, state.expiry)) {
          state.expiry = expiry;
          state.renewal_time = now + (expiry - now) / 3;
        }
        const bool is_current =
            expiry > now && version == state.version && generation == generation_;
        if (is_current) state.attributes = lease->attributes;
        state_lock.unlock();
        callback(CachedAttributes{lease->attributes, is_current ? expiry : TimePoint{}});
      });
}

TimePoint DirectoryCache::renew_lease_if_due(Inode& directory) {
  const TimePoint now = BootClock::now();
  std::unique_lock lock(mutex_);
  DirectoryState& state = *directory.directory;
  const TimePoint expiry = state.expiry;
  if (now >= expiry || now < state.renewal_time) return expiry;
  state.renewal_time = TimePoint::max();
  lock.unlock();
  request_lease(directory, {}, [](const client::Result<CachedAttributes>& /*result*/) {});
  return expiry;
}

std::optional<DirectoryCache::CachedAttributes> DirectoryCache::find_attributes(Inode& directory) {
  renew_lease_if_due(directory);
  const std::lock_guard lock(mutex_);
  const DirectoryState& state = *directory.directory;
  if (!state.attributes || state.generation != generation_ || BootClock::now() >= state.expiry) {
    return std::nullopt;
  }
  return CachedAttributes{*state.attributes, state.expiry};
}

void DirectoryCache::get_attributes(Inode& directory, const client::Caller& caller,
                                    client::Callback<CachedAttributes> callback) {
  if (const auto cached = find_attributes(directory)) return callback(*cached);
  request_lease(directory, caller, std::move(callback));
}

DirectoryCache::Ticket DirectoryCache::get_ticket(Inode& directory) {
  return {renew_lease_if_due(directory), generation_};
}

void DirectoryCache::add_subdirectory(Inode& directory, std::string_view name, Inode& child,
                                      Ticket ticket) {
  const std::lock_guard lock(mutex_);
  DirectoryState& state = *directory.directory;
  if (BootClock::now() >= ticket.expiry || ticket.generation != state.generation) return;
  if (state.subdirectories.size() >= kMaxSubdirectoryCount) state.subdirectories.clear();
  state.subdirectories[std::string{name}] = child.weak_from_this();
}

void DirectoryCache::record_removal(Inode& directory, std::string_view name, Ticket ticket) {
  const std::lock_guard lock(mutex_);
  if (BootClock::now() < ticket.expiry) directory.directory->removed_name = name;
}

std::optional<client::Node> DirectoryCache::find_entry(Inode& directory, std::string_view name) {
  std::unique_lock lock(mutex_);
  const DirectoryState& state = *directory.directory;
  if (state.generation != generation_ || BootClock::now() >= state.expiry) return std::nullopt;
  if (name.size() > NAME_MAX) return std::nullopt;
  if (name == state.removed_name) return client::Node{};
  if (state.possible_names && !state.possible_names->contains(absl::HashOf(name)))
    return client::Node{};
  const auto entry = state.subdirectories.find(absl::string_view{name.data(), name.size()});
  const auto child = entry == state.subdirectories.end() ? nullptr : entry->second.lock();
  lock.unlock();
  const auto cached = child ? find_attributes(*child) : std::nullopt;
  if (!cached) return std::nullopt;
  return client::Node{child->handle, cached->attributes};
}

void DirectoryCache::record_creation(Inode& directory, const client::Attributes& attributes) {
  const std::lock_guard lock(mutex_);
  DirectoryState& state = *directory.directory;
  // The times differ if another client has added a name before the attributes were read.
  if (state.expiry != TimePoint{} || state.version != 0 ||
      attributes.access_time.tv_sec != attributes.change_time.tv_sec ||
      attributes.access_time.tv_nsec != attributes.change_time.tv_nsec) {
    return;
  }
  state = {.generation = generation_, .attributes = attributes};
  state.possible_names.emplace();
}

void DirectoryCache::record_new_name(Inode& directory, std::string_view name) {
  const std::lock_guard lock(mutex_);
  auto& names = directory.directory->possible_names;
  if (names) names->insert(absl::HashOf(name));
  if (names && names->size() > kMaxPossibleNameCount) names.reset();
}

void DirectoryCache::record_change(Inode& directory) {
  {
    const std::lock_guard lock(mutex_);
    DirectoryState& state = *directory.directory;
    ++state.version;
    state.removed_name.clear();
    state.attributes.reset();
    state.renewal_time = {};
  }
  // The kernel discards the attributes by itself, but not a reply with them that is on its way.
  KernelChannel::invalidate_attributes(directory.node_id);
  // The next path through the directory needs them again.
  renew_lease_if_due(directory);
}

}  // namespace rangefs::mount
