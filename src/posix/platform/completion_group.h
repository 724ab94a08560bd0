#pragma once

#include <atomic>
#include <functional>
#include <memory>

namespace rangefs::posix {

/// Receives 0 or an errno.
using StatusCallback = std::function<void(int)>;

/// Joins asynchronous calls, each of which keeps a shared_ptr to it. The destructor runs the
/// callback with one of their errors. Thread-safe.
class CompletionGroup {
 public:
  explicit CompletionGroup(StatusCallback callback) : callback_(std::move(callback)) {}
  ~CompletionGroup() { callback_(error_number_); }

  /// Ignores 0.
  void record_error(int error_number) {
    if (error_number != 0) error_number_ = error_number;
  }

 private:
  StatusCallback callback_;
  std::atomic<int> error_number_ = 0;
};

}  // namespace rangefs::posix
