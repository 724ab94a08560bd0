#include "mount/interrupt_monitor.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>

namespace rangefs::mount {
namespace {

/// The kernel reports only a request's first signal, so a later fatal one is found by polling.
constexpr std::chrono::milliseconds kPollInterval{50};

/// Whether a signal is pending for the thread that will terminate its process on delivery.
bool has_fatal_signal(pid_t thread_id) {
  uint64_t pending_mask = 0;
  uint64_t harmless_mask = 0;
  for (const int number :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    harmless_mask |= uint64_t{1} << (number - 1);
  }
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string line; std::getline(status, line);) {
    const std::string field = line.substr(0, line.find(':') + 1);
    const uint64_t mask = std::strtoull(line.c_str() + field.size(), nullptr, 16);
    if (field == "SigPnd:" || field == "ShdPnd:") pending_mask |= mask;
    if (field == "SigBlk:" || field == "SigIgn:" || field == "SigCgt:") harmless_mask |= mask;
  }
  return (pending_mask & ~harmless_mask) != 0;
}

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
}

InterruptMonitor::Ticket InterruptMonitor::watch_request(fuse_req_t request,
                                                         InterruptPolicy policy) {
  std::unique_lock lock(mutex_);
  const Ticket ticket{request, ++last_serial_number_};
  entries_[request] = {ticket.serial_number, policy, fuse_req_ctx(request)->pid};
  lock.unlock();
  fuse_req_interrupt_func(request, record_interrupt, this);
  return ticket;
}

InterruptMonitor::Entry* InterruptMonitor::find_entry(Ticket ticket) {
  const auto entry = entries_.find(ticket.request);
  const bool is_current =
      entry != entries_.end() && entry->second.serial_number == ticket.serial_number;
  return is_current ? &entry->second : nullptr;
}

void InterruptMonitor::set_request_id(Ticket ticket, client::RequestId request_id) {
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_entry(ticket)) entry->request_id = request_id;
}

bool InterruptMonitor::finish_request(Ticket ticket) {
  const std::lock_guard lock(mutex_);
  return find_entry(ticket) != nullptr && entries_.erase(ticket.request) != 0;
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
    lock.unlock();
    for (const auto& [request, entry] : interrupted) {
      if (entry.policy != InterruptPolicy::kCancelOnSignal && !has_fatal_signal(entry.thread_id)) {
        continue;
      }
      if (entry.policy != InterruptPolicy::kAbandonOnKill) {
        client_.cancel(entry.request_id);
      } else if (finish_request({request, entry.serial_number})) {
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

}  // namespace rangefs::mount
