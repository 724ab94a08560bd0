#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "support/tcp_proxy.h"

namespace rangefs {

/// Forwards one client's connection record by record, so that a test can delay, drop or edit
/// single RPC messages. Thread-safe.
class RecordProxy {
 public:
  enum class Verdict { kForward, kHold, kDrop };
  /// Runs on the proxy's thread, and may edit `record`, which has no record marker.
  using Filter = std::function<Verdict(Direction direction, std::string& record)>;

  explicit RecordProxy(const std::string& server_address);

  [[nodiscard]] std::string get_address() const;
  /// The previous filter does not run after this returns. An empty filter forwards everything.
  void set_filter(Filter filter);
  /// Forwards the held records in order.
  void release_records();

 private:
  void run_loop(const std::stop_token& stop_token);
  /// Returns when either side closes.
  void forward_records(const std::array<UniqueFd, 2>& sockets, const std::stop_token& stop_token);

  Endpoint server_;
  UniqueFd listener_;
  std::mutex mutex_;
  Filter filter_;
  bool should_release_ = false;
  std::jthread thread_;
};

}  // namespace rangefs
