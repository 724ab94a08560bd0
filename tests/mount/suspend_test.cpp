// The mount's reaction to systemd-logind, which the test imitates on a bus of its own.

#include <fmt/core.h>
#include <poll.h>
#include <systemd/sd-bus.h>

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

constexpr const char* kObject = "/org/freedesktop/login1";
constexpr const char* kInterface = "org.freedesktop.login1.Manager";

class FakeLogind {
 public:
  /// Processes that start during its lifetime use it.
  FakeLogind() {
    const std::string address = "unix:path=" + directory_.get_path("bus");
    write_text_file(directory_.get_path("bus.conf"), fmt::format(R"(<busconfig>
        <listen>{}</listen>
        <policy context="default">
          <allow own="*"/> <allow send_destination="*"/> <allow receive_sender="*"/>
        </policy></busconfig>)",
                                                                 address));
    daemon_.emplace(std::vector<std::string>{"dbus-daemon", "--nofork", "--print-address",
                                             "--config-file", directory_.get_path("bus.conf")});
    EXPECT_TRUE(
        wait_until([&] { return daemon_->get_output().find(address) != std::string::npos; }));
    setenv("DBUS_SYSTEM_BUS_ADDRESS", address.c_str(), 1);
    EXPECT_GE(sd_bus_open_system(&bus_), 0);
    EXPECT_GE(sd_bus_request_name(bus_, "org.freedesktop.login1", 0), 0);
  }
  ~FakeLogind() {
    sd_bus_close_unref(bus_);
    unsetenv("DBUS_SYSTEM_BUS_ADDRESS");
  }

  /// Answers the next call of Inhibit. The result hangs up when the caller releases the inhibitor.
  UniqueFd accept_inhibitor() {
    sd_bus_message* call = nullptr;
    EXPECT_TRUE(wait_until([&] {
      call = sd_bus_message_unref(call);
      sd_bus_process(bus_, &call);
      return call != nullptr && sd_bus_message_is_method_call(call, kInterface, "Inhibit") > 0;
    }));
    std::array<const char*, 4> arguments{};
    sd_bus_message_read(call, "ssss", arguments.data(), &arguments[1], &arguments[2],
                        &arguments[3]);
    EXPECT_STREQ(arguments[0], "sleep");
    EXPECT_STREQ(arguments[3], "delay");
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
    const UniqueFd write_end(ends[1]);
    sd_bus_reply_method_return(call, "h", write_end.get());
    sd_bus_message_unref(call);
    sd_bus_flush(bus_);
    return UniqueFd{ends[0]};
  }

  void announce_sleep(bool is_starting) {
    sd_bus_emit_signal(bus_, kObject, kInterface, "PrepareForSleep", "b", is_starting ? 1 : 0);
    sd_bus_flush(bus_);
  }

 private:
  TemporaryDirectory directory_;
  std::optional<ChildProcess> daemon_;
  sd_bus* bus_ = nullptr;
};

bool is_released(const UniqueFd& inhibitor) {
  pollfd descriptor{inhibitor.get(), POLLIN, 0};
  return poll(&descriptor, 1, 0) > 0;
}

using SuspendTest = MountFixture;

TEST_F(SuspendTest, OthersDoNotWaitForASuspendedHostWhichKeepsItsLocks) {
  MountProcess& other_mount = start_mount();
  FakeLogind logind;
  MountProcess& laptop = start_mount();
  for (const char* name : {"first", "second"}) {
    const UniqueFd inhibitor = logind.accept_inhibitor();
    const AgentFile holder = open_file(laptop.get_path(name));
    ASSERT_EQ(holder.try_lock(0), 0);
    ASSERT_EQ(holder.agent.write_text(holder.descriptor, 0, "data"), 4);
    ASSERT_FALSE(is_released(inhibitor));
    logind.announce_sleep(true);
    ASSERT_TRUE(wait_until([&] { return is_released(inhibitor); }));
    laptop.get_process().pause();

    // The lease is longer than the timeout of these calls.
    const AgentFile other = open_file(other_mount.get_path(name));
    EXPECT_EQ(other.try_lock(1), 0);
    EXPECT_EQ(other.try_lock(0), -EAGAIN);
    EXPECT_EQ(other.agent.read_text(other.descriptor), "data");
    laptop.get_process().resume();
    logind.announce_sleep(false);
    EXPECT_EQ(holder.unlock_record(0), 0);
  }
}

}  // namespace
}  // namespace rangefs
