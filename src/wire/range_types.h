#pragma once

// The private operations for range delegations, lock transfers and cache revalidation
// (docs/protocol.md).
//
// `sequence` increases with each attempt of a RANGE_GET, LOCK_TRANSFER or RANGE_RETURN. The server
// answers NFS4ERR_OLD_STATEID to one that a later attempt for the same file has overtaken.

#include "wire/state_types.h"

namespace rangefs::nfs {

/// The most extents of one range delegation, and the most ranges in one message.
inline constexpr size_t kMaxExtentCount = 256;
/// The most locks that a client sends in one LOCK_TRANSFER.
inline constexpr size_t kMaxTransferLockCount = 16384;

/// The bytes `first` to `last`, both inclusive.
struct ByteRange {
  uint64_t first = 0;
  uint64_t last = 0;

  static void code_fields(auto& coder, auto& self) {
    coder(self.first, self.last);
    if (self.first > self.last) coder.fail();
  }
};

/// A lock, or a part of a range delegation.
struct Extent {
  ByteRange range;
  bool is_exclusive = false;
};

struct RangeGetArgs {
  static constexpr Op kOp = Op::kRangeGet;
  Stateid open_stateid;
  uint64_t sequence = 0;
  bool is_exclusive = false;
  bool requests_file_delegation = false;  ///< The client would rather have a write delegation.
  /// Grant nothing if the result's `foreign_access_count` would exceed this.
  uint32_t max_foreign_access_count = 0;
};

struct RangeGetResult {
  /// Conflicting locks and unlocked writes by other clients since this count was last reported.
  uint32_t foreign_access_count = 0;
  uint32_t retry_milliseconds = 0;  ///< 0 unless the request was refused.
  /// Every extent that the client now has. Its locks inside them have left the server.
  std::vector<Extent> extents;
};

struct OwnerLocks {
  std::string owner;
  std::vector<Extent> locks;
};

/// Makes server locks of the locks that the client has granted in delegated bytes. The result is a
/// std::vector<Stateid>: the lock stateid of each owner.
struct LockTransferArgs {
  static constexpr Op kOp = Op::kLockTransfer;
  Stateid open_stateid;
  uint64_t sequence = 0;
  std::vector<OwnerLocks> owners;
};

struct RangeReturnArgs {
  static constexpr Op kOp = Op::kRangeReturn;
  uint64_t sequence = 0;
  std::vector<ByteRange> ranges;
};

struct ListChangesArgs {
  static constexpr Op kOp = Op::kListChanges;
  uint64_t since_change = 0;  ///< A change attribute, or 0 if the client knows none.
};

struct ListChangesResult {
  uint64_t change = 0;
  /// Covers every byte that differs from the file at `since_change`, or is past its end.
  std::vector<ByteRange> ranges;
};

struct CallbackRecallRangeArgs {
  static constexpr CallbackOp kOp = CallbackOp::kRecallRange;
  std::string_view filehandle;
  uint32_t foreign_access_count = 0;  ///< As in RangeGetResult.
  uint32_t reserved = 0;
  std::vector<ByteRange> ranges;
};

struct CallbackRecallRangeResult {
  uint64_t sequence = 0;            ///< At least that of the client's latest attempt.
  std::vector<ByteRange> returned;  ///< Empty if a RANGE_RETURN or CLOSE will follow.
};

}  // namespace rangefs::nfs
