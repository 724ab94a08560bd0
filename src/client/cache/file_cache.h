#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <string>

#include "rangefs/types.h"

namespace rangefs::client {

/// Data and attributes of one file, as read under the current delegation. Not thread-safe.
///
/// A reply may be stored only if `get_version` has not changed since its request was sent;
/// otherwise it could predate a modification that completed in between.
class FileCache {
 public:
  /// `total_size` counts the memory of all caches of the client, and must outlive this one.
  explicit FileCache(size_t& total_size) : total_size_(total_size) {}

  /// Fills `buffer` and returns true if one stored extent covers it.
  [[nodiscard]] bool read_data(uint64_t offset, std::span<std::byte> buffer) const;
  void store_data(uint64_t offset, std::string_view data);
  /// Forgets the attributes, and the extents that overlap `size` bytes at `offset`.
  void invalidate_range(uint64_t offset, uint64_t size);
  void invalidate_attributes() { invalidate_range(0, 0); }
  void clear() { invalidate_range(0, kToEndOfFile); }
  [[nodiscard]] uint64_t get_version() const { return version_; }

  struct VersionedAttributes {
    Attributes attributes;
    uint64_t namespace_version = 0;
  };
  std::optional<VersionedAttributes> attributes;

 private:
  void erase_range(uint64_t offset, uint64_t size);

  size_t& total_size_;
  absl::btree_map<uint64_t, std::string> extents_;  // Disjoint, by end offset.
  uint64_t version_ = 0;
};

}  // namespace rangefs::client
