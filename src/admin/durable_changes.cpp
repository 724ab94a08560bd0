#include "admin/durable_changes.h"

namespace rangefs {

using namespace std::chrono_literals;

tl::expected<void, std::string> wait_until_durable(const ServerSlot& slot,
                                                   std::shared_ptr<AttachedServer> attached) {
  constexpr auto kTimeout = 30s;
  const LogPosition position = attached->store.get_last_position();
  const std::weak_ptr<AttachedServer> instance = attached;
  const TimePoint deadline = BootClock::now() + kTimeout;
  while (attached->store.get_durable_position() < position) {
    attached.reset();
    std::this_thread::sleep_for(5ms);
    attached = slot.get_server();
    if (!attached || attached != instance.lock() || BootClock::now() >= deadline) {
      return tl::make_unexpected(
          "the change is not durable, so a restart or a failover can undo it: check `rangefs "
          "admin health`, and repeat the command on the server that serves");
    }
  }
  return {};
}

}  // namespace rangefs
