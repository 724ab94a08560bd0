#include "load/deployment.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "net/socket.h"
#include "storage/log_store.h"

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

void check_process(Child& child, const std::filesystem::path& log_path) {
  const std::optional<int> exit_code = child.poll_exit();
  if (!exit_code) return;
  constexpr size_t kMaxLogSize = 4000;
  std::ostringstream log;
  log << std::ifstream(log_path).rdbuf();
  throw std::runtime_error(
      fmt::format("the {} exited with status {}:\n{}", log_path.stem().string(), *exit_code,
                  log.view().substr(std::max(log.view().size(), kMaxLogSize) - kMaxLogSize)));
}

void create_old_store(const std::filesystem::path& directory) {
  constexpr int64_t kAgeSeconds = int64_t{365} * 24 * 3600;
  const auto store = LogStore::open(
      directory, {.has_threads = false,
                  .wall_clock = [] { return Timestamp{std::time(nullptr) - kAgeSeconds}; }});
  if (!store) throw std::runtime_error(store.error().message);
}

}  // namespace

Deployment::Deployment(const RunOptions& options, const Workload& workload)
    : options_(options),
      lease_seconds_(workload.server.lease_seconds),
      connects_to_all_groups_(workload.close.connects_to_all_groups &&
                              workload.files.volumes.size() > 1),
      addresses_(options.server_addresses),
      defers_scrub_(workload.server.snapshots > 0) {
  const uint32_t memory_limit_mib = workload.server.memory_limit_mib;
  if (!addresses_.empty() && (!workload.server.kill_times.empty() || memory_limit_mib > 0)) {
    throw std::runtime_error(
        "server.kill_at_seconds and server.memory_limit_mib cannot be used with --server");
  }
  if ((defers_scrub_ || workload.server.runs_backup) &&
      !(addresses_.empty() && options.data_directory.empty())) {
    throw std::runtime_error(
        "server.snapshots and server.runs_backup cannot be used with --server or --data-dir");
  }
  if (memory_limit_mib > 0) memory_cgroup_.emplace(memory_limit_mib);
}

Deployment::~Deployment() {
  stop_mounts();
  if (port_reservation_) {
    std::error_code error;
    if (server_ && !options_.data_directory.empty()) server_->terminate();
    server_.reset();
    if (options_.data_directory.empty()) std::filesystem::remove_all(get_data_directory(), error);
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
    if (defers_scrub_) create_old_store(get_data_directory());
    start_server();
    wait_for_server();
  }
  if (starts_mount) {
    start_mount(server_ ? unix_address_ : fmt::format("{}", fmt::join(addresses_, ",")),
                get_mount_directory(),
                options_.mount_cpus.empty() ? options_.server_cpus : options_.mount_cpus,
                connects_to_all_groups_);
  }
}

void Deployment::wait_for_server() {
  const Endpoint endpoint = get_local_endpoint(port_reservation_.get());
  const auto is_listening = [&] {
    check_processes();
    return connect_to(endpoint, std::chrono::seconds{1}).has_value();
  };
  if (!wait_until(is_listening, options_.timeout)) {
    throw std::runtime_error("timed out waiting for the server to listen");
  }
}

void Deployment::restart_with_scrub() {
  server_->terminate();
  defers_scrub_ = false;
  start_server();
  wait_for_server();
}

void Deployment::evict_data() const {
  for (const auto& entry : std::filesystem::recursive_directory_iterator{get_data_directory()}) {
    const UniqueFd file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (file) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

void Deployment::start_backup() {
  const std::vector<std::string> arguments = {options_.server_program, "backup", "/dev/null",
                                              "--data-dir=" + get_data_directory().string()};
  backup_.emplace(options_.server_cpus, arguments, options_.output_directory / "backup.log");
}

std::string Deployment::start_private_mount() {
  std::string directory = options_.output_directory / fmt::format("mount-{}", mounts_.size());
  start_mount(fmt::format("{}", fmt::join(addresses_, ",")), directory, options_.client_cpus,
              false);
  return directory;
}

void Deployment::sync_data() const {
  if (server_) syncfs(UniqueFd(open(get_data_directory().c_str(), O_RDONLY | O_CLOEXEC)).get());
}

std::filesystem::path Deployment::get_data_directory() const {
  if (!options_.data_directory.empty()) return options_.data_directory;
  return options_.output_directory / "data";
}

void Deployment::start_server() {
  std::vector<std::string> arguments = {options_.server_program,
                                        "serve",
                                        "--no-root-squash",
                                        "--data-dir=" + get_data_directory().string(),
                                        "--listen=" + unix_address_,
                                        "--listen=" + addresses_.front(),
                                        fmt::format("--lease-seconds={}", lease_seconds_)};
  if (defers_scrub_) arguments.emplace_back("--scrub-mib-per-second=0");
  arguments.insert(arguments.end(), options_.server_arguments.begin(),
                   options_.server_arguments.end());
  server_.emplace(options_.server_cpus, arguments, options_.output_directory / "server.log");
  if (memory_cgroup_) memory_cgroup_->add_process(server_->get_pid());
}

void Deployment::start_mount(const std::string& address, const std::string& directory,
                             const std::vector<int>& cpus, bool connects_to_all_groups) {
  std::filesystem::create_directory(directory);
  std::vector<std::string> arguments = {options_.server_program, "mount", address, directory};
  if (connects_to_all_groups) arguments.emplace_back("--options=all_groups");
  arguments.insert(arguments.end(), options_.mount_arguments.begin(),
                   options_.mount_arguments.end());
  mounts_.try_emplace(directory, cpus, arguments, directory + ".log");
  const auto is_mounted = [&] {
    check_processes();
    return is_mount_point(directory);
  };
  if (!wait_until(is_mounted, options_.timeout)) {
    throw std::runtime_error("timed out waiting for the mount");
  }
}

void Deployment::stop_mounts() {
  for (auto& [directory, mount] : mounts_) {
    mount.terminate();
    mount.send_signal(SIGKILL);
    umount2(directory.c_str(), MNT_DETACH);  // In case the mount process crashed.
    rmdir(directory.c_str());
  }
  mounts_.clear();
}

void Deployment::kill_server() { server_.reset(); }

void Deployment::check_processes() {
  if (backup_ && backup_->poll_exit().value_or(0) != 0) {
    check_process(*backup_, options_.output_directory / "backup.log");
  }
  if (server_) check_process(*server_, options_.output_directory / "server.log");
  for (auto& [directory, mount] : mounts_) check_process(mount, directory + ".log");
}

std::string Deployment::get_mount_directory() const {
  if (!options_.mount_directory.empty()) return options_.mount_directory;
  return options_.output_directory / "mount";
}

pid_t Deployment::get_mount_pid() const {
  const auto mount = mounts_.find(get_mount_directory());
  return mount == mounts_.end() ? 0 : mount->second.get_pid();
}

pid_t Deployment::get_server_pid() const {
  return server_ ? server_->get_pid() : options_.server_pid;
}

}  // namespace rangefs::load
