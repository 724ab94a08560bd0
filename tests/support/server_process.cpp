#include "support/server_process.h"

#include <netinet/in.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "net/socket.h"
#include "net/stream.h"

namespace rangefs {

ReservedPort::ReservedPort() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const SocketAddress address = resolve_endpoint({.host = "127.0.0.1"})->front();
  const int enabled = 1;
  if (bind(socket_.get(), address.get(), address.length) != 0 ||
      setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot reserve a port");
  }
}

uint16_t ReservedPort::get_port() const { return get_local_endpoint(socket_.get()).port; }

std::string ReservedPort::get_address() const {
  return format_endpoint(get_local_endpoint(socket_.get()));
}

ServerProcess::ServerProcess(ServerProcessOptions options) : options_(std::move(options)) {
  start();
}

ServerProcess::~ServerProcess() {
  if (is_started_ && !process_->is_running()) {
    const std::string log = "rangefs serve exited unexpectedly:\n" + process_->get_output();
    std::fputs(log.c_str(), stderr);
  }
}

std::vector<std::string> ServerProcess::make_command() const {
  std::vector<std::string> arguments = {get_program_path(),
                                        "serve",
                                        "--data-dir=" + get_data_directory(),
                                        "--listen=" + get_address(),
                                        "--listen=" + get_unix_address(),
                                        fmt::format("--lease-seconds={}", options_.lease_seconds),
                                        fmt::format("--log-size-mib={}", options_.log_size_mib),
                                        fmt::format("--threads={}", options_.thread_count)};
  if (!options_.squashes_root) arguments.emplace_back("--no-root-squash");
  arguments.insert(arguments.end(), options_.extra_arguments.begin(),
                   options_.extra_arguments.end());
  return arguments;
}

void ServerProcess::prepare_start() {
  std::vector<std::string> command = make_command();
  command.insert(command.begin(), {"sh", "-c", R"(kill -STOP $$; exec "$@")", "sh"});
  prepared_process_ = std::make_unique<ChildProcess>(command, options_.environment);
  siginfo_t information{};
  waitid(P_PID, prepared_process_->get_pid(), &information, WSTOPPED | WEXITED | WNOWAIT);
}

void ServerProcess::start() {
  process_ = std::move(prepared_process_);
  if (process_) {
    process_->resume();
  } else {
    process_ = std::make_unique<ChildProcess>(make_command(), options_.environment);
  }
  const bool has_settled = wait_until(
      [this] { return !process_->is_running() || is_nfs_server_responding(get_address()); });
  if (!has_settled || !process_->is_running()) {
    throw std::runtime_error("rangefs serve did not start:\n" + process_->get_output());
  }
  is_started_ = true;
}

void ServerProcess::kill() {
  is_started_ = false;
  process_->send_signal(SIGKILL);
  process_->wait_for_exit();
}

int ServerProcess::terminate() {
  is_started_ = false;
  process_->send_signal(SIGTERM);
  return process_->wait_for_exit();
}

void ServerProcess::restart() {
  kill();
  start();
}

std::string ServerProcess::get_unix_address() const {
  return "unix:" + directory_.get_path("nfs.sock");
}

bool is_nfs_server_responding(const std::string& address, Duration timeout) {
  auto socket = connect_to(parse_endpoint(address).value(), timeout);
  if (!socket) return false;
  Stream stream(std::move(*socket));
  std::array<uint32_t, 11> call = {0x80000028, 1, 0, 2, 100003, 4};
  for (uint32_t& word : call) word = htonl(word);
  std::array<char, 28> reply{};
  const TimePoint deadline = BootClock::now() + timeout;
  return stream.write_all({reinterpret_cast<const char*>(call.data()), sizeof(call)}, deadline) &&
         stream.read_exactly(reply, deadline);
}

}  // namespace rangefs
