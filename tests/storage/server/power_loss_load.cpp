// Runs an AppendLoad against a server on another machine, whose power the operator cuts meanwhile.

#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "storage/server/append_load.h"

int main(int argc, char** argv) try {
  CLI::App app{"Checks that a server loses no acknowledged creation, write or size change"};
  std::string address;
  size_t writer_count = 32;
  int seconds = 60;
  app.add_option("ADDRESS", address, "HOST:PORT of the server")->required();
  app.add_option("--writers", writer_count)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--seconds", seconds)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  rangefs::AppendLoad load{address, fmt::format("power-loss-{}", getpid()), writer_count};
  std::this_thread::sleep_for(std::chrono::seconds{seconds});
  const std::vector<std::string> problems = load.stop_and_verify();
  for (const std::string& problem : problems) fmt::print("{}\n", problem);
  fmt::print("{} acknowledged changes, {} problems\n", load.get_acknowledged_count(),
             problems.size());
  return problems.empty() ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "power_loss_load: %s\n", error.what());
  return 2;
}
