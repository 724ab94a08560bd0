#include <fcntl.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "admin/admin_command.h"
#include "cli/cluster_command.h"
#include "cli/exit_notifier.h"
#include "cli/group_command.h"
#include "cli/serve_command.h"
#include "cli/transfer_commands.h"
#include "mount/mount_command.h"
#include "version/version.h"

namespace {

/// Otherwise a data file could get the number of a closed standard descriptor, and its messages.
/// Writes to a closed standard output still fail.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) < 0) {
      throw std::system_error{errno, std::generic_category(), "cannot open /dev/null"};
    }
  }
}

}  // namespace

int main(int argc, char** argv) try {
  reserve_standard_descriptors();
  // spdlog's default is standard output, which carries a command's data.
  spdlog::set_default_logger(spdlog::stderr_color_mt("main"));
  CLI::App app{"An NFSv4.1 file server whose clients take byte-range locks locally", "rangefs"};
  app.set_version_flag("--version", rangefs::format_version("rangefs"));
  app.require_subcommand(1);
  app.get_formatter()->column_width(40);
  rangefs::add_serve_command(app);
  rangefs::add_mount_command(app);
  rangefs::add_admin_command(app);
  rangefs::add_group_command(app);
  rangefs::add_cluster_command(app);
  rangefs::add_transfer_commands(app);
  rangefs::add_exit_notifier_command(app);
  CLI11_PARSE(app, argc, argv);
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::system_error{errno, std::generic_category(), "cannot write standard output"};
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "rangefs: %s\n", error.what());
  return 1;
}
