#include "transfer/store_check.h"

#include <absl/container/flat_hash_map.h>

#include "storage/format.h"
#include "transfer/store_access.h"

namespace rangefs {
namespace {

class StoreChecker {
 public:
  StoreChecker(std::filesystem::path data_directory, const OfflineStore& offline, bool reads_data,
               TransferReport& report)
      : data_directory_(std::move(data_directory)),
        store_(*offline.store),
        disk_(*offline.disk),
        reads_data_(reads_data),
        report_(report) {}

  IoResult<> check_store() {
    RANGEFS_RETURN_IF_ERROR(store_.write_checkpoint());
    const auto data_file_ids = disk_.list_data_files();
    RANGEFS_RETURN_IF_ERROR(data_file_ids);
    unclaimed_data_file_ids_.insert(data_file_ids->begin(), data_file_ids->end());
    report_.set_total_file_count(store_.get_space_usage().file_count);
    count_links();
    RANGEFS_RETURN_IF_ERROR(disk_.scan_metadata([&](const MetadataKey& key, std::string_view) {
      if (key == make_file_key(key.id)) check_file(store_.get_metadata(key.id).value());
      return IoResult<>{};
    }));
    for (const FileId file_id : unclaimed_data_file_ids_) {
      report_.add_problem(fmt::format("data/{} belongs to no file", file_id));
    }
    return {};
  }

 private:
  struct Links {
    std::string path;  ///< The first name found.
    uint32_t count = 0;
  };

  /// Counts the links to each reachable file; a directory also has "." and its children's "..".
  void count_links() {
    links_[kRootFileId].count = 2;
    for (std::vector<FileId> pending_ids = {kRootFileId}; !pending_ids.empty();) {
      const FileId directory_id = pending_ids.back();
      pending_ids.pop_back();
      for (const StoredEntry& entry :
           store_.list_directory(directory_id, 0, SIZE_MAX).value_or(std::vector<StoredEntry>{})) {
        const std::string path = links_[directory_id].path + "/" + entry.name;
        const auto file = store_.get_metadata(entry.file_id);
        if (!file) {
          report_.add_problem(
              fmt::format("{} names file {}, which does not exist", path, entry.file_id));
          continue;
        }
        Links& links = links_.try_emplace(entry.file_id, Links{path}).first->second;
        ++links.count;
        if (file->type != FileType::kDirectory) continue;
        if (file->parent_id != directory_id || links.count > 1) {
          report_.add_problem(fmt::format("the directory {} has another parent", path));
        }
        if (links.count++ == 1) pending_ids.push_back(entry.file_id);
        ++links_[directory_id].count;
      }
    }
  }

  void check_file(const FileMetadata& file) {
    const Links& links = links_[file.file_id];
    const auto add_problem = [&](std::string_view message) {
      report_.add_problem(fmt::format("file {} ({}): {}", file.file_id,
                                      links.count == 0     ? "no name"
                                      : links.path.empty() ? "/"
                                                           : links.path,
                                      message));
    };
    if (file.link_count != links.count) {
      add_problem(fmt::format("link_count={}, but it has {} links", file.link_count, links.count));
    }
    if (file.type == FileType::kSymlink && !store_.read_symlink(file.file_id)) {
      add_problem("its target is missing");
    }
    if (const auto checked = check_data(file); !checked) add_problem(checked.error().message);
    report_.add_file();
  }

  IoResult<> check_data(const FileMetadata& file) {
    if (file.type != FileType::kRegular || file.size == 0) return {};
    const std::string name = fmt::format("data/{}", file.file_id);
    if (unclaimed_data_file_ids_.erase(file.file_id) == 0) {
      return make_io_error(IoErrorKind::kCorrupt, "{} is missing", name);
    }
    std::error_code error;
    const uint64_t length = std::filesystem::file_size(data_directory_ / name, error);
    if (error) return make_system_error(error.value(), "read the size of", name);
    if (length < file.size) {
      return make_io_error(IoErrorKind::kCorrupt, "{} ends at byte {}, before size={}", name,
                           length, file.size);
    }
    const auto excess = disk_.find_data_extent(file.file_id, file.size);
    RANGEFS_RETURN_IF_ERROR(excess);
    if (excess->length > 0) {
      return make_io_error(IoErrorKind::kCorrupt, "{} has data at byte {}, beyond size={}", name,
                           excess->offset, file.size);
    }
    if (!reads_data_) return {};
    return visit_file_data(store_, file.file_id, buffer_, [&](uint64_t, std::string_view data) {
      report_.add_bytes(data.size());
      return IoResult<>{};
    });
  }

  std::filesystem::path data_directory_;
  LogStore& store_;
  Disk& disk_;
  bool reads_data_;
  TransferReport& report_;
  absl::flat_hash_map<FileId, Links> links_;
  absl::btree_set<FileId> unclaimed_data_file_ids_;
  std::string buffer_ = std::string(kCopyBufferSize, '\0');
};

}  // namespace

IoResult<> check_store(const std::filesystem::path& data_directory, bool reads_data,
                       TransferReport& report) {
  const auto offline = open_offline_store(data_directory);
  RANGEFS_RETURN_IF_ERROR(offline);
  return StoreChecker{data_directory, *offline, reads_data, report}.check_store();
}

}  // namespace rangefs
