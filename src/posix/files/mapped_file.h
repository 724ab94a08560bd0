#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "posix/files/kernel_file_size.h"
#include "posix/files/pending_page_reads.h"
#include "posix/platform/scheduler.h"
#include "rangefs/client.h"

namespace rangefs::posix {

/// Copies of the pages of one file as the kernel's page cache received them. The kernel writes
/// back whole pages, and only the bytes that differ from the copy may go to the server: the others
/// can belong to another client's record. See journal/design/mount/mount-mmap.md. Thread-safe.
class MappedFile {
 public:
  /// Past this, the caller should drop the file's oldest pages from the kernel's cache.
  static constexpr size_t kMaxCopiedBytes = size_t{64} << 20;

  struct Change {
    uint64_t offset = 0;
    std::string bytes;
    uint64_t discard_count = 0;  ///< When the change was made.
  };
  /// A process, and the file handle that it uses, or 0 for calls on other files.
  using LossRecipient = std::pair<pid_t, uint64_t>;

  explicit MappedFile(const Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Records a read of `page_bytes` at the page-aligned `offset`, which returned `data`, and puts
  /// the bytes of failed changes into `data`. Returns true once each time that the copies outgrow
  /// kMaxCopiedBytes.
  [[nodiscard]] bool record_pages(uint64_t offset, size_t page_bytes, std::span<char> data,
                                  const KernelFileSize::UnstableBytes& unstable_bytes);
  /// Returns the runs of `data` that differ from the copies or, if `includes_failures`, have failed
  /// before, and updates the copies. Returns no value if a page has no copy.
  [[nodiscard]] std::optional<std::vector<Change>> take_changes(uint64_t offset,
                                                                std::string_view data,
                                                                bool includes_failures);

  /// The offsets of the pages in `ranges`, which are sorted and disjoint, that have a copy.
  [[nodiscard]] std::vector<uint64_t> list_copied_pages(std::span<const client::Range> ranges);
  [[nodiscard]] bool has_equal_copy(uint64_t offset, std::string_view page);

  /// The kernel never repeats a write-back, so the copies keep a change that the server refused.
  /// Past kMaxCopiedBytes of such pages it is dropped instead, which is a loss.
  void record_failure(const Change& change);
  [[nodiscard]] bool has_failures();
  [[nodiscard]] std::vector<Change> list_failed_changes(uint64_t offset = 0,
                                                        uint64_t end_offset = UINT64_MAX);
  /// Call when the range has been written or truncated, or its failed changes are abandoned.
  void clear_failures(uint64_t offset = 0, uint64_t end_offset = UINT64_MAX);
  /// Drops the failed changes, also those being resent. Returns true, and records a loss, if any.
  bool discard_failures();

  /// Stores were dropped. Nothing shows whose, so each user of the file is to be told once.
  void record_loss();
  /// The time of the latest loss, or `TimePoint::min()`.
  [[nodiscard]] TimePoint get_loss_time();
  /// Returns false if `recipient` has already been told of the latest loss.
  bool mark_loss_reported(LossRecipient recipient);

  /// Call before the kernel drops the file's pages, and pass the result to `finish_invalidation`.
  [[nodiscard]] uint64_t begin_invalidation();
  /// `kept_ranges`, which are sorted and disjoint, were not dropped.
  void finish_invalidation(uint64_t end_serial, std::span<const client::Range> kept_ranges = {});

  struct Eviction {
    std::vector<client::Range> ranges;
    uint64_t end_serial = 0;  ///< For `finish_invalidation`.
  };
  /// The pages to drop if the copies exceed half of kMaxCopiedBytes: all but the latest quarter. A
  /// direct read into a mapping can still be filling those.
  [[nodiscard]] std::optional<Eviction> plan_eviction();

  /// The opener of the latest read-only description that has read a page, and the open that serves
  /// such descriptions after a revocation. Both end at the last close. Request loop only.
  client::Caller reader;
  std::optional<client::File> reopened_file;
  PendingPageReads pending_reads;
  /// When the CacheCoherence's last complete invalidation began. Tasks in the file's queue only.
  TimePoint last_update_time;

 private:
  struct Page {
    std::string bytes;
    uint64_t serial = 0;  ///< Increases with each page that is read.
    /// Empty, or for each byte whether a change to zero would be the kernel's, and not a store.
    std::vector<bool> is_unstable;
  };

  // These require `mutex_`.
  void add_byte(std::vector<Change>& changes, uint64_t offset, char byte) const;
  void add_loss();

  const Scheduler& scheduler_;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Page> pages_;  ///< By offset.
  /// By page offset, which bytes belong to failed changes. Each of these pages has a copy.
  absl::btree_map<uint64_t, std::vector<bool>> failed_bytes_;
  uint64_t next_serial_ = 0;
  uint64_t discard_count_ = 0;
  TimePoint loss_time_ = TimePoint::min();
  absl::flat_hash_set<LossRecipient> loss_recipients_;
  bool has_reported_overflow_ = false;
};

}  // namespace rangefs::posix
