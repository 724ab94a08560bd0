#pragma once

#include <lmdb.h>

#include <mutex>

#include "storage/disk.h"

namespace rangefs {

/// Checksummed metadata rows in one LMDB file. Implements the metadata calls of Disk. Thread-safe;
/// the caller excludes other processes.
class MetadataFile {
 public:
  static IoResult<std::unique_ptr<MetadataFile>> open(const std::filesystem::path& path);

  IoResult<> scan_rows(Disk::RowVisitor visitor);
  IoResult<> commit_delta(const MetadataDelta& delta);

 private:
  using Transaction = std::unique_ptr<MDB_txn, decltype(&mdb_txn_abort)>;

  [[nodiscard]] IoResult<> check_status(int status, std::string_view action) const;
  IoResult<Transaction> begin_transaction(unsigned flags);
  IoResult<> erase_rows(MDB_cursor* cursor, const MetadataKey& key);

  std::filesystem::path path_;
  std::mutex mutex_;
  std::unique_ptr<MDB_env, decltype(&mdb_env_close)> environment_{nullptr, mdb_env_close};
  MDB_dbi database_ = 0;
};

}  // namespace rangefs
