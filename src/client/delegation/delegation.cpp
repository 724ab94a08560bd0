#include "client/delegation/delegation.h"

#include "client/delegation/delegation_request.h"
#include "client/delegation/lock_changes.h"
#include "client/delegation/lock_transfer.h"
#include "client/delegation/range_grant.h"
#include "client/delegation/revalidation.h"
#include "client/session/errors.h"
#include "wire/range_types.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using nfs::Status;

constexpr Duration kDelegationRequestInterval = 500ms;
constexpr size_t kMaxUnknownDelegationCount = 256;

class ReturnRequest final : public Request {
 public:
  ReturnRequest(Session& session, std::string handle, const nfs::Stateid& stateid)
      : session_(session), handle_(std::move(handle)), stateid_(stateid) {
    priority = Priority::kUrgent;
  }
  bool encode(CallBuilder& builder) override {
    builder.add_operations(nfs::PutFhArgs{handle_}, nfs::DelegReturnArgs{stateid_});
    return epoch_ == session_.get_epoch();
  }
  void handle_reply(Reply& reply) override {
    reply.skip_results(2);
    if (is_transient(reply.get_status())) session_.retry_later(shared_from_this());
  }
  void handle_failure(const Error& /*error*/) override {}

 private:
  Session& session_;
  std::string handle_;
  nfs::Stateid stateid_;
  uint64_t epoch_ = session_.get_epoch();
};

/// Checks a delegation from a reply that may have been replayed from the server's cache, long
/// after the delegation was revoked (RFC 8881 section 2.10.6.1.1).
class ValidationRequest final : public DelegationRequest {
 public:
  using DelegationRequest::DelegationRequest;

 private:
  void encode_operations(CallBuilder& builder) override {
    builder.add_operations(nfs::TestStateidArgs{{file_->delegation.get_stateid()}});
  }
  void handle_results(Reply& reply) override {
    std::vector<Status> statuses;
    if (!reply.take_result(statuses) || statuses != std::vector{Status::kOk}) {
      file_->delegation.mark_recalled();
    }
    finish();
  }
};

/// Releases the server's locks, which a new delegation supersedes (RFC 8881 section 10.4.7). They
/// would otherwise outlive a local unlock, and a handoff then needs to send only LOCKs.
class CleanupRequest final : public DelegationRequest {
 public:
  CleanupRequest(CoreState& core, FileState& file) : DelegationRequest(core, file) {
    const LockTable& table = file.locks.take_contents().table;
    for (const auto& [owner, state] : file.owners) {
      if (table.has_locks(owner)) changes_.add_change({owner, {}, LockAction::kUnlock});
      changes_.add_change({owner, {}, LockAction::kFreeStateid});
    }
  }

 private:
  void encode_operations(CallBuilder& builder) override { changes_.encode(core_, *file_, builder); }
  void handle_results(Reply& reply) override {
    if (!changes_.decode(*file_, reply)) return retry_or_lose_file(reply.get_status());
    if (!changes_.is_complete()) return core_.session.submit(shared_from_this());
    file_->owners.clear();
    finish();
  }

  LockChangeList changes_;
};

/// Transfers the local locks to the server, then returns the delegation (RFC 8881 section 10.4.4).
class HandoffRequest final : public DelegationRequest {
 public:
  using DelegationRequest::DelegationRequest;

 private:
  void begin_return() override {
    file_->delegation.begin_return();
    is_extended_ = core_.session.has_extensions();
    if (!is_extended_) return changes_.add_locks(file_->locks.take_contents().table);
    transfer_.select_locks(*file_, std::array{LockRange{}});
    range_kind_ = select_kept_kind(core_, *file_);
  }

  void encode_operations(CallBuilder& builder) override {
    is_return_encoded_ = is_extended_ ? transfer_.encode(core_, *file_, builder)
                                      : changes_.encode(core_, *file_, builder);
    if (!is_return_encoded_) return;
    // The cache is exact until the return, which an earlier attempt may have made.
    is_version_encoded_ = is_extended_ && !may_have_executed;
    if (is_version_encoded_) builder.add_operations(nfs::ListChangesArgs{});
    builder.add_operations(nfs::DelegReturnArgs{file_->delegation.get_stateid()});
    if (!range_kind_) return;
    encode_range_request(core_, *file_, *range_kind_, builder);
    // Unless the request that caused the recall writes, the change attribute stays the same.
    builder.add_operations(nfs::ListChangesArgs{});
  }

