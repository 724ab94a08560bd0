#pragma once

#include <absl/container/btree_map.h>
#include <absl/time/time.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>
#include <variant>
#include <vector>

#include "admin/admin_request.h"
#include "admin/server_slot.h"
#include "base/unique_fd.h"

namespace rangefs {

/// One JSON object and a newline.
std::string format_audit_line(absl::Time time, const char* event_name, const AdminJson& details);

/// Appends one JSON object per line to a file, on its own thread. The file is opened for each
/// batch, so renaming it rotates it. It is synced at most once a second, because a sync delays
/// those of the store. An event that cannot be written goes to the server's log instead. The
/// file never takes the space that the store needs to free blocks. Thread-safe.
class AuditLog {
 public:
  /// Removes a partial last line, which a crash can leave. `slot` must outlive the log. The
  /// destructor writes the queued events.
  AuditLog(std::filesystem::path path, const ServerSlot& slot);

  /// Queues the event with the current time and returns at once. The paths of `file_ids` become
  /// its member "files".
  void append_event(const char* name, const AdminJson& details, std::vector<FileId> file_ids = {});
  /// For events that clients can cause at a high rate: `describe` runs on the log's thread.
  void append_frequent_event(const char* name, std::function<AdminJson()> describe);
  /// For an event that the store has too. Its AuditEventRow is erased once the file is synced.
  /// A failed append is repeated. If the sync fails, the row stays for `recover_records`.
  /// The paths of `file_ids` become its member "files", unless it is repeated or recovered.
  void append_record(AuditRecord record, std::vector<FileId> file_ids = {});
  /// The same after a restart or failover, except for the records that the end of the file has.
  /// Returns when they are written.
  void recover_records(std::vector<AuditRecord> records);
  /// Returns when no event is queued or being written.
  void wait_until_written();

  /// Events that were not written because the queue was full or the write failed.
  [[nodiscard]] uint64_t get_lost_event_count() const { return lost_event_count_; }
  /// While true, clients' changes must wait, so that the queue has room for their events.
  [[nodiscard]] bool has_backlog() const { return has_backlog_ || awaits_pool_; }
  /// Whether many records wait for disk space. Each takes more of it in the store meanwhile.
  [[nodiscard]] bool is_out_of_space() const { return is_out_of_space_; }

 private:
  /// Above the number of clients that one server admits.
  static constexpr size_t kMaxQueuedEvents = 200'000;
  static constexpr size_t kBacklogEventCount = 50'000;

  struct Event {
    absl::Time time;
    const char* name;
    std::function<AdminJson()> describe;
    std::vector<FileId> file_ids;
  };
  struct Record : AuditRecord {
    std::vector<FileId> file_ids;
  };
  using Entry = std::variant<Event, Record>;

  struct UnsyncedFile {
    UniqueFd file;
    std::vector<uint64_t> record_ids;  ///< Of the records appended since the last sync.
  };

  void queue_entry(Entry entry);
  void write_events(const std::stop_token& stop_token);
  /// Replaces `unsynced.file` with the file that it has written to.
  void append_batch(const std::vector<Entry>& entries, UnsyncedFile& unsynced);
  /// Keeps the records among `entries` for another attempt, as far as the store has room for them.
  void retain_records(const std::vector<Entry>& entries, std::error_code error,
                      const SpaceUsage& store_space);
  void sync_file(const UnsyncedFile& unsynced);
  std::string format_entry(const Entry& entry) const;
  /// Does nothing while no server is attached.
  void erase_synced_rows();

  const std::filesystem::path path_;
  const ServerSlot& slot_;
  std::atomic<uint64_t> lost_event_count_ = 0;
  std::atomic<bool> has_backlog_ = false;
  std::atomic<bool> is_out_of_space_ = false;
  /// Many records wait for space that the store's pool has, and is going to return.
  std::atomic<bool> awaits_pool_ = false;
  // Only for `writer_`.
  std::vector<uint64_t> synced_record_ids_;
  absl::btree_map<uint64_t, std::string> unwritten_lines_;  ///< By record ID.
  size_t unwritten_size_ = 0;
  std::chrono::steady_clock::time_point next_retry_time_;

  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::vector<Entry> queue_;
  bool is_writing_ = false;
  std::jthread writer_;
};

}  // namespace rangefs
