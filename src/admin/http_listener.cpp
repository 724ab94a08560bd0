#include "admin/http_listener.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>
#include <future>

#include "base/thread_start.h"

namespace rangefs {
namespace {

constexpr size_t kMaxBodySize = 65'536;
constexpr size_t kMaxRequestSize = 4 * kMaxBodySize;
constexpr size_t kMaxAdminConnectionCount = 128;
constexpr size_t kMaxTcpConnectionCount = 32;
constexpr std::chrono::milliseconds kPollInterval{20};
/// These apply only while the TCP port is at its connection limit.
constexpr Duration kRequestTimeout = std::chrono::milliseconds{250};
constexpr Duration kResponseTimeout = std::chrono::seconds{2};

/// No connection delays another. Stops accepting at `max_count` connections, so that HTTP peers
/// cannot use up the descriptors that NFS clients need, and calls `on_full` until one has ended.
class ThreadPerConnection : public httplib::TaskQueue {
 public:
  ThreadPerConnection(size_t max_count, std::function<void()> on_full)
      : max_count_(max_count), on_full_(std::move(on_full)) {}

  void enqueue(std::function<void()> task) override {
    while (true) {
      tasks_.remove_if([](const std::future<void>& running) {
        return running.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
      });
      if (tasks_.size() < max_count_) break;
      on_full_();
      tasks_.back().wait_for(kPollInterval);
    }
    std::future<void> started = try_start_task(task);
    started.valid() ? tasks_.push_back(std::move(started)) : task();
  }

  void shutdown() override { tasks_.clear(); }

 private:
  const size_t max_count_;
  const std::function<void()> on_full_;
  std::list<std::future<void>> tasks_;
};

}  // namespace

/// Ends the input after `kMaxRequestSize` bytes, or when the listener stops. The library bounds
/// neither the header lines nor a chunked body.
class HttpListener::RequestStream : public httplib::Stream {
 public:
  RequestStream(const HttpListener& listener, OpenConnection& connection, Stream& stream)
      : listener_(listener), connection_(connection), stream_(stream) {}

  ssize_t read(char* data, size_t size) override {
    if (remaining_size_ == 0 || listener_.svr_sock_ == INVALID_SOCKET) return -1;
    connection_.is_reading = true;
    const ssize_t byte_count = stream_.read(data, std::min(size, remaining_size_));
    connection_.is_reading = false;
    if (byte_count > 0) remaining_size_ -= byte_count;
    return byte_count;
  }
  ssize_t write(const char* data, size_t size) override { return stream_.write(data, size); }
  [[nodiscard]] bool is_readable() const override { return stream_.is_readable(); }
  [[nodiscard]] bool is_writable() const override { return stream_.is_writable(); }
  void get_remote_ip_and_port(std::string& address, int& port) const override {
    stream_.get_remote_ip_and_port(address, port);
  }
  void get_local_ip_and_port(std::string& address, int& port) const override {
    stream_.get_local_ip_and_port(address, port);
  }
  [[nodiscard]] socket_t socket() const override { return stream_.socket(); }

