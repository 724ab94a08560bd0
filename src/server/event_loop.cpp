#include "server/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/scheduling.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// One read per connection and iteration, so that a busy connection cannot starve the others.
constexpr size_t kReadSize = 32 << 10;
/// After a read of at least `kReadSize`: large records, or a mount that carries many programs.
constexpr size_t kLargeReadSize = 256 << 10;
constexpr size_t kMaxEventCount = 64;
/// Writes per iteration. They bound how long a new request stays unread.
constexpr size_t kInteractiveBatchSize = 32;
constexpr size_t kBulkBatchSize = 4;
constexpr auto kTimeoutCheckInterval = 250ms;
/// For this long after sending a callback, a loop pauses its bulk writes for a multiple of the time
/// that they take. A recall storm then finds idle CPUs. See journal/storm-latency.md.
constexpr auto kPacingDuration = 3ms;
constexpr int kBulkPauseFactor = 4;
constexpr auto kMaxBulkPause = 1ms;

thread_local EventLoop* current_loop = nullptr;
thread_local const SocketConnection* current_connection = nullptr;

}  // namespace

NetResult<std::unique_ptr<EventLoop>> EventLoop::start(TransportContext& context, size_t index) {
  UniqueFd epoll(epoll_create1(EPOLL_CLOEXEC));
  UniqueFd wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Edge-triggered, so the counter never needs to be read.
  epoll_event event{.events = EPOLLIN | EPOLLET};
  if (!epoll || !wakeup || epoll_ctl(epoll.get(), EPOLL_CTL_ADD, wakeup.get(), &event) != 0) {
    return make_system_error(errno, "cannot create an event loop");
  }
  return std::unique_ptr<EventLoop>(
      new EventLoop(context, index, std::move(epoll), std::move(wakeup)));
}

EventLoop::EventLoop(TransportContext& context, size_t index, UniqueFd epoll, UniqueFd wakeup)
    : context_(context),
      epoll_(std::move(epoll)),
      wakeup_(std::move(wakeup)),
      thread_([this, index] { run_loop(index); }) {}

EventLoop::~EventLoop() { stop(); }

void EventLoop::stop() {
  if (!thread_.joinable()) return;
  post_task({TaskKind::kStop});
  thread_.join();
}

void EventLoop::add_connection(AcceptedSocket accepted) {
  ++connection_count_;
  post_task(
      {TaskKind::kAdd, std::make_shared<SocketConnection>(std::move(accepted), context_, *this)});
}

bool EventLoop::is_reading_from(const SocketConnection& connection) {
  return current_connection == &connection;
}

void EventLoop::schedule_write(std::shared_ptr<SocketConnection> connection,
                               WritePriority priority) {
  if (priority != WritePriority::kUrgent) {
    (priority == WritePriority::kBulk ? bulk_writes_ : interactive_writes_)
        .push_back(std::move(connection));
  } else if (current_loop != nullptr) {
    current_loop->urgent_writes_.push_back(std::move(connection));
  } else {
    post_task({TaskKind::kWrite, std::move(connection)});
  }
}

void EventLoop::record_callback() {
  if (current_loop != nullptr) current_loop->last_callback_time_ = BootClock::now();
}

void EventLoop::schedule_resume(std::shared_ptr<SocketConnection> connection) {
  post_task({TaskKind::kResume, std::move(connection)});
}

void EventLoop::post_task(Task task) {
  std::unique_lock lock(task_mutex_);
  tasks_.push_back(std::move(task));
  if (!std::exchange(is_sleeping_, false)) return;
  lock.unlock();
  eventfd_write(wakeup_.get(), 1);
}

void EventLoop::run_loop(size_t loop_index) {
  pthread_setname_np(pthread_self(), "rangefs-loop");
  // Otherwise the scheduler often wakes a loop behind a running one, for a whole time slice.
  restrict_to_cpu_share(loop_index, context_.options.thread_count + 1);
  current_loop = this;
  input_buffer_.resize(kLargeReadSize);
  std::array<epoll_event, kMaxEventCount> events{};
  TimePoint next_check_time;
  while (!is_stopping_) {
    const auto max_sleep = bulk_writes_.empty() ? kTimeoutCheckInterval : kMaxBulkPause;
    const int timeout_ms = prepare_to_sleep() ? max_sleep.count() : 0;
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
    {
      const std::lock_guard lock(task_mutex_);
      is_sleeping_ = false;
      running_tasks_.swap(tasks_);
    }
    // An event disconnects only its own entry, so the later pointers of the batch stay valid.
    for (int index = 0; index < event_count; ++index) {
      if (auto* entry = static_cast<Entry*>(events[index].data.ptr)) {
        handle_events(*entry, events[index].events);
      }
    }
    const TimePoint now = BootClock::now();
    run_tasks(now);
    write_queued_output();
    if (now >= next_check_time) {
      check_timeouts(now);
      next_check_time = now + kTimeoutCheckInterval;
    }
  }
  for (auto entry = entries_.begin(); entry != entries_.end();) disconnect_entry(entry++->second);
}

bool EventLoop::prepare_to_sleep() {
  if (!interactive_writes_.empty()) return false;
  if (!bulk_writes_.empty() && BootClock::now() >= next_bulk_time_) return false;
  const std::lock_guard lock(task_mutex_);
  is_sleeping_ = tasks_.empty();
  return is_sleeping_;
}

