#include "mount/wal_index_registry.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace rangefs::mount {
namespace {

constexpr std::string_view kNameSuffix = "-shm";
/// SQLite holds a lock on these bytes of a database for as long as it uses the WAL index.
constexpr client::Range kDatabaseLockRange{0x4000'0002, 510};
constexpr off_t kLockShift = off_t{1} << 62;

}  // namespace

void WalIndexRegistry::record_name(Inode& inode, fuse_ino_t parent, std::string_view name) {
  inode.name_key = absl::HashOf(parent, name);
  inode.database_name_key =
      name.ends_with(kNameSuffix)
          ? absl::HashOf(parent, name.substr(0, name.size() - kNameSuffix.size()))
          : 0;
}

off_t WalIndexRegistry::record_lock_request(const Inode& inode, const struct flock& lock) {
  const client::Range range{static_cast<uint64_t>(lock.l_start), static_cast<uint64_t>(lock.l_len)};
  if (range == kDatabaseLockRange) name_key_by_database_[&inode] = inode.name_key;
  if (range.offset < kLockRange.offset || range.length == 0 ||
      range.offset + range.length > kLockRange.offset + kLockRange.length) {
    return 0;
  }
  if (wal_indexes_.contains(&inode)) return kLockShift;
  const size_t key = inode.database_name_key;
  if (key == 0 || std::none_of(name_key_by_database_.begin(), name_key_by_database_.end(),
                               [&](const auto& entry) { return entry.second == key; })) {
    return 0;
  }
  wal_indexes_.insert(&inode);
  return kLockShift;
}

void WalIndexRegistry::remove_file(const Inode& inode) {
  name_key_by_database_.erase(&inode);
  wal_indexes_.erase(&inode);
}

}  // namespace rangefs::mount
