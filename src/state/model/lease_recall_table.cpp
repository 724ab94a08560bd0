#include "state/model/lease_recall_table.h"

namespace rangefs {

void LeaseRecallTable::add_recall(LeaseNotice notice) {
  const std::scoped_lock lock{mutex_};
  const uint64_t recall_id = notice.id;
  recalls_[recall_id] = {std::move(notice)};
}

bool LeaseRecallTable::add_waiter(uint64_t recall_id, std::weak_ptr<Compound> waiter,
                                  LeaseTime notice_time) {
  const std::scoped_lock lock{mutex_};
  const auto entry = recalls_.find(recall_id);
  if (entry == recalls_.end()) return false;
  Recall& recall = entry->second;
  recall.notice_time = std::min(recall.notice_time, notice_time);
  std::erase_if(recall.waiters, [](const auto& other) { return other.expired(); });
  recall.waiters.push_back(std::move(waiter));
  return true;
}

LeaseRecallTable::Waiters LeaseRecallTable::end_recall(uint64_t recall_id) {
  const std::scoped_lock lock{mutex_};
  auto node = recalls_.extract(recall_id);
  return node ? std::move(node.mapped().waiters) : Waiters{};
}

std::vector<LeaseNotice> LeaseRecallTable::list_notices(LeaseTime now) const {
  const std::scoped_lock lock{mutex_};
  std::vector<LeaseNotice> notices;
  for (const auto& [recall_id, recall] : recalls_) {
    if (recall.notice_time <= now) notices.push_back(recall.notice);
  }
  return notices;
}

}  // namespace rangefs
