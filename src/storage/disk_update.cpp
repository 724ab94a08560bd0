#include "storage/disk_update.h"

#include <sys/random.h>

#include <random>

#include "base/check.h"

namespace rangefs {

IoResult<> apply_data_operation(Disk& disk, const Operation& operation) {
  return operation.kind == OperationKind::kWrite
             ? disk.write_data(operation.key.id, operation.offset, operation.bytes)
             : disk.truncate_data(operation.key.id, operation.offset);
}

void merge_row_operation(MetadataDelta& delta, const Operation& operation) {
  if (operation.kind == OperationKind::kPutRow) {
    delta.rows[operation.key] = operation.bytes;
    return;
  }
  auto row = delta.rows.lower_bound(operation.key);
  while (row != delta.rows.end() && operation.key.covers(row->first)) row = delta.rows.erase(row);
  delta.erased_keys.insert(operation.key);
}

IoResult<std::optional<ControlRow>> read_control_row(Disk& disk) {
  std::optional<IoResult<ControlRow>> control;
  // The control row has the lowest key, so the scan stops at the first row.
  const auto scan = disk.scan_metadata([&](const MetadataKey& key, std::string_view value) {
    control = key == kControlKey
                  ? decode_control_row(value)
                  : make_io_error(IoErrorKind::kCorrupt, "the checkpoint record is missing");
    return tl::make_unexpected(IoError{});
  });
  if (control) return *control;
  RANGEFS_RETURN_IF_ERROR(scan);
  return std::nullopt;
}

IoResult<LogPosition> read_rewind_limit(Disk& disk) {
  std::optional<LogPosition> limit;
  const auto scan = disk.scan_metadata([&](const MetadataKey& key, std::string_view value) {
    if (key < kRewindLimitKey) return IoResult<>{};
    limit = 0;
    if (key == kRewindLimitKey && !decode_value(value, *limit)) limit = UINT64_MAX;
    return IoResult<>{tl::make_unexpected(IoError{})};
  });
  if (!limit) RANGEFS_RETURN_IF_ERROR(scan);
  return limit.value_or(0);
}

IoResult<> write_rewind_limit(Disk& disk, LogPosition position) {
  return disk.commit_metadata({.rows = {{kRewindLimitKey, encode_value(position)}}});
}

IoResult<ControlRow> create_log(Disk& disk, uint64_t log_bytes, uint64_t log_salt) {
  if (!is_valid_log_size(log_bytes)) {
    return make_io_error(IoErrorKind::kInvalid,
                         "log_bytes={} must be a multiple of 4096 between 64 KiB and 1 TiB",
                         log_bytes);
  }
  RANGEFS_RETURN_IF_ERROR(disk.create_log(log_bytes));
  return ControlRow{.log_bytes = log_bytes, .log_salt = log_salt};
}

std::function<uint64_t()> make_random_source(std::optional<uint64_t> seed) {
  if (seed) return std::mt19937_64{*seed};
  return [] {
    uint64_t value = 0;
    RANGEFS_CHECK(getentropy(&value, sizeof(value)) == 0);
    return value;
  };
}

}  // namespace rangefs
