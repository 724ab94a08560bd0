#pragma once

#include <spdlog/common.h>

namespace rangefs {

/// Returns a sink that writes to standard error on its own thread, so that a blocked write stops no
/// other thread. A caller waits for its message only while the writes keep up. Past a limit on the
/// queue's size, messages are dropped and counted in a later one. Set its pattern before its use.
spdlog::sink_ptr make_queued_log_sink();

}  // namespace rangefs