 private:
  const HttpListener& listener_;
  OpenConnection& connection_;
  Stream& stream_;
  size_t remaining_size_ = kMaxRequestSize;
};

HttpListener::HttpListener() {
  new_task_queue = [this] {
    return new ThreadPerConnection{kMaxTcpConnectionCount, [this] { evict_slow_connections(); }};
  };
  set_payload_max_length(kMaxBodySize);
  // An idle connection occupies a thread and delays shutdown.
  set_read_timeout(1);
  // The library's default is SO_REUSEPORT, with which two servers would share a port unnoticed.
  set_socket_options([](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  });
}

HttpListener::~HttpListener() {
  if (socket_path_) unlink(socket_path_->get_path().c_str());
  if (accept_thread_.joinable()) {
    stop();
    accept_thread_.join();
  } else if (svr_sock_ != INVALID_SOCKET) {
    close(svr_sock_);
  }
}

tl::expected<void, std::string> HttpListener::bind_admin_socket(
    const std::filesystem::path& data_directory) {
  const auto report_errno = [&] {
    return tl::make_unexpected(fmt::format("cannot create the administration socket {}: {}",
                                           (data_directory / kAdminSocketName).native(),
                                           std::strerror(errno)));
  };
  AdminSocketPath socket_path{data_directory};
  if (!socket_path) return report_errno();
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.get_path().copy(address.sun_path, sizeof address.sun_path - 1);
  unlink(address.sun_path);
  UniqueFd listener{socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  // Nobody can connect before listen(), so the mode is never wider while the socket works.
  if (!listener ||
      ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      chmod(address.sun_path, 0600) != 0 || ::listen(listener.get(), SOMAXCONN) != 0) {
    return report_errno();
  }
  socket_path_ = std::move(socket_path);
  svr_sock_ = listener.release();
  new_task_queue = [] { return new ThreadPerConnection{kMaxAdminConnectionCount, [] {}}; };
  return {};
}

tl::expected<uint16_t, std::string> HttpListener::bind_tcp_port(const std::string& host,
                                                                uint16_t port) {
  errno = EADDRNOTAVAIL;  // Remains if the host name does not resolve.
  const int bound_port = port == 0 ? bind_to_any_port(host) : bind_to_port(host, port) ? port : -1;
  // The library's backlog is 5.
  if (bound_port < 0 || ::listen(svr_sock_, SOMAXCONN) != 0) {
    return tl::make_unexpected(fmt::format("cannot listen on the monitoring address {}:{}: {}",
                                           host, port, std::strerror(errno)));
  }
  return bound_port;
}

bool HttpListener::process_and_close_socket(socket_t socket) {
  std::unique_lock lock{mutex_};
  const auto connection = connections_.emplace(connections_.end());
  connection->socket = socket;
  lock.unlock();
  const bool is_served = httplib::detail::process_client_socket(
      socket, read_timeout_sec_, read_timeout_usec_, write_timeout_sec_, write_timeout_usec_,
      [&](httplib::Stream& socket_stream) {
        RequestStream stream{*this, *connection, socket_stream};
        return serve_request(stream);
      });
  lock.lock();
  connections_.erase(connection);
  lock.unlock();
  shutdown(socket, SHUT_RDWR);
  close(socket);
  return is_served;
}

bool HttpListener::serve_request(httplib::Stream& stream) {
  bool is_counted = false;
  const auto prepare_request = [&](httplib::Request& request) {
    // With either, a small request could make the library allocate a large buffer.
    request.headers.erase("Content-Encoding");
    request.ranges.clear();
    if (request.method != "POST" || socket_path_) return;
    while (stream.is_writable()) {
      std::unique_lock lock{mutex_};
      is_counted = command_finished_.wait_for(
          lock, kPollInterval, [this] { return command_count_ < kMaxTcpCommandCount; });
      if (!is_counted) continue;
      ++command_count_;
      return;
    }
    request.path.clear();  // The connection has ended, so no route needs to run.
  };
  bool is_closed = false;
  const bool is_served = process_request(stream, true, is_closed, prepare_request);
  if (is_counted) {
    const std::lock_guard lock{mutex_};
    --command_count_;
    command_finished_.notify_one();
  }
  return is_served;
}

void HttpListener::evict_slow_connections() {
  const std::lock_guard lock{mutex_};
  for (const OpenConnection& connection : connections_) {
    const Duration timeout = connection.is_reading ? kRequestTimeout : kResponseTimeout;
    if (BootClock::now() - connection.start_time > timeout) shutdown(connection.socket, SHUT_RDWR);
  }
}

void HttpListener::start_serving() {
  accept_thread_ = std::thread{[this] { listen_after_bind(); }};
  // stop() has no effect before the accept loop runs.
  while (!is_running()) std::this_thread::yield();
}

}  // namespace rangefs
