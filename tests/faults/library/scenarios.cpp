// The C++ side of the reproduction scripts. Usage: PROGRAM SCENARIO ADDRESS [--control]
// Each scenario prints its result as one line.
#include <malloc.h>
#include <rangefs/client.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <map>
#include <thread>

using namespace rangefs::client;
using namespace std::chrono_literals;

namespace {

constexpr Range kRecord{0, 4096};
constexpr LockOwner kExplicitOwner{.id = 7};

template <typename T>
T require_value(Result<T> result) {
  if (!result) {
    std::fprintf(stderr, "setup failed: %s\n", format_error(result.error()).c_str());
    std::exit(2);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
void print_result(const Result<T>& result) {
  std::puts(result ? "ok" : format_error(result.error()).c_str());
  std::fflush(stdout);
}

/// Holds record 0, which a timer releases after 4 s, and waits for record 1.
void wait_with_release_timer(Client& client, bool is_control) {
  const File file = require_value(client.open("ledger"));
  print_result(file.lock({.range = kRecord}));
  std::getchar();
  std::jthread timer_thread;
  if (is_control) {
    timer_thread = std::jthread{[&] {
      std::this_thread::sleep_for(4s);
      file.unlock(kRecord);
    }};
  } else {
    client.call_after(4s, [&file] { file.unlock_async(kRecord, {}, [](const Result<void>&) {}); });
  }
  print_result(file.lock({.range = {4096, 4096}}));
}

/// Upgrades an explicit owner's shared lock with the `first_lock` of a second open.
void upgrade_with_first_lock(Client& client, bool is_control) {
  const File file = require_value(client.open("ledger"));
  require_value(file.lock({.range = kRecord, .type = LockType::kShared, .owner = kExplicitOwner}));
  const LockRequest request{.range = kRecord, .owner = kExplicitOwner, .timeout = 800ms};
  if (is_control) return print_result(require_value(client.open("ledger")).lock(request));
  print_result(client.open("ledger", {.first_lock = request}));
}

/// Destroys the only File while an explicit owner has a lock, and opens the file again.
void reopen_after_last_close(Client& client, bool is_control) {
  for (int index = 0; std::getchar() != EOF; ++index) {
    const std::string path = "ledger" + std::to_string(index);
    {
      const File file = require_value(client.open(path, {.creation = Creation::kCreateNew}));
      require_value(file.lock({.range = kRecord, .owner = kExplicitOwner}));
      const std::array<std::byte, kRecord.length> data{};
      require_value(file.write(0, data, is_control ? Stability::kStable : Stability::kUnstable));
    }
    const Result<File> file = client.open(path);
    print_result(file);
    std::getchar();
  }
}

/// Truncates ledger.dat by its handle after an unstable write, under a lock on ledger.lock.
void truncate_by_handle(Client& client, bool is_control) {
  const File guard = require_value(client.open("ledger.lock"));
  const File file = require_value(client.open("ledger.dat"));
  require_value(guard.lock({}));
  const std::array<std::byte, 16> data{};
  print_result(file.write(0, data, is_control ? Stability::kStable : Stability::kUnstable));
  std::getchar();
  print_result(client.set_attributes(file.get_node().handle, {.size = 0}));
}

/// Ends one transaction asynchronously, and locks the same record for the next one.
void relock_after_async_unlock(Client& client, bool is_control) {
  static constexpr std::array<std::byte, kRecord.length> kData{};
  const File file = require_value(client.open("ledger", {.creation = Creation::kCreateNew}));
  const auto require_success = [](Result<void> result) { require_value(std::move(result)); };
  require_value(file.lock({.range = kRecord}));
  if (is_control) {
    file.write_async(kRecord.offset, kData, Stability::kStable, require_success);
    file.unlock_async(kRecord, {}, require_success);
  } else {
    file.write_and_unlock_async(kRecord, kData, Stability::kStable, {}, require_success);
  }
  print_result(file.lock({.range = kRecord}));
  std::getchar();
}

/// Locks record 0, and starts a lock_and_read of 16 records that times out during its read.
/// Requires a round trip of 400 ms.
void time_out_overlapping_lock(Client& client, bool is_control) {
  const File file = require_value(client.open("ledger", {.want_delegation = false}));
  file.lock_async({.range = kRecord},
                  [](Result<Grantor> result) { require_value(std::move(result)); });
  if (is_control) std::this_thread::sleep_for(1s);
  std::vector<std::byte> buffer(16 * kRecord.length);
  print_result(file.lock_and_read(
      {.range = {0, buffer.size()}, .timeout = is_control ? 600ms : 1000ms}, buffer));
  std::getchar();
}

/// Closes one of two Files after an asynchronous unstable write. Then kills the server, whose
/// process ID is on standard input, and this process.
void close_after_async_write(Client& client, bool is_control) {
  int server_process_id = 0;
  if (std::scanf("%d", &server_process_id) != 1 || server_process_id <= 1) std::exit(2);
  const File other_file = is_control ? File{} : require_value(client.open("ledger"));
  const File file = require_value(client.open("ledger"));
  require_value(file.lock({.range = kRecord}));
  std::promise<Result<void>> write_result;
  file.write_async(0, std::as_bytes(std::span{"new", 3}), Stability::kUnstable,
                   [&](const Result<void>& result) { write_result.set_value(result); });
  const Result<void> close_result = file.close();
  require_value(write_result.get_future().get());
  kill(server_process_id, SIGKILL);
  print_result(close_result);
  raise(SIGKILL);
}

/// Starts a truncation of ledger.dat under a lock on ledger.lock, and unlocks.
void unlock_after_async_truncation(Client& client, bool is_control) {
  const File guard = require_value(client.open("ledger.lock"));
  const File file = require_value(client.open("ledger.dat"));
  print_result(guard.lock({}));
  std::getchar();
  if (is_control) {
    file.set_size_async(0, print_result<Attributes>);
  } else {
    client.open_async("ledger.dat", {.truncate = true}, print_result<File>);
  }
  require_value(guard.unlock({}));
  std::getchar();
}

/// Keeps two `lock_and_read` calls of one owner pending, and prints the heap's growth in bytes.
void pipeline_lock_and_read(Client& client, bool is_control) {
  constexpr int kCallCount = 2000;
  const File file = require_value(client.open("ledger", {.want_delegation = false}));
  std::array<std::byte, 8> buffer{};
  const size_t initial_size = mallinfo2().uordblks;
  size_t peak_size = initial_size;
  int started_count = 0;
  int finished_count = 0;
  std::promise<void> completion;
  const std::function<void()> start_call = [&] {
    if (started_count++ >= kCallCount) return;
    file.lock_and_read_async({kRecord, LockType::kShared}, buffer, [&](Result<LockedRead> result) {
      require_value(std::move(result));
      peak_size = std::max(peak_size, mallinfo2().uordblks);
      ++finished_count == kCallCount ? completion.set_value() : start_call();
    });
  };
  client.call_after({}, [&] {
    start_call();
    if (!is_control) start_call();
  });
  completion.get_future().wait();
  std::printf("%zu\n", peak_size - initial_size);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, void (*)(Client&, bool)> scenarios{
      {"wait_with_release_timer", wait_with_release_timer},
      {"upgrade_with_first_lock", upgrade_with_first_lock},
      {"reopen_after_last_close", reopen_after_last_close},
      {"truncate_by_handle", truncate_by_handle},
      {"relock_after_async_unlock", relock_after_async_unlock},
      {"time_out_overlapping_lock", time_out_overlapping_lock},
      {"close_after_async_write", close_after_async_write},
      {"unlock_after_async_truncation", unlock_after_async_truncation},
      {"pipeline_lock_and_read", pipeline_lock_and_read},
  };
  const auto client = require_value(Client::connect({.addresses = {arguments[2]}}));
  scenarios.at(arguments[1])(*client, argument_count > 3);
}
