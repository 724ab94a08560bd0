#include "transfer/transfer_report.h"

#include "admin/text_format.h"

namespace rangefs {

void TransferReport::add_file() {
  ++file_count_;
  print_progress_if_due();
}

void TransferReport::add_unchanged_file() {
  ++unchanged_file_count_;
  add_file();
}

void TransferReport::add_bytes(uint64_t byte_count) {
  byte_count_ += byte_count;
  print_progress_if_due();
}

void TransferReport::add_problem(std::string_view message) {
  ++problem_count_;
  print_message(message);
}

void TransferReport::print_message(std::string_view message) {
  fmt::print(stderr, "rangefs: {}\n", make_printable(message));
}

std::string TransferReport::format_summary() const {
  std::string text = action_;
  if (file_count_ > 0) text += fmt::format(" {}", file_count_);
  if (total_file_count_ && file_count_ > 0) text += fmt::format(" of {}", *total_file_count_);
  if (file_count_ > 0) text += " files and directories,";
  text += fmt::format(" {:.1f} MiB in {:.1f} s", byte_count_ / 1048576.0,
                      std::chrono::duration<double>{BootClock::now() - start_time_}.count());
  if (unchanged_file_count_ > 0)
    text += fmt::format("; already present: {}", unchanged_file_count_);
  if (problem_count_ > 0) text += fmt::format("; problems: {}", problem_count_);
  return text;
}

void TransferReport::print_progress_if_due() {
  const TimePoint now = BootClock::now();
  if (now - progress_time_ < std::chrono::seconds{2}) return;
  progress_time_ = now;
  fmt::print(stderr, "{}\n", format_summary());
}

}  // namespace rangefs
