#include "load/deployment.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "net/socket.h"

namespace rangefs::load {
namespace {

/// A bound socket keeps its port from outgoing connections while the server is down.
UniqueFd reserve_loopback_port() {
  UniqueFd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot reserve a loopback port");
  }
  return socket;
}

bool is_mount_point(const std::filesystem::path& path) {
  struct stat status = {};
  struct stat parent_status = {};
  return stat(path.c_str(), &status) == 0 &&
         stat(path.parent_path().c_str(), &parent_status) == 0 &&
         status.st_dev != parent_status.st_dev;
}

void check_process(std::optional<Child>& child, const std::filesystem::path& log_path) {
  const std::optional<int> exit_code = child ? child->poll_exit() : std::nullopt;
  if (!exit_code) return;
  constexpr size_t kMaxLogSize = 4000;
  std::ostringstream log;
  log << std::ifstream(log_path).rdbuf();
  throw std::runtime_error(
      fmt::format("the {} exited with status {}:\n{}", log_path.stem().string(), *exit_code,
                  log.view().substr(std::max(log.view().size(), kMaxLogSize) - kMaxLogSize)));
}

}  // namespace

Deployment::Deployment(const RunOptions& options, const Workload& workload)
    : options_(options),
      lease_seconds_(workload.server.lease_seconds),
      addresses_(options.server_addresses) {
  if (!addresses_.empty() && !workload.server.kill_times.empty()) {
    throw std::runtime_error("server.kill_at_seconds cannot be used with --server");
  }
}

Deployment::~Deployment() {
  stop_mount();
  if (port_reservation_) {
    std::error_code error;
    server_.reset();
    std::filesystem::remove_all(options_.output_directory / "data", error);
    std::filesystem::remove(options_.output_directory / "socket", error);
  }
}

void Deployment::start(bool needs_server, bool needs_mount) {
  const bool starts_mount = needs_mount && options_.mount_directory.empty();
  if (addresses_.empty() && (needs_server || starts_mount)) {
    port_reservation_ = reserve_loopback_port();
    const Endpoint endpoint = get_local_endpoint(port_reservation_.get());
    addresses_ = {format_endpoint(endpoint)};
    unix_address_ = "unix:" + (options_.output_directory / "socket").string();
    start_server();
    const auto is_listening = [&] {
      check_processes();
      return connect_to(endpoint, std::chrono::seconds{1}).has_value();
    };
    if (!wait_until(is_listening, options_.timeout)) {
      throw std::runtime_error("timed out waiting for the server to listen");
    }
  }
  if (starts_mount) {
    start_mount(server_ ? unix_address_ : fmt::format("{}", fmt::join(addresses_, ",")));
  }
}

void Deployment::start_server() {
  std::vector<std::string> arguments = {
      options_.server_program,
      "serve",
      "--no-root-squash",
      "--data-dir=" + (options_.output_directory / "data").string(),
      "--listen=" + unix_address_,
      "--listen=" + addresses_.front(),
      fmt::format("--lease-seconds={}", lease_seconds_)};
  arguments.insert(arguments.end(), options_.server_arguments.begin(),
                   options_.server_arguments.end());
  server_.emplace(options_.server_cpus, arguments, options_.output_directory / "server.log");
}

void Deployment::start_mount(const std::string& address) {
  std::filesystem::create_directory(get_mount_directory());
  std::vector<std::string> arguments = {options_.server_program, "mount", address,
                                        get_mount_directory()};
  arguments.insert(arguments.end(), options_.mount_arguments.begin(),
                   options_.mount_arguments.end());
  mount_.emplace(options_.mount_cpus.empty() ? options_.server_cpus : options_.mount_cpus,
                 arguments, options_.output_directory / "mount.log");
  const auto is_mounted = [&] {
    check_processes();
    return is_mount_point(get_mount_directory());
  };
  if (!wait_until(is_mounted, options_.timeout)) {
    throw std::runtime_error("timed out waiting for the mount");
  }
}

void Deployment::stop_mount() {
  if (!mount_) return;
  mount_->terminate();
  mount_.reset();
  umount2(get_mount_directory().c_str(), MNT_DETACH);  // In case the mount process crashed.
  rmdir(get_mount_directory().c_str());
}

void Deployment::kill_server() { server_.reset(); }

void Deployment::check_processes() {
  check_process(server_, options_.output_directory / "server.log");
  check_process(mount_, options_.output_directory / "mount.log");
}

std::string Deployment::get_mount_directory() const {
  if (!options_.mount_directory.empty()) return options_.mount_directory;
  return options_.output_directory / "mount";
}

pid_t Deployment::get_server_pid() const {
  return server_ ? server_->get_pid() : options_.server_pid;
}

}  // namespace rangefs::load
