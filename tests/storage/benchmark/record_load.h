#pragma once

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <map>

#include "base/check.h"
#include "storage/benchmark/measurement.h"
#include "storage/log_store.h"
#include "storage/schema/tables.h"

namespace rangefs {

/// Bytes that anything has written to the block device of `path`; 0 if it has none.
inline uint64_t get_written_bytes(const std::filesystem::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  std::ifstream input{
      fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev))};
  uint64_t sector_count = 0;
  for (int field_index = 0; field_index < 7; ++field_index) input >> sector_count;
  return sector_count * 512;
}

/// The CPU time of this process's threads in nanoseconds, by thread name.
inline std::map<std::string, double> get_thread_times() {
  std::map<std::string, double> times;
  for (const auto& task : std::filesystem::directory_iterator{"/proc/self/task"}) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream{task.path() / "comm"} >> name;
    std::ifstream{task.path() / "schedstat"} >> nanoseconds;
    times[name] += nanoseconds;
  }
  return times;
}

/// Updates of records, or only reads, and beside them recovery records as an OPEN writes them.
class RecordLoad {
 public:
  RecordLoad(LogStore& store, const BenchmarkSettings& settings, bool writes_records = true)
      : store_(store), settings_(settings), writes_records_(writes_records) {}

  /// Stops the store.
  void run_load() {
    const TimePoint start_time = BootClock::now();
    const StoreStatistics before = store_.get_statistics();
    const uint64_t written_bytes = get_written_bytes(settings_.directory);
    const std::clock_t start_clock = std::clock();
    end_time_ = get_end_time(settings_.seconds);
    std::jthread request_thread{[&] {
      run_open_loop(settings_.update_rate, end_time_, [&](TimePoint time) { start_request(time); });
      for (size_t index = 0; settings_.update_rate == 0 && index < settings_.client_count;
           ++index) {
        start_request(start_time);
      }
    }};
    run_open_loop(settings_.probe_rate, end_time_, [&](TimePoint time) {
      store_.call_when_durable(store_.put_row({0, draw_record(settings_).file_id}, ClientFileRow{}),
                               [this, time] { probes_.add_sample(time); });
    });
    request_thread.join();
    std::this_thread::sleep_for(end_time_ - BootClock::now());
    const double count = requests_.get_count();
    const double rate = count / get_seconds_since(start_time);
    // Requests that still wait are the slowest ones.
    while (active_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds{1});
    for (const auto& [name, nanoseconds] : get_thread_times()) {
      if (name.starts_with("store-"))
        fmt::print("{} {:.1f} us, ", name.substr(6), nanoseconds / 1000 / requests_.get_count());
    }
    fmt::print("of CPU for each request\n");
    store_.stop();
    const StoreStatistics after = store_.get_statistics();
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("{} syncs, {} checkpoints, {} blocked writes, {:.1f}% cold reads, peak RSS {} MiB\n",
               after.log_sync_count - before.log_sync_count,
               after.checkpoint_count - before.checkpoint_count,
               after.blocked_write_count - before.blocked_write_count, 100 * cold_count_ / count,
               usage.ru_maxrss / 1024);
    fmt::print(
        "{:.1f} us of CPU and {:.1f} KiB written for each request; pool {} MiB used, {} free\n",
        1e6 * (std::clock() - start_clock) / CLOCKS_PER_SEC / count,
        (get_written_bytes(settings_.directory) - written_bytes) / 1024.0 / count,
        after.pool_used_bytes >> 20, after.pool_free_bytes >> 20);
    fmt::print("recovery record {}\n{} {}, {:.0f}/s\n", probes_.format_quantiles(),
               writes_records_ ? "update" : "read", requests_.format_quantiles(), rate);
  }

 private:
  void start_request(TimePoint start_time) {
    ++active_count_;
    continue_request(start_time, draw_record(settings_));
  }

  /// Returns whether a closed loop goes on with another request.
  bool finish_request(TimePoint start_time) {
    requests_.add_sample(start_time);
    const bool repeats = settings_.update_rate == 0 && BootClock::now() < end_time_;
    if (!repeats) --active_count_;
    return repeats;
  }

  void continue_request(TimePoint start_time, RecordAddress record) {
    std::array<char, kRecordSize> buffer{};
    const std::span data{buffer.data(), settings_.record_size};
    const auto retry = [&]() -> std::function<void()> {
      return [this, start_time, record] { continue_request(start_time, record); };
    };
    while (!settings_.skips_reads) {
      if (const auto read = store_.read_file(record.file_id, record.offset, data); !read) {
        RANGEFS_CHECK(read.error() == StoreError::kWouldBlock);
        ++cold_count_;
        return store_.prefetch_range(record.file_id, record.offset, data.size(), retry());
      }
      if (writes_records_) break;
      if (!finish_request(start_time)) return;
      start_time = BootClock::now();
      record = draw_record(settings_);
    }
    ++data[0];
    const auto position =
        store_.write_file(record.file_id, record.offset, {data.data(), data.size()});
    if (!position) {
      RANGEFS_CHECK(position.error() == StoreError::kWouldBlock);
      return store_.call_when_writable(retry());
    }
    store_.call_when_durable(*position, [this, start_time] {
      if (finish_request(start_time)) continue_request(BootClock::now(), draw_record(settings_));
    });
  }

  LogStore& store_;
  const BenchmarkSettings& settings_;
  const bool writes_records_;
  TimePoint end_time_;
  std::atomic<uint64_t> active_count_ = 0;
  std::atomic<uint64_t> cold_count_ = 0;
  Latencies requests_;
  Latencies probes_;
};

}  // namespace rangefs
