#include "mount/fencing/predecessor_fence.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <future>

namespace rangefs::mount {
namespace {

constexpr std::chrono::seconds kScanInterval{1};
/// A scan misses a descriptor that passes to a new child while it runs.
constexpr int kEmptyScanCount = 3;
constexpr size_t kMaxClearedProcessCount = 65'536;
constexpr const char* kDeviceAttribute = "user.rangefs.device";
/// The device can belong to a mount that is stopped, or to another file system that hangs.
constexpr std::chrono::seconds kSearchTimeout{5};

UniqueFd open_file_of_ended_mount(dev_t device) {
  for (const pid_t process_id : list_process_ids()) {
    for (const OpenDescriptor& descriptor : list_descriptors(process_id, device)) {
      const std::string path = fmt::format("/proc/{}/fd/{}", process_id, descriptor.number);
      UniqueFd file{open(path.c_str(), O_PATH | O_CLOEXEC)};
      if (!file) continue;
      struct statfs status {};
      if (fstatfs(file.get(), &status) != 0 && errno == ENOTCONN) return file;
      return {};
    }
  }
  return {};
}

}  // namespace

void record_mount_device(const UniqueFd& directory, std::optional<dev_t> device) {
  if (!device) return static_cast<void>(fremovexattr(directory.get(), kDeviceAttribute));
  const std::string text = std::to_string(*device);
  fsetxattr(directory.get(), kDeviceAttribute, text.data(), text.size(), 0);
}

UniqueFd open_unmounted_predecessor(const UniqueFd& directory) {
  std::array<char, 32> text{};
  dev_t device = 0;
  if (fgetxattr(directory.get(), kDeviceAttribute, text.data(), text.size() - 1) < 0 ||
      !absl::SimpleAtoi(text.data(), &device)) {
    return {};
  }
  std::packaged_task task{[device] { return open_file_of_ended_mount(device); }};
  auto file = task.get_future();
  std::thread(std::move(task)).detach();
  return file.wait_for(kSearchTimeout) == std::future_status::ready ? file.get() : UniqueFd{};
}

PredecessorFence::PredecessorFence(UniqueFd root)
    : root_(std::move(root)),
      device_(read_device_number(fmt::format("/proc/self/fd/{}", root_.get()).c_str()).value_or(0)),
      thread_([this](const std::stop_token& stop_token) { await_last_close(stop_token); }) {}

void PredecessorFence::await_last_close(const std::stop_token& stop_token) {
  const auto has_open_file = [this](pid_t process_id) {
    return !list_descriptors(process_id, device_).empty();
  };
  std::condition_variable_any timer;
  pid_t holder_id = 0;
  for (int empty_count = 0; empty_count < kEmptyScanCount && !stop_token.stop_requested();) {
    if (!has_open_file(holder_id)) {
      const std::vector<pid_t> process_ids = list_process_ids();
      const auto holder = std::ranges::find_if(process_ids, has_open_file);
      holder_id = holder == process_ids.end() ? 0 : *holder;
      empty_count = holder_id == 0 ? empty_count + 1 : 0;
    }
    std::unique_lock lock{mutex_};
    timer.wait_for(lock, stop_token, kScanInterval, [] { return false; });
  }
  has_ended_ = true;
}

bool PredecessorFence::is_fenced(pid_t thread_id, Duration timeout) {
  const auto process = has_ended_ ? std::nullopt : read_process_node(thread_id);
  if (!process) return false;
  const auto is_cleared = [this](const ProcessNode& node) {
    const std::lock_guard lock{mutex_};
    return cleared_processes_.contains({node.process_id, node.min_start_time});
  };
  if (is_cleared(*process)) return false;
  const std::vector<ProcessNode> ancestry = list_ancestry(*process);
  for (size_t index = ancestry.size(); index > 0; --index) {  // The oldest first.
    const ProcessNode& node = ancestry[index - 1];
    if (is_cleared(node)) continue;
    const auto descriptors = try_list_descriptors(node.process_id, device_, timeout);
    if (!descriptors || !descriptors->empty()) return true;
    const std::lock_guard lock{mutex_};
    if (cleared_processes_.size() >= kMaxClearedProcessCount) cleared_processes_.clear();
    cleared_processes_.emplace(node.process_id, node.min_start_time);
  }
  return false;
}

}  // namespace rangefs::mount
