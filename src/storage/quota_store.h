#pragma once

#include <vector>

#include "storage/quota_types.h"
#include "storage/store_types.h"

namespace rangefs {

/// The quotas of a Store. See docs/quotas.md. Limits are mutations, so they are durable and
/// replicated like any other. Each replica derives the usage from its files. Thread-safe.
class QuotaStore {
 public:
  static constexpr size_t kMaxQuotaCount = 10000;

  virtual ~QuotaStore() = default;

  /// Replaces the limits, which may be below the usage. Without any, removes the quota, as does the
  /// removal of a tree's directory. Fails with kStale or kNotDirectory for a tree that is no
  /// directory, and with kTooManyLinks at `kMaxQuotaCount`.
  virtual StoreResult<LogPosition> set_quota(QuotaTarget target, const QuotaLimits& limits) = 0;
  /// In the order of their targets.
  [[nodiscard]] virtual std::vector<Quota> list_quotas() const = 0;
  /// Fails with kQuotaExceeded if the file could not take that many more bytes now.
  virtual StoreResult<void> check_quotas(FileId file_id, uint64_t byte_count) = 0;
  /// Fails with kQuotaExceeded if the user could not become the owner of that much more now.
  virtual StoreResult<void> check_user_quota(uint32_t uid, QuotaUsage increase) = 0;
  /// Whether background work still adds existing files to the usage of a new quota.
  [[nodiscard]] virtual bool is_charging_files() const = 0;
  /// At most this many files, of an earlier format or from a backup, still have an upper bound as
  /// their `space_used`. Background work counts their blocks.
  [[nodiscard]] virtual uint64_t get_uncounted_file_count() const = 0;
};

}  // namespace rangefs
