#include "backup/backup_omissions.h"

#include "state/model/server_options.h"
#include "storage/migration/legacy_records.h"

namespace rangefs {

std::string describe_partly_restored_file(std::string_view path) {
  return fmt::format(
      "{} was partly restored when the backup was taken, and may mix two versions; restore it "
      "from another backup or a snapshot",
      path);
}

void BackupOmissions::add_row(const MetadataKey& key, std::string_view value) {
  if (const auto file = decode_file_row(key, value)) {
    if (is_referral(*file)) referral_ids_.push_back(file->file_id);
  } else if (EntryRow entry; key.table == MetadataTable::kFiles &&
                             key.child_id > kExtensionChildId && decode_value(value, entry)) {
    links_.try_emplace(entry.file_id, key.id, entry.name);
  } else if (const auto file_id = decode_restore_mark(key, value);
             file_id && links_.contains(*file_id)) {
    partly_restored_ids_.push_back(*file_id);
  }
}

void BackupOmissions::add_range(const BackupRange& range) {
  if (range.is_lost) lost_sizes_[range.file_id] += range.length;
}

std::string BackupOmissions::get_path(FileId file_id) const {
  std::string path;
  for (auto link = links_.find(file_id); link != links_.end() && path.size() < PATH_MAX;
       link = links_.find(link->second.first)) {
    path.insert(0, "/" + link->second.second);
  }
  return path.empty() ? fmt::format("file {}", file_id) : path;
}

void BackupOmissions::report_lost_data(TransferReport& report) const {
  for (const auto& [file_id, size] : lost_sizes_) {
    report.add_problem(
        fmt::format("cannot read {}: the backup lacks {} bytes, because of damage in the store or "
                    "in the backup",
                    get_path(file_id), size));
  }
  for (const FileId file_id : partly_restored_ids_) {
    report.add_problem(describe_partly_restored_file(get_path(file_id)));
  }
}

void BackupOmissions::report_volumes(TransferReport& report) const {
  for (const FileId file_id : referral_ids_) report.add_omitted_volume(get_path(file_id));
}

}  // namespace rangefs
