#include "client/driver/driver.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/timerfd.h>

#include <boost/pfr/core.hpp>
#include <csignal>
#include <random>

#include "base/check.h"
#include "base/process_status.h"
#include "client/driver/addresses.h"
#include "client/driver/epoll_events.h"
#include "client/driver/library_thread.h"
#include "client/driver/standby_connections.h"
#include "client/fencing/write_fence.h"
#include "client/model/file_state.h"
#include "client/session/errors.h"
#include "net/socket.h"
#include "wire/rpc.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// With several addresses: how long the server may be silent before the others are tried.
constexpr Duration kFailoverTimeout = 1400ms;
/// After a primary has closed the connection, its successor's notice has this long to arrive before
/// the client polls the members.
constexpr Duration kNoticeTimeout = 100ms;
/// Below kLongLockWait, so that a series of lock calls does not set the timer for each.
constexpr Duration kTimerPostponement = 300ms;
constexpr Duration kShutdownTimeout = 2s;
/// Longer than a failover, which a call should outlast.
constexpr Duration kMinInterruptibleWait = 2s;
constexpr std::chrono::milliseconds kInterruptCheckInterval{100};
constexpr Duration kThreadRetryDelay = 100ms;
/// For this long, the background thread serves no other replica group.
constexpr Duration kBackgroundConnectTimeout = 500ms;
/// Room for the largest record behind the start of another. Only the pages in use are resident.
constexpr size_t kReceiveBufferSize = 2 * (kRecordMarkerSize + kMaxRecordSize);
constexpr size_t kMaxReceiveSize = kReceiveBufferSize / 2;
/// Above what the streams of one large write need.
constexpr size_t kMaxIdleOutputCapacity = size_t{32} << 20;
constexpr size_t kMaxNameSize = 256;
/// Keeps a steady stream of callbacks from capturing an application's thread, or from keeping the
/// background thread away from the sockets and the timer.
constexpr int kMaxCallerBatchCount = 4;
constexpr uint64_t kMaxOvertakingCount = 2;

/// Returns the size of the complete fragments at the start of `input`. An oversized one counts as
/// complete, so that the assembler rejects it.
size_t get_complete_size(std::string_view input) {
  constexpr uint32_t kSizeMask = 0x7fffffff;
  size_t size = 0;
  for (uint32_t marker = 0; XdrReader{input.substr(size)}(marker);) {
    if ((marker & kSizeMask) > kMaxRecordSize) return input.size();
    const size_t end = size + kRecordMarkerSize + (marker & kSizeMask);
    if (end > input.size()) break;
    size = end;
  }
  return size;
}

Credentials get_process_credentials() {
  std::vector<gid_t> groups(std::max(getgroups(0, nullptr), 0));
  groups.resize(std::max(getgroups(static_cast<int>(groups.size()), groups.data()), 0));
  return {geteuid(), getegid(), std::move(groups)};
}

/// The user that a server on this host sees: the process's when it created `socket`.
uid_t get_socket_owner(int socket) {
  struct stat status {};
  RANGEFS_CHECK(fstat(socket, &status) == 0);
  return status.st_uid;
}

/// Whether a socket that this thread creates now belongs to `user_id`.
bool is_current_user(uid_t user_id) {
  // With an invalid ID, setfsuid only returns the current one.
  return geteuid() == user_id && static_cast<uid_t>(setfsuid(static_cast<uid_t>(-1))) == user_id;
}

/// Returns false if an allocation of `action` fails.
bool has_enough_memory(absl::FunctionRef<void()> action) {
  try {
    action();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

CoreOptions make_core_options(const ClientOptions& options, const InstanceFile* instance_file,
                              uint64_t process_secret) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  std::random_device device;
  const uint64_t instance_id = std::uniform_int_distribution<uint64_t>{}(device);
  Credentials credentials = options.credentials.value_or(get_process_credentials());
  credentials.process_id = 0;
  const std::string_view name =
      options.name.empty() ? program_invocation_short_name : options.name.c_str();
  const std::string token =
      instance_file != nullptr ? instance_file->get_token() : fmt::format("{:016x}", instance_id);
  return {.client_owner = fmt::format("{} on {} pid {} {}", name.substr(0, kMaxNameSize),
                                      host_name.data(), getpid(), token),
          .verifier = instance_id,
          .machine_name = host_name.data(),
          .process_id = static_cast<uint32_t>(getpid()),
          .credentials = std::move(credentials),
          .use_delegations = options.use_delegations,
          .may_revoke_processes = options.on_process_revoked != nullptr,
          .wants_change_reports = options.on_files_changed != nullptr,
          .reports_acls = options.reports_acls,
          .serves_other_processes = options.serves_other_processes,
          .process_secret = process_secret,

          .shared_state = std::make_shared<SharedState>(options.cache_size)};
}

}  // namespace

struct Driver::Connection {
  Connection(Stream connected_stream, std::shared_ptr<char[]> input_buffer)
      : stream(std::move(connected_stream)), input(std::move(input_buffer)) {}

  /// Requires that all output is sent.
  void release_large_buffers() {
    if (output.capacity() + unsent_output.capacity() <= kMaxIdleOutputCapacity) return;
    std::string{}.swap(output);
    std::string{}.swap(unsent_output);
    sent_size = 0;
  }

  Stream stream;
  uid_t user_id = get_socket_owner(stream.get_descriptor());

