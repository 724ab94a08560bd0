#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/core/client_core.h"
#include "client/driver/connector.h"
#include "client/driver/instance_file.h"
#include "client/driver/pause_detector.h"
#include "client/driver/pending_call.h"
#include "client/driver/referral_table.h"
#include "client/model/shared_state.h"

struct epoll_event;

namespace rangefs::client {

/// How a driver takes part in deadlock detection, which spans all clients of the process.
struct DetectionLink {
  uint64_t process_secret = 0;           ///< See `CoreOptions`.
  void (*report_long_wait)() = nullptr;  ///< Required. Called under the driver's mutex.
};

/// While it exists, its thread waits for each asynchronous call that it starts before it makes
/// another. See `SharedState::is_caller_blocked`.
class BlockedCallerScope {
 public:
  explicit BlockedCallerScope(bool is_blocked) { is_blocked_ = is_blocked; }
  ~BlockedCallerScope() { is_blocked_ = false; }
  BlockedCallerScope(const BlockedCallerScope&) = delete;
  BlockedCallerScope& operator=(const BlockedCallerScope&) = delete;

  [[nodiscard]] static bool is_active() { return is_blocked_; }

 private:
  static inline thread_local bool is_blocked_ = false;
};

/// Runs one ClientCore for each replica group in use, with its socket and timers. Thread-safe.
///
/// A blocking call sends on its own thread and then waits for the sockets itself, so that a round
/// trip wakes no other thread. Each socket is in two epoll sets with EPOLLEXCLUSIVE: the kernel
/// wakes the caller if one is waiting, and the background thread otherwise.
///
/// If an allocation fails while it runs a core, it halts: all files are lost, all calls fail with
/// kShutDown, and the servers release the locks when the lease ends.
class Driver final : private GroupSet {
 public:
  /// Connects to the first group and starts the background thread.
  [[nodiscard]] static Result<std::shared_ptr<Driver>> create(ClientOptions options,
                                                              DetectionLink detection);
  Driver(ClientOptions options, DetectionLink detection);
  ~Driver();

  /// See `Client::shut_down`. Joins all threads.
  void shut_down();

  /// Calls `start(now, callback)` under the mutex, and blocks until `callback` is called.
  template <typename T, typename Start>
  Result<T> call_blocking(const Start& start) {
    ++started_call_count_;
    Result<T> result = call_uncounted<T>(start);
    ++finished_call_count_;
    return result;
  }

  /// As `call_blocking`, for a call that is not the application's.
  template <typename T, typename Start>
  Result<T> call_uncounted(const Start& start) {
    if (is_inherited()) return make_inherited_error();
    BlockingCall<T> call{*this};
    Lock lock{mutex_};
    blocking_calls_.push_back(call);
    run_or_halt(lock, [&] {
      start_call(start, /*is_caller_blocked=*/true,
                 Callback<T>{[&call](Result<T> result) { call.complete_call(std::move(result)); }});
      if (!call.result) call.thread_id = gettid();
      wait_for_completion(lock, call.waiter);
    });
    return std::move(*call.result);
  }

  /// Calls `start(now)` under the mutex, then sends what it produced.
  template <typename Start>
  void call_async(const Start& start) {
    if (is_inherited()) return;
    Lock lock{mutex_};
    run_or_halt(lock, [&] {
      start_call(start, BlockedCallerScope::is_active());
      if (batching_thread_ != std::this_thread::get_id() && !is_loop_thread()) apply_effects(lock);
    });
  }

  /// See `rangefs_set_interrupt_check`.
  static void set_interrupt_check(int (*check)()) { interrupt_check_ = check; }

  /// See `Client::begin_batch`.
  void begin_batch() { batching_thread_ = std::this_thread::get_id(); }
  void end_batch() {
    auto thread_id = std::this_thread::get_id();
    batching_thread_.compare_exchange_strong(thread_id, {});
    call_async([](TimePoint /*now*/) {});
  }

  /// The descriptors and the thread of an EventLoop.
  struct LoopLink {
    int epoll = -1;
    int wakeup = -1;
    std::thread::id thread_id;
  };
  /// Moves the sockets to the epoll set of `loop`, or back to the background thread's.
  void set_event_loop(std::optional<LoopLink> loop);
  /// Handles `events`, sends the output and runs the callbacks. Returns true if a call is in
  /// flight.
  bool run_loop_iteration(std::span<const epoll_event> events);

  /// See `Client::poll_replies`.
  bool poll_replies();

