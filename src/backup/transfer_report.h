#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "storage/io_error.h"

namespace rangefs {

struct TransferCounts {
  uint64_t file_count = 0;  ///< Includes the unchanged ones.
  uint64_t unchanged_file_count = 0;
  uint64_t byte_count = 0;
  uint64_t problem_count = 0;
};

/// Counts the work of a command, and prints its progress and problems. Thread-safe.
class TransferReport {
 public:
  /// `action` is a past participle, such as "imported". Calls of `print_line` do not overlap.
  explicit TransferReport(std::string action,
                          std::function<void(const std::string&)> print_line = print_message)
      : action_(std::move(action)), print_line_(std::move(print_line)) {}

  void set_total_file_count(uint64_t file_count);
  void add_file();
  void add_unchanged_file();
  void add_bytes(uint64_t byte_count);
  /// The command continues, and exits with status 1. `message` may hold any bytes.
  void add_problem(const std::string& message);
  /// Prints `message` as `add_problem` does, without counting it.
  void print_note(const std::string& message);
  /// Reports a volume of another group that the command leaves out: as a problem, unless the user
  /// has asked to skip volumes.
  void add_omitted_volume(const std::string& path);
  void set_skips_volumes(bool skips_volumes) { skips_volumes_ = skips_volumes; }
  [[nodiscard]] bool skips_volumes() const { return skips_volumes_; }
  void print_progress_if_due();
  /// Prints one line to standard error.
  static void print_message(const std::string& message);

  /// Takes over the counts of work that another process did.
  void set_counts(const TransferCounts& counts);
  [[nodiscard]] TransferCounts get_counts() const;
  [[nodiscard]] uint64_t get_problem_count() const { return get_counts().problem_count; }
  [[nodiscard]] std::string format_summary() const;

 private:
  void add_count(uint64_t TransferCounts::*counter, uint64_t count);

  const std::string action_;
  const std::function<void(const std::string&)> print_line_;
  const TimePoint start_time_ = BootClock::now();
  mutable std::recursive_mutex mutex_;
  std::optional<uint64_t> total_file_count_;
  TransferCounts counts_;
  std::atomic<bool> skips_volumes_ = false;
  TimePoint progress_time_ = start_time_;
};

}  // namespace rangefs
