#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "storage/blocks/checkpoint_scope.h"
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
  /// Whether the version, which began at `start_position`, is the value at `position`.
  [[nodiscard]] bool is_visible(LogPosition start_position, LogPosition position) const {
    return start_position <= position && (position < end_position || is_current());
  }
};

/// A version outside its VersionTable.
template <typename Value>
struct KeyedVersion {
  VersionKey key;
  LogPosition start_position = 0;
  Value value;

  bool operator==(const KeyedVersion&) const = default;
  [[nodiscard]] bool is_visible(LogPosition position) const {
    return key.is_visible(start_position, position);
  }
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

inline uint64_t estimate_encoded_size(const std::string& row) { return row.size(); }

/// The current value of each key, and the earlier ones that a pinned position still needs. Tracks
/// what has changed since the last checkpoint. Not thread-safe.
template <typename Value>
class VersionTable {
 public:
  struct Version {
    LogPosition start_position = 0;
    Value value;
    size_t change_number = 0;  ///< 1 + its index in `changes_`, or 0.
  };
  /// Its iterators stay valid, so that a hash table can index the current versions.
  using Versions = std::map<VersionKey, Version>;
  using Entry = typename Versions::value_type;

  /// No section of a checkpoint starts with this word, so another encoding can precede one.
  static constexpr uint32_t kUnusedRecordKind = 3;
  static constexpr size_t kPrefetchCount = 32;  ///< Versions that are loaded together.

  /// The versions of one key are consecutive, oldest first.
  [[nodiscard]] const Versions& get_versions() const { return versions_; }
  [[nodiscard]] const absl::btree_set<VersionKey>& get_old_keys() const { return old_keys_; }
  /// How many old versions were ever added.
  [[nodiscard]] uint64_t get_preserved_count() const { return preserved_count_; }

  /// At least the size of a full checkpoint.
  [[nodiscard]] uint64_t estimate_checkpoint_size() const {
    constexpr uint64_t kBytesPerVersion = 48;
    return versions_.size() * kBytesPerVersion + value_bytes_;
  }

  static KeyedVersion<Value> copy_entry(const Entry& entry) {
    return {entry.first, entry.second.start_position, entry.second.value};
  }

  /// The least ID from `file_id` on of a file that has a version; UINT64_MAX if there is none.
  [[nodiscard]] FileId find_next_file(FileId file_id) const {
    const auto entry = versions_.lower_bound({make_file_key(file_id), 0});
    return entry != versions_.end() ? entry->first.key.id : UINT64_MAX;
  }

  /// Null if the key has no value at `position`. Valid until that version is erased.
  [[nodiscard]] const Entry* find_version(const MetadataKey& key, LogPosition position) const {
    const auto entry =
        position == kCurrentPosition ? find_entry({key}) : versions_.upper_bound({key, position});
    const bool is_found = entry != versions_.end() && entry->first.key == key &&
                          entry->first.is_visible(entry->second.start_position, position);
    return is_found ? &*entry : nullptr;
  }

  /// Starts to load the current versions of `keys` into the processor's cache, so that their misses
  /// overlap. `get_contents` is that of `encode_checkpoint`.
  template <typename ContentsGetter>
  void prefetch_versions(std::span<const MetadataKey> keys,
                         const ContentsGetter& get_contents) const {
    absl::InlinedVector<const Version*, kPrefetchCount> versions;
    for (const MetadataKey& key : keys) current_entries_.prefetch(get_hash_key(key));
    for (const MetadataKey& key : keys) {
      const auto current = current_entries_.find(get_hash_key(key));
      if (current != current_entries_.end()) versions.push_back(&current->second->second);
    }
    prefetch_contents(versions, get_contents);
  }

  /// Visits the versions of `key`, newest first.
  template <typename Visitor>
  void visit_versions(const MetadataKey& key, const Visitor& visitor) const {
    auto entry = find_entry({key});
    if (entry != versions_.end()) {
      visitor(*entry);
      if (old_keys_.empty()) return;
    } else {
      entry = versions_.lower_bound({key});
    }
    while (entry != versions_.begin() && (--entry)->first.key == key) visitor(*entry);
  }

