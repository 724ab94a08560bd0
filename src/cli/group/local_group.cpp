#include "cli/group/local_group.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <toml++/toml.h>

#include <csignal>
#include <fstream>
#include <random>
#include <system_error>

#include "admin/admin_client.h"
#include "net/socket.h"

namespace rangefs {
namespace {

constexpr std::chrono::seconds kRestartDelay{3};

void write_file(const std::filesystem::path& path, const std::string& text) {
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

std::string generate_secret() {
  std::random_device device;
  std::string secret;
  while (secret.size() < 64) secret += fmt::format("{:08x}", device());
  return secret + "\n";
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

}  // namespace

std::vector<std::string> make_etcd_command(const std::filesystem::path& data_directory,
                                           const std::string& client_address,
                                           const std::string& peer_address) {
  return {"etcd",
          "--data-dir=" + data_directory.string(),
          "--listen-client-urls=http://" + client_address,
          "--advertise-client-urls=http://" + client_address,
          "--listen-peer-urls=http://" + peer_address,
          "--initial-advertise-peer-urls=http://" + peer_address,
          "--initial-cluster=default=http://" + peer_address,
          "--heartbeat-interval=20",
          "--election-timeout=100",
          "--auto-compaction-retention=1",
          "--logger=zap"};
}

std::string LocalGroup::get_nfs_addresses() const {
  return absl::StrJoin(members, ",", [](std::string* output, const LocalMember& member) {
    output->append(member.nfs_address);
  });
}

bool LocalGroup::is_ready() const {
  return std::any_of(members.begin(), members.end(), [](const LocalMember& member) {
    const AdminResult status = call_admin_command(member.data_directory, "group");
    if (!status || !status->at("serving")) return false;
    const AdminJson& entries = status->at("members");
    return std::all_of(entries.begin(), entries.end(),
                       [](const AdminJson& entry) { return entry.at("in_sync") == true; });
  });
}

LocalLauncher::LocalLauncher(std::filesystem::path program, const std::filesystem::path& directory)
    : program_(std::move(program)) {
  create_directories(directory);
  const std::string client_address = reserve_address();
  etcd_endpoint_ = "http://" + client_address;
  add_process(make_etcd_command(directory / "etcd", client_address, reserve_address()),
              directory / "etcd.log");
}

LocalLauncher::~LocalLauncher() {
  const auto stop_processes = [](std::span<Process> processes) {
    for (const int signal_number : {SIGTERM, SIGCONT}) {
      for (const Process& process : processes) {
        if (process.pid > 0) kill(process.pid, signal_number);
      }
    }
    for (const Process& process : processes) {
      if (process.pid > 0) waitpid(process.pid, nullptr, 0);
    }
  };
  stop_processes(std::span(processes_).subspan(1));
  stop_processes(std::span(processes_).first(1));
}

// A listener with SO_REUSEADDR can bind the port, but the kernel assigns it to no other socket.
std::string LocalLauncher::reserve_address() {
  const UniqueFd& reservation =
      reserved_ports_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int enabled = 1;
  if (setsockopt(reservation.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(reservation.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot reserve a loopback port");
  }
  return format_endpoint(get_local_endpoint(reservation.get()));
}

LocalGroup LocalLauncher::start_group(const LocalGroupOptions& options) {
  create_directories(options.directory);
  LocalGroup group{.config_path = options.directory / "group.toml"};
  toml::array member_tables;
  for (size_t index = 0; index < options.member_count; ++index) {
    const std::string name(1, static_cast<char>('a' + index));
    const LocalMember& member = group.members.emplace_back(LocalMember{
        name, options.directory / name,
        options.first_nfs_port == 0 ? reserve_address()
                                    : fmt::format("127.0.0.1:{}", options.first_nfs_port + index),
        reserve_address()});
    member_tables.push_back(toml::table{
        {"name", name}, {"address", reserve_address()}, {"nfs_address", member.nfs_address}});
  }
  std::ostringstream config;
  if (options.primary_lease.count() != 0)
    config << "primary_lease_milliseconds = " << options.primary_lease.count() << '\n';
  config << toml::table{{"name", options.name},
                        {"root_group",
                         options.root_group.empty() ? options.name : options.root_group},
                        {"secret_file", "group.key"},
                        {"etcd", toml::table{{"endpoints", toml::array{etcd_endpoint_}}}},
                        {"member", member_tables}}
         << '\n';
  write_file(group.config_path, config.str());
  write_file(options.directory / "group.key", generate_secret());

  for (const LocalMember& member : group.members) {
    std::vector<std::string> arguments = {program_,
                                          "serve",
                                          "--data-dir=" + member.data_directory.string(),
                                          "--listen=" + member.nfs_address,
                                          "--monitor=" + member.monitor_address,
                                          "--group-config=" + group.config_path.string(),
                                          "--node=" + member.name};
    arguments.insert(arguments.end(), options.serve_arguments.begin(),
                     options.serve_arguments.end());
    add_process(std::move(arguments), options.directory / (member.name + ".log"));
  }
  return group;
}

void LocalLauncher::add_process(std::vector<std::string> arguments,
                                std::filesystem::path log_path) {
  Process process{std::move(arguments), std::move(log_path)};
  spawn_process(process);
  processes_.push_back(std::move(process));
}

void LocalLauncher::spawn_process(Process& process) {
  const UniqueFd log(
      open(process.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(process.arguments.size() + 1);
  for (std::string& argument : process.arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  const std::string failure_message =
      fmt::format("cannot execute {}; is it installed?\n", process.arguments[0]);
  process.pid = log ? fork() : -1;
  if (process.pid < 0) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot start the process for " + process.log_path.string());
  }
  if (process.pid > 0) return;
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // Ctrl-C reaches only the launcher, which stops its processes in order.
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  execvp(argument_pointers[0], argument_pointers.data());
  _exit(write(STDERR_FILENO, failure_message.data(), failure_message.size()) > 0 ? 127 : 126);
}

bool LocalLauncher::reap_process(Process& process) {
  if (process.pid < 0 || waitpid(process.pid, nullptr, WNOHANG) != process.pid) return false;
  process.pid = -1;
  process.restart_time = BootClock::now() + kRestartDelay;
  return true;
}

void LocalLauncher::check_processes() {
  for (Process& process : processes_) {
    if (!reap_process(process)) continue;
    throw std::runtime_error(fmt::format("a process exited; {} ends with: {}",
                                         process.log_path.string(),
                                         read_last_line(process.log_path)));
  }
}

void LocalLauncher::restart_exited_processes() {
  for (Process& process : processes_) {
    if (reap_process(process)) {
      fmt::print(stderr, "the process of {} exited and restarts in {} s\n",
                 process.log_path.string(), kRestartDelay.count());
    } else if (process.pid < 0 && BootClock::now() >= process.restart_time) {
      spawn_process(process);
    }
  }
}

void run_local_groups(const std::filesystem::path& directory,
                      const std::vector<LocalGroupOptions>& options,
                      const std::function<void(const std::vector<LocalGroup>&)>& on_ready) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop_signals, nullptr);
  const auto wait_for_stop_signal = [&] {
    const timespec poll_interval{.tv_nsec = 50'000'000};
    return sigtimedwait(&stop_signals, nullptr, &poll_interval) > 0;
  };

  LocalLauncher launcher(std::filesystem::read_symlink("/proc/self/exe"), directory);
  std::vector<LocalGroup> groups;
  for (const LocalGroupOptions& group_options : options) {
    for (const LocalMember& member :
         groups.emplace_back(launcher.start_group(group_options)).members) {
      fmt::print("member {0}: data {1}, log {1}.log, monitor http://{2}/\n", member.name,
                 member.data_directory.string(), member.monitor_address);
    }
  }
  std::fflush(stdout);
  while (!std::all_of(groups.begin(), groups.end(), std::mem_fn(&LocalGroup::is_ready))) {
    launcher.check_processes();
    if (wait_for_stop_signal()) return;
  }
  if (on_ready) on_ready(groups);
  fmt::print("listening on {}\n", groups.at(0).get_nfs_addresses());
  std::fflush(stdout);
  while (!wait_for_stop_signal()) launcher.restart_exited_processes();
}

}  // namespace rangefs
