#pragma once

// Threads that a running server starts. The process may be at a limit such as systemd's TasksMax.

#include <future>
#include <system_error>
#include <thread>
#include <utility>

namespace rangefs {

/// Like the constructor of std::jthread. The result is not joinable if no thread can start.
template <typename... Args>
[[nodiscard]] std::jthread try_start_thread(Args&&... args) {
  try {
    return std::jthread{std::forward<Args>(args)...};
  } catch (const std::system_error&) {
    return {};
  }
}

/// Runs a copy of `task` on a new thread. The result is not valid if no thread can start.
template <typename Task>
[[nodiscard]] std::future<std::invoke_result_t<Task>> try_start_task(const Task& task) {
  try {
    return std::async(std::launch::async, task);
  } catch (const std::system_error&) {
    return {};
  }
}

/// The same, but without a thread the task runs in the caller of the result's `get` or `wait`.
template <typename Task>
[[nodiscard]] std::future<std::invoke_result_t<Task>> start_or_defer_task(const Task& task) {
  auto result = try_start_task(task);
  return result.valid() ? std::move(result) : std::async(std::launch::deferred, task);
}

}  // namespace rangefs
