#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>
#include <fmt/core.h>

#include <cmath>
#include <filesystem>
#include <future>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace rangefs {

using Seconds = std::chrono::duration<double>;

inline constexpr size_t kRecordSize = 4096;

struct BenchmarkSettings {
  std::filesystem::path directory;
  uint64_t file_count = 20'000;
  uint64_t records_per_file = 32;
  uint64_t record_spacing = 1;
  uint64_t record_size = kRecordSize;
  uint64_t snapshot_count = 0;
  uint64_t updates_per_snapshot = 0;
  uint64_t aging_update_count = 0;
  uint64_t modeled_file_count = 0;
  uint64_t client_count = 460;
  double update_rate = 0;
  double probe_rate = 2000;
  double seconds = 10;
  bool is_uniform = false;
  bool skips_reads = false;
  bool starts_cold = false;
};

struct RecordAddress {
  uint64_t file_id = 0;
  uint64_t offset = 0;
};

/// Files are skewed (Zipf, exponent 1.1) unless `is_uniform`, records uniform. The first file has
/// ID 2.
inline RecordAddress draw_record(const BenchmarkSettings& settings) {
  thread_local absl::InsecureBitGen random;
  return {
      2 + (settings.is_uniform ? absl::Uniform<uint64_t>(random, 0, settings.file_count)
                               : absl::Zipf<uint64_t>(random, settings.file_count - 1, 1.1, 100)),
      absl::Uniform<uint64_t>(random, 0, settings.records_per_file) * settings.record_spacing *
          settings.record_size};
}

inline double get_seconds_since(TimePoint start_time) {
  return Seconds{BootClock::now() - start_time}.count();
}

inline TimePoint get_end_time(double seconds) {
  return BootClock::now() + std::chrono::duration_cast<Duration>(Seconds{seconds});
}

/// A histogram with a resolution of 1%. Thread-safe.
class Latencies {
 public:
  void add_sample(TimePoint start_time) {
    const double microseconds = 1e6 * get_seconds_since(start_time);
    const auto index = static_cast<size_t>(kBucketsPerE * std::log(std::max(microseconds, 1.0)));
    ++bucket_counts_.at(index);
    ++count_;
  }
  [[nodiscard]] size_t get_count() const { return count_; }
  [[nodiscard]] std::string format_quantiles() const {
    if (count_ == 0) return "no samples";
    return fmt::format("p50 {:.3f} p99 {:.3f} p99.9 {:.2f} max {:.2f} ms", get_quantile(0.5),
                       get_quantile(0.99), get_quantile(0.999), get_quantile(1));
  }

 private:
  static constexpr double kBucketsPerE = 100;

  /// The upper bound of its bucket, in milliseconds.
  [[nodiscard]] double get_quantile(double fraction) const {
    size_t index = 0;
    for (double count = 0; count < fraction * count_; ++index) count += bucket_counts_.at(index);
    return std::exp(index / kBucketsPerE) / 1000;
  }

  std::array<std::atomic<uint64_t>, 2400> bucket_counts_{};
  std::atomic<uint64_t> count_ = 0;
};

/// The completions, longest wait and largest backlog of each second. Thread-safe.
class Timeline {
 public:
  /// Call before the first sample.
  void start_clock() { start_time_ = BootClock::now(); }
  void add_sample(TimePoint start_time) {
    const TimePoint now = BootClock::now();
    const std::lock_guard lock{mutex_};
    Second& second = get_second(now);
    ++second.count;
    second.longest_wait = std::max(second.longest_wait, now - start_time);
  }
  void add_backlog(uint64_t byte_count) {
    const std::lock_guard lock{mutex_};
    Second& second = get_second(BootClock::now());
    second.backlog_bytes = std::max(second.backlog_bytes, byte_count);
  }
  /// One line, with evenly spaced examples of the seconds that had a wait over `kSlowWait`.
  [[nodiscard]] std::string format_slow_seconds() {
    const std::lock_guard lock{mutex_};
    std::vector<size_t> indexes;
    for (size_t index = 0; index < seconds_.size(); ++index) {
      if (seconds_[index].longest_wait > kSlowWait) indexes.push_back(index);
    }
    std::string line = fmt::format("{} seconds with a wait over {} ms (second:count/ms/MiB)",
                                   indexes.size(), kSlowWait.count());
    for (size_t rank = 0; rank < indexes.size(); rank += indexes.size() / kMaxExampleCount + 1) {
      const Second& second = seconds_[indexes[rank]];
      line += fmt::format(" {}:{}k/{}/{}", indexes[rank], second.count / 1000,
                          second.longest_wait / std::chrono::milliseconds{1},
                          second.backlog_bytes >> 20);
    }
    return line + '\n';
  }

 private:
  static constexpr std::chrono::milliseconds kSlowWait{50};
  static constexpr size_t kMaxExampleCount = 30;

  struct Second {
    uint64_t count = 0;
    Duration longest_wait{};
    uint64_t backlog_bytes = 0;
  };

  Second& get_second(TimePoint time) {
    const size_t index = (time - start_time_) / std::chrono::seconds{1};
    seconds_.resize(std::max(seconds_.size(), index + 1));
    return seconds_[index];
  }

  TimePoint start_time_;
  std::mutex mutex_;
  std::vector<Second> seconds_;
};

/// The durations of one kind of call. Thread-safe.
class CallTimes {
 public:
  template <typename Call>
  auto measure_call(const Call& call) {
    const absl::Cleanup add_sample = [this, start_time = BootClock::now()] {
      latencies_.add_sample(start_time);
      total_seconds_ += get_seconds_since(start_time);
    };
    return call();
  }
  [[nodiscard]] std::string format_times() const {
    return fmt::format("{} calls, {:.1f} s, {}", latencies_.get_count(), total_seconds_.load(),
                       latencies_.format_quantiles());
  }

 private:
  Latencies latencies_;
  std::atomic<double> total_seconds_ = 0;
};

template <typename Start>
void wait_for_callback(const Start& start) {
  const auto promise = std::make_shared<std::promise<void>>();
  start([promise] { promise->set_value(); });
  promise->get_future().wait();
}

/// Calls `issue` with each scheduled time of an open-loop arrival process.
inline void run_open_loop(double rate, TimePoint end_time,
                          const std::function<void(TimePoint)>& issue) {
  if (rate == 0) return;
  const auto interval = std::chrono::duration_cast<Duration>(Seconds{1 / rate});
  for (TimePoint time = BootClock::now(); time < end_time; time += interval) {
    std::this_thread::sleep_for(time - BootClock::now());
    issue(time);
  }
}

}  // namespace rangefs
