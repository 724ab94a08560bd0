#include "admin/audit_log.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <fstream>
#include <system_error>

#include "admin/text_format.h"
#include "storage/file_io.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr int kAuditFormatVersion = 1;
/// Starts the last member of a line. No JSON string can contain it.
constexpr std::string_view kFilesPrefix = R"(,"files":)";
constexpr std::chrono::seconds kSyncInterval{1};
/// For the other events among and after the recovered records. Past this, a record may be repeated.
constexpr size_t kRecoveryMarginSize = size_t{4} << 20;
/// On a full disk, the rows of further records are erased, because checkpoints must hold each row.
constexpr size_t kMaxUnwrittenSize = size_t{1} << 20;
/// Unlike ENOSPC, this error ends when the store's pool returns its free blocks.
constexpr std::errc kStoreNeedsSpace = std::errc::no_buffer_space;
/// Up to here, changes go on: the pool takes the free space for a moment before each checkpoint.
constexpr size_t kOutOfSpaceSize = kMaxUnwrittenSize / 2;

/// Returns up to `max_size` bytes from the end of the file, after writing them again: a failed sync
/// leaves its pages clean in the cache, so no later sync would write them. Empty after an error.
std::string rewrite_tail(const std::filesystem::path& path, size_t max_size) {
  const UniqueFd file{open(path.c_str(), O_RDWR | O_CLOEXEC)};
  const off_t file_size = file ? lseek(file.get(), 0, SEEK_END) : -1;
  if (file_size < 0) return {};
  std::string tail(std::min<size_t>(file_size, max_size), '\0');
  const off_t offset = file_size - std::ssize(tail);
  if (pread(file.get(), tail.data(), tail.size(), offset) != std::ssize(tail) ||
      !write_fully(file.get(), offset, tail)) {
    return {};
  }
  return tail;
}

/// The members of a line that its AuditEventRow has too.
std::string_view get_stored_part(std::string_view line) {
  return line.substr(0, std::min(line.find(kFilesPrefix), line.rfind('}')));
}

void remove_partial_line(const std::filesystem::path& path) {
  std::error_code error;
  const uintmax_t file_size = std::filesystem::file_size(path, error);
  if (error) return;
  uintmax_t complete_size = file_size;
  std::ifstream file{path, std::ios::binary};
  while (complete_size > 0 && file.seekg(static_cast<std::streamoff>(complete_size - 1)) &&
         file.get() != '\n') {
    --complete_size;
  }
  if (!file || complete_size == file_size) return;
  std::filesystem::resize_file(path, complete_size, error);
  spdlog::warn("removing a partial last line of {} bytes from the audit log {}: {}",
               file_size - complete_size, path.native(), error.message());
}

bool is_same_file(const UniqueFd& first, const UniqueFd& second) {
  struct stat first_status {};
  struct stat second_status {};
  return fstat(first.get(), &first_status) == 0 && fstat(second.get(), &second_status) == 0 &&
         first_status.st_ino == second_status.st_ino;
}

/// Whether `directory` has another file system than `file`, or one with `byte_count` bytes free.
bool has_free_space(const UniqueFd& file, const std::filesystem::path& directory,
                    uint64_t byte_count) {
  struct stat file_status {};
  struct stat directory_status {};
  struct statvfs space {};
  return fstat(file.get(), &file_status) != 0 || stat(directory.c_str(), &directory_status) != 0 ||
         file_status.st_dev != directory_status.st_dev || fstatvfs(file.get(), &space) != 0 ||
         space.f_bavail * space.f_frsize >= byte_count;
}

/// Leaves `min_free_bytes` free in the file system of the file's directory. On failure the file
/// keeps its length, so that it never ends in a partial line.
tl::expected<UniqueFd, std::error_code> append_text(const std::filesystem::path& path,
                                                    std::string_view text,
                                                    uint64_t min_free_bytes) {
  UniqueFd file{open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)};
  if (!file) return tl::make_unexpected(std::error_code{errno, std::generic_category()});
  if (!has_free_space(file, path.parent_path(), min_free_bytes + text.size())) {
    return tl::make_unexpected(std::make_error_code(kStoreNeedsSpace));
  }
  const off_t previous_size = lseek(file.get(), 0, SEEK_END);
  while (!text.empty()) {
    const ssize_t written_size = write(file.get(), text.data(), text.size());
    if (written_size < 0) {
      const std::error_code error{errno, std::generic_category()};
      std::ignore = ftruncate(file.get(), previous_size);
      return tl::make_unexpected(error);
    }
    text.remove_prefix(written_size);
  }
  return file;
}

}  // namespace

