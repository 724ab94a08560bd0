#pragma once

// Negotiation of the private operations (docs/protocol.md). A client sends one only after the
// server has accepted its version, and the server sends a private callback only to such a client.

#include <string_view>

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// The nfs_impl_id4 name of this project's client and server.
inline constexpr std::string_view kImplementationName = "rangefs";

/// The version of the extensions, and a set of kFeature* options.
using Features = uint64_t;

/// The extensions of release 0.4.0. It identifies them by these bits together, and every earlier
/// release lacks at least one. A later version adds a bit.
inline constexpr Features kExtensionsVersion1 = 0x7630'7773;

/// CB_REVOKE_PROCESS (admin_types.h). Only a mount asks for it.
inline constexpr Features kFeatureProcessRevocation = 1 << 15;
/// LIST_REFERRALS (volume_types.h). A server without referrals does not offer it.
inline constexpr Features kFeatureReferralList = 1 << 16;
/// LIST_CHANGED_FILES, WATCH_DATA and CB_FILES_CHANGED (change_types.h). Only a mount asks for it.
inline constexpr Features kFeatureChangeReports = 1 << 24;
/// CB_WITNESS and REPORT_WITNESSED (witness_types.h).
inline constexpr Features kFeatureWitness = Features{1} << 40;
/// The private ACL attributes (attributes.h), `mode_umask` and extended attributes. A library that
/// does not ask for it gets modes that allow no more than the ACLs do.
inline constexpr Features kFeatureAcls = Features{1} << 42;
/// The change leases of change_types.h. Only a mount asks for it, with kFeatureChangeReports.
inline constexpr Features kFeatureChangeLeases = Features{1} << 47;
/// kNameConfirmSize and kNameConfirmEntry (name_types.h).
inline constexpr Features kFeatureConfirmations = Features{1} << 45;

/// All that this build implements.
inline constexpr Features kAllFeatures =
    kExtensionsVersion1 | kFeatureProcessRevocation | kFeatureReferralList | kFeatureChangeReports |
    kFeatureWitness | kFeatureAcls | kFeatureChangeLeases | kFeatureConfirmations;

constexpr bool has_extensions(Features features) {
  return (features & kExtensionsVersion1) == kExtensionsVersion1;
}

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
