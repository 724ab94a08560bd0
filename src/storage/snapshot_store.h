#pragma once

#include <memory>

#include "storage/store_view.h"

namespace rangefs {

/// The blocks of file data and index that a snapshot keeps from being freed.
struct SnapshotSpace {
  LogPosition position = 0;
  /// Those that no other snapshot and no current file has. Its deletion frees them.
  uint64_t unique_bytes = 0;
  /// Those that no later snapshot and no current file has. Deleting it and all earlier ones frees
  /// them.
  uint64_t held_bytes = 0;
};

/// The named snapshots of a LogStore. They are mutations, so they are durable and replicated like
/// any other. Thread-safe.
class SnapshotStore {
 public:
  virtual ~SnapshotStore() = default;

  static constexpr size_t kMaxSnapshotCount = 1000;
  static constexpr size_t kMaxSnapshotNameLength = 255;

  /// Takes constant time. Fails with kExists if the name is in use, with kInvalid if it is empty or
  /// too long, and with kTooManyLinks at `kMaxSnapshotCount`.
  virtual StoreResult<NamedSnapshot> create_named_snapshot(std::string_view name) = 0;
  /// Fails with kNotFound, or with kInvalid while it is retained. Open views of it stay valid.
  virtual StoreResult<LogPosition> delete_named_snapshot(std::string_view name) = 0;
  /// Oldest first.
  [[nodiscard]] virtual std::vector<NamedSnapshot> list_named_snapshots() const = 0;
  /// Oldest first. Blocks while it reads each file's history. Calls `may_continue` after each file,
  /// and fails if that returns false.
  virtual IoResult<std::vector<SnapshotSpace>> measure_snapshots(
      absl::FunctionRef<bool()> may_continue) = 0;
  /// The view of a named snapshot or, without a name, of a position that includes every earlier
  /// mutation; that logs nothing and works on a standby. Waits until those mutations are applied;
  /// without threads, runs the necessary tasks. Fails with kInvalid for an unknown name.
  virtual IoResult<std::unique_ptr<StoreView>> open_view(
      std::optional<std::string_view> snapshot_name = std::nullopt) = 0;
};

}  // namespace rangefs
