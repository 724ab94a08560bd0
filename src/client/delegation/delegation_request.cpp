#include "client/delegation/delegation_request.h"

#include "client/data/uncommitted_writes.h"

namespace rangefs::client {

bool DelegationRequest::encode(CallBuilder& builder) {
  if (file_->final_error || epoch_ != core_.session.get_epoch()) return false;
  builder.add_operations(nfs::PutFhArgs{file_->handle});
  if (const Handoff* handoff = file_->delegation.get_unconfirmed_handoff()) {
    builder.add_operations(handoff->args);
  }
  encode_operations(builder);
  return true;
}

void DelegationRequest::handle_reply(Reply& reply) {
  reply.skip_results(1);
  if (file_->final_error) return;
  if (const Handoff* handoff = file_->delegation.get_unconfirmed_handoff()) {
    std::vector<std::optional<nfs::Stateid>> stateids;
    if (!reply.take_result(stateids) || stateids.size() != handoff->owners.size()) {
      return retry_or_lose_file(reply.get_status());
    }
    for (size_t index = 0; index < stateids.size(); ++index) {
      if (const std::optional<nfs::Stateid>& stateid = stateids[index]) {
        file_->owners.at(handoff->owners[index]).stateid = make_unversioned(*stateid);
      }
    }
    file_->delegation.mark_confirmed();
  }
  handle_results(reply);
}

void DelegationRequest::retry_or_lose_file(nfs::Status status) {
  // The operation was executed. As after the loss of a session, it can be repeated.
  if (status == nfs::Status::kRepTooBigToCache && !std::exchange(is_idempotent, true)) {
    may_have_executed = true;
    return core_.session.submit(shared_from_this());
  }
  // A rangefs server leaves the delegation, and so its locks, with this client meanwhile.
  const bool may_await_space =
      core_.session.has_extensions() || retry_count < kMaxTransferRetryCount;
  if (is_transient(status) || (status == nfs::Status::kNoSpc && may_await_space)) {
    return core_.session.retry_later(shared_from_this());
  }
  core_.lose_file(*file_, status);
}

void DelegationRequest::submit_when_writes_stable() {
  call_when_writes_stable(core_, [self = share(this)] {
    if (self->file_->final_error || self->epoch_ != self->core_.session.get_epoch()) return;
    self->begin_return();
    self->core_.session.submit(self);
  });
}

}  // namespace rangefs::client
