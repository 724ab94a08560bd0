#pragma once

#include <absl/container/flat_hash_map.h>

#include "backup/backup_file.h"

namespace rangefs {

/// Reads the newest of several backups, with its bases back to a full backup, as one. Each file is
/// read once and sequentially, newest first, so each byte is delivered once. Not thread-safe.
class BackupChain {
 public:
  /// `paths` may be in any order, and include backups that the newest does not need. Fails if a
  /// base is missing. `observer` gets the bytes of all files.
  static IoResult<BackupChain> open(const std::vector<std::filesystem::path>& paths,
                                    const BackupFile::Observer& observer = {});

  /// Fails if `open` or `visit_rows` would refuse the combination of `files`, which must not be
  /// empty, and whose rows have been read.
  static IoResult<> check_files(std::vector<BackupFile> files);

  /// The methods below require that it has a header.
  [[nodiscard]] BackupFile& get_newest() { return files_.front(); }
  /// Newest first.
  [[nodiscard]] std::vector<std::string> list_names() const;

  /// Call each once, in this order. A null `file_ids` selects all files. Holes are not visited.
  /// `visit_rows` fails if a backup that is not needed belongs to another history.
  IoResult<> visit_rows(StoreView::RowVisitor visitor);
  IoResult<> visit_data(const FileIdSet* file_ids, BackupFile::RangeVisitor visitor);
  /// Names each backup in which `visit_data` has met a damaged frame.
  void report_damage(TransferReport& report) const;

 private:
  /// Those that are not needed stay in `files`.
  static IoResult<BackupChain> select_files(std::vector<BackupFile>& files);
  IoResult<> limit_sizes(BackupFile& base);

  std::vector<BackupFile> files_;
  std::vector<BackupFile> unused_files_;
  /// By file, its least size in the backups read so far. Older data beyond that was truncated.
  absl::flat_hash_map<FileId, uint64_t> size_limits_;
};

}  // namespace rangefs
