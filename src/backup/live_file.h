#pragma once

#include <chrono>

#include "backup/transfer_report.h"
#include "rangefs/client.h"
#include "storage/store_view.h"

namespace rangefs {

/// The store frees the blocks of a rewritten file asynchronously.
inline constexpr std::chrono::seconds kFreeSpaceTimeout{3};
inline constexpr std::chrono::milliseconds kFreeSpacePollInterval{50};

template <typename T>
IoResult<T> convert_result(const client::Result<T>& result) {
  if (!result) return make_io_error(IoErrorKind::kIo, "{}", format_error(result.error()));
  if constexpr (std::is_void_v<T>) {
    return {};
  } else {
    return *result;
  }
}

struct CopyOutcome {
  bool has_changed = false;
  /// The source is damaged in a range where the target has zeros or the data of another version,
  /// or is itself partly restored.
  bool has_wrong_data = false;
  bool has_source_damage = false;
  uint64_t written_bytes = 0;
  uint64_t growth_bytes = 0;  ///< From a comparison: of the blocks that may fill holes.
};

/// Gives `target`, of `target_size` bytes, the size and contents of `file`, durably, by writing
/// only the blocks that differ or cannot be read. `changes`, if present, covers every difference
/// below `target_size`. Calls `on_first_change` before it changes anything. Damage in the source is
/// reported as a problem of `target_path`, and the rest is copied.
IoResult<CopyOutcome> copy_differences(const StoreView& source, const FileMetadata& file,
                                       const client::File& target, uint64_t target_size,
                                       const std::optional<std::vector<DataExtent>>& changes,
                                       absl::FunctionRef<IoResult<>()> on_first_change,
                                       std::string_view target_path, TransferReport& report);

/// The outcome that `copy_differences` would have. Changes nothing, and reports no problem.
IoResult<CopyOutcome> compare_contents(const StoreView& source, const FileMetadata& file,
                                       const client::File& target, uint64_t target_size,
                                       const std::optional<std::vector<DataExtent>>& changes,
                                       TransferReport& report);

}  // namespace rangefs
