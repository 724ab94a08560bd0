#include "mount/support/mount_fixture.h"

#include <fmt/core.h>
#include <sys/mount.h>
#include <sys/uio.h>

#include <csignal>
#include <future>
#include <set>

namespace rangefs {
namespace {

/// Precondition: `file` holds the header's lock. Releases it.
void append_record(const AgentFile& file, const std::string& label) {
  auto& [agent, descriptor] = file;
  const int record_count = std::stoi(agent.read_text(descriptor));
  const off_t size = agent.get_file_size(descriptor);
  ASSERT_EQ(size, (record_count + 1) * kRecordSize);
  ASSERT_EQ(agent.write_text(descriptor, size, fmt::format("{:{}}", label, kRecordSize)),
            kRecordSize);
  ASSERT_GT(agent.write_text(descriptor, 0, std::to_string(record_count + 1)), 0);
  ASSERT_EQ(file.unlock_record(0), 0);
}

void append_records(const AgentFile& file, const std::string& name, int transaction_count) {
  for (int index = 0; index < transaction_count && !::testing::Test::HasFailure(); ++index) {
    ASSERT_EQ(file.wait_for_lock(0), 0);
    append_record(file, fmt::format("{} {}", name, index));
  }
}

std::vector<std::string> add_namespace(std::vector<std::string> arguments,
                                       PidNamespace pid_namespace) {
  if (pid_namespace == PidNamespace::kPrivate) {
    arguments.insert(arguments.begin(), {"unshare", "--pid", "--kill-child"});
  }
  return arguments;
}

}  // namespace

ssize_t write_with_flags(int descriptor, std::string text, int flags, off_t offset) {
  const iovec part{text.data(), text.size()};
  return pwritev2(descriptor, &part, 1, offset, flags);
}

bool is_mounted(const std::string& path) {
  return read_text_file("/proc/self/mounts").find(" " + path + " fuse.rangefs ") !=
         std::string::npos;
}

MountProcess::MountProcess(const std::string& address, const std::string& options,
                           PidNamespace pid_namespace)
    : pid_namespace_(pid_namespace),
      process_(add_namespace(
          {get_program_path(), "mount", address, get_mountpoint(), "-o", options}, pid_namespace)) {
  if (!wait_until([&] { return is_mounted(get_mountpoint()) || !process_.is_running(); }) ||
      !process_.is_running()) {
    throw std::runtime_error("rangefs mount failed: " + process_.get_output());
  }
}

MountProcess::~MountProcess() {
  // unshare forwards only its own death.
  if (process_.is_running() && pid_namespace_ == PidNamespace::kShared) {
    process_.send_signal(SIGTERM);
    EXPECT_NO_THROW(EXPECT_EQ(process_.wait_for_exit(), 0) << process_.get_output());
  }
  if (::testing::Test::HasFailure()) fmt::print("mount log:\n{}", process_.get_output());
  umount2(get_mountpoint().c_str(), MNT_DETACH);
}

size_t MountProcess::get_thread_count() const {
  return std::distance(
      std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_.get_pid())), {});
}

void MountFixture::SetUp() {
  if (geteuid() != 0 || !UniqueFd(open("/dev/fuse", O_RDWR | O_CLOEXEC))) {
    GTEST_SKIP() << "this test needs root and /dev/fuse";
  }
  start_server({});
}

void MountFixture::TearDown() {
  mounts_.clear();  // First, because an agent cannot exit during a request to a stalled mount.
  agents_.clear();
}

void MountFixture::start_server(ServerProcessOptions options) {
  server_.emplace(std::move(options));
}

MountProcess& MountFixture::start_mount(const std::string& address, const std::string& options,
                                        PidNamespace pid_namespace) {
  return mounts_.emplace_back(address, options, pid_namespace);
}

AgentFile MountFixture::open_file(Agent& agent, const std::string& path, int flags) {
  const int descriptor = agent.open_file(path, flags);
  if (descriptor < 0) throw std::system_error(-descriptor, std::generic_category(), path);
  return {agent, descriptor};
}

void MountFixture::check_concurrent_appends(const AgentFile& first, const AgentFile& second,
                                            int transaction_count) {
  auto first_result =
      std::async(std::launch::async, append_records, first, "first", transaction_count);
  append_records(second, "second", transaction_count);
  first_result.get();
  auto& [agent, descriptor] = first;
  ASSERT_EQ(first.wait_for_lock(0), 0);
  const int record_count = std::stoi(agent.read_text(descriptor));
  EXPECT_EQ(record_count, 2 * transaction_count);
  EXPECT_EQ(agent.get_file_size(descriptor), (record_count + 1) * kRecordSize);
  std::set<std::string> records;
  for (int index = 1; index <= record_count; ++index) {
    records.insert(agent.read_text(descriptor, index * kRecordSize, 32));
  }
  EXPECT_EQ(std::ssize(records), record_count);
}

}  // namespace rangefs
