#pragma once

#include <CLI/CLI.hpp>

namespace rangefs {

/// Adds `rangefs mount`.
void add_mount_command(CLI::App& app);

}  // namespace rangefs
