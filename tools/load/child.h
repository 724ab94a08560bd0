#pragma once

#include <sys/types.h>

#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/unique_fd.h"

namespace rangefs::load {

/// Confines the calling thread, and the threads and processes that it starts, unless `cpus` is
/// empty.
void set_affinity(const std::vector<int>& cpus);
/// By default, the first allocation of each thread maps an arena of its own.
void use_one_malloc_arena();
/// Lets the heap grow by `size` bytes without a page fault.
void prefault_heap(size_t size);

/// A child process. It is killed on destruction, and receives a signal if the parent dies. The
/// parent must have no other thread when it creates one.
class Child {
 public:
  /// Runs `function` on `cpus` (empty: all). If it throws, the child prints the message and exits
  /// with 1.
  Child(const std::vector<int>& cpus, const std::function<void()>& function);
  /// Executes a program, and appends its output to `log_path`.
  Child(const std::vector<int>& cpus, const std::vector<std::string>& arguments,
        const std::filesystem::path& log_path);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// Does nothing once the child's exit has been observed.
  void send_signal(int signal_number) const;
  /// The exit code, or 128 + the signal number. Empty while the child runs.
  std::optional<int> poll_exit();
  /// Sends SIGTERM, and waits up to 10 s for the exit.
  void terminate();

 private:
  pid_t pid_;
  std::optional<int> exit_code_;
};

/// Lets a parent release all of its children at once.
class Gate {
 public:
  Gate();
  /// In the parent.
  void open() { write_end_.reset(); }
  /// Each child calls this for every gate, directly after the fork.
  void enter_child() { write_end_.reset(); }
  void wait_until_open() const;

 private:
  UniqueFd read_end_;
  UniqueFd write_end_;
};

/// Parses a list such as "0-7,16".
std::vector<int> parse_cpu_list(const std::string& text);

/// Keeps `cpus` out of the idle state, as idle=poll would, with processes that only yield.
///
/// On loopback the sender of a message wakes its receiver. On a virtual machine, the interrupt for
/// that costs more than the rest of a request, and a server with remote clients never pays it. It
/// is not sent if the receiver's CPU is busy and the receiver has called `disable_preemption`.
std::deque<Child> start_spinners(const std::vector<int>& cpus);
/// Selects SCHED_BATCH: this thread and its future threads do not preempt others when they wake.
void disable_preemption();

/// `recv` on a blocking socket. With `polls` the caller yields its CPU instead of sleeping, so the
/// sender has nobody to wake, as with a client on another machine.
ssize_t receive_bytes(int socket, std::span<char> buffer, bool polls);

void sleep_until(TimePoint time);

/// After this call, SIGINT and SIGTERM make `wait_until` throw.
void handle_interrupts();
/// Calls `is_done` every `poll_interval`. Returns false after `timeout`.
bool wait_until(const std::function<bool()>& is_done, Duration timeout,
                Duration poll_interval = std::chrono::milliseconds{10});

}  // namespace rangefs::load
