#include "load/child.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <memory>
#include <system_error>

namespace rangefs::load {
namespace {

volatile std::sig_atomic_t is_interrupted = 0;

[[noreturn]] void throw_errno(const std::string& operation) {
  throw std::system_error(errno, std::generic_category(), operation);
}

void execute_program(const std::vector<std::string>& arguments,
                     const std::filesystem::path& log_path) {
  prctl(PR_SET_PDEATHSIG, SIGTERM);  // A mount process must unmount.
  const int log = open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log < 0) throw_errno(log_path);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  std::vector<const char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = arguments[index].c_str();
  }
  execvp(pointers[0], const_cast<char* const*>(pointers.data()));
  throw_errno(arguments[0]);
}

}  // namespace

void set_affinity(const std::vector<int>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  if (sched_setaffinity(0, sizeof(set), &set) != 0) {
    throw_errno(fmt::format("cannot use CPUs {}", fmt::join(cpus, ",")));
  }
}

void use_one_malloc_arena() { mallopt(M_ARENA_MAX, 1); }

void prefault_heap(size_t size) {
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(2 * size));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(8 * size));
  explicit_bzero(std::make_unique_for_overwrite<char[]>(size).get(), size);
}

Child::Child(const std::vector<int>& cpus, const std::function<void()>& function) : pid_(fork()) {
  if (pid_ < 0) throw_errno("fork");
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // Ctrl-C reaches only the parent, which ends its children in order.
  std::signal(SIGTTOU, SIG_IGN);
  std::signal(SIGTERM, SIG_DFL);
  try {
    set_affinity(cpus);
    function();
  } catch (const std::exception& error) {
    fmt::print(stderr, "rangefs-load: {}\n", error.what());
    _exit(1);
  }
  _exit(0);
}

Child::Child(const std::vector<int>& cpus, const std::vector<std::string>& arguments,
             const std::filesystem::path& log_path)
    : Child(cpus, [&] { execute_program(arguments, log_path); }) {}

Child::~Child() {
  send_signal(SIGKILL);
  while (!exit_code_ && waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void Child::send_signal(int signal_number) const {
  if (!exit_code_) kill(pid_, signal_number);
}

std::optional<int> Child::poll_exit() {
  if (int status = 0; !exit_code_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return exit_code_;
}

void Child::terminate() {
  send_signal(SIGTERM);
  const TimePoint deadline = BootClock::now() + std::chrono::seconds{10};
  while (!poll_exit() && BootClock::now() < deadline) {
    sleep_until(BootClock::now() + std::chrono::milliseconds{5});
  }
}

Gate::Gate() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("pipe");
  read_end_.reset(ends[0]);
  write_end_.reset(ends[1]);
}

void Gate::wait_until_open() const {
  for (char byte = 0; read(read_end_.get(), &byte, 1) != 0;) {
  }
}

std::vector<int> parse_cpu_list(const std::string& text) {
  std::vector<int> cpus;
  for (const absl::string_view range : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> ends = absl::StrSplit(range, absl::MaxSplits('-', 1));
    int first = 0;
    int last = 0;
    if (!absl::SimpleAtoi(ends.first, &first) ||
        !absl::SimpleAtoi(ends.second.empty() ? ends.first : ends.second, &last) || first > last ||
        last >= CPU_SETSIZE) {
      throw std::runtime_error(fmt::format("\"{}\" is not a CPU list such as 0-7,16", text));
    }
    for (int cpu = first; cpu <= last; ++cpu) cpus.push_back(cpu);
  }
  return cpus;
}

std::deque<Child> start_spinners(const std::vector<int>& cpus) {
  std::deque<Child> spinners;
  for (const int cpu : cpus) {
    spinners.emplace_back(std::vector{cpu}, [] {
      close_range(STDERR_FILENO + 1, ~0U, 0);  // Includes the write ends of gates.
      prctl(PR_SET_NAME, "spinner");
      while (true) sched_yield();
    });
  }
  return spinners;
}

void disable_preemption() {
  const sched_param parameters{};
  if (sched_setscheduler(0, SCHED_BATCH, &parameters) != 0) throw_errno("sched_setscheduler");
}

ssize_t receive_bytes(int socket, std::span<char> buffer, bool polls) {
  while (true) {
    if (polls) sched_yield();
    const ssize_t size = recv(socket, buffer.data(), buffer.size(), polls ? MSG_DONTWAIT : 0);
    if (size >= 0 || errno != EAGAIN) return size;
  }
}

void sleep_until(TimePoint time) {
  const int64_t nanoseconds = time.time_since_epoch().count();
  const timespec deadline{nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &deadline, nullptr) == EINTR) {
  }
}

void handle_interrupts() {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_interrupted = 1; });
  }
}

bool wait_until(const std::function<bool()>& is_done, Duration timeout, Duration poll_interval) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (!is_done()) {
    if (is_interrupted != 0) throw std::runtime_error("interrupted");
    const TimePoint now = BootClock::now();
    if (now >= deadline) return false;
    sleep_until(std::min(now + poll_interval, deadline));
  }
  return true;
}

}  // namespace rangefs::load