std::string format_audit_line(absl::Time time, const char* event_name, const AdminJson& details) {
  AdminJson event{{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone())},
                  {"version", kAuditFormatVersion},
                  {"event", event_name}};
  event.update(details);
  return format_json(event) + '\n';
}

AuditLog::AuditLog(std::filesystem::path path, const ServerSlot& slot)
    : path_(std::move(path)),
      slot_(slot),
      writer_([this](const std::stop_token& stop_token) { write_events(stop_token); }) {
  remove_partial_line(path_);
}

void AuditLog::append_event(const char* name, const AdminJson& details,
                            std::vector<FileId> file_ids) {
  queue_entry(Event{absl::Now(), name, [details] { return details; }, std::move(file_ids)});
}

void AuditLog::append_frequent_event(const char* name, std::function<AdminJson()> describe) {
  queue_entry(Event{absl::Now(), name, std::move(describe)});
}

void AuditLog::append_record(AuditRecord record, std::vector<FileId> file_ids) {
  queue_entry(Record{std::move(record), std::move(file_ids)});
}

void AuditLog::recover_records(std::vector<AuditRecord> records) {
  wait_until_written();
  size_t size = kRecoveryMarginSize;
  for (const AuditRecord& record : records) size += record.line.size();
  const std::string tail = records.empty() ? "" : rewrite_tail(path_, size);
  absl::flat_hash_set<std::string_view> stored_parts;
  for (const absl::string_view line : absl::StrSplit(tail, '\n')) {
    stored_parts.insert(get_stored_part({line.data(), line.size()}));
  }
  for (AuditRecord& record : records) {
    if (stored_parts.contains(get_stored_part(record.line))) record.line.clear();
    append_record(std::move(record));
  }
  wait_until_written();
}

void AuditLog::queue_entry(Entry entry) {
  std::unique_lock lock{mutex_};
  // `has_backlog` bounds the records.
  if (const Event* event = std::get_if<Event>(&entry);
      event != nullptr && queue_.size() >= kMaxQueuedEvents) {
    lock.unlock();
    ++lost_event_count_;
    return spdlog::error("the audit queue is full; the event is: {} {}, file IDs [{}]", event->name,
                         format_json(event->describe()), fmt::join(event->file_ids, ", "));
  }
  queue_.push_back(std::move(entry));
  if (queue_.size() == kBacklogEventCount) has_backlog_ = true;
  queue_changed_.notify_all();
}

void AuditLog::wait_until_written() {
  std::unique_lock lock{mutex_};
  queue_changed_.wait(lock, [this] { return queue_.empty() && !is_writing_; });
}

void AuditLog::write_events(const std::stop_token& stop_token) {
  const auto has_events = [this] { return !queue_.empty(); };
  UnsyncedFile unsynced;
  auto next_sync_time = std::chrono::steady_clock::now();
  std::unique_lock lock{mutex_};
  while (unsynced.file || (!unwritten_lines_.empty() && !stop_token.stop_requested()) ||
         queue_changed_.wait(lock, stop_token, has_events)) {
    queue_changed_.wait_until(lock, stop_token, unsynced.file ? next_sync_time : next_retry_time_,
                              has_events);
    const auto entries = std::exchange(queue_, {});
    has_backlog_ = false;
    is_writing_ = true;
    lock.unlock();
    append_batch(entries, unsynced);
    if (unsynced.file &&
        (stop_token.stop_requested() || std::chrono::steady_clock::now() >= next_sync_time)) {
      sync_file(std::exchange(unsynced, {}));
      next_sync_time = std::chrono::steady_clock::now() + kSyncInterval;
    }
    erase_synced_rows();
    lock.lock();
    is_writing_ = false;
    queue_changed_.notify_all();
  }
}

