#pragma once

#include <array>
#include <deque>
#include <memory>

#include "simulation/model/scheduler.h"

namespace rangefs::simulation {

class Link;

/// A machine that runs one process at a time, with its own clock and network interface.
class Host {
 public:
  /// The clock runs fast or slow by up to this much.
  static constexpr int64_t kMaxDriftPpm = 5000;

  Host(Scheduler& scheduler, std::string name, Duration max_latency);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] TimePoint read_clock() const;
  /// The earliest true time at which the clock shows at least `reading`.
  [[nodiscard]] Time convert_to_true_time(TimePoint reading) const;

  /// Runs `action` in the current process: late if that is paused, and never if it ends first.
  void schedule(Duration delay, Action action);
  void pause_process(Duration duration);
  /// Discards the process's events and closes its links.
  void end_process();
  /// Increases with each `end_process`.
  [[nodiscard]] uint64_t get_process_number() const { return process_number_; }
  /// The total duration of the pauses so far.
  [[nodiscard]] Duration get_paused_duration() const;

  /// Delays what this host sends to `destination`, or to every host if that is null.
  void block_output(const Host* destination, Duration duration);
  void block_input(Duration duration);
  /// The time until which packets to `destination` do not arrive.
  [[nodiscard]] Time get_block_end(const Host& destination) const;
  [[nodiscard]] Duration draw_latency() const;
  /// Sends a datagram, which a partition drops. `action` runs in whichever process receives it.
  void send_datagram(Host& destination, Duration extra_delay, Action action);
  /// An open link of this host, or null.
  [[nodiscard]] std::shared_ptr<Link> draw_link();

 private:
  friend class Link;

  void run_in_process(Action action);
  void resume_process();

  Scheduler& scheduler_;
  std::string name_;
  Duration max_latency_;
  Duration clock_offset_;
  int64_t drift_ppm_;
  uint64_t process_number_ = 0;
  Time pause_end_{};
  Duration paused_duration_{};
  std::deque<Action> deferred_actions_;
  Time input_block_end_{};
  std::map<const Host*, Time> output_block_ends_;
  std::vector<std::weak_ptr<Link>> links_;
};

/// A TCP connection: in each direction, messages arrive in order or not at all. A message is the
/// action that it causes in the receiving process.
class Link : public std::enable_shared_from_this<Link> {
 public:
  static std::shared_ptr<Link> create(Host& first, Host& second);

  /// Runs once, when `host` learns that the connection has ended. Not run after `close(host)`.
  void set_close_handler(const Host& host, Action handler);
  void send(const Host& sender, Action action);
  /// `host` receives nothing more. Its peer receives what is in flight, then the end of stream.
  void close(const Host& host);
  /// Both ends see a reset, and the messages in flight are lost.
  void reset();
  /// `host` sees a reset at once, but what it has sent arrives after `delay`.
  void reset_with_delayed_output(const Host& host, Duration delay);

 private:
  friend class Host;

  struct End {
    Host* host = nullptr;
    bool is_closed = false;
    Action close_handler;
    std::deque<std::pair<Time, Action>> input;
  };

  [[nodiscard]] size_t get_index(const Host& host) const { return ends_[1].host == &host ? 1 : 0; }
  void enqueue_input(size_t index, Action action);
  void deliver_input(size_t index);
  void enqueue_end_of_stream(size_t index);
  void notify_close(size_t index);

  std::array<End, 2> ends_;
};

}  // namespace rangefs::simulation
