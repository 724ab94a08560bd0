#pragma once

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// Asks that no other client change the entries or attributes of the current directory for a short
/// time. The result is a uint32_t: that time in microseconds, or 0. See docs/protocol.md.
struct LeaseDirectoryArgs {
  static constexpr Op kOp = Op::kLeaseDirectory;
};

}  // namespace rangefs::nfs
