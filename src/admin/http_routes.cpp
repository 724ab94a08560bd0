#include "admin/http_routes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <httplib.h>

#include "admin/text_format.h"
#include "admin_embedded.h"
#include "net/address.h"

namespace rangefs {
namespace {

using httplib::Request;
using httplib::Response;

constexpr const char* kPlainText = "text/plain; charset=utf-8";

bool write_text(httplib::DataSink& sink, std::string_view text) {
  constexpr size_t kChunkSize = 65'536;  // The library copies each chunk.
  for (size_t offset = 0; offset < text.size(); offset += kChunkSize) {
    const auto chunk = text.substr(offset, kChunkSize);
    if (!sink.write(chunk.data(), chunk.size())) return false;
  }
  return true;
}

bool write_line(httplib::DataSink& sink, const AdminJson& message) {
  return write_text(sink, format_json(message) + '\n');
}

/// A binary member is JSON text from an EncodedTable.
void write_result(httplib::DataSink& sink, const AdminJson& result) {
  std::string text = R"({"result":{)";
  const char* separator = "";
  for (const auto& [name, value] : result.items()) {
    text += std::exchange(separator, ",") + format_json(name) + ':';
    if (!value.is_binary()) {
      text += format_json(value);
      continue;
    }
    const auto& table = value.get_binary();
    write_text(sink, std::exchange(text, {}));
    write_text(sink, {reinterpret_cast<const char*>(table.data()), table.size()});
  }
  write_text(sink, text + "}}\n");
}

AdminResult run_without_arguments(const CommandRunner& run_command, const char* name,
                                  const Request& request) {
  return run_command(name, {AdminJson::object(), [](const std::string&) { return true; }}, request);
}

/// Arguments are flat, and copying a deeply nested value would overflow the stack.
AdminJson parse_arguments(const std::string& body) {
  constexpr int kMaxDepth = 8;
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, AdminJson::parse_event_t, AdminJson&) {
    is_too_deep |= depth > kMaxDepth;
    return !is_too_deep;
  };
  auto arguments = AdminJson::parse(body, check_depth, false);
  if (is_too_deep || !arguments.is_object()) return {};
  for (AdminJson& value : arguments) {
    if (value.contains("hex") && value["hex"].is_string()) {
      value = absl::HexStringToBytes(value["hex"].get<std::string>());
    }
  }
  return arguments;
}

void add_command_route(httplib::Server& server, const CommandRunner& run_command) {
  server.Post("/api/([a-z_-]{1,64})", [=](const Request& request, Response& response) {
    const AdminJson arguments = parse_arguments(request.body);
    if (!arguments.is_object()) {
      response.status = 400;
      response.set_content("the request body must be a JSON object\n", kPlainText);
      return;
    }
    const std::string name = request.matches[1];
    response.set_chunked_content_provider(
        "application/x-ndjson", [=](size_t /*offset*/, httplib::DataSink& sink) {
          const auto report_progress = [&sink](const std::string& text) {
            return text.empty() ? sink.is_writable() : write_line(sink, {{"progress", text}});
          };
          if (const auto result = run_command(name, {arguments, report_progress}, request)) {
            write_result(sink, *result);
          } else {
            write_line(sink, {{"error", result.error()}});
          }
          sink.done();
          return true;
        });
  });
}

void add_monitoring_routes(httplib::Server& server, const CommandRunner& run_command) {
  server.Get("/metrics", [=](const Request& request, Response& response) {
    const auto result = run_without_arguments(run_command, "metrics", request);
    response.status = result ? 200 : 503;
    response.set_content(result ? result->at("text").get<std::string>() : result.error(),
                         "text/plain; version=0.0.4; charset=utf-8");
  });
  const auto add_health_route = [&](const char* path, const char* required_member) {
    server.Get(path, [=](const Request& request, Response& response) {
      const auto result = run_without_arguments(run_command, "health", request);
      response.status = result && result->at(required_member) == true ? 200 : 503;
      response.set_content(format_json(result ? *result : AdminJson{{"error", result.error()}}),
                           "application/json");
    });
  };
  add_health_route("/health", "ok");
  add_health_route("/health/primary", "serving");
}

void add_page_routes(httplib::Server& server) {
  const auto add_file = [&](const char* path, const char* content, const char* content_type) {
    server.Get(path, [=](const Request& /*request*/, Response& response) {
      response.set_content(content, content_type);
    });
  };
  add_file("/", kPageHtml, "text/html; charset=utf-8");
  add_file("/index.css", kPageStyle, "text/css; charset=utf-8");
  add_file("/index.js", kPageScript, "text/javascript; charset=utf-8");
}

}  // namespace

void add_http_routes(httplib::Server& server, const CommandRunner& run_command) {
  server.set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cache-Control", "no-store"}});
  add_command_route(server, run_command);
  add_monitoring_routes(server, run_command);
  add_page_routes(server);
}

void refuse_foreign_hosts(httplib::Server& server) {
  server.set_pre_routing_handler([](const Request& request, Response& response) {
    const std::string header = request.get_header_value("Host");
    const auto endpoint = parse_endpoint(header);
    if (header.empty() || (endpoint && (absl::EqualsIgnoreCase(endpoint->host, "localhost") ||
                                        IpNetwork::parse(endpoint->host)))) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    response.status = 403;
    response.set_content("the Host header must be localhost or an IP address\n", kPlainText);
    return httplib::Server::HandlerResponse::Handled;
  });
}

}  // namespace rangefs
