#include "server/connection_set.h"

#include <sys/epoll.h>

namespace rangefs {
namespace {

constexpr uint32_t kHangUpEvents = EPOLLRDHUP | EPOLLHUP | EPOLLERR;

}  // namespace

void ConnectionSet::add_connection(AcceptedSocket accepted) {
  std::unique_lock lock(mutex_);
  if (free_slots_.empty()) free_slots_.push_back(&slots_.emplace_back());
  ConnectionSlot& slot = *free_slots_.back();
  free_slots_.pop_back();
  lock.unlock();

  auto connection =
      std::make_shared<SocketConnection>(std::move(accepted), context_, *queue_, slot);
  std::unique_lock slot_lock(slot.mutex);
  slot.connection = connection.get();
  slot.handle = std::move(connection);
  if (watch_socket(EPOLL_CTL_ADD, slot)) return;
  slot.has_reader = true;
  slot_lock.unlock();
  disconnect_slot(slot);
}

void ConnectionSet::run_loop() {
  InputBuffers buffers;
  EventQueue::Loop& loop = queue_->add_loop();
  while (const std::optional<ConnectionJob> job = queue_->take_job(loop)) run_job(*job, buffers);
}

void ConnectionSet::run_job(const ConnectionJob& job, InputBuffers& buffers) {
  if (job.kind == ConnectionJob::Kind::kSocketEvent)
    return serve_slot(*job.slot, job.events, buffers);
  if (job.kind == ConnectionJob::Kind::kWrite) return write_output(*job.connection);
  ConnectionSlot& slot = job.connection->get_slot();
  std::unique_lock lock(slot.mutex);
  if (slot.connection != job.connection.get()) return;
  slot.needs_resume = true;
  lock.unlock();
  serve_slot(slot, 0, buffers);
}

/// Reads once, so that a busy connection cannot starve the others, and writes the replies.
void ConnectionSet::serve_slot(ConnectionSlot& slot, uint32_t events, InputBuffers& buffers) {
  std::unique_lock lock(slot.mutex);
  if (slot.connection == nullptr) return;
  if (std::exchange(slot.has_reader, true)) {
    slot.needs_event = true;
    return;
  }
  const bool resumes = std::exchange(slot.needs_resume, false);
  const bool is_unblocked = (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0 &&
                            std::exchange(slot.is_write_blocked, false);
  if (is_unblocked) watch_socket(EPOLL_CTL_MOD, slot);
  lock.unlock();

  SocketConnection& connection = *slot.connection;
  // With the token, the replies to this input leave in one write and need no job.
  const bool has_write_token = is_unblocked || connection.take_write_token();
  InputStatus status =
      resumes ? connection.resume_input(slot.handle) : connection.read_input(slot.handle, buffers);
  if (has_write_token) write_output(connection);
  // A peer that has shut down only its output still reads the replies that another loop writes.
  if (status == InputStatus::kEnded && connection.pause_input()) status = InputStatus::kPaused;
  if (status == InputStatus::kEnded || status == InputStatus::kFailed ||
      !connection.charge_buffers()) {
    return disconnect_slot(slot);
  }
  // The end of the stream has no event of its own if it arrived together with data.
  if (status == InputStatus::kPending ||
      (status == InputStatus::kDrained && (events & kHangUpEvents) != 0)) {
    const std::lock_guard guard(slot.mutex);
    slot.needs_event = true;
  }
  end_reading(slot);
}

void ConnectionSet::end_reading(ConnectionSlot& slot) {
  const std::lock_guard lock(slot.mutex);
  slot.has_reader = false;
  if (std::exchange(slot.needs_event, false)) watch_socket(EPOLL_CTL_MOD, slot);
  if (slot.needs_resume) {
    queue_->push_job({ConnectionJob::Kind::kResumeInput, slot.connection->shared_from_this()});
  }
}

/// Precondition: the caller holds the write token.
void ConnectionSet::write_output(SocketConnection& connection) {
  for (std::string_view output; !(output = connection.take_output()).empty();) {
    const ssize_t byte_count =
        send(connection.get_descriptor(), output.data(), output.size(), MSG_NOSIGNAL);
    if (byte_count < 0 && errno != EAGAIN) {
      connection.close_connection();
      continue;
    }
    if (byte_count > 0) connection.consume_output(byte_count);
    const bool is_socket_full = static_cast<size_t>(byte_count) != output.size();
    if (is_socket_full && wait_until_writable(connection)) return;
  }
}

/// Passes the write token to the slot, unless the connection is disconnected.
bool ConnectionSet::wait_until_writable(const SocketConnection& connection) {
  ConnectionSlot& slot = connection.get_slot();
  const std::lock_guard lock(slot.mutex);
  if (slot.connection != &connection) return false;
  slot.is_write_blocked = true;
  watch_socket(EPOLL_CTL_MOD, slot);
  return true;
}

/// Precondition: the caller holds the slot's mutex.
bool ConnectionSet::watch_socket(int operation, ConnectionSlot& slot) {
  return queue_->watch_socket(operation, slot.connection->get_descriptor(),
                              EPOLLIN | EPOLLRDHUP | (slot.is_write_blocked ? EPOLLOUT : 0U), slot);
}

std::vector<ConnectionSlot*> ConnectionSet::list_slots() {
  std::vector<ConnectionSlot*> slots;
  const std::lock_guard lock(mutex_);
  slots.reserve(slots_.size());
  for (ConnectionSlot& slot : slots_) slots.push_back(&slot);
  return slots;
}

void ConnectionSet::check_timeouts(TimePoint now) {
  for (ConnectionSlot* slot : list_slots()) {
    std::unique_lock lock(slot->mutex);
    if (slot->connection == nullptr || std::exchange(slot->has_reader, true)) continue;
    lock.unlock();
    if (slot->connection->check_timeouts(now)) {
      end_reading(*slot);
    } else {
      disconnect_slot(*slot);
    }
  }
}

void ConnectionSet::disconnect_all() {
  EventQueue::Loop& loop = queue_->add_loop();
  const auto write_queued_output = [&] {
    while (const std::optional<ConnectionJob> job = queue_->take_job(loop)) {
      if (job->kind == ConnectionJob::Kind::kWrite) write_output(*job->connection);
    }
  };
  write_queued_output();
  for (ConnectionSlot* slot : list_slots()) {
    if (slot->connection != nullptr) disconnect_slot(*slot);
  }
  // A queued write token keeps its socket open.
  write_queued_output();
}

/// Precondition: the caller is the reader.
void ConnectionSet::disconnect_slot(ConnectionSlot& slot) {
  SocketConnection& connection = *slot.connection;
  // First, so that a writer that no longer finds the connection in its slot has no more output.
  connection.close_connection();
  std::unique_lock slot_lock(slot.mutex);
  watch_socket(EPOLL_CTL_DEL, slot);
  const std::shared_ptr<Connection> handle = std::move(slot.handle);
  const bool has_write_token = slot.is_write_blocked;
  slot.connection = nullptr;
  slot.has_reader = slot.needs_event = slot.needs_resume = slot.is_write_blocked = false;
  slot_lock.unlock();
  connection.disconnect();
  if (has_write_token) connection.take_output();
  context_.handler.handle_disconnect(handle);
  const std::lock_guard lock(mutex_);
  free_slots_.push_back(&slot);
}

}  // namespace rangefs
