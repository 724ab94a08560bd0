#include "mount/mount_session.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <thread>

#include "base/check.h"
#include "client/driver/deadlock_detector.h"
#include "mount/fencing/fence_filter.h"
#include "mount/fuse/exit_watchdog.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/fuse/mount_scheduler.h"
#include "mount/fuse/request_loop.h"
#include "mount/handlers/request_dispatcher.h"
#include "mount/kernel_mount.h"
#include "mount/mount_table_monitor.h"
#include "mount/mountpoint.h"
#include "mount/suspend_monitor.h"

namespace rangefs::mount {
namespace {

void log_event(spdlog::logger& logger, const client::Event& event) {
  switch (event.type) {
    case client::EventType::kDisconnected:
      return logger.warn("disconnected from the server{}{}; requests wait",
                         event.detail.empty() ? "" : ": ", event.detail);
    case client::EventType::kRecovered:
      return logger.info("connected to the server again");
    case client::EventType::kLeaseExpired:
      return logger.warn("the lease expired; the server may revoke this mount's locks");
    case client::EventType::kLeaseRestored:
      return logger.info("the lease is valid again");
    case client::EventType::kLocksLost:
      return logger.error(
          "the server revoked an open file with lock_count={}; its descriptors "
          "fail with EIO",
          event.lock_count);
  }
}

struct Connection {
  std::unique_ptr<client::Client> client;
  client::Node root;
};

tl::expected<Connection, std::string> connect_to_export(const MountOptions& options) {
  auto connection = client::Client::connect(options.client);
  if (!connection) return tl::make_unexpected(client::format_error(connection.error()));
  client::Client& client = **connection;
  // The path may lead to another replica group, for which a call waits without a limit.
  auto lookup =
      std::async(std::launch::async, [&] { return client.resolve_path(options.export_path); });
  if (lookup.wait_for(options.client.connect_timeout) == std::future_status::timeout) {
    client.shut_down();
    return tl::make_unexpected(fmt::format(
        "the server that holds {} did not answer within connect_timeout", options.export_path));
  }
  auto root = lookup.get();
  if (!root) return tl::make_unexpected(client::format_error(root.error()));
  if (root->attributes.type != client::FileType::kDirectory) {
    return tl::make_unexpected(fmt::format("{} is not a directory", options.export_path));
  }
  return Connection{std::move(*connection), std::move(*root)};
}

/// Repeats `connect_to_export` until it succeeds or `kernel_mount` has been unmounted.
tl::expected<Connection, std::string> connect_while_attached(const MountOptions& options,
                                                             const KernelMount& kernel_mount) {
  constexpr std::chrono::milliseconds kRetryDelay{500};
  for (std::string last_error; kernel_mount.is_attached();) {
    auto connection = connect_to_export(options);
    if (connection) return connection;
    if (std::exchange(last_error, connection.error()) != connection.error()) {
      spdlog::error("{}; calls on {} wait", last_error, options.mountpoint);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  return tl::make_unexpected(fmt::format("{} has been unmounted", options.mountpoint));
}

/// One thread serves all programs, so with an equal share of the CPUs they would all wait for it. A
/// nice value that the administrator has chosen stays. Does nothing without the privilege.
void raise_priority() {
  constexpr int kNiceValue = -10;
  if (getpriority(PRIO_PROCESS, 0) == 0) setpriority(PRIO_PROCESS, 0, kNiceValue);
}

UniqueFd block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT}) sigaddset(&signals, number);
  // A blocked signal is queued even if it is ignored, as SIGHUP is under nohup.
  struct sigaction hangup_action {};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return UniqueFd(signalfd(-1, &signals, SFD_CLOEXEC));
}

}  // namespace

