#include "state/linux_compat/stale_page_guard.h"

#include <xxhash.h>

#include <algorithm>

#include "state/model/store_waits.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

/// The page sizes of Linux clients. A write into a large folio is extended only to its pages.
constexpr std::array<uint64_t, 3> kPageSizes{4 << 10, 16 << 10, 64 << 10};
constexpr uint64_t kMinPageSize = kPageSizes.front();
constexpr uint64_t kMaxPageSize = kPageSizes.back();
/// Each guard may have this fraction of the limit on extents, even when others have reached it.
constexpr size_t kReservedExtentDivisor = 4096;
/// How many records of an ended guard are erased at once.
constexpr size_t kErasureBatchSize = 1024;

ByteSpan get_page(uint64_t offset, uint64_t page_size) {
  const uint64_t start = offset - offset % page_size;
  return {start, start + page_size};
}

uint64_t compute_hash(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

/// The first extent that ends after `offset`.
auto find_extent(StalePageGuard& guard, uint64_t offset) {
  const auto next = guard.extents.upper_bound(offset);
  const bool is_inside = next != guard.extents.begin() && std::prev(next)->second.end > offset;
  return is_inside ? std::prev(next) : next;
}

bool is_former_holder(const Compound& compound, const FileState& file) {
  if (!file.stale_pages) return false;
  // A client's record ID is constant while it has a holder.
  const Holder* holder = file.find_holder(compound.get_client());
  return holder != nullptr && holder->client->record_id == file.stale_pages->client_record_id;
}

/// The log is ordered, so the record is durable no later than the write that follows it.
LogPosition put_record(ServerState& server, const FileState& file, uint64_t record_id,
                       StalePageRow::Kind kind, ByteSpan span = {}, uint64_t previous_hash = 0) {
  return server.store.put_row({record_id},
                              StalePageRow{.kind = kind,
                                           .file_id = file.id,
                                           .client_record_id = file.stale_pages->client_record_id,
                                           .returned_size = file.stale_pages->returned_size,
                                           .offset = span.offset,
                                           .end_offset = span.end,
                                           .previous_hash = previous_hash});
}

/// Returns false if the row's guard has ended. Call it in order of record ID.
bool load_record(ServerState& server, uint64_t record_id, const StalePageRow& row) {
  const LockedFile file = server.files.lock_file(row.file_id);
  if (row.kind == StalePageRow::Kind::kGuard) {
    file->stale_pages =
        std::make_unique<StalePageGuard>(StalePageGuard{.record_id = record_id,
                                                        .client_record_id = row.client_record_id,
                                                        .returned_size = row.returned_size});
  } else if (!file->stale_pages) {
    return false;
  } else if (row.kind == StalePageRow::Kind::kUntrackedRange) {
    file->stale_pages->untracked_range = {row.offset, row.end_offset - 1};
    file->stale_pages->untracked_record_id = record_id;
  } else {
    file->stale_pages->extents[row.offset] = {row.end_offset, row.previous_hash, record_id};
    ++server.guarded_extent_count;
  }
  return true;
}

/// A shared lock does not count. It permits no write, and Linux flushes before a downgrade.
bool has_unflushed_lock(const FileState& file, ByteSpan page) {
  return std::ranges::any_of(file.stale_pages->unflushed_owners, [&](OwnerId owner_id) {
    return std::ranges::count(file.locks.list_locks(owner_id, {page.offset, page.end - 1}),
                              LockKind::kExclusive, &HeldLock::kind) > 0;
  });
}

/// Whether the limit is reached, and an exclusive lock of the former holder covers all of `page`.
/// Its owner's flush skips no extent there, and a large lock would otherwise have no bound.
bool may_omit_extents(const ServerState& server, const FileState& file, ByteSpan page) {
  return server.guarded_extent_count >= server.options.limits.max_guarded_extents &&
         std::ranges::any_of(file.stale_pages->unflushed_owners, [&](OwnerId owner_id) {
           return file.locks.find_covering_kind(owner_id, {page.offset, page.end - 1}) ==
                  LockKind::kExclusive;
         });
}

/// Past the limit, only pages with an exclusive lock of the former holder get more extents.
bool may_add_extents(const ServerState& server, const FileState& file, ByteSpan page) {
  const size_t limit = server.options.limits.max_guarded_extents;
  const bool are_locks_unknown = file.grace_count > 0 || !file.delegations.is_empty();
  return server.guarded_extent_count < limit ||
         file.stale_pages->extents.size() < limit / kReservedExtentDivisor || are_locks_unknown ||
         has_unflushed_lock(file, page);
}

void extend_untracked_range(ServerState& server, FileState& file, ByteSpan page) {
  StalePageGuard& guard = *file.stale_pages;
  const LockRange previous = guard.untracked_range.value_or(LockRange{page.offset, page.offset});
  const LockRange range{std::min(previous.first, page.offset),
                        std::max(previous.last, page.end - 1)};
  if (std::exchange(guard.untracked_range, range) == range) return;
  if (guard.untracked_record_id == 0) guard.untracked_record_id = server.next_record_id++;
  put_record(server, file, guard.untracked_record_id, StalePageRow::Kind::kUntrackedRange,
             {range.first, range.last + 1});
}

/// Adds extents for the bytes of `span` that have none. `span` lies inside one largest page.
Status add_extents(Compound& compound, FileState& file, ByteSpan span) {
  ServerState& server = compound.get_server();
  StalePageGuard& guard = *file.stale_pages;
  for (uint64_t offset = span.offset; offset < span.end;) {
    const auto next = find_extent(guard, offset);
    if (next != guard.extents.end() && next->first <= offset) {
      offset = next->second.end;
      continue;
    }
    const uint64_t end =
        std::min({span.end, get_page(offset, kMinPageSize).end,
                  next != guard.extents.end() ? next->first : UINT64_MAX,
                  offset < guard.returned_size ? guard.returned_size : UINT64_MAX});
    std::string previous(end - offset, 0);  // A cached page has zeros past the end of the file.
    const auto result = server.store.read_file(file.id, offset, previous);
    if (!result && result.error() == StoreError::kWouldBlock) {
      return wait_for_data(compound, file.id, {offset, span.end - offset});
    }
    if (!result) return convert_error(result.error());
    const StalePageGuard::Extent extent{end, compute_hash(previous), server.next_record_id++};
    put_record(server, file, extent.record_id, StalePageRow::Kind::kExtent, {offset, end},
               extent.previous_hash);
    guard.extents.emplace(offset, extent);
    ++server.guarded_extent_count;
    offset = end;
  }
  return Status::kOk;
}

/// A page that is overwritten whole has no bytes of the former holder that could be kept.
Status guard_partial_pages(Compound& compound, FileState& file, ByteSpan span) {
  for (const uint64_t offset : {span.offset, span.end - 1}) {
    const ByteSpan page = get_page(offset, kMaxPageSize);
    const ByteSpan part{std::max(span.offset, page.offset), std::min(span.end, page.end)};
    if (part.end - part.offset == kMaxPageSize ||
        may_omit_extents(compound.get_server(), file, page)) {
      continue;
    }
    if (may_add_extents(compound.get_server(), file, page)) {
      RANGEFS_RETURN_IF_ERROR(add_extents(compound, file, part));
    } else {
      extend_untracked_range(compound.get_server(), file, page);
    }
  }
  return Status::kOk;
}

/// Whether `write` can be the flush of a page that contains `offset` and that was dirty for bytes
/// outside `restored`, which is sorted.
bool is_page_flush(const StalePageGuard& guard, ByteSpan write,
                   const std::vector<ByteSpan>& restored, uint64_t offset) {
  return std::any_of(kPageSizes.begin(), kPageSizes.end(), [&](uint64_t page_size) {
    const ByteSpan page = get_page(offset, page_size);
    if (write.offset > page.offset || write.end < std::min(page.end, guard.returned_size)) {
      return false;
    }
    uint64_t restored_end = page.offset;
    auto span = std::partition_point(restored.begin(), restored.end(),
                                     [&](ByteSpan other) { return other.offset < page.offset; });
    for (; span != restored.end() && span->offset == restored_end && span->end <= page.end;
         ++span) {
      restored_end = span->end;
    }
    return restored_end < std::min(page.end, write.end);
  });
}

/// Whether the owner of `lock`, which may be null, holds all of `span` exclusively. Linux flushed
/// before it took a lock on bytes that another client had written.
bool is_locked_exclusively(const FileState& file, const LockState* lock, ByteSpan span) {
  if (lock == nullptr) return false;
  const auto locks = file.locks.list_locks(lock->owner_id, {span.offset, span.end - 1});
  return !locks.empty() && locks.front().kind == LockKind::kExclusive &&
         locks.front().range.first <= span.offset && locks.front().range.last >= span.end - 1;
}

/// Whether `write` can be the flush of a page in which others' writes have no extents.
bool may_flush_untracked_page(const FileState& file, const LockState* lock, ByteSpan write) {
  const StalePageGuard& guard = *file.stale_pages;
  if (!guard.untracked_range) return false;
  const uint64_t end = std::min(write.end, guard.untracked_range->last + 1);
  for (uint64_t offset = std::max(write.offset, guard.untracked_range->first); offset < end;
       offset = get_page(offset, kMinPageSize).end) {
    const ByteSpan part{offset, std::min(write.end, get_page(offset, kMinPageSize).end)};
    if (is_page_flush(guard, write, {}, offset) && !is_locked_exclusively(file, lock, part) &&
        !has_unflushed_lock(file, get_page(offset, kMaxPageSize))) {
      return true;
    }
  }
  return false;
}

/// Erases one batch of the extents of an ended guard, and the others at later ticks.
void erase_extents(ServerState& server, const std::shared_ptr<StalePageGuard>& guard) {
  auto entry = guard->extents.begin();
  for (size_t count = 0; count < kErasureBatchSize && entry != guard->extents.end(); ++count) {
    server.store.erase_row<StalePageRow>({entry++->second.record_id});
    --server.guarded_extent_count;
  }
  guard->extents.erase(guard->extents.begin(), entry);
  if (guard->extents.empty()) return;
  server.timers.add_timer(server.get_lease_time(),
                          [guard](EventContext& context) { erase_extents(context.server, guard); });
}

std::vector<ByteSpan> skip_stale_extents(const FileState& file, const LockState* lock,
                                         ByteSpan write, std::string_view data) {
  const StalePageGuard& guard = *file.stale_pages;
  std::vector<ByteSpan> restored;
  for (auto entry = guard.extents.lower_bound(write.offset);
       entry != guard.extents.end() && entry->second.end <= write.end; ++entry) {
    const auto& [offset, extent] = *entry;
    if (compute_hash(data.substr(offset - write.offset, extent.end - offset)) ==
            extent.previous_hash &&
        !is_locked_exclusively(file, lock, {offset, extent.end})) {
      restored.push_back({offset, extent.end});
    }
  }
  std::vector<ByteSpan> parts{write};
  for (const ByteSpan span : restored) {
    if (!is_page_flush(guard, write, restored, span.offset)) continue;
    parts.back().end = span.offset;
    parts.push_back({span.end, write.end});
  }
  std::erase_if(parts, [](ByteSpan part) { return part.offset == part.end; });
  return parts;
}

}  // namespace

