#include "posix/files/last_attributes.h"

namespace rangefs::posix {

void LastAttributes::record_report(const client::Attributes& attributes) {
  const std::lock_guard lock(mutex_);
  if (!attributes_) attributes_ = std::make_unique<client::Attributes>();
  *attributes_ = attributes;
}

timespec LastAttributes::get_modify_time() {
  const std::lock_guard lock(mutex_);
  return attributes_ ? attributes_->modify_time : timespec{};
}

client::Result<client::Attributes> LastAttributes::substitute_if_removed(
    client::Result<client::Attributes> result, const client::AttributeChanges& changes) {
  if (result || !is_stale(result.error())) return result;
  const std::lock_guard lock(mutex_);
  if (!attributes_) return result;
  attributes_->link_count = 0;
  attributes_->size = changes.size.value_or(attributes_->size);
  attributes_->mode = changes.mode.value_or(attributes_->mode);
  attributes_->uid = changes.uid.value_or(attributes_->uid);
  attributes_->gid = changes.gid.value_or(attributes_->gid);
  attributes_->access_time = changes.access_time.value_or(attributes_->access_time);
  attributes_->modify_time = changes.modify_time.value_or(attributes_->modify_time);
  return *attributes_;
}

}  // namespace rangefs::posix
