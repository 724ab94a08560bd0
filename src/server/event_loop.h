#pragma once

#include <span>
#include <thread>

#include "server/connection_set.h"

namespace rangefs {

/// One thread that serves its own connections, and those of another loop that has stalled.
class EventLoop {
 public:
  EventLoop(const TransportOptions& options, std::unique_ptr<ConnectionSet> connections)
      : options_(options), connections_(std::move(connections)) {}

  /// This loop is `loops[index]`. No loop may be destroyed before all have stopped.
  void start(std::span<const std::unique_ptr<EventLoop>> loops, size_t index);
  void stop();

  [[nodiscard]] ConnectionSet& get_connections() const { return *connections_; }
  /// If the calling thread is an event loop, it paces its bulk writes for a short time.
  static void record_callback();

 private:
  void run_loop(std::span<const std::unique_ptr<EventLoop>> loops, size_t index);
  bool write_bulk_output(bool has_written_other_output);
  /// For the thread of another loop.
  bool serve_if_stalled(TimePoint now);
  bool write_backlog();

  const TransportOptions& options_;
  const std::unique_ptr<ConnectionSet> connections_;
  std::atomic<bool> is_stopping_ = false;
  TimePoint next_bulk_time_;
  /// When this loop last began an iteration, or another loop found nothing to do for it.
  alignas(64) std::atomic<TimePoint> progress_time_;
  std::atomic<bool> needs_help_ = false;
  std::thread thread_;
};

}  // namespace rangefs
