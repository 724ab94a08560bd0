#include "client/core/reopen_request.h"

#include "client/core/file_lifecycle.h"
#include "client/core/open_request.h"
#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/revalidation.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// A restored store refuses opens for writing during its grace period, but serves reads. The file
/// is then opened for reading first, which the later OPEN widens.
///
/// No one caller need be permitted all of the access. So the callers that have the file open are
/// tried in turn, each for its own access, first until one has got read access. A caller that is
/// refused both kinds of access is tried for reading alone, if it has a read-only open.
class ReopenRequest final : public Request {
 public:
  ReopenRequest(CoreState& core, FileState& file)
      : core_(core), file_(file.shared_from_this()), pin_(core, file_) {
    list_attempts();
    ++file.reopen_count;
  }

  bool encode(CallBuilder& builder) override {
    // After another restart or revocation, reclaim has decided about the file again.
    if (file_->final_error || epoch_ != core_.session.get_epoch()) {
      finish();
      return false;
    }
    const std::string owner_name = format_open_owner(file_->serial);
    const uint32_t access = is_opening_for_reading_ ? nfs::kShareRead : attempts_.back().access;
    builder.add_operations(nfs::PutFhArgs{file_->handle},
                           nfs::OpenArgs{.share_access = access | nfs::kWantNoDelegation,
                                         .owner = {core_.session.get_client_id(), owner_name},
                                         .claim = {.type = nfs::ClaimType::kFilehandle}});
    return true;
  }

  void handle_reply(Reply& reply) override {
    nfs::OpenResult result;
    reply.skip_results(1);
    reply.take_result(result);
    if (std::exchange(is_opening_for_reading_, false)) return handle_read_open(reply, result);
    if (reply.get_status() != nfs::Status::kOk) {
      if (reply.get_status() == nfs::Status::kAccess && attempts_.size() > 1) {
        attempts_.pop_back();
        credentials = attempts_.back().credentials;
        return core_.session.retry_later(shared_from_this());
      }
      // The readers continue. `check_open` refuses the writers until a later open has that access.
      if (reply.get_status() == nfs::Status::kAccess && granted_access_ == nfs::kShareRead) {
        file_->share_access = nfs::kShareRead;
        return complete_open();
      }
      is_opening_for_reading_ = reply.get_status() == nfs::Status::kGrace &&
                                !is_read_open_decided_ &&
                                (file_->share_access & nfs::kShareWrite) != 0;
      if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
      return handle_failure(convert_status(reply.get_status()));
    }
    granted_access_ |= attempts_.back().access;
    if ((file_->share_access & ~granted_access_) != 0 && granted_access_ == nfs::kShareRead) {
      list_attempts();
      return handle_read_open(reply, result);
    }
    file_->open_stateid = make_unversioned(result.stateid);
    core_.session.record_unrecorded_changes();
    accept_delegation(core_, file_->handle, result.delegation, reply);
    complete_open();
  }

  void handle_failure(const Error& error) override {
    core_.lose_file(*file_, static_cast<nfs::Status>(error.nfs_status));
    finish();
  }

 private:
  struct Attempt {
    EncodedCredentials credentials;
    uint32_t access = 0;
  };

  void list_attempts() {
    const uint32_t missing_access = file_->share_access & ~granted_access_;
    const uint32_t required_access =
        (missing_access & nfs::kShareRead) != 0 ? nfs::kShareRead : nfs::kShareWrite;
    attempts_.clear();
    for (const FileState::Opener& opener : file_->openers) {
      const uint32_t access = missing_access & ((opener.reader_count > 0 ? nfs::kShareRead : 0) |
                                                (opener.writer_count > 0 ? nfs::kShareWrite : 0));
      if (access == nfs::kShareBoth && opener.read_only_count > 0) {
        attempts_.push_back({opener.credentials, nfs::kShareRead});
      }
      if ((access & required_access) != 0) attempts_.push_back({opener.credentials, access});
    }
    // Only the pending calls of a closed open need that access.
    if (attempts_.empty()) attempts_.push_back({file_->credentials, missing_access});
    credentials = attempts_.back().credentials;
  }

  void handle_read_open(const Reply& reply, const nfs::OpenResult& result) {
    is_read_open_decided_ = !is_transient(reply.get_status());
    if (reply.get_status() == nfs::Status::kOk) {
      file_->open_stateid = make_unversioned(result.stateid);
      file_->read_open_epoch = epoch_;
      core_.session.record_unrecorded_changes();
      accept_delegation(core_, file_->handle, result.delegation, reply);
      if (file_->final_error) close_at_server(core_, file_, nullptr);
      submit_deferred_requests(core_);
    }
    core_.session.retry_later(shared_from_this());
  }

  void complete_open() {
    file_->open_epoch = epoch_;
    if (file_->final_error) {
      close_at_server(core_, file_, nullptr);
    } else {
      file_->final_deadline = TimePoint::max();
    }
    core_.schedule_advance(*file_);
    finish();
  }

  void finish() {
    pin_.release();
    --file_->reopen_count;
    submit_deferred_requests(core_);
  }

  CoreState& core_;
  FileReference file_;
  FilePin pin_;
  uint64_t epoch_ = core_.session.get_epoch();
  std::vector<Attempt> attempts_;  // The last one is the current one.
  uint32_t granted_access_ = 0;
  bool is_opening_for_reading_ = false;  // In the next attempt, or the one in flight.
  bool is_read_open_decided_ = false;
};

}  // namespace

void reopen_file(CoreState& core, FileState& file) {
  // The new lease covers the file only once it is open again.
  file.final_deadline = std::min({core.now, file.lease.get_deadline(), file.final_deadline.load()});
  // The file's mode may forbid the access of a closed open, so only its pending calls keep that.
  const bool needs_read = file.reader_count > 0 || file.pending_request_count > 0;
  const bool needs_write = file.writer_count > 0 || file.locks.take_contents().change_count > 0;
  if (file.open_count > 0) {
    file.share_access &= (needs_read ? nfs::kShareRead : 0) | (needs_write ? nfs::kShareWrite : 0);
  }
  drop_authority(file);
  discard_cache(file);
  core.session.submit(std::make_shared<ReopenRequest>(core, file));
}

}  // namespace rangefs::client
