#include "client/core/recovery.h"

#include <map>

#include "client/core/file_lifecycle.h"
#include "client/core/open_request.h"
#include "client/core/reopen_request.h"
#include "client/data/recovery_resend.h"
#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/lock_changes.h"
#include "client/delegation/range_delegation.h"
#include "client/delegation/revalidation.h"
#include "client/fencing/write_fence.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

using nfs::Status;

constexpr size_t kFilesPerBatch = 128;
/// Upper bounds for PUTFH and OPEN, averaged over the two.
constexpr size_t kOpenArgumentSize = 112;
constexpr size_t kOpenResultSize = 96;
/// A PUTFH costs as much as this many lock changes.
constexpr size_t kPutFhCost = 2;

constexpr Duration kFencingPollInterval = std::chrono::milliseconds{5};

/// RECLAIM_COMPLETE lets the server release the locks of the lost files.
void complete_reclaim(CoreState& core) {
  if (!get_write_fence(core).has_abandoned_mutation(core, false)) {
    return core.session.complete_reclaim();
  }
  core.timers.add_timer(core.now + kFencingPollInterval, [&core, epoch = core.session.get_epoch()] {
    if (epoch == core.session.get_epoch()) complete_reclaim(core);
  });
}

void finish_reclaim(CoreState& core) {
  restore_unstable_writes(core, [&core] { complete_reclaim(core); });
}

LockChangeList list_reclaims(const LockTable& table) {
  LockChangeList changes;
  changes.is_reclaim = true;
  changes.add_locks(table);
  return changes;
}

/// `reply` is at the results of `Session::make_reclaim_completion`.
bool has_completed_reclaim(Reply reply) {
  nfs::Attributes root;
  return reply.take_result() && reply.take_result(root) && reply.take_result();
}

/// Whether `finish_reclaim` would send RECLAIM_COMPLETE at once.
bool may_complete_reclaim(CoreState& core) {
  return !get_write_fence(core).has_abandoned_mutation(core, false) &&
         std::all_of(core.files.begin(), core.files.end(),
                     [](const auto& entry) { return entry.second->uncommitted.extents.empty(); });
}

/// Reclaims the opens and delegations of files that share credentials, then their locks. With a
/// server that has the extensions, each open is followed by its locks if they fit, and the last one
/// by RECLAIM_COMPLETE, so that most clients need one round trip.
class ReclaimBatch final : public Request {
 public:
  ReclaimBatch(CoreState& core, std::span<const FileReference> files,
               std::shared_ptr<size_t> pending_batch_count)
      : core_(core), pending_batch_count_(std::move(pending_batch_count)) {
    credentials = files.front()->credentials;
    priority = Priority::kRecovery;
    for (const FileReference& file : files) files_to_open_.push_back(file);
    ++*pending_batch_count_;
  }

  bool encode(CallBuilder& builder) override {
    std::erase_if(files_to_open_, [](const auto& file) { return file->final_error.has_value(); });
    std::erase_if(files_to_lock_,
                  [](const auto& entry) { return entry.file->final_error.has_value(); });
    encoded_count_ = 0;
    completion_ = nullptr;
    if (!files_to_open_.empty()) {
      encode_opens(builder);
    } else {
      encode_locks(builder);
    }
    if (encoded_count_ == 0 && --*pending_batch_count_ == 0) finish_reclaim(core_);
    return encoded_count_ > 0;
  }

  void handle_reply(Reply& reply) override {
    FileState* failed_file = files_to_open_.empty() ? decode_locks(reply) : decode_opens(reply);
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    if (failed_file != nullptr) {
      handle_refusal(*failed_file, reply.get_status());
    } else if (completion_ && files_to_lock_.empty() && has_completed_reclaim(reply)) {
      completion_->send_time = send_time;
      return completion_->handle_reply(reply);
    }
    core_.session.submit(shared_from_this());
  }

  void handle_failure(const Error& error) override {
    const auto status = static_cast<Status>(error.nfs_status);
    for (const FileReference& file : files_to_open_) core_.lose_file(*file, status);
    for (const FileLocks& entry : files_to_lock_) core_.lose_file(*entry.file, status);
    if (--*pending_batch_count_ == 0) finish_reclaim(core_);
  }

 private:
  struct FileLocks {
    FileReference file;
    LockChangeList changes;
  };

  void handle_refusal(FileState& file, Status status) {
    // The server has no record of a file that still waited to be opened again after a revocation.
    // Such a file has no locks and no writes, so its refusal says nothing about the other files.
    const bool was_closed_at_server = file.final_deadline.load() != TimePoint::max();
    if (files_to_open_.empty() || files_to_open_.front().get() != &file || file.final_error ||
        (!was_closed_at_server && has_locks_or_writes(core_, file))) {
      return core_.lose_file(file, status);
    }
    reopen_file(core_, file);
    files_to_open_.pop_front();
  }

