#include "replication/membership/store_slot.h"

namespace rangefs {

void StoreSlot::attach_store(LogStore& store, std::function<bool()> is_current) {
  auto released = std::make_shared<std::promise<void>>();
  const std::lock_guard lock(mutex_);
  released_ = released->get_future();
  stop_source_ = {};
  is_current_ = std::move(is_current);
  reference_.reset(new Reference{store, stop_source_.get_token()},
                   [released](Reference* reference) {
                     delete reference;
                     released->set_value();
                   });
}

void StoreSlot::detach_store() {
  std::unique_lock lock(mutex_);
  reference_.reset();
  const std::stop_source stop_source = stop_source_;
  const std::shared_future<void> released = released_;
  lock.unlock();
  stop_source.request_stop();
  if (released.valid()) released.wait();
}

std::shared_ptr<StoreSlot::Reference> StoreSlot::acquire_store() const {
  const std::lock_guard lock(mutex_);
  return reference_ && (!is_current_ || is_current_()) ? reference_ : nullptr;
}

}  // namespace rangefs
