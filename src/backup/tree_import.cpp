#include "backup/tree_import.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <condition_variable>
#include <mutex>

#include "backup/quota_manifest.h"
#include "backup/source_permissions.h"
#include "backup/store_access.h"
#include "base/unique_fd.h"
#include "replication/membership/replica_disk.h"
#include "state/model/server_options.h"
#include "storage/file_io.h"
#include "storage/format.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

/// The name of the file that is being copied, in its target directory.
constexpr std::string_view kPartialName = ".rangefs-import-partial";
/// Deeper directories are reported as problems, which bounds the stack and the open descriptors.
constexpr size_t kMaxDirectoryDepth = 400;

Timestamp make_timestamp(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

/// One entry of the source tree.
struct SourceFile {
  int directory = -1;
  std::string name;
  std::string path;
  struct stat status {};
  SourcePermissions permissions;
};

/// Fills `status` and `permissions`.
IoResult<> read_attributes(SourceFile& source) {
  if (fstatat(source.directory, source.name.c_str(), &source.status, AT_SYMLINK_NOFOLLOW) != 0) {
    return make_system_error(errno, "read the attributes of", source.path);
  }
  auto permissions = read_source_permissions(source.directory, source.name, source.path);
  RANGEFS_RETURN_IF_ERROR(permissions);
  source.permissions = std::move(*permissions);
  return {};
}

IoResult<std::vector<std::string>> list_names(int directory, const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream{fdopendir(dup(directory)), closedir};
  if (!stream) return make_system_error(errno, "list", path);
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0) return make_system_error(errno, "list", path);
  std::sort(names.begin(), names.end());
  return names;
}

void report_dropped_attributes(const SourceFile& source, TransferReport& report) {
  const mode_t mode = source.permissions.mode;
  const std::vector<std::string>& dropped_attributes = source.permissions.dropped_attributes;
  if (dropped_attributes.empty()) return;
  const mode_t source_mode = source.status.st_mode & ALLPERMS;
  report.add_problem(
      fmt::format("{}: imported without {}{}", source.path, fmt::join(dropped_attributes, ", "),
                  mode == source_mode
                      ? ""
                      : fmt::format("; its mode is {:04o} instead of {:04o}", mode, source_mode)));
}

MetadataUpdate make_metadata(const SourceFile& source) {
  return {.mode = source.permissions.mode,
          .uid = source.status.st_uid,
          .gid = source.status.st_gid,
          .access_time = make_timestamp(source.status.st_atim),
          .modify_time = make_timestamp(source.status.st_mtim),
          .access_acl = source.permissions.acls.access_acl,
          .default_acl = source.permissions.acls.default_acl,
          .extended_attributes = source.permissions.extended_attributes};
}

/// Equal for the links of one version of a file. An inode number alone may have been reused.
using LinkKey = std::tuple<dev_t, ino_t, off_t, int64_t, int64_t>;