void start_stale_page_guard(Compound& compound, FileState& file, const Holder& holder) {
  if (holder.client->is_rangefs_library) return;
  ServerState& server = compound.get_server();
  for (const auto& [name, owner_id] : holder.lock_owner_ids) {
    if (!file.locks.has_locks(owner_id)) continue;
    // A guard exists already if the client reclaimed a delegation that it had returned.
    if (!file.stale_pages) {
      file.stale_pages = std::make_unique<StalePageGuard>(StalePageGuard{
          .record_id = server.next_record_id++,
          .client_record_id = holder.client->record_id,
          .returned_size = server.store.get_metadata(file.id).value_or(FileMetadata{}).size});
      // After the reply the client no longer reclaims the delegation, which would restore a guard.
      compound.require_durable(
          put_record(server, file, file.stale_pages->record_id, StalePageRow::Kind::kGuard));
    }
    if (is_former_holder(compound, file)) file.stale_pages->unflushed_owners.insert(owner_id);
  }
}

void record_lock_request(Compound& compound, FileState& file, OwnerId owner_id, bool is_reclaim) {
  const Client& client = compound.get_client();
  // Under a delegation, a LOCK is a transfer, which no flush precedes.
  if (!is_former_holder(compound, file) || file.is_delegated_to(client)) return;
  StalePageGuard& guard = *file.stale_pages;
  if (is_reclaim) {
    guard.unflushed_owners.insert(owner_id);
    return;
  }
  guard.unflushed_owners.erase(owner_id);
  if (guard.unflushed_owners.empty() && client.is_reclaim_complete) {
    compound.require_durable(
        end_stale_page_guard(compound.get_server(), file, guard.client_record_id));
  }
}

