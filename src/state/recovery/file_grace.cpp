#include "state/recovery/file_grace.h"

#include "base/check.h"

namespace rangefs {
namespace {

bool is_conflict(const ReclaimBounds& bounds, const GraceUse& use) {
  // A resend past the end of the file would change the size.
  const bool depends_on_resends = bounds.is_delegated && use.reaches_end_of_file;
  switch (use.kind) {
    case GraceUse::Kind::kOpen:
      return bounds.is_unbounded();
    case GraceUse::Kind::kRead:
      return depends_on_resends || (bounds.is_delegated && bounds.overlaps(use.range));
    case GraceUse::Kind::kLock:
    case GraceUse::Kind::kWrite:
      return depends_on_resends || bounds.overlaps(use.range);
    case GraceUse::Kind::kOther:
      break;
  }
  return true;
}

/// Spares a file with many holders and waiters a wake-up of all for each reclaim.
bool may_unblock_waits(const FileState& file, const ReclaimBounds& released) {
  return std::ranges::any_of(file.waits, [&](const FileWait& wait) {
    if (wait.cause != WaitCause::kGrace || wait.compound == nullptr) return false;
    if (wait.use != FileUse::kSharedLock && wait.use != FileUse::kExclusiveLock) {
      return !is_blocked_by_grace(file, {GraceUse::Kind::kOpen}) || released.caches_size;
    }
    return released.overlaps(wait.range) &&
           !is_blocked_by_grace(file, {GraceUse::Kind::kLock, wait.range});
  });
}

}  // namespace

void add_grace_reference(ServerState& server, FileState& file, const ReclaimBounds& bounds) {
  if (file.grace_count++ == 0) server.statistics.add(&ServerStatistics::files_in_grace);
  if (bounds != ReclaimBounds{}) file.grace_bounds.push_back(bounds);
}

void add_initial_grace_reference(ServerState& server, FileId file_id, const ReclaimBounds& bounds) {
  if (server.files.defer_grace_reference(file_id, bounds)) {
    server.statistics.add(&ServerStatistics::files_in_grace);
  }
}

void release_grace_reference(EventContext& context, FileState& file, const ReclaimBounds& bounds) {
  if (bounds != ReclaimBounds{}) {
    const auto entry = std::ranges::find(file.grace_bounds, bounds);
    RANGEFS_CHECK(entry != file.grace_bounds.end());
    file.grace_bounds.erase(entry);
  }
  if (--file.grace_count == 0) {
    context.server.statistics.add(&ServerStatistics::files_in_grace, -1);
    // A holder of ranges can now be offered the file.
    if (!file.delegations.is_empty() && file.delegations.get_writer() == nullptr) {
      schedule_file_check(context.server, file, {});
    }
  }
  if (file.grace_count == file.resend_grace_count || may_unblock_waits(file, bounds)) {
    wake_parked_compounds(context, file);
  }
}

bool is_blocked_by_grace(const FileState& file, const GraceUse& use) {
  const size_t ignored_count = use.kind == GraceUse::Kind::kLock ? 0 : file.resend_grace_count;
  return file.grace_count > ignored_count + file.grace_bounds.size() ||
         std::ranges::any_of(file.grace_bounds,
                             [&](const ReclaimBounds& bounds) { return is_conflict(bounds, use); });
}

bool is_whole_file_in_grace(const FileState& file) {
  return file.resend_grace_count > 0 || is_blocked_by_grace(file, {GraceUse::Kind::kOpen});
}

bool may_have_unreported_cache(const FileState& file, bool may_resize) {
  return std::ranges::any_of(file.grace_bounds, [&](const ReclaimBounds& bounds) {
    return bounds.has_unreported_cache(may_resize);
  });
}

}  // namespace rangefs