  std::mutex receive_mutex;  // Guards the next three members. Taken before the driver's mutex.
  RecordAssembler assembler;
  std::shared_ptr<char[]> input;  // Of kReceiveBufferSize bytes.

  size_t input_size = 0;  // Of an incomplete fragment, which is completed in place without a copy.

  std::string output;
  bool is_sending = false;  // A thread owns the next two members, without the mutex.
  std::string unsent_output;
  size_t sent_size = 0;
  bool is_blocked = false;  // The socket is full.
};

struct Driver::Channel final : CoreEffects {
  Channel(Driver& owner, const CoreOptions& options, std::vector<Endpoint> endpoints)
      : driver(owner),
        index(options.group_index),
        connector(std::move(endpoints), owner.tls_),
        standbys(owner.tls_, owner.background_epoll_.get(), kStandbyEventOffset + index),
        core(options, *this) {}

  void send_record(std::span<const std::byte> record) override {
    const uint64_t count = core.get_message_count();
    driver.message_count_ += count - std::exchange(published_message_count, count);
    if (connection)
      connection->output.append(reinterpret_cast<const char*>(record.data()), record.size());
  }
  void expect_next_call() override {
    if (connection) delay_acknowledgements(connection->stream.get_descriptor());
  }
  void drop_connection() override {
    if (core.has_open_files())
      connector.skip_last_endpoint_until(BootClock::now() + kFailoverTimeout / 4);
    driver.detach_connection(*this);
  }
  [[nodiscard]] bool has_user_changed() const override {
    return connection && connection->user_id != driver.initial_user_id_;
  }
  [[nodiscard]] bool is_expected_store(std::string_view server_scope) override {
    const std::string store_id = connector.get_expected_store_id();
    return store_id.empty() || store_id == absl::BytesToHexString(std::string{server_scope});
  }

  [[nodiscard]] std::string get_own_identity() const override { return own_identity; }
  [[nodiscard]] bool expects_failover_notice() const override {
    return standbys.has_all_standbys();
  }
  void report_long_wait() override { driver.detection_.report_long_wait(); }
  void report_event(const Event& event) override {
    if (!driver.options_.on_event) return;
    WriteFence* held_fence = nullptr;
    if (driver.options_.serves_other_processes && event.lock_count > 0) {
      held_fence = &get_write_fence(*driver.core_options_.shared_state);
      held_fence->add_holders(1);
    }
    driver.defer_action([this, event, held_fence] {
      driver.options_.on_event(event);
      if (held_fence != nullptr) held_fence->remove_holder();
    });
  }
  /// The transfer of a large record on a slow link is not silence.
  void record_progress(TimePoint now) {
    core.execute(now, [](CoreState& state) { state.session.record_input(); });
  }
  void handle_timer(TimePoint now) {
    if (connection && core.has_calls_in_flight() &&
        is_draining_backlog(connection->stream.get_descriptor(), kFailoverTimeout / 4)) {
      record_progress(now);
    }
    core.handle_timer(now);
    if (now >= standbys.get_connect_time()) {
      standbys.connect_missing(connector.list_candidates(), now);
    }
  }
  void handle_connection_failure(TimePoint now) {
    driver.detach_connection(*this);
    if (standbys.has_all_standbys()) reconnect_time = now + kNoticeTimeout;
    core.handle_disconnect(now);
  }
  void record_group_use(const std::string& server_scope) override {
    InstanceFile::Group group{server_scope};
    for (const Endpoint& endpoint : connector.get_endpoints()) {
      group.addresses.push_back(format_endpoint(endpoint));
    }
    if (driver.instance_file_) driver.instance_file_->add_group(group);
  }
  void record_unbounded_changes() override {
    if (driver.instance_file_) driver.instance_file_->record_unbounded_changes();
  }
  void revoke_process(uint32_t process_id) override {
    driver.defer_action(
        [&options = driver.options_, process_id] { options.on_process_revoked(process_id); });
  }
  Duration recall_directory(const DirectoryPart& part) override {
    const auto& on_recall = driver.options_.on_directory_recall;
    return on_recall ? on_recall(part) : Duration{};
  }
  void report_changed_files(uint32_t group_index) override {
    if (!driver.options_.on_files_changed) return;
    driver.defer_action(
        [&options = driver.options_, group_index] { options.on_files_changed(group_index); });
  }
  nfs::ProcessDescription describe_process(uint32_t process_id) override {
    const auto status = get_recent_process_status(static_cast<pid_t>(process_id));
    if (!status) return {process_id};
    return {static_cast<uint32_t>(status->process_id), status->uid,
            get_recent_process_name(status->process_id)};
  }

  Driver& driver;
  uint32_t index;
  Connector connector;
  StandbyConnections standbys;
  std::thread connector_thread;
  TimePoint reconnect_time;  ///< The earliest.
  std::string own_identity;  ///< On the latest connection.
  /// Of the servers that this channel has used. Absent if one of them did not name itself.
  std::optional<uint64_t> highest_epoch = 0;
  bool is_connecting = false;
  bool is_thread_failure_reported = false;
  bool needs_background_connect = false;  ///< `connector_thread` could not be started.
  uint64_t published_message_count = 0;
  std::shared_ptr<Connection> connection;
  /// Passes from one connection to the next. Unmapping it cost a sixth of a client's failover.
  std::shared_ptr<char[]> input_buffer;
  ClientCore core;
};

