#include "admin/http_listener.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <condition_variable>
#include <cstring>
#include <future>
#include <list>
#include <mutex>

namespace rangefs {
namespace {

constexpr size_t kThreadCount = 6;
constexpr size_t kMaxRequestBytes = 65'536;

/// Stops accepting while the queue is full, so that HTTP peers cannot use up the descriptors that
/// NFS clients need.
class BoundedThreadPool : public httplib::ThreadPool {
 public:
  BoundedThreadPool() : ThreadPool(kThreadCount) {}

  void enqueue(std::function<void()> task) override {
    std::unique_lock lock{mutex_};
    task_finished_.wait(lock, [this] { return task_count_ < 2 * kThreadCount; });
    ++task_count_;
    lock.unlock();
    ThreadPool::enqueue([this, task = std::move(task)] {
      task();
      const std::lock_guard finish_lock{mutex_};
      --task_count_;
      task_finished_.notify_one();
    });
  }

 private:
  std::mutex mutex_;
  std::condition_variable task_finished_;
  size_t task_count_ = 0;
};

/// For the administration socket, whose commands may run for hours and must not delay others.
class ThreadPerConnection : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override {
    constexpr size_t kMaxConnectionCount = 128;
    while (true) {
      tasks_.remove_if([](const std::future<void>& running) {
        return running.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
      });
      if (tasks_.size() < kMaxConnectionCount) break;
      tasks_.back().wait_for(std::chrono::milliseconds{20});
    }
    try {
      tasks_.push_back(std::async(std::launch::async, task));
    } catch (const std::system_error&) {
      task();  // The process is at its thread limit.
    }
  }

  void shutdown() override { tasks_.clear(); }

 private:
  std::list<std::future<void>> tasks_;
};

}  // namespace

HttpListener::HttpListener() {
  new_task_queue = [] { return new BoundedThreadPool; };
  set_payload_max_length(kMaxRequestBytes);
  // An idle connection occupies a thread and delays shutdown.
  set_keep_alive_max_count(1);
  set_keep_alive_timeout(1);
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
  new_task_queue = [] { return new ThreadPerConnection; };
  return {};
}

tl::expected<uint16_t, std::string> HttpListener::bind_tcp_port(const std::string& host,
                                                                uint16_t port) {
  errno = EADDRNOTAVAIL;  // Remains if the host name does not resolve.
  const int bound_port = port == 0 ? bind_to_any_port(host) : bind_to_port(host, port) ? port : -1;
  if (bound_port < 0) {
    return tl::make_unexpected(fmt::format("cannot listen on the monitoring address {}:{}: {}",
                                           host, port, std::strerror(errno)));
  }
  return bound_port;
}

void HttpListener::start_serving() {
  accept_thread_ = std::thread{[this] { listen_after_bind(); }};
  // stop() has no effect before the accept loop runs.
  while (!is_running()) std::this_thread::yield();
}

}  // namespace rangefs
