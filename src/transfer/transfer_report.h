#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "storage/io_error.h"

namespace rangefs {

/// Counts the work of a command, and prints its progress and problems to standard error.
/// Not thread-safe.
class TransferReport {
 public:
  /// `action` is a past participle, such as "imported".
  explicit TransferReport(std::string action) : action_(std::move(action)) {}

  void set_total_file_count(uint64_t file_count) { total_file_count_ = file_count; }
  void add_file();
  void add_unchanged_file();
  void add_bytes(uint64_t byte_count);
  /// The command continues, and exits with status 1. `message` may hold any bytes.
  void add_problem(std::string_view message);
  /// Prints `message` as `add_problem` does, without counting it.
  static void print_message(std::string_view message);

  [[nodiscard]] uint64_t get_problem_count() const { return problem_count_; }
  [[nodiscard]] std::string format_summary() const;

 private:
  void print_progress_if_due();

  std::string action_;
  std::optional<uint64_t> total_file_count_;
  uint64_t file_count_ = 0;
  uint64_t unchanged_file_count_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t problem_count_ = 0;
  TimePoint start_time_ = BootClock::now();
  TimePoint progress_time_ = start_time_;
};

}  // namespace rangefs
