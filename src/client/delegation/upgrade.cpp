#include "client/delegation/upgrade.h"

#include "client/delegation/delegation.h"
#include "client/delegation/delegation_request.h"
#include "client/delegation/range_delegation.h"
#include "client/delegation/revalidation.h"

namespace rangefs::client {
namespace {

class UpgradeRequest final : public DelegationRequest {
 public:
  UpgradeRequest(CoreState& core, FileState& file) : DelegationRequest(core, file) {
    file.delegation.begin_upgrade();
  }

 private:
  void encode_operations(CallBuilder& builder) override {
    builder.add_operations(nfs::FileGetArgs{file_->open_stateid, core_.next_serial++});
    request_changes(core_, *file_, builder);
  }

  void handle_results(Reply& reply) override {
    std::optional<nfs::Stateid> stateid;
    // An attempt whose reply was lost may have been granted.
    if (!reply.take_result(stateid) && (may_have_executed || is_state_lost(reply.get_status()))) {
      return retry_or_lose_file(reply.get_status());
    }
    const std::optional<nfs::Stateid> recalled = file_->delegation.end_upgrade();
    if (stateid) {
      apply_changes(core_, *file_, reply, file_->locks.get_delegated_bytes());
      erase_ranges(*file_);
      file_->owners.clear();
      file_->delegation.accept_grant(make_unversioned(*stateid));
      file_->delegation.mark_active();
      ++core_.statistics.delegation_count;
    } else {
      skip_changes(core_, reply);
    }
    finish();
    if (recalled) recall_delegation(core_, file_->handle, *recalled, {});
  }
};

}  // namespace

void handle_file_offer(CoreState& core, std::string_view handle) {
  FileState* file = core.find_file(handle);
  if (file == nullptr || file->delegation.is_held()) return;
  file->ranges.is_upgrade_offered = true;
  core.schedule_advance(*file);
}

void advance_upgrade(CoreState& core, FileState& file) {
  if (!file.ranges.is_upgrade_offered || is_range_change_pending(file) ||
      !file.submitted_lock_operations.empty()) {
    return;
  }
  file.ranges.is_upgrade_offered = false;
  if (file.delegation.is_held() || core.shared->is_suspended || file.open_count == 0 ||
      file.open_epoch != core.session.get_epoch()) {
    return;
  }
  core.upgrade_batcher.submit(std::make_shared<UpgradeRequest>(core, file));
}

}  // namespace rangefs::client
