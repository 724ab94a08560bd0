#include "base/process_status.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <array>
#include <fstream>
#include <unordered_map>

#include "base/time.h"
#include "base/unique_fd.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Values by process or thread ID, none of which is older than `kMaxAgeMs`.
template <typename Value, int kMaxAgeMs>
class RecentValues {
 public:
  std::unordered_map<pid_t, Value>& get_entries() {
    if (const TimePoint now = BootClock::now(); now >= expiry_time_) {
      entries_.clear();
      expiry_time_ = now + kMaxAgeMs * 1ms;
    }
    return entries_;
  }

 private:
  std::unordered_map<pid_t, Value> entries_;
  TimePoint expiry_time_;
};

thread_local RecentValues<std::optional<ProcessStatus>, 1000> recent_statuses;
thread_local RecentValues<std::string, 100> recent_names;

std::string read_proc_file(pid_t thread_id, std::string_view name) {
  const UniqueFd file{
      open(fmt::format("/proc/{}/{}", thread_id, name).c_str(), O_RDONLY | O_CLOEXEC)};
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = read(file.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  return text;
}

std::vector<uint32_t> parse_numbers(const std::string& text) {
  std::vector<uint32_t> numbers;
  char* end = nullptr;
  for (const char* start = text.c_str();; start = end) {
    const auto number = static_cast<uint32_t>(std::strtoul(start, &end, 10));
    if (end == start) return numbers;
    numbers.push_back(number);
  }
}

}  // namespace

StatusFile::StatusFile(pid_t thread_id) : text_(read_proc_file(thread_id, "status")) {}

std::string StatusFile::get_field(std::string_view name) const {
  // The kernel escapes line breaks in the thread's name.
  const std::string label = fmt::format("\n{}:", name);
  const size_t position = text_.find(label);
  if (position == std::string::npos) return {};
  const size_t start = position + label.size();
  return text_.substr(start, text_.find('\n', start) - start);
}

std::optional<ProcessStatus> read_process_status(pid_t thread_id) {
  const StatusFile file{thread_id};
  const std::vector<uint32_t> process_ids = parse_numbers(file.get_field("Tgid"));
  // The real, effective, saved and file system IDs.
  const std::vector<uint32_t> uids = parse_numbers(file.get_field("Uid"));
  std::optional<ProcessStatus> status;
  if (!process_ids.empty() && !uids.empty()) {
    status = {static_cast<pid_t>(process_ids.front()), uids.back(),
              parse_numbers(file.get_field("Groups"))};
  }
  return recent_statuses.get_entries()[thread_id] = std::move(status);
}

std::optional<ProcessStatus> get_recent_process_status(pid_t thread_id) {
  const auto& entries = recent_statuses.get_entries();
  const auto entry = entries.find(thread_id);
  return entry != entries.end() ? entry->second : read_process_status(thread_id);
}

std::string get_recent_process_name(pid_t process_id) {
  const auto [entry, is_new] = recent_names.get_entries().try_emplace(process_id);
  if (is_new) {
    const std::string text = read_proc_file(process_id, "comm");
    entry->second = text.substr(0, text.find('\n'));
  }
  return entry->second;
}

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream{kBootIdPath} >> boot_id;
  return boot_id;
}

}  // namespace rangefs
