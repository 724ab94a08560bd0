#include "kernel/guest.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace rangefs {
namespace {

namespace fs = std::filesystem;

/// QEMU's user-mode network maps this address to the host's loopback interface.
constexpr const char* kHostAddress = "10.0.2.2";
constexpr std::chrono::seconds kBootTimeout{240};

// Arguments: image directory, kernel root, kernel release, agent program.
constexpr const char* kBuildScript = R"sh(
set -eu
PATH=$PATH:/usr/sbin:/sbin
cd "$1"
mkdir modules mnt proc
cp "$(command -v busybox)" busybox
cp "$4" agent
modprobe -d "$2" -S "$3" -a --show-depends virtio_pci virtio_net nfsv4 >../modules.txt
awk '$1 == "insmod" && !seen[$2]++ { print $2 }' ../modules.txt | while read -r module; do
  cp "$module" modules
  echo "/busybox insmod /modules/${module##*/}" >>load_modules
done
chmod +x init
find . | busybox cpio -o -H newc >../initramfs
)sh";

constexpr const char* kInitScript = R"(#!/busybox sh
/busybox mount -t proc proc /proc
/busybox sh /load_modules
/busybox hostname guest
/busybox ip address add 10.0.2.15/24 dev eth0
/busybox ip link set eth0 up
/busybox ip link set lo up
/agent {} {}
)";

std::string get_port(const std::string& address) { return address.substr(address.rfind(':') + 1); }

fs::path get_kernel_root() {
  const char* root = std::getenv("RANGEFS_TEST_KERNEL_ROOT");
  return root != nullptr ? root : "/";
}

/// Returns the empty string if there is no kernel.
std::string find_kernel_release() {
  const std::string prefix = "vmlinuz-";
  std::string release;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(get_kernel_root() / "boot", error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix)) release = std::max(release, name.substr(prefix.size()));
  }
  return release;
}

}  // namespace

std::optional<std::string> Guest::find_missing_requirement() {
#ifndef __x86_64__
  return "an x86-64 host";
#endif
  const auto programs = run_command(
      {"sh", "-c",
       "PATH=$PATH:/usr/sbin:/sbin; command -v qemu-system-x86_64 && command -v modprobe && "
       "command -v busybox && ! ldd $(command -v busybox)"});
  if (programs.exit_code != 0) return "the packages qemu-system-x86, kmod and busybox-static";
  if (find_kernel_release().empty()) {
    return "a kernel with modules, such as linux-image-cloud-amd64, under / or "
           "$RANGEFS_TEST_KERNEL_ROOT";
  }
  return std::nullopt;
}

Guest::Guest() {
  const auto listener = std::make_shared<AgentListener>();
  const std::string release = find_kernel_release();
  const fs::path image = directory_.get_path("image");
  fs::create_directory(image);
  write_text_file(image / "init", fmt::format(kInitScript, kHostAddress, listener->get_port()));
  const auto build = run_command({"sh", "-c", kBuildScript, "sh", image, get_kernel_root(), release,
                                  get_program_path("system_call_agent")});
  if (build.exit_code != 0) throw std::runtime_error("building the initramfs: " + build.output);
  emulator_.emplace(std::vector<std::string>{
      "qemu-system-x86_64",
      "-nodefaults",
      "-no-reboot",
      "-display",
      "none",
      "-cpu",
      "qemu64,-cx16",
      "-m",
      "256",
      "-kernel",
      get_kernel_root() / "boot" / ("vmlinuz-" + release),
      "-initrd",
      directory_.get_path("initramfs"),
      "-append",
      "console=ttyS0 loglevel=5 panic=-1 mitigations=off cryptomgr.notests ipv6.disable=1",
      "-serial",
      "file:" + directory_.get_path("console.log"),
      "-netdev",
      "user,id=network,ipv6=off",
      "-device",
      "virtio-net-pci,netdev=network,romfile="});
  try {
    agent_.emplace(listener, kBootTimeout);
  } catch (const std::runtime_error&) {
    throw std::runtime_error("the guest did not boot: " + emulator_->get_output() +
                             read_text_file(directory_.get_path("console.log")));
  }
}

Guest::~Guest() {
  if (!::testing::Test::HasFailure()) return;
  fmt::print("guest kernel log:\n{}", read_text_file(directory_.get_path("console.log")));
}

void Guest::mount_server(const std::string& address, const std::string& options) {
  const std::string data = fmt::format("addr={},clientaddr=10.0.2.15,port={},{}", kHostAddress,
                                       get_port(address), options);
  // The kernel copies a whole page of mount data.
  const int64_t result = agent_->make_call(SYS_mount, {fmt::format("{}:/", kHostAddress), "/mnt",
                                                       "nfs4", 0, data + std::string(4096, '\0')});
  if (result != 0) throw std::system_error(-result, std::generic_category(), "mount " + data);
}

void Guest::forward_nfs_port(const std::string& address) {
  const int script = agent_->open_file("/forward", O_WRONLY | O_CREAT, 0755);
  agent_->write_text(script, 0,
                     fmt::format("#!/busybox sh\n/busybox nc -ll -p 2049 -e /busybox nc {} {}\n",
                                 kHostAddress, get_port(address)));
  agent_->close_file(script);
  agent_->fork_process()->start_call(SYS_execve, {"/forward", 0, 0});
}

std::string Guest::read_file(const std::string& path) {
  const int descriptor = agent_->open_file(path, O_RDONLY);
  std::string text;
  for (std::string part; !(part = agent_->read_text(descriptor, std::ssize(text))).empty();) {
    text += part;
  }
  agent_->close_file(descriptor);
  return text;
}

int Guest::get_call_count(const std::string& name) {
  const std::string statistics = read_file("/proc/self/mountstats");
  const std::string label = " " + name + ": ";
  const size_t position = statistics.find(label);
  if (position == std::string::npos) throw std::runtime_error("no procedure named " + name);
  return std::stoi(statistics.substr(position + label.size()));
}

}  // namespace rangefs
