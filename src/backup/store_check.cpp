#include "backup/store_check.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "backup/store_access.h"
#include "storage/format.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

class StoreChecker {
 public:
  StoreChecker(const OfflineStore& offline, TransferReport& report)
      : store_(*offline.store), disk_(*offline.disk), report_(report) {}

  IoResult<> check_files() {
    const auto view = store_.open_view();
    RANGEFS_RETURN_IF_ERROR(view);
    report_.set_total_file_count(store_.get_space_usage().file_count);
    count_links();
    return (*view)->visit_rows([&](const MetadataKey& key, std::string_view) {
      if (key == make_file_key(key.id)) check_file(store_.get_metadata(key.id).value());
      return IoResult<>{};
    });
  }

  IoResult<> check_data(bool reads_data) {
    if (reads_data) {
      RANGEFS_RETURN_IF_ERROR(store_.scrub_data([&](uint64_t size) { report_.add_bytes(size); }));
    }
    auto problems = store_.check_allocation();
    RANGEFS_RETURN_IF_ERROR(problems);
    for (const DataDamage& damage : store_.list_damage()) {
      problems->push_back("damaged data: " + store_.describe_damage(damage));
    }
    for (const std::string& problem : *problems) report_.add_problem(problem);
    // The checkpoint keeps the findings for the server, but would convert format version 1.
    if (problems->empty() || disk_.get_legacy_files() != nullptr) return {};
    return store_.write_checkpoint();
  }

 private:
  struct Links {
    // The first entry found. The root has none.
    FileId directory_id = 0;
    std::string name;
    uint32_t count = 0;
  };

  [[nodiscard]] std::string format_path(FileId directory_id, std::string_view name) const {
    std::vector<std::string_view> names{name};
    while (directory_id != kRootFileId && directory_id != 0) {
      const Links& links = links_.at(directory_id);
      names.push_back(links.name);
      directory_id = links.directory_id;
    }
    return fmt::format("/{}", fmt::join(names.rbegin(), names.rend(), "/"));
  }

  /// Counts the links to each reachable file; a directory also has "." and its children's "..".
  void count_links() {
    links_[kRootFileId].count = 2;
    for (std::vector<FileId> pending_ids = {kRootFileId}; !pending_ids.empty();) {
      const FileId directory_id = pending_ids.back();
      pending_ids.pop_back();
      for (const StoredEntry& entry :
           store_.list_directory(directory_id, 0, SIZE_MAX).value_or(std::vector<StoredEntry>{})) {
        const auto file = store_.get_metadata(entry.file_id);
        if (!file) {
          report_.add_problem(fmt::format("{} names file {}, which does not exist",
                                          format_path(directory_id, entry.name), entry.file_id));
          continue;
        }
        Links& links =
            links_.try_emplace(entry.file_id, Links{directory_id, entry.name}).first->second;
        ++links.count;
        if (file->type != FileType::kDirectory) continue;
        if (file->parent_id != directory_id || links.count > 1) {
          report_.add_problem(fmt::format("the directory {} has another parent",
                                          format_path(directory_id, entry.name)));
        }
        if (links.count++ == 1) pending_ids.push_back(entry.file_id);
        ++links_[directory_id].count;
      }
    }
  }

  void check_file(const FileMetadata& file) {
    const Links& links = links_[file.file_id];
    const auto add_problem = [&](std::string_view message) {
      report_.add_problem(fmt::format(
          "file {} ({}): {}", file.file_id,
          links.count == 0 ? "no name" : format_path(links.directory_id, links.name), message));
    };
    if (file.link_count != links.count) {
      add_problem(fmt::format("link_count={}, but it has {} links", file.link_count, links.count));
    }
    if (file.type == FileType::kSymlink && !store_.read_symlink(file.file_id)) {
      add_problem("its target is missing");
    }
    if (store_.find_row<RestoreMarkRow>({file.file_id})) {
      add_problem("it is partly restored, and may mix two versions");
    }
    report_.add_file();
  }

  LogStore& store_;
  Disk& disk_;
  TransferReport& report_;
  absl::flat_hash_map<FileId, Links> links_;
};

}  // namespace

IoResult<> check_store(const std::filesystem::path& data_directory, bool reads_data,
                       TransferReport& report) {
  const auto offline = open_offline_store(data_directory);
  RANGEFS_RETURN_IF_ERROR(offline);
  StoreChecker checker{*offline, report};
  RANGEFS_RETURN_IF_ERROR(checker.check_files());
  RANGEFS_RETURN_IF_ERROR(checker.check_data(reads_data));
  if (offline->is_read_only && report.get_problem_count() > 0) {
    report.print_note(fmt::format(
        "{} is read-only or of an earlier format, so no finding is recorded and no block is freed",
        data_directory.native()));
  }
  return {};
}

}  // namespace rangefs
