#pragma once

// The private operations with which a mount keeps its kernel's copies of sizes and pages current,
// and keeps an append whole that its kernel has split (docs/protocol.md).

#include <chrono>

#include "wire/call_types.h"

namespace rangefs::nfs {

/// In SEQUENCE's status flags, as of the end of the compound: LIST_CHANGED_FILES has new entries.
inline constexpr uint32_t kSequenceFilesChanged = 1U << 31;
/// The same, and a writer waits for their acknowledgement.
inline constexpr uint32_t kSequenceWatchTriggered = 1U << 30;
/// With kFeatureChangeLeases: the server makes no change that it would list before it has recalled
/// the client's change lease.
inline constexpr uint32_t kSequenceHasChangeLease = 1U << 27;
/// With kFeatureChangeLeases: the client has acknowledged each recall that another replica group
/// has sent through this one.
inline constexpr uint32_t kSequenceHasNoNotice = 1U << 26;
/// No change lease is granted this soon after a change, so that a stream of them needs one recall.
inline constexpr std::chrono::milliseconds kChangeLeaseHoldoff{250};

/// Lists the caller's open files that another client has resized, or changed after WATCH_DATA.
struct ListChangedFilesArgs {
  static constexpr Op kOp = Op::kListChangedFiles;
  uint64_t sequence = 0;  ///< Increases with each attempt. An overtaken one gets OLD_STATEID.
  uint64_t acknowledged_serial = 0;  ///< Of the last result that the client has applied, or 0.
  bool lists_all = false;            ///< Treat every open file as changed.
};

struct ChangedFile {
  std::string filehandle;
  uint64_t size = 0;
};

struct ListChangedFilesResult {
  uint64_t serial = 0;
  bool has_more = false;
  bool has_waiting_writer = false;  ///< The client should acknowledge `serial` without delay.
  std::vector<ChangedFile> files;
};

/// The acknowledgement of LIST_CHANGED_FILES alone.
struct AcknowledgeChangesArgs {
  static constexpr Op kOp = Op::kAcknowledgeChanges;
  uint64_t serial = 0;
};

/// Asks for CB_FILES_CHANGED at another client's next change of the current file's data.
struct WatchDataArgs {
  static constexpr Op kOp = Op::kWatchData;
};

/// APPEND with a condition. The result is an AppendResult.
struct AppendPartArgs {
  static constexpr Op kOp = Op::kAppendPart;
  std::optional<uint64_t> expected_size;  ///< Any other size of the file gives NFS4ERR_NOT_SAME.
  bool has_next_part = false;             ///< Other clients' appends wait for the caller's next.
  AppendArgs append;
};

}  // namespace rangefs::nfs
