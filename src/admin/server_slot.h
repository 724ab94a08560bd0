#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "admin/file_paths.h"
#include "state/nfs_server.h"

namespace rangefs {

inline constexpr const char* kNotServingMessage =
    "this server is not serving files: it is a standby, has lost its primary lease, or is starting "
    "or stopping";

struct AttachedServer {
  NfsServer& server;
  Store& store;
  std::function<bool()> may_reply;  ///< As in NfsServerOptions.

  [[nodiscard]] bool is_serving() const { return !may_reply || may_reply(); }
};

/// The server instance that administration currently inspects, if any. Thread-safe.
class ServerSlot {
 public:
  void attach_server(NfsServer& server, Store& store, std::function<bool()> may_reply = {}) {
    detach_server();
    auto released = std::make_shared<std::promise<void>>();
    const std::lock_guard lock{mutex_};
    released_ = released->get_future();
    attached_.reset(new AttachedServer{server, store, std::move(may_reply)},
                    [released](AttachedServer* attached) {
                      delete attached;
                      released->set_value();
                    });
  }

  /// Empties the slot, then waits until every result of `get_server` is destroyed.
  void detach_server() {
    std::unique_lock lock{mutex_};
    attached_.reset();
    const auto released = released_;
    lock.unlock();
    if (released.valid()) released.wait();
  }

  /// Null if the slot is empty. Holding the result delays a failover: do not block meanwhile.
  [[nodiscard]] std::shared_ptr<AttachedServer> get_server() const {
    const std::lock_guard lock{mutex_};
    return attached_;
  }

  /// As `get_server`, but also null if the server is without its lease for a second, because it may
  /// have been replaced.
  [[nodiscard]] std::shared_ptr<AttachedServer> wait_for_serving_server() const {
    for (int attempt_count = 0; attempt_count < 50; ++attempt_count) {
      if (auto attached = get_server(); !attached || attached->is_serving()) return attached;
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
    }
    return nullptr;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<AttachedServer> attached_;
  std::shared_future<void> released_;
};

}  // namespace rangefs
