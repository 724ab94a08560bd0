#pragma once

#include <memory>

#include "simulation/model/client_host.h"

namespace rangefs::simulation {

/// A production ClientCore for each volume, with up to three applications or with one auditor.
std::unique_ptr<ClientHost> make_library_client(World& world, size_t client_index, bool is_auditor);

/// A minimal NFS client that leaves all fencing to the server. It answers no callback, reclaims
/// nothing, writes past its lease deadline, and sometimes writes with an outdated stateid.
std::unique_ptr<ClientHost> make_minimal_client(World& world, size_t client_index);

}  // namespace rangefs::simulation
