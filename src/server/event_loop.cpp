#include "server/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <cstdlib>

#include "base/check.h"

namespace rangefs {
namespace {

constexpr unsigned kRingSize = 1024;
constexpr unsigned kBufferCount = 512;
constexpr size_t kBufferSize = 8 << 10;
constexpr size_t kMaxBatchSize = 32;
/// The low bits of a completion's user data.
enum OperationTag : uint64_t { kIgnored, kReceive, kSend, kTagMask };
constexpr std::chrono::milliseconds kTimeoutCheckInterval{250};

thread_local EventLoop* current_loop = nullptr;

}  // namespace

NetResult<std::unique_ptr<EventLoop>> EventLoop::start(TransportContext& context) {
  UniqueFd wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup) return make_system_error(errno, "cannot create an event loop");
  return std::unique_ptr<EventLoop>(new EventLoop(context, std::move(wakeup)));
}

EventLoop::EventLoop(TransportContext& context, UniqueFd wakeup)
    : context_(context), wakeup_(std::move(wakeup)), thread_([this] { run_loop(); }) {}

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

void EventLoop::schedule_write(std::shared_ptr<SocketConnection> connection) {
  if (current_loop != nullptr) {
    current_loop->pending_writes_.push_back(std::move(connection));
  } else {
    post_task({TaskKind::kWrite, std::move(connection)});
  }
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

void EventLoop::create_ring() {
  RANGEFS_CHECK(io_uring_queue_init(kRingSize, &ring_,
                                    IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                        IORING_SETUP_SUBMIT_ALL) == 0);
  io_uring_register_ring_fd(&ring_);
  input_buffer_.resize(kBufferCount * kBufferSize);
  buffer_ring_ = static_cast<io_uring_buf_ring*>(
      std::aligned_alloc(4096, kBufferCount * sizeof(io_uring_buf)));
  buffer_ring_->tail = 0;
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(buffer_ring_),
                                .ring_entries = kBufferCount};
  RANGEFS_CHECK(io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
  for (unsigned index = 0; index < kBufferCount; ++index) provide_buffer(index);
  io_uring_prep_poll_multishot(get_submission(), wakeup_.get(), POLLIN);
}

void EventLoop::provide_buffer(uint16_t index) {
  // The flexible array member of io_uring_buf_ring has the wrong offset in C++.
  io_uring_buf& buffer =
      reinterpret_cast<io_uring_buf*>(buffer_ring_)[buffer_ring_->tail % kBufferCount];
  buffer.addr = reinterpret_cast<uint64_t>(&input_buffer_[index * kBufferSize]);
  buffer.len = kBufferSize;
  buffer.bid = index;
  io_uring_buf_ring_advance(buffer_ring_, 1);
}

io_uring_sqe* EventLoop::get_submission() {
  if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  io_uring_sqe* submission = io_uring_get_sqe(&ring_);
  submission->user_data = kIgnored;
  return submission;
}

void EventLoop::run_loop() {
  pthread_setname_np(pthread_self(), "rangefs-loop");
  current_loop = this;
  create_ring();
  TimePoint next_check_time;
  while (!is_stopping_ || !entries_.empty() || send_count_ > 0) {
    io_uring_cqe* completion = nullptr;
    if (prepare_to_sleep()) {
      __kernel_timespec timeout{.tv_nsec = Duration{kTimeoutCheckInterval}.count()};
      io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &timeout, nullptr);
    } else {
      io_uring_submit_and_get_events(&ring_);
    }
    {
      const std::lock_guard lock(task_mutex_);
      is_sleeping_ = false;
      running_tasks_.swap(tasks_);
    }
    for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
      io_uring_peek_cqe(&ring_, &completion);
      handle_completion(*completion);
      io_uring_cqe_seen(&ring_, completion);
      if (io_uring_sq_ready(&ring_) >= kMaxBatchSize) io_uring_submit(&ring_);
    }
    const TimePoint now = BootClock::now();
    run_tasks(now);
    if (now >= next_check_time || is_stopping_) {
      check_timeouts(now);
      next_check_time = now + kTimeoutCheckInterval;
    }
  }
  io_uring_queue_exit(&ring_);
  std::free(buffer_ring_);
}

