#pragma once

#include <httplib.h>

#include <condition_variable>
#include <filesystem>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <tl/expected.hpp>

#include "admin/admin_socket.h"
#include "base/time.h"

namespace rangefs {

/// An HTTP server with a thread for each of a bounded number of connections. Bind it, add the
/// routes, then call `start_serving`. Not thread-safe.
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
  class RequestStream;
  struct OpenConnection {
    int socket = -1;
    TimePoint start_time = BootClock::now();
    std::atomic<bool> is_reading = false;
  };

  /// The result of a command can be large, so the TCP port runs only this many at once.
  static constexpr ptrdiff_t kMaxTcpCommandCount = 6;

  /// Serves one request.
  bool process_and_close_socket(socket_t socket) override;
  bool serve_request(httplib::Stream& stream);
  /// Shuts down the connections whose peers are too slow to keep them while others wait.
  void evict_slow_connections();

  std::mutex mutex_;
  std::list<OpenConnection> connections_;  ///< Guarded by `mutex_`.
  std::condition_variable command_finished_;
  ptrdiff_t command_count_ = 0;  ///< Guarded by `mutex_`.
  std::optional<AdminSocketPath> socket_path_;
  std::thread accept_thread_;
};

}  // namespace rangefs
