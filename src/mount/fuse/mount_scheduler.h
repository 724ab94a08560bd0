#pragma once

#include "mount/fuse/keyed_executor.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// The Scheduler over the boot clock, the client's timers and a KeyedExecutor.
class MountScheduler final : public Scheduler {
 public:
  MountScheduler(client::Client& client, KeyedExecutor& executor)
      : client_(client), executor_(executor) {}

  [[nodiscard]] TimePoint get_time() const override { return BootClock::now(); }
  void call_after(Duration delay, std::function<void()> action) override {
    client_.call_after(delay, std::move(action));
  }
  void submit_task(QueueId queue_id, std::function<bool()> task,
                   std::function<void(bool)> callback) override {
    executor_.submit_task(queue_id, std::move(task), std::move(callback));
  }

 private:
  client::Client& client_;
  KeyedExecutor& executor_;
};

}  // namespace rangefs::mount
