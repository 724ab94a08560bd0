#include "posix/coherence/wal_index_registry.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace rangefs::posix {
namespace {

constexpr std::string_view kNameSuffix = "-shm";
/// SQLite holds a lock on these bytes of a database for as long as it uses the WAL index.
constexpr client::Range kDatabaseLockRange{0x4000'0002, 510};
constexpr off_t kLockShift = off_t{1} << 62;
/// The limit on the remembered names of a file that is not open.
constexpr size_t kMaxNameCount = 1024;

}  // namespace

void WalIndexRegistry::record_name(Inode& inode, NodeId parent, std::string_view name) {
  const std::lock_guard lock(mutex_);
  if (inode.open_count == 0 && inode.name_keys.size() >= kMaxNameCount) {
    inode.name_keys.clear();
    inode.database_name_keys.clear();
  }
  inode.name_keys.insert(absl::HashOf(parent, name));
  if (!name.ends_with(kNameSuffix)) return;
  name.remove_suffix(kNameSuffix.size());
  inode.database_name_keys.insert(absl::HashOf(parent, name));
}

bool WalIndexRegistry::has_name(const Inode& inode, NodeId parent, std::string_view name) {
  const std::lock_guard lock(mutex_);
  return inode.name_keys.contains(absl::HashOf(parent, name));
}

bool WalIndexRegistry::has_locked_database(const Inode& index) {
  const std::lock_guard lock(mutex_);
  for (const size_t key : index.database_name_keys) {
    for (const Inode* database : databases_) {
      if (database->name_keys.contains(key)) return true;
    }
  }
  return false;
}

off_t WalIndexRegistry::record_lock_request(Inode& inode, const struct flock& lock) {
  const client::Range range{static_cast<uint64_t>(lock.l_start), static_cast<uint64_t>(lock.l_len)};
  if (range == kDatabaseLockRange) databases_.insert(&inode);
  if (range.offset < kLockRange.offset || range.length == 0 ||
      range.offset + range.length > kLockRange.offset + kLockRange.length) {
    return 0;
  }
  if (!inode.is_wal_index) inode.is_wal_index = has_locked_database(inode);
  return inode.is_wal_index ? kLockShift : 0;
}

void WalIndexRegistry::remove_file(Inode& inode) {
  databases_.erase(&inode);
  inode.is_wal_index = false;
  inode.wal_index_memory.deactivate();
}

}  // namespace rangefs::posix
