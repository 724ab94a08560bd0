#include "cli/serve_command.h"

#include <fcntl.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/un.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "backup/server_priority.h"
#include "cli/queued_log_sink.h"
#include "cli/server_daemon.h"
#include "heap/heap_reserve.h"
#include "net/socket.h"
#include "storage/state_memory.h"

namespace rangefs {
namespace {

constexpr const char* kLogPattern = "%Y-%m-%d %H:%M:%S.%e %^%l%$: %v";

/// Raises the descriptor limit, and divides the connections' share of it between `max_connections`
/// and the reserve for clients that reconnect.
void prepare_descriptors(TransportLimits& limits) {
  constexpr size_t kMaxPreallocatedCount = 1 << 17;
  constexpr size_t kReserveDivisor = 20;
  const size_t descriptor_limit = raise_descriptor_limit();
  // Each growth of the descriptor table stalls every thread for an RCU grace period.
  const UniqueFd highest_descriptor(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(descriptor_limit, kMaxPreallocatedCount) - 1));
  // The store's cache takes up to two fifths.
  const size_t available_count = descriptor_limit * 11 / 20;
  if (const size_t max_count = available_count - available_count / kReserveDivisor;
      limits.max_connections > max_count) {
    limits.max_connections = max_count;
    spdlog::info("the descriptor limit {} allows {} connections", descriptor_limit, max_count);
  }
  limits.reserved_connection_count =
      std::min(available_count - limits.max_connections, limits.max_connections);
}

/// Implements the readiness protocol of sd_notify(3).
void notify_service_manager(std::string_view message) {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view{variable}.copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const UniqueFd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(socket.get(), message.data(), message.size(), MSG_NOSIGNAL,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

/// Meanwhile reports readiness, and reloads the settings at each SIGHUP.
int wait_for_stop_signal(ServerDaemon& daemon, const sigset_t& signals) {
  constexpr timespec kPollInterval{.tv_nsec = 100'000'000};
  for (bool is_ready = false;;) {
    if (!is_ready && daemon.poll_readiness()) {
      is_ready = true;
      notify_service_manager("READY=1");
    }
    const int signal_number = sigtimedwait(&signals, nullptr, is_ready ? nullptr : &kPollInterval);
    if (signal_number == SIGHUP) {
      daemon.reload_settings();
    } else if (signal_number > 0) {
      return signal_number;
    }
  }
}

tl::expected<void, std::string> run_server(const ServeConfigParser& parser) {
  auto config = parser.load_config();
  if (!config) return tl::make_unexpected(config.error());
  spdlog::set_default_logger(spdlog::stderr_color_mt("serve"));
  spdlog::set_pattern(kLogPattern);
  spdlog::set_level(spdlog::level::from_str(config->log_level));
  prepare_descriptors(config->transport.limits);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const UniqueFd server_lock = preempt_offline_backup(config->data_directory);
  // Every thread inherits this mask.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  sigset_t awaited_signals = stop_signals;
  sigaddset(&awaited_signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &awaited_signals, nullptr);
  spdlog::sink_ptr& log_sink = spdlog::default_logger()->sinks().front();
  log_sink = make_queued_log_sink();
  log_sink->set_pattern(kLogPattern);

  map_huge_heap(estimate_state_memory(config->data_directory));
  const std::jthread heap_reserve_thread = start_heap_reserve_thread();
  ServerDaemon daemon(std::move(*config), [&parser] { return parser.load_config(); });
  if (auto started = daemon.start(); !started) return started;
  const int signal_number = wait_for_stop_signal(daemon, awaited_signals);
  spdlog::info("received SIG{}, stopping", sigabbrev_np(signal_number));
  notify_service_manager("STOPPING=1");
  // A second signal ends the process at once, which is as safe as a crash.
  pthread_sigmask(SIG_UNBLOCK, &stop_signals, nullptr);
  daemon.release_mount(signal_number == SIGINT);
  return {};
}

}  // namespace

void add_serve_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("serve", "Run the NFSv4.1 and 4.2 server");
  command->callback([parser = std::make_shared<ServeConfigParser>(*command)] {
    if (const auto result = run_server(*parser); !result) {
      fmt::print(stderr, "rangefs serve: {}\n", result.error());
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace rangefs
