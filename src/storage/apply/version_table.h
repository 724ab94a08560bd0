#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "storage/format.h"

namespace rangefs {

/// The end position of a version that is current, and the position that selects such versions.
inline constexpr LogPosition kCurrentPosition = UINT64_MAX;

struct VersionKey {
  MetadataKey key;
  /// Of the mutation that replaced or erased the version.
  LogPosition end_position = kCurrentPosition;

  auto operator<=>(const VersionKey&) const = default;
  [[nodiscard]] bool is_current() const { return end_position == kCurrentPosition; }
};

/// The positions at which snapshots and views read the store. Not thread-safe.
struct PinnedPositions {
  /// Whether one of them sees the version that began at `start_position`.
  [[nodiscard]] bool needs_version(const VersionKey& version, LogPosition start_position) const {
    const auto has_position = [&](const absl::btree_multiset<LogPosition>& positions) {
      const auto position = positions.lower_bound(start_position);
      return position != positions.end() && *position < version.end_position;
    };
    return has_position(views) || (is_in_snapshots(version.key) && has_position(snapshots));
  }
  static bool is_in_snapshots(const MetadataKey& key) {
    return key.table == MetadataTable::kFiles || key.table == MetadataTable::kSettings;
  }

  absl::btree_multiset<LogPosition> snapshots;  ///< Named snapshots, and the open views of them.
  absl::btree_multiset<LogPosition> views;
};

/// The current value of each key, and the earlier ones that a pinned position still needs. Tracks
/// what has changed since the last checkpoint. Not thread-safe.
template <typename Value>
class VersionTable {
 public:
  struct Version {
    LogPosition start_position = 0;
    Value value;
  };
  using Versions = absl::btree_map<VersionKey, Version>;
  using Entry = typename Versions::value_type;

  /// The versions of one key are consecutive, oldest first.
  [[nodiscard]] const Versions& get_versions() const { return versions_; }
  [[nodiscard]] const absl::btree_set<VersionKey>& get_old_keys() const { return old_keys_; }

  static bool is_visible(const Entry& entry, LogPosition position) {
    return entry.second.start_position <= position &&
           (position < entry.first.end_position || entry.first.is_current());
  }

  /// Null if the key has no value at `position`. Valid until the next change.
  [[nodiscard]] const Entry* find_version(const MetadataKey& key, LogPosition position) const {
    const auto entry = versions_.lower_bound({key, std::max(position, position + 1)});
    const bool is_found =
        entry != versions_.end() && entry->first.key == key && is_visible(*entry, position);
    return is_found ? &*entry : nullptr;
  }

  void put_version(const VersionKey& key, Version version) {
    versions_.insert_or_assign(key, std::move(version));
    changed_keys_.push_back(key);
    if (!key.is_current()) old_keys_.insert(key);
  }

  void erase_version(VersionKey key) {
    versions_.erase(key);
    changed_keys_.push_back(key);
    old_keys_.erase(key);
  }

  /// Before a mutation at `position` changes the key: keeps a copy of its current version if that
  /// is pinned. Returns the current version, or null.
  const Version* preserve_version(const MetadataKey& key, LogPosition position,
                                  const PinnedPositions& pins) {
    const auto current = versions_.find({key});
    if (current == versions_.end()) return nullptr;
    if (!pins.needs_version({key, position}, current->second.start_position)) {
      return &current->second;
    }
    put_version({key, position}, current->second);
    return &versions_.at({key});
  }

  /// Encodes the versions that have changed since the previous call, or all.
  template <typename Encoder>
  void encode_checkpoint(XdrWriter& writer, bool is_full, const Encoder& encode) {
    const auto encode_version = [&](const Entry& entry) {
      writer(RecordKind::kVersion, entry.first, entry.second.start_position);
      encode(entry.second.value);
    };
    if (is_full) {
      for (const Entry& entry : versions_) encode_version(entry);
    } else {
      compact_changed_keys();
      for (const VersionKey& key : changed_keys_) {
        const auto entry = versions_.find(key);
        entry == versions_.end() ? writer(RecordKind::kErasure, key) : encode_version(*entry);
      }
    }
    changed_keys_.clear();
    writer(RecordKind::kEnd);
  }

  template <typename Decoder>
  void decode_checkpoint(XdrReader& reader, const Decoder& decode) {
    for (RecordKind kind{}; reader(kind) && kind != RecordKind::kEnd;) {
      const auto key = reader.read_value<VersionKey>();
      if (kind == RecordKind::kErasure) {
        erase_version(key);
        continue;
      }
      const auto start_position = reader.read_value<LogPosition>();
      versions_.insert_or_assign(versions_.end(), key, Version{start_position, decode()});
      if (!key.is_current()) old_keys_.insert(key);
    }
    changed_keys_.clear();
  }

 private:
  enum class RecordKind : uint32_t { kEnd, kVersion, kErasure };

  void compact_changed_keys() {
    std::sort(changed_keys_.begin(), changed_keys_.end());
    changed_keys_.erase(std::unique(changed_keys_.begin(), changed_keys_.end()),
                        changed_keys_.end());
  }

  Versions versions_;
  absl::btree_set<VersionKey> old_keys_;  ///< Of the versions that are not current.
  std::vector<VersionKey> changed_keys_;
};

}  // namespace rangefs
