#pragma once

// CB_WITNESS and REPORT_WITNESSED (docs/delegations.md), with which the holder of a delegation
// retains another client's recovery entry until the server's log has it.

#include <vector>

#include "wire/epoch_types.h"

namespace rangefs::nfs {

/// The most entries that a client retains.
inline constexpr size_t kMaxWitnessedEntryCount = 256;

/// Says that a client has a file open. Only the server interprets the first three fields.
struct WitnessedEntry {
  uint64_t record_id = 0;
  uint64_t file_id = 0;
  uint32_t access = 0;
  uint64_t position = 0;  ///< In the log.
};

/// Follows CB_SEQUENCE, alone or before a recall. The result is a bool: whether the client retains
/// the entry until it is durable or reported.
struct CallbackWitnessArgs {
  static constexpr CallbackOp kOp = CallbackOp::kWitness;
  WitnessedEntry entry;
  uint64_t durable_position = 0;
};

struct ReportedEntry {
  ServerEpoch epoch;  ///< Of the CB_WITNESS.
  WitnessedEntry entry;
};

/// Follows CHECK_EPOCH, even without entries. After its result the client may forget them.
struct ReportWitnessedArgs {
  static constexpr Op kOp = Op::kReportWitnessed;
  std::vector<ReportedEntry> entries;
};

}  // namespace rangefs::nfs
