#pragma once

#include <sys/types.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>

#include "rangefs/client.h"

namespace rangefs::posix {

/// The append to one file whose next part the kernel has yet to send. Thread-safe.
class SplitAppend {
 public:
  struct Progress {
    pid_t thread_id = 0;
    uint64_t call_size = 0;  ///< 0 if unknown.
    uint64_t written_size = 0;
    uint64_t kernel_end_offset = 0;  ///< The offset that the kernel will give the next part.
    uint64_t end_offset = 0;         ///< Where the previous part ends in the file.
    uint64_t file_handle = 0;
    client::File file;
  };

  void store_progress(const Progress& progress) {
    const std::lock_guard lock(mutex_);
    progress_ = progress;
  }
  [[nodiscard]] std::optional<Progress> take_progress() {
    const std::lock_guard lock(mutex_);
    return std::exchange(progress_, std::nullopt);
  }
  [[nodiscard]] std::optional<Progress> take_progress_of(uint64_t file_handle) {
    const std::lock_guard lock(mutex_);
    if (!progress_ || progress_->file_handle != file_handle) return std::nullopt;
    return std::exchange(progress_, std::nullopt);
  }
  /// Returns false if a wait for the end of the system call is already running.
  [[nodiscard]] bool try_begin_wait() {
    const std::lock_guard lock(mutex_);
    return !std::exchange(is_waiting_, true);
  }
  [[nodiscard]] std::optional<Progress> finish_wait() {
    const std::lock_guard lock(mutex_);
    is_waiting_ = false;
    return std::exchange(progress_, std::nullopt);
  }
  /// For a wait that has failed. The progress stays until the next append or the close.
  void abandon_wait() {
    const std::lock_guard lock(mutex_);
    is_waiting_ = false;
  }

 private:
  mutable std::mutex mutex_;
  std::optional<Progress> progress_;
  bool is_waiting_ = false;
};

/// Lets other clients append again, and then calls `next`.
inline void end_split_append(const std::optional<SplitAppend::Progress>& progress,
                             const std::function<void()>& next) {
  if (!progress) return next();
  // After a failure, the server's timeout has the same effect.
  progress->file.append_async({}, client::Stability::kUnstable,
                              [next](const client::Result<uint64_t>& /*offset*/) { next(); });
}

}  // namespace rangefs::posix
