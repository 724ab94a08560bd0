#include "wire/process_names.h"

#include <charconv>

namespace rangefs::nfs {
namespace {

/// Reads the number after the first `label`, and removes everything up to its end from `text`.
std::optional<uint32_t> take_number(std::string_view& text, std::string_view label) {
  const size_t index = text.find(label);
  if (index == std::string_view::npos) return std::nullopt;
  uint32_t number = 0;
  const auto [end, error] =
      std::from_chars(text.begin() + index + label.size(), text.end(), number);
  text = {end, text.end()};
  return error == std::errc{} ? std::optional{number} : std::nullopt;
}

}  // namespace

std::string format_process_details(const ProcessDescription& process) {
  return process.uid ? " uid " + std::to_string(*process.uid) + " " + process.program : "";
}

ProcessDescription parse_process_name(std::string_view name) {
  ProcessDescription process;
  process.process_id = take_number(name, name.starts_with("pid ") ? "pid " : " pid ").value_or(0);
  if (process.process_id != 0) process.uid = take_number(name, " uid ");
  if (process.uid && !name.empty()) process.program = name.substr(1);
  return process;
}

ProcessDescription parse_client_owner(std::string_view owner) {
  const size_t process_index = owner.rfind(" pid ");
  const size_t host_index = owner.rfind(" on ", process_index);
  if (process_index == std::string_view::npos || host_index == std::string_view::npos) return {};
  std::string_view rest = owner.substr(process_index);
  return {.process_id = take_number(rest, " pid ").value_or(0),
          .program = std::string{owner.substr(0, host_index)}};
}

bool has_owner_secret(std::string_view owner) {
  constexpr size_t kMinDigitCount = 16;
  std::string_view word = owner.substr(owner.rfind(' ') + 1);
  word = word.substr(0, word.find('.'));
  return parse_client_owner(owner).process_id != 0 && word.size() >= kMinDigitCount &&
         word.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace rangefs::nfs
