#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "storage/store_types.h"
#include "wire/witness_types.h"

namespace rangefs {

/// The witness (state/delegation/witnessed_opens.h) for a single server's clients on its own host.
/// It retains their entries in memory that outlives the server's process. That memory ends with the
/// machine, but so do those clients. Thread-safe.
class HostWitness {
 public:
  struct Memory {
    static constexpr size_t kSlotCount = 1024;

    /// The memory of the previous process was lost, although the machine has not restarted.
    bool is_incomplete = false;
    std::array<nfs::ReportedEntry, kSlotCount> slots{};  ///< A free one has the position 0.
  };

  /// `memory` must outlive this object. Unless `is_retained`, no successor would find it.
  HostWitness(Memory& memory, bool is_retained) : memory_(memory), is_retained_(is_retained) {}

  /// Returns false if the entry is not retained.
  [[nodiscard]] bool try_add_entry(const nfs::ReportedEntry& entry, LogPosition durable_position);
  /// A copy, for a server that starts. No entry is added from then until `clear_entries`.
  [[nodiscard]] Memory begin_recovery();
  /// Call when the log has durably restored what `begin_recovery` returned.
  void clear_entries();
  /// Whether a successor needs the memory.
  [[nodiscard]] bool has_pending_entries(LogPosition durable_position);

 private:
  std::mutex mutex_;
  Memory& memory_;
  const bool is_retained_;
  bool is_recovered_ = false;
  size_t next_index_ = 0;
};

}  // namespace rangefs
