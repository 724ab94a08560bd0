#pragma once

// Turns operations into changes of the data files and of the metadata table.

#include "storage/format.h"

namespace rangefs {

inline bool is_data_operation(const Operation& operation) {
  return operation.kind == OperationKind::kWrite || operation.kind == OperationKind::kTruncate;
}

/// Precondition: `is_data_operation(operation)`.
IoResult<> apply_data_operation(Disk& disk, const Operation& operation);

/// Precondition: `!is_data_operation(operation)`.
void merge_row_operation(MetadataDelta& delta, const Operation& operation);

/// The disk's checkpoint, or nothing if the disk was never initialized.
IoResult<std::optional<ControlRow>> read_control_row(Disk& disk);

/// The value of kRewindLimitKey, or 0.
IoResult<LogPosition> read_rewind_limit(Disk& disk);
IoResult<> write_rewind_limit(Disk& disk, LogPosition position);

/// Creates an empty log, and returns the control row for it.
IoResult<ControlRow> create_log(Disk& disk, uint64_t log_bytes, uint64_t log_salt);

/// Reproducible with a seed. Without one, the values come from the kernel's generator.
std::function<uint64_t()> make_random_source(std::optional<uint64_t> seed);

}  // namespace rangefs
