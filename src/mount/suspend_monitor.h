#pragma once

#include <poll.h>

#include <memory>
#include <optional>

#include "base/time.h"
#include "base/unique_fd.h"
#include "rangefs/client.h"

struct sd_bus;
struct sd_bus_message;

namespace rangefs::mount {

/// Makes systemd-logind delay a suspend until the client has returned its delegations, so that
/// others need not wait a lease for files that this host has open. Does nothing on a host without
/// systemd. Not thread-safe.
class SuspendMonitor {
 public:
  explicit SuspendMonitor(client::Client& client);
  SuspendMonitor(const SuspendMonitor&) = delete;
  SuspendMonitor& operator=(const SuspendMonitor&) = delete;

  /// Handles the messages that have arrived, and returns what to poll for before the next call.
  /// Blocks for a few seconds if a suspend is announced while the server is unreachable.
  [[nodiscard]] pollfd process_messages();
  /// When to call `process_messages` at the latest, as for poll(2).
  [[nodiscard]] int get_poll_timeout_ms() const;

 private:
  void connect_bus();
  /// The bus and logind can start after the mount, or restart.
  void schedule_retry(std::string_view reason);
  void request_inhibitor();
  void store_inhibitor(sd_bus_message* reply);
  void handle_announcement(sd_bus_message* signal);

  client::Client& client_;
  std::unique_ptr<sd_bus, sd_bus* (*)(sd_bus*)> bus_;
  /// A suspend waits until this is closed.
  UniqueFd inhibitor_;
  Duration retry_delay_{};  ///< 0 after a success.
  std::optional<TimePoint> retry_time_;
};

}  // namespace rangefs::mount