LogPosition end_stale_page_guard(ServerState& server, FileState& file, uint64_t client_record_id) {
  if (!file.stale_pages || file.stale_pages->client_record_id != client_record_id) return 0;
  const std::shared_ptr<StalePageGuard> guard = std::move(file.stale_pages);
  // First: without this record, a restart discards the others.
  const LogPosition position = server.store.erase_row<StalePageRow>({guard->record_id});
  if (guard->extents.empty() && !guard->untracked_range) return 0;
  if (guard->untracked_range) server.store.erase_row<StalePageRow>({guard->untracked_record_id});
  erase_extents(server, guard);
  return position;
}

NfsResult<std::vector<ByteSpan>> guard_write(Compound& compound, FileState& file,
                                             const LockState* lock, uint64_t offset,
                                             std::string_view data) {
  if (offset > Store::kMaxFileSize - data.size())
    return Failure{convert_error(StoreError::kFileTooLarge)};
  const ByteSpan write{offset, offset + data.size()};
  StalePageGuard& guard = *file.stale_pages;
  if (!is_former_holder(compound, file)) {
    RANGEFS_RETURN_IF_ERROR(guard_partial_pages(compound, file, write));
  } else if (lock == nullptr || guard.unflushed_owners.contains(lock->owner_id)) {
    if (may_flush_untracked_page(file, lock, write)) return Failure{Status::kIo};
    return skip_stale_extents(file, lock, write, data);
  }
  return std::vector{write};
}

