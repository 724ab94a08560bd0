#pragma once

#include <cstdint>
#include <optional>

namespace rangefs {

/// The files that a quota covers: a directory with all that is below it, or those of one owner.
struct QuotaTarget {
  enum class Kind : uint8_t { kTree, kUser };

  Kind kind = Kind::kTree;
  uint64_t id = 0;  ///< The directory's file ID, or the uid.

  auto operator<=>(const QuotaTarget&) const = default;
};

/// An absent field means no limit. Part of the on-disk format.
struct QuotaLimits {
  std::optional<uint64_t> max_bytes;  ///< For the sum of `FileMetadata::space_used`.
  std::optional<uint64_t> max_files;  ///< Of every type. A file with several links counts once.

  bool operator==(const QuotaLimits&) const = default;
};

struct QuotaUsage {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;

  bool operator==(const QuotaUsage&) const = default;
};

struct Quota {
  QuotaTarget target;
  QuotaLimits limits;
  QuotaUsage usage;
  uint64_t refusal_count = 0;  ///< Since the store was opened.
};

}  // namespace rangefs
