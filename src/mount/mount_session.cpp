#include "mount/mount_session.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>
#include <filesystem>
#include <future>

#include "base/check.h"
#include "client/driver/deadlock_detector.h"
#include "mount/fencing/fence_filter.h"
#include "mount/fuse/exit_watchdog.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/fuse/mount_scheduler.h"
#include "mount/fuse/request_loop.h"
#include "mount/handlers/request_dispatcher.h"
#include "mount/mount_replacement.h"
#include "mount/mountpoint.h"
#include "mount/process/process_tree.h"
#include "mount/suspend_monitor.h"

namespace rangefs::mount {
namespace {

using Session = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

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

/// Creates the record of the new mount `device`, and gives `publisher` those of its predecessors.
tl::expected<MountRecord, std::string> register_mount(const std::filesystem::path& mountpoint,
                                                      dev_t device, uid_t owner_id,
                                                      RecordPublisher& publisher) {
  // In this order, so that of two mounts that start together, at least one finds the other.
  auto record = MountRecord::create(mountpoint, device);
  if (!record) return record;
  auto state = MountStateWriter::create(*record);
  if (!state) return tl::make_unexpected(state.error());
  auto predecessors = MountRecord::list_records(mountpoint, owner_id);
  if (!predecessors) return tl::make_unexpected(predecessors.error());
  std::erase_if(*predecessors,
                [&](const MountRecord& other) { return other.get_device() == device; });
  publisher.set_records(std::move(*state), std::move(*predecessors));
  return record;
}

/// Returns null, after libfuse has printed the reason, if an option is invalid.
Session create_session(const MountOptions& options, RequestDispatcher& dispatcher) {
  char* option_list = nullptr;
  fuse_opt_add_opt(&option_list, "subtype=rangefs");
  fuse_opt_add_opt_escaped(&option_list, ("fsname=" + options.source).c_str());
  // Opening a FIFO or connecting to a socket sends no request, so only the kernel can refuse it.
  fuse_opt_add_opt(&option_list, "default_permissions");
  // Other users need user_allow_other in fuse.conf.
  if (geteuid() == 0) fuse_opt_add_opt(&option_list, "allow_other");
  for (const auto& option : options.fuse_options) fuse_opt_add_opt(&option_list, option.c_str());
  fuse_args arguments{};
  for (const char* argument : std::array<const char*, 3>{"rangefs", "-o", option_list}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  const fuse_lowlevel_ops operations = RequestDispatcher::get_operations();
  Session session(fuse_session_new(&arguments, &operations, sizeof operations, &dispatcher),
                  fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  std::free(option_list);
  return session;
}

/// Applies `nosymfollow`. Call it after mounting at `path`, and before answering any request.
tl::expected<void, std::string> restrict_symlinks(const MountOptions& options,
                                                  const std::filesystem::path& path) {
  mount_attr attributes{.attr_set = MOUNT_ATTR_NOSYMFOLLOW};
  if (options.follows_symlinks ||
      mount_setattr(AT_FDCWD, path.c_str(), 0, &attributes, sizeof attributes) == 0) {
    return {};
  }
  return tl::make_unexpected(
      fmt::format("option nosymfollow: {}", std::generic_category().message(errno)));
}

/// Mounts `session` at the canonical path `path`, and returns the owner of that directory.
tl::expected<uid_t, std::string> create_mount(fuse_session* session, const MountOptions& options,
                                              const std::filesystem::path& path) {
  auto owner_id = check_mountpoint(path);
  if (!owner_id) return owner_id;
  if (fuse_session_mount(session, path.c_str()) != 0) {
    return tl::make_unexpected(fmt::format("cannot mount at {}", options.mountpoint));
  }
  if (const auto restricted = restrict_symlinks(options, path); !restricted) {
    fuse_session_unmount(session);
    return tl::make_unexpected(restricted.error());
  }
  return owner_id;
}

/// Like `create_mount`, so that a successor can replace the mount.
tl::expected<uid_t, std::string> create_first_mount(fuse_session* session,
                                                    const MountOptions& options,
                                                    const std::filesystem::path& path) {
  return prepare_replacement(path).and_then([&] { return create_mount(session, options, path); });
}

/// Like `create_mount`, in place of the dead mount at `path`.
tl::expected<uid_t, std::string> replace_dead_mount(fuse_session* session,
                                                    const MountOptions& options,
                                                    const std::filesystem::path& path) {
  const auto lock = lock_mount_replacement();
  if (!lock) return tl::make_unexpected(lock.error());
  // A mount without a record may have had locks.
  if (const auto device = read_device_number(path.c_str())) {
    const auto record = MountRecord::create(path, *device);
    if (!record) return tl::make_unexpected(record.error());
  }
  uid_t owner_id = 0;
  const auto replaced = replace_mount(path, [&] {
    return create_mount(session, options, path).map([&](uid_t user_id) { owner_id = user_id; });
  });
  return replaced.map([&] { return owner_id; });
}

/// libfuse unmounts whatever is at the path, unless the connection's descriptor reports an error.
/// Replacing that descriptor with a broken pipe ends the connection, and leaves the path alone.
void close_connection(fuse_session* session) {
  std::array<int, 2> pipe_ends{};
  RANGEFS_CHECK(pipe2(pipe_ends.data(), O_CLOEXEC) == 0);
  const UniqueFd read_end(pipe_ends[0]);
  const UniqueFd write_end(pipe_ends[1]);
  RANGEFS_CHECK(dup3(write_end.get(), fuse_session_fd(session), O_CLOEXEC) >= 0);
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
      current->services.fence.revoke_process(static_cast<pid_t>(process_id));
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
  const auto connection = client::Client::connect(options.client);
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
  const auto root = lookup.get();
  if (!root) return tl::make_unexpected(client::format_error(root.error()));
  if (root->attributes.type != client::FileType::kDirectory) {
    return tl::make_unexpected(fmt::format("{} is not a directory", options.export_path));
  }

  // The library's threads already block all signals.
  const UniqueFd signal_descriptor = block_termination_signals();
  Session session(nullptr, fuse_session_destroy);  // Outlives the file system's replies.
  std::optional<dev_t> device;
  {
    std::optional<KernelChannel> channel;
    KeyedExecutor executor;
    MountScheduler scheduler(client, executor);
    MountServices services(client, scheduler, *root, *canonical_path,
                           options.allows_shared_mappings);
    services.uses_acls = options.client.reports_acls;
    FenceFilter fence_filter(services.fence, services.inodes);
    RequestDispatcher dispatcher(services);
    session = create_session(options, dispatcher);
    if (!session) return tl::make_unexpected("invalid mount option");
    const bool is_replacement = has_dead_mount(*canonical_path);
    const auto owner_id = (is_replacement ? replace_dead_mount : create_first_mount)(
        session.get(), options, *canonical_path);
    if (!owner_id) return tl::make_unexpected(owner_id.error());
    device = read_device_number(canonical_path->c_str());
    const auto record =
        device
            ? register_mount(*canonical_path, *device, *owner_id, services.fence_publisher)
            : tl::make_unexpected(fmt::format("cannot read the device of {}", options.mountpoint));
    if (!record) {
      // A replacement stays as a dead mount, so that its programs do not reach the directory.
      if (!is_replacement) fuse_session_unmount(session.get());
      return tl::make_unexpected(record.error());
    }
    services.fence.check_predecessors();
    services.kernel_cache.set_device(*device);
    channel.emplace(session.get(), fence_filter, options.allows_shared_mappings);
    mounted = &dispatcher;
    client::set_shared_lock_check([locks = services.descriptions](uint32_t process_id) {
      return locks->has_shared_lock(static_cast<pid_t>(process_id));
    });
    RequestLoop loop(client, session.get(), channel->get_reply_writer());
    spdlog::info("mounted {} at {}", options.source, options.mountpoint);
    const ExitWatchdog watchdog(fuse_session_fd(session.get()));
    dispatcher.attribute_handler.finish_startup(root->attributes);
    on_mounted();

    SuspendMonitor suspend_monitor(client);
    std::array descriptors{pollfd{signal_descriptor.get(), POLLIN, 0},
                           pollfd{loop.get_stop_descriptor(), POLLIN, 0}, pollfd{}};
    while (descriptors[0].revents == 0 && descriptors[1].revents == 0) {
      descriptors[2] = suspend_monitor.process_messages();
      poll(descriptors.data(), descriptors.size(), -1);
    }
    if (signalfd_siginfo received{};
        (descriptors[0].revents & POLLIN) != 0 &&
        read(signal_descriptor.get(), &received, sizeof received) > 0) {
      spdlog::info("received SIG{} from process {}; releasing all locks and unmounting",
                   sigabbrev_np(received.ssi_signo), received.ssi_pid);
    }
    // A running invalidation ends only when the loop has answered its requests.
    if (executor.request_stop()) client.shut_down();
    executor.join_threads();
    loop.join_thread();
    client.shut_down();  // Answers the pending requests.
    if (!record->may_have_locker()) record->remove();
  }
  // After `umount -l`, the path can lead to another mount.
  if (read_device_number(canonical_path->c_str()).value_or(*device) != *device) {
    close_connection(session.get());
  }
  fuse_session_unmount(session.get());
  return {};
}

}  // namespace rangefs::mount