  void put_version(const VersionKey& key, Version version) {
    Version& stored = insert_entry(key);
    stored.start_position = version.start_position;
    set_value(stored, std::move(version.value));
    if (stored.change_number != 0) return;
    changes_.push_back({key, &stored});
    stored.change_number = changes_.size();
  }

  /// Changes the current version of `key`, if there is one, without tracking that. Returns whether
  /// the next record of changes lacks the change, so that the caller must encode it.
  template <typename Updater>
  bool update_version(const MetadataKey& key, LogPosition start_position, const Updater& update) {
    const auto current = current_entries_.find(get_hash_key(key));
    if (current == current_entries_.end()) return false;
    Version& version = current->second->second;
    version.start_position = start_position;
    value_bytes_ -= estimate_encoded_size(version.value);
    update(version.value);
    value_bytes_ += estimate_encoded_size(version.value);
    return version.change_number == 0;
  }

  void erase_version(VersionKey key) {
    const auto entry = find_entry(key);
    if (entry == versions_.end()) return;
    if (const size_t number = entry->second.change_number) {
      changes_[number - 1].version = nullptr;
    } else {
      changes_.push_back({key});
    }
    value_bytes_ -= estimate_encoded_size(entry->second.value);
    versions_.erase(entry);
    if (key.is_current()) {
      current_entries_.erase(get_hash_key(key.key));
    } else {
      old_keys_.erase(key);
    }
  }

  /// Before a mutation at `position` changes the key: keeps a copy of its current version if that
  /// is pinned. Returns the current version, or null.
  const Version* preserve_version(const MetadataKey& key, LogPosition position,
                                  const PinnedPositions& pins) {
    const auto current = find_entry({key});
    if (current == versions_.end()) return nullptr;
    if (pins.needs_version({key, position}, current->second.start_position)) {
      put_version({key, position}, current->second);
    }
    return &current->second;
  }

  /// `get_contents` returns the memory, besides the value's own, that `encode` is going to read.
  template <typename Encoder, typename ContentsGetter>
  void encode_checkpoint(XdrWriter& writer, CheckpointScope& scope, const Encoder& encode,
                         const ContentsGetter& get_contents) {
    if (scope.kind == CheckpointScope::Kind::kSlice) return encode_slice(writer, scope, encode);
    if (scope.kind == CheckpointScope::Kind::kEverything) {
      changes_.clear();
      for (auto& [key, version] : versions_) changes_.push_back({key, &version});
    }
    // The apply thread waits meanwhile. In batches, the cache misses of the versions overlap.
    for (std::span<const Change> rest = changes_; !rest.empty();) {
      const auto batch = rest.first(std::min(rest.size(), kPrefetchCount));
      rest = rest.subspan(batch.size());
      absl::InlinedVector<const Version*, kPrefetchCount> versions;
      for (const Change& change : batch) {
        if (change.version != nullptr) versions.push_back(change.version);
      }
      prefetch_contents(versions, get_contents);
      for (const auto& [key, version] : batch) {
        if (version == nullptr) {
          writer(RecordKind::kErasure, key);
          continue;
        }
        writer(RecordKind::kVersion, key, version->start_position);
        encode(version->value);
        version->change_number = 0;
      }
    }
    changes_.clear();
    writer(RecordKind::kEnd);
  }

