#include "history/file_checker.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <queue>

namespace rangefs::history {
namespace {

std::string describe_hold(const OwnedHold& hold) {
  constexpr std::array kGrantorNames = {"client-granted", "server-granted", "server-local"};
  return fmt::format(
      "[owner={} file={} offset={} length={} {} {} from={} to={}{}]", hold.header->owner, hold.file,
      hold.offset, hold.length, hold.is_exclusive ? "exclusive" : "shared",
      kGrantorNames[static_cast<int>(hold.grantor)], hold.acquired_at, hold.released_at,
      hold.has_read ? fmt::format(" read_version={} read_writer={}", hold.read_version.number,
                                  hold.read_version.writer)
                    : "");
}

class FileChecker {
 public:
  FileChecker(Timestamp max_clock_skew, CheckResult& result)
      : max_clock_skew_(max_clock_skew), result_(result) {}

  void check_losses(std::span<const OwnedHold> holds) {
    for (const OwnedHold& hold : holds) {
      if (!hold.is_lost) continue;
      if (hold.header->may_lose_locks) {
        ++result_.permitted_loss_count;
      } else {
        add_violation(result_.lost_lock_count, "lost lock", hold);
      }
    }
  }

  /// Sweeps through time, with the unreleased holds indexed by offset.
  void check_exclusion(std::span<const OwnedHold> holds) {
    using Release = std::pair<Timestamp, const OwnedHold*>;
    std::priority_queue<Release, std::vector<Release>, std::greater<>> releases;
    absl::btree_set<std::pair<std::uint64_t, const OwnedHold*>> active;
    std::uint64_t max_length = 0;
    for (const OwnedHold& hold : holds) {
      for (; !releases.empty() && releases.top().first <= hold.acquired_at; releases.pop()) {
        active.erase({releases.top().second->offset, releases.top().second});
      }
      const std::uint64_t first_offset = hold.offset - std::min(hold.offset, max_length);
      for (auto entry = active.lower_bound({first_offset, nullptr}); entry != active.end();
           ++entry) {
        const OwnedHold& other = *entry->second;
        if (other.offset < hold.offset) {
          if (hold.offset - other.offset >= other.length) continue;
        } else if (other.offset - hold.offset >= hold.length) {
          break;
        }
        if (other.header != hold.header && (other.is_exclusive || hold.is_exclusive) &&
            is_certainly_concurrent(other, hold)) {
          add_violation(result_.overlap_count, "overlap", other, &hold);
          break;
        }
      }
      active.insert({hold.offset, &hold});
      releases.emplace(hold.released_at, &hold);
      max_length = std::max(max_length, hold.length);
    }
  }

  /// Checks that the versions of one record form a single chain. Uses no clock: two owners that
  /// update a record without exclusion read the same version, and fork the chain.
  void check_version_chain(std::span<const OwnedHold* const> accesses) {
    absl::flat_hash_set<std::pair<std::uint64_t, std::uint32_t>> written = {{0, 0}};
    absl::flat_hash_map<std::uint64_t, const OwnedHold*> acknowledged;
    for (const OwnedHold* hold : accesses) {
      if (hold->write == WriteOutcome::kNone) continue;
      const std::uint64_t number = hold->read_version.number + 1;
      written.insert({number, hold->header->owner});
      if (hold->write != WriteOutcome::kAcknowledged) continue;
      ++result_.update_count;
      if (const auto [entry, is_new] = acknowledged.emplace(number, hold); !is_new) {
        add_violation(result_.lost_update_count, "two updates of one version", *entry->second,
                      hold);
      }
    }
    for (const OwnedHold* hold : accesses) {
      const auto [number, writer] = hold->read_version;
      const auto update = acknowledged.find(number);
      if (!written.contains({number, writer})) {
        add_violation(result_.invalid_read_count, "read of a version that nobody wrote", *hold);
      } else if (update != acknowledged.end() && update->second->header->owner != writer) {
        add_violation(result_.lost_update_count, "update replaced by another write of its version",
                      *update->second, hold);
      } else if (writer != 0 && writer != hold->header->owner) {
        ++result_.cross_owner_read_count;
      }
    }
  }

  /// Checks that each holder of one record reads every update that ended before its lock began.
  void check_visibility(std::span<const OwnedHold* const> accesses) {
    // For each clock, updates by time of release; each entry has the highest version so far.
    std::map<std::uint64_t, std::vector<std::pair<Timestamp, const OwnedHold*>>> updates_by_clock;
    for (const OwnedHold* hold : accesses) {
      if (hold->write != WriteOutcome::kAcknowledged) continue;
      updates_by_clock[hold->header->clock_id].emplace_back(hold->released_at, hold);
    }
    for (auto& [clock_id, updates] : updates_by_clock) {
      std::sort(updates.begin(), updates.end());
      for (std::size_t index = 1; index < updates.size(); ++index) {
        const OwnedHold* previous = updates[index - 1].second;
        if (previous->read_version.number > updates[index].second->read_version.number) {
          updates[index].second = previous;
        }
      }
    }
    for (const OwnedHold* hold : accesses) {
      for (const auto& [clock_id, updates] : updates_by_clock) {
        const Timestamp limit =
            hold->acquired_at - (clock_id == hold->header->clock_id ? 0 : max_clock_skew_);
        const auto end = std::partition_point(
            updates.begin(), updates.end(), [&](const auto& entry) { return entry.first < limit; });
        if (end == updates.begin()) continue;
        const OwnedHold& update = *std::prev(end)->second;
        if (hold->read_version.number <= update.read_version.number) {
          add_violation(result_.lost_update_count, "update not seen by a later read", update, hold);
          break;
        }
      }
    }
  }

 private:
  [[nodiscard]] bool is_certainly_concurrent(const OwnedHold& first,
                                             const OwnedHold& second) const {
    const Timestamp skew = first.header->clock_id == second.header->clock_id ? 0 : max_clock_skew_;
    return first.acquired_at + skew <= second.released_at &&
           second.acquired_at + skew < first.released_at;
  }

  void add_violation(std::uint64_t& count, std::string_view kind, const OwnedHold& first,
                     const OwnedHold* second = nullptr) {
    ++count;
    if (result_.examples.size() >= kMaxExampleCount) return;
    result_.examples.push_back(fmt::format("{}: {} {}", kind, describe_hold(first),
                                           second != nullptr ? describe_hold(*second) : ""));
  }

  Timestamp max_clock_skew_;
  CheckResult& result_;
};

}  // namespace

void check_file(std::span<const OwnedHold> holds, Timestamp max_clock_skew, CheckResult& result) {
  FileChecker checker(max_clock_skew, result);
  checker.check_losses(holds);
  checker.check_exclusion(holds);

  absl::flat_hash_map<std::uint64_t, std::vector<const OwnedHold*>> accesses_by_offset;
  for (const OwnedHold& hold : holds) {
    ++result.hold_counts[static_cast<int>(hold.grantor)];
    if (hold.has_read) accesses_by_offset[hold.offset].push_back(&hold);
  }
  for (const auto& [offset, accesses] : accesses_by_offset) {
    checker.check_version_chain(accesses);
    checker.check_visibility(accesses);
  }
}

}  // namespace rangefs::history
