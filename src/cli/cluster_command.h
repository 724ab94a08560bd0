#pragma once

namespace CLI {
class App;
}

namespace rangefs {

/// Adds `rangefs cluster`, `rangefs local-cluster` and `rangefs admin --cluster`. Call it after
/// `add_admin_command`. A failed command throws std::runtime_error.
void add_cluster_command(CLI::App& app);

}  // namespace rangefs
