#pragma once

#include <unistd.h>

#include <functional>
#include <thread>

namespace rangefs::mount {

/// Returns `action()`, which waits for a request to this mount and uses no descriptor. It runs on a
/// thread without /dev/fuse: SIGKILL does not end that wait, but the device's last close does.
inline bool call_without_descriptors(const std::function<bool()>& action) {
  bool result = false;
  std::thread([&] {
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    result = action();
  }).join();
  return result;
}

}  // namespace rangefs::mount
