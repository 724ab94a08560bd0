#include "backup/backup_ancestry.h"

#include "backup/presence_lock.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

/// Nothing unless `path` is a regular file with a backup header.
std::optional<BackupFile> open_regular_backup(const fs::path& path) {
  if (std::error_code error; !fs::is_regular_file(path, error)) return std::nullopt;
  auto file = BackupFile::open(path);
  if (!file || !file->get_header()) return std::nullopt;
  return std::move(*file);
}

void visit_backups(const fs::path& directory, absl::FunctionRef<void(const BackupFile&)> visitor) {
  std::error_code error;
  for (fs::directory_iterator entry{directory, error}, end; !error && entry != end;
       entry.increment(error)) {
    if (const auto file = open_regular_backup(*entry)) visitor(*file);
  }
}

class BaseFinder {
 public:
  std::optional<BackupFile> find_base(const BackupFile& increment) {
    const uint64_t base_id = increment.get_header()->base_backup_id;
    if (auto base = open_regular_backup(increment.get_lineage().base_path);
        base && base->get_header()->backup_id == base_id) {
      return base;
    }
    if (std::error_code error; !paths_.contains(base_id) && increment.is_regular_file()) {
      scan_directory(fs::canonical(increment.get_name(), error).parent_path());
    }
    return paths_.contains(base_id) ? open_regular_backup(paths_[base_id]) : std::nullopt;
  }

 private:
  void scan_directory(const fs::path& directory) {
    visit_backups(directory, [&](const BackupFile& file) {
      const auto [path, is_new] = paths_.try_emplace(file.get_header()->backup_id);
      if (is_new || file.has_complete_end()) path->second = file.get_name();
    });
  }

  absl::flat_hash_map<uint64_t, fs::path> paths_;  ///< By backup ID.
};

}  // namespace

bool BackupAncestry::includes(const BackupHeader& backup) const {
  return backup.backup_id == headers.front().backup_id ||
         std::ranges::count(headers, backup.backup_id, &BackupHeader::base_backup_id) > 0;
}

IoResult<> BackupAncestry::check_not_replaced() const {
  for (const auto& [backup_id, path] : paths) {
    if (!is_byte_locked(UniqueFd{open(path.c_str(), O_RDONLY | O_CLOEXEC)},
                        kReplacementLockOffset)) {
      const auto file = open_regular_backup(path);
      if (!file || file->get_header()->backup_id == backup_id) continue;
    }
    return make_io_error(IoErrorKind::kInvalid, "another backup replaces the base {}", path);
  }
  return {};
}

std::optional<std::string> find_later_increment(const fs::path& directory, const BackupHeader& base,
                                                LogPosition position) {
  absl::btree_multimap<uint64_t, std::pair<BackupHeader, std::string>> backups_by_base;
  visit_backups(directory, [&](const BackupFile& file) {
    backups_by_base.emplace(file.get_header()->base_backup_id,
                            std::pair{*file.get_header(), file.get_name()});
  });
  for (std::vector<uint64_t> base_ids = {base.backup_id}; !base_ids.empty();) {
    const auto increment = backups_by_base.find(base_ids.back());
    if (increment == backups_by_base.end()) {
      base_ids.pop_back();
      continue;
    }
    const auto& [header, path] = increment->second;
    if (header.cursor.position > position) return path;
    base_ids.push_back(header.backup_id);
    backups_by_base.erase(increment);
  }
  return std::nullopt;
}

std::string find_defect(BackupFile& backup) {
  BackupOmissions omissions;
  if (const auto verified = backup.verify_contents(omissions); !verified) {
    return verified.error().message;
  }
  return omissions.has_lost_data() ? fmt::format("{} is incomplete", backup.get_name()) : "";
}

BackupAncestry trace_ancestry(const BackupFile& backup) {
  BackupAncestry ancestry;
  BaseFinder finder;
  std::optional<BackupFile> base;
  for (const BackupFile* file = &backup; file != nullptr; file = base ? &*base : nullptr) {
    const uint64_t base_id = ancestry.headers.emplace_back(*file->get_header()).base_backup_id;
    ancestry.lineage = file->get_lineage();
    if (std::error_code error; fs::is_regular_file(file->get_name(), error)) {
      ancestry.paths.emplace(file->get_header()->backup_id, file->get_name());
    }
    const bool is_cycle =
        std::ranges::count(ancestry.headers, base_id, &BackupHeader::backup_id) > 0;
    if (ancestry.reaches_full_backup() || is_cycle) return ancestry;
    base = finder.find_base(*file);
    if (base && ancestry.defect.empty()) ancestry.defect = find_defect(*base);
  }
  if (std::error_code error; fs::is_regular_file(ancestry.lineage.base_path, error)) {
    ancestry.defect = fmt::format("its base {} has been replaced", ancestry.lineage.base_path);
  }
  return ancestry;
}

}  // namespace rangefs