  /// Calls `start(now, done)` under the mutex. `done` arranges for
  /// `callback` to run, and to be destroyed, without the mutex.
  template <typename T, typename Start>
  void call_async(Callback<T> callback, const Start& start) {
    if (is_inherited()) return callback ? callback(make_inherited_error()) : void();
    const auto call = std::make_shared<AsyncCall<T>>(*this, std::move(callback));
    ++started_call_count_;
    call_async([&](TimePoint now) {
      call->self = call;
      async_calls_.push_back(*call);
      start(now, Callback<T>{[call](Result<T> result) { call->complete_call(std::move(result)); }});
    });
  }

  /// For a call without the mutex. The leases do not yet reflect its `uncounted_time`.
  [[nodiscard]] PauseDetector::Reading read_clock() const { return pause_detector_.read_clock(); }

  /// True in a child of the process that created this object. The child has neither the thread nor
  /// the lease, and shares the parent's socket, so it must not touch the driver.
  [[nodiscard]] bool is_inherited() const {
    return fork_count_.load(std::memory_order_relaxed) != initial_fork_count_;
  }

  [[nodiscard]] RequestId allocate_request_id() { return RequestId{++request_serial_}; }
  void cancel(RequestId id);
  [[nodiscard]] Statistics get_statistics();
  [[nodiscard]] uint64_t get_message_count() const { return message_count_; }
  /// Executes `visit` in each core, under the mutex.
  void visit_cores(absl::FunctionRef<void(CoreState&)> visit);
  /// The application's calls that have left the fast path. An asynchronous one is finished when its
  /// callback has returned.
  [[nodiscard]] uint64_t get_started_call_count() const { return started_call_count_; }
  [[nodiscard]] uint64_t get_finished_call_count() const { return finished_call_count_; }
  /// The background thread and the blocked callers. They run the application's code only in the
  /// callback of an unfinished call, or of an event.
  [[nodiscard]] std::vector<pid_t> list_waiting_thread_ids();

  /// These require the mutex.
  void defer_action(std::function<void()> action) {
    deferred_actions_.push_back(std::move(action));
  }
  [[nodiscard]] ClientCore& get_core(uint32_t group_index) override;

  ReferralTable referrals{*this};  ///< Requires the mutex.

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Connection;
  struct Channel;

  struct Waiter {
    bool is_done = false;
    /// How often all other blocking calls have completed while it polls.
    uint64_t overtaking_count = 0;
    std::condition_variable* condition = nullptr;  ///< Set while it waits without the sockets.
  };

  template <typename T>
  struct BlockingCall final : PendingCall {
    explicit BlockingCall(Driver& owner) : driver(owner) {}
    void fail_call(const Error& error) override { complete_call(tl::make_unexpected(error)); }
    void complete_call(Result<T> value) {
      result.emplace(std::move(value));
      unlink();
      driver.wake_waiter(waiter);
    }

    Driver& driver;
    Waiter waiter;
    std::optional<Result<T>> result;
  };

  template <typename T>
  struct AsyncCall final : PendingCall {
    AsyncCall(Driver& owner, Callback<T> function) : driver(owner), callback(std::move(function)) {}
    /// Without the mutex, and after the call is unlinked.
    void fail_call(const Error& error) override {
      if (!result) result.emplace(tl::make_unexpected(error));
      run_callback();
    }
    void complete_call(Result<T> value) {
      if (result) return;
      result.emplace(std::move(value));
      driver.defer_action([this] { run_callback(); });
      unlink();
    }
    void run_callback() {
      const auto reference = std::move(self);
      const absl::Cleanup count_call = [this] { ++driver.finished_call_count_; };
      if (callback) std::exchange(callback, nullptr)(std::move(*result));
    }
    void discard_call() override { const auto reference = std::move(self); }

    Driver& driver;
    Callback<T> callback;
    std::optional<Result<T>> result;
    std::shared_ptr<AsyncCall> self;  ///< Until the callback has run.
  };

  /// Keeps pthread_cancel from unwinding a thread inside the driver.
  [[nodiscard]] static auto defer_cancellation() {
    int state = 0;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    return absl::Cleanup{[state] { pthread_setcancelstate(state, nullptr); }};
  }

  /// Runs `action`, which ends with `lock` held. Ends all calls if the client halts.
  void run_or_halt(Lock& lock, absl::FunctionRef<void()> action);
  void halt_client(Lock& lock);
  void start_call(const auto& start, bool is_caller_blocked, auto... callback) {
    const TimePoint now = update_clock();
    core_options_.shared_state->is_caller_blocked = is_caller_blocked;
    start(now, std::move(callback)...);
    core_options_.shared_state->is_caller_blocked = false;
  }
  [[nodiscard]] bool is_halted() const { return core_options_.shared_state->is_halted; }
  /// Returns the time, after it has told the cores of any pause. Requires the mutex.
  TimePoint update_clock();
  void run_deferred_actions(Lock& lock);

