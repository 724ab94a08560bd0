#pragma once

#include <functional>
#include <thread>

#include "rangefs/error.h"

namespace rangefs::client {

/// Starts a thread on which none of the application's signals is delivered.
[[nodiscard]] Result<std::thread> start_thread(std::function<void()> body);

}  // namespace rangefs::client
