#pragma once

#include <string_view>

#include "storage/replicated_log.h"

namespace rangefs {

struct LogRequest {
  LogCursor cursor;
  bool can_rewind = true;
};

struct StreamBatch {
  LogPosition commit_position = 0;
  std::string_view bytes;  ///< Empty in a keepalive.
  /// Unique in an epoch. See StripedStream.
  uint64_t stream_id = 0;
  uint32_t next_channel_index = 0;
  bool is_incomplete = false;  ///< The next message continues `bytes`.
};

}  // namespace rangefs
