#include "client/locking/local_wait_report.h"

#include "wire/admin_types.h"

namespace rangefs::client {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds{1};

class LocalWaitReport final : public Request {
 public:
  LocalWaitReport(CoreState& core, const FileReference& file,
                  std::weak_ptr<LockOperation> operation)
      : core_(core), file_(file), operation_(std::move(operation)), start_time_(core.now) {
    is_idempotent = true;
  }

  void schedule_report() {
    core_.timers.add_timer(core_.now + kReportInterval, [self = share(this)] {
      if (!self->operation_.expired()) self->core_.session.submit(self);
    });
  }

  bool encode(CallBuilder& builder) override {
    const auto operation = operation_.lock();
    const FileReference file = file_.lock();
    if (!operation || !file || file->final_error ||
        operation->get_state() == LockOperation::State::kDone)
      return false;
    const HeldLock& lock = operation->get_lock();
    const auto& contents = file->locks.take_contents();
    const auto conflict = contents.table.find_conflict(lock);
    core_.schedule_advance(*file);
    if (!conflict || !operation->is_covered_by(contents.delegated)) {
      schedule_report();
      return false;
    }
    const auto wait =
        std::chrono::duration_cast<std::chrono::milliseconds>(core_.now - start_time_);
    builder.add_operations(
        nfs::PutFhArgs{file->handle},
        nfs::ReportLocalWaitArgs{lock.range.first, lock.range.last,
                                 static_cast<uint32_t>(std::min<int64_t>(wait.count(), UINT32_MAX)),
                                 get_owner_name(core_, *file, lock.owner),
                                 get_owner_name(core_, *file, conflict->owner)});
    return true;
  }
  void handle_reply(Reply& /*reply*/) override { schedule_report(); }
  void handle_failure(const Error& /*error*/) override {}

 private:
  CoreState& core_;
  std::weak_ptr<FileState> file_;
  std::weak_ptr<LockOperation> operation_;
  TimePoint start_time_;
};

}  // namespace

void report_local_wait(CoreState& core, const FileReference& file,
                       std::weak_ptr<LockOperation> operation) {
  if (!core.session.has_extensions()) return;
  std::make_shared<LocalWaitReport>(core, file, std::move(operation))->schedule_report();
}

}  // namespace rangefs::client
