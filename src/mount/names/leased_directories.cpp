#include "mount/names/leased_directories.h"

#include <algorithm>
#include <climits>
#include <utility>

#include "base/snapshot_directory.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxNameCount = 131'072;
constexpr size_t kMaxSearcherCount = 64;
constexpr size_t kMaxRememberedChangeCount = 4096;

/// The kernel rounds a timeout up to whole ticks, and keeps the entry through the last one.
Duration get_kernel_rounding() {
  static const Duration kRounding = [] {
    timespec tick{};
    clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
    return 2 * Duration{tick.tv_nsec};
  }();
  return kRounding;
}

absl::string_view make_key(std::string_view name) { return {name.data(), name.size()}; }

}  // namespace

void LeasedDirectories::renew_lease(const client::DirectoryLease& lease, TimePoint now) {
  if (lease.epoch != cursor_.epoch) {
    previous_epoch_expiry_ = std::max(previous_epoch_expiry_, std::exchange(expiry_, {}));
    directories_.clear();
    cursor_ = {lease.epoch};
  }
  // The server waits for the previous lease, within which the kernel's copies of these expire.
  for (const auto& [serial, part] : lease.recalls) {
    if (serial <= cursor_.serial) continue;
    drop_part(part.file_id, part.is_location);
    cursor_.serial = serial;
  }
  if (TimePoint{lease.deadline} <= expiry_) return;
  expiry_ = TimePoint{lease.deadline};
  renewal_time_ = now + (expiry_ - now) / 3;
}

void LeasedDirectories::count_change(uint64_t directory_id) {
  ++version_;
  changed_ids_.push_front(directory_id);
  if (changed_ids_.size() > kMaxRememberedChangeCount) changed_ids_.pop_back();
}

bool LeasedDirectories::has_changed_since(uint64_t directory_id, uint64_t version) const {
  if (version_ - version > changed_ids_.size()) return true;
  const auto end = changed_ids_.begin() + static_cast<ptrdiff_t>(version_ - version);
  return std::find(changed_ids_.begin(), end, directory_id) != end;
}

void LeasedDirectories::count_name() {
  if (++added_name_count_ < kMaxNameCount) return;
  added_name_count_ = 0;
  for (auto& [directory_id, directory] : directories_) {
    directory.subdirectories = {};
    if (!directory.contents) continue;
    directory.contents->absent_names = {};
    directory.contents->possible_names.reset();
  }
}

const LeasedDirectories::Contents* LeasedDirectories::find_contents(uint64_t directory_id) const {
  const auto entry = directories_.find(directory_id);
  return entry == directories_.end() || !entry->second.contents ? nullptr
                                                                : &*entry->second.contents;
}

LeasedDirectories::Contents* LeasedDirectories::find_contents(uint64_t directory_id) {
  return const_cast<Contents*>(std::as_const(*this).find_contents(directory_id));
}

void LeasedDirectories::store_contents(const client::Attributes& attributes) {
  std::optional<Contents>& contents = directories_[attributes.file_id].contents;
  if (!contents) {
    contents = Contents{++last_serial_};
    if (empty_directory_ == std::pair{attributes.file_id, attributes.change}) {
      contents->possible_names.emplace();
    }
  }
  contents->attributes = attributes;
}

bool LeasedDirectories::has_contents(uint64_t directory_id) const {
  return find_contents(directory_id) != nullptr;
}

const client::Attributes* LeasedDirectories::find_attributes(uint64_t directory_id) const {
  const Contents* contents = find_contents(directory_id);
  return contents != nullptr && contents->attributes ? &*contents->attributes : nullptr;
}

LeasedDirectories::Ticket LeasedDirectories::get_ticket(uint64_t directory_id) const {
  const Contents* contents = find_contents(directory_id);
  return {version_, contents != nullptr ? contents->serial : 0};
}

bool LeasedDirectories::has_kept_contents(uint64_t directory_id, Ticket ticket) const {
  const Contents* contents = find_contents(directory_id);
  return contents != nullptr && contents->serial == ticket.contents_serial;
}

LeasedDirectories::Contents* LeasedDirectories::find_unchanged_contents(uint64_t directory_id,
                                                                        Ticket ticket) {
  const bool is_unchanged =
      has_kept_contents(directory_id, ticket) && !has_changed_since(directory_id, ticket.version);
  return is_unchanged ? find_contents(directory_id) : nullptr;
}

void LeasedDirectories::store_searcher(uint64_t directory_id, const client::Credentials& caller,
                                       Ticket ticket) {
  Contents* contents = find_unchanged_contents(directory_id, ticket);
  if (contents == nullptr || is_searcher(directory_id, caller)) return;
  if (contents->searchers.size() == kMaxSearcherCount) contents->searchers.pop_back();
  contents->searchers.insert(contents->searchers.begin(), caller);
}

