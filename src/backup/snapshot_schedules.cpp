#include "backup/snapshot_schedules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

using Schedules = std::vector<KeyedRow<SnapshotScheduleRow>>;

constexpr size_t kMaxScheduleCount = 16;
constexpr size_t kMaxNameLength = 32;
constexpr uint32_t kMaxIntervalCount = 1000;
constexpr int64_t kSecondsPerDay = 24 * 3600;
constexpr std::array<std::pair<char, int64_t>, 3> kUnits{
    {{'d', kSecondsPerDay}, {'h', 3600}, {'m', 60}}};
/// Without colons, which Windows clients cannot show.
constexpr const char* kTimeFormat = "%Y-%m-%dT%H%MZ";
constexpr std::string_view kRepeatPrefix = "repeat-";

std::string format_time(const char* format, int64_t seconds) {
  return absl::FormatTime(format, absl::FromUnixSeconds(seconds), absl::UTCTimeZone());
}

std::optional<int64_t> parse_time(const char* format, const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  const int64_t seconds = absl::ToUnixSeconds(time);
  return format_time(format, seconds) == text ? std::optional{seconds} : std::nullopt;
}

std::optional<int64_t> parse_interval(const std::string& text) {
  for (const auto& [unit, seconds] : kUnits) {
    if (uint32_t count = 0; text.ends_with(unit) &&
                            absl::SimpleAtoi(text.substr(0, text.size() - 1), &count) &&
                            count >= 1 && count <= kMaxIntervalCount) {
      return count * seconds;
    }
  }
  return std::nullopt;
}

std::string format_interval(int64_t interval_seconds) {
  const auto* const unit = std::find_if(kUnits.begin(), kUnits.end() - 1, [&](const auto& entry) {
    return interval_seconds % entry.second == 0;
  });
  return fmt::format("{}{}", interval_seconds / unit->second, unit->first);
}

int64_t get_interval_start(const SnapshotScheduleRow& schedule, int64_t time_seconds) {
  const int64_t interval = std::max<int64_t>(schedule.interval_seconds, 1);
  return time_seconds - ((time_seconds - schedule.offset_seconds) % interval + interval) % interval;
}

Schedules::const_iterator find_schedule(const Schedules& schedules, const std::string& name) {
  return std::ranges::find(schedules, name, [](const auto& entry) { return entry.row.name; });
}

/// The time in the name of one of the schedule's snapshots: NAME.TIME, or NAME.TIME.repeat-N if the
/// clock has repeated that minute.
std::optional<int64_t> parse_snapshot_name(const SnapshotScheduleRow& schedule,
                                           const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '.');
  if (uint32_t number = 0;
      parts[0] != schedule.name ||
      !(parts.size() == 2 || (parts.size() == 3 && parts[2].starts_with(kRepeatPrefix) &&
                              absl::SimpleAtoi(parts[2].substr(kRepeatPrefix.size()), &number)))) {
    return std::nullopt;
  }
  return parse_time(kTimeFormat, parts[1]);
}

/// The names of the schedule's snapshots, in the order of their creation, which no clock affects.
std::vector<std::string> list_own_snapshots(const LogStore& store,
                                            const SnapshotScheduleRow& schedule) {
  std::vector<std::string> names;
  for (NamedSnapshot& snapshot : store.list_named_snapshots()) {
    if (parse_snapshot_name(schedule, snapshot.name)) {
      names.push_back(std::move(snapshot.name));
    }
  }
  return names;
}

/// Deletes all but the last of `names` that the schedule keeps, unless they are retained.
void delete_excess_snapshots(LogStore& store, const SnapshotScheduleRow& schedule,
                             const std::vector<std::string>& names) {
  for (size_t index = 0; index + schedule.keep_count < names.size(); ++index) {
    static_cast<void>(store.delete_named_snapshot(names[index]));
  }
}

tl::expected<SnapshotScheduleRow, std::string> parse_schedule(const AdminJson& arguments) {
  const std::string name = arguments.at("name");
  if (name.empty() || name.size() > kMaxNameLength || name.front() == '-' ||
      !std::ranges::all_of(name, [](char character) {
        return absl::ascii_isalnum(character) || character == '-' || character == '_';
      })) {
    return tl::make_unexpected(fmt::format(
        "a schedule's name has 1 to {} letters, digits, '-' and '_', and does not start with '-'",
        kMaxNameLength));
  }
  const std::string every = arguments.at("every");
  const std::optional<int64_t> interval = parse_interval(every);
  if (!interval) {
    return tl::make_unexpected(
        fmt::format("every={} must be a number from 1 to {} with the unit m, h or d", every,
                    kMaxIntervalCount));
  }
  const std::string at = arguments.value("at", "00:00");
  const std::optional<int64_t> offset = parse_time("%H:%M", at);
  if (!offset) return tl::make_unexpected(fmt::format("at={} must be a time such as 22:30", at));
  const std::string keep = arguments.at("keep");
  uint32_t keep_count = 0;
  if (!absl::SimpleAtoi(keep, &keep_count) || keep_count == 0) {
    return tl::make_unexpected(fmt::format("keep={} must be a number of at least 1", keep));
  }
  return SnapshotScheduleRow{name, *interval, *offset, keep_count};
}

}  // namespace

