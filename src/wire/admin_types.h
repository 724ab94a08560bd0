#pragma once

// Private operations that let an administrator find and end a wait. See docs/protocol.md.

#include <string_view>

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// Says that a lock request on the current file waits inside the client, under a delegation. The
/// client repeats it every second while the wait lasts.
struct ReportLocalWaitArgs {
  static constexpr Op kOp = Op::kReportLocalWait;

  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  uint32_t wait_ms = 0;
  std::string_view waiting_owner;
  std::string_view holding_owner;
};

/// Asks a mount to stop serving a process, and then to release that process's locks.
struct CallbackRevokeProcessArgs {
  uint32_t process_id = 0;
};

}  // namespace rangefs::nfs