  template <typename Decoder>
  void decode_checkpoint(XdrReader& reader, const Decoder& decode) {
    std::vector<std::pair<RecordKind, KeyedVersion<Value>>> batch;
    absl::InlinedVector<MetadataKey, kPrefetchCount> keys;
    for (RecordKind kind = RecordKind::kVersion; kind != RecordKind::kEnd;) {
      while (batch.size() < kPrefetchCount && reader(kind) && kind != RecordKind::kEnd) {
        KeyedVersion<Value> version{reader.read_value<VersionKey>()};
        if (kind != RecordKind::kErasure) {
          reader(version.start_position);
          version.value = decode();
        }
        keys.push_back(version.key.key);
        batch.emplace_back(kind, std::move(version));
      }
      prefetch_versions(keys, [](const Value&) { return std::span<const char>{}; });
      for (auto& [record_kind, version] : batch) {
        if (record_kind == RecordKind::kErasure) {
          erase_version(version.key);
          continue;
        }
        Version& stored = insert_entry(version.key);
        stored.start_position = version.start_position;
        set_value(stored, std::move(version.value));
      }
      batch.clear();
      keys.clear();
      if (!reader.is_valid()) break;
    }
    changes_.clear();
  }

 private:
  enum class RecordKind : uint32_t { kEnd, kVersion, kErasure };
  struct Change {
    VersionKey key;
    Version* version = nullptr;  ///< Null if it was erased.
  };
  using HashKey = std::tuple<MetadataTable, uint64_t, uint64_t>;

  template <typename ContentsGetter>
  static void prefetch_contents(std::span<const Version* const> versions,
                                const ContentsGetter& get_contents) {
    // The processor continues a longer sequence by itself.
    constexpr size_t kMaxPrefetchBytes = 512;
    absl::InlinedVector<std::span<const std::byte>, kPrefetchCount> contents;
    for (const Version* version : versions) __builtin_prefetch(version);
    for (const Version* version : versions) {
      contents.push_back(std::as_bytes(get_contents(version->value)));
    }
    for (const auto bytes : contents) {
      for (size_t offset = 0; offset < std::min(bytes.size(), kMaxPrefetchBytes); offset += 64) {
        __builtin_prefetch(&bytes[offset]);
      }
    }
  }

  template <typename Encoder>
  void encode_slice(XdrWriter& writer, CheckpointScope& scope, const Encoder& encode) {
    if (scope.is_first_slice) next_slice_key_ = VersionKey{{}, 0};
    auto entry = next_slice_key_ ? versions_.lower_bound(*next_slice_key_) : versions_.end();
    for (; entry != versions_.end() && scope.has_room(writer); ++entry) {
      writer(RecordKind::kVersion, entry->first, entry->second.start_position);
      encode(entry->second.value);
    }
    next_slice_key_ = entry != versions_.end() ? std::optional{entry->first} : std::nullopt;
    writer(RecordKind::kEnd);
  }

  static HashKey get_hash_key(const MetadataKey& key) { return {key.table, key.id, key.child_id}; }

  [[nodiscard]] typename Versions::const_iterator find_entry(const VersionKey& key) const {
    if (!key.is_current()) return versions_.find(key);
    const auto current = current_entries_.find(get_hash_key(key.key));
    return current != current_entries_.end() ? typename Versions::const_iterator{current->second}
                                             : versions_.end();
  }

  void set_value(Version& version, Value value) {
    value_bytes_ += estimate_encoded_size(value) - estimate_encoded_size(version.value);
    version.value = std::move(value);
  }

  /// The version, which is empty if it is new.
  Version& insert_entry(const VersionKey& key) {
    if (!key.is_current()) {
      preserved_count_ += old_keys_.insert(key).second;
      // The newest old version precedes the current one.
      return versions_.try_emplace(find_entry({key.key}), key)->second;
    }
    const auto [current, is_new] = current_entries_.try_emplace(get_hash_key(key.key));
    if (is_new) current->second = versions_.try_emplace(versions_.end(), key);
    return current->second->second;
  }

  Versions versions_;
  absl::flat_hash_map<HashKey, typename Versions::iterator> current_entries_;
  absl::btree_set<VersionKey> old_keys_;  ///< Of the versions that are not current.
  /// Since the last checkpoint. A key that was erased and put again has both changes, in order.
  std::vector<Change> changes_;
  std::optional<VersionKey> next_slice_key_;  ///< Nothing after the last slice.
  uint64_t preserved_count_ = 0;
  uint64_t value_bytes_ = 0;  ///< By `estimate_encoded_size`, which is 0 for an empty value.
};

}  // namespace rangefs
