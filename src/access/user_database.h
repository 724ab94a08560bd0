#pragma once

// The host's users and groups. A call may block on a directory service.

#include <optional>
#include <string>

#include "state/model/client_access.h"

namespace rangefs {

/// The value of `text` if it is a decimal user or group ID. Does not block.
std::optional<uint32_t> parse_account_id(const std::string& text);
/// `name` may be a decimal ID, which needs no entry in the database.
std::optional<uint32_t> find_user_id(const std::string& name);
std::optional<uint32_t> find_group_id(const std::string& name);
/// The user's groups, the primary one first; none for an unknown user.
std::vector<uint32_t> list_user_groups(uint32_t uid);
/// "alice (1000)", or "1000" for an unknown user.
std::string format_user(uint32_t uid);

}  // namespace rangefs
