#pragma once

#include "client/model/file_state.h"
#include "client/session/errors.h"

namespace rangefs::client {

/// About 25 s of retries while state that this client is releasing makes the server refuse a
/// transferred lock.
inline constexpr uint32_t kMaxTransferRetryCount = 200;

/// A request on behalf of a file's delegation. One is pending at a time, and a restart cancels it.
/// It starts with the HAND_OVER of an unconfirmed handoff.
class DelegationRequest : public Request {
 public:
  DelegationRequest(CoreState& core, FileState& file)
      : core_(core), file_(file.shared_from_this()) {
    credentials = file.credentials;
    priority = Priority::kUrgent;
    file.delegation.set_busy(true);
  }
  bool encode(CallBuilder& builder) final;
  void handle_reply(Reply& reply) final;
  void handle_failure(const Error& error) final {
    core_.lose_file(*file_, static_cast<nfs::Status>(error.nfs_status));
  }

  /// Submits the request once all the client's writes are stable. Local unlocks do not commit, so
  /// whatever lets another client take those locks must.
  void submit_when_writes_stable();

 protected:
  virtual void encode_operations(CallBuilder& builder) = 0;
  virtual void handle_results(Reply& reply) = 0;
  /// Called just before the first submission of `submit_when_writes_stable`.
  virtual void begin_return() {}

  void finish() {
    file_->delegation.set_busy(false);
    core_.schedule_advance(*file_);
  }
  void retry_or_lose_file(nfs::Status status);

  CoreState& core_;
  FileReference file_;

 private:
  uint64_t epoch_ = core_.session.get_epoch();
};

}  // namespace rangefs::client
