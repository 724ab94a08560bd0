#include "history/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

#include "history/file_checker.h"
#include "history/history_file.h"

namespace rangefs::history {
namespace {

constexpr std::size_t kShardCount = 256;

/// The holds of the locked files whose number maps to this shard.
struct Shard {
  std::mutex mutex;
  std::deque<OwnedHold> holds;
  CheckResult result;
};

void run_in_parallel(std::size_t task_count, const std::function<void(std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency(), 1U, 16U));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = 0; (index = next_index++) < task_count;) run_task(index);
    });
  }
}

struct Input {
  std::filesystem::path path;
  Header header;
  std::string error;
};

void load_holds(Input& input, std::uint64_t pass, std::uint64_t pass_count,
                std::vector<Shard>& shards) {
  const auto header = read_history(input.path, [&](const Header&, const Hold& hold) {
    if (hold.file % pass_count != pass) return;
    Shard& shard = shards[hold.file / pass_count % kShardCount];
    const std::lock_guard guard(shard.mutex);
    shard.holds.push_back({hold, &input.header});
  });
  if (header) {
    input.header = *header;
  } else {
    input.error = header.error();
  }
}

/// Gives all owners on one clock the same `unix_offset`, which keeps their order exact.
tl::expected<std::size_t, std::string> unify_clocks(std::vector<Input>& inputs) {
  std::map<std::uint64_t, std::int64_t> offsets;
  std::set<std::uint32_t> owners;
  for (auto& [path, header, error] : inputs) {
    if (!error.empty()) return tl::make_unexpected(error);
    if (!owners.insert(header.owner).second) {
      return tl::make_unexpected(fmt::format("{}: owner={} also occurs in another history file",
                                             path.string(), header.owner));
    }
    header.unix_offset = offsets.emplace(header.clock_id, header.unix_offset).first->second;
  }
  return offsets.size();
}

void check_shard(Shard& shard, Timestamp max_clock_skew) {
  std::vector<OwnedHold> holds(shard.holds.begin(), shard.holds.end());
  shard.holds.clear();
  for (OwnedHold& hold : holds) {
    hold.acquired_at += hold.header->unix_offset;
    hold.released_at += hold.header->unix_offset;
  }
  std::sort(holds.begin(), holds.end(), [](const OwnedHold& left, const OwnedHold& right) {
    return std::tie(left.file, left.acquired_at) < std::tie(right.file, right.acquired_at);
  });
  for (auto begin = holds.begin(); begin != holds.end();) {
    const auto end = std::partition_point(
        begin, holds.end(), [&](const OwnedHold& hold) { return hold.file == begin->file; });
    check_file({begin, end}, max_clock_skew, shard.result);
    begin = end;
  }
}

void merge_result(const CheckResult& part, CheckResult& total) {
  for (const auto count : {&CheckResult::update_count, &CheckResult::cross_owner_read_count,
                           &CheckResult::permitted_loss_count, &CheckResult::overlap_count,
                           &CheckResult::lost_update_count, &CheckResult::invalid_read_count,
                           &CheckResult::lost_lock_count}) {
    total.*count += part.*count;
  }
  for (std::size_t index = 0; index < total.hold_counts.size(); ++index) {
    total.hold_counts[index] += part.hold_counts[index];
  }
  for (const std::string& example : part.examples) {
    if (total.examples.size() < kMaxExampleCount) total.examples.push_back(example);
  }
}

}  // namespace

tl::expected<CheckResult, std::string> check_histories(
    const std::vector<std::filesystem::path>& directories, const CheckOptions& options) {
  std::vector<Input> inputs;
  std::uint64_t input_bytes = 0;
  try {
    for (const auto& directory : directories) {
      const std::size_t previous_count = inputs.size();
      for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
        if (entry.path().extension() != kFileExtension) continue;
        inputs.push_back({entry.path()});
        input_bytes += entry.file_size();
      }
      if (inputs.size() == previous_count) {
        return tl::make_unexpected(
            fmt::format("{} contains no {} file", directory.string(), kFileExtension));
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return tl::make_unexpected(error.what());
  }

  CheckResult result{.owner_count = inputs.size(), .max_clock_skew = options.max_clock_skew};
  std::vector<Shard> shards(kShardCount);
  const std::uint64_t pass_count = input_bytes / options.input_bytes_per_pass + 1;
  for (std::uint64_t pass = 0; pass < pass_count; ++pass) {
    run_in_parallel(inputs.size(), [&](std::size_t index) {
      load_holds(inputs[index], pass, pass_count, shards);
    });
    const auto clock_count = unify_clocks(inputs);
    if (!clock_count) return tl::make_unexpected(clock_count.error());
    result.clock_count = *clock_count;
    run_in_parallel(kShardCount, [&](std::size_t index) {
      check_shard(shards[index], options.max_clock_skew.count());
    });
  }
  for (const Shard& shard : shards) merge_result(shard.result, result);
  return result;
}

std::string format_result(const CheckResult& result) {
  std::string text = fmt::format(
      "History: {} holds by {} owners ({} client-granted, {} server-granted, {} server-local)\n"
      "  {} updates; {} reads of another owner's update; {} permitted lock losses\n",
      result.get_hold_count(), result.owner_count, result.hold_counts[0], result.hold_counts[1],
      result.hold_counts[2], result.update_count, result.cross_owner_read_count,
      result.permitted_loss_count);
  if (result.clock_count > 1) {
    text += fmt::format(
        "  {} clocks, assumed to agree within {:g} ms: between machines, a shorter overlap is\n"
        "  detected only if it forks a record's version chain\n",
        result.clock_count,
        std::chrono::duration<double, std::milli>(result.max_clock_skew).count());
  }
  text += fmt::format("  {}: {} overlaps, {} lost updates, {} invalid reads, {} lost locks\n",
                      result.get_violation_count() == 0 ? "PASS" : "FAIL", result.overlap_count,
                      result.lost_update_count, result.invalid_read_count, result.lost_lock_count);
  for (const std::string& example : result.examples) text += fmt::format("  {}\n", example);
  return text;
}

}  // namespace rangefs::history
