#include "transfer/tree_export.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/unique_fd.h"
#include "state/model/server_options.h"
#include "storage/file_io.h"
#include "storage/restore_record.h"
#include "transfer/store_access.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

IoResult<> check_call(int result, std::string_view action, const fs::path& path) {
  if (result < 0) return make_system_error(errno, action, path.native());
  return {};
}

IoResult<> set_attributes(const fs::path& path, const FileMetadata& file) {
  mode_t mode = file.mode;
  if (geteuid() == 0) {
    RANGEFS_RETURN_IF_ERROR(
        check_call(lchown(path.c_str(), file.uid, file.gid), "set the owner of", path));
  } else if (file.type != FileType::kDirectory) {
    mode &= ~(S_ISUID | S_ISGID);  // They would confer the rights of the exporting user.
  }
  if (file.type != FileType::kSymlink) {
    RANGEFS_RETURN_IF_ERROR(check_call(chmod(path.c_str(), mode), "set the mode of", path));
  }
  const std::array<timespec, 2> times = {
      {{file.access_time.seconds, file.access_time.nanoseconds},
       {file.modify_time.seconds, file.modify_time.nanoseconds}}};
  return check_call(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW),
                    "set the times of", path);
}

class TreeExporter {
 public:
  TreeExporter(LogStore& store, TransferReport& report) : store_(store), report_(report) {
    const RecoveryRecords records = store.get_recovery_records();
    for (const ClientRecord& record : records.clients) {
      if (const auto file_id = decode_restore_mark(record.identity)) marked_ids_.insert(*file_id);
    }
  }

  /// `path` exists and has mode 0700, so no other user can change the tree until it is complete.
  IoResult<> export_tree(FileId directory_id, const fs::path& path) {
    std::vector<std::pair<FileId, fs::path>> directories = {{directory_id, path}};
    for (size_t index = 0; index < directories.size(); ++index) {
      if (is_referral(*store_.get_metadata(directories[index].first))) {
        report_.add_omitted_volume(directories[index].second);
      }
      const auto entries = store_.list_directory(directories[index].first, 0, SIZE_MAX).value();
      for (const StoredEntry& entry : entries) {
        const fs::path entry_path = directories[index].second / entry.name;
        const auto type = export_entry(entry, entry_path);
        if (!type && type.error().kind == IoErrorKind::kNoSpace) RANGEFS_RETURN_IF_ERROR(type);
        if (!type) report_.add_problem(type.error().message);
        if (type && *type == FileType::kDirectory)
          directories.emplace_back(entry.file_id, entry_path);
      }
    }
    // Children first: a directory's final mode may forbid changes inside it.
    for (auto directory = directories.rbegin(); directory != directories.rend(); ++directory) {
      const auto updated =
          set_attributes(directory->second, *store_.get_metadata(directory->first));
      if (!updated) report_.add_problem(updated.error().message);
      report_.add_file();
    }
    return {};
  }

 private:
  IoResult<FileType> export_entry(const StoredEntry& entry, const fs::path& path) {
    const auto file = store_.get_metadata(entry.file_id);
    if (!file || entry.name.find('/') != std::string::npos) {
      return make_io_error(IoErrorKind::kCorrupt, "the entry for {} is corrupt", path.native());
    }
    if (file->type == FileType::kDirectory) {
      RANGEFS_RETURN_IF_ERROR(check_call(mkdir(path.c_str(), 0700), "create", path));
      return file->type;
    }
    if (const auto linked = linked_paths_.find(file->file_id); linked != linked_paths_.end()) {
      RANGEFS_RETURN_IF_ERROR(check_call(link(linked->second.c_str(), path.c_str()), "link", path));
    } else {
      RANGEFS_RETURN_IF_ERROR(create_file(*file, path));
      RANGEFS_RETURN_IF_ERROR(set_attributes(path, *file));
      if (file->link_count > 1) linked_paths_.emplace(file->file_id, path);
    }
    report_.add_file();
    return file->type;
  }

