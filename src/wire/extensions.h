#pragma once

// Negotiation of the private operations (docs/protocol.md). A client sends one only after the
// server has named its feature, and the server sends a private callback only to a client that has.

#include <chrono>
#include <string_view>

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// The nfs_impl_id4 name of this project's client and server.
inline constexpr std::string_view kImplementationName = "rangefs";

/// A set of kFeature* bits.
using Features = uint64_t;

/// SET_GROUPS (process_types.h).
inline constexpr Features kFeatureManyGroups = 1 << 8;
/// The other operations of process_types.h.
inline constexpr Features kFeatureProcesses = 1 << 9;
/// The filehandle of a file that RENAME has replaced stays valid for a moment.
inline constexpr Features kFeatureReplacedFiles = 1 << 10;

/// The operations of range_types.h.
inline constexpr Features kFeatureRanges = 1;
/// The operations of handoff_types.h.
inline constexpr Features kFeatureHandOver = 1 << 1;
/// The server may keep a wildcard record for the client, which therefore watches for a failover
/// until `kMaxWildcardRecordAge` after its last call.
inline constexpr Features kFeatureWildcardRecords = 1 << 30;
inline constexpr std::chrono::seconds kMaxWildcardRecordAge{3};
/// LEASE_DIRECTORY (directory_lease_types.h).
inline constexpr Features kFeatureDirectoryLeases = 1 << 12;
/// CACHE_DIRECTORY and CB_RECALL_DIRECTORY (directory_lease_types.h).
inline constexpr Features kFeatureDirectoryCaches = 1 << 20;
/// SET_NAME_FLAGS (name_types.h).
inline constexpr Features kFeatureNameFlags = 1 << 13;
/// EXPECT_DIRECTORY (name_types.h).
inline constexpr Features kFeatureExpectedDirectory = 1 << 21;

/// The operations of call_types.h.
inline constexpr Features kFeatureCallRecords = 1 << 4;
/// BEGIN_RESEND (call_types.h).
inline constexpr Features kFeatureResends = 1 << 5;
/// FENCE_DEAD (process_types.h).
inline constexpr Features kFeatureDeathFence = 1 << 6;

/// CANCEL_CALL (call_types.h). SET_DEADLINE also covers the creation of a file by OPEN.
inline constexpr Features kFeatureCancellation = 1 << 28;
/// SET_CALL_AGE (call_types.h).
inline constexpr Features kFeatureCallAge = 1 << 29;

/// REPORT_LOCAL_WAIT (admin_types.h).
inline constexpr Features kFeatureLocalWaits = 1 << 14;
/// CB_REVOKE_PROCESS (admin_types.h). Only a mount asks for it.
inline constexpr Features kFeatureProcessRevocation = 1 << 15;
/// LIST_REFERRALS (volume_types.h). A server without referrals does not offer it.
inline constexpr Features kFeatureReferralList = 1 << 16;

/// LIST_CHANGED_FILES, WATCH_DATA and CB_FILES_CHANGED (change_types.h). Only a mount asks for it.
inline constexpr Features kFeatureChangeReports = 1 << 24;
/// APPEND_PART (change_types.h).
inline constexpr Features kFeatureAppendParts = 1 << 25;
/// The operations of prefetch_types.h.
inline constexpr Features kFeaturePrefetch = 1 << 26;

/// All that this build implements.
inline constexpr Features kAllFeatures =
    kFeatureHandOver | kFeatureLocalWaits | kFeatureProcessRevocation | kFeatureRanges |
    kFeatureCallRecords | kFeatureResends | kFeatureDeathFence | kFeatureManyGroups |
    kFeatureProcesses | kFeatureReplacedFiles | kFeatureCancellation | kFeatureDirectoryLeases |
    kFeatureDirectoryCaches | kFeatureNameFlags | kFeatureExpectedDirectory | kFeatureReferralList |
    kFeatureChangeReports | kFeatureAppendParts | kFeaturePrefetch | kFeatureCallAge |
    kFeatureWildcardRecords;

/// Sent once for each client ID.
struct ExtensionsArgs {
  static constexpr Op kOp = Op::kExtensions;
  Features features = kAllFeatures;
};

struct ExtensionsResult {
  Features features = 0;        ///< Those that both sides have.
  uint64_t max_lock_count = 0;  ///< For this client, including the locks that it grants itself.
};

}  // namespace rangefs::nfs
