// file_system_benchmark DIRECTORY [benchmark options]: times system calls on any file system.

#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <random>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/unique_fd.h"

namespace rangefs {
namespace {

constexpr int64_t kRecordSize = 4096;
constexpr int64_t kFileSize = 64 << 20;

std::string get_file_name(const benchmark::State& state) {
  return fmt::format("benchmark-{}", state.thread_index());
}

UniqueFd open_file(const std::string& name) {
  UniqueFd file(open(name.c_str(), O_RDWR | O_CREAT, 0644));
  RANGEFS_CHECK(file);
  return file;
}

void set_lock(const UniqueFd& file, short type, off_t offset = 0) {
  struct flock lock {
    .l_type = type, .l_start = offset, .l_len = kRecordSize
  };
  RANGEFS_CHECK(fcntl(file.get(), F_SETLKW, &lock) == 0);
}

void lock_and_unlock(benchmark::State& state) {
  const UniqueFd file = open_file(get_file_name(state));
  for ([[maybe_unused]] auto iteration : state) {
    set_lock(file, F_WRLCK);
    set_lock(file, F_UNLCK);
  }
  state.SetItemsProcessed(state.iterations());
}

void update_record(const UniqueFd& file) {
  std::array<char, kRecordSize> record{};
  set_lock(file, F_WRLCK);
  RANGEFS_CHECK(pread(file.get(), record.data(), kRecordSize, 0) >= 0);
  RANGEFS_CHECK(pwrite(file.get(), record.data(), kRecordSize, 0) == kRecordSize);
  RANGEFS_CHECK(fdatasync(file.get()) == 0);
  set_lock(file, F_UNLCK);
}

void update_record_durably(benchmark::State& state) {
  const UniqueFd file = open_file(get_file_name(state));
  for ([[maybe_unused]] auto iteration : state) update_record(file);
  state.SetItemsProcessed(state.iterations());
}

/// Transfers consecutive blocks of `state.range(0)` bytes within a 64 MiB file.
template <auto kTransfer>
void transfer_blocks(benchmark::State& state) {
  const UniqueFd file = open_file(get_file_name(state));
  const std::vector<char> contents(kFileSize, 'x');
  RANGEFS_CHECK(pwrite(file.get(), contents.data(), kFileSize, 0) == kFileSize);
  RANGEFS_CHECK(fsync(file.get()) == 0);
  const int64_t size = state.range(0);
  std::vector<char> block(size, 'y');
  int64_t offset = 0;
  for ([[maybe_unused]] auto iteration : state) {
    RANGEFS_CHECK(kTransfer(file.get(), block.data(), size, offset) == size);
    offset = (offset + size) % kFileSize;
  }
  state.SetBytesProcessed(state.iterations() * size);
}

void scan_records(const UniqueFd& file, short lock_type) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  std::array<char, kRecordSize> record{};
  for (off_t offset = 0; offset + kRecordSize <= size; offset += kRecordSize) {
    set_lock(file, lock_type, offset);
    RANGEFS_CHECK(pread(file.get(), record.data(), kRecordSize, offset) == kRecordSize);
    set_lock(file, F_UNLCK, offset);
  }
}

/// Reads each record of the file "ledger" under a lock of type `state.range(0)`.
void scan_ledger(benchmark::State& state) {
  const UniqueFd file = open_file("ledger");
  for ([[maybe_unused]] auto iteration : state)
    scan_records(file, static_cast<short>(state.range(0)));
}

/// A desktop's 200 record operations a second on the file "ledger", `state.range(0)` at a time.
void run_desktop(benchmark::State& state) {
  constexpr int64_t kWorkingSetSize = 512;
  constexpr int64_t kUpdatePeriod = 50;
  constexpr std::chrono::milliseconds kInterval{5};
  const UniqueFd file = open_file("ledger");
  std::vector<char> records(kWorkingSetSize * kRecordSize);
  for (size_t offset = 0; offset < records.size(); offset += 16 * kRecordSize) {
    RANGEFS_CHECK(pread(file.get(), &records[offset], 16 * kRecordSize, offset) > 0);
  }
  const auto start_time = std::chrono::steady_clock::now();
  int64_t count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    if (count % state.range(0) == 0) std::this_thread::sleep_until(start_time + count * kInterval);
    const off_t offset = count * 37 % kWorkingSetSize * kRecordSize;
    set_lock(file, F_WRLCK, offset);
    RANGEFS_CHECK(pread(file.get(), records.data(), kRecordSize, offset) == kRecordSize);
    if (++count % kUpdatePeriod == 0) {
      RANGEFS_CHECK(pwrite(file.get(), records.data(), kRecordSize, offset) == kRecordSize);
      RANGEFS_CHECK(fdatasync(file.get()) == 0);
    }
    set_lock(file, F_UNLCK, offset);
  }
}