tl::expected<void, std::string> run_mount(MountOptions options,
                                          const std::function<void()>& on_mounted) {
  const auto record_directory = open_record_directory();
  if (!record_directory) return tl::make_unexpected(record_directory.error());
  // Once mounted, the resolution of a "." in the path would wait for the request loop.
  const auto canonical_path = resolve_mountpoint(options.mountpoint);
  if (!canonical_path) return tl::make_unexpected(canonical_path.error());
  // A working directory in a previous mount would keep this one fenced.
  RANGEFS_CHECK(chdir("/") == 0);
  if (auto checked = check_no_running_mount(*canonical_path); !checked) return checked;
  if (!has_dead_mount(*canonical_path)) {
    const auto checked = check_mountpoint(*canonical_path);
    if (!checked) return tl::make_unexpected(checked.error());
  }
  std::signal(SIGPIPE, SIG_IGN);
  raise_priority();  // Before any thread starts.
  // No process has a lock before the file system exists, or after the client has shut down.
  std::atomic<RequestDispatcher*> mounted = nullptr;
  options.client.on_event = [&mounted,
                             logger = spdlog::default_logger()](const client::Event& event) {
    log_event(*logger, event);
    if (RequestDispatcher* current = mounted) current->handle_event(event);
  };
  options.client.on_process_revoked = [&mounted](uint32_t process_id) {
    if (RequestDispatcher* current = mounted) {
      for (const client::RequestId request_id :
           current->services.fence.revoke_process(static_cast<pid_t>(process_id))) {
        current->services.client.cancel(request_id);
      }
    }
  };
  options.client.on_files_changed = [&mounted](uint32_t group_index) {
    if (RequestDispatcher* current = mounted) {
      current->services.coherence.handle_notification(group_index);
    }
  };
  options.client.on_directory_recall = [&mounted](const client::DirectoryPart& part) {
    RequestDispatcher* current = mounted;
    if (current == nullptr) return Duration{};
    current->services.listed_entries.drop_directory({part.group_index, part.file_id});
    return current->services.directory_cache.recall_part(part);
  };
  // The server's mount covers the directory first, so that its programs wait for the server.
  std::optional<KernelMount> kernel_mount;
  const auto create_kernel_mount = [&] {
    return KernelMount::create(options, *canonical_path).map([&](KernelMount created) {
      kernel_mount = std::move(created);
    });
  };
  if (options.is_supervised) {
    if (auto created = create_kernel_mount(); !created) return created;
  }
  const auto connection =
      kernel_mount ? connect_while_attached(options, *kernel_mount) : connect_to_export(options);
  if (!connection) return tl::make_unexpected(connection.error());
  client::Client& client = *connection->client;
  const client::Node& root = connection->root;

  // The library's threads already block all signals.
  const UniqueFd signal_descriptor = block_termination_signals();
  Session session(nullptr, fuse_session_destroy);  // Outlives the file system's replies.
  if (!kernel_mount) {
    if (auto created = create_kernel_mount(); !created) return created;
  }
  {
    std::optional<KernelChannel> channel;
    KeyedExecutor executor;
    MountScheduler scheduler(client, executor);
    MountServices services(client, scheduler, root, *canonical_path,
                           options.allows_shared_mappings);
    services.export_path = options.export_path;
    services.uses_acls = options.client.reports_acls;
    FenceFilter fence_filter(services.fence, services.inodes);
    RequestDispatcher dispatcher(services);
    auto opened =
        kernel_mount->open_session(options, RequestDispatcher::get_operations(), &dispatcher);
    if (!opened) return tl::make_unexpected(opened.error());
    session = std::move(*opened);
    kernel_mount->move_records(services.fence_publisher);
    services.fence.check_predecessors();
    services.kernel_cache.set_device(kernel_mount->get_device());
    channel.emplace(session.get(), fence_filter, options.allows_shared_mappings);
    mounted = &dispatcher;
    client::set_shared_lock_check([locks = services.descriptions](uint32_t process_id) {
      return locks->has_shared_lock(static_cast<pid_t>(process_id));
    });
    RequestLoop loop(client, session.get(), *channel);
    spdlog::info("mounted {} at {}", options.source, options.mountpoint);
    const ExitWatchdog watchdog(fuse_session_fd(session.get()), kernel_mount->get_device());
    dispatcher.attribute_handler.finish_startup(root.attributes);
    MountTableMonitor table_monitor(scheduler, services.fence_publisher);
    on_mounted();

    SuspendMonitor suspend_monitor(client);
    std::array descriptors{pollfd{signal_descriptor.get(), POLLIN, 0},
                           pollfd{loop.get_stop_descriptor(), POLLIN, 0}, pollfd{},
                           table_monitor.get_poll_entry()};
    while (descriptors[0].revents == 0 && descriptors[1].revents == 0) {
      descriptors[2] = suspend_monitor.process_messages();
      poll(descriptors.data(), descriptors.size(), suspend_monitor.get_poll_timeout_ms());
      if (descriptors[3].revents != 0) table_monitor.handle_change();
    }
    if (signalfd_siginfo received{};
        (descriptors[0].revents & POLLIN) != 0 &&
        read(signal_descriptor.get(), &received, sizeof received) > 0) {
      spdlog::info("received SIG{} from process {}; releasing all locks",
                   sigabbrev_np(received.ssi_signo), received.ssi_pid);
    }
    // A running invalidation ends only when the loop has answered its requests.
    if (executor.request_stop()) client.shut_down();
    executor.join_threads();
    // Before the pending calls are answered, because they count as a use.
    if (!options.is_supervised) kernel_mount->unmount_if_unused();
    if (kernel_mount->is_attached()) {
      spdlog::warn("calls on {} fail with ENOTCONN until it is mounted again or unmounted",
                   options.mountpoint);
    }
    loop.join_thread();
    client.shut_down();  // Answers the pending requests.
  }
  kernel_mount->remove_inactive_records();
  return {};
}

}  // namespace rangefs::mount
