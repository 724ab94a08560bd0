#include "backup/server_priority.h"

#include <sys/file.h>

#include "backup/presence_lock.h"
#include "base/periodic_thread.h"
#include "base/time.h"

namespace rangefs {
namespace {

constexpr off_t kServerOffset = 0;
constexpr off_t kBackupOffset = 1;
constexpr std::chrono::milliseconds kPollInterval{20};
constexpr std::chrono::seconds kPreemptionTimeout{30};

}  // namespace

UniqueFd preempt_offline_backup(const std::filesystem::path& data_directory) {
  UniqueFd directory = lock_byte(data_directory, kServerOffset);
  if (!is_byte_locked(directory, kBackupOffset)) return directory;
  // An exiting process releases its byte and the store's flock in either order.
  const TimePoint deadline = BootClock::now() + kPreemptionTimeout;
  while ((is_byte_locked(directory, kBackupOffset) ||
          flock(directory.get(), LOCK_EX | LOCK_NB) != 0) &&
         BootClock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
  }
  flock(directory.get(), LOCK_UN);
  return directory;
}

ServerStartWatcher::ServerStartWatcher(const std::filesystem::path& data_directory,
                                       std::function<void()> exit_process)
    : directory_(lock_byte(data_directory, kBackupOffset)) {
  if (is_byte_locked(directory_, kServerOffset)) return;
  thread_ = start_periodic_thread([this, exit_process = std::move(exit_process)] {
    if (is_byte_locked(directory_, kServerOffset)) exit_process();
    return kPollInterval;
  });
}

}  // namespace rangefs
