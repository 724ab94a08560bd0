#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <vector>

#include "net/error.h"

namespace rangefs {

/// The number that `inherited_descriptor` has in the new process.
inline constexpr int kInheritedDescriptor = STDERR_FILENO + 1;

/// Starts `program` in a new session, with its output appended to `log_file`. It inherits only
/// `inherited_descriptor`, if that is not negative.
NetResult<pid_t> spawn_process(const char* program, std::vector<std::string> arguments,
                               const std::filesystem::path& log_file, int inherited_descriptor);

}  // namespace rangefs
