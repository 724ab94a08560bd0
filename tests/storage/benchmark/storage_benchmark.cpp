// Measures the store without the network. docs/storage.md describes the subcommands.

#include <absl/random/random.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>
#include <thread>

#include "base/check.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "storage/file_io.h"
#include "storage/log_store.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr size_t kRecordSize = 4096;

struct Settings {
  std::filesystem::path directory;
  uint64_t file_count = 20'000;
  uint64_t records_per_file = 32;
  uint64_t record_spacing = 1;
  uint64_t writer_count = 460;
  double update_rate = 0;
  double probe_rate = 2000;
  double seconds = 10;
};

double get_seconds_since(TimePoint start_time) {
  return Seconds{BootClock::now() - start_time}.count();
}

class Latencies {
 public:
  void add_sample(TimePoint start_time) {
    const std::lock_guard lock{mutex_};
    milliseconds_.push_back(1000 * get_seconds_since(start_time));
  }
  size_t get_count() {
    const std::lock_guard lock{mutex_};
    return milliseconds_.size();
  }
  std::string format_quantiles() {
    const std::lock_guard lock{mutex_};
    if (milliseconds_.empty()) return "no samples";
    std::sort(milliseconds_.begin(), milliseconds_.end());
    const auto get_quantile = [&](double fraction) {
      return milliseconds_[fraction * (milliseconds_.size() - 1)];
    };
    return fmt::format("p50 {:.2f} p99 {:.2f} p99.9 {:.2f} max {:.2f} ms", get_quantile(0.5),
                       get_quantile(0.99), get_quantile(0.999), get_quantile(1));
  }

 private:
  std::mutex mutex_;
  std::vector<float> milliseconds_;
};

/// A file index and an offset. Files are skewed (Zipf, exponent 1.1), records uniform.
std::pair<uint64_t, uint64_t> draw_record(const Settings& settings) {
  thread_local absl::InsecureBitGen random;
  return {absl::Zipf<uint64_t>(random, settings.file_count - 1, 1.1, 100),
          absl::Uniform<uint64_t>(random, 0, settings.records_per_file) * settings.record_spacing *
              kRecordSize};
}

std::unique_ptr<LogStore> open_store(const Settings& settings) {
  auto store = LogStore::open(settings.directory);
  if (!store) throw std::runtime_error{store.error().message};
  return std::move(*store);
}

template <typename Start>
void wait_for_callback(const Start& start) {
  const auto promise = std::make_shared<std::promise<void>>();
  start([promise] { promise->set_value(); });
  promise->get_future().wait();
}

/// Creates the files unless they exist. They are dense if `record_spacing` is 1, and otherwise
/// holes. The first has ID 2.
void populate_store(LogStore& store, const Settings& settings) {
  const uint64_t size = settings.records_per_file * settings.record_spacing * kRecordSize;
  const std::string data(std::min<uint64_t>(size, 1 << 20), 'd');
  for (uint64_t index = 0; index < settings.file_count; ++index) {
    const auto file = store.create_file(kRootFileId, fmt::format("ledger-{:06}.dat", index),
                                        {.metadata = {.size = size}});
    for (uint64_t offset = 0; file && settings.record_spacing == 1 && offset < size;) {
      if (store.write_file(file->metadata.file_id, offset, data)) {
        offset += data.size();
      } else {
        RANGEFS_CHECK(!store.get_statistics().is_out_of_space);
        wait_for_callback([&](auto callback) { store.call_when_writable(callback); });
      }
    }
    if (index < 3000) store.put_client_record(index, "a client's identity of typical length");
    store.add_client_file(index % 3000, index + 2);
  }
  RANGEFS_CHECK(store.write_checkpoint());
}

/// Calls `issue` with each scheduled time of an open-loop arrival process.
void run_open_loop(double rate, TimePoint end_time, const std::function<void(TimePoint)>& issue) {
  if (rate == 0) return;
  const auto interval = std::chrono::duration_cast<Duration>(Seconds{1 / rate});
  for (TimePoint time = BootClock::now(); time < end_time; time += interval) {
    std::this_thread::sleep_for(time - BootClock::now());
    issue(time);
  }
}

/// Read-modify-write updates, and beside them recovery records as an OPEN writes them.
class UpdateLoad {
 public:
  UpdateLoad(LogStore& store, const Settings& settings) : store_(store), settings_(settings) {}

  void run_load() {
    const TimePoint start_time = BootClock::now();
    const StoreStatistics before = store_.get_statistics();
    end_time_ = start_time + std::chrono::duration_cast<Duration>(Seconds{settings_.seconds});
    std::jthread update_thread{[&] {
      if (settings_.update_rate > 0) {
        run_open_loop(settings_.update_rate, end_time_,
                      [&](TimePoint time) { update_record(time); });
      } else {
        for (size_t index = 0; index < settings_.writer_count; ++index) update_record(start_time);
      }
    }};
    run_open_loop(settings_.probe_rate, end_time_, [&](TimePoint time) {
      store_.call_when_durable(store_.add_client_file(0, draw_record(settings_).first),
                               [this, time] { probes_.add_sample(time); });
    });
    update_thread.join();
    std::this_thread::sleep_for(end_time_ - BootClock::now());
    const double rate = updates_.get_count() / get_seconds_since(start_time);
    wait_for_callback(
        [&](auto callback) { store_.call_when_durable(store_.get_last_position(), callback); });
    store_.stop();
    const StoreStatistics after = store_.get_statistics();
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("update {}\nrecovery record {}\n", updates_.format_quantiles(),
               probes_.format_quantiles());
    fmt::print("{} syncs, {} checkpoints, {} blocked writes, peak RSS {} MiB, {:.0f} updates/s\n",
               after.log_sync_count - before.log_sync_count,
               after.checkpoint_count - before.checkpoint_count,
               after.blocked_write_count - before.blocked_write_count, usage.ru_maxrss / 1024,
               rate);
  }

