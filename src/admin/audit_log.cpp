#include "admin/audit_log.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <system_error>

#include "admin/text_format.h"
#include "base/unique_fd.h"

namespace rangefs {
namespace {

constexpr int kAuditFormatVersion = 1;
constexpr std::chrono::seconds kSyncInterval{1};

/// On failure the file keeps its length, so that it never ends in a partial line.
tl::expected<UniqueFd, std::error_code> append_text(const std::filesystem::path& path,
                                                    std::string_view text) {
  UniqueFd file{open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)};
  if (!file) return tl::make_unexpected(std::error_code{errno, std::generic_category()});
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

AuditLog::AuditLog(std::filesystem::path path, const ServerSlot& slot)
    : path_(std::move(path)),
      slot_(slot),
      writer_([this](const std::stop_token& stop_token) { write_events(stop_token); }) {}

void AuditLog::append_event(const char* name, const AdminJson& details,
                            std::vector<FileId> file_ids) {
  queue_event({absl::Now(), name, [details] { return details; }, std::move(file_ids)});
}

void AuditLog::append_frequent_event(const char* name, std::function<AdminJson()> describe) {
  queue_event({absl::Now(), name, std::move(describe)});
}

void AuditLog::queue_event(Event event) {
  std::unique_lock lock{mutex_};
  if (queue_.size() >= kMaxQueuedEvents) {
    lock.unlock();
    ++lost_event_count_;
    return spdlog::error("the audit queue is full; the event is: {} {}, file IDs [{}]", event.name,
                         format_json(event.describe()), fmt::join(event.file_ids, ", "));
  }
  queue_.push_back(std::move(event));
  if (queue_.size() == kBacklogEventCount) has_backlog_ = true;
  queue_changed_.notify_all();
}

void AuditLog::wait_until_written() {
  std::unique_lock lock{mutex_};
  queue_changed_.wait(lock, [this] { return queue_.empty() && !is_writing_; });
}

void AuditLog::write_events(const std::stop_token& stop_token) {
  const auto has_events = [this] { return !queue_.empty(); };
  UniqueFd unsynced_file;
  auto next_sync_time = std::chrono::steady_clock::now();
  std::unique_lock lock{mutex_};
  while (unsynced_file || queue_changed_.wait(lock, stop_token, has_events)) {
    queue_changed_.wait_until(lock, stop_token, next_sync_time, has_events);
    const auto events = std::exchange(queue_, {});
    has_backlog_ = false;
    is_writing_ = true;
    lock.unlock();
    if (const std::string text = format_events(events); !text.empty()) {
      if (auto file = append_text(path_, text)) {
        unsynced_file = std::move(*file);
      } else {
        lost_event_count_ += events.size();
        spdlog::error("cannot append to the audit log {}: {}; the events are:\n{}", path_.native(),
                      file.error().message(), text);
      }
    }
    if (unsynced_file &&
        (stop_token.stop_requested() || std::chrono::steady_clock::now() >= next_sync_time)) {
      if (fsync(unsynced_file.get()) != 0) {
        ++lost_event_count_;
        spdlog::error("cannot sync the audit log {}: {}", path_.native(),
                      std::generic_category().message(errno));
      }
      unsynced_file.reset();
      next_sync_time = std::chrono::steady_clock::now() + kSyncInterval;
    }
    lock.lock();
    is_writing_ = false;
    queue_changed_.notify_all();
  }
}

std::string AuditLog::format_events(const std::vector<Event>& events) const {
  std::string text;
  for (const Event& event : events) {
    AdminJson record{
        {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", event.time, absl::UTCTimeZone())},
        {"version", kAuditFormatVersion},
        {"event", event.name}};
    record.update(event.describe());
    const auto attached = event.file_ids.empty() ? nullptr : slot_.get_server();
    for (const FileId file_id : event.file_ids) {
      record["files"].push_back(attached ? find_path(attached->store, file_id)
                                         : fmt::format("(file {})", file_id));
    }
    text += format_json(record) + '\n';
  }
  return text;
}

}  // namespace rangefs
