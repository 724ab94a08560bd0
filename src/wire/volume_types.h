#pragma once

// The private operation that tells a client of all referrals at once. See docs/protocol.md.

#include "wire/attributes.h"
#include "wire/opcodes.h"

namespace rangefs::nfs {

/// The result is a vector of FsLocations, one for each referral that every user can reach.
struct ListReferralsArgs {
  static constexpr Op kOp = Op::kListReferrals;
};

}  // namespace rangefs::nfs
