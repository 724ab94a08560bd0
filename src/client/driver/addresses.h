#pragma once

#include "net/address.h"
#include "rangefs/error.h"

namespace rangefs::client {

/// Parses `ClientOptions::addresses`. Fails with EINVAL if one is malformed or there is none.
[[nodiscard]] Result<std::vector<Endpoint>> parse_addresses(
    const std::vector<std::string>& addresses);

/// The same for the servers of an fs_locations attribute.
[[nodiscard]] Result<std::vector<Endpoint>> parse_location_servers(
    const std::vector<std::string>& servers);

}  // namespace rangefs::client