bool LeasedDirectories::is_searcher(uint64_t directory_id,
                                    const client::Credentials& caller) const {
  const Contents* contents = find_contents(directory_id);
  return contents != nullptr &&
         std::ranges::any_of(contents->searchers, [&](const client::Credentials& other) {
           return other.uid == caller.uid && other.gid == caller.gid &&
                  other.groups == caller.groups;
         });
}

void LeasedDirectories::drop_searchers() {
  for (auto& [directory_id, directory] : directories_) {
    if (directory.contents) directory.contents->searchers.clear();
  }
}

void LeasedDirectories::store_absence(uint64_t directory_id, std::string_view name, Ticket ticket) {
  Contents* contents = find_unchanged_contents(directory_id, ticket);
  if (contents == nullptr) return;
  contents->absent_names.emplace(name);
  count_name();
}

bool LeasedDirectories::is_absent(uint64_t directory_id, std::string_view name) const {
  const Contents* contents = find_contents(directory_id);
  if (contents == nullptr || name.size() > NAME_MAX || name == kSnapshotDirectoryName) return false;
  return contents->absent_names.contains(make_key(name)) ||
         (contents->possible_names && !contents->possible_names->contains(absl::HashOf(name)));
}

uint64_t LeasedDirectories::store_result(const client::LeasedNode& found, std::string_view name,
                                         uint64_t start_version, TimePoint now) {
  const uint64_t directory_id = found.node.attributes.file_id;
  // The result's own recalls precede its grants.
  const bool is_overtaken = has_changed_since(directory_id, start_version);
  renew_lease(*found.lease, now);
  if (is_overtaken) return 0;
  if (found.lease->has_contents) store_contents(found.node.attributes);
  const uint64_t parent_id = found.lease->parent_file_id;
  if (parent_id == 0) return 0;
  std::optional<Location>& location = directories_[directory_id].location;
  if (!location || location->parent_id != parent_id || location->name != name) {
    location = Location{++last_serial_, parent_id, std::string{name}};
  }
  return location->serial;
}

void LeasedDirectories::store_subdirectory(uint64_t parent_id, std::string_view name,
                                           Subdirectory child) {
  directories_[parent_id].subdirectories.insert_or_assign(std::string{name}, std::move(child));
  count_name();
}

const LeasedDirectories::Subdirectory* LeasedDirectories::find_subdirectory(
    uint64_t parent_id, std::string_view name) const {
  const auto parent = directories_.find(parent_id);
  if (parent == directories_.end()) return nullptr;
  const auto entry = parent->second.subdirectories.find(make_key(name));
  return entry == parent->second.subdirectories.end() ? nullptr : &entry->second;
}

Duration LeasedDirectories::limit_timeout(Duration timeout, TimePoint now) const {
  return std::clamp((expiry_ - now - get_kernel_rounding()) / 2, Duration{}, timeout);
}

Duration LeasedDirectories::grant_attribute_timeout(uint64_t directory_id, uint64_t node_id,
                                                    TimePoint now) {
  directories_.at(directory_id).node_id = node_id;
  return limit_timeout(Duration::max(), now);
}

bool LeasedDirectories::is_current(const Subdirectory& child, TimePoint now) const {
  const auto entry = directories_.find(child.file_id);
  if (entry == directories_.end() || !is_lease_valid(now)) return false;
  const std::optional<Location>& location = entry->second.location;
  return location && location->serial == child.location_serial;
}

LeasedDirectories::KernelCopies LeasedDirectories::drop_part(uint64_t directory_id,
                                                             bool is_location) {
  count_change(directory_id);
  const auto entry = directories_.find(directory_id);
  if (entry == directories_.end()) return {.expiry = previous_epoch_expiry_};
  Directory& directory = entry->second;
  if (is_location) {
    directory.location.reset();
    return {.expiry = previous_epoch_expiry_};
  }
  directory.contents.reset();
  return {directory.node_id, previous_epoch_expiry_};
}

void LeasedDirectories::record_empty_directory(const client::Attributes& attributes) {
  empty_directory_ = {attributes.file_id, attributes.change};
}

void LeasedDirectories::record_entry_change(uint64_t directory_id, const EntryChange& change) {
  const bool is_only_change = find_unchanged_contents(directory_id, change.ticket) != nullptr;
  if (!change.removed_name.empty()) store_absence(directory_id, change.removed_name, change.ticket);
  count_change(directory_id);
  Contents* contents = find_contents(directory_id);
  if (contents == nullptr) return;
  contents->attributes = is_only_change ? change.attributes : std::nullopt;
  const std::string_view name = change.added_name;
  if (name.empty()) return;
  contents->absent_names.erase(make_key(name));
  if (contents->possible_names && contents->possible_names->insert(absl::HashOf(name)).second) {
    count_name();
  }
}

void LeasedDirectories::record_change(uint64_t directory_id) {
  record_entry_change(directory_id, {});
  if (Contents* contents = find_contents(directory_id)) contents->searchers.clear();
}

}  // namespace rangefs::mount
