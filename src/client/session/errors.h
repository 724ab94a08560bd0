#pragma once

#include <string>

#include "rangefs/error.h"
#include "wire/status.h"

namespace rangefs::client {

/// A kFileSystem error that the library detected.
[[nodiscard]] Error make_errno_error(int system_errno, std::string detail = {});

[[nodiscard]] Error convert_status(nfs::Status status);

/// True if `status` means that the server no longer accepts the stateid of the request.
[[nodiscard]] bool is_state_lost(nfs::Status status);

/// True if the same operation may succeed later, in a new request (RFC 8881 section 15.1.1.3).
[[nodiscard]] inline bool is_transient(nfs::Status status) {
  return status == nfs::Status::kDelay || status == nfs::Status::kGrace;
}

/// `error`, with `is_outcome_unknown` set if `may_have_effect` and it is a timeout or a
/// cancellation.
[[nodiscard]] Error mark_outcome(Error error, bool may_have_effect);

/// The result of a mutation that the client's WriteFence refuses.
[[nodiscard]] Error make_fence_error();

}  // namespace rangefs::client