Driver::Driver(ClientOptions options, DetectionLink detection)
    : options_(std::move(options)),
      detection_(detection),
      instance_file_(options_.serves_other_processes ? nullptr : InstanceFile::create()),
      core_options_(make_core_options(options_, instance_file_.get(), detection.process_secret)) {
  static std::once_flag registration_flag;
  std::call_once(registration_flag,
                 [] { pthread_atfork(nullptr, nullptr, [] { ++fork_count_; }); });
}

tl::unexpected<Error> Driver::make_inherited_error() {
  return tl::make_unexpected(
      Error{.code = ErrorCode::kShutDown, .detail = "the client was inherited through fork"});
}

Driver::~Driver() {
  async_calls_.clear_and_dispose([](PendingCall* call) { call->discard_call(); });
  if (!is_halted()) return;
  // Abseil's containers cannot be destroyed after a failed allocation, so the cores are leaked.
  for (auto& channel : channels_) {
    channel->input_buffer.reset();
    std::ignore = channel.release();
  }
}

void Driver::run_or_halt(Lock& lock, absl::FunctionRef<void()> action) {
  const auto cancellation_guard = defer_cancellation();
  try {
    action();
  } catch (const std::bad_alloc&) {
    core_options_.shared_state->is_halted = true;
    if (!lock.owns_lock()) lock.lock();
  }
  if (is_halted()) halt_client(lock);
}

void Driver::halt_client(Lock& lock) {
  // Only the end of this process fences the processes that it serves.
  RANGEFS_CHECK(!options_.serves_other_processes && "out of memory");
  if (!std::exchange(is_halt_reported_, true)) {
    for (const auto& channel : channels_) {
      channel->connector.cancel();
      channel->standbys.close_all();
      detach_connection(*channel);
      channel->core.report_halt(BootClock::now());
    }
  }
  const Error error{.code = ErrorCode::kShutDown, .detail = "out of memory"};  // Not allocated.
  while (!blocking_calls_.empty()) blocking_calls_.front().fail_call(error);
  progress_.notify_all();
  // Otherwise that thread comes here afterwards.
  if (dispatching_thread_ != std::thread::id{}) return;
  while (!deferred_actions_.empty() || !async_calls_.empty()) {
    run_deferred_actions(lock);
    if (async_calls_.empty()) continue;
    PendingCall& call = async_calls_.front();
    call.unlink();
    dispatching_thread_ = std::this_thread::get_id();
    lock.unlock();
    has_enough_memory([&] { call.fail_call(error); });
    lock.lock();
    dispatching_thread_ = {};
  }
}

TimePoint Driver::update_clock() {
  const auto [now, uncounted_time] = pause_detector_.take_reading();
  if (uncounted_time == Duration::zero()) return now;
  for (const auto& channel : channels_) channel->core.record_pause(now, uncounted_time);
  return now;
}

Result<std::shared_ptr<Driver>> Driver::create(ClientOptions options, DetectionLink detection) {
  // A forked child cannot destroy the parent's threads, so it leaves the object alone.
  std::shared_ptr<Driver> driver{new Driver{std::move(options), detection}, [](Driver* unused) {
                                   if (!unused->is_inherited()) delete unused;
                                 }};
  const auto cancellation_guard = defer_cancellation();
  Result<void> started;
  if (!has_enough_memory([&] { started = driver->start(); }) || driver->is_halted()) {
    driver->core_options_.shared_state->is_halted = true;
    started = tl::make_unexpected(make_errno_error(ENOMEM));
  }
  if (!started) {
    driver->shut_down();
    return tl::make_unexpected(std::move(started.error()));
  }
  return driver;
}

