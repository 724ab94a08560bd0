#include "server/connection_set.h"

#include <absl/container/inlined_vector.h>
#include <sys/eventfd.h>

#include "base/switch.h"

namespace rangefs {
namespace {

/// One read per connection and iteration, so that a busy connection cannot starve the others. One
/// that fills it gets the whole buffer next: it has large records, or is a mount with many
/// programs.
constexpr size_t kReadSize = 32 << 10;
/// A loop with this many queued writes gets none for other loops' connections.
const size_t kMaxSharedQueueSize = get_switch("RFS_SHARE", 8);
constexpr size_t kMaxEventCount = 64;
/// In an epoll event, instead of a connection's ID.
constexpr uint64_t kWakeupId = 0;

thread_local ConnectionSet* own_set = nullptr;

std::span<const epoll_event> receive_events(const UniqueFd& epoll, std::span<epoll_event> buffer,
                                            int timeout_ms) {
  const int count = epoll_wait(epoll.get(), buffer.data(), buffer.size(), timeout_ms);
  return buffer.first(std::max(count, 0));
}

}  // namespace

NetResult<std::unique_ptr<ConnectionSet>> ConnectionSet::create(TransportContext& context) {
  UniqueFd epoll(epoll_create1(EPOLL_CLOEXEC));
  UniqueFd wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Not edge-triggered: another loop could take the edge from the one that waits.
  epoll_event event{.events = EPOLLIN, .data = {.u64 = kWakeupId}};
  if (!epoll || !wakeup || epoll_ctl(epoll.get(), EPOLL_CTL_ADD, wakeup.get(), &event) != 0) {
    return make_system_error(errno, "cannot create an event loop");
  }
  return std::unique_ptr<ConnectionSet>(
      new ConnectionSet(context, std::move(epoll), std::move(wakeup)));
}

ConnectionSet::ConnectionSet(TransportContext& context, UniqueFd epoll, UniqueFd wakeup)
    : context_(context), epoll_(std::move(epoll)), wakeup_(std::move(wakeup)) {}

void ConnectionSet::add_connection(AcceptedSocket accepted) {
  const auto entry = std::make_shared<Entry>();
  const std::lock_guard input_lock(entry->input_mutex);
  std::unique_lock lock(mutex_);
  const uint64_t id = ++last_connection_id_;
  auto connection = std::make_shared<SocketConnection>(std::move(accepted), context_, *this, id);
  entry->connection = connection.get();
  entry->handle = std::move(connection);
  entries_[id] = entry;
  ++connection_count_;
  lock.unlock();
  epoll_event event{.events = EPOLLIN, .data = {.u64 = id}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, entry->connection->get_descriptor(), &event) != 0) {
    disconnect_entry(*entry);
  }
}

std::vector<std::shared_ptr<ConnectionSet::Entry>> ConnectionSet::list_entries() {
  std::vector<std::shared_ptr<Entry>> entries;
  const std::lock_guard lock(mutex_);
  entries.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) entries.push_back(entry);
  return entries;
}

void ConnectionSet::bind_to_thread() { own_set = this; }

bool ConnectionSet::can_write_soon() const {
  return !is_waiting() && write_count_.load(std::memory_order_relaxed) < kMaxSharedQueueSize;
}

/// Waking a loop costs more than the write, so any loop that is awake is preferred.
ConnectionSet& ConnectionSet::select_writer() {
  if (own_set == this || (own_set != nullptr && own_set->can_write_soon())) return *own_set;
  if (!is_waiting()) return *this;
  const auto awake = std::ranges::find_if(context_.shared_sets, &ConnectionSet::can_write_soon);
  return awake == context_.shared_sets.end() ? *this : **awake;
}

