#pragma once

#include <span>
#include <thread>

#include "server/bulk_pacer.h"
#include "server/connection_set.h"

namespace rangefs {

/// One thread that serves a set of connections. It also serves the set of a loop that has stalled,
/// and writes for a loop that has a backlog. See journal/loop-takeover.md.
class EventLoop {
 public:
  using Group = std::span<const std::unique_ptr<EventLoop>>;

  EventLoop(const TransportOptions& options, std::unique_ptr<ConnectionSet> connections)
      : options_(options), connections_(std::move(connections)) {}

  /// This loop is `loops[index]`. No loop may be destroyed before all have stopped.
  void start(Group loops, size_t index);
  void stop();

  [[nodiscard]] ConnectionSet& get_connections() const { return *connections_; }
  /// The calling thread's pacer, which has an effect only if that is an event loop.
  static BulkPacer& get_pacer();

 private:
  void run_loop(Group loops, size_t index);
  void write_bulk_output(bool has_written_other_output);

  // Also for the threads of other loops. Each returns whether there was work.
  bool write_priority_output();
  bool serve_if_stalled(TimePoint now);
  bool write_backlog();

  const TransportOptions& options_;
  const std::unique_ptr<ConnectionSet> connections_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
  /// When this loop last made progress, or another loop found nothing to do for it.
  alignas(64) std::atomic<TimePoint> progress_time_;
  std::atomic<bool> has_backlog_ = false;
};

}  // namespace rangefs
