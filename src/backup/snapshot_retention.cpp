#include "backup/snapshot_retention.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "storage/log_position.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr int64_t kSecondsPerDay = int64_t{24} * 3600;
/// Nobody can correct a mistyped year.
constexpr int64_t kMaxYearCount = 30;
constexpr const char* kTimeFormat = "%Y-%m-%dT%H:%M:%SZ";
constexpr const char* kDateFormat = "%Y-%m-%d";

std::string format_time(int64_t seconds, const char* format = kTimeFormat) {
  return absl::FormatTime(format, absl::FromUnixSeconds(seconds), absl::UTCTimeZone());
}

std::optional<int64_t> parse_end_time(const std::string& text) {
  for (const auto& [format, length] : {std::pair{kDateFormat, kSecondsPerDay}, {kTimeFormat, 0}}) {
    absl::Time time;
    if (!absl::ParseTime(format, text, &time, nullptr) || time == absl::InfiniteFuture()) continue;
    const int64_t seconds = absl::ToUnixSeconds(time);
    if (format_time(seconds, format) == text && seconds < INT64_MAX - length)
      return seconds + length;
  }
  return std::nullopt;
}

int64_t read_clock(const LogStore& store) {
  return store.find_row<RetentionClockRow>({}).value_or(RetentionClockRow{}).served_seconds;
}

}  // namespace

std::optional<NamedSnapshot> find_snapshot(const LogStore& store, const std::string& name) {
  const std::vector<NamedSnapshot> snapshots = store.list_named_snapshots();
  const auto snapshot = std::ranges::find(snapshots, name, &NamedSnapshot::name);
  return snapshot == snapshots.end() ? std::nullopt : std::optional{*snapshot};
}

int64_t SnapshotRetention::update_clock(LogStore& store, TimePoint now) {
  // Another primary may have counted the time before this epoch.
  const uint64_t epoch = get_epoch(store.get_last_position());
  if (std::exchange(epoch_, epoch) != epoch) counted_time_ = now;
  const auto elapsed =
      std::chrono::floor<std::chrono::seconds>(std::max(now - counted_time_, Duration{}));
  counted_time_ += elapsed;
  const int64_t served_seconds = read_clock(store);
  const bool is_needed = std::ranges::any_of(
      store.list_rows<SnapshotRetentionRow>(),
      [&](const auto& retention) { return retention.row.end_served_seconds > served_seconds; });
  if (!is_needed || elapsed.count() == 0) return served_seconds;
  store.put_row({}, RetentionClockRow{served_seconds + elapsed.count()});
  return served_seconds + elapsed.count();
}

void SnapshotRetention::advance_clock(LogStore& store, TimePoint now) {
  const std::lock_guard lock{mutex_};
  update_clock(store, now);
}

tl::expected<LogPosition, std::string> SnapshotRetention::retain_snapshot(LogStore& store,
                                                                          const std::string& name,
                                                                          const std::string& until,
                                                                          TimePoint now) {
  const auto fail = [&](const std::string& reason) {
    return tl::make_unexpected(fmt::format("until={} {}", until, reason));
  };
  const std::optional<int64_t> end_seconds = parse_end_time(until);
  if (!end_seconds)
    return fail("must be a date such as 2034-12-31, or a time such as 2034-12-31T17:00:00Z");
  const std::lock_guard lock{mutex_};
  const std::optional<NamedSnapshot> snapshot = find_snapshot(store, name);
  if (!snapshot) return tl::make_unexpected(fmt::format("there is no snapshot {}", name));
  const int64_t wall_seconds = store.get_current_time().seconds;
  if (wall_seconds < snapshot->create_time.seconds) {
    return tl::make_unexpected(
        fmt::format("the server's time, {}, precedes the snapshot; correct its clock",
                    format_time(wall_seconds)));
  }
  if (*end_seconds <= wall_seconds)
    return fail(fmt::format("must follow the server's time, {}", format_time(wall_seconds)));
  const int64_t duration_seconds = *end_seconds - wall_seconds;
  if (duration_seconds > kMaxYearCount * 366 * kSecondsPerDay) {
    return fail(fmt::format("must be within {} years", kMaxYearCount));
  }
  const RowKey key{snapshot->position};
  const auto previous = store.find_row<SnapshotRetentionRow>(key).value_or(SnapshotRetentionRow{});
  if (*end_seconds < previous.end_time_seconds) {
    return fail(fmt::format("would shorten the retention, which lasts until {}",
                            format_time(previous.end_time_seconds)));
  }
  // The clock may later count up to a second from before this call.
  const int64_t end_served_seconds = update_clock(store, now) + duration_seconds + 1;
  const LogPosition position = store.put_row(
      key, SnapshotRetentionRow{*end_seconds,
                                std::max(end_served_seconds, previous.end_served_seconds)});
  if (find_snapshot(store, name).value_or(NamedSnapshot{}).position == key.id) return position;
  store.erase_row<SnapshotRetentionRow>(key);
  return tl::make_unexpected(fmt::format("the snapshot {} has just been deleted", name));
}

std::optional<std::string> format_retention_end(const LogStore& store, LogPosition position) {
  const auto retention = store.find_row<SnapshotRetentionRow>({position});
  if (!retention) return std::nullopt;
  const int64_t wall_seconds = store.get_current_time().seconds;
  const int64_t remaining_seconds =
      retention->get_remaining_seconds(wall_seconds, read_clock(store));
  return remaining_seconds > 0 ? std::optional{format_time(wall_seconds + remaining_seconds)}
                               : std::nullopt;
}

}  // namespace rangefs
