#pragma once

#include <fuse_lowlevel.h>

#include "mount/process/posix_names.h"
#include "posix/files/last_attributes.h"
#include "rangefs/client.h"

namespace rangefs::mount {

inline void reply_error(fuse_req_t request, const client::Error& error) {
  fuse_reply_err(request, client::get_errno(error));
}
inline void reply_status(fuse_req_t request, const client::Result<void>& result) {
  fuse_reply_err(request, result ? 0 : client::get_errno(result.error()));
}
inline client::Callback<void> make_status_callback(fuse_req_t request) {
  return [request](const client::Result<void>& result) { reply_status(request, result); };
}
/// Passes the value of `result`, if it has one, to `reply`; otherwise replies with the error.
template <typename Value>
void reply_result(fuse_req_t request, client::Result<Value> result, const auto& reply) {
  if (!result) {
    reply_error(request, result.error());
  } else if constexpr (std::is_void_v<Value>) {
    reply();
  } else {
    reply(std::move(*result));
  }
}

/// For a request that names an entry. A directory that the server no longer has is empty.
inline void reply_entry_error(fuse_req_t request, const client::Error& error) {
  fuse_reply_err(request, is_stale(error) ? ENOENT : client::get_errno(error));
}

}  // namespace rangefs::mount