  IoResult<> create_file(const FileMetadata& file, const fs::path& path) {
    if (const auto target = store_.read_symlink(file.file_id)) {
      return check_call(symlink(target->c_str(), path.c_str()), "create", path);
    }
    if (file.type != FileType::kRegular) {
      const dev_t device = makedev(file.device_major, file.device_minor);
      return check_call(mknod(path.c_str(), get_mode_type(file.type) | 0600, device), "create",
                        path);
    }
    const UniqueFd output{open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
    RANGEFS_RETURN_IF_ERROR(check_call(output.get(), "create", path));
    const auto copied = copy_data(file.file_id, output.get(), path);
    if (!copied) {
      return make_io_error(copied.error().kind, "{} is incomplete: {}", path.native(),
                           copied.error().message);
    }
    if (marked_ids_.contains(file.file_id)) {
      report_.add_problem(
          fmt::format("{} is partly restored, and may mix two versions", path.native()));
    }
    return check_call(ftruncate(output.get(), file.size), "set the size of", path);
  }

  IoResult<> copy_data(FileId file_id, int output, const fs::path& path) {
    DataExtent damage;  // The first damaged byte, and the number of them.
    const auto write_part = [&](DataExtent part, std::string_view data) -> IoResult<> {
      if (data.empty()) {
        damage = {damage.length == 0 ? part.offset : damage.offset, damage.length + part.length};
        return {};
      }
      const auto written = write_fully(output, part.offset, data);
      if (!written) return make_system_error(written.error(), "write", path.native());
      report_.add_bytes(data.size());
      return {};
    };
    for (DataExtent remaining;;) {
      if (remaining.length == 0) {
        const auto extent = store_.find_data_extent(file_id, remaining.offset);
        RANGEFS_RETURN_IF_ERROR(extent);
        if (extent->length == 0) break;
        remaining = *extent;
      }
      const uint64_t length = std::min<uint64_t>(remaining.length, kCopyBufferSize);
      RANGEFS_RETURN_IF_ERROR(
          visit_readable_parts(store_, file_id, {remaining.offset, length}, buffer_, write_part));
      remaining = {remaining.offset + length, remaining.length - length};
    }
    if (damage.length > 0) {
      report_.add_problem(
          fmt::format("{} is incomplete: {} bytes, the first at offset {}, are damaged and were "
                      "exported as zeros",
                      path.native(), damage.length, damage.offset));
    }
    return {};
  }

  LogStore& store_;
  TransferReport& report_;
  std::string buffer_;
  absl::flat_hash_map<FileId, std::string> linked_paths_;
  absl::flat_hash_set<FileId> marked_ids_;  ///< Of the partly restored files.
};

IoResult<FileId> resolve_directory(const Store& store, std::string_view path) {
  const auto names = split_store_path(path);
  RANGEFS_RETURN_IF_ERROR(names);
  FileId file_id = kRootFileId;
  for (const std::string& name : *names) file_id = store.lookup_name(file_id, name).value_or(0);
  if (store.list_directory(file_id, 0, 0)) return file_id;
  return make_io_error(IoErrorKind::kInvalid, "the store has no directory {}", path);
}

}  // namespace

IoResult<> export_tree(const ExportOptions& options, TransferReport& report) {
  const auto offline = open_offline_store(options.data_directory, options.ignores_log_corruption);
  RANGEFS_RETURN_IF_ERROR(offline);
  const auto directory_id = resolve_directory(*offline->store, options.source_path);
  RANGEFS_RETURN_IF_ERROR(directory_id);
  const fs::path& path = options.output_directory;
  RANGEFS_RETURN_IF_ERROR(create_empty_directory(path));
  const UniqueFd directory{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  RANGEFS_RETURN_IF_ERROR(check_call(directory.get(), "open", path));
  RANGEFS_RETURN_IF_ERROR(check_call(fchmod(directory.get(), 0700), "set the mode of", path));
  // A tree imported from the root of a file system has its own lost+found. If the existing one is
  // not empty, it stays and the export reports the conflict.
  if (offline->store->lookup_name(*directory_id, "lost+found")) {
    unlinkat(directory.get(), "lost+found", AT_REMOVEDIR);
  }
  RANGEFS_RETURN_IF_ERROR(
      TreeExporter(*offline->store, report).export_tree(*directory_id, fs::canonical(path)));
  if (const auto staleness = describe_staleness(options.data_directory)) {
    report.print_note(*staleness);
  }
  return check_call(syncfs(directory.get()), "sync", path);
}

}  // namespace rangefs
