#include "mount/listing_cache.h"

namespace rangefs::mount {
namespace {

constexpr std::chrono::seconds kLifetime{1};
constexpr std::chrono::milliseconds kRepeatLifetime{1};
constexpr size_t kMaximumEntryCount = 65'536;  // Of one listing.

}  // namespace

bool ListingCache::is_current(Version version) const {
  return version.generation == generation_ && BootClock::now() < version.time + kLifetime;
}

void ListingCache::add_page(const fuse_ctx& caller, const client::Handle& directory,
                            const client::DirectoryPage& page, Version version) {
  if (caller.pid == 0) return;  // All callers outside the mount's PID namespace have this value.
  const std::lock_guard lock(mutex_);
  absl::erase_if(listings_,
                 [this](const auto& item) { return !is_current(item.second.newest_version); });
  Listing& listing = listings_[make_key(caller)];
  if (listing.directory != directory || listing.entries.size() >= kMaximumEntryCount) {
    listing = {.directory = directory};
  }
  listing.newest_version = version;
  for (const auto& entry : page.entries) {
    const bool is_referral = entry.node.handle.bytes.empty();
    if (!is_referral) listing.entries[entry.name] = {entry.node, version};
  }
}

std::optional<client::Node> ListingCache::take_entry(const fuse_ctx& caller,
                                                     const client::Handle& directory,
                                                     std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto item = listings_.find(make_key(caller));
  if (item == listings_.end()) return std::nullopt;
  Listing& listing = item->second;
  if (listing.directory != directory) return std::nullopt;
  const TimePoint now = BootClock::now();
  if (name != listing.taken_name || now > listing.taken_time + kRepeatLifetime) {
    listing.entries.erase(listing.taken_name);
    listing.taken_name = name;
    listing.taken_time = now;
  }
  const auto entry = listing.entries.find(listing.taken_name);
  if (entry == listing.entries.end() || !is_current(entry->second.version)) return std::nullopt;
  return entry->second.node;
}

}  // namespace rangefs::mount
