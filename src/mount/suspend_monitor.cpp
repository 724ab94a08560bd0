#include "mount/suspend_monitor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-bus.h>
#include <systemd/sd-daemon.h>

namespace rangefs::mount {
namespace {

constexpr const char* kService = "org.freedesktop.login1";
constexpr const char* kObject = "/org/freedesktop/login1";
constexpr const char* kInterface = "org.freedesktop.login1.Manager";
/// Below logind's InhibitDelayMaxSec of 5 s.
constexpr std::chrono::seconds kReturnTimeout{4};
constexpr Duration kMinRetryDelay = std::chrono::milliseconds{250};
constexpr Duration kMaxRetryDelay = std::chrono::seconds{30};

template <auto kMethod>
int call_method(sd_bus_message* message, void* monitor, sd_bus_error* /*error*/) {
  (static_cast<SuspendMonitor*>(monitor)->*kMethod)(message);
  return 0;
}

}  // namespace

SuspendMonitor::SuspendMonitor(client::Client& client)
    : client_(client), bus_(nullptr, sd_bus_close_unref) {
  if (sd_booted() > 0 || std::getenv("DBUS_SYSTEM_BUS_ADDRESS") != nullptr) connect_bus();
}

void SuspendMonitor::schedule_retry(std::string_view reason) {
  if (retry_delay_ == Duration{})
    spdlog::info("cannot delay a suspend of this host yet: {}", reason);
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  retry_time_ = BootClock::now() + retry_delay_;
}

int SuspendMonitor::get_poll_timeout_ms() const {
  if (!retry_time_) return -1;
  const Duration delay = std::max(*retry_time_ - BootClock::now(), Duration{});
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(delay).count());
}

void SuspendMonitor::connect_bus() {
  sd_bus* bus = nullptr;
  if (const int result = sd_bus_open_system(&bus); result < 0) {
    return schedule_retry(fmt::format("system bus: {}", std::strerror(-result)));
  }
  bus_.reset(bus);
  sd_bus_match_signal_async(bus, nullptr, kService, kObject, kInterface, "PrepareForSleep",
                            call_method<&SuspendMonitor::handle_announcement>, nullptr, this);
  request_inhibitor();
}

void SuspendMonitor::request_inhibitor() {
  sd_bus_call_method_async(bus_.get(), nullptr, kService, kObject, kInterface, "Inhibit",
                           call_method<&SuspendMonitor::store_inhibitor>, this, "ssss", "sleep",
                           "rangefs", "Returning delegations to the file server", "delay");
}

void SuspendMonitor::store_inhibitor(sd_bus_message* reply) {
  if (const sd_bus_error* error = sd_bus_message_get_error(reply)) {
    if (sd_bus_error_get_errno(error) != EACCES) return schedule_retry(error->name);
    return spdlog::info("cannot delay a suspend of this host: {}", error->name);
  }
  retry_delay_ = {};
  if (int descriptor = -1; sd_bus_message_read(reply, "h", &descriptor) > 0) {
    inhibitor_.reset(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  }
}

void SuspendMonitor::handle_announcement(sd_bus_message* signal) {
  // Any user can address a signal to this process, but only logind's broadcast matches the rule.
  int is_suspending = 0;
  if (sd_bus_message_get_destination(signal) != nullptr ||
      sd_bus_message_read(signal, "b", &is_suspending) <= 0) {
    return;
  }
  retry_time_.reset();
  if (is_suspending == 0) {
    client_.resume();
    return request_inhibitor();
  }
  if (const auto result = client_.prepare_for_suspend(kReturnTimeout); !result) {
    spdlog::warn("suspending with delegations: {}", client::format_error(result.error()));
  }
  inhibitor_.reset();
}

pollfd SuspendMonitor::process_messages() {
  if (retry_time_ && BootClock::now() >= *retry_time_) {
    retry_time_.reset();
    bus_ ? request_inhibitor() : connect_bus();
  }
  while (bus_) {
    const int result = sd_bus_process(bus_.get(), nullptr);
    if (result == 0) {
      return {sd_bus_get_fd(bus_.get()), static_cast<short>(sd_bus_get_events(bus_.get())), 0};
    }
    if (result > 0) continue;
    schedule_retry(fmt::format("system bus: {}", std::strerror(-result)));
    bus_.reset();
    inhibitor_.reset();
    client_.resume();
  }
  return {.fd = -1};
}

}  // namespace rangefs::mount
