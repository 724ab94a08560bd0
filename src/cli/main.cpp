#include <mimalloc.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>

#include "admin/admin_command.h"
#include "cli/cluster_command.h"
#include "cli/group_command.h"
#include "cli/serve_command.h"
#include "cli/transfer_commands.h"
#include "mount/mount_command.h"
#include "version/version.h"
int main(int argc, char** argv) try {
  if (getenv("X_HUGE") && std::string_view{argv[1]} == "mount") {
    constexpr size_t kSize = size_t{1} << 30;
    char* base = static_cast<char*>(mmap(nullptr, 2 * kSize, PROT_READ | PROT_WRITE,
                                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    base += kSize - reinterpret_cast<uintptr_t>(base) % kSize;
    madvise(base, kSize, MADV_HUGEPAGE);
    mi_manage_os_memory(base, kSize, true, false, true, -1);
  }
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
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "rangefs: %s\n", error.what());
  return 1;
}
