#pragma once

#include <optional>
#include <string_view>

#include "storage/store.h"
#include "wire/xdr.h"

namespace rangefs {

/// The `identity` of the first ClientRecord of a restored store. It stands for the unknown clients
/// of the backup's source, whose leases may not have ended. It names every regular file, because
/// that gives them a grace period in 0.3.0 too. Part of the on-disk format.
inline constexpr std::string_view kRestoreRecordIdentity = "restored";

/// The `identity` of a ClientRecord that tells standbys that clients may still resend unstable
/// writes to the primary. The next primary of any version erases it.
inline constexpr std::string_view kGraceRecordIdentity = "in grace";
inline constexpr uint64_t kGraceRecordId = 0;

/// The `identity` of a ClientRecord, and part of the on-disk format. See
/// state/recovery/restore_marks.h.
struct StoredRestoreMark {
  /// Distinct from the versions of all other identities.
  static constexpr uint32_t kVersion = 0xa0001;

  uint32_t version = kVersion;
  FileId file_id = 0;
};

/// Starts with `kRestoreClientName`, the whole name of a restore of 0.3.0, which erases no marks.
inline constexpr std::string_view kMarkingRestoreClientName = "rangefs restore-v2";

/// The partly restored file, if `identity` is a mark.
inline std::optional<FileId> decode_restore_mark(std::string_view identity) {
  StoredRestoreMark mark;
  if (!XdrReader{identity}(mark) || mark.version != StoredRestoreMark::kVersion) {
    return std::nullopt;
  }
  return mark.file_id;
}

}  // namespace rangefs
