// Times the client library against a real server on loopback.

#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <latch>
#include <random>

#include "base/check.h"
#include "rangefs/client.h"
#include "support/server_process.h"

namespace rangefs::client {
namespace {

constexpr uint64_t kRecordSize = 4096;

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error{format_error(result.error())};
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

struct Environment {
  ServerProcess server{{.thread_count = 4, .log_size_mib = 256}};
  std::unique_ptr<Client> client = get_value(Client::connect({{server.get_address()}}));
  std::unique_ptr<Client> rival = get_value(Client::connect({{server.get_address()}}));
  std::atomic<int> file_count = 0;

  std::string make_name() { return std::to_string(++file_count); }
  File create_file(const std::string& name, bool want_delegation) const {
    return get_value(
        client->open(name, {.creation = Creation::kCreateNew, .want_delegation = want_delegation}));
  }
};

Environment& get_environment() {
  static Environment environment;
  return environment;
}

void hold_locks(const File& file, int64_t count) {
  for (int64_t index = 0; index < count; ++index) {
    get_value(file.lock({{2 * index * kRecordSize, kRecordSize}, LockType::kExclusive, {1}}));
  }
}

/// The argument is the number of other locks in the file. Each thread has its own file.
void measure_lock_pair(benchmark::State& state, bool is_delegated) {
  Environment& environment = get_environment();
  const File file = environment.create_file(environment.make_name(), is_delegated);
  hold_locks(file, state.range(0));
  const Range range{(state.range(0) | 1) * kRecordSize, kRecordSize};
  for ([[maybe_unused]] auto iteration : state) {
    if (!file.lock({range}) || !file.unlock(range)) state.SkipWithError("a call failed");
  }
}
BENCHMARK_CAPTURE(measure_lock_pair, local, true)->Arg(0)->Arg(4)->Arg(100)->Arg(10000);
BENCHMARK_CAPTURE(measure_lock_pair, local, true)->Arg(4)->Threads(4);
BENCHMARK_CAPTURE(measure_lock_pair, server, false)
    ->Arg(4)
    ->Arg(10000)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

BENCHMARK_CAPTURE(measure_lock_pair, server, false)
    ->Arg(4)
    ->Threads(16)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

/// The argument is the number of asynchronous locks, and then unlocks, pending on one file.
void measure_pipelined_locks(benchmark::State& state) {
  Environment& environment = get_environment();
  const File file = environment.create_file(environment.make_name(), false);
  const auto run_calls = [&](const auto& start_call) {
    const auto pending = std::make_shared<std::latch>(state.range(0));
    for (uint64_t index = 0; index < static_cast<uint64_t>(state.range(0)); ++index) {
      start_call(Range{2 * index, 1}, [pending](const auto& result) {
        RANGEFS_CHECK(result);
        pending->count_down();
      });
    }
    pending->wait();
  };
  for ([[maybe_unused]] auto iteration : state) {
    run_calls([&](Range range, const auto& callback) { file.lock_async({range}, callback); });
    run_calls([&](Range range, const auto& callback) { file.unlock_async(range, {}, callback); });
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(measure_pipelined_locks)->Arg(100)->Arg(10000)->MeasureProcessCPUTime()->UseRealTime();

/// From another client's open to its first lock. The argument is the number of locks transferred.
void measure_handoff(benchmark::State& state) {
  Environment& environment = get_environment();
  for ([[maybe_unused]] auto iteration : state) {
    const std::string name = environment.make_name();
    const File file = environment.create_file(name, true);
    hold_locks(file, state.range(0));
    const TimePoint start_time = BootClock::now();
    const File rival_file =
        get_value(environment.rival->open(name, {.first_lock = LockRequest{{kRecordSize, 1}}}));
    state.SetIterationTime(std::chrono::duration<double>{BootClock::now() - start_time}.count());
    get_value(rival_file.close());
    get_value(file.close());
  }
}
BENCHMARK(measure_handoff)
    ->Arg(4)
    ->Arg(10000)
    ->Arg(100000)
    ->UseManualTime()
    ->Unit(benchmark::kMicrosecond);

void measure_open_close(benchmark::State& state) {
  Environment& environment = get_environment();
  const std::string name = environment.make_name();
  get_value(environment.create_file(name, true).close());
  for ([[maybe_unused]] auto iteration : state) {
    get_value(get_value(environment.client->open(name)).close());
  }
}
BENCHMARK(measure_open_close)->MeasureProcessCPUTime()->UseRealTime();

/// The argument is the number of other files that the client has open.
void measure_locking_open(benchmark::State& state) {
  Environment& environment = get_environment();
  std::vector<File> other_files(state.range(0));
  for (File& file : other_files) file = environment.create_file(environment.make_name(), false);
  const std::string name = environment.make_name();
  get_value(environment.create_file(name, false).close());
  const OpenOptions options{.want_delegation = false, .first_lock = LockRequest{{0, kRecordSize}}};
  for ([[maybe_unused]] auto iteration : state) {
    get_value(get_value(environment.client->open(name, options)).close());
  }
}
BENCHMARK(measure_locking_open)->Arg(0)->Arg(100)->Arg(10000)->Iterations(2000);

/// The argument is the size of each call.
void measure_read(benchmark::State& state, bool is_delegated) {
  Environment& environment = get_environment();
  const File file = environment.create_file(environment.make_name(), is_delegated);
  std::vector<std::byte> buffer(state.range(0), std::byte{1});
  get_value(file.write(0, buffer));
  for ([[maybe_unused]] auto iteration : state) get_value(file.read(0, buffer));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK_CAPTURE(measure_read, cached, true)->Arg(kRecordSize);
BENCHMARK_CAPTURE(measure_read, server, false)
    ->Arg(kRecordSize)
    ->Arg(1 << 20)
    ->Arg(64 << 20)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

Range get_record(uint64_t index) { return {index * kRecordSize, kRecordSize}; }

/// Returns the name of a closed file with data.
std::string create_ledger(uint64_t record_count) {
  Environment& environment = get_environment();
  std::string name = environment.make_name();
  const File file = environment.create_file(name, true);
  get_value(file.write(0, std::vector(record_count * kRecordSize, std::byte{1})));
  get_value(file.close());
  return name;
}

void read_record(const File& file, uint64_t index, std::span<std::byte> buffer, bool is_combined) {
  if (is_combined) {
    get_value(file.lock_and_read({get_record(index)}, buffer));
  } else {
    get_value(file.lock({get_record(index)}));
    get_value(file.read(index * kRecordSize, buffer));
  }
}

/// Reports the requests, and the sleeps of all threads, in each iteration since its construction.
class RequestCounter {
 public:
  explicit RequestCounter(benchmark::State& state) : state_(state) {}
  ~RequestCounter() {
    state_.counters["requests"] = {static_cast<double>(get_count() - initial_count_),
                                   benchmark::Counter::kAvgIterations};
    state_.counters["sleeps"] = {static_cast<double>(get_sleep_count() - initial_sleep_count_),
                                 benchmark::Counter::kAvgIterations};
  }

 private:
  static uint64_t get_count() { return get_environment().client->get_statistics().message_count; }
  static int64_t get_sleep_count() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  }

  benchmark::State& state_;
  uint64_t initial_count_ = get_count();
  int64_t initial_sleep_count_ = get_sleep_count();
};

/// Locks, reads and unlocks random records. The argument is their number; all have been read.
void measure_record_read(benchmark::State& state, bool is_delegated, bool is_combined) {
  const File file = get_value(get_environment().client->open(create_ledger(state.range(0)),
                                                             {.want_delegation = is_delegated}));
  std::vector<std::byte> buffer(kRecordSize);
  // Backward, because the cache does not keep a scan of a very large file.
  for (int64_t index = state.range(0) - 1; index >= 0; --index) {
    get_value(file.read(index * kRecordSize, buffer));
  }
  std::minstd_rand random;
  const RequestCounter counter{state};
  for ([[maybe_unused]] auto iteration : state) {
    const uint64_t index = random() % state.range(0);
    read_record(file, index, buffer, is_combined);
    get_value(file.unlock(get_record(index)));
  }
}
BENCHMARK_CAPTURE(measure_record_read, cached, true, false)
    ->Arg(4)
    ->Arg(512)
    ->Arg(38400)
    ->UseRealTime();
BENCHMARK_CAPTURE(measure_record_read, cached_combined, true, true)->Arg(512)->UseRealTime();
BENCHMARK_CAPTURE(measure_record_read, server, false, false)
    ->Arg(512)
    ->MeasureProcessCPUTime()
    ->UseRealTime();
BENCHMARK_CAPTURE(measure_record_read, server_combined, false, true)
    ->Arg(512)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

/// Locks a record at the server, writes it durably and unlocks it.
void measure_record_write(benchmark::State& state, bool is_combined) {
  const File file = get_environment().create_file(get_environment().make_name(), false);
  const std::vector data(kRecordSize, std::byte{1});
  const RequestCounter counter{state};
  for ([[maybe_unused]] auto iteration : state) {
    get_value(file.lock({get_record(0)}));
    get_value(is_combined
                  ? file.write_and_unlock(get_record(0), data)
                  : file.write(0, data).and_then([&] { return file.unlock(get_record(0)); }));
  }
}
BENCHMARK_CAPTURE(measure_record_write, server, false)->MeasureProcessCPUTime()->UseRealTime();
BENCHMARK_CAPTURE(measure_record_write, server_combined, true)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

/// Opens a 50 MiB ledger, and locks, reads and unlocks each record.
void measure_scan(benchmark::State& state) {
  constexpr uint64_t kRecordCount = 12800;
  const std::string name = create_ledger(kRecordCount);
  std::vector<std::byte> buffer(kRecordSize);
  const RequestCounter counter{state};
  for ([[maybe_unused]] auto iteration : state) {
    const File file = get_value(get_environment().client->open(name));
    for (uint64_t index = 0; index < kRecordCount; ++index) {
      read_record(file, index, buffer, false);
      get_value(file.unlock(get_record(index)));
    }
    get_value(file.close());
  }
}
BENCHMARK(measure_scan)->MeasureProcessCPUTime()->UseRealTime()->Unit(benchmark::kMillisecond);

/// The same with shared locks, while another client locks a random record after each 16.
void measure_shared_scan(benchmark::State& state) {
  constexpr uint64_t kRecordCount = 12800;
  const std::string name = create_ledger(kRecordCount);
  const File other = get_value(get_environment().rival->open(name));
  std::vector<std::byte> buffer(kRecordSize);
  std::minstd_rand random;
  const RequestCounter counter{state};
  for ([[maybe_unused]] auto iteration : state) {
    const File file = get_value(get_environment().client->open(name));
    for (uint64_t index = 0; index < kRecordCount; ++index) {
      if (index % 16 == 0) {
        const Range range = get_record(random() % kRecordCount);
        get_value(other.lock({range}));
        get_value(other.unlock(range));
      }
      get_value(file.lock({get_record(index), LockType::kShared}));
      get_value(file.read(index * kRecordSize, buffer));
      get_value(file.unlock(get_record(index)));
    }
    get_value(file.close());
  }
}
BENCHMARK(measure_shared_scan)->UseRealTime()->Unit(benchmark::kMillisecond);

/// Reads a file that is not cached. The arguments are the size of each call and the file's MiB.
void measure_cold_read(benchmark::State& state) {
  const uint64_t record_count = (state.range(1) << 20) / kRecordSize;
  const std::string name = create_ledger(record_count);
  std::vector<std::byte> buffer(state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    const File file = get_value(get_environment().client->open(name));
    for (uint64_t offset = 0; get_value(file.read(offset, buffer)) > 0;) offset += buffer.size();
    get_value(file.close());
  }
  state.SetBytesProcessed(state.iterations() * record_count * kRecordSize);
}
BENCHMARK(measure_cold_read)
    ->ArgsProduct({{128 << 10, 1 << 20}, {50, 256}})
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

void measure_write(benchmark::State& state, Stability stability, bool is_delegated = true) {
  Environment& environment = get_environment();
  const File file = environment.create_file(environment.make_name(), is_delegated);
  const std::vector<std::byte> buffer(state.range(0), std::byte{1});
  for ([[maybe_unused]] auto iteration : state) get_value(file.write(0, buffer, stability));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK_CAPTURE(measure_write, stable, Stability::kStable)
    ->Arg(kRecordSize)
    ->Arg(64 << 20)
    ->MeasureProcessCPUTime()
    ->UseRealTime();
BENCHMARK_CAPTURE(measure_write, unstable, Stability::kUnstable)
    ->Arg(kRecordSize)
    ->Arg(1 << 20)
    ->MeasureProcessCPUTime()
    ->UseRealTime();
BENCHMARK_CAPTURE(measure_write, unstable_undelegated, Stability::kUnstable, false)
    ->Arg(kRecordSize)
    ->Arg(1 << 20)
    ->MeasureProcessCPUTime()
    ->UseRealTime();

}  // namespace
}  // namespace rangefs::client

BENCHMARK_MAIN();
