#pragma once

#include <mutex>

#include "server/transport.h"

namespace rangefs {

/// Listens on the TCP addresses of a group member while it has no NFS server, so that clients can
/// ask it for the group's members. Any other call closes its connection. Thread-safe.
class StandbyListener final : private RecordHandler {
 public:
  /// Starts suspended. `options` are those of the NFS server's transport.
  explicit StandbyListener(TransportOptions options);

  /// Frees the addresses until `resume_listening`.
  void suspend_listening();
  /// Frees the addresses for `delay`, and then listens. During a failover every client polls every
  /// member, and a refused connection costs far less than an answered one.
  void resume_listening(Duration delay);

 private:
  void start_transport_if_due();
  void set_start_time(TimePoint start_time);

  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint now) override;
  void handle_disconnect(const std::shared_ptr<Connection>& /*connection*/) override {}
  void advance_time(TimePoint /*now*/) override {}
  [[nodiscard]] bool may_reply() const override { return false; }

  TransportOptions options_;
  ThrottledLog failure_log_;
  std::mutex mutex_;
  TimePoint start_time_ = TimePoint::max();
  std::unique_ptr<Transport> transport_;
  std::jthread thread_;
};

}  // namespace rangefs
