// Compares delegation hold-off policies on real processes. A desktop locks one file 200 times a
// second, and a visitor opens, locks and closes it at random times.

#include <fmt/core.h>
#include <rangefs/client.h>

#include <future>
#include <random>

#include "base/check.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kRunDuration = 60s;

std::string measure_visits(const std::string& address, double mean_interval_seconds) {
  const std::string path = fmt::format("ledger-{}", mean_interval_seconds);
  const auto desktop = client::Client::connect({.addresses = {address}}).value();
  const auto visitor = client::Client::connect({.addresses = {address}}).value();
  const client::File file =
      desktop->open(path, {.creation = client::Creation::kCreateNew, .mode = 0666}).value();
  std::jthread desktop_thread{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      RANGEFS_CHECK(file.lock({.range = {0, 1}}) && file.unlock({0, 1}));
      std::this_thread::sleep_for(5ms);
    }
  }};

  std::mt19937 random{1};
  std::exponential_distribution intervals{1 / mean_interval_seconds};
  size_t visit_count = 0;
  for (const TimePoint end = BootClock::now() + kRunDuration; BootClock::now() < end;
       ++visit_count) {
    std::this_thread::sleep_for(
        std::min<Seconds>(Seconds{intervals(random)}, end - BootClock::now()));
    visitor
        ->open(path, {.want_delegation = false, .first_lock = client::LockRequest{.range = {1, 1}}})
        .value();
  }
  const client::Statistics counts = desktop->get_statistics();
  return fmt::format(
      "visit every {} s: {} recalls for {} visits, {:.0f}% of locks local", mean_interval_seconds,
      counts.recall_count, visit_count,
      100.0 * counts.local_lock_count / (counts.local_lock_count + counts.server_lock_count));
}

std::string measure_policy(int min_holdoff_ms, int max_holdoff_ms) {
  const ServerProcess server{
      {.extra_arguments = {fmt::format("--min-delegation-holdoff-ms={}", min_holdoff_ms),
                           fmt::format("--max-delegation-holdoff-ms={}", max_holdoff_ms)}}};
  std::vector<std::future<std::string>> results;
  for (const double interval : {0.05, 0.5, 2.0, 10.0}) {
    results.push_back(
        std::async(std::launch::async, measure_visits, server.get_address(), interval));
  }
  std::string text = fmt::format("hold-off {} to {} ms\n", min_holdoff_ms, max_holdoff_ms);
  for (auto& result : results) text += "  " + result.get() + "\n";
  return text;
}

}  // namespace
}  // namespace rangefs

int main() try {
  std::vector<std::future<std::string>> results;
  for (const auto& [minimum, maximum] :
       {std::pair{0, 0}, {1000, 1000}, {1000, 3000}, {30'000, 30'000}}) {
    results.push_back(std::async(std::launch::async, rangefs::measure_policy, minimum, maximum));
  }
  for (auto& result : results) fmt::print("{}", result.get());
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
