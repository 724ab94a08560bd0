#pragma once

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// RENAME fails with NFS4ERR_EXIST if the target name exists.
inline constexpr uint32_t kNameNoReplace = 1;
/// REMOVE fails with NFS4ERR_NOTDIR unless the entry is a directory.
inline constexpr uint32_t kNameRequireDirectory = 2;
/// REMOVE fails with NFS4ERR_ISDIR if the entry is a directory.
inline constexpr uint32_t kNameRejectDirectory = 4;
/// An operation that must wait for a file's recall or grace period starts the recall, and fails at
/// once with NFS4ERR_DELAY or NFS4ERR_GRACE.
inline constexpr uint32_t kNameNoFileWait = 8;
/// LINK, REMOVE and RENAME succeed once their files need no wait, but change nothing.
inline constexpr uint32_t kNameDryRun = 16;
/// OPEN may turn out to be unneeded. It fails with NFS4ERR_DELAY instead of
/// recalling, revoking or waiting for anyone, and its refusal is not audited.
inline constexpr uint32_t kNameSpeculativeOpen = 32;
/// SETATTR of a size fails with NFS4ERR_NOT_SAME unless the file already has that size.
inline constexpr uint32_t kNameConfirmSize = 64;
/// LOOKUP needs no search permission, and fails with NFS4ERR_ACCESS unless it finds the saved file.
inline constexpr uint32_t kNameConfirmEntry = 128;
inline constexpr uint32_t kAllNameFlags = 255;

/// Sets kName* bits for the rest of the compound. It has no result.
struct SetNameFlagsArgs {
  static constexpr Op kOp = Op::kSetNameFlags;
  uint32_t flags = 0;
};

/// The compound's REMOVE or RENAME fails with NFS4ERR_NOT_SAME if this directory exists, but not
/// under the name to be removed or replaced. It has no result.
struct ExpectDirectoryArgs {
  static constexpr Op kOp = Op::kExpectDirectory;
  uint64_t file_id = 0;
};

}  // namespace rangefs::nfs
