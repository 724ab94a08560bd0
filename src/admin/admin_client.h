#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <variant>

#include "admin/admin_request.h"

namespace rangefs {

/// The monitoring listener of a server, which answers read-only commands.
struct MonitorAddress {
  std::string host_and_port;
};

/// A server's data directory, which holds its administration socket, or its monitoring listener.
using AdminTarget = std::variant<std::filesystem::path, MonitorAddress>;

/// A handler that runs longer than this must report progress.
inline constexpr std::chrono::seconds kAdminReplyTimeout{120};

/// Runs one command on one server and waits for its result. Fails if the server sends nothing for
/// `reply_timeout`. Thread-safe.
AdminResult call_admin_command(const AdminTarget& target, const std::string& name,
                               const AdminJson& arguments = AdminJson::object(),
                               const std::function<void(const std::string&)>& show_progress = {},
                               std::chrono::seconds reply_timeout = kAdminReplyTimeout);

}  // namespace rangefs
