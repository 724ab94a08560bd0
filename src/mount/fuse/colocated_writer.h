#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <span>
#include <string>
#include <thread>

#include "base/time.h"

namespace rangefs::mount {

/// Writes the replies to a thread that makes one call after another from that thread's own CPU.
/// Otherwise the CPU halts during each request, and waking it is most of the call's time.
///
/// The writer polls there under SCHED_IDLE, so the scheduler still counts the CPU as idle and any
/// other thread preempts it. It therefore takes no lock, and nothing waits for it: the request loop
/// repeats a reply that is late, and the kernel rejects whichever copy comes second.
///
/// All methods are for the request loop.
class ColocatedWriter {
 public:
  /// A thread gets the writer after this many requests without a pause, which repay its start.
  static constexpr uint32_t kMinRequestCount = 256;

  explicit ColocatedWriter(int descriptor) : descriptor_(descriptor) {}
  ~ColocatedWriter();

  void record_request(uint64_t unique_id, pid_t thread_id, TimePoint now);
  /// Returns false if the caller must write the reply.
  [[nodiscard]] bool try_submit_reply(uint64_t unique_id, std::span<const iovec> parts,
                                      TimePoint now);
  /// Whether the latest request has just been answered here, so that the next one is imminent.
  [[nodiscard]] bool expects_request(TimePoint now) const {
    return is_reply_latest_ && now < late_time_;
  }
  /// Repeats the replies that are late at `now`. Call in each iteration, and with TimePoint::max()
  /// before blocking.
  void write_late_replies(TimePoint now);

 private:
  static constexpr size_t kCacheLineSize = 64;
  enum class State : uint32_t { kSleeping, kStarting, kPolling, kStopping };

  void start_polling();
  void write_slot(uint64_t serial) const;
  void run_thread();
  /// Returns when `poll_deadline_` has passed, or the followed thread's CPU is not in `cpus`.
  void poll_for_replies(std::span<const int> cpus);

  int descriptor_;
  // For the request loop only.
  uint64_t pending_id_ = 0;       // Of the followed thread's latest request.
  uint32_t credit_ = 0;           // Each request adds 1. Pauses and late replies subtract.
  bool is_reply_latest_ = false;  // No request has arrived since the latest submitted reply.
  TimePoint late_time_ = TimePoint::max();  // Of the replies that may be unwritten.

  // The loop writes these.
  alignas(kCacheLineSize) std::atomic<uint64_t> submitted_count_ = 0;
  std::atomic<TimePoint> poll_deadline_;
  std::atomic<pid_t> thread_id_ = 0;
  /// By serial. The woken thread preempts the writer before that has released its slot.
  std::array<std::string, 2> slots_;

  // The writer's thread writes these.
  alignas(kCacheLineSize) std::atomic<uint64_t> started_count_ = 0;
  std::atomic<uint64_t> finished_count_ = 0;
  std::atomic<State> state_ = State::kSleeping;  // The loop ends kSleeping.
  std::thread thread_;                           // Starts at first use.
};

}  // namespace rangefs::mount
