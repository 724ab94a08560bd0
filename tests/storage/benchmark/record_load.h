#pragma once

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <map>

#include "base/check.h"
#include "storage/benchmark/measurement.h"
#include "storage/log_store.h"
#include "storage/schema/tables.h"

namespace rangefs {

struct DeviceWrites {
  double request_count = 0;
  double byte_count = 0;
};

/// What anything has written to the block device of `path`; nothing if it has none.
inline DeviceWrites get_device_writes(const std::filesystem::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  std::ifstream input{
      fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev))};
  std::array<double, 7> fields{};
  for (double& field : fields) input >> field;
  return {fields[4], fields[6] * 512};
}

/// A field of /proc/self/status, such as "VmRSS:", in MiB.
inline uint64_t get_memory_mib(std::string_view field_name) {
  std::ifstream input{"/proc/self/status"};
  for (std::string word; input >> word && word != field_name;) {
  }
  uint64_t kibibytes = 0;
  input >> kibibytes;
  return kibibytes / 1024;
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

  /// Stops the store. `other_memory_mib` does not count as the store's.
  void run_load(uint64_t other_memory_mib = 0) {
    const TimePoint start_time = BootClock::now();
    const StoreStatistics before = store_.get_statistics();
    const DeviceWrites old_writes = get_device_writes(settings_.directory);
    const std::clock_t start_clock = std::clock();
    auto old_thread_times = get_thread_times();
    timeline_.start_clock();
    end_time_ = get_end_time(settings_.seconds);
    std::jthread request_thread{[&] {
      run_open_loop(settings_.update_rate, end_time_, [&](TimePoint time) { start_request(time); });
      for (size_t index = 0; settings_.update_rate == 0 && index < settings_.client_count;
           ++index) {
        start_request(start_time);
      }
    }};
    std::vector<uint64_t> counts_per_second;
    uint64_t max_memory_mib = 0;
    std::jthread sampling_thread{[&] {
      uint64_t previous_count = 0;
      run_open_loop(1, end_time_, [&](TimePoint) {
        const uint64_t count = requests_.get_count();
        counts_per_second.push_back(count - std::exchange(previous_count, count));
        max_memory_mib = std::max(max_memory_mib, get_memory_mib("RssAnon:"));
      });
    }};
    uint64_t max_buffered_bytes = 0;
    uint64_t max_log_bytes = 0;
    std::jthread backlog_thread{[&] {
      run_open_loop(100, end_time_, [&](TimePoint) {
        const StoreStatistics statistics = store_.get_statistics();
        max_buffered_bytes = std::max(max_buffered_bytes, statistics.buffered_bytes);
        max_log_bytes = std::max(max_log_bytes, statistics.log_used_bytes);
        timeline_.add_backlog(statistics.log_used_bytes);
      });
    }};
    run_open_loop(settings_.probe_rate, end_time_, [&](TimePoint time) {
      store_.call_when_durable(store_.put_row({0, draw_record(settings_).file_id}, ClientFileRow{}),
                               [this, time] { probes_.add_sample(time); });
    });
    request_thread.join();
    sampling_thread.join();
    backlog_thread.join();
    std::this_thread::sleep_for(end_time_ - BootClock::now());
    const double count = requests_.get_count();
    const double rate = count / get_seconds_since(start_time);
    // Requests that still wait are the slowest ones.
    while (active_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds{1});
    for (const auto& [name, nanoseconds] : get_thread_times()) {
      if (name.starts_with("store-"))
        fmt::print("{} {:.1f} us, ", name.substr(6),
                   (nanoseconds - old_thread_times[name]) / 1000 / requests_.get_count());
    }
    fmt::print("of CPU for each request\n");
    store_.stop();
    const StoreStatistics after = store_.get_statistics();
    fmt::print(
        "{} syncs, {} checkpoints, {} blocked writes, {:.1f}% cold reads, peak memory {} MiB\n",
        after.log_sync_count - before.log_sync_count,
        after.checkpoint_count - before.checkpoint_count,
        after.blocked_write_count - before.blocked_write_count, 100 * cold_count_ / count,
        max_memory_mib - other_memory_mib);
    const DeviceWrites writes = get_device_writes(settings_.directory);
    const double written_size = (writes.byte_count - old_writes.byte_count) / requests_.get_count();
    fmt::print(
        "for each request: {:.1f} us of CPU, {:.2f} device writes, {:.1f} KiB (amplification "
        "{:.2f})\n",
        1e6 * (std::clock() - start_clock) / CLOCKS_PER_SEC / requests_.get_count(),
        (writes.request_count - old_writes.request_count) / requests_.get_count(),
        written_size / 1024, written_size / settings_.record_size);
    fmt::print("at most {} MiB not applied, and {} MiB of log in use\n", max_buffered_bytes >> 20,
               max_log_bytes >> 20);
    fmt::print("pool {} MiB used, {} free", after.pool_used_bytes >> 20,
               after.pool_free_bytes >> 20);
    if (counts_per_second.size() > 1) {
      const auto [least, most] = std::ranges::minmax(std::span{counts_per_second}.subspan(1));
      fmt::print("; {} to {} requests in a second", least, most);
    }
    fmt::print("\n{}recovery record {}\n{} {}, {:.0f}/s\n", timeline_.format_slow_seconds(),
               probes_.format_quantiles(), writes_records_ ? "update" : "read",
               requests_.format_quantiles(), rate);
  }

 private:
  void start_request(TimePoint start_time) {
    ++active_count_;
    continue_request(start_time, draw_record(settings_));
  }

  /// Returns whether a closed loop goes on with another request.
  bool finish_request(TimePoint start_time) {
    requests_.add_sample(start_time);
    timeline_.add_sample(start_time);
    const bool repeats = settings_.update_rate == 0 && BootClock::now() < end_time_;
    if (!repeats) --active_count_;
    return repeats;
  }

  void continue_request(TimePoint start_time, RecordAddress record,
                        WriteTicket ticket = kNoWriteTicket) {
    std::array<char, kRecordSize> buffer{};
    const std::span data{buffer.data(), settings_.record_size};
    while (!settings_.skips_reads) {
      if (const auto read = store_.read_file(record.file_id, record.offset, data); !read) {
        RANGEFS_CHECK(read.error() == StoreError::kWouldBlock);
        ++cold_count_;
        return store_.prefetch_range(record.file_id, record.offset, data.size(),
                                     [this, start_time, record, ticket](bool has_failed) {
                                       RANGEFS_CHECK(!has_failed);
                                       continue_request(start_time, record, ticket);
                                     });
      }
      if (writes_records_) break;
      if (!finish_request(start_time)) return;
      start_time = BootClock::now();
      record = draw_record(settings_);
    }
    data[0] = 'u';
    const auto position = store_.write_file(record.file_id, record.offset,
                                            {data.data(), data.size()}, nullptr, nullptr, ticket);
    if (!position) {
      RANGEFS_CHECK(position.error() == StoreError::kWouldBlock);
      const auto queued_ticket = std::make_shared<WriteTicket>(ticket);
      return store_.queue_write(*queued_ticket, data.size(),
                                [this, start_time, record, queued_ticket] {
                                  continue_request(start_time, record, *queued_ticket);
                                });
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
  Timeline timeline_;
};

}  // namespace rangefs
