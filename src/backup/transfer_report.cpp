#include "backup/transfer_report.h"

#include "admin/text_format.h"

namespace rangefs {

void TransferReport::set_total_file_count(uint64_t file_count) {
  const std::lock_guard lock{mutex_};
  total_file_count_ = file_count;
}

void TransferReport::add_count(uint64_t TransferCounts::*counter, uint64_t count) {
  const std::lock_guard lock{mutex_};
  counts_.*counter += count;
  print_progress_if_due();
}

void TransferReport::add_file() { add_count(&TransferCounts::file_count, 1); }

void TransferReport::add_unchanged_file() {
  add_file();
  add_count(&TransferCounts::unchanged_file_count, 1);
}

void TransferReport::add_bytes(uint64_t byte_count) {
  add_count(&TransferCounts::byte_count, byte_count);
}

void TransferReport::add_problem(const std::string& message) {
  print_note(message);
  add_count(&TransferCounts::problem_count, 1);
}

void TransferReport::add_omitted_volume(const std::string& path) {
  const std::string message = fmt::format("{} is a volume of another group: left out", path);
  if (skips_volumes_) return print_note(message);
  add_problem(message + "; run the command on that group too, and here with --skip-volumes");
}

void TransferReport::print_note(const std::string& message) {
  const std::lock_guard lock{mutex_};
  print_line_(message);
}

void TransferReport::print_message(const std::string& message) {
  fmt::print(stderr, "rangefs: {}\n", make_printable(message));
}

void TransferReport::set_counts(const TransferCounts& counts) {
  const std::lock_guard lock{mutex_};
  counts_ = counts;
}

TransferCounts TransferReport::get_counts() const {
  const std::lock_guard lock{mutex_};
  return counts_;
}

std::string TransferReport::format_summary() const {
  const std::lock_guard lock{mutex_};
  std::string text = action_;
  if (counts_.file_count > 0) {
    text += fmt::format(" {}", counts_.file_count);
    if (total_file_count_) text += fmt::format(" of {}", *total_file_count_);
    text += " files and directories,";
  }
  text += fmt::format(" {:.1f} MiB in {:.1f} s", counts_.byte_count / 1048576.0,
                      std::chrono::duration<double>{BootClock::now() - start_time_}.count());
  if (counts_.unchanged_file_count > 0) {
    text += fmt::format("; already present: {}", counts_.unchanged_file_count);
  }
  if (counts_.problem_count > 0) text += fmt::format("; problems: {}", counts_.problem_count);
  return text;
}

void TransferReport::print_progress_if_due() {
  const std::lock_guard lock{mutex_};
  const TimePoint now = BootClock::now();
  if (now - progress_time_ < std::chrono::seconds{2}) return;
  progress_time_ = now;
  print_line_(format_summary());
}

}  // namespace rangefs
