#include "mount/names/listed_entry_cache.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "wire/entry_lease_types.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxListingCount = 32;
constexpr size_t kMaxNameCount = 131'072;
constexpr size_t kMinBatchSize = 8;
constexpr size_t kFirstBatchSize = 64;
/// A listing that has not been used for this long predicts no lookup.
constexpr Duration kListingLifetime = std::chrono::seconds{2};

}  // namespace

struct ListedEntryCache::Listing {
  struct Name {
    std::string text;
    bool is_refused = false;  ///< The server has not leased it, so it starts no further batch.
  };

  /// Null unless the latest batch has `index` and its lease is valid.
  [[nodiscard]] const client::Node* find_node(size_t index, TimePoint now) const {
    const size_t offset = index - batch_index;
    return now < expiry && offset < batch.size() && batch[offset] ? &*batch[offset] : nullptr;
  }

  /// The names from `first_index` on. A lease that is not used would only cause recalls, so their
  /// count follows the use of the previous batch.
  [[nodiscard]] std::vector<std::string> plan_batch(size_t first_index) const {
    const size_t size = batch.empty()
                            ? kFirstBatchSize
                            : std::clamp(2 * hit_count, kMinBatchSize, nfs::kMaxLeasedEntryCount);
    std::vector<std::string> batch_names;
    for (size_t index = first_index; index < names.size() && batch_names.size() < size; ++index) {
      batch_names.push_back(names[index].text);
    }
    return batch_names;
  }

  void store_batch(size_t first_index, client::LeasedEntries entries, TimePoint send_time) {
    batch = std::move(entries.nodes);
    batch_index = last_index = first_index;
    expiry = send_time + entries.duration;
    hit_count = 0;
    for (size_t offset = 0; offset < batch.size(); ++offset) {
      names[first_index + offset].is_refused = !batch[offset];
    }
  }

  DirectoryKey directory;
  TimePoint use_time;
  std::vector<Name> names;  ///< In the order of the listing, without subdirectories.
  absl::flat_hash_map<std::string, size_t> indexes;
  bool is_requesting = false;

  std::vector<std::optional<client::Node>> batch;
  size_t batch_index = 0;  ///< Of the first name in `batch`.
  TimePoint expiry;
  size_t hit_count = 0;
  size_t last_index = 0;  ///< Of the latest lookup.
};

std::shared_ptr<ListedEntryCache::Listing> ListedEntryCache::find_listing(DirectoryKey directory,
                                                                          TimePoint now) {
  while (!listings_.empty() && listings_.back()->use_time + kListingLifetime < now) {
    listings_.pop_back();
  }
  const auto found = std::ranges::find(listings_, directory, &Listing::directory);
  if (found == listings_.end()) return nullptr;
  listings_.splice(listings_.begin(), listings_, found);
  return listings_.front();
}

void ListedEntryCache::record_page(DirectoryKey directory, const client::DirectoryPage& page) {
  const TimePoint now = BootClock::now();
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Listing> listing = find_listing(directory, now);
  if (!listing) listing = listings_.emplace_front(std::make_shared<Listing>(Listing{directory}));
  listing->use_time = now;
  for (const client::DirectoryEntry& entry : page.entries) {
    if (entry.node.attributes.type == client::FileType::kDirectory) continue;
    const auto [index, is_new] = listing->indexes.try_emplace(entry.name, listing->names.size());
    if (is_new) listing->names.push_back({entry.name});
    listing->names[index->second].is_refused = false;
  }
  size_t name_count = 0;
  for (const auto& other : listings_) name_count += other->names.size();
  while (listings_.size() > kMaxListingCount || name_count > kMaxNameCount) {
    name_count -= listings_.back()->names.size();
    listings_.pop_back();
  }
}

void ListedEntryCache::look_up_entry(DirectoryKey directory, const client::Handle& handle,
                                     const std::string& name, const client::Caller& caller,
                                     std::function<void(std::optional<client::Node>)> callback) {
  std::unique_lock lock(mutex_);
  const TimePoint now = BootClock::now();
  const auto finish = [&](std::optional<client::Node> node) {
    lock.unlock();
    callback(std::move(node));
  };
  const std::shared_ptr<Listing> listing = find_listing(directory, now);
  if (!listing) return finish(std::nullopt);
  const auto found = listing->indexes.find(name);
  if (found == listing->indexes.end()) return finish(std::nullopt);
  const size_t index = found->second;
  listing->use_time = now;
  if (const client::Node* node = listing->find_node(index, now)) {
    ++listing->hit_count;
    listing->last_index = index;
    return finish(*node);
  }
  if (listing->names[index].is_refused || std::exchange(listing->is_requesting, true)) {
    return finish(std::nullopt);
  }
  std::vector<std::string> names = listing->plan_batch(index);
  lock.unlock();
  // After a recall, `listing` is no longer in `listings_`, so no other lookup uses the result.
  const auto handle_result = [=, this](client::Result<client::LeasedEntries> entries) {
    std::unique_lock result_lock(mutex_);
    // After a failure it stays set, so that a server without the operation gets one such request.
    listing->is_requesting = !entries;
    std::optional<client::Node> node;
    if (entries) {
      node = entries->nodes.front();
      listing->store_batch(index, std::move(*entries), now);
    }
    result_lock.unlock();
    callback(std::move(node));
  };
  client_.lease_entries_async(handle, std::move(names), caller, handle_result);
}

std::optional<client::Attributes> ListedEntryCache::find_attributes(const client::Handle& file) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = BootClock::now();
  for (const auto& listing : listings_) {
    const client::Node* node = listing->find_node(listing->last_index, now);
    if (node != nullptr && node->handle == file) return node->attributes;
  }
  return std::nullopt;
}

void ListedEntryCache::drop_directory(DirectoryKey directory) {
  const std::lock_guard lock(mutex_);
  listings_.remove_if([&](const auto& listing) { return listing->directory == directory; });
}

}  // namespace rangefs::mount
