#include "mount/fuse/interrupt_monitor.h"

#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// The kernel reports only a request's first signal, so a later fatal one is found by polling.
constexpr std::chrono::milliseconds kPollInterval{50};

}  // namespace

InterruptMonitor::InterruptMonitor(client::Client& client)
    : client_(client), thread_(&InterruptMonitor::run_thread, this) {}

InterruptMonitor::~InterruptMonitor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
  // These waited for a timer, which a client that has shut down never runs.
  for (const auto& [request, entry] : entries_) fuse_reply_err(request, ENOTCONN);
}

InterruptMonitor::Ticket InterruptMonitor::watch_request(fuse_req_t request, InterruptPolicy policy,
                                                         uint32_t group_index) {
  std::unique_lock lock(mutex_);
  const Ticket ticket{request, ++last_serial_number_};
  entries_[request] = {ticket.serial_number, policy, fuse_req_ctx(request)->pid, group_index};
  lock.unlock();
  fuse_req_interrupt_func(request, record_interrupt, this);
  return ticket;
}

void InterruptMonitor::handle_event(const client::Event& event) {
  const std::lock_guard lock(mutex_);
  if (event.type == client::EventType::kDisconnected) {
    disconnected_group_indexes_.insert(event.file.group_index);
  } else if (event.type == client::EventType::kRecovered) {
    disconnected_group_indexes_.erase(event.file.group_index);
  }
}

InterruptMonitor::Entry* InterruptMonitor::find_entry(Ticket ticket) {
  const auto entry = entries_.find(ticket.request);
  const bool is_current =
      entry != entries_.end() && entry->second.serial_number == ticket.serial_number;
  return is_current ? &entry->second : nullptr;
}

void InterruptMonitor::set_cancel_action(Ticket ticket, std::function<void()> action) {
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_entry(ticket)) entry->cancel_action = std::move(action);
}

void InterruptMonitor::set_request_id(Ticket ticket, client::RequestId request_id) {
  set_cancel_action(ticket, [this, request_id] { client_.cancel(request_id); });
}

bool InterruptMonitor::try_begin_change(Ticket ticket) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(ticket);
  if (entry != nullptr) entry->has_begun_change = true;
  return entry != nullptr;
}

bool InterruptMonitor::try_abandon_request(Ticket ticket) {
  const std::lock_guard lock(mutex_);
  const Entry* entry = find_entry(ticket);
  return entry != nullptr && !entry->has_begun_change && remove_entry(ticket);
}

bool InterruptMonitor::finish_request(Ticket ticket) {
  const std::lock_guard lock(mutex_);
  return remove_entry(ticket);
}

bool InterruptMonitor::remove_entry(Ticket ticket) {
  Entry* entry = find_entry(ticket);
  if (entry == nullptr) return false;
  entry->stop_source.request_stop();
  entries_.erase(ticket.request);
  return true;
}

std::stop_token InterruptMonitor::get_stop_token(Ticket ticket) {
  std::stop_source source;
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_entry(ticket)) {
    entry->stop_source = source;
  } else {
    source.request_stop();
  }
  return source.get_token();
}

// libfuse holds the request's mutex during this call, so the reply must come from another thread.
void InterruptMonitor::record_interrupt(fuse_req_t request, void* monitor) {
  auto& self = *static_cast<InterruptMonitor*>(monitor);
  const std::lock_guard lock(self.mutex_);
  const auto entry = self.entries_.find(request);
  if (entry == self.entries_.end()) return;
  entry->second.is_interrupted = self.has_new_interrupt_ = true;
  self.state_changed_.notify_one();
}

void InterruptMonitor::run_thread() {
  std::unique_lock lock(mutex_);
  const auto has_event = [this] { return has_new_interrupt_ || is_stopping_; };
  while (!is_stopping_) {
    has_new_interrupt_ = false;
    std::vector<std::pair<fuse_req_t, Entry>> interrupted;
    for (const auto& [request, entry] : entries_) {
      if (entry.is_interrupted) interrupted.emplace_back(request, entry);
    }
    const auto disconnected_group_indexes = disconnected_group_indexes_;
    lock.unlock();
    for (const auto& [request, entry] : interrupted) {
      if (entry.policy == InterruptPolicy::kAbandonOnKillInOutage &&
          !disconnected_group_indexes.contains(entry.group_index)) {
        continue;
      }
      if (entry.policy != InterruptPolicy::kCancelOnSignal && !has_fatal_signal(entry.thread_id)) {
        continue;
      }
      if (entry.policy == InterruptPolicy::kCancelOnSignal ||
          entry.policy == InterruptPolicy::kCancelOnKill) {
        if (entry.cancel_action) entry.cancel_action();
      } else if (try_abandon_request({request, entry.serial_number})) {
        if (entry.cancel_action) entry.cancel_action();
        fuse_reply_err(request, EINTR);
      }
    }
    lock.lock();
    if (interrupted.empty()) {
      state_changed_.wait(lock, has_event);
    } else {
      state_changed_.wait_for(lock, kPollInterval, has_event);
    }
  }
}

std::shared_ptr<CompletionGroup> InterruptMonitor::make_commit_reply(fuse_req_t request,
                                                                     const client::File& file) {
  const auto ticket = watch_request(request, InterruptPolicy::kAbandonOnKillInOutage,
                                    file.get_node().handle.group_index);
  return std::make_shared<CompletionGroup>([this, ticket](int error_number) {
    if (finish_request(ticket)) fuse_reply_err(ticket.request, error_number);
  });
}

}  // namespace rangefs::mount
