#pragma once

#include <fcntl.h>

#include "base/check.h"
#include "storage/benchmark/measurement.h"
#include "storage/file_io.h"

namespace rangefs {

/// The least writes and syncs that updates of an aged pool need, by direct I/O and without a store:
/// a group commit of one write and one sync, and behind it the blocks. It leaves out the copies of
/// frames, the marks and the syncs of checkpoints.
class DevicePattern {
 public:
  explicit DevicePattern(const BenchmarkSettings& settings)
      : settings_(settings), log_(create_file(kLogSize)), pool_(create_file(kPoolSize)) {}

  void run_load() {
    std::vector<std::jthread> threads(kPoolThreadCount);
    for (std::jthread& thread : threads) {
      thread = std::jthread{[this](const std::stop_token& stop_token) { write_pool(stop_token); }};
    }
    write_log();
    fmt::print("commits: {}\npool writes: {}\n{}update {}, {:.0f}/s\n", commits_.format_times(),
               pool_writes_.format_times(), timeline_.format_slow_seconds(),
               updates_.format_quantiles(), updates_.get_count() / settings_.seconds);
  }

 private:
  static constexpr uint64_t kLogSize = 512 << 20;
  static constexpr uint64_t kPoolSize = uint64_t{4} << 30;
  static constexpr uint64_t kLogBytesPerUpdate = kRecordSize + 160;
  static constexpr uint64_t kMaxBacklogCount = kLogSize / 4 * 3 / kLogBytesPerUpdate;
  static constexpr size_t kPoolThreadCount = 16;
  /// Of a region when it is reused, with a fifth of the pool free.
  static constexpr double kFreeShare = 0.37;
  /// Index nodes and checkpoints are written in runs, and add half a block to an update.
  static constexpr uint64_t kUpdatesPerStep = 64;
  static constexpr uint64_t kRunSize = kUpdatesPerStep / 2 * kRecordSize;
  static constexpr std::chrono::microseconds kPollInterval{200};

  [[nodiscard]] UniqueFd create_file(uint64_t size) const {
    std::filesystem::create_directories(settings_.directory);
    UniqueFd file = open_path(settings_.directory, O_RDWR | O_TMPFILE | O_DIRECT).value();
    std::fill_n(buffer_.get(), kMaxBatchBytes, 'd');
    for (uint64_t offset = 0; offset < size; offset += kMaxBatchBytes) {
      write_range(file, offset, kMaxBatchBytes);
    }
    RANGEFS_CHECK(fdatasync(file.get()) == 0);
    return file;
  }

  void write_range(const UniqueFd& file, uint64_t offset, size_t size) const {
    RANGEFS_CHECK(write_fully(file.get(), offset, {buffer_.get(), size}));
  }

  void write_log() {
    const TimePoint start_time = BootClock::now();
    const auto interval = std::chrono::duration_cast<Duration>(Seconds{1 / settings_.update_rate});
    const auto total_count = static_cast<uint64_t>(settings_.seconds * settings_.update_rate);
    timeline_.start_clock();
    for (uint64_t offset = 0, count = 0; count < total_count;) {
      const uint64_t end_count =
          std::min({static_cast<uint64_t>((BootClock::now() - start_time) / interval) + 1,
                    count + kMaxBatchBytes / kLogBytesPerUpdate, written_count_ + kMaxBacklogCount,
                    total_count});
      if (end_count <= count) {
        std::this_thread::sleep_for(kPollInterval);
        continue;
      }
      const uint64_t size = round_up_to_block((end_count - count) * kLogBytesPerUpdate);
      if (offset + size > kLogSize) offset = 0;
      commits_.measure_call([&] {
        write_range(log_, std::exchange(offset, offset + size), size);
        RANGEFS_CHECK(fdatasync(log_.get()) == 0);
      });
      timeline_.add_backlog((end_count - written_count_) * kLogBytesPerUpdate);
      for (; count < end_count; ++count) {
        updates_.add_sample(start_time + count * interval);
        timeline_.add_sample(start_time + count * interval);
      }
      logged_count_ = count;
    }
  }

  void write_pool(const std::stop_token& stop_token) {
    absl::InsecureBitGen random;
    const auto draw_offset = [&] {
      return absl::Uniform<uint64_t>(random, 0, (kPoolSize - 8 * kMaxBatchBytes) / kRecordSize) *
             kRecordSize;
    };
    const auto draw_run_length = [&](double probability) {
      uint64_t length = 1;
      while (absl::Bernoulli(random, probability)) ++length;
      return length;
    };
    const auto write_blocks = [&](uint64_t offset, size_t size) {
      pool_writes_.measure_call([&] { write_range(pool_, offset, size); });
    };
    while (!stop_token.stop_requested()) {
      const uint64_t end_count = claimed_count_ += kUpdatesPerStep;
      while (logged_count_ < end_count && !stop_token.stop_requested()) {
        std::this_thread::sleep_for(10 * kPollInterval);
      }
      for (uint64_t offset = draw_offset(), rest = kUpdatesPerStep; rest > 0;) {
        const uint64_t length = std::min(draw_run_length(kFreeShare), rest);
        write_blocks(offset, length * kRecordSize);
        offset += (length + draw_run_length(1 - kFreeShare)) * kRecordSize;
        rest -= length;
      }
      write_blocks(draw_offset(), kRunSize);
      written_count_ += kUpdatesPerStep;
    }
  }

  const BenchmarkSettings& settings_;
  const std::shared_ptr<char> buffer_ = allocate_aligned_buffer(kMaxBatchBytes);
  const UniqueFd log_;
  const UniqueFd pool_;
  std::atomic<uint64_t> logged_count_ = 0;
  std::atomic<uint64_t> claimed_count_ = 0;
  std::atomic<uint64_t> written_count_ = 0;
  Latencies updates_;
  Timeline timeline_;
  CallTimes commits_;
  CallTimes pool_writes_;
};

}  // namespace rangefs
