#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "history/checker.h"

int main(int argc, char** argv) try {
  CLI::App app(
      "Checks the lock histories of one rangefs-load run. Exits with 1 if they contain a "
      "violation, and with 2 if they cannot be read.");
  std::vector<std::filesystem::path> directories;
  unsigned max_clock_skew_ms = 100;
  app.add_option("directories", directories, "Output directories, one for each machine")
      ->required();
  app.add_option("--max-clock-skew-ms", max_clock_skew_ms, "Bound on the skew between machines")
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  const auto result = rangefs::history::check_histories(
      directories, {.max_clock_skew = std::chrono::milliseconds{max_clock_skew_ms}});
  if (!result) throw std::runtime_error(result.error());
  fmt::print("{}", rangefs::history::format_result(*result));
  return result->get_violation_count() == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "rangefs-history: %s\n", error.what());
  return 2;
}