LinkKey make_link_key(const struct stat& status) {
  return {status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

bool is_unchanged(const FileMetadata& file, const struct stat& status) {
  return file.type == get_file_type(status.st_mode) &&
         file.size == static_cast<uint64_t>(status.st_size) &&
         file.modify_time == make_timestamp(status.st_mtim);
}

bool has_same_permissions(const Store& store, const FileMetadata& file, const SourceFile& source) {
  return file.mode == source.permissions.mode && file.uid == source.status.st_uid &&
         file.gid == source.status.st_gid && file.acls == source.permissions.acls &&
         store.get_extended_attributes(file.file_id) == source.permissions.extended_attributes;
}

class TreeImporter {
 public:
  TreeImporter(const ImportOptions& options, TransferReport& report)
      : options_(options), report_(report) {}

  IoResult<> import_tree() {
    const auto target_names = split_store_path(options_.target_path);
    RANGEFS_RETURN_IF_ERROR(target_names);
    const UniqueFd root{
        open(options_.source_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
    // The final separator makes calls on the path follow a symbolic link.
    SourceFile source{root.get(), ".", options_.source_directory / ""};
    if (!root) return make_system_error(errno, "open the directory", source.path);
    RANGEFS_RETURN_IF_ERROR(read_attributes(source));
    RANGEFS_RETURN_IF_ERROR(open_store());
    FileId directory_id = kRootFileId;
    for (const std::string& name : *target_names) {
      const auto child_id =
          create_directory(directory_id, name, {.mode = 0755, .uid = geteuid(), .gid = getegid()},
                           options_.target_path);
      RANGEFS_RETURN_IF_ERROR(child_id);
      directory_id = *child_id;
    }
    find_imported_links(source.path, directory_id, 0);
    auto imported = import_directory(source, directory_id, 0);
    // Last, because the files may exceed their quota.
    if (imported) {
      import_quotas(*store_, directory_id, source.path, options_.overwrites_files, report_);
    }
    RANGEFS_RETURN_IF_ERROR(store_->write_checkpoint());
    return imported;
  }

 private:
  IoResult<> open_store() {
    if (is_inside(options_.data_directory, options_.source_directory)) {
      return make_io_error(IoErrorKind::kInvalid, "the data directory {} is inside the source {}",
                           options_.data_directory.native(), options_.source_directory.native());
    }
    RANGEFS_RETURN_IF_ERROR(
        check_outside_data_directory(options_.source_directory, options_.data_directory));
    if (!check_not_group_member(options_.data_directory)) {
      return make_io_error(IoErrorKind::kInvalid,
                           "{} belongs to a replica group: copy the files through a mount",
                           options_.data_directory.native());
    }
    // The new epoch hides a former membership, which `serve` must still find.
    RANGEFS_RETURN_IF_ERROR(begin_membership_end(options_.data_directory));
    auto store =
        LogStore::open(options_.data_directory,
                       {.on_failure = [this](const IoError&) { signal_event(has_store_failed_); }});
    RANGEFS_RETURN_IF_ERROR(store);
    store_ = std::move(*store);
    for (const auto& [key, row] : store_->list_rows<ClientFileRow>()) {
      reclaimable_ids_.insert(key.child_id);
    }
    return {};
  }

  void signal_event(bool& event) {
    const std::lock_guard lock{event_mutex_};
    event = true;
    event_condition_.notify_one();
  }

  void wait_until_writable(WriteTicket& ticket, uint64_t byte_count) {
    store_->queue_write(ticket, byte_count, [this] { signal_event(is_writable_); });
    std::unique_lock lock{event_mutex_};
    event_condition_.wait(lock,
                          [&] { return has_store_failed_ || std::exchange(is_writable_, false); });
  }

  /// Repeats `change`, which takes a WriteTicket and logs `byte_count` bytes of data, while the
  /// store is behind.
  template <typename Change>
  auto submit_change(const Change& change, uint64_t byte_count = 0) {
    WriteTicket ticket = kNoWriteTicket;
    auto result = change(ticket);
    while (!result && result.error() == StoreError::kWouldBlock) {
      wait_until_writable(ticket, byte_count);
      result = change(ticket);
      store_->end_reservation(ticket);
    }
    return result;
  }

  /// Converts an error of the store. A full or failed store ends the import.
  template <typename T>
  IoResult<T> check_result(StoreResult<T> result, std::string_view path) {
    if (result) return std::move(*result);
    const StoreError error = result.error();
    is_store_unusable_ = error == StoreError::kNoSpace || error == StoreError::kIo;
    const int error_number = error == StoreError::kNoSpace         ? ENOSPC
                             : error == StoreError::kQuotaExceeded ? EDQUOT
                             : error == StoreError::kFileTooLarge  ? EFBIG
                             : error == StoreError::kTooManyLinks  ? EMLINK
                             : error == StoreError::kCrossVolume   ? EXDEV
                                                                   : EIO;
    return make_system_error(error_number, "store", path);
  }

  IoResult<FileId> create_directory(FileId parent_id, const std::string& name,
                                    const MetadataUpdate& metadata, std::string_view path) {
    if (const auto file_id = store_->lookup_name(parent_id, name)) {
      const FileMetadata file = store_->get_metadata(*file_id).value();
      if (file.type == FileType::kDirectory && !is_referral(file)) {
        return *file_id;
      }
      return make_io_error(IoErrorKind::kInvalid,
                           "{}: the store has a file or another group's volume of that name", path);
    }
    return check_result(
               submit_change([&](WriteTicket) {
                 return store_->create_file(parent_id, name, {FileType::kDirectory, metadata});
               }),
               path)
        .map([](const CreatedFile& created) { return created.metadata.file_id; });
  }

  /// Finds the files with several links that an earlier import has stored, so that a new link joins
  /// its file whichever name comes first. `import_directory` reports what cannot be read.
  void find_imported_links(const fs::path& path, FileId directory_id, size_t depth) {
    const auto entries = store_->list_directory(directory_id, 0, SIZE_MAX);
    if (!entries || depth > kMaxDirectoryDepth) return;
    for (const StoredEntry& entry : *entries) {
      struct stat status {};
      if (lstat((path / entry.name).c_str(), &status) != 0) continue;
      if (S_ISDIR(status.st_mode)) {
        find_imported_links(path / entry.name, entry.file_id, depth + 1);
      } else if (status.st_nlink > 1 &&
                 is_unchanged(store_->get_metadata(entry.file_id).value(), status)) {
        linked_file_ids_.try_emplace(make_link_key(status), entry.file_id);
      }
    }
  }

  IoResult<> import_directory(const SourceFile& source, FileId directory_id, size_t depth) {
    // The permissions must protect the entries even if the import is interrupted.
    RANGEFS_RETURN_IF_ERROR(apply_metadata(source, directory_id));
    if (depth > kMaxDirectoryDepth) {
      return make_io_error(IoErrorKind::kInvalid, "{} is more than {} directories deep",
                           source.path, kMaxDirectoryDepth);
    }
    const UniqueFd directory{openat(source.directory, source.name.c_str(),
                                    O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)};
    if (!directory) return make_system_error(errno, "open", source.path);
    const auto names = list_names(directory.get(), source.path);
    RANGEFS_RETURN_IF_ERROR(names);
    remove_partial_file(directory_id);
    for (const std::string& name : *names) {
      if (depth == 0 && name == kQuotaManifestName) continue;
      // Names wait only on a nearly full disk, so this bounds their memory.
      if (WriteTicket ticket = kNoWriteTicket; ++entry_count_ % 1024 == 0) {
        wait_until_writable(ticket, 0);
        store_->end_reservation(ticket);
      }
      auto imported =
          import_entry({directory.get(), name, fs::path{source.path} / name}, directory_id, depth);
      if (imported) continue;
      remove_partial_file(directory_id);
      if (is_store_unusable_) return imported;
      report_.add_problem(imported.error().message);
    }
    RANGEFS_RETURN_IF_ERROR(apply_metadata(source, directory_id));  // The entries changed its time.
    report_dropped_attributes(source, report_);
    report_.add_file();
    return {};
  }

  IoResult<> apply_metadata(const SourceFile& source, FileId file_id) {
    RANGEFS_RETURN_IF_ERROR(check_result(submit_change([&](WriteTicket) {
                                           return store_->update_metadata(file_id,
                                                                          make_metadata(source));
                                         }),
                                         source.path));
    return {};
  }

  void remove_partial_file(FileId directory_id) {
    const auto file_id = store_->lookup_name(directory_id, kPartialName);
    if (file_id && store_->remove_entry(directory_id, kPartialName))
      store_->delete_orphan(*file_id);
  }

  IoResult<> import_entry(SourceFile source, FileId directory_id, size_t depth) {
    RANGEFS_RETURN_IF_ERROR(read_attributes(source));
    // CIFS, NTFS and exFAT limit the characters instead.
    if (source.name.size() > NAME_MAX) {
      return make_io_error(IoErrorKind::kInvalid,
                           "{}: the name has {} bytes, and may have {}; shorten it", source.path,
                           source.name.size(), NAME_MAX);
    }
    if (source.name == kPartialName) {
      return make_io_error(IoErrorKind::kInvalid, "{}: the import reserves that name", source.path);
    }
    if (!S_ISDIR(source.status.st_mode)) {
      return import_file(source, directory_id).map([&] {
        report_dropped_attributes(source, report_);
      });
    }
    const auto child_id =
        create_directory(directory_id, source.name, make_metadata(source), source.path);
    RANGEFS_RETURN_IF_ERROR(child_id);
    if (!options_.overwrites_files &&
        !has_same_permissions(*store_, store_->get_metadata(*child_id).value(), source)) {
      return make_io_error(IoErrorKind::kInvalid,
                           "{} is left out: the store has another mode or owner, or other ACLs or "
                           "attributes, for that "
                           "directory; --overwrite replaces them",
                           source.path);
    }
    return import_directory(source, *child_id, depth + 1);
  }

  /// Whether any version of a file with the inode number of `status` has been imported.
  [[nodiscard]] bool has_imported_inode(const struct stat& status) const {
    const auto linked =
        linked_file_ids_.lower_bound(LinkKey{status.st_dev, status.st_ino, 0, INT64_MIN, 0});
    return linked != linked_file_ids_.end() && std::get<0>(linked->first) == status.st_dev &&
           std::get<1>(linked->first) == status.st_ino;
  }

  /// Whether the stored file stands for no other source file.
  bool claim_stored_file(FileId file_id, const LinkKey& inode) {
    return source_inodes_.try_emplace(file_id, inode).first->second == inode;
  }

  /// Whether the stored file and the source file stand only for each other.
  bool match_links(const FileMetadata& file, const struct stat& status) {
    const LinkKey inode = make_link_key(status);
    if (file.link_count > 1 && !claim_stored_file(file.file_id, inode)) return false;
    return status.st_nlink == 1 ||
           linked_file_ids_.try_emplace(inode, file.file_id).first->second == file.file_id;
  }

  /// A file of an earlier import can have other permissions, or have lost its last name since.
  bool may_link_to(FileId file_id, const SourceFile& source) {
    const auto file = store_->get_metadata(file_id);
    return file && has_same_permissions(*store_, *file, source) &&
           claim_stored_file(file_id, make_link_key(source.status));
  }

  IoResult<> import_file(const SourceFile& source, FileId directory_id) {
    const struct stat& status = source.status;
    const LinkKey inode = make_link_key(status);
    const auto existing_id = store_->lookup_name(directory_id, source.name);
    if (existing_id) {
      const FileMetadata existing = store_->get_metadata(*existing_id).value();
      const bool has_same_contents =
          is_unchanged(existing, status) && match_links(existing, status);
      if (has_same_contents && has_same_permissions(*store_, existing, source)) {
        report_.add_unchanged_file();
        return {};
      }
      if (existing.type == FileType::kDirectory) {
        return make_io_error(IoErrorKind::kInvalid, "{}: the store has a directory of that name",
                             source.path);
      }
      if (!options_.overwrites_files) {
        return make_io_error(
            IoErrorKind::kInvalid, "{}: the store has {}; --overwrite replaces it", source.path,
            has_same_contents ? "another mode or owner, or other ACLs or attributes, for that file"
                              : "a different file of that name");
      }
      if (reclaimable_ids_.contains(*existing_id)) {
        return make_io_error(IoErrorKind::kInvalid,
                             "{}: a client was using the store's file when the server stopped; "
                             "copy it through a mount",
                             source.path);
      }
      // Another name of the stored file may be no link in the source.
      if (has_same_contents && existing.link_count == 1) {
        return apply_metadata(source, *existing_id).map([&] { report_.add_file(); });
      }
    }

    auto linked = linked_file_ids_.find(inode);
    if (linked != linked_file_ids_.end() && !may_link_to(linked->second, source)) {
      linked_file_ids_.erase(linked);
      linked = linked_file_ids_.end();
    }
    if (linked != linked_file_ids_.end()) {
      RANGEFS_RETURN_IF_ERROR(check_result(submit_change([&](WriteTicket) {
                                             return store_->link_file(linked->second, directory_id,
                                                                      kPartialName);
                                           }),
                                           source.path));
    } else if (status.st_nlink > 1 && has_imported_inode(status)) {
      // Either a link or a copy could be wrong, because the inode number may have been reused.
      return make_io_error(IoErrorKind::kInvalid,
                           "{} changed while its links were copied; repeat the import",
                           source.path);
    } else {
      const auto file_id = create_partial_file(source, directory_id);
      RANGEFS_RETURN_IF_ERROR(file_id);
      if (status.st_nlink > 1) linked_file_ids_.emplace(inode, *file_id);
    }
    RANGEFS_RETURN_IF_ERROR(check_result(
        store_->rename_entry(directory_id, kPartialName, directory_id, source.name), source.path));
    if (existing_id) {
      remove_partial_file(directory_id);  // Remains if both names were links to one file.
      store_->delete_orphan(*existing_id);
    }
    report_.add_file();
    return {};
  }

  IoResult<FileId> create_partial_file(const SourceFile& source, FileId directory_id) {
    NewFile file{.type = get_file_type(source.status.st_mode),
                 .metadata = make_metadata(source),
                 .device_major = major(source.status.st_rdev),
                 .device_minor = minor(source.status.st_rdev)};
    if (file.type == FileType::kRegular) file.metadata.size = source.status.st_size;
    if (file.type == FileType::kSymlink) {
      const ssize_t length =
          readlinkat(source.directory, source.name.c_str(), buffer_.data(), buffer_.size());
      if (length < 0) return make_system_error(errno, "read", source.path);
      file.symlink_target = std::string_view{buffer_}.substr(0, length);
    }
    const auto created =
        check_result(submit_change([&](WriteTicket) {
                       return store_->create_file(directory_id, kPartialName, file);
                     }),
                     source.path);
    RANGEFS_RETURN_IF_ERROR(created);
    const FileId file_id = created->metadata.file_id;
    if (file.type == FileType::kRegular) {
      RANGEFS_RETURN_IF_ERROR(copy_data(source, file_id));
      RANGEFS_RETURN_IF_ERROR(apply_metadata(source, file_id));
    }
    return file_id;
  }

  /// Visits the data extents in parts, and returns a checksum of all.
  IoResult<uint64_t> read_data(const SourceFile& source, const UniqueFd& file,
                               absl::FunctionRef<IoResult<>(uint64_t, std::string_view)> visitor) {
    const uint64_t size = source.status.st_size;
    uint64_t checksum = 0;
    DataExtent extent;
    while (extent.offset < size) {
      if (extent.length == 0) {
        const auto next_extent = seek_data_extent(file.get(), extent.offset);
        if (!next_extent) return make_system_error(next_extent.error(), "seek in", source.path);
        if (next_extent->length == 0) break;
        extent = *next_extent;
      }
      const auto byte_count = read_fully(file.get(), extent.offset,
                                         {buffer_.data(), std::min(buffer_.size(), extent.length)});
      if (!byte_count) return make_system_error(byte_count.error(), "read", source.path);
      if (*byte_count == 0) break;
      const std::string_view data{buffer_.data(), *byte_count};
      checksum = compute_checksum(data, checksum + extent.offset);
      RANGEFS_RETURN_IF_ERROR(visitor(extent.offset, data));
      extent = {extent.offset + *byte_count, extent.length - *byte_count};
    }
    return checksum;
  }

  IoResult<> copy_data(const SourceFile& source, FileId file_id) {
    const UniqueFd file{openat(source.directory, source.name.c_str(),
                               O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)};
    if (!file) return make_system_error(errno, "open", source.path);
    const auto checksum = read_data(source, file, [&](uint64_t offset, std::string_view data) {
      const auto written = submit_change(
          [&](WriteTicket ticket) {
            return store_->write_file(file_id, offset, data, nullptr, nullptr, ticket);
          },
          data.size());
      return check_result(written, source.path).map([&](LogPosition) {
        report_.add_bytes(data.size());
      });
    });
    RANGEFS_RETURN_IF_ERROR(checksum);
    // A store into a shared mapping need not change the file's times.
    const auto second_checksum = read_data(source, file, [](auto...) { return IoResult<>{}; });
    RANGEFS_RETURN_IF_ERROR(second_checksum);
    struct stat status {};
    if (*checksum != *second_checksum || fstat(file.get(), &status) != 0 ||
        status.st_ino != source.status.st_ino || status.st_size != source.status.st_size ||
        make_timestamp(status.st_mtim) != make_timestamp(source.status.st_mtim)) {
      return make_io_error(IoErrorKind::kInvalid, "{} changed while it was copied", source.path);
    }
    return {};
  }

  const ImportOptions& options_;
  TransferReport& report_;
  /// Eight writes and their metadata fill a log frame, and a log of 4 MiB accepts them.
  std::string buffer_ = std::string(size_t{252} << 10, '\0');
  absl::btree_map<LinkKey, FileId> linked_file_ids_;
  absl::btree_map<FileId, LinkKey> source_inodes_;  ///< Of stored files with several links.
  absl::flat_hash_set<FileId> reclaimable_ids_;
  uint64_t entry_count_ = 0;
  bool is_store_unusable_ = false;
  std::mutex event_mutex_;
  std::condition_variable event_condition_;
  bool has_store_failed_ = false;
  bool is_writable_ = false;
  std::unique_ptr<LogStore> store_;
};

}  // namespace

IoResult<> import_tree(const ImportOptions& options, TransferReport& report) {
  return TreeImporter{options, report}.import_tree();
}

}  // namespace rangefs
