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

/// On failure the file keeps its length, so that it never ends in a partial line.
std::error_code append_durably(const std::filesystem::path& path, std::string_view text) {
  const UniqueFd file{open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)};
  if (!file) return {errno, std::generic_category()};
  const off_t previous_size = lseek(file.get(), 0, SEEK_END);
  while (!text.empty()) {
    const ssize_t written_size = write(file.get(), text.data(), text.size());
    if (written_size < 0) {
      const std::error_code error{errno, std::generic_category()};
      std::ignore = ftruncate(file.get(), previous_size);
      return error;
    }
    text.remove_prefix(written_size);
  }
  if (fsync(file.get()) != 0) return {errno, std::generic_category()};
  return {};
}

}  // namespace

AuditLog::AuditLog(std::filesystem::path path, const ServerSlot& slot)
    : path_(std::move(path)),
      slot_(slot),
      writer_([this](const std::stop_token& stop_token) { write_events(stop_token); }) {}

void AuditLog::append_event(const char* name, const AdminJson& details,
                            std::vector<FileId> file_ids) {
  AdminJson record{
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone())},
      {"version", kAuditFormatVersion},
      {"event", name}};
  record.update(details);
  const std::lock_guard lock{mutex_};
  if (queue_.size() >= kMaxQueuedEvents) {
    ++lost_event_count_;
    return;
  }
  queue_.push_back({std::move(record), std::move(file_ids)});
  queue_changed_.notify_all();
}

void AuditLog::wait_until_written() {
  std::unique_lock lock{mutex_};
  queue_changed_.wait(lock, [this] { return queue_.empty() && !is_writing_; });
}

void AuditLog::write_events(const std::stop_token& stop_token) {
  std::unique_lock lock{mutex_};
  while (queue_changed_.wait(lock, stop_token, [this] { return !queue_.empty(); })) {
    auto events = std::exchange(queue_, {});
    is_writing_ = true;
    lock.unlock();
    const std::string text = format_events(events);
    if (const auto error = append_durably(path_, text)) {
      lost_event_count_ += events.size();
      spdlog::error("cannot append to the audit log {}: {}; the events are:\n{}", path_.native(),
                    error.message(), text);
    }
    lock.lock();
    is_writing_ = false;
    queue_changed_.notify_all();
  }
}

std::string AuditLog::format_events(std::vector<Event>& events) const {
  std::vector<FileId> file_ids;
  for (const auto& event : events) {
    file_ids.insert(file_ids.end(), event.file_ids.begin(), event.file_ids.end());
  }
  std::vector<std::string> paths;
  if (const auto attached = slot_.get_server()) {
    paths = attached->find_paths(file_ids);
  } else {
    for (const FileId file_id : file_ids) paths.push_back(fmt::format("(file {})", file_id));
  }
  std::string text;
  auto next_path = paths.begin();
  for (auto& event : events) {
    for (size_t index = 0; index < event.file_ids.size(); ++index) {
      event.record["files"].push_back(std::move(*next_path++));
    }
    text += format_json(event.record) + '\n';
  }
  return text;
}

}  // namespace rangefs
