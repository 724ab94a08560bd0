#pragma once

#include <httplib.h>

#include <filesystem>
#include <optional>
#include <string>
#include <thread>
#include <tl/expected.hpp>

#include "admin/admin_socket.h"

namespace rangefs {

/// An HTTP server with its own threads and a bounded queue of connections. Bind it, add the routes,
/// then call `start_serving`. Not thread-safe.
class HttpListener : public httplib::Server {
 public:
  HttpListener();
  /// Waits for the running requests.
  ~HttpListener() override;

  /// Replaces the administration socket of `data_directory` with one of mode 0600, which the
  /// destructor removes.
  tl::expected<void, std::string> bind_admin_socket(const std::filesystem::path& data_directory);
  /// Returns the bound port.
  tl::expected<uint16_t, std::string> bind_tcp_port(const std::string& host, uint16_t port);
  void start_serving();

 private:
  std::optional<AdminSocketPath> socket_path_;
  std::thread accept_thread_;
};

}  // namespace rangefs
