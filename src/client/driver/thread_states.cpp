#include "client/driver/thread_states.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <fstream>

namespace rangefs::client {
namespace {

bool is_private_memory(const std::filesystem::path& thread_path, uint64_t address) {
  std::ifstream maps{thread_path / "maps"};
  uint64_t start = 0;
  uint64_t end = 0;
  std::string permissions;
  for (char dash = 0; maps >> std::hex >> start >> dash >> end >> permissions;) {
    if (address < end) return address >= start && permissions.ends_with('p');
    maps.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return false;
}

void read_system_call(const std::filesystem::path& thread_path, ThreadState& state) {
  std::ifstream file{thread_path / "syscall"};
  long number = -1;
  std::array<uint64_t, 4> arguments{};
  file >> number >> std::hex >> arguments[0] >> arguments[1] >> arguments[2] >> arguments[3];
  if (!file) return;
  const auto [address, operation, value, timeout] = arguments;
  const auto command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  if (number != SYS_futex || timeout != 0 ||
      (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET)) {
    return;
  }
  // pthread_join and std::future do not say that their futex is private.
  state.awaits_sibling =
      (operation & FUTEX_PRIVATE_FLAG) != 0 || is_private_memory(thread_path, address);
}

uint64_t read_switch_count(const std::filesystem::path& thread_path) {
  std::ifstream file{thread_path / "status"};
  uint64_t total_count = 0;
  for (std::string word; file >> word;) {
    if (uint64_t count = 0; word.ends_with("ctxt_switches:") && file >> count) total_count += count;
  }
  return total_count;
}

}  // namespace

std::vector<ThreadState> read_thread_states(pid_t process_id) {
  std::vector<ThreadState> states;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{fmt::format("/proc/{}/task", process_id), error},
       end;
       entry != end; entry.increment(error)) {
    ThreadState& state = states.emplace_back();
    if (!absl::SimpleAtoi(entry->path().filename().string(), &state.thread_id)) return {};
    read_system_call(entry->path(), state);
    state.switch_count = read_switch_count(entry->path());
  }
  if (error) states.clear();
  return states;
}

}  // namespace rangefs::client