  void encode_opens(CallBuilder& builder) {
    const size_t budget = core_.session.get_operation_budget(kOpenArgumentSize, kOpenResultSize);
    encoded_count_ = std::min(files_to_open_.size(), std::max<size_t>(budget / 2, 1));
    early_locks_.assign(encoded_count_, {});
    // The opens count with the size of a lock, and the locks with the size of an open's result.
    size_t space =
        core_.session.get_operation_budget(LockChangeList::kArgumentSize, kOpenResultSize);
    const auto take_space = [&](size_t count) {
      if (count > space || !core_.session.has_extensions()) return false;
      space -= count;
      return true;
    };
    const bool has_space = take_space(2 * encoded_count_ + Session::kReclaimCompletionSize);
    bool has_all_state =
        has_space && encoded_count_ == files_to_open_.size() && files_to_lock_.empty();
    for (size_t index = 0; index < encoded_count_; ++index) {
      FileState& file = *files_to_open_[index];
      const bool is_delegated = file.delegation.is_active();
      const std::string owner_name = format_open_owner(file.serial);
      builder.add_operations(
          nfs::PutFhArgs{file.handle},
          nfs::OpenArgs{
              .share_access = file.share_access | (is_delegated ? 0 : nfs::kWantNoDelegation),
              .owner = {core_.session.get_client_id(), owner_name},
              .claim = {.type = nfs::ClaimType::kPrevious,
                        .previous_delegation = is_delegated ? nfs::DelegationType::kWrite
                                                            : nfs::DelegationType::kNone}});
      const LockTable& table = file.locks.take_contents().table;
      if (is_delegated || table.get_lock_count() == 0) continue;
      if (!has_space || !take_space(2 * table.get_lock_count())) {
        has_all_state = false;
        continue;
      }
      LockChangeList& changes = early_locks_[index].emplace(list_reclaims(table));
      changes.follows_open = true;
      changes.encode(core_, file, builder, table.get_lock_count());
    }
    if (has_all_state && *pending_batch_count_ == 1 && may_complete_reclaim(core_)) {
      completion_ = core_.session.make_reclaim_completion();
      completion_->encode(builder);
    }
  }

  /// Returns the file whose reclaim failed, if any.
  FileState* decode_opens(Reply& reply) {
    for (size_t index = 0; index < encoded_count_; ++index) {
      nfs::OpenResult result;
      reply.skip_results(1);
      if (!reply.take_result(result)) return files_to_open_.front().get();
      const FileReference file = std::move(files_to_open_.front());
      files_to_open_.pop_front();
      const bool is_delegated = restore_open(*file, result);
      const LockTable& table = file->locks.take_contents().table;
      if (std::optional<LockChangeList>& changes = early_locks_[index]) {
        if (!changes->decode(*file, reply)) {
          changes->follows_open = false;
          files_to_lock_.push_back({file, std::move(*changes)});
          return file.get();
        }
        core_.statistics.reclaimed_lock_count += changes->get_completed_count();
      } else if (is_delegated) {
        core_.statistics.reclaimed_lock_count += table.get_lock_count();
      } else if (table.get_lock_count() > 0) {
        files_to_lock_.push_back({file, list_reclaims(table)});
      }
    }
    return nullptr;
  }

  /// Returns whether the file is delegated.
  bool restore_open(FileState& file, const nfs::OpenResult& result) {
    file.open_stateid = make_unversioned(result.stateid);
    file.open_epoch = core_.session.get_epoch();
    if (!file.final_error) file.final_deadline = TimePoint::max();
    core_.schedule_advance(file);
    return restore_delegation(core_, file, result.delegation);
  }

  void encode_locks(CallBuilder& builder) {
    size_t budget = core_.session.get_operation_budget(LockChangeList::kArgumentSize,
                                                       LockChangeList::kResultSize);
    for (auto& [file, changes] : files_to_lock_) {
      builder.add_operations(nfs::PutFhArgs{file->handle});
      changes.encode(core_, *file, builder, budget);
      ++encoded_count_;
      if (changes.get_encoded_count() + kPutFhCost >= budget) return;
      budget -= changes.get_encoded_count() + kPutFhCost;
    }
  }

  FileState* decode_locks(Reply& reply) {
    for (size_t index = 0; index < encoded_count_; ++index) {
      auto& [file, changes] = files_to_lock_.front();
      if (!reply.skip_results(1) || !changes.decode(*file, reply)) return file.get();
      if (!changes.is_complete()) break;
      core_.statistics.reclaimed_lock_count += changes.get_completed_count();
      files_to_lock_.pop_front();
    }
    return nullptr;
  }

  CoreState& core_;
  std::shared_ptr<size_t> pending_batch_count_;
  std::deque<FileReference> files_to_open_;
  std::deque<FileLocks> files_to_lock_;
  // Of the compound in flight: its files, the locks after each open, and its RECLAIM_COMPLETE.
  size_t encoded_count_ = 0;
  std::vector<std::optional<LockChangeList>> early_locks_;
  std::shared_ptr<Request> completion_;
};

void erase_file_state(CoreState& core, FileState& file) {
  erase_delegation_requests(file);
  if (file.locks.get_delegated_bytes().has_ranges()) {
    file.ranges.last_use_time = core.now;
    file.ranges.are_lost = true;
  }
  erase_ranges(file);
  if (file.locks.take_contents().change_count > 0) discard_unconfirmed_effects(file);
  for (auto& [owner, state] : file.owners) state.stateid.reset();
  resend_uncommitted_writes(core, file);
}

}  // namespace

void erase_server_state(CoreState& core) {
  core.unknown_delegations.clear();
  core.server_supports_want_delegation = true;
  for (const auto& [handle, file] : core.files) erase_file_state(core, *file);
}

void start_reclaim(CoreState& core) {
  std::map<std::string_view, std::vector<FileReference>> files_by_credentials;
  for (const auto& [handle, file] : core.files) {
    files_by_credentials[file->credentials->body].push_back(file);
  }
  if (core.files.empty()) return complete_reclaim(core);
  const auto pending_batch_count = std::make_shared<size_t>(0);
  for (const auto& [credentials, group] : files_by_credentials) {
    for (size_t first = 0; first < group.size(); first += kFilesPerBatch) {
      const auto batch =
          std::span{group}.subspan(first, std::min(kFilesPerBatch, group.size() - first));
      core.session.submit(std::make_shared<ReclaimBatch>(core, batch, pending_batch_count));
    }
  }
}

}  // namespace rangefs::client