  void handle_results(Reply& reply) override {
    if (!(is_extended_ ? transfer_.decode(*file_, reply) : changes_.decode(*file_, reply))) {
      if (is_denied_by_this_client(reply)) return core_.session.retry_later(shared_from_this());
      return retry_or_lose_file(reply.get_status());
    }
    if (!is_return_encoded_) return core_.session.submit(shared_from_this());
    if (nfs::ListChangesResult version; is_version_encoded_ && reply.take_result(version)) {
      file_->validated_change = version.change;
    }
    if (!reply.take_result() && !(may_have_executed && reply.get_status() == Status::kBadStateid)) {
      return retry_or_lose_file(reply.get_status());
    }
    finish_handoff(core_, *file_, transfer_.get_lock_count() + changes_.get_completed_count());
    finish();
    if (range_kind_) apply_range_grant(core_, *file_, reply, may_have_executed);
  }

  /// True for a conflict with another open of this file, whose CLOSE is on its way.
  bool is_denied_by_this_client(Reply& reply) const {
    return reply.get_status() == Status::kDenied && retry_count < kMaxTransferRetryCount &&
           reply.get_reader().read_value<nfs::LockDenied>().owner.client_id ==
               core_.session.get_client_id();
  }

  bool is_extended_ = false;  // Selects one of the two encodings of the locks.
  LockTransfer transfer_;
  LockChangeList changes_;
  bool is_return_encoded_ = false;
  bool is_version_encoded_ = false;
  std::optional<LockKind> range_kind_;  // Set if RANGE_GET follows the return.
};

bool is_grant(const nfs::OpenDelegation& delegation) {
  return delegation.type == nfs::DelegationType::kWrite ||
         delegation.type == nfs::DelegationType::kRead;
}

/// Returns the file if the delegation is new to it.
FileState* install_delegation(CoreState& core, std::string_view handle,
                              const nfs::OpenDelegation& delegation, const Reply& reply) {
  if (!is_grant(delegation)) return nullptr;
  const nfs::Stateid stateid = make_unversioned(delegation.stateid);
  FileState* file = core.find_file(handle);
  const bool has_delegation = file != nullptr && file->delegation.is_held();

  if ((has_delegation && file->delegation.get_stateid() == stateid) ||
      was_returned_early(core, stateid)) {
    return nullptr;
  }
  // RFC 8881 section 10.4.2: a read delegation does not allow local locks.
  if (file == nullptr || has_delegation || file->delegation.is_busy() ||
      file->delegation.get_unconfirmed_handoff() != nullptr ||
      delegation.type == nfs::DelegationType::kRead || !core.options.use_delegations ||
      core.shared->is_suspended) {
    return_delegation(core, std::string{handle}, stateid);
    return nullptr;
  }
  ++core.statistics.delegation_count;
  file->delegation.accept_grant(stateid);
  if (delegation.is_recalled) mark_recalled(core, *file);
  if (reply.is_retransmitted) core.session.submit(std::make_shared<ValidationRequest>(core, *file));
  core.schedule_advance(*file);
  return file;
}

}  // namespace

void accept_delegation(CoreState& core, std::string_view handle,
                       const nfs::OpenDelegation& delegation, const Reply& reply) {
  if (FileState* file = install_delegation(core, handle, delegation, reply)) discard_cache(*file);
}

bool is_delegation_request_due(const CoreState& core, const FileState& file) {
  return file.delegation.is_request_due(core.now) && !core.shared->is_suspended &&
         core.server_supports_want_delegation && file.open_count > 0 &&
         !file.locks.get_delegated_bytes().has_ranges();
}

void request_delegation(CoreState& core, FileState& file, CallBuilder& builder) {
  file.delegation.defer_request(core.now + kDelegationRequestInterval);
  builder.add_operations(nfs::WantDelegationArgs{});
  request_changes(core, file, builder);
}

void handle_delegation_result(CoreState& core, FileState& file, Reply& reply) {
  nfs::OpenDelegation delegation;
  if (reply.take_result(delegation)) {
    // The changes would void the record that comes with the lock. The next grant lists them again.
    if (delegation.type == nfs::DelegationType::kNoneExtended) return skip_changes(core, reply);
    apply_changes(core, file, reply, file.locks.get_delegated_bytes());
    install_delegation(core, file.handle, delegation, reply);
    return;
  }
  if (reply.get_status() == Status::kNotSupp || reply.get_status() == Status::kOpIllegal) {
    core.server_supports_want_delegation = false;
  }
}

