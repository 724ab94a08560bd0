#pragma once

#include <mutex>

#include "server/transport.h"

namespace rangefs {

/// Listens on the TCP addresses of a group member while it has no NFS server, so that clients can
/// call the procedures of wire/member_list.h. Any other call closes its connection. Thread-safe.
class StandbyListener final : private RecordHandler {
 public:
  /// `options` are those of the NFS server's transport. `is_group_serving` says whether another
  /// member is the primary and holds its lease.
  StandbyListener(TransportOptions options, std::function<bool()> is_group_serving);

  /// Returns the transport with its connections, for `Transport::promote`, and starts no other
  /// until `resume_listening`. This object must outlive that transport.
  NetResult<std::unique_ptr<Transport>> take_transport();
  /// Precondition: the transport that was taken has stopped.
  void resume_listening();

 private:
  /// Requires the mutex.
  NetResult<void> ensure_transport();

  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint now) override;
  void handle_disconnect(const std::shared_ptr<Connection>& /*connection*/) override {}
  void advance_time(TimePoint /*now*/) override {}
  [[nodiscard]] bool may_reply() const override { return false; }
  [[nodiscard]] bool poll_acceptance(TimePoint now) override;

  const TransportOptions options_;
  const std::function<bool()> is_group_serving_;
  std::atomic<TimePoint> serving_time_ = BootClock::now();  ///< When a primary was last known.
  ThrottledLog failure_log_;
  std::mutex mutex_;
  bool is_suspended_ = false;
  std::unique_ptr<Transport> transport_;
  std::jthread thread_;
};

}  // namespace rangefs
