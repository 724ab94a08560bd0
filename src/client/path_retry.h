#pragma once

#include <cerrno>

#include "rangefs/error.h"

namespace rangefs::client {

/// Returns the result of `call`, which resolves a path and then uses the handle. If the file was
/// replaced between the two, the call had no effect, and is repeated.
auto repeat_while_stale(const auto& call) {
  constexpr int kMaxAttemptCount = 8;
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = call();
    if (result || get_errno(result.error()) != ESTALE || attempt_count == kMaxAttemptCount) {
      return result;
    }
  }
}

}  // namespace rangefs::client
