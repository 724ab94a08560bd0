#include "server/connection_set.h"

#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sys/eventfd.h>

namespace rangefs {
namespace {

/// One read per connection and iteration, so that a busy connection cannot starve the others. One
/// that fills it gets the whole buffer next: it has large records, or is a mount with many
/// programs.
constexpr size_t kReadSize = 32 << 10;
/// A set with this many queued jobs has a backlog, and gets none for other sets' connections.
constexpr size_t kBacklogJobCount = 8;
/// A backlog of this size wakes the mount's loop, which then does some of the writes.
constexpr size_t kOverloadJobCount = 32;
constexpr size_t kMaxEventCount = 64;
/// With fewer ready connections, the output that each causes is written before the next is read.
/// More are a backlog, in which a later write can carry several of a connection's messages.
constexpr size_t kBacklogEventCount = 16;
/// A reply and a callback.
constexpr size_t kWriteCountPerEvent = 2;
/// In an epoll event, instead of a connection's ID.
constexpr uint64_t kWakeupId = 0;

thread_local ConnectionSet* own_set = nullptr;

std::span<const epoll_event> receive_events(const UniqueFd& epoll, std::span<epoll_event> buffer,
                                            int timeout_ms) {
  const int count = epoll_wait(epoll.get(), buffer.data(), buffer.size(), timeout_ms);
  return buffer.first(std::max(count, 0));
}

bool has_peer_closed(int socket) {
  pollfd entry{.fd = socket, .events = POLLRDHUP};
  return poll(&entry, 1, 0) > 0;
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
  const uint64_t id = ++last_connection_id_;
  const auto entry = std::make_shared<Entry>(std::move(accepted), context_, *this, id);
  const std::lock_guard input_lock(entry->input_mutex);
  std::unique_lock lock(mutex_);
  entries_[id] = entry;
  ++connection_count_;
  lock.unlock();
  epoll_event event{.events = EPOLLIN, .data = {.u64 = id}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, entry->get_descriptor(), &event) != 0) {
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

bool ConnectionSet::can_work_soon() const {
  return !is_waiting() && !has_backlog_.load(std::memory_order_relaxed);
}

/// Requires `mutex_`.
void ConnectionSet::set_job_count(size_t count) {
  job_count_.store(count, std::memory_order_relaxed);
  if (const bool has_backlog = count >= kBacklogJobCount; has_backlog != has_backlog_) {
    has_backlog_.store(has_backlog, std::memory_order_relaxed);
  }
}

/// Waking a loop costs more than a job, so any loop that is awake is preferred.
ConnectionSet& ConnectionSet::select_worker() {
  if (own_set != nullptr && own_set->can_work_soon()) return *own_set;
  if (!is_waiting()) return *this;
  const auto awake = std::ranges::find_if(context_.shared_sets, &ConnectionSet::can_work_soon);
  return awake == context_.shared_sets.end() ? *this : **awake;
}

template <typename Job>
void ConnectionSet::push_job(std::deque<Job> ConnectionSet::*queue, Job job) {
  std::unique_lock lock(mutex_);
  (this->*queue).push_back(std::move(job));
  const size_t job_count = job_count_ + 1;
  set_job_count(job_count);
  lock.unlock();
  wake_if_waiting();
  if (job_count == kOverloadJobCount) context_.reserved_set->wake_if_waiting();
}

/// Runs the jobs that are queued now, while `is_due(index, job)`, and returns whether it ran any.
/// They leave one at a time, so that other loops can take the rest.
template <typename Job>
bool ConnectionSet::run_jobs(std::deque<Job>& queue, const auto& is_due) {
  std::unique_lock lock(mutex_);
  const size_t count = queue.size();
  size_t index = 0;
  for (; index < count && !queue.empty() && is_due(index, queue.front()); ++index, lock.lock()) {
    const Job job = std::move(queue.front());
    queue.pop_front();
    set_job_count(job_count_ - 1);
    lock.unlock();
    job();
  }
  return index > 0;
}

void ConnectionSet::schedule_write(std::shared_ptr<SocketConnection> connection) {
  select_worker().push_job(&ConnectionSet::write_queue_,
                           QueuedWrite{std::move(connection), BootClock::now()});
}

void ConnectionSet::schedule_task(std::function<void()> task) {
  select_worker().push_job(&ConnectionSet::task_queue_, std::move(task));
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
  const bool may_wait = is_waiting_ =
      job_count_ == 0 && resumed_entries_.empty() && queued_hello_ids_.empty();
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
      prefetch_object(*found->second);
      ready_entries.emplace_back(found->second, uint32_t{event.events});
    }
  }
  const auto resumed_entries = std::exchange(resumed_entries_, {});
  lock.unlock();