  static tl::unexpected<Error> make_inherited_error();
  Result<void> start();
  Channel& add_channel(std::vector<Endpoint> endpoints);
  /// `store_id` is empty if it is unknown.
  Result<uint32_t> add_channel_for_store(const std::string& store_id,
                                         std::vector<Endpoint> endpoints);
  /// Implements `CoreOptions::verify_process_exit`.
  std::optional<ProcessExitProof> verify_process_exit(std::string_view name);
  void attach_connection(Channel& channel, ServerStream server);
  void switch_to_new_primary(Channel& channel);
  void detach_connection(Channel& channel);
  /// Returns when to call it again, unless the channel's state changes first.
  TimePoint ensure_connection(Channel& channel);
  void start_reconnect(Channel& channel);
  /// Blocks. The mutex must not be held.
  void reconnect_channel(Channel& channel, bool has_state, TimePoint deadline);
  [[nodiscard]] uint32_t get_group_count() const override { return channels_.size(); }
  Result<uint32_t> find_or_add_group(const Referral& referral) override;
  [[nodiscard]] std::string get_store_id(uint32_t group_index) override;
  void replace_group_servers(uint32_t group_index, const Referral& referral) override;

  void wait_for_completion(Lock& lock, Waiter& waiter);
  /// Shuts the client down if a server is unreachable and the interrupt check asks for it.
  void check_for_interrupt(Lock& lock, TimePoint wait_start_time);
  void wake_waiter(Waiter& waiter);
  void run_background_thread();
  /// Waits for the events of `epoll` without the mutex, and handles them.
  void poll_events(Lock& lock, int epoll, int timeout_ms = -1);
  void handle_events(Lock& lock, std::span<const epoll_event> events);
  [[nodiscard]] bool is_loop_thread() const {
    return loop_ && loop_->thread_id == std::this_thread::get_id();
  }
  /// Also for EPOLLOUT, on the background thread, while the socket is full.
  [[nodiscard]] bool watch_for_receiver(const Channel& channel) const;
  void unwatch_for_receiver(const Connection& connection) const;
  [[nodiscard]] bool set_blocked(const Channel& channel, bool is_blocked) const;
  void receive_records(Lock& lock, Channel& channel);
  void send_output(Lock& lock, Channel& channel);
  /// Sends output, runs deferred actions and arms the timer. May release the mutex meanwhile.
  void apply_effects(Lock& lock);
  void arm_timer(TimePoint deadline);
  /// Runs the cores until `is_done`. Returns false if `get_deadline()` passes first.
  bool wait_until(Lock& lock, absl::FunctionRef<bool()> is_done,
                  absl::FunctionRef<TimePoint()> get_deadline);

  static inline std::atomic<uint32_t> fork_count_{0};
  static inline std::atomic<int (*)()> interrupt_check_{nullptr};
  const uint32_t initial_fork_count_ = fork_count_;
  std::atomic<uint64_t> message_count_{0};  // The sum of the cores' `Statistics::message_count`.

  const uid_t initial_user_id_ = geteuid();
  ClientOptions options_;
  DetectionLink detection_;
  std::unique_ptr<InstanceFile> instance_file_;  // May be null.
  CoreOptions core_options_;
  std::optional<TlsSettings> tls_;
  std::atomic<uint64_t> request_serial_{0};
  std::atomic<uint64_t> started_call_count_{0};
  std::atomic<uint64_t> finished_call_count_{0};
  std::atomic<std::thread::id> batching_thread_;

  UniqueFd caller_epoll_;
  UniqueFd background_epoll_;
  UniqueFd caller_wakeup_;
  UniqueFd timer_;
  std::thread background_thread_;
  std::atomic<pid_t> background_thread_id_ = 0;
  std::once_flag shutdown_flag_;

  std::mutex mutex_;
  std::vector<std::unique_ptr<Channel>> channels_;
  std::vector<std::function<void()>> deferred_actions_;
  PendingCall::List blocking_calls_;
  PendingCall::List async_calls_;
  PauseDetector pause_detector_;
  bool is_halt_reported_ = false;
  std::thread::id
      dispatching_thread_;  // Runs `deferred_actions_`; one at a time keeps their order.
  std::optional<LoopLink> loop_;
  Waiter* polling_waiter_ = nullptr;
  std::thread::id polling_thread_;
  size_t sleeping_waiter_count_ = 0;  // Pending waiters with a `condition`.
  TimePoint timer_deadline_ = TimePoint::max();
  TimePoint last_receive_time_;
  TimePoint shutdown_progress_time_;
  std::condition_variable progress_;
  bool is_shutting_down_ = false;
  bool is_stopping_ = false;
};

}  // namespace rangefs::client
