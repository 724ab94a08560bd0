#pragma once

// The administration protocol. POST /api/NAME with a JSON object of arguments runs a command. The
// response is one JSON object per line: any number of {"progress": TEXT}, then {"result": OBJECT}
// or {"error": TEXT}. A string argument that is not UTF-8 is sent as {"hex": DIGITS}.

#include <functional>
#include <string>

#include "admin/admin_request.h"

namespace httplib {
class Server;
struct Request;
}  // namespace httplib

namespace rangefs {

using CommandRunner = std::function<AdminResult(const std::string& name, const AdminRequest&,
                                                const httplib::Request& http_request)>;

/// Adds /api/NAME, /metrics, /health, /health/primary and the live page.
void add_http_routes(httplib::Server& server, const CommandRunner& run_command);

/// Refuses requests whose Host header is a name other than localhost. On a loopback listener such a
/// request comes from a web page whose domain was pointed at the loopback address.
void refuse_foreign_hosts(httplib::Server& server);

}  // namespace rangefs
