#include "mount/fuse/colocated_writer.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/scheduling.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

using namespace std::chrono_literals;

/// From a reply to the thread's next request. After a longer pause, the wakeup is a small share.
constexpr Duration kMaxPause = 200us;
/// From a request to its reply: about as long as a log sync takes.
constexpr Duration kMaxReplyWait = 1ms;
/// About the cost of a wakeup from another CPU.
constexpr Duration kLateReplyDelay = 50us;
/// A check can take long enough to make a reply late, so one late reply must not stop the writer.
constexpr Duration kCpuCheckInterval = 4ms;
/// About the number of replies whose gain each of these events costs.
constexpr uint32_t kPausePenalty = 128;
constexpr uint32_t kLateReplyPenalty = 16;
constexpr uint32_t kMaxCredit = 2 * ColocatedWriter::kMinRequestCount;
/// After the followed thread was found on a CPU that the mount may not use.
constexpr Duration kRetryDelay = 20ms;

}  // namespace

ColocatedWriter::~ColocatedWriter() {
  state_ = State::kStopping;
  state_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void ColocatedWriter::record_request(uint64_t unique_id, pid_t thread_id, TimePoint now) {
  is_reply_latest_ = false;
  // Background requests, and all threads outside the mount's PID namespace, have the ID 0.
  if (thread_id == 0) return;
  const bool has_paused = now > poll_deadline_.load(std::memory_order_relaxed);
  if (thread_id != thread_id_ && !has_paused) return;
  if (has_paused) {
    credit_ -= thread_id == thread_id_ ? std::min(credit_, kPausePenalty) : credit_;
    thread_id_ = thread_id;
  }
  credit_ = std::min(credit_ + 1, kMaxCredit);
  pending_id_ = unique_id;
  poll_deadline_.store(now + kMaxReplyWait, std::memory_order_relaxed);
}

bool ColocatedWriter::try_submit_reply(uint64_t unique_id, std::span<const iovec> parts,
                                       TimePoint now) {
  if (unique_id != pending_id_) return false;
  poll_deadline_.store(now + kMaxPause, std::memory_order_relaxed);
  if (credit_ < kMinRequestCount) return false;
  const State state = state_;
  if (state == State::kSleeping) start_polling();
  const uint64_t serial = submitted_count_;
  if (state != State::kPolling || serial - finished_count_ == slots_.size()) return false;
  std::string& slot = slots_[serial % slots_.size()];
  slot.clear();
  for (const iovec& part : parts)
    slot.append(static_cast<const char*>(part.iov_base), part.iov_len);
  submitted_count_.store(serial + 1, std::memory_order_release);
  late_time_ = now + kLateReplyDelay;
  is_reply_latest_ = true;
  return true;
}

void ColocatedWriter::write_late_replies(TimePoint now) {
  if (now <= late_time_) return;
  late_time_ = TimePoint::max();
  if (started_count_ != submitted_count_) credit_ -= std::min(credit_, kLateReplyPenalty);
  for (uint64_t serial = finished_count_; serial < submitted_count_; ++serial) write_slot(serial);
}

void ColocatedWriter::start_polling() {
  state_ = State::kStarting;
  try {
    if (!thread_.joinable()) thread_ = std::thread(&ColocatedWriter::run_thread, this);
  } catch (const std::system_error& error) {
    // The state stays kStarting, so that no reply is submitted.
    return spdlog::warn("cannot start the colocated reply thread: {}", error.what());
  }
  state_.notify_one();
}

void ColocatedWriter::write_slot(uint64_t serial) const {
  const std::string& slot = slots_[serial % slots_.size()];
  // It fails only if the request has ended.
  [[maybe_unused]] const ssize_t size = write(descriptor_, slot.data(), slot.size());
}

void ColocatedWriter::poll_for_replies(std::span<const int> cpus) {
  TimePoint check_time;
  while (state_ != State::kStopping) {
    const TimePoint now = BootClock::now();
    if (now >= poll_deadline_.load(std::memory_order_relaxed)) return;
    if (const uint64_t serial = finished_count_; serial < submitted_count_) {
      started_count_.store(serial + 1, std::memory_order_relaxed);
      write_slot(serial);
      finished_count_.store(serial + 1, std::memory_order_release);
    } else if (now < check_time) {
      std::this_thread::yield();
    } else {
      const std::optional<int> cpu = read_last_cpu(thread_id_);
      if (!cpu || !std::ranges::binary_search(cpus, *cpu)) {
        return std::this_thread::sleep_for(kRetryDelay);
      }
      if (check_time == TimePoint{} || *cpu != sched_getcpu()) restrict_to_cpus({&*cpu, 1});
      State starting = State::kStarting;
      state_.compare_exchange_strong(starting, State::kPolling);
      check_time = now + kCpuCheckInterval;
    }
  }
}

void ColocatedWriter::run_thread() {
  pthread_setname_np(pthread_self(), "rangefs-coloc");
  const std::vector<int> cpus = list_available_cpus();
  // The loop needs a CPU of its own. The state stays kStarting, so that no reply is submitted.
  if (count_usable_cpus() < 2 || !request_idle_scheduling()) return;
  do {
    poll_for_replies(cpus);
    if (state_.exchange(State::kSleeping) == State::kStopping) return;
    state_.wait(State::kSleeping);
  } while (state_ != State::kStopping);
}

}  // namespace rangefs::mount
