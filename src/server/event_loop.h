#pragma once

#include <span>
#include <thread>

#include "server/connection_set.h"

namespace rangefs {

/// One thread that serves a set of connections. It also serves the set of a loop that has stalled,
/// and writes for one that has a backlog.
class EventLoop {
 public:
  using Group = std::span<const std::unique_ptr<EventLoop>>;

  explicit EventLoop(std::unique_ptr<ConnectionSet> connections)
      : connections_(std::move(connections)) {}

  /// This loop is `loops[index]`. No loop may be destroyed before all have stopped. Returns false
  /// if its thread cannot start.
  [[nodiscard]] bool start(Group loops, size_t index);
  void stop();

  [[nodiscard]] ConnectionSet& get_connections() const { return *connections_; }
  /// Also true for a loop that has been waiting for input.
  [[nodiscard]] bool is_stalled(TimePoint now) const;
  /// Whether this loop has been in one iteration for so long that the server counts as paused.
  [[nodiscard]] bool is_blocked(TimePoint now) const;
  /// Wakes this loop to serve `loops[stalled_index]`.
  void request_takeover(size_t stalled_index);

 private:
  void run_loop(Group loops, size_t index);
  bool write_for_other_loop(Group loops);
  /// For the threads of other loops. Returns whether there was work.
  bool serve_if_stalled(TimePoint now, InputBuffers& buffers);

  const std::unique_ptr<ConnectionSet> connections_;
  // Every loop reads `connections_`, so what changes has other cache lines.
  alignas(64) std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> other_index_ = 0;  ///< Of the loop to examine next, modulo their count.
  size_t backlog_index_ = 0;             ///< The same for `write_for_other_loop`.
  std::jthread thread_;
  /// When this loop last made progress, or another loop found nothing to do for it.
  alignas(64) std::atomic<TimePoint> progress_time_;
  std::atomic<TimePoint> iteration_end_time_;
};

}  // namespace rangefs