void recall_delegation(CoreState& core, std::string_view handle, const nfs::Stateid& stateid,
                       const std::vector<nfs::ReferringCallList>& referring_calls) {
  const nfs::Stateid recalled = make_unversioned(stateid);
  FileState* file = core.find_file(handle);
  if (file != nullptr && file->delegation.has_stateid(recalled)) return mark_recalled(core, *file);
  if (file != nullptr && file->delegation.defer_recall(recalled)) {
    ++core.statistics.recall_race_count;
    return;
  }
  // The recall overtook the reply with the grant (RFC 8881 section 2.10.6.3).
  const auto recall_again = [&core, name = std::string{handle}, recalled] {
    recall_delegation(core, name, recalled, {});
  };
  if (core.session.defer_until_reply(referring_calls, recall_again)) {
    ++core.statistics.recall_race_count;
    return;
  }
  // Some servers send no referring calls.
  if (core.unknown_delegations.size() == kMaxUnknownDelegationCount) {
    core.unknown_delegations.pop_front();
  }
  core.unknown_delegations.push_back(recalled);
  return_delegation(core, std::string{handle}, recalled);
}

bool was_returned_early(const CoreState& core, const nfs::Stateid& stateid) {
  const auto& returned = core.unknown_delegations;
  return std::find(returned.begin(), returned.end(), make_unversioned(stateid)) != returned.end();
}

void return_delegation(CoreState& core, std::string handle, const nfs::Stateid& stateid,
                       EncodedCredentials credentials) {
  auto request = std::make_shared<ReturnRequest>(core.session, std::move(handle), stateid);
  request->credentials = std::move(credentials);
  core.session.submit(std::move(request));
}

void advance_delegation(CoreState& core, FileState& file) {
  // Until the file is reclaimed, its delegation stateid is that of the previous server instance.
  if (file.delegation.is_busy() || file.open_epoch != core.session.get_epoch()) return;
  if (file.delegation.is_active() && file.delegation.is_recalled()) {
    return std::make_shared<HandoffRequest>(core, file)->submit_when_writes_stable();
  }
  if (!file.delegation.is_pending()) return;
  if (file.delegation.is_recalled()) {
    file.delegation.end_delegation();
    ++core.statistics.handoff_count;
    return_delegation(core, file.handle, file.delegation.get_stateid(), file.credentials);
  } else if (file.submitted_lock_operations.empty()) {
    file.delegation.mark_active();
    absl::erase_if(file.owners, [](const auto& entry) { return !entry.second.stateid; });
    if (!file.owners.empty()) core.session.submit(std::make_shared<CleanupRequest>(core, file));
  }
}

void finish_handoff(CoreState& core, FileState& file, size_t transferred_lock_count) {
  file.ranges.last_use_time = core.now;
  file.delegation.end_delegation();
  file.delegation.defer_request(core.now + kDelegationRequestInterval);
  ++core.statistics.handoff_count;
  core.statistics.transferred_lock_count += transferred_lock_count;
}

void mark_recalled(CoreState& core, FileState& file) {
  if (!file.delegation.mark_recalled()) return;
  ++core.statistics.recall_count;
  file.locks.take_contents().delegated.set_whole_file(false);
  core.schedule_advance(file);
}

void enable_delegation_requests(FileState& file, bool includes_file) {
  file.ranges.is_requested = true;
  if (includes_file) file.delegation.mark_wanted();
}

void publish_delegation(FileState& file) {
  const bool is_delegated = file.delegation.is_usable();
  if (file.is_delegated == is_delegated) return;
  file.is_delegated = is_delegated;
  file.locks.take_contents().delegated.set_whole_file(is_delegated);
  const auto granted = std::exchange(file.granted_attributes, std::nullopt);
  const bool is_current = is_delegated && granted && granted->second == file.cache.get_version();
  file.cache.invalidate_attributes();
  if (is_current) file.cache.store_attributes(granted->first, file.cache.get_version());
}

void suspend_authority(FileState& file) {
  file.locks.take_contents().delegated = {};
  file.is_delegated = false;
}

void drop_authority(FileState& file) {
  suspend_authority(file);
  file.delegation.end_delegation();
}

void erase_delegation_requests(FileState& file) {
  // Once DELEGRETURN may have been executed, another client may hold locks that it will reclaim.
  if (!file.delegation.is_active()) file.delegation.end_delegation();
  file.delegation.set_busy(false);
}

bool restore_delegation(CoreState& core, FileState& file, const nfs::OpenDelegation& delegation) {
  if (file.delegation.is_active() && delegation.type == nfs::DelegationType::kWrite &&
      !was_returned_early(core, delegation.stateid)) {
    file.delegation.accept_grant(make_unversioned(delegation.stateid));
    file.delegation.mark_active();
    if (delegation.is_recalled) file.delegation.mark_recalled();
    return true;
  }
  if (is_grant(delegation))
    return_delegation(core, file.handle, delegation.stateid, file.credentials);
  file.delegation.end_delegation();
  return false;
}

}  // namespace rangefs::client