  bool has_handled_event = !resumed_entries.empty();
  for (const auto& entry : resumed_entries) resume_input(*entry);
  for (const auto& [entry, flags] : ready_entries) {
    has_handled_event |= handle_event(*entry, flags, buffers);
    if (ready_entries.size() < kBacklogEventCount) own_set->run_queued_jobs(kWriteCountPerEvent);
  }
  return has_handled_event;
}

// Events are level-triggered, so one that is skipped is reported again. One may also be outdated,
// because another loop has handled it.
bool ConnectionSet::handle_event(Entry& entry, uint32_t events, InputBuffers& buffers) {
  const std::unique_lock input_lock(entry.input_mutex, std::try_to_lock);
  if (!input_lock || entry.is_disconnected) return false;
  if ((events & EPOLLOUT) != 0 && take_blocked_write(entry)) entry.write_output();
  const bool is_readable = (events & EPOLLIN) != 0 && entry.is_input_watched;
  const bool is_open = (events & (EPOLLHUP | EPOLLERR)) == 0;
  if (entry.awaits_client_hello()) {
    if (!is_open) {
      disconnect_entry(entry);
    } else if (is_readable) {
      queue_hello(entry);
    }
    return true;
  }
  finish_input(entry, is_readable ? read_input(entry, buffers) : is_open);
  return true;
}

// A signature can take milliseconds, so all other input precedes it.
void ConnectionSet::queue_hello(Entry& entry) {
  std::unique_lock lock(mutex_);
  entry.is_input_watched = false;
  update_events(entry);
  queued_hello_ids_.insert(entry.get_id());
  queued_hello_count_ = queued_hello_ids_.size();
  lock.unlock();
  wake_if_waiting();
}

bool ConnectionSet::answer_next_hello(InputBuffers& buffers) {
  if (queued_hello_count_.load(std::memory_order_relaxed) == 0) return false;
  std::unique_lock lock(mutex_);
  if (queued_hello_ids_.empty()) return false;
  const auto entry = entries_.at(queued_hello_ids_.extract(--queued_hello_ids_.end()).value());
  queued_hello_count_ = queued_hello_ids_.size();
  lock.unlock();
  const std::lock_guard input_lock(entry->input_mutex);
  if (entry->is_disconnected) return true;
  finish_input(*entry, !has_peer_closed(entry->get_descriptor()) && read_input(*entry, buffers));
  entry->write_queued_output();
  return true;
}

void ConnectionSet::resume_input(Entry& entry) {
  const std::lock_guard input_lock(entry.input_mutex);
  if (entry.is_disconnected) return;
  finish_input(entry, entry.resume_input(BootClock::now()));
}

bool ConnectionSet::read_input(Entry& entry, InputBuffers& buffers) {
  std::vector<char>& buffer = buffers.received;
  const size_t size = entry.admit_input(entry.has_large_input ? buffer.size() : kReadSize);
  if (size == 0) return true;
  // These loads overlap with the system call.
  for (const MemoryRegion region : entry.session_regions) prefetch_region(region);
  const ssize_t byte_count = recv(entry.get_descriptor(), buffer.data(), size, 0);
  if (byte_count == 0) return !flush_final_output(entry);
  if (byte_count < 0) return errno == EAGAIN || errno == EINTR;
  entry.has_large_input = static_cast<size_t>(byte_count) >= kReadSize;
  return entry.handle_input({buffer.data(), static_cast<size_t>(byte_count)}, buffers.plaintext,
                            BootClock::now());
}

/// Returns false while another loop holds the write token. A peer that has only
/// shut down its output still reads those replies, and epoll reports its end of stream again.
bool ConnectionSet::flush_final_output(Entry& entry) {
  entry.write_queued_output();
  if (!entry.is_write_token_held()) return true;
  const std::lock_guard lock(mutex_);
  return entry.is_write_blocked;
}

void ConnectionSet::finish_input(Entry& entry, bool is_open) {
  // Output that only waits in a queue must not count against `max_buffered_bytes`.
  if (entry.has_large_output()) entry.write_queued_output();
  if (!is_open || !entry.charge_buffers()) return disconnect_entry(entry);
  if (entry.is_input_watched != entry.is_input_paused()) return;
  const std::lock_guard lock(mutex_);
  entry.is_input_watched = !entry.is_input_watched;
  update_events(entry);
}

bool ConnectionSet::run_queued_jobs(size_t write_count, TimePoint overdue_time) {
  if (job_count_ == 0) return false;
  run_jobs(task_queue_, [](size_t, const auto&) { return true; });
  run_jobs(write_queue_, [&](size_t index, const QueuedWrite& write) {
    return index < write_count || write.queue_time <= overdue_time;
  });
  return true;
}

bool ConnectionSet::write_from_backlog() {
  return has_backlog_.load(std::memory_order_relaxed) &&
         run_jobs(write_queue_, [](size_t index, const auto&) { return index == 0; });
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
      .events = (entry.is_input_watched ? EPOLLIN : 0U) | (entry.is_write_blocked ? EPOLLOUT : 0U),
      .data = {.u64 = entry.get_id()}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, entry.get_descriptor(), &event);
}

void ConnectionSet::check_timeouts(TimePoint now) {
  for (const auto& entry : list_entries()) {
    const std::unique_lock input_lock(entry->input_mutex, std::try_to_lock);
    if (input_lock && !entry->is_disconnected && !entry->check_timeouts(now)) {
      disconnect_entry(*entry);
    }
  }
}

void ConnectionSet::resume_lease_waiters() {
  push_job<std::function<void()>>(&ConnectionSet::task_queue_, [this] {
    const MemberList list = context_.options.list_members ? context_.list_members() : MemberList{};
    for (const auto& entry : list_entries()) {
      entry->release_output();
      entry->announce_primary(list);
    }
  });
}

void ConnectionSet::disconnect_all() {
  for (const auto& entry : list_entries()) disconnect_entry(*entry);
}

void ConnectionSet::disconnect_entry(Entry& entry) {
  entry.write_queued_output();
  // First, so that a writer that no longer finds the entry has no more output.
  entry.close_connection();
  std::unique_lock lock(mutex_);
  entry.is_disconnected = true;
  const bool has_write_token = entry.is_write_blocked;
  entries_.erase(entry.get_id());
  queued_hello_ids_.erase(entry.get_id());
  queued_hello_count_ = queued_hello_ids_.size();
  --connection_count_;
  lock.unlock();
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, entry.get_descriptor(), nullptr);
  entry.disconnect();
  if (has_write_token) entry.write_output();
  context_.get_handler().handle_disconnect(entry.shared_from_this());
}

}  // namespace rangefs
