#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <thread>

namespace rangefs {

/// Calls `action` at once, and again after each pause that it returns, until the thread is asked to
/// stop. A stop request ends a pause.
inline std::jthread start_periodic_thread(std::function<std::chrono::nanoseconds()> action) {
  return std::jthread{[action = std::move(action)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any stop_condition;
    while (!stop_token.stop_requested()) {
      stop_condition.wait_for(lock, stop_token, action(), [] { return false; });
    }
  }};
}

}  // namespace rangefs
