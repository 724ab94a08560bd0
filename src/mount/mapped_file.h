#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rangefs::mount {

/// Copies of the pages of one file as the kernel's page cache received them. The kernel writes
/// back whole pages, and only the bytes that differ from the copy may go to the server: the others
/// can belong to another client's record. See journal/mount-mmap.md. Thread-safe.
class MappedFile {
 public:
  /// Past this, the caller should drop the file's pages from the kernel's cache.
  static constexpr size_t kMaxCopiedBytes = size_t{64} << 20;

  struct Change {
    uint64_t offset = 0;
    std::string bytes;
  };

  /// Records a read of `page_bytes` at the page-aligned `offset`, which returned `data`, and puts
  /// the bytes of failed changes into `data`. Returns true once each time that the copies outgrow
  /// kMaxCopiedBytes.
  [[nodiscard]] bool record_pages(uint64_t offset, size_t page_bytes, std::span<char> data);
  /// Returns the runs of `data` that differ from the copies or have failed before, and updates the
  /// copies. Returns no value if a page has no copy.
  [[nodiscard]] std::optional<std::vector<Change>> take_changes(uint64_t offset,
                                                                std::string_view data);

  /// The kernel never repeats a write-back, so the copies keep a change that the server refused.
  /// Past kMaxCopiedBytes of such pages it is dropped instead, which `take_loss` then reports.
  void record_failure(const Change& change);
  [[nodiscard]] bool take_loss();
  [[nodiscard]] std::vector<Change> list_failed_changes();
  /// Call when the range has been written or truncated, or its failed changes are abandoned.
  void clear_failures(uint64_t offset = 0, uint64_t end_offset = UINT64_MAX);

  /// Call before the kernel drops the file's pages, and pass the result to `finish_invalidation`.
  [[nodiscard]] uint64_t begin_invalidation();
  void finish_invalidation(uint64_t generation);

 private:
  struct Page {
    std::string bytes;
    uint64_t generation = 0;
  };

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Page> pages_;  ///< By offset.
  /// By page offset, which bytes belong to failed changes. Each of these pages has a copy.
  absl::btree_map<uint64_t, std::vector<bool>> failed_bytes_;
  uint64_t generation_ = 0;
  bool has_lost_change_ = false;
  bool has_reported_overflow_ = false;
};

}  // namespace rangefs::mount
