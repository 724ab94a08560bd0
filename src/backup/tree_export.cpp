#include "backup/tree_export.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include "backup/quota_manifest.h"
#include "backup/store_access.h"
#include "base/unique_fd.h"
#include "state/model/server_options.h"
#include "storage/file_io.h"
#include "storage/schema/tables.h"
#include "wire/xattr_types.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

/// A store can have this ID, with which `fchownat` would leave the file to the exporting user.
constexpr uint32_t kUnchangedId = UINT32_MAX;
constexpr uint32_t kNobodyId = 65534;

IoResult<> check_call(int result, std::string_view action, const fs::path& path) {
  if (result < 0) return make_system_error(errno, action, path.native());
  return {};
}

/// The arguments of an `*at` system call for a path of any length.
struct ShortPath {
  UniqueFd directory;  ///< Invalid if `name` is absolute.
  std::string name;
};

/// `path` must be absolute.
IoResult<ShortPath> shorten_path(const fs::path& path) {
  ShortPath result{.name = path};
  while (result.name.size() >= PATH_MAX) {
    const size_t length = result.name.rfind('/', PATH_MAX - 1);
    UniqueFd directory{openat(result.directory.get(), result.name.substr(0, length).c_str(),
                              O_PATH | O_DIRECTORY | O_CLOEXEC)};
    RANGEFS_RETURN_IF_ERROR(check_call(directory.get(), "open", path));
    result = {std::move(directory), result.name.substr(length + 1)};
  }
  return result;
}

using PathCall = absl::FunctionRef<int(int directory, const char* name)>;

IoResult<> call_on_path(std::string_view action, const fs::path& path, PathCall call) {
  const auto short_path = shorten_path(path);
  RANGEFS_RETURN_IF_ERROR(short_path);
  return check_call(call(short_path->directory.get(), short_path->name.c_str()), action, path);
}

/// Not for a symbolic link.
IoResult<> set_extended_attribute(const fs::path& path, const std::string& name,
                                  std::string_view value) {
  UniqueFd file;
  RANGEFS_RETURN_IF_ERROR(call_on_path("open", path, [&](int directory, const char* short_name) {
    file = UniqueFd{openat(directory, short_name, O_PATH | O_NOFOLLOW | O_CLOEXEC)};
    return file.get();
  }));
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.get());
  const std::string action = fmt::format("set {} of", name);
  return check_call(setxattr(descriptor_path.c_str(), name.c_str(), value.data(), value.size(), 0),
                    action, path);
}

/// The mode allows no more than the file's ACL, which may turn out to be unsupported.
IoResult<> set_basic_attributes(const fs::path& path, const FileMetadata& file) {
  mode_t mode = get_narrowed_mode(get_security(file));
  if (geteuid() == 0) {
    RANGEFS_RETURN_IF_ERROR(
        call_on_path("set the owner of", path, [&](int directory, const char* name) {
          return fchownat(directory, name, file.uid, file.gid, AT_SYMLINK_NOFOLLOW);
        }));
  } else if (file.type != FileType::kDirectory) {
    mode &= ~(S_ISUID | S_ISGID);  // They would confer the rights of the exporting user.
  }
  if (file.type != FileType::kSymlink) {
    RANGEFS_RETURN_IF_ERROR(call_on_path(
        "set the mode of", path,
        [&](int directory, const char* name) { return fchmodat(directory, name, mode, 0); }));
  }
  const std::array<timespec, 2> times = {
      {{file.access_time.seconds, file.access_time.nanoseconds},
       {file.modify_time.seconds, file.modify_time.nanoseconds}}};
  return call_on_path("set the times of", path, [&](int directory, const char* name) {
    return utimensat(directory, name, times.data(), AT_SYMLINK_NOFOLLOW);
  });
}