Result<void> Driver::start() {
  auto endpoints = parse_addresses(options_.addresses);
  if (!endpoints) return tl::make_unexpected(endpoints.error());
  if (const auto& tls = options_.tls) {
    auto context =
        TlsContext::create(TlsRole::kClient, {tls->certificate_file, tls->key_file, tls->ca_file});
    if (!context) return tl::make_unexpected(make_errno_error(EINVAL, context.error().message));
    tls_ = {std::move(*context), tls->server_name,
            !std::ranges::all_of(*endpoints, &Endpoint::is_unix)};
  }
  caller_epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  background_epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  caller_wakeup_.reset(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  timer_.reset(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  // Both are edge-triggered, so neither needs to be read.
  if (!caller_epoll_ || !background_epoll_ || !caller_wakeup_ || !timer_ ||
      !watch_descriptor(caller_epoll_.get(), caller_wakeup_.get(), EPOLLIN | EPOLLET,
                        kWakeupEvent) ||
      !watch_descriptor(background_epoll_.get(), timer_.get(), EPOLLIN | EPOLLET, kTimerEvent)) {
    return tl::make_unexpected(make_errno_error(errno, "creating the client's descriptors"));
  }

  const TimePoint now = BootClock::now();
  const TimePoint deadline = now + std::min<Duration>(options_.connect_timeout, 24h * 365);
  Channel& channel = add_channel(std::move(*endpoints));
  Result<ServerStream> stream = channel.connector.connect_and_select_store(deadline);
  if (!stream) return tl::make_unexpected(stream.error());

  Lock lock{mutex_};
  Result<std::thread> thread = start_thread([this] { run_background_thread(); });
  if (!thread) return tl::make_unexpected(thread.error());
  background_thread_ = std::move(*thread);
  if (stream->members && !options_.connects_to_all_groups) {
    referrals.fetch_referrals_at_connect(BootClock::now());
  }
  attach_connection(channel, std::move(*stream));
  std::optional<Error> error;
  wait_until(
      lock,
      [&] {
        error = channel.core.get_final_error();
        return error || channel.core.is_ready() || !channel.core.needs_connection();
      },
      [&] { return deadline; });
  if (!error && !channel.core.needs_connection()) return {};
  if (channel.core.is_ready()) {
    referrals.fetch_referrals(BootClock::now());
    wait_until(
        lock, [&] { return !referrals.is_fetching(); }, [&] { return deadline; });
    if (options_.connects_to_all_groups) referrals.connect_all_groups(BootClock::now());
    apply_effects(lock);
    return {};
  }
  Error result = error.value_or(Error{.code = ErrorCode::kConnectionFailed});
  result.detail = fmt::format("{}: {}", fmt::join(options_.addresses, ","),
                              result.detail.empty() ? "creating a session" : result.detail);
  channel.core.abort(result);
  return tl::make_unexpected(std::move(result));
}

void Driver::shut_down() {
  if (is_inherited()) return;
  const auto cancellation_guard = defer_cancellation();
  std::call_once(shutdown_flag_, [this] {
    Lock lock{mutex_};
    const TimePoint start_time = BootClock::now();
    is_shutting_down_ = true;
    size_t pending_count = channels_.size();
    run_or_halt(lock, [&] {
      if (!background_thread_.joinable()) return;
      for (const auto& channel : channels_) {
        channel->core.shut_down(start_time, [&](const Result<void>&) { --pending_count; });
      }
      wait_until(
          lock, [&] { return pending_count == 0; },
          [&] { return std::max(start_time, shutdown_progress_time_) + kShutdownTimeout; });
    });
    // Otherwise the file stays, so that a successor can release what is left at a server.
    if (instance_file_ && (pending_count == 0 || !background_thread_.joinable())) {
      instance_file_->remove_file();
    }
    is_stopping_ = true;
    run_or_halt(lock, [&] {
      for (const auto& channel : channels_) {
        channel->core.abort({.code = ErrorCode::kShutDown});
        channel->connector.cancel();
        channel->standbys.close_all();
        detach_connection(*channel);
      }
      apply_effects(lock);
    });
    // The deadlock detector's thread may be running callbacks, and the caller cannot join it.
    while (dispatching_thread_ != std::thread::id{}) progress_.wait_for(lock, 1ms);
    instance_file_.reset();
    if (timer_) arm_timer(start_time);
    lock.unlock();
    if (background_thread_.joinable()) background_thread_.join();
    for (const auto& channel : channels_) {
      if (channel->connector_thread.joinable()) channel->connector_thread.join();
      channel->standbys.join_thread();
    }
  });
}

bool Driver::wait_until(Lock& lock, absl::FunctionRef<bool()> is_done,
                        absl::FunctionRef<TimePoint()> get_deadline) {
  apply_effects(lock);
  while (!is_done()) {
    const Duration remaining = get_deadline() - BootClock::now();
    if (remaining <= Duration::zero() || is_halted()) return false;
    progress_.wait_for(lock, remaining);
  }
  return true;
}

Driver::Channel& Driver::add_channel(std::vector<Endpoint> endpoints) {
  CoreOptions options = core_options_;
  options.group_index = static_cast<uint32_t>(channels_.size());
  options.verify_process_exit = [this](std::string_view name) { return verify_process_exit(name); };
  // Two groups may turn out to be one server, where each core must still be its own client.
  if (options.group_index > 0) options.client_owner += fmt::format(".{}", options.group_index);
  if (endpoints.size() > 1) options.failover_timeout = kFailoverTimeout;
  return *channels_.emplace_back(std::make_unique<Channel>(*this, options, std::move(endpoints)));
}

ClientCore& Driver::get_core(uint32_t group_index) {
  return channels_[group_index < channels_.size() ? group_index : 0]->core;
}

Result<uint32_t> Driver::find_or_add_group(const Referral& referral) {
  auto endpoints = parse_location_servers(referral.servers);
  if (!endpoints) return tl::make_unexpected(endpoints.error());
  for (const auto& channel : channels_) {
    const std::string known_id = get_store_id(channel->index);
    if (!known_id.empty() && !referral.store_id.empty() && known_id != referral.store_id) continue;
    const std::vector<Endpoint> known = channel->connector.get_endpoints();
    if (std::ranges::find_first_of(known, *endpoints) != known.end()) return channel->index;
  }
  return add_channel_for_store(referral.store_id, std::move(*endpoints));
}

std::string Driver::get_store_id(uint32_t group_index) {
  const std::string store_id = channels_[group_index]->connector.get_expected_store_id();
  const Session& session = core_options_.shared_state->cores[group_index]->session;
  return store_id.empty() && session.is_server_rangefs()
             ? absl::BytesToHexString(session.get_server_scope())
             : store_id;
}

std::optional<ProcessExitProof> Driver::verify_process_exit(std::string_view name) {
  auto contents = InstanceFile::verify_process_exit(name);
  if (!contents) return std::nullopt;
  ProcessExitProof proof{.token = std::move(contents->token),
                         .has_bounded_changes = contents->has_bounded_changes,
                         .has_siblings = contents->has_siblings};
  if (contents->groups.size() <= 1) return proof;
  for (const InstanceFile::Group& group : contents->groups) {
    // The group may have moved since, and another one may have its addresses.
    const std::string store_id = absl::BytesToHexString(group.server_scope);
    const auto known = std::ranges::find_if(
        channels_, [&](const auto& channel) { return get_store_id(channel->index) == store_id; });
    const Result<uint32_t> index =
        known != channels_.end()
            ? (*known)->index
            : parse_addresses(group.addresses)
                  .and_then(std::bind_front(&Driver::add_channel_for_store, this, store_id));
    if (!index) return std::nullopt;
    proof.group_indexes.push_back(*index);
  }
  referrals.set_idle_timeouts();
  return proof;
}

Result<uint32_t> Driver::add_channel_for_store(const std::string& store_id,
                                               std::vector<Endpoint> endpoints) {
  if (is_shutting_down_) return tl::make_unexpected(Error{.code = ErrorCode::kShutDown});
  Channel& channel = add_channel(std::move(endpoints));
  channel.connector.set_expected_store_id(store_id);
  return channel.index;
}

void Driver::replace_group_servers(uint32_t group_index, const Referral& referral) {
  auto endpoints = parse_location_servers(referral.servers);
  if (endpoints && group_index > 0) {
    channels_[group_index]->connector.set_expected_store_id(referral.store_id);
    channels_[group_index]->connector.replace_endpoints(std::move(*endpoints));
  }
}

void Driver::cancel(RequestId id) {
  call_async([&](TimePoint now) {
    for (const auto& channel : channels_) channel->core.cancel(id, now);
  });
}

void Driver::visit_cores(absl::FunctionRef<void(CoreState&)> visit) {
  call_async([&](TimePoint now) {
    for (const auto& channel : channels_) channel->core.execute(now, visit);
  });
}

std::vector<pid_t> Driver::list_waiting_thread_ids() {
  std::vector<pid_t> thread_ids{background_thread_id_};
  const Lock lock{mutex_};
  for (const PendingCall& call : blocking_calls_) thread_ids.push_back(call.thread_id);
  return thread_ids;
}

Statistics Driver::get_statistics() {
  if (is_inherited()) return {};
  const Lock lock{mutex_};
  Statistics total;
  for (const auto& channel : channels_) {
    std::array<uint64_t, boost::pfr::tuple_size_v<Statistics>> counts{};
    boost::pfr::for_each_field(channel->core.get_statistics(),
                               [&](uint64_t count, size_t index) { counts[index] = count; });
    boost::pfr::for_each_field(total, [&](uint64_t& sum, size_t index) { sum += counts[index]; });
  }
  return total;
}

void Driver::attach_connection(Channel& channel, ServerStream server) {
  const TimePoint now = BootClock::now();
  channel.standbys.set_primary(server, now);
  channel.own_identity = server.tls_context ? server.tls_context->get_own_identity() : "";
  channel.reconnect_time = {};
  if (server.member_name.empty()) {
    channel.highest_epoch.reset();
  } else if (channel.highest_epoch && server.members->version > *channel.highest_epoch) {
    channel.highest_epoch = server.members->version;
    channel.core.execute(now, [](CoreState& core) { core.session.expect_new_primary(); });
  }
  // Another thread may still be reading from the previous connection.
  if (channel.input_buffer.use_count() != 1) {
    channel.input_buffer = std::make_unique_for_overwrite<char[]>(kReceiveBufferSize);
  }
  channel.connection = std::make_shared<Connection>(std::move(server.stream), channel.input_buffer);
  const int socket = channel.connection->stream.get_descriptor();
  // The kernel offers an exclusive event to the sets in this order.
  if (!watch_descriptor(caller_epoll_.get(), socket, EPOLLIN | EPOLLEXCLUSIVE, channel.index) ||
      !watch_for_receiver(channel)) {
    return detach_connection(channel);
  }
  channel.core.handle_connect(now);
}

// No reply of the previous primary is handled once the reclaim has begun.
void Driver::switch_to_new_primary(Channel& channel) {
  const TimePoint now = BootClock::now();
  std::optional<ServerStream> server = channel.standbys.take_new_primary(now);
  if (!server) return;
  if (channel.connection) {
    reset_at_close(channel.connection->stream);
    detach_connection(channel);
    channel.core.handle_disconnect(now);
  }
  channel.reconnect_time = {};
  if (channel.core.needs_connection() && channel.connector.adopt_server(*server)) {
    attach_connection(channel, std::move(*server));
  }
}

bool Driver::watch_for_receiver(const Channel& channel) const {
  const int socket = channel.connection->stream.get_descriptor();
  const uint32_t output_event = channel.connection->is_blocked ? uint32_t{EPOLLOUT} : 0;
  if (!loop_) {
    return watch_descriptor(background_epoll_.get(), socket,
                            EPOLLIN | EPOLLEXCLUSIVE | output_event, channel.index);
  }
  return watch_descriptor(loop_->epoll, socket, EPOLLIN | EPOLLEXCLUSIVE, channel.index) &&
         (output_event == 0 ||
          watch_descriptor(background_epoll_.get(), socket, output_event, channel.index));
}

void Driver::unwatch_for_receiver(const Connection& connection) const {
  const int socket = connection.stream.get_descriptor();
  if (loop_) unwatch_descriptor(loop_->epoll, socket);
  if (!loop_ || connection.is_blocked) unwatch_descriptor(background_epoll_.get(), socket);
}

// An exclusive registration cannot be modified.
bool Driver::set_blocked(const Channel& channel, bool is_blocked) const {
  unwatch_for_receiver(*channel.connection);
  channel.connection->is_blocked = is_blocked;
  return watch_for_receiver(channel);
}

void Driver::set_event_loop(std::optional<LoopLink> loop) {
  Lock lock{mutex_};
  apply_effects(lock);
  for (const auto& channel : channels_) {
    if (channel->connection) unwatch_for_receiver(*channel->connection);
  }
  loop_ = loop;
  for (const auto& channel : channels_) {
    if (!channel->connection || watch_for_receiver(*channel)) continue;
    detach_connection(*channel);
    channel->core.handle_disconnect(BootClock::now());
  }
  while (dispatching_thread_ != std::thread::id{}) progress_.wait_for(lock, 1ms);
  apply_effects(lock);
}

bool Driver::run_loop_iteration(std::span<const epoll_event> events) {
  Lock lock{mutex_};
  run_or_halt(lock, [&] { handle_events(lock, events); });
  return std::ranges::any_of(
      channels_, [](const auto& channel) { return channel->core.has_calls_in_flight(); });
}

void Driver::detach_connection(Channel& channel) {
  const std::shared_ptr<Connection> connection = std::move(channel.connection);
  if (!connection) return;
  unwatch_descriptor(caller_epoll_.get(), connection->stream.get_descriptor());
  unwatch_for_receiver(*connection);
  connection->stream.shut_down();
}

void Driver::reconnect_channel(Channel& channel, bool has_state, TimePoint deadline) {
  const auto report_error = [&](const std::string& message) {
    Lock lock{mutex_};
    if (is_stopping_ || is_halted()) return;
    channel.report_event({.file = {.group_index = channel.index}, .detail = message});
    // The background thread runs the event, so that this one keeps trying.
    arm_timer(TimePoint{});
  };
  // The group may have moved to other addresses since they were listed.
  const auto refresh_addresses = [&] {
    Lock lock{mutex_};
    if (is_shutting_down_ || channel.index == 0) return;
    run_or_halt(lock, [&] { referrals.refresh_group_servers(BootClock::now(), channel.index); });
    arm_timer(TimePoint{});
  };
  const auto expire_lease = [&] {
    Lock lock{mutex_};
    if (is_stopping_ || is_halted() || channel.connection) return;
    run_or_halt(lock, [&] {
      channel.core.execute(BootClock::now(), [](CoreState& core) { core.session.expire_lease(); });
    });
    arm_timer(TimePoint{});
  };
  Lock lock{mutex_, std::defer_lock};
  run_or_halt(lock, [&] {
    Result<ServerStream> stream = channel.connector.connect(deadline, has_state, report_error,
                                                            refresh_addresses, expire_lease);
    lock.lock();
    channel.is_connecting = false;
    if (is_stopping_ || is_halted()) return;
    if (stream && !channel.connection) attach_connection(channel, std::move(*stream));
    apply_effects(lock);
  });
}

TimePoint Driver::ensure_connection(Channel& channel) {
  if (channel.connection || channel.is_connecting) return TimePoint::max();
  if (!channel.core.needs_connection()) {
    channel.connector.prefer_last_endpoint();
    channel.standbys.close_all();
    channel.input_buffer.reset();
  } else if (BootClock::now() < channel.reconnect_time) {
    return channel.reconnect_time;
  } else {
    start_reconnect(channel);
  }
  return TimePoint::max();
}

void Driver::start_reconnect(Channel& channel) {
  channel.is_connecting = true;
  channel.connector.resume();
  if (channel.index > 0) channel.connector.expire_endpoints();
  // Connecting blocks, so it has a thread of its own, which also outlives its predecessor.
  auto previous = std::make_shared<std::thread>(std::move(channel.connector_thread));
  Result<std::thread> thread =
      start_thread([this, &channel, previous, has_state = channel.core.has_open_files()] {
        if (previous->joinable()) previous->join();
        reconnect_channel(channel, has_state, TimePoint::max());
      });
  channel.connector_thread = std::move(thread ? *thread : *previous);
  const bool was_reported = std::exchange(channel.is_thread_failure_reported, !thread);
  if (thread) return;
  if (!was_reported) {
    channel.report_event(
        {.file = {.group_index = channel.index}, .detail = format_error(thread.error())});
  }
  channel.core.execute(BootClock::now(), [&channel](CoreState& core) {
    core.timers.add_timer(core.now + kThreadRetryDelay,
                          [&channel] { channel.needs_background_connect = true; });
  });
}

void Driver::wait_for_completion(Lock& lock, Waiter& waiter) {
  RANGEFS_CHECK(dispatching_thread_ != std::this_thread::get_id() &&
                "a callback must not make a blocking call");
  apply_effects(lock);
  if (waiter.is_done || is_halted()) return;
  const bool is_interruptible = interrupt_check_ != nullptr && gettid() == getpid();
  const TimePoint start_time = is_interruptible ? BootClock::now() : TimePoint{};
  if (polling_waiter_ == nullptr) {
    polling_waiter_ = &waiter;
    polling_thread_ = std::this_thread::get_id();
    // A long wait leaves the sockets to later calls, whose replies would otherwise wake two
    // threads. With an event loop, this may be the only thread that receives.
    while (!waiter.is_done && (waiter.overtaking_count < kMaxOvertakingCount || is_loop_thread())) {
      poll_events(lock, caller_epoll_.get(),
                  is_interruptible ? static_cast<int>(kInterruptCheckInterval.count()) : -1);
      if (is_interruptible && !waiter.is_done) check_for_interrupt(lock, start_time);
    }
    polling_waiter_ = nullptr;
    if (waiter.is_done) return;
  }
  std::condition_variable condition;
  waiter.condition = &condition;
  ++sleeping_waiter_count_;
  const auto is_done = [&] { return waiter.is_done; };
  if (!is_interruptible) return condition.wait(lock, is_done);
  while (!condition.wait_for(lock, kInterruptCheckInterval, is_done)) {
    check_for_interrupt(lock, start_time);
  }
}

void Driver::check_for_interrupt(Lock& lock, TimePoint wait_start_time) {
  static thread_local bool is_checking = false;  // The check may call the library.
  const auto is_unreachable = [](const auto& channel) {
    return channel->core.needs_connection() && !channel->core.is_ready();
  };
  const auto check = interrupt_check_.load();
  if (check == nullptr || BootClock::now() < wait_start_time + kMinInterruptibleWait ||
      std::ranges::none_of(channels_, is_unreachable) || std::exchange(is_checking, true)) {
    return;
  }
  // A signal handler may release the lock that guards this call.
  get_write_fence(*core_options_.shared_state).unblock_callers();
  lock.unlock();
  const bool is_interrupted = check() != 0;
  is_checking = false;
  // A change that is on its way cannot be withdrawn, so its client's locks must end with it.
  if (is_interrupted) shut_down();
  lock.lock();
}

void Driver::wake_waiter(Waiter& waiter) {
  waiter.is_done = true;
  if (waiter.condition != nullptr) {
    waiter.condition->notify_one();
    if (--sleeping_waiter_count_ == 0 && polling_waiter_ != nullptr) {
      ++polling_waiter_->overtaking_count;
    }
  } else if (&waiter == polling_waiter_ && polling_thread_ != std::this_thread::get_id()) {
    eventfd_write(caller_wakeup_.get(), 1);
  }
}

void Driver::run_background_thread() {
  pthread_setname_np(pthread_self(), "rangefs-client");
  background_thread_id_ = gettid();
  Lock lock{mutex_};
  while (!is_stopping_) {
    poll_events(lock, background_epoll_.get());
    for (size_t index = 0; index < channels_.size() && !is_stopping_; ++index) {
      Channel& channel = *channels_[index];
      if (!std::exchange(channel.needs_background_connect, false)) continue;
      const bool has_state = channel.core.has_open_files();
      lock.unlock();
      reconnect_channel(channel, has_state, BootClock::now() + kBackgroundConnectTimeout);
      lock.lock();
    }
  }
}

void Driver::poll_events(Lock& lock, int epoll, int timeout_ms) {
  EventBuffer buffer;
  lock.unlock();
  const std::span<const epoll_event> events =
      wait_for_epoll(epoll, buffer, /*may_block=*/true, timeout_ms);
  lock.lock();
  run_or_halt(lock, [&] { handle_events(lock, events); });
}

void Driver::handle_events(Lock& lock, std::span<const epoll_event> events) {
  if (is_halted()) return;
  update_clock();
  bool is_timer_due = false;
  for (const epoll_event& event : events) {
    const uint32_t index = event.data.u32;
    is_timer_due = is_timer_due || index == kTimerEvent;
    if (index - kStandbyEventOffset < channels_.size()) {
      switch_to_new_primary(*channels_[index - kStandbyEventOffset]);
    }
    if (index >= channels_.size()) continue;
    Channel& channel = *channels_[index];
    if ((event.events & EPOLLOUT) != 0 && channel.connection && channel.connection->is_blocked &&
        !set_blocked(channel, false)) {
      channel.handle_connection_failure(BootClock::now());
    }
    if (event.events != EPOLLOUT) receive_records(lock, channel);
  }
  // After the sockets, so that a process that was paused does not take the server for silent.
  if (is_timer_due) {
    timer_deadline_ = TimePoint::max();
    for (size_t index = 0; index < channels_.size(); ++index) {
      // The event loop may be blocked, or not have run since the process was paused.
      if (loop_) receive_records(lock, *channels_[index]);
      channels_[index]->handle_timer(BootClock::now());
    }
  }
  apply_effects(lock);
  progress_.notify_all();
}

bool Driver::poll_replies() {
  if (is_inherited()) return false;
  Lock lock{mutex_};
  bool was_waiting = false;
  // Not through an epoll set: that could take an edge that is meant for another thread.
  run_or_halt(lock, [&] {
    for (size_t index = 0; index < channels_.size() && !is_halted(); ++index) {
      if (!channels_[index]->core.has_calls_in_flight()) continue;
      was_waiting = true;
      receive_records(lock, *channels_[index]);
    }
    if (!was_waiting) return;
    apply_effects(lock);
    progress_.notify_all();
  });
  return was_waiting;
}

void Driver::receive_records(Lock& lock, Channel& channel) {
  const std::shared_ptr<Connection> connection = channel.connection;
  // An exclusive event is reported once, so the socket must be drained.
  for (bool has_more = connection != nullptr; has_more;) {
    lock.unlock();
    const std::lock_guard receive_lock{connection->receive_mutex};
    char* const buffer = connection->input.get();
    const auto size =
        connection->stream.read_some({buffer + connection->input_size, kMaxReceiveSize});
    const size_t input_size = connection->input_size + size.value_or(0);
    const size_t complete_size = get_complete_size({buffer, input_size});
    std::string_view input{buffer, complete_size};
    std::string_view record;
    auto outcome = connection->assembler.take_record(input, record);
    lock.lock();
    const TimePoint now = update_clock();
    if (size.value_or(0) > 0) {
      last_receive_time_ = now;
      if (is_shutting_down_ && channel.core.awaits_shutdown_progress())
        shutdown_progress_time_ = now;
    }
    while (outcome == RecordAssembler::Outcome::kRecord && channel.connection == connection) {
      channel.core.handle_record(std::as_bytes(std::span{record}), now);
      outcome = connection->assembler.take_record(input, record);
    }
    if (channel.connection != connection) return;
    if (!size || outcome == RecordAssembler::Outcome::kTooLarge) {
      return channel.handle_connection_failure(now);
    }
    if (*size > 0 && complete_size == 0) channel.record_progress(now);
    connection->input_size = input_size - complete_size;
    if (complete_size > 0) std::memmove(buffer, buffer + complete_size, connection->input_size);
    has_more = *size == kMaxReceiveSize;
  }
}

void Driver::send_output(Lock& lock, Channel& channel) {
  if (!channel.connection || channel.connection->is_sending) return;
  // The socket is from a temporary change of user, and the server would run calls as that user.
  if (channel.has_user_changed() && is_current_user(initial_user_id_)) {
    channel.connector.prefer_last_endpoint();
    detach_connection(channel);
    return channel.core.handle_disconnect(BootClock::now());
  }
  const std::shared_ptr<Connection> reference = channel.connection;
  Connection& connection = *reference;
  while (!connection.is_blocked && !is_halted()) {
    if (connection.sent_size == connection.unsent_output.size()) {
      if (connection.output.empty() && !connection.stream.has_buffered_output()) {
        connection.release_large_buffers();
        return;
      }
      connection.unsent_output.clear();
      connection.unsent_output.swap(connection.output);
      connection.sent_size = 0;
    }
    const auto bytes = std::string_view{connection.unsent_output}.substr(connection.sent_size);
    connection.is_sending = true;
    lock.unlock();
    const NetResult<size_t> size = connection.stream.write_some(bytes);
    lock.lock();
    connection.is_sending = false;
    if (channel.connection != reference) return;
    bool is_usable = size.has_value();
    connection.sent_size += size.value_or(0);
    if (is_usable && (*size < bytes.size() || connection.stream.has_buffered_output())) {
      is_usable = set_blocked(channel, true);
    }
    if (!is_usable) return channel.handle_connection_failure(BootClock::now());
  }
}

void Driver::run_deferred_actions(Lock& lock) {
  dispatching_thread_ = std::this_thread::get_id();
  auto actions = std::exchange(deferred_actions_, {});
  lock.unlock();
  for (auto& action : actions) {
    if (!has_enough_memory([&] { std::exchange(action, nullptr)(); })) {
      core_options_.shared_state->is_halted = true;
    }
  }
  lock.lock();
  dispatching_thread_ = {};
}

void Driver::apply_effects(Lock& lock) {
  // Calls made from callbacks are sent together, after the last callback.
  if (dispatching_thread_ == std::this_thread::get_id()) return;
  for (int batch_count = 0; !is_halted(); ++batch_count) {
    for (size_t index = 0; index < channels_.size(); ++index) send_output(lock, *channels_[index]);
    if (deferred_actions_.empty() || dispatching_thread_ != std::thread::id{}) break;
    if (loop_ && !is_loop_thread()) {
      eventfd_write(loop_->wakeup, 1);
      break;
    }
    if (batch_count >= kMaxCallerBatchCount && !is_stopping_ && !loop_) {
      arm_timer(TimePoint{});  // The background thread continues, after the other events.
      break;
    }
    run_deferred_actions(lock);
  }
  if (is_stopping_ || is_halted()) return;
  TimePoint deadline = TimePoint::max();
  for (const auto& channel : channels_) {
    deadline = std::min(deadline, ensure_connection(*channel));
    deadline = std::min(
        {deadline, channel->core.get_next_deadline(), channel->standbys.get_connect_time()});
  }
  // A timer that is too early saves a system call per request. It is postponed only when it is
  // about to cause a wakeup, which costs twenty times as much. One that is due may have other work.
  if (deadline < timer_deadline_) return arm_timer(deadline);
  if (deadline - kTimerPostponement > timer_deadline_ && timer_deadline_ > last_receive_time_ &&
      timer_deadline_ < last_receive_time_ + kTimerPostponement) {
    arm_timer(deadline);
  }
}

void Driver::arm_timer(TimePoint deadline) {
  timer_deadline_ = deadline;
  const auto nanoseconds = std::max<int64_t>(deadline.time_since_epoch().count(), 1);
  const itimerspec value{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  RANGEFS_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &value, nullptr) == 0);
}

}  // namespace rangefs::client
