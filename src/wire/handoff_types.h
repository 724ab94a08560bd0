#pragma once

// The private operations that turn a write delegation into ranges, and ranges into a write
// delegation (docs/delegations.md).

#include "wire/file_types.h"
#include "wire/range_types.h"

namespace rangefs::nfs {

/// The most locks in HandOverArgs. With more, a client sends LOCK_TRANSFER and DELEGRETURN.
inline constexpr size_t kMaxHandOverLockCount = 100;

/// Returns a write delegation, unless that has been done. The result is a
/// std::vector<std::optional<Stateid>>: the lock stateid of each owner.
struct HandOverArgs {
  static constexpr Op kOp = Op::kHandOver;
  Stateid delegation_stateid;
  /// Every lock that the client holds in the file. Its `sequence` overtakes all earlier attempts.
  LockTransferArgs transfer;
  std::vector<Extent> kept_extents;
};

/// Replaces CB_RECALL. The result is a std::optional<HandOverArgs>, which is absent if a
/// DELEGRETURN will follow.
struct CallbackHandOverArgs {
  static constexpr CallbackOp kOp = CallbackOp::kHandOver;
  std::string_view filehandle;
  Stateid delegation_stateid;
  uint64_t change = 0;            ///< The file's change attribute, or 0.
  std::vector<ByteRange> ranges;  ///< The client may keep all other bytes.
};

/// Says that a FILE_GET should succeed.
struct CallbackOfferFileArgs {
  static constexpr CallbackOp kOp = CallbackOp::kOfferFile;
  std::string_view filehandle;
};

/// Replaces the client's ranges, and the locks and lock stateids of its open, with a write
/// delegation. The result is a std::optional<Stateid>, which a repeated attempt also gets.
struct FileGetArgs {
  static constexpr Op kOp = Op::kFileGet;
  Stateid open_stateid;
  uint64_t sequence = 0;
};

/// A READ that never waits for another client: outside the caller's ranges it fails with
/// NFS4ERR_LOCKED.
struct RangeReadArgs {
  static constexpr Op kOp = Op::kRangeRead;
  ReadArgs read;
};

}  // namespace rangefs::nfs
