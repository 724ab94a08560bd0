#include "client/delegation/handoff.h"

#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/delegation_request.h"
#include "client/delegation/lock_transfer.h"
#include "client/delegation/range_delegation.h"

namespace rangefs::client {
namespace {

/// Leaves room for the headers and the kept extents in a callback reply of 16 KiB.
constexpr size_t kMaxTransferSize = 10 << 10;

/// Only the HAND_OVER, which DelegationRequest adds.
class ConfirmationRequest final : public DelegationRequest {
 public:
  using DelegationRequest::DelegationRequest;

 private:
  void encode_operations(CallBuilder& /*builder*/) override {}
  void handle_results(Reply& /*reply*/) override { finish(); }
};

bool may_hand_over_in_reply(const CoreState& core, FileState& file) {
  return file.delegation.is_usable() && !file.delegation.is_busy() && file.open_count > 0 &&
         core.session.is_ready() && core.may_release_state() && !has_unstable_writes(core) &&
         file.locks.take_contents().table.get_lock_count() <= nfs::kMaxHandOverLockCount;
}

/// The bytes that are neither recalled nor locked, if the client is working in the file.
DelegatedBytes select_kept_bytes(const CoreState& core, FileState& file,
                                 std::span<const nfs::ByteRange> recalled,
                                 std::span<const HeldLock> locks) {
  DelegatedBytes kept;
  const std::optional<LockKind> kind = select_kept_kind(core, file);
  if (!kind) return kept;
  kept.reserve_ranges(1 + recalled.size() + locks.size());
  kept.add_range({}, *kind);
  for (const auto [first, last] : recalled) kept.remove_range({first, last});
  for (const HeldLock& lock : locks) kept.remove_range(lock.range);
  return kept;
}

/// Uses the free space of `writer`, and leaves its contents as they are.
size_t get_encoded_size(const nfs::LockTransferArgs& transfer, XdrWriter& writer) {
  const size_t offset = writer.get_size();
  writer(transfer);
  const size_t size = writer.get_size() - offset;
  writer.truncate(offset);
  return size;
}

/// Gives up the file, unless its locks do not fit the reply.
void prepare_handoff(CoreState& core, FileState& file, const nfs::CallbackHandOverArgs& args,
                     XdrWriter& writer) {
  LockTransfer transfer;
  transfer.select_locks(file, std::array{LockRange{}});
  Handoff handoff{{file.delegation.get_stateid(), transfer.take_next_locks(core, file)},
                  transfer.take_encoded_owners()};
  if (get_encoded_size(handoff.args.transfer, writer) > kMaxTransferSize) return;
  DelegatedBytes kept = select_kept_bytes(core, file, args.ranges, transfer.get_locks());
  const std::vector<HeldLock> extents = kept.list_ranges();
  handoff.args.kept_extents.reserve(extents.size());
  for (const HeldLock& extent : extents) {
    handoff.args.kept_extents.push_back(
        {{extent.range.first, extent.range.last}, extent.kind == LockKind::kExclusive});
  }
  file.has_had_server_locks = file.has_had_server_locks || !handoff.owners.empty();
  // The cache is exact now, which is after the server read `change`.
  file.validated_change = args.change;
  ++file.delegation_serial;
  ++core.statistics.recall_count;
  finish_handoff(core, file, transfer.get_lock_count());
  file.delegation.await_confirmation(std::move(handoff));
  publish_delegation(file);
  file.locks.take_contents().delegated = std::move(kept);
  for (const auto [first, last] : args.ranges) record_visited_record(core, file, {first, last});
  schedule_idle_check(core, file);
  core.schedule_advance(file);
  // Another client waits for one of the locks, whose LOCKU will need its stateid.
  const auto has_lock = [&](const nfs::ByteRange& range) {
    return !file.locks.take_contents()
                .table.list_overlapping_locks({range.first, range.last})
                .empty();
  };
  if (std::ranges::any_of(args.ranges, has_lock)) confirm_handoff(core, file);
}

}  // namespace

void hand_over_file(CoreState& core, const nfs::CallbackHandOverArgs& args,
                    const std::vector<nfs::ReferringCallList>& referring_calls, XdrWriter& writer) {
  FileState* file = core.find_file(args.filehandle);
  if (file != nullptr && file->delegation.has_stateid(make_unversioned(args.delegation_stateid))) {
    if (may_hand_over_in_reply(core, *file)) prepare_handoff(core, *file, args, writer);
    if (const Handoff* handoff = file->delegation.get_unconfirmed_handoff()) {
      return writer(true, handoff->args);
    }
  }
  recall_delegation(core, args.filehandle, args.delegation_stateid, referring_calls);
  writer(false);
}

bool confirm_handoff(CoreState& core, FileState& file) {
  if (file.delegation.get_unconfirmed_handoff() == nullptr) return false;
  if (!file.delegation.is_busy()) {
    core.session.submit(std::make_shared<ConfirmationRequest>(core, file));
  }
  return true;
}

}  // namespace rangefs::client