/// Direct reads of random records of the file "ledger", with `state.range(0)` of them in flight.
void read_directly(benchmark::State& state) {
  struct alignas(kRecordSize) Record {
    std::array<char, kRecordSize> bytes;
  };
  const UniqueFd file(open("ledger", O_RDONLY | O_DIRECT));
  const off_t record_count = lseek(file.get(), 0, SEEK_END) / kRecordSize;
  std::vector<Record> records(state.range(0));
  aio_context_t context = 0;
  RANGEFS_CHECK(record_count > 0 && syscall(SYS_io_setup, records.size(), &context) == 0);
  std::minstd_rand generator;  // NOLINT(cert-msc32-c, cert-msc51-cpp): each run reads the same.
  const auto submit_read = [&](uint64_t index) {
    iocb call{.aio_data = index,
              .aio_lio_opcode = IOCB_CMD_PREAD,
              .aio_fildes = static_cast<uint32_t>(file.get()),
              .aio_buf = reinterpret_cast<uint64_t>(&records[index]),
              .aio_nbytes = kRecordSize,
              .aio_offset = static_cast<off_t>(generator()) % record_count * kRecordSize};
    iocb* calls = &call;
    RANGEFS_CHECK(syscall(SYS_io_submit, context, 1, &calls) == 1);
  };
  for (size_t index = 0; index < records.size(); ++index) submit_read(index);
  for ([[maybe_unused]] auto iteration : state) {
    io_event event{};
    RANGEFS_CHECK(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) == 1);
    RANGEFS_CHECK(event.res == kRecordSize);
    submit_read(event.data);
  }
  syscall(SYS_io_destroy, context);
}

/// Opens the files small/0, small/1 and so on with `open_flags`, one at a time.
void visit_small_ledgers(benchmark::State& state, int open_flags, void (*visit)(const UniqueFd&)) {
  for ([[maybe_unused]] auto iteration : state) {
    int64_t count = 0;
    for (; const UniqueFd file{open(fmt::format("small/{}", count).c_str(), open_flags)}; ++count) {
      visit(file);
    }
    RANGEFS_CHECK(errno == ENOENT);
    state.SetItemsProcessed(count);
  }
}

void scan_small_ledgers(benchmark::State& state) {
  visit_small_ledgers(state, static_cast<int>(state.range(0)),
                      [](const UniqueFd& file) { scan_records(file, F_RDLCK); });
}

void post_to_small_ledgers(benchmark::State& state) {
  visit_small_ledgers(state, O_RDWR, update_record);
}

void get_status_by_name(benchmark::State& state) {
  const std::string name = get_file_name(state);
  open_file(name);
  struct stat status {};
  for ([[maybe_unused]] auto iteration : state) RANGEFS_CHECK(stat(name.c_str(), &status) == 0);
  state.SetItemsProcessed(state.iterations());
}

void open_lock_and_close(benchmark::State& state) {
  const std::string name = get_file_name(state);
  for ([[maybe_unused]] auto iteration : state) set_lock(open_file(name), F_WRLCK);
  state.SetItemsProcessed(state.iterations());
}

void create_and_remove(benchmark::State& state) {
  const std::string name = "temporary-" + get_file_name(state);
  for ([[maybe_unused]] auto iteration : state) {
    open_file(name);
    RANGEFS_CHECK(unlink(name.c_str()) == 0);
  }
}

BENCHMARK(lock_and_unlock)->UseRealTime()->Threads(1)->Threads(64);
BENCHMARK(update_record_durably)->UseRealTime()->Threads(1)->Threads(64);
BENCHMARK(transfer_blocks<pread>)->UseRealTime()->Arg(kRecordSize)->Arg(1 << 20);
BENCHMARK(transfer_blocks<pwrite>)->UseRealTime()->Arg(kRecordSize)->Arg(1 << 20);
BENCHMARK(scan_ledger)->UseRealTime()->Iterations(1)->Arg(F_RDLCK)->Arg(F_WRLCK);
BENCHMARK(run_desktop)->UseRealTime()->Iterations(1000)->Arg(1)->Arg(10);
BENCHMARK(read_directly)->UseRealTime()->Iterations(5000)->Arg(1)->Arg(16);
BENCHMARK(scan_small_ledgers)->UseRealTime()->Iterations(1)->Arg(O_RDONLY)->Arg(O_RDWR);
BENCHMARK(post_to_small_ledgers)->UseRealTime()->Iterations(1);
BENCHMARK(get_status_by_name)->UseRealTime()->Threads(1)->Threads(64);
BENCHMARK(open_lock_and_close)->UseRealTime()->Threads(1)->Threads(64);
BENCHMARK(create_and_remove)->UseRealTime();

}  // namespace
}  // namespace rangefs

int main(int argument_count, char** arguments) {
  benchmark::Initialize(&argument_count, arguments);
  if (argument_count != 2 || chdir(arguments[1]) != 0) {
    fmt::print(stderr, "usage: {} EXISTING_DIRECTORY [--benchmark_filter=REGEX]\n", arguments[0]);
    return 2;
  }
  benchmark::RunSpecifiedBenchmarks();
  benchmark::Shutdown();
}