void ConnectionSet::schedule_write(std::shared_ptr<SocketConnection> connection) {
  ConnectionSet& writer = select_writer();
  std::unique_lock lock(writer.mutex_);
  writer.write_queue_.push_back(std::move(connection));
  writer.write_count_.store(writer.write_queue_.size(), std::memory_order_relaxed);
  lock.unlock();
  writer.wake_if_waiting();
}

void ConnectionSet::schedule_resume(const SocketConnection& connection) {
  std::unique_lock lock(mutex_);
  const auto found = entries_.find(connection.get_id());
  if (found == entries_.end()) return;
  resumed_entries_.push_back(found->second);
  lock.unlock();
  wake_if_waiting();
}

void ConnectionSet::wake_if_waiting() {
  if (is_waiting_ && is_waiting_.exchange(false)) wake_up();
}

void ConnectionSet::wake_up() { eventfd_write(wakeup_.get(), 1); }

void ConnectionSet::wait_for_input(InputBuffers& buffers) {
  std::unique_lock lock(mutex_);
  const bool may_wait = is_waiting_ = write_queue_.empty() && resumed_entries_.empty();
  lock.unlock();
  std::array<epoll_event, kMaxEventCount> buffer;
  const auto events = receive_events(epoll_, buffer, may_wait ? -1 : 0);
  if (may_wait) is_waiting_ = false;
  for (const epoll_event& event : events) {
    if (eventfd_t count = 0; event.data.u64 == kWakeupId) eventfd_read(wakeup_.get(), &count);
  }
  handle_events(events, buffers);
}

bool ConnectionSet::handle_ready_input(InputBuffers& buffers) {
  std::array<epoll_event, kMaxEventCount> buffer;
  return handle_events(receive_events(epoll_, buffer, 0), buffers);
}

bool ConnectionSet::handle_events(std::span<const epoll_event> events, InputBuffers& buffers) {
  absl::InlinedVector<std::pair<std::shared_ptr<Entry>, uint32_t>, kMaxEventCount> ready_entries;
  std::unique_lock lock(mutex_);
  for (const epoll_event& event : events) {
    if (const auto found = entries_.find(uint64_t{event.data.u64}); found != entries_.end()) {
      ready_entries.emplace_back(found->second, uint32_t{event.events});
    }
  }
  const auto resumed_entries = std::exchange(resumed_entries_, {});
  lock.unlock();

  const Trace trace{"in", 3000};
  bool has_handled_event = !resumed_entries.empty();
  for (const auto& entry : resumed_entries) resume_input(*entry);
  for (const auto& [entry, flags] : ready_entries) {
    has_handled_event |= handle_event(*entry, flags, buffers);
  }
  return has_handled_event;
}

// Events are level-triggered, so one that is skipped is reported again. One may also be outdated,
// because another loop has handled it.
bool ConnectionSet::handle_event(Entry& entry, uint32_t events, InputBuffers& buffers) {
  const std::unique_lock input_lock(entry.input_mutex, std::try_to_lock);
  if (!input_lock || entry.is_disconnected) return false;
  if ((events & EPOLLOUT) != 0 && take_blocked_write(entry)) entry.connection->write_output();
  const bool is_readable = (events & EPOLLIN) != 0 && !entry.is_input_paused;
  finish_input(entry,
               is_readable ? read_input(entry, buffers) : (events & (EPOLLHUP | EPOLLERR)) == 0);
  return true;
}

void ConnectionSet::resume_input(Entry& entry) {
  const std::lock_guard input_lock(entry.input_mutex);
  if (entry.is_disconnected) return;
  finish_input(entry, entry.connection->resume_input(entry.handle, BootClock::now()));
}