bool EventLoop::prepare_to_sleep() {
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
        if (const auto found = entries_.find(task.connection.get());
            found != entries_.end() && found->second.is_open) {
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
  entry = {.handle = connection, .connection = connection.get()};
  finish_event(entry, true);
}

void EventLoop::handle_completion(const io_uring_cqe& completion) {
  void* pointer = reinterpret_cast<void*>(completion.user_data & ~uint64_t{kTagMask});
  if ((completion.user_data & kTagMask) == kReceive) {
    handle_receive(*static_cast<Entry*>(pointer), completion);
  } else if ((completion.user_data & kTagMask) == kSend) {
    const std::unique_ptr<std::shared_ptr<SocketConnection>> connection(
        static_cast<std::shared_ptr<SocketConnection>*>(pointer));
    --send_count_;
    if (completion.res > 0) {
      (*connection)->consume_output(completion.res);
    } else {
      (*connection)->close_connection();
    }
    write_output(std::move(*connection));
  }
}

void EventLoop::handle_receive(Entry& entry, const io_uring_cqe& completion) {
  if ((completion.flags & IORING_CQE_F_MORE) == 0) entry.is_receiving = entry.is_cancelling = false;
  bool is_open = completion.res == -ENOBUFS || completion.res == -ECANCELED;
  if ((completion.flags & IORING_CQE_F_BUFFER) != 0) {
    const uint16_t index = completion.flags >> IORING_CQE_BUFFER_SHIFT;
    is_open = entry.is_open && completion.res > 0 &&
              entry.connection->handle_input(
                  entry.handle,
                  {&input_buffer_[index * kBufferSize], static_cast<size_t>(completion.res)},
                  BootClock::now());
    provide_buffer(index);
  }
  finish_event(entry, is_open);
}

void EventLoop::finish_event(Entry& entry, bool is_open) {
  write_pending_output();
  if (!is_open || !entry.is_open || !entry.connection->charge_buffers()) {
    disconnect_entry(entry);
    return;
  }
  const uint64_t user_data = reinterpret_cast<uint64_t>(&entry) | kReceive;
  if (entry.connection->is_input_paused()) {
    if (entry.is_receiving && !std::exchange(entry.is_cancelling, true)) {
      io_uring_prep_cancel64(get_submission(), user_data, 0);
    }
  } else if (!std::exchange(entry.is_receiving, true)) {
    io_uring_sqe* submission = get_submission();
    io_uring_prep_recv_multishot(submission, entry.connection->get_descriptor(), nullptr, 0, 0);
    submission->flags |= IOSQE_BUFFER_SELECT;
    submission->buf_group = 0;
    submission->user_data = user_data;
  }
}

void EventLoop::write_pending_output() {
  for (auto& connection : pending_writes_) write_output(std::move(connection));
  pending_writes_.clear();
}

void EventLoop::write_output(std::shared_ptr<SocketConnection> connection) {
  const std::string_view output = connection->take_output();
  if (output.empty()) return;
  io_uring_sqe* submission = get_submission();
  io_uring_prep_send(submission, connection->get_descriptor(), output.data(), output.size(),
                     MSG_NOSIGNAL);
  submission->user_data =
      reinterpret_cast<uint64_t>(new std::shared_ptr(std::move(connection))) | kSend;
  ++send_count_;
}

void EventLoop::check_timeouts(TimePoint now) {
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    Entry& entry = iterator++->second;
    if (entry.is_open && (is_stopping_ || !entry.connection->check_timeouts(now)))
      disconnect_entry(entry);
  }
}

/// The entry remains until its receive completes, which the shutdown of the socket causes.
void EventLoop::disconnect_entry(Entry& entry) {
  if (std::exchange(entry.is_open, false)) {
    io_uring_submit(&ring_);
    entry.connection->disconnect();
    context_.handler.handle_disconnect(entry.handle);
    --connection_count_;
    write_pending_output();
  }
  if (!entry.is_receiving) entries_.erase(static_cast<SocketConnection*>(entry.connection));
}

}  // namespace rangefs
