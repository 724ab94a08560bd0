#include "replication/membership/process_counter.h"

#include <fmt/format.h>

#include <sstream>

namespace rangefs {

EtcdClient::Result<ProcessCounter::Reading> ProcessCounter::read_counter(EtcdClient& etcd,
                                                                         uint64_t disk_id) {
  return etcd.get_entry(key_).map([&](const EtcdClient::Entry& entry) {
    Reading reading{.entry = entry};
    uint64_t stored_disk_id = 0;
    uint64_t process_id = 0;
    uint64_t count = 0;
    if (!entry || !(std::istringstream{entry->value} >> stored_disk_id >> process_id >> count)) {
      return reading;
    }
    const std::lock_guard lock(mutex_);
    if (process_id == process_id_) {
      if (count > count_) reading.finding = Finding::kLaterCount;
    } else if (stored_disk_id == disk_id && revision_ != 0 && entry->revision > revision_) {
      reading.finding = Finding::kLaterProcess;
    }
    return reading;
  });
}

EtcdClient::Result<void> ProcessCounter::advance_counter(EtcdClient& etcd, uint64_t disk_id,
                                                         const Reading& reading) {
  std::unique_lock lock(mutex_);
  const std::string value = fmt::format("{} {} {}", disk_id, process_id_, ++count_);
  lock.unlock();
  return etcd.compare_and_swap(key_, reading.entry, value).map([&](const EtcdClient::Entry& entry) {
    lock.lock();
    if (entry && entry->value == value) revision_ = entry->revision;
  });
}

bool ProcessCounter::is_registered() const {
  const std::lock_guard lock(mutex_);
  return revision_ != 0;
}

}  // namespace rangefs
