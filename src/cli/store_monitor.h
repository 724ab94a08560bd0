#pragma once

#include <mutex>

#include "admin/admin_service.h"
#include "storage/log_store.h"

namespace rangefs {

/// Reports damaged data and the state of the block pool in the audit log, the health and the
/// metrics, on a standby too. Thread-safe.
class StoreMonitor {
 public:
  /// Calls its argument with the store, unless none is open.
  using StoreAccess = std::function<void(const std::function<void(LogStore&)>&)>;

  /// For `StoreOptions::on_damage`. Events before `attach_admin` are kept until then.
  void report_damage(const DataDamage& damage, const std::string& description, bool is_repaired);
  /// `admin` must stay valid until `detach_admin`.
  void attach_admin(AdminService& admin, const StoreAccess& with_store);
  void detach_admin();

 private:
  struct Event {
    const char* name;
    AdminJson details;
    FileId file_id;
  };

  void flush_events();

  std::mutex mutex_;
  AdminService* admin_ = nullptr;
  std::vector<Event> events_;
};

}  // namespace rangefs
