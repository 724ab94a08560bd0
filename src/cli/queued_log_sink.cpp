#include "cli/queued_log_sink.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/ansicolor_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace rangefs {
namespace {

using spdlog::details::log_msg;
using spdlog::details::log_msg_buffer;

constexpr size_t kMaxQueuedBytes = 16 << 20;
/// Long enough that on a busy host a message is still written before the reply that follows it.
constexpr std::chrono::milliseconds kWriteTimeout{1000};
/// For the last messages of the process.
constexpr std::chrono::milliseconds kFlushTimeout{5000};

size_t get_queued_size(const log_msg& message) {
  return sizeof(log_msg_buffer) + message.payload.size();
}

/// Shared with the writer, which outlives the sink if it is blocked.
struct LogQueue {
  void write_messages() {
    std::unique_lock lock{mutex};
    while (true) {
      changed.wait(lock, [this] { return is_stopping || !messages.empty(); });
      if (messages.empty()) return;
      const log_msg& message = messages.front();
      const size_t count = std::exchange(dropped_count, 0);
      lock.unlock();
      target->log(message);
      if (count > 0) {
        const std::string text =
            fmt::format("{} log messages were dropped, because standard error was blocked", count);
        target->log({message.logger_name, spdlog::level::warn, text});
      }
      lock.lock();
      queued_bytes -= get_queued_size(message);
      messages.pop_front();
      if (!messages.empty()) continue;
      is_stalled = false;
      changed.notify_all();
    }
  }

  void wait_until_empty(std::unique_lock<std::mutex>& lock, std::chrono::milliseconds timeout) {
    is_stalled = !changed.wait_for(lock, timeout, [this] { return messages.empty(); });
  }

  spdlog::sink_ptr target;
  std::mutex mutex;  ///< Guards the members below.
  std::condition_variable changed;
  std::deque<log_msg_buffer> messages;  ///< Includes the one that is being written.
  size_t queued_bytes = 0;
  size_t dropped_count = 0;
  bool is_stalled = false;
  bool is_stopping = false;
};

class QueuedLogSink final : public spdlog::sinks::sink {
 public:
  explicit QueuedLogSink(spdlog::sink_ptr target) {
    queue_->target = std::move(target);
    writer_ = std::thread{&LogQueue::write_messages, queue_};
  }

  ~QueuedLogSink() override {
    std::unique_lock lock{queue_->mutex};
    queue_->is_stopping = true;
    queue_->changed.notify_all();
    queue_->wait_until_empty(lock, kFlushTimeout);
    const bool is_stalled = queue_->is_stalled;
    lock.unlock();
    is_stalled ? writer_.detach() : writer_.join();
  }

  void log(const log_msg& message) override {
    std::unique_lock lock{queue_->mutex};
    if (queue_->queued_bytes >= kMaxQueuedBytes) {
      ++queue_->dropped_count;
      return;
    }
    queue_->messages.emplace_back(message);
    queue_->queued_bytes += get_queued_size(message);
    queue_->changed.notify_all();
    if (message.level == spdlog::level::critical) {
      queue_->wait_until_empty(lock, kFlushTimeout);
    } else if (!queue_->is_stalled) {
      queue_->wait_until_empty(lock, kWriteTimeout);
    }
  }

  void flush() override {
    std::unique_lock lock{queue_->mutex};
    queue_->wait_until_empty(lock, kFlushTimeout);
  }

  void set_pattern(const std::string& pattern) override { queue_->target->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    queue_->target->set_formatter(std::move(formatter));
  }

 private:
  const std::shared_ptr<LogQueue> queue_ = std::make_shared<LogQueue>();
  std::thread writer_;
};

}  // namespace

spdlog::sink_ptr make_queued_log_sink() {
  // A blocked write holds the lock of its stream, and exit() needs that of `stderr`.
  FILE* stream = fdopen(STDERR_FILENO, "w");
  if (stream == nullptr) stream = stderr;  // It is not open for writing, so no write blocks.
  setvbuf(stream, nullptr, _IONBF, 0);
  return std::make_shared<QueuedLogSink>(
      std::make_shared<spdlog::sinks::ansicolor_sink<spdlog::details::console_nullmutex>>(
          stream, spdlog::color_mode::automatic));
}

}  // namespace rangefs
