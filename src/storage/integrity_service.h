#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <vector>

#include "storage/io_error.h"
#include "storage/store_types.h"

namespace rangefs {

/// File data that does not match its checksums, or that cannot be read.
struct DataDamage {
  /// As `snapshot_position`: the file's history, which each of its snapshots may need.
  static constexpr LogPosition kHistoryPosition = UINT64_MAX - 1;

  FileId file_id = 0;
  LogPosition snapshot_position = 0;  ///< Of a named snapshot; 0 for the current contents.
  DataExtent range;                   ///< From the first damaged byte to the last.
};

/// Begins with the replica at `replica_index`, and sets that to the one after the responder.
using RepairSource =
    std::function<IoResult<std::string>(std::string_view request, size_t& replica_index)>;

/// Finds and repairs the damage of a LogStore. Thread-safe.
class IntegrityService {
 public:
  virtual ~IntegrityService() = default;

  /// What reads and the scrub have found, until it is repaired, overwritten or deleted. Durable.
  [[nodiscard]] virtual std::vector<DataDamage> list_damage() const = 0;
  /// Names the file by its path, the snapshot and the range.
  [[nodiscard]] virtual std::string describe_damage(const DataDamage& damage) const = 0;
  /// Verifies every block on the device, snapshots included, without a pause, and updates
  /// `list_damage`. `on_progress` gets the size of each verified part. Blocks.
  virtual IoResult<> scrub_data(absl::FunctionRef<void(uint64_t byte_count)> on_progress) = 0;
  /// Compares the free-space map with the blocks that files and snapshots refer to, and describes
  /// each difference. Frees blocks that nothing refers to. Blocks, and stops the application of
  /// writes meanwhile.
  virtual IoResult<std::vector<std::string>> check_allocation() = 0;

  /// `source` runs on a store thread, or in a blocking read, when a block is damaged and before the
  /// read fails. It may block. It passes `request`, of under 100 bytes, to `read_repair_data` of
  /// other replicas, and returns the first successful result. After this call the previous one
  /// never runs.
  virtual void set_repair_source(RepairSource source) = 0;
  /// Answers another replica with at most 1 MiB and 100 bytes of verified data. Never calls the
  /// repair source. Waits for the disk.
  virtual IoResult<std::string> read_repair_data(std::string_view request) = 0;
};

}  // namespace rangefs
