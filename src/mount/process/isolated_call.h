#pragma once

#include <unistd.h>

#include <functional>
#include <system_error>
#include <thread>

namespace rangefs::mount {

/// Returns `action()`, which waits for a request to this mount and uses no descriptor. It runs on a
/// thread without /dev/fuse: SIGKILL does not end that wait, but the device's last close does.
/// If no thread can be started, it runs on this one, whose wait the ExitWatchdog ends.
inline bool call_without_descriptors(const std::function<bool()>& action) {
  bool result = false;
  std::thread thread;
  try {
    thread = std::thread([&] {
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
      result = action();
    });
  } catch (const std::system_error&) {
    return action();
  }
  thread.join();
  return result;
}

}  // namespace rangefs::mount
