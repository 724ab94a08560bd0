#include "admin/admin_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <httplib.h>
#include <pwd.h>

#include <cstring>
#include <optional>

#include "admin/admin_socket.h"
#include "admin/text_format.h"
#include "net/address.h"
#include "state/model/filehandles.h"

namespace rangefs {
namespace {

constexpr std::chrono::seconds kConnectTimeout{5};

using ProgressFunction = std::function<void(const std::string&)>;

/// Consumes the lines of a response (see http_routes.h) as they arrive.
class ResponseReader {
 public:
  explicit ResponseReader(const ProgressFunction& show_progress) : show_progress_(show_progress) {}

  void append_data(std::string_view data) {
    for (size_t end = 0; (end = data.find('\n')) != std::string_view::npos;) {
      line_ += data.substr(0, end);
      data.remove_prefix(end + 1);
      handle_message(AdminJson::parse(std::exchange(line_, {}), nullptr, false));
    }
    line_ += data;
  }

  std::optional<AdminResult> take_result() { return std::move(result_); }

 private:
  void handle_message(AdminJson message) {
    if (!message.is_object()) return;
    if (message["result"].is_object()) {
      result_ = AdminResult{tl::in_place, std::move(message["result"])};
    } else if (message["error"].is_string()) {
      result_ = AdminResult{tl::unexpect, message["error"].get<std::string>()};
    } else if (message["progress"].is_string() && show_progress_) {
      show_progress_(message["progress"].get<std::string>());
    }
  }

  const ProgressFunction& show_progress_;
  std::string line_;
  std::optional<AdminResult> result_;
};

/// A path may hold any bytes, and a JSON string only UTF-8.
std::string encode_arguments(AdminJson arguments) {
  for (AdminJson& value : arguments) {
    if (value.is_string() && !is_valid_utf8(value.get<std::string>())) {
      value = {{"hex", absl::BytesToHexString(value.get<std::string>())}};
    }
  }
  return format_json(arguments);
}

AdminResult send_command(httplib::Client& client, const std::string& server_name,
                         const std::string& name, const AdminJson& arguments,
                         const ProgressFunction& show_progress,
                         std::chrono::seconds reply_timeout) {
  client.set_connection_timeout(kConnectTimeout);
  client.set_read_timeout(reply_timeout);
  ResponseReader reader{show_progress};
  httplib::Request request;
  request.method = "POST";
  request.path = "/api/" + name;
  request.body = encode_arguments(arguments);
  request.set_header("Content-Type", "application/json");
  request.set_header("Accept-Encoding", "identity");
  request.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    reader.append_data({data, size});
    return true;
  };
  const auto response = client.send(request);
  if (auto result = reader.take_result()) return std::move(*result);
  if (response) {
    return tl::make_unexpected(fmt::format("{} answered '{}' with HTTP status {} and no result",
                                           server_name, name, response->status));
  }
  if (response.error() == httplib::Error::Connection) {
    return tl::make_unexpected(fmt::format("no server is running at {}", server_name));
  }
  return tl::make_unexpected(fmt::format("{} did not answer '{}': {} error", server_name, name,
                                         httplib::to_string(response.error())));
}

/// The name that the audit log records. It is trusted, as is everyone who can open the socket.
std::string get_operator_name() {
  if (const char* name = std::getenv("SUDO_USER")) return name;
  const passwd* user = getpwuid(getuid());
  return user != nullptr ? user->pw_name : std::to_string(getuid());
}

}  // namespace

AdminResult call_admin_command(const AdminTarget& target, const std::string& name,
                               const AdminJson& arguments, const ProgressFunction& show_progress,
                               std::chrono::seconds reply_timeout) {
  if (const auto* address = std::get_if<MonitorAddress>(&target)) {
    const std::string& text = address->host_and_port;
    const auto endpoint =
        parse_endpoint(std::string{absl::StripSuffix(absl::StripPrefix(text, "http://"), "/")}, 0);
    if (!endpoint || endpoint->port == 0) {
      return tl::make_unexpected(fmt::format("server={} must have the form HOST:PORT", text));
    }
    httplib::Client client{endpoint->host, endpoint->port};
    return send_command(client, text, name, arguments, show_progress, reply_timeout);
  }
  const auto& data_directory = std::get<std::filesystem::path>(target);
  const AdminSocketPath socket_path{data_directory};
  if (!socket_path || (access(socket_path.get_path().c_str(), W_OK) != 0 && errno != ENOENT)) {
    const int error = errno;
    return tl::make_unexpected(
        fmt::format("cannot open {}: {}; {}", (data_directory / kAdminSocketName).native(),
                    std::strerror(error),
                    error == EACCES ? "run this command as root or as the server's user"
                                    : "--data-dir must name the server's data directory"));
  }
  httplib::Client client{socket_path.get_path(), 80};
  client.set_address_family(AF_UNIX);
  AdminJson attributed_arguments = arguments;
  static const std::string kOperatorName = get_operator_name();  // getpwuid is not thread-safe.
  attributed_arguments["operator"] = kOperatorName;
  return send_command(client, data_directory.native(), name, attributed_arguments, show_progress,
                      reply_timeout);
}

}  // namespace rangefs