Status guard_truncation(Compound& compound, FileState& file, uint64_t old_size, uint64_t new_size) {
  if (is_former_holder(compound, file)) {
    // Linux flushes before it truncates. An extent can lie past `old_size`.
    erase_extents(compound, file, {new_size, UINT64_MAX});
    return Status::kOk;
  }
  if (!file.stale_pages || new_size >= old_size) return Status::kOk;
  return guard_partial_pages(compound, file,
                             {new_size, std::min(old_size, get_page(new_size, kMaxPageSize).end)});
}

Status guard_deallocation(Compound& compound, FileState& file, ByteSpan span) {
  if (!file.stale_pages) return Status::kOk;
  if (!is_former_holder(compound, file)) return guard_partial_pages(compound, file, span);
  erase_extents(compound, file, span);  // Linux flushes before it deallocates.
  return Status::kOk;
}

void erase_extents(Compound& compound, FileState& file, ByteSpan span) {
  if (span.offset == span.end || !is_former_holder(compound, file)) return;
  StalePageGuard& guard = *file.stale_pages;
  for (auto entry = find_extent(guard, span.offset);
       entry != guard.extents.end() && entry->first < span.end;) {
    compound.require_durable(
        compound.get_server().store.erase_row<StalePageRow>({entry->second.record_id}));
    --compound.get_server().guarded_extent_count;
    entry = guard.extents.erase(entry);
  }
}

void load_stale_page_guards(ServerState& server, const RecordedFilePredicate& is_recorded) {
  for (const auto& [key, row] : load_record_rows<StalePageRow>(server)) {
    if (!is_recorded(row.client_record_id, row.file_id) || !load_record(server, key.id, row)) {
      server.store.erase_row<StalePageRow>(key);
    }
  }
}

}  // namespace rangefs
