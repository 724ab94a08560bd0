#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "backup/backup_format.h"
#include "backup/transfer_report.h"

namespace rangefs {

std::string describe_partly_restored_file(std::string_view path);

/// Collects what a backup lacks, from its rows and ranges: the volumes of other groups, data
/// that the store could not read, and a whole version of each partly restored file. Not
/// thread-safe.
class BackupOmissions {
 public:
  void add_row(const MetadataKey& key, std::string_view value);
  void add_range(const BackupRange& range);

  [[nodiscard]] bool has_lost_data() const {
    return !lost_sizes_.empty() || !partly_restored_ids_.empty();
  }
  /// Both name each file or volume by its path in the backup.
  void report_lost_data(TransferReport& report) const;
  void report_volumes(TransferReport& report) const;

 private:
  [[nodiscard]] std::string get_path(FileId file_id) const;

  /// By file, the directory and the name of one link.
  absl::flat_hash_map<FileId, std::pair<FileId, std::string>> links_;
  std::vector<FileId> referral_ids_;
  std::vector<FileId> partly_restored_ids_;
  absl::btree_map<FileId, uint64_t> lost_sizes_;
};

}  // namespace rangefs
