#pragma once

#include <sys/types.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>

namespace rangefs::mount {

/// The append to one file whose next part the kernel has yet to send. Thread-safe.
class SplitAppend {
 public:
  struct Progress {
    pid_t thread_id = 0;
    uint64_t call_size = 0;
    uint64_t written_size = 0;
    uint64_t kernel_end_offset = 0;  ///< The offset that the kernel will give the next part.
    uint64_t end_offset = 0;         ///< Where the previous part ends in the file.
  };

  void store_progress(const Progress& progress) {
    const std::lock_guard lock(mutex_);
    progress_ = progress;
  }
  [[nodiscard]] std::optional<Progress> take_progress() {
    const std::lock_guard lock(mutex_);
    return std::exchange(progress_, std::nullopt);
  }
  [[nodiscard]] bool has_progress() const {
    const std::lock_guard lock(mutex_);
    return progress_.has_value();
  }

 private:
  mutable std::mutex mutex_;
  std::optional<Progress> progress_;
};

}  // namespace rangefs::mount
