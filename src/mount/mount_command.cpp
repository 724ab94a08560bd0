#include "mount/mount_command.h"

#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/check.h"
#include "base/unique_fd.h"
#include "client/driver/server_greeting.h"
#include "mount/fencing/fence_report.h"
#include "mount/mount_session.h"
#include "mount/mountpoint.h"
#include "mount/process/process_tree.h"

namespace rangefs {
namespace {

struct MountArguments {
  std::string source;
  std::string mountpoint;
  std::vector<std::string> options;
  bool is_daemon = false;
};

/// Forks, and returns a pipe in the child. The parent exits with 0 when the child writes a byte to
/// it, and with 1 if the child exits first.
UniqueFd fork_daemon() {
  std::array<int, 2> pipe_ends{};
  RANGEFS_CHECK(pipe2(pipe_ends.data(), O_CLOEXEC) == 0);
  const UniqueFd read_end(pipe_ends[0]);
  UniqueFd write_end(pipe_ends[1]);
  if (fork() == 0) return write_end;
  write_end.reset();
  char byte = 0;
  _exit(read(read_end.get(), &byte, 1) == 1 ? 0 : 1);
}

/// The open descriptors of this process, other than the standard streams.
std::vector<int> list_own_descriptors() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  // One of them was the iterator's.
  std::erase_if(descriptors, [](int descriptor) {
    return descriptor <= STDERR_FILENO || fcntl(descriptor, F_GETFD) < 0;
  });
  return descriptors;
}

/// `inherited_descriptors` stay open until now, because an option can name a file in /dev/fd.
void detach_daemon(const UniqueFd& parent_pipe, const std::vector<int>& inherited_descriptors) {
  for (const int descriptor : inherited_descriptors) close(descriptor);
  setsid();
  const UniqueFd null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get(), stream);
  }
  // The write fails only if the parent has already exited.
  [[maybe_unused]] const auto written_size = write(parent_pipe.get(), "", 1);
}

void run_mount_command(const MountArguments& arguments) {
  UniqueFd parent_pipe;  // Its close ends the parent, which must outlast an error message.
  const auto result =
      mount::parse_mount_options(arguments.source, arguments.mountpoint, arguments.options)
          .and_then([&](const mount::MountOptions& options) {
            client::set_mount_key_path(options.mount_key_path);
            if (options.is_supervised) {
              if (fcntl(mount::kStartLockDescriptor, F_SETFD, FD_CLOEXEC) != 0) {
                return tl::expected<void, std::string>{
                    tl::unexpect, "option supervised is only for `rangefs serve --mount`"};
              }
              return mount::run_mount(options, [] { close(mount::kStartLockDescriptor); });
            }
            if (!arguments.is_daemon) return mount::run_mount(options, [] {});
            const std::vector<int> inherited_descriptors = list_own_descriptors();
            parent_pipe = fork_daemon();
            spdlog::set_default_logger(
                spdlog::syslog_logger_mt("mount", "rangefs", LOG_PID, LOG_DAEMON));
            return mount::run_mount(options,
                                    [&] { detach_daemon(parent_pipe, inherited_descriptors); });
          });
  if (result) return;
  fmt::print(stderr, "rangefs mount: {}\n", result.error());
  throw CLI::RuntimeError(1);
}

tl::expected<std::vector<std::string>, std::string> list_fence_causes(
    const std::filesystem::path& mountpoint) {
  const std::optional<mount::MountRecord> record = mount::find_mount_record(mountpoint);
  if (!record) {
    return tl::make_unexpected(
        fmt::format("neither root nor this user has a rangefs mount at {}", mountpoint.native()));
  }
  auto records = record->list_records_at_its_paths();
  if (!records) return tl::make_unexpected(records.error());
  std::erase_if(*records, [&](const mount::MountRecord& other) {
    return other.get_device() == record->get_device();
  });
  return mount::list_fence_causes(*record, *records);
}

void run_fence_status_command(const std::string& mountpoint) {
  const auto causes = mount::resolve_mountpoint(mountpoint).and_then(list_fence_causes);
  if (!causes) {
    fmt::print(stderr, "rangefs fence-status: {}\n", causes.error());
    throw CLI::RuntimeError(2);
  }
  if (causes->empty()) return fmt::print("{} is not fenced\n", mountpoint);
  for (const std::string& cause : *causes) {
    fmt::print("{} is fenced, because {}\n", mountpoint, cause);
  }
  throw CLI::RuntimeError(1);
}

void add_fence_status_command(CLI::App& app) {
  const auto mountpoint = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(
      "fence-status", "Name the processes that keep a mount on this host from accepting changes");
  command->add_option("mountpoint", *mountpoint, "The directory of the mount")->required();
  command->callback([mountpoint] { run_fence_status_command(*mountpoint); });
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App* command = app.add_subcommand("mount", "Mount a server with FUSE");
  command
      ->add_option("server", arguments->source,
                   "HOST:PORT or unix:PATH; separate a replica group's addresses with commas; "
                   "append :/DIRECTORY to mount a subdirectory")
      ->required();
  command->add_option("mountpoint", arguments->mountpoint, "An existing directory")->required();
  command
      ->add_option("-o,--options", arguments->options,
                   "Comma-separated: tls_ca=FILE, tls_cert=FILE, tls_key=FILE, "
                   "tls_server_name=NAME, connect_timeout=SECONDS, cache_mib=N, all_groups, "
                   "noacl, nodelegations, shared_mappings, and FUSE options such as ro")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag("--daemon", arguments->is_daemon,
                    "Continue in the background once mounted, and log to syslog");
  command->callback([arguments] { run_mount_command(*arguments); });
  add_fence_status_command(app);
}

}  // namespace rangefs