void EventLoop::run_tasks(TimePoint now) {
  for (Task& task : running_tasks_) {
    switch (task.kind) {
      case TaskKind::kAdd:
        register_connection(task.connection);
        break;
      case TaskKind::kWrite:
        write_output(std::move(task.connection));
        break;
      case TaskKind::kResume:
        if (const auto found = entries_.find(task.connection.get()); found != entries_.end()) {
          finish_event(found->second, task.connection->resume_input(found->second.handle, now));
        }
        break;
      case TaskKind::kStop:
        is_stopping_ = true;
        break;
    }
  }
  running_tasks_.clear();
}

void EventLoop::register_connection(const std::shared_ptr<SocketConnection>& connection) {
  Entry& entry = entries_[connection.get()];
  entry = {.handle = connection, .connection = connection.get(), .events = EPOLLIN};
  epoll_event event{.events = entry.events, .data = {.ptr = &entry}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connection->get_descriptor(), &event) != 0) {
    disconnect_entry(entry);
  }
}

void EventLoop::handle_events(Entry& entry, uint32_t events) {
  if ((events & EPOLLOUT) != 0 && std::exchange(entry.is_write_blocked, false)) {
    urgent_writes_.push_back(entry.connection->shared_from_this());
  }
  const bool is_open =
      (events & EPOLLIN) != 0 ? read_input(entry) : (events & (EPOLLHUP | EPOLLERR)) == 0;
  finish_event(entry, is_open);
}

bool EventLoop::read_input(Entry& entry) {
  SocketConnection& connection = *entry.connection;
  const size_t size = entry.has_large_input ? kLargeReadSize : kReadSize;
  const ssize_t byte_count = recv(connection.get_descriptor(), input_buffer_.data(), size, 0);
  if (byte_count <= 0) return byte_count < 0 && (errno == EAGAIN || errno == EINTR);
  entry.has_large_input = static_cast<size_t>(byte_count) >= kReadSize;
  current_connection = &connection;
  const bool is_open = connection.handle_input(
      entry.handle, {input_buffer_.data(), static_cast<size_t>(byte_count)}, BootClock::now());
  current_connection = nullptr;
  return is_open;
}

void EventLoop::finish_event(Entry& entry, bool is_open) {
  write_urgent_output();
  if (is_open && entry.connection->charge_buffers()) {
    update_events(entry);
  } else {
    disconnect_entry(entry);
  }
}

void EventLoop::write_urgent_output() {
  for (auto& connection : urgent_writes_) write_output(std::move(connection));
  urgent_writes_.clear();
}

void EventLoop::write_queued_output() {
  const size_t interactive_count = write_from_queue(interactive_writes_, kInteractiveBatchSize);
  if (bulk_writes_.empty()) return;
  const TimePoint start_time = BootClock::now();
  if (start_time < next_bulk_time_) return;
  write_from_queue(bulk_writes_, interactive_count > 0 ? 1 : kBulkBatchSize);
  if (start_time >= last_callback_time_ + kPacingDuration) return;
  const TimePoint end_time = BootClock::now();
  next_bulk_time_ =
      end_time + std::min<Duration>(kBulkPauseFactor * (end_time - start_time), kMaxBulkPause);
}

size_t EventLoop::write_from_queue(WriteQueue& queue, size_t max_count) {
  size_t write_count = 0;
  for (; write_count < max_count && !queue.empty(); queue.pop_front()) {
    if (!queue.front()->claim_queued_write()) continue;
    write_output(std::move(queue.front()));
    ++write_count;
  }
  return write_count;
}

void EventLoop::write_output(std::shared_ptr<SocketConnection> connection) {
  for (std::string_view output; !(output = connection->take_output()).empty();) {
    const ssize_t byte_count =
        send(connection->get_descriptor(), output.data(), output.size(), MSG_NOSIGNAL);
    if (byte_count < 0 && errno != EAGAIN) {
      connection->close_connection();
      continue;
    }
    if (byte_count > 0) connection->consume_output(byte_count);
    if (static_cast<size_t>(byte_count) == output.size()) continue;

    // The socket is full, and only its owner can wait for it.
    if (EventLoop& owner = connection->get_owner(); &owner != this) {
      owner.post_task({TaskKind::kWrite, std::move(connection)});
    } else {
      Entry& entry = entries_.at(connection.get());
      entry.is_write_blocked = true;
      update_events(entry);
    }
    return;
  }
}

void EventLoop::update_events(Entry& entry) {
  const uint32_t events = (entry.connection->is_input_paused() ? 0U : EPOLLIN) |
                          (entry.is_write_blocked ? EPOLLOUT : 0U);
  if (std::exchange(entry.events, events) == events) return;
  epoll_event event{.events = events, .data = {.ptr = &entry}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, entry.connection->get_descriptor(), &event);
}

void EventLoop::check_timeouts(TimePoint now) {
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    Entry& entry = iterator++->second;
    if (!entry.connection->check_timeouts(now)) disconnect_entry(entry);
  }
}

void EventLoop::disconnect_entry(Entry& entry) {
  SocketConnection* connection = entry.connection;
  if (connection->claim_queued_write()) write_output(connection->shared_from_this());
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, connection->get_descriptor(), nullptr);
  connection->disconnect();
  if (entry.is_write_blocked) connection->take_output();
  context_.handler.handle_disconnect(entry.handle);
  entries_.erase(connection);
  --connection_count_;
  write_urgent_output();
}

}  // namespace rangefs