class TreeExporter {
 public:
  TreeExporter(LogStore& store, TransferReport& report) : store_(store), report_(report) {
    for (const auto& [key, row] : store.list_rows<RestoreMarkRow>()) marked_ids_.insert(key.id);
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
        if (index == 0 && entry.name == kQuotaManifestName) {
          report_.add_problem(
              fmt::format("{}: the export reserves that name", entry_path.native()));
          continue;
        }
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
  /// A lost extended attribute or ACL is a problem in the report, and no error.
  IoResult<> set_attributes(const fs::path& path, FileMetadata file) {
    for (uint32_t* id : {&file.uid, &file.gid}) {
      if (*id != kUnchangedId) continue;
      report_.add_problem(fmt::format("{}: its owner or group {} became {}, without set-ID bits",
                                      path.native(), *id, kNobodyId));
      *id = kNobodyId;
      file.mode &= ~(S_ISUID | S_ISGID);
    }
    const auto set_attribute = [&](const std::string& name, std::string_view value) {
      const IoResult<> result = set_extended_attribute(path, name, value);
      if (!result) report_.add_problem(result.error().message);
    };
    // These need write permission, which the final mode may lack.
    const ExtendedAttributes attributes = store_.get_extended_attributes(file.file_id).value();
    for (const auto& [name, value] : attributes)
      set_attribute(std::string{nfs::kUserXattrPrefix} + name, value);
    RANGEFS_RETURN_IF_ERROR(set_basic_attributes(path, file));
    const auto& [access_acl, default_acl] = file.acls;
    if (access_acl) set_attribute(std::string{kAccessAclXattr}, access_acl.encode_xattr());
    if (default_acl) set_attribute(std::string{kDefaultAclXattr}, default_acl.encode_xattr());
    return {};
  }

  IoResult<FileType> export_entry(const StoredEntry& entry, const fs::path& path) {
    const auto file = store_.get_metadata(entry.file_id);
    if (!file || entry.name.find('/') != std::string::npos) {
      return make_io_error(IoErrorKind::kCorrupt, "the entry for {} is corrupt", path.native());
    }
    if (file->type == FileType::kDirectory) {
      RANGEFS_RETURN_IF_ERROR(call_on_path("create", path, [](int directory, const char* name) {
        return mkdirat(directory, name, 0700);
      }));
      return file->type;
    }
    if (const auto linked = linked_paths_.find(file->file_id); linked != linked_paths_.end()) {
      const auto source = shorten_path(linked->second);
      RANGEFS_RETURN_IF_ERROR(source);
      RANGEFS_RETURN_IF_ERROR(call_on_path("link", path, [&](int directory, const char* name) {
        return linkat(source->directory.get(), source->name.c_str(), directory, name, 0);
      }));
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
      if (target->find('\0') != std::string::npos) {
        return make_io_error(IoErrorKind::kInvalid, "the target of {} has a NUL byte",
                             path.native());
      }
      return call_on_path("create", path, [&](int directory, const char* name) {
        return symlinkat(target->c_str(), directory, name);
      });
    }
    if (file.type != FileType::kRegular) {
      const dev_t device = makedev(file.device_major, file.device_minor);
      return call_on_path("create", path, [&](int directory, const char* name) {
        return mknodat(directory, name, get_mode_type(file.type) | 0600, device);
      });
    }
    UniqueFd output;
    RANGEFS_RETURN_IF_ERROR(call_on_path("create", path, [&](int directory, const char* name) {
      output = UniqueFd{openat(directory, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
      return output.get();
    }));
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
      const uint64_t lost_length = store_.get_lost_length(file_id, remaining.offset);
      const uint64_t length =
          std::min(remaining.length, lost_length > 0 ? lost_length : kCopyBufferSize);
      const DataExtent part{remaining.offset, length};
      RANGEFS_RETURN_IF_ERROR(
          lost_length > 0 ? write_part(part, {})
                          : visit_readable_parts(store_, file_id, part, buffer_, write_part));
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
  RANGEFS_RETURN_IF_ERROR(
      check_outside_data_directory(options.output_directory, options.data_directory));
  auto offline = open_offline_store(options.data_directory);
  if (!offline && offline.error().kind != IoErrorKind::kLocked && options.ignores_log_corruption) {
    offline = open_offline_store(options.data_directory, /*ignores_log_corruption=*/true);
    if (offline)
      report.add_problem("the export lacks the acknowledged changes from the log's damage on");
  }
  RANGEFS_RETURN_IF_ERROR(offline);
  const auto directory_id = resolve_directory(*offline->store, options.source_path);
  RANGEFS_RETURN_IF_ERROR(directory_id);
  const fs::path& path = options.output_directory;
  RANGEFS_RETURN_IF_ERROR(create_empty_directory(path));
  const UniqueFd directory{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  RANGEFS_RETURN_IF_ERROR(check_call(directory.get(), "open", path));
  RANGEFS_RETURN_IF_ERROR(check_call(fchmod(directory.get(), 0700), "set the mode of", path));
  // The exported files must not inherit an ACL from above the output directory.
  for (const std::string_view name : {kAccessAclXattr, kDefaultAclXattr}) {
    if (fremovexattr(directory.get(), std::string{name}.c_str()) != 0 && errno != ENODATA &&
        errno != ENOTSUP) {
      return make_system_error(errno, "remove the ACLs of", path.native());
    }
  }
  // A tree imported from the root of a file system has its own lost+found. If the existing one is
  // not empty, it stays and the export reports the conflict.
  if (offline->store->lookup_name(*directory_id, "lost+found")) {
    unlinkat(directory.get(), "lost+found", AT_REMOVEDIR);
  }
  RANGEFS_RETURN_IF_ERROR(export_quotas(*offline->store, *directory_id, path));
  RANGEFS_RETURN_IF_ERROR(
      TreeExporter(*offline->store, report).export_tree(*directory_id, fs::canonical(path)));
  if (const auto staleness = describe_staleness(options.data_directory)) {
    report.add_problem(*staleness);
  }
  return check_call(syncfs(directory.get()), "sync", path);
}

}  // namespace rangefs