 private:
  void update_record(TimePoint start_time) { update_record(start_time, draw_record(settings_)); }

  void update_record(TimePoint start_time, std::pair<uint64_t, uint64_t> record) {
    const FileId file_id = record.first + 2;
    const auto retry = [this, start_time, record] { update_record(start_time, record); };
    std::array<char, kRecordSize> data{};
    if (const auto read = store_.read_file(file_id, record.second, data); !read) {
      RANGEFS_CHECK(read.error() == StoreError::kWouldBlock);
      return store_.prefetch_range(file_id, record.second, data.size(), retry);
    }
    ++data[0];
    const auto position = store_.write_file(file_id, record.second, {data.data(), data.size()});
    if (!position) {
      if (BootClock::now() >= end_time_) return;  // The store may have been stopped.
      RANGEFS_CHECK(position.error() == StoreError::kWouldBlock);
      return store_.call_when_writable(retry);
    }
    store_.call_when_durable(*position, [this, start_time] {
      updates_.add_sample(start_time);
      const TimePoint now = BootClock::now();
      if (settings_.update_rate == 0 && now < end_time_) update_record(now);
    });
  }

  LogStore& store_;
  const Settings& settings_;
  TimePoint end_time_;
  Latencies updates_;
  Latencies probes_;
};

void measure_updates(const Settings& settings) {
  const auto store = open_store(settings);
  populate_store(*store, settings);
  UpdateLoad{*store, settings}.run_load();
}

/// Kills a process in the middle of `measure_updates`, and times the next start.
void measure_restart(const Settings& settings) {
  populate_store(*open_store(settings), settings);
  const pid_t child = fork();
  RANGEFS_CHECK(child >= 0);
  if (child == 0) {
    Settings child_settings = settings;
    child_settings.seconds += 10;
    UpdateLoad{*open_store(settings), child_settings}.run_load();
    _exit(0);
  }
  std::this_thread::sleep_for(Seconds{settings.seconds});
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  const TimePoint start_time = BootClock::now();
  const auto store = open_store(settings);
  const size_t client_count = store->get_recovery_records().clients.size();
  fmt::print("{} files, {} clients, {} MiB of log: open in {:.1f} ms\n",
             store->get_space_usage().file_count, client_count,
             store->get_statistics().log_used_bytes >> 20, 1000 * get_seconds_since(start_time));
}

/// The device's limits for a log: sequential direct writes, each followed by fdatasync.
void measure_device(const Settings& settings) {
  constexpr size_t kFileSize = size_t{256} << 20;
  std::filesystem::create_directories(settings.directory);
  const auto buffer = allocate_aligned_buffer(kMaxBatchBytes);
  std::fill_n(buffer.get(), kMaxBatchBytes, 'd');
  for (const size_t size : {4 << 10, 64 << 10, 256 << 10, 2 << 20}) {
    const UniqueFd file{open(settings.directory.c_str(), O_RDWR | O_TMPFILE | O_DIRECT, 0600)};
    RANGEFS_CHECK(posix_fallocate(file.get(), 0, kFileSize) == 0);
    size_t end_offset = kFileSize;
    for (const char* pass_name : {"unwritten", "written"}) {
      Latencies syncs;
      const TimePoint start_time = BootClock::now();
      size_t offset = 0;
      for (; offset < end_offset && get_seconds_since(start_time) < 1; offset += size) {
        const TimePoint write_time = BootClock::now();
        RANGEFS_CHECK(write_fully(file.get(), offset, {buffer.get(), size}));
        RANGEFS_CHECK(fdatasync(file.get()) == 0);
        syncs.add_sample(write_time);
      }
      end_offset = offset;
      fmt::print("{:>4} KiB over {:>9} blocks: {:>4.0f} MiB/s, {}\n", size >> 10, pass_name,
                 (offset >> 10) / 1024.0 / get_seconds_since(start_time), syncs.format_quantiles());
    }
  }
}

int run_benchmark(int argc, char** argv) {
  CLI::App app{"Measures the rangefs store"};
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  Settings settings;
  app.add_option("--directory", settings.directory, "A data directory for the benchmark alone")
      ->required();
  app.add_option("--files", settings.file_count)->check(CLI::PositiveNumber);
  app.add_option("--records", settings.records_per_file, "Updated 4 KiB records per file");
  app.add_option("--spacing", settings.record_spacing, "Above 1, files are sparse");
  app.add_option("--writers", settings.writer_count, "Concurrent updates in a closed loop");
  app.add_option("--rate", settings.update_rate, "Updates per second in an open loop");
  app.add_option("--probe-rate", settings.probe_rate, "Recovery records per second");
  app.add_option("--seconds", settings.seconds);
  app.add_subcommand("device", "Sync latency and bandwidth")->callback([&] {
    measure_device(settings);
  });
  app.add_subcommand("updates", "Durable updates through the log")->callback([&] {
    measure_updates(settings);
  });
  app.add_subcommand("restart", "Start-up after a kill under load")->callback([&] {
    measure_restart(settings);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace rangefs

int main(int argc, char** argv) {
  try {
    return rangefs::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