tl::expected<LogPosition, std::string> set_snapshot_schedule(LogStore& store,
                                                             const AdminJson& arguments) {
  auto schedule = parse_schedule(arguments);
  RANGEFS_RETURN_IF_ERROR(schedule);
  const Schedules schedules = store.list_rows<SnapshotScheduleRow>();
  const auto previous = find_schedule(schedules, schedule->name);
  if (previous == schedules.end() && schedules.size() >= kMaxScheduleCount) {
    return tl::make_unexpected(fmt::format("there are {} schedules already", kMaxScheduleCount));
  }
  uint64_t kept_count = schedule->keep_count;
  for (const auto& [key, row] : schedules) {
    if (row.name != schedule->name) kept_count += row.keep_count;
  }
  // A new snapshot precedes the deletion of the oldest.
  if (kept_count >= LogStore::kMaxSnapshotCount) {
    return tl::make_unexpected(
        fmt::format("all schedules together would keep {} snapshots, and may keep {}", kept_count,
                    LogStore::kMaxSnapshotCount - 1));
  }
  if (previous != schedules.end()) {
    schedule->last_start_seconds = previous->row.last_start_seconds;
    return store.put_row(previous->key, *schedule);
  }
  return store.put_row({schedules.empty() ? 1 : schedules.back().key.id + 1}, *schedule);
}

tl::expected<LogPosition, std::string> remove_snapshot_schedule(LogStore& store,
                                                                const std::string& name) {
  const Schedules schedules = store.list_rows<SnapshotScheduleRow>();
  const auto schedule = find_schedule(schedules, name);
  if (schedule == schedules.end()) {
    return tl::make_unexpected(fmt::format("there is no schedule {}", name));
  }
  return store.erase_row<SnapshotScheduleRow>(schedule->key);
}

AdminJson describe_snapshot_schedules(const LogStore& store) {
  auto rows = AdminJson::array();
  for (const auto& [key, schedule] : store.list_rows<SnapshotScheduleRow>()) {
    const int64_t start = get_interval_start(schedule, store.get_current_time().seconds);
    const int64_t next =
        start + (start == schedule.last_start_seconds ? schedule.interval_seconds : 0);
    rows.push_back({{"name", schedule.name},
                    {"every", format_interval(schedule.interval_seconds)},
                    {"at", format_time("%H:%M", schedule.offset_seconds)},
                    {"keep", schedule.keep_count},
                    {"next", format_time("%Y-%m-%dT%H:%M:%SZ", next)}});
  }
  return rows;
}

std::vector<std::string> run_snapshot_schedules(LogStore& store, SnapshotCreator create_snapshot) {
  std::vector<std::string> failures;
  for (auto& entry : store.list_rows<SnapshotScheduleRow>()) {
    SnapshotScheduleRow& schedule = entry.row;
    const int64_t now = store.get_current_time().seconds;
    const int64_t start = get_interval_start(schedule, now);
    if (start == schedule.last_start_seconds) continue;
    // The name has the minute of the snapshot, which is later than `start` after an outage. A crash
    // can leave one of this interval already, as the last one.
    std::vector<std::string> names = list_own_snapshots(store, schedule);
    if (names.empty() ||
        get_interval_start(schedule, *parse_snapshot_name(schedule, names.back())) != start) {
      const std::string first_name = schedule.name + "." + format_time(kTimeFormat, now);
      std::string name = first_name;
      for (size_t number = 2; std::ranges::find(names, name) != names.end(); ++number) {
        name = fmt::format("{}.{}{}", first_name, kRepeatPrefix, number);
      }
      // After `keep` was lowered, the store may have no room for another.
      delete_excess_snapshots(store, schedule, names);
      names.push_back(name);
      if (const auto created = create_snapshot(names.back()); !created) {
        failures.push_back(fmt::format("the schedule {} cannot take its snapshot: {}",
                                       schedule.name, created.error()));
        continue;
      }
    }
    delete_excess_snapshots(store, schedule, names);
    schedule.last_start_seconds = start;
    store.put_row(entry.key, schedule);
  }
  return failures;
}

}  // namespace rangefs