void AuditLog::append_batch(const std::vector<Entry>& entries, UnsyncedFile& unsynced) {
  std::string text;
  for (const Entry& entry : entries) {
    text += format_entry(entry);
    // A new server instance has recovered its row.
    const auto* record = std::get_if<Record>(&entry);
    if (const auto line = unwritten_lines_.extract(record != nullptr ? record->id : 0)) {
      unwritten_size_ -= line.mapped().size();
    }
  }
  const auto now = std::chrono::steady_clock::now();
  const bool is_retry = !unwritten_lines_.empty() && now >= next_retry_time_;
  if (entries.empty() && !is_retry) return;
  std::string earlier_text;
  if (is_retry) {
    next_retry_time_ = now + kSyncInterval;
    for (const auto& [id, line] : unwritten_lines_) earlier_text += line;
  }
  const auto attached = slot_.get_server();
  const SpaceUsage store_space = attached ? attached->store.get_space_usage() : SpaceUsage{};
  auto file = append_text(path_, earlier_text + text, store_space.min_unallocated_bytes);
  if (!file) {
    retain_records(entries, file.error(), store_space);
    lost_event_count_ += entries.size();
    if (entries.empty()) return;
    return spdlog::error("cannot append to the audit log {}: {}; the events are:\n{}",
                         path_.native(),
                         file.error() == kStoreNeedsSpace ? "the store needs the free space"
                                                          : file.error().message(),
                         text);
  }
  // The previous file may have been rotated.
  if (unsynced.file && !is_same_file(unsynced.file, *file)) sync_file(std::exchange(unsynced, {}));
  unsynced.file = std::move(*file);
  if (is_retry) {
    for (const auto& [id, line] : std::exchange(unwritten_lines_, {}))
      unsynced.record_ids.push_back(id);
    unwritten_size_ = 0;
  }
  if (unwritten_lines_.empty()) is_out_of_space_ = awaits_pool_ = false;
  for (const Entry& entry : entries) {
    if (const auto* record = std::get_if<Record>(&entry)) {
      unsynced.record_ids.push_back(record->id);
    }
  }
}

void AuditLog::retain_records(const std::vector<Entry>& entries, std::error_code error,
                              const SpaceUsage& store_space) {
  const bool awaits_pool = error == kStoreNeedsSpace && store_space.available_bytes > 0;
  const bool lacks_space =
      !awaits_pool && (error == kStoreNeedsSpace || error == std::errc::no_space_on_device);
  for (const Entry& entry : entries) {
    const auto* record = std::get_if<Record>(&entry);
    if (record == nullptr) continue;
    if (lacks_space && unwritten_size_ >= kMaxUnwrittenSize) {
      synced_record_ids_.push_back(record->id);
    } else {
      unwritten_lines_.emplace(record->id, record->line);
      unwritten_size_ += record->line.size();
    }
  }
  is_out_of_space_ = lacks_space && unwritten_size_ >= kOutOfSpaceSize;
  awaits_pool_ = awaits_pool && unwritten_size_ >= kOutOfSpaceSize;
}

void AuditLog::sync_file(const UnsyncedFile& unsynced) {
  // The file may be new, so its name needs a sync too.
  const UniqueFd directory{open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (fsync(unsynced.file.get()) == 0 && fsync(directory.get()) == 0) {
    std::ranges::copy(unsynced.record_ids, std::back_inserter(synced_record_ids_));
    return;
  }
  ++lost_event_count_;
  spdlog::error("cannot sync the audit log {}: {}", path_.native(),
                std::generic_category().message(errno));
}

std::string AuditLog::format_entry(const Entry& entry) const {
  const auto append_paths = [this](std::string line, const std::vector<FileId>& file_ids) {
    if (file_ids.empty()) return line;
    const auto attached = slot_.get_server();
    AdminJson paths;
    for (const FileId file_id : file_ids) {
      paths.push_back(attached ? find_path(attached->store, file_id)
                               : fmt::format("(file {})", file_id));
    }
    return line.insert(line.rfind('}'), std::string{kFilesPrefix} + format_json(paths));
  };
  if (const auto* record = std::get_if<Record>(&entry)) {
    return append_paths(record->line, record->file_ids);
  }
  const auto& event = std::get<Event>(entry);
  return append_paths(format_audit_line(event.time, event.name, event.describe()), event.file_ids);
}

void AuditLog::erase_synced_rows() {
  const auto attached = synced_record_ids_.empty() ? nullptr : slot_.get_server();
  if (!attached) return;
  for (const uint64_t id : std::exchange(synced_record_ids_, {})) {
    attached->store.erase_row<AuditEventRow>({id});
  }
}

}  // namespace rangefs
