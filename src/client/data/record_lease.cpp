#include "client/data/record_lease.h"

#include "wire/prefetch_types.h"

namespace rangefs::client {
namespace {

/// After this many locks without a read of the record, only every kProbeInterval-th fetches one.
constexpr uint64_t kMaxUnreadCount = 64;
constexpr uint64_t kProbeInterval = 256;

}  // namespace

std::optional<LeasedRecord> request_record(CoreState& core, const OpenInstance& open,
                                           LockRange range, CallBuilder& builder) {
  if (!core.session.has_extensions() || (open.share_access & nfs::kShareRead) == 0 ||
      range.last - range.first >= nfs::kMaxLeasedRecordSize) {
    return std::nullopt;
  }
  const uint64_t unread_count = ++core.unread_record_count;
  if (unread_count > kMaxUnreadCount && unread_count % kProbeInterval != 0) return std::nullopt;
  builder.add_operations(nfs::LeaseRecordArgs{{range.first, range.last}});
  // The clocks' rates may differ.
  return LeasedRecord{.offset = range.first,
                      .expiry = core.now + nfs::kRecordLease * 9 / 10,
                      .epoch = core.session.get_epoch(),
                      .cache_version = open.file->cache.get_version(),
                      .delegation_serial = open.file->delegation_serial};
}

bool try_read_leased_record(CoreState& core, FileState& file, uint64_t offset,
                            std::span<std::byte> buffer) {
  if (!file.leased_record) return false;
  const LeasedRecord& record = *file.leased_record;
  const uint64_t position = offset - record.offset;
  if (position >= record.data.size() || buffer.size() > record.data.size() - position) return false;
  if (core.now >= record.expiry || record.epoch != core.session.get_epoch()) return false;
  // This client's own changes do not wait for the lease.
  if (record.cache_version != file.cache.get_version() || file.cache.is_changing()) return false;
  // A delegation takes the lock out of the server, which ends the lease.
  if (record.delegation_serial != file.delegation_serial) return false;
  record.data.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), position);
  core.unread_record_count = 0;
  return true;
}

}  // namespace rangefs::client
