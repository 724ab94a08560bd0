#include "admin/text_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

namespace rangefs {
namespace {

using TextRow = std::vector<std::string>;

std::string format_seconds(double seconds) {
  if (seconds == 0) return "0 s";
  if (seconds < 1) return fmt::format("{:.1f} ms", seconds * 1000);
  if (seconds < 600) return fmt::format("{:.1f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

std::string format_bytes(double size) {
  static constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t unit_index = 0;
  for (; size >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) size /= 1024;
  return fmt::format("{:.{}f} {}", size, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

std::string format_value(std::string_view name, const AdminJson& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_string()) return make_printable(value.get_ref<const std::string&>());
  if (value.is_number() && name.ends_with("_seconds")) return format_seconds(value.get<double>());
  if (value.is_number() && name.ends_with("_bytes")) return format_bytes(value.get<double>());
  if (!value.is_array()) return make_printable(format_json(value));
  TextRow elements;
  for (const auto& element : value) elements.push_back(format_value(name, element));
  return fmt::format("{}", fmt::join(elements, ", "));
}

std::string format_label(const std::string& name) {
  const auto stem = absl::StripSuffix(absl::StripSuffix(name, "_seconds"), "_bytes");
  return make_printable(absl::StrReplaceAll(stem, {{"_", " "}}));
}

/// fmt pads by terminal columns, and UTF-8 text has no more columns than bytes.
size_t get_display_width(const std::string& text) {
  return 2 * text.size() - fmt::formatted_size("{:<{}}", text, text.size());
}

std::string align_columns(const std::vector<TextRow>& rows) {
  if (rows.empty()) return {};
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], get_display_width(row[column]));
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:<{}}", row[column], widths[column] + 2);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

/// One line for each member. Adjacent members whose labels have the same first word share a line.
std::string format_record(const AdminJson& object) {
  std::vector<TextRow> lines;
  for (const auto& [name, value] : object.items()) {
    const std::string label = format_label(name);
    const std::string text = format_value(name, value);
    const size_t space_index = label.find(' ');
    const std::string heading = label.substr(0, space_index) + ":";
    const std::string entry =
        space_index == std::string::npos ? text : label.substr(space_index + 1) + " " + text;
    if (!lines.empty() && lines.back().front() == heading) {
      lines.back().back() += ", " + entry;
    } else {
      lines.push_back({heading, entry});
    }
  }
  return align_columns(lines);
}

/// The members of the first object are the columns. Too many for a terminal become records.
std::string format_table(const AdminJson& objects) {
  constexpr size_t kMaxColumnCount = 15;
  if (objects.front().size() > kMaxColumnCount) {
    TextRow records;
    for (const auto& object : objects) records.push_back(format_record(object));
    return fmt::to_string(fmt::join(records, "\n"));
  }
  std::vector<TextRow> rows(1);
  for (const auto& column : objects.front().items()) {
    rows.front().push_back(absl::AsciiStrToUpper(format_label(column.key())));
  }
  for (const auto& object : objects) {
    auto& row = rows.emplace_back();
    for (const auto& column : objects.front().items()) {
      const auto cell = object.find(column.key());
      row.push_back(format_value(column.key(), cell == object.end() ? AdminJson{} : *cell));
    }
  }
  return align_columns(rows);
}

}  // namespace

std::string make_printable(std::string_view bytes) {
  if (std::all_of(bytes.begin(), bytes.end(), absl::ascii_isprint)) return std::string{bytes};
  const std::string quoted = fmt::format("{:?}", bytes);
  return absl::StrReplaceAll(quoted.substr(1, quoted.size() - 2),
                             {{R"(\\)", R"(\)"}, {R"(\")", R"(")"}});
}

std::string format_json(const AdminJson& value, int indent) {
  return value.dump(indent, ' ', false, AdminJson::error_handler_t::replace);
}

std::string format_tables(const AdminJson& result) {
  std::vector<TextRow> scalar_rows;
  std::vector<std::string> sections;
  for (const auto& [name, value] : result.items()) {
    const std::string label = format_label(name);
    if (value.is_object()) {
      sections.push_back(fmt::format("{}:\n{}", label, format_tables(value)));
    } else if (value.is_array() && value.empty()) {
      sections.push_back(fmt::format("{}: none\n", label));
    } else if (value.is_array() && value.front().is_object()) {
      sections.push_back(fmt::format("{} ({}):\n{}", label, value.size(), format_table(value)));
    } else {
      scalar_rows.push_back({label + ":", format_value(name, value)});
    }
  }
  if (!scalar_rows.empty()) sections.insert(sections.begin(), align_columns(scalar_rows));
  return fmt::format("{}", fmt::join(sections, "\n"));
}

}  // namespace rangefs
