#pragma once

#include <CLI/CLI.hpp>

namespace rangefs {

/// Adds `rangefs mount` and `rangefs fence-status`.
void add_mount_command(CLI::App& app);

}  // namespace rangefs