bool ConnectionSet::read_input(Entry& entry, InputBuffers& buffers) {
  std::vector<char>& buffer = buffers.received;
  SocketConnection& connection = *entry.connection;
  const size_t size = entry.has_large_input ? buffer.size() : kReadSize;
  const ssize_t byte_count = recv(connection.get_descriptor(), buffer.data(), size, 0);
  if (byte_count == 0) return !flush_final_output(entry);
  if (byte_count < 0) return errno == EAGAIN || errno == EINTR;
  entry.has_large_input = static_cast<size_t>(byte_count) >= kReadSize;
  if (const uint32_t period = period_; std::exchange(entry.input_period, period) != period) {
    ++active_count_;
  }
  return connection.handle_input(entry.handle, {buffer.data(), static_cast<size_t>(byte_count)},
                                 buffers.plaintext, BootClock::now());
}

/// Returns false while another loop holds the write token. A peer that has only
/// shut down its output still reads those replies, and epoll reports its end of stream again.
bool ConnectionSet::flush_final_output(Entry& entry) {
  entry.connection->write_queued_output();
  if (!entry.connection->is_write_token_held()) return true;
  const std::lock_guard lock(mutex_);
  return entry.is_write_blocked;
}

void ConnectionSet::finish_input(Entry& entry, bool is_open) {
  // Output that only waits in a queue must not count against `max_buffered_bytes`.
  if (entry.connection->has_large_output()) entry.connection->write_queued_output();
  if (!is_open || !entry.connection->charge_buffers()) return disconnect_entry(entry);
  if (entry.is_input_paused == entry.connection->is_input_paused()) return;
  const std::lock_guard lock(mutex_);
  entry.is_input_paused = !entry.is_input_paused;
  update_events(entry);
}

bool ConnectionSet::write_queued_output() {
  const Trace trace{"out", 3000};
  const size_t initial_count = write_count_;
  for (size_t count = 0; count < initial_count; ++count) {
    std::unique_lock lock(mutex_);
    if (write_queue_.empty()) break;
    const auto connection = std::move(write_queue_.front());
    write_queue_.pop_front();
    write_count_.store(write_queue_.size(), std::memory_order_relaxed);
    lock.unlock();
    connection->write_queued_output();
  }
  return initial_count > 0;
}

size_t ConnectionSet::take_active_count() {
  ++period_;
  return active_count_.exchange(0);
}

bool ConnectionSet::wait_until_writable(const SocketConnection& connection) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(connection.get_id());
  if (found == entries_.end()) return false;
  found->second->is_write_blocked = true;
  update_events(*found->second);
  return true;
}

/// Returns whether the caller has got the write token.
bool ConnectionSet::take_blocked_write(Entry& entry) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(entry.is_write_blocked, false)) return false;
  update_events(entry);
  return true;
}

void ConnectionSet::update_events(const Entry& entry) {
  epoll_event event{
      .events = (entry.is_input_paused ? 0U : EPOLLIN) | (entry.is_write_blocked ? EPOLLOUT : 0U),
      .data = {.u64 = entry.connection->get_id()}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, entry.connection->get_descriptor(), &event);
}

void ConnectionSet::check_timeouts(TimePoint now) {
  for (const auto& entry : list_entries()) {
    const std::unique_lock input_lock(entry->input_mutex, std::try_to_lock);
    if (input_lock && !entry->is_disconnected && !entry->connection->check_timeouts(now)) {
      disconnect_entry(*entry);
    }
  }
}

void ConnectionSet::disconnect_all() {
  for (const auto& entry : list_entries()) disconnect_entry(*entry);
}

void ConnectionSet::disconnect_entry(Entry& entry) {
  SocketConnection& connection = *entry.connection;
  connection.write_queued_output();
  // First, so that a writer that no longer finds the entry has no more output.
  connection.close_connection();
  std::unique_lock lock(mutex_);
  entry.is_disconnected = true;
  const bool has_write_token = entry.is_write_blocked;
  entries_.erase(connection.get_id());
  --connection_count_;
  lock.unlock();
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, connection.get_descriptor(), nullptr);
  connection.disconnect();
  if (has_write_token) connection.write_output();
  context_.handler.handle_disconnect(entry.handle);
}

}  // namespace rangefs
