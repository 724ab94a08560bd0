#include "state/operations/snapshot_files.h"

#include <absl/strings/str_split.h>

#include <boost/container_hash/hash.hpp>

#include "base/snapshot_directory.h"
#include "state/access/authorization.h"
#include "state/model/filehandles.h"
#include "state/operations/attributes.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// These bound the work of one operation.
constexpr size_t kMaxDepth = 256;
constexpr size_t kMaxCheckedLinkCount = 8;

using Path = std::vector<PathStep>;

/// Another group's volume shows as an empty directory.
StoreResult<FileMetadata> read_metadata(SnapshotTree& tree, FileId file_id) {
  auto file = tree.get_metadata(file_id);
  if (file && is_referral(*file)) file->volume_id = 0;
  return file;
}

StoreResult<Path> read_path(SnapshotTree& tree, const SnapshotLocation& location) {
  const auto convert_absence = [](StoreError error) {
    return tl::make_unexpected(error == StoreError::kNotFound ? StoreError::kStale : error);
  };
  Path path;
  if (location.cookie != 0) {
    auto entry = tree.get_entry(location.directory_id, location.cookie);
    const auto file = entry ? read_metadata(tree, entry->file_id) : convert_absence(entry.error());
    if (!file) return tl::make_unexpected(file.error());
    if (file->type == FileType::kDirectory) return tl::make_unexpected(StoreError::kStale);
    path.push_back({std::move(entry->name), *file});
  }
  for (FileId file_id = location.directory_id; path.size() < kMaxDepth;) {
    const auto directory = read_metadata(tree, file_id);
    if (!directory) return tl::make_unexpected(directory.error());
    if (directory->type != FileType::kDirectory) return tl::make_unexpected(StoreError::kStale);
    path.push_back({"", *directory});
    if (path.front().metadata.generation != location.generation) {
      return tl::make_unexpected(StoreError::kStale);
    }
    if (file_id == kRootFileId) return Path{path.rbegin(), path.rend()};
    auto entry = tree.find_own_entry(*directory);
    if (!entry) return convert_absence(entry.error());
    path.back().name = std::move(entry->name);
    file_id = directory->parent_id;
  }
  return tl::make_unexpected(StoreError::kInvalid);
}

/// The directory at the path of `anchor` in the snapshot.
StoreResult<SnapshotFile> find_top(SnapshotBrowser& browser, const SnapshotFile& anchor,
                                   const NamedSnapshot& snapshot) {
  const auto tree = browser.open_snapshot(snapshot.position);
  if (!tree) {
    return tl::make_unexpected(tree.error() == StoreError::kStale ? StoreError::kNotFound
                                                                  : tree.error());
  }
  Path path;
  for (const PathStep& step : anchor.path) {
    const auto entry = path.empty() ? StoredEntry{.file_id = kRootFileId}
                                    : (*tree)->find_entry(path.back().metadata.file_id, step.name);
    if (!entry) return tl::make_unexpected(entry.error());
    const auto directory = read_metadata(**tree, entry->file_id);
    if (!directory) return tl::make_unexpected(directory.error());
    if (directory->type != FileType::kDirectory) return tl::make_unexpected(StoreError::kNotFound);
    path.push_back({step.name, *directory});
  }
  SnapshotLocation location = anchor.location;
  location.position = snapshot.position;
  location.top_id = location.directory_id = path.back().metadata.file_id;
  location.generation = path.back().metadata.generation;
  return SnapshotFile{location, std::move(path), snapshot.position, snapshot.name};
}

/// With `has_path`, the result has the steps of `parent` too.
StoreResult<SnapshotFile> read_child(SnapshotTree& tree, const SnapshotFile& parent,
                                     const StoredEntry& entry, bool has_path) {
  return read_metadata(tree, entry.file_id).map([&](const FileMetadata& metadata) {
    SnapshotFile child{parent.location, has_path ? parent.path : Path{}, entry.cookie, entry.name};
    child.path.push_back({entry.name, metadata});
    child.location.generation = metadata.generation;
    if (metadata.type == FileType::kDirectory) {
      child.location.directory_id = entry.file_id;
    } else {
      child.location.cookie = entry.cookie;
    }
    return child;
  });
}

void run_task(SnapshotRead& read, SnapshotBrowser& browser, const SnapshotTask& task) {
  std::unique_ptr<SnapshotTree> tree;
  if (read.file.location.position != 0) {
    read.path_result = browser.open_snapshot(read.file.location.position)
                           .and_then([&](std::unique_ptr<SnapshotTree> opened) {
                             tree = std::move(opened);
                             return read_path(*tree, read.file.location);
                           })
                           .map([&](Path path) { read.file.path = std::move(path); });
  }
  read.tree = tree.get();
  read.browser = &browser;
  if (read.path_result && task) read.task_result = task(read);
  read.tree = nullptr;
}

/// The steps of `text` in the current tree. Fails with kDelay if a rename has changed it.
NfsResult<Path> resolve_current_path(Compound& compound, const std::string& text) {
  RANGEFS_ASSIGN_OR_RETURN(root, compound.get_store().get_metadata(kRootFileId));
  Path path{{"", root}};
  for (const absl::string_view part : absl::StrSplit(text, '/', absl::SkipEmpty())) {
    if (path.size() == kMaxDepth) return Failure{Status::kNameTooLong};
    std::string name{part};
    const auto file = lookup_child(compound, path.back().metadata.file_id, name);
    if (!file) return Failure{Status::kDelay};
    path.push_back({std::move(name), *file});
  }
  return path;
}

Status check_current_file(Compound& compound, const FileMetadata& file, AccessMask required) {
  return compound.get_server().authorizer.check_directory_access(compound.caller, file, required);
}

/// Whether the caller had the access when the file was deleted. Release 0.5.0 did not record that.
Status check_deleted_file(Compound& compound, FileId file_id, AccessMask required) {
  const RecoveryStore& store = compound.get_server().store;
  const auto file = store.find_row<DeletedFileRow>({file_id});
  if (!file) return Status::kOk;
  const auto path = store.find_row<DeletionPathRow>({file->path_id});
  if (!path) return Status::kStale;  // The last snapshot that had the file is gone.
  RANGEFS_RETURN_IF_ERROR(require_read_access(compound, path->text + "/" + file->name));
  for (const FileSecurity& directory : path->restrictions) {
    RANGEFS_RETURN_IF_ERROR(Authorizer::check_access(compound.caller, directory, kMaySearch));
  }
  return Authorizer::check_access(compound.caller, file->security, required);
}

/// Whether the caller can reach one of the current links of the file, or could reach its last.
Status check_moved_file(Compound& compound, FileId file_id, AccessMask required) {
  const auto file = compound.get_store().get_metadata(file_id);
  if (!file || file->link_count == 0) return check_deleted_file(compound, file_id, required);
  RANGEFS_RETURN_IF_ERROR(check_current_file(compound, *file, required));
  const auto check_link = [&](const std::string& text) -> Status {
    RANGEFS_RETURN_IF_ERROR(require_read_access(compound, text));
    RANGEFS_ASSIGN_OR_RETURN(path, resolve_current_path(compound, text));
    path.pop_back();
    for (const PathStep& step : path) {
      RANGEFS_RETURN_IF_ERROR(check_current_file(compound, step.metadata, kMaySearch));
    }
    return Status::kOk;
  };
  Status status = Status::kDelay;
  for (const std::string& text : compound.get_store().list_paths(file_id, kMaxCheckedLinkCount)) {
    if ((status = check_link(text)) == Status::kOk) break;
  }
  return status;
}

/// Differs from the current file's ID, so that `cp` does not take the two for one file.
uint64_t make_file_id(const SnapshotFile& file) {
  const std::array key{file.location.anchor_id, file.location.position,
                       file.get_metadata().file_id};
  return boost::hash_value(key) >> 2 | kSnapshotFileIdFlag;
}

}  // namespace

StoreResult<void> SnapshotRead::find_child(std::string_view name) {
  const auto add_child = [&](SnapshotFile child) { children.push_back(std::move(child)); };
  if (tree != nullptr) {
    return tree->find_entry(file.location.directory_id, name)
        .and_then([&](const StoredEntry& entry) { return read_child(*tree, file, entry, true); })
        .map(add_child);
  }
  for (const NamedSnapshot& snapshot : browser->list_snapshots()) {
    if (snapshot.name == name) return find_top(*browser, file, snapshot).map(add_child);
  }
  return tl::make_unexpected(StoreError::kNotFound);
}

StoreResult<void> SnapshotRead::list_children(uint64_t cookie, size_t max_count) {
  if (tree != nullptr) {
    const auto entries = tree->list_directory(file.location.directory_id, cookie, max_count);
    if (!entries) return tl::make_unexpected(entries.error());
    for (const StoredEntry& entry : *entries) {
      auto child = read_child(*tree, file, entry, false);
      if (!child) return tl::make_unexpected(child.error());
      children.push_back(std::move(*child));
    }
    return {};
  }
  for (const NamedSnapshot& snapshot : browser->list_snapshots()) {
    if (snapshot.position <= cookie || children.size() == max_count) continue;
    auto top = find_top(*browser, file, snapshot);
    if (top) {
      children.push_back(std::move(*top));
    } else if (top.error() != StoreError::kNotFound) {
      return tl::make_unexpected(top.error());
    }
  }
  return {};
}

NfsResult<const SnapshotRead*> read_snapshot_file(Compound& compound, AccessMask required,
                                                  SnapshotTask task) {
  std::shared_ptr<SnapshotRead>& read = compound.progress.snapshot_read;
  if (!read) {
    SnapshotFile file{*compound.current.snapshot};
    if (file.location.position == 0) {
      const auto anchor = compound.get_store().get_metadata(file.location.anchor_id);
      const auto paths = compound.get_store().list_paths(file.location.anchor_id, 1);
      if (!anchor || anchor->generation != file.location.anchor_generation ||
          anchor->type != FileType::kDirectory || is_referral(*anchor)) {
        return Failure{Status::kStale};
      }
      if (paths.empty()) return Failure{Status::kDelay};
      RANGEFS_ASSIGN_OR_RETURN(path, resolve_current_path(compound, paths.front()));
      file.path = std::move(path);
    }
    read = std::make_shared<SnapshotRead>();
    read->file = std::move(file);
    read->is_complete = read->file.location.position == 0 && !task;
    if (!read->is_complete) {
      if (!try_reserve_memory(compound)) return Failure{Status::kDelay};
      compound.get_store().browse_snapshots(
          [read, task = std::move(task),
           wake = make_wake_callback(compound)](SnapshotBrowser& browser) {
            run_task(*read, browser, task);
            read->is_complete = true;
            wake();
          });
      return Failure{kSuspended};
    }
  }
  if (!read->is_complete) return Failure{kSuspended};
  if (!read->path_result) return Failure{convert_error(read->path_result.error())};
  RANGEFS_RETURN_IF_ERROR(check_snapshot_access(compound, read->file, required));
  if (!read->task_result) return Failure{convert_error(read->task_result.error())};
  // A failover could still undo a new snapshot.
  compound.require_durable(read->children.empty() ? read->file.location.position
                                                  : read->children.back().location.position);
  return read.get();
}

Status check_snapshot_access(Compound& compound, const SnapshotFile& file, AccessMask required) {
  std::string text;
  for (const PathStep& step : std::span{file.path}.subspan(1)) text.append("/").append(step.name);
  RANGEFS_RETURN_IF_ERROR(require_read_access(compound, text));
  // `.snapshot` itself needs the search permission of its anchor for anything.
  if (file.location.position == 0) required |= kMaySearch;
  NfsResult<FileMetadata> current = convert_result(compound.get_store().get_metadata(kRootFileId));
  for (const PathStep& step : file.path) {
    const FileMetadata& stored = step.metadata;
    const AccessMask mask = &step == &file.path.back() ? required : kMaySearch;
    RANGEFS_RETURN_IF_ERROR(compound.get_server().authorizer.check_former_access(
        compound.caller, stored, file.location.position, mask));
    if (current && !step.name.empty())
      current = lookup_child(compound, current->file_id, step.name);
    if (current && current->type == stored.type) {
      RANGEFS_RETURN_IF_ERROR(check_current_file(compound, *current, mask));
    }
    if (mask != 0 && (!current || current->file_id != stored.file_id)) {
      RANGEFS_RETURN_IF_ERROR(check_moved_file(compound, stored.file_id, mask));
    }
  }
  return Status::kOk;
}

nfs::Attributes get_snapshot_attributes(const Compound& compound, const SnapshotFile& file,
                                        const nfs::Bitmap& mask) {
  FileMetadata metadata = file.get_metadata();
  if (file.location.position == 0) {
    metadata.mode = 0555;
    metadata.acls = {};
    metadata.link_count = 1;  // The number of subdirectories is unknown.
    // A rename of any ancestor can change its entries.
    metadata.change = compound.get_store().get_last_position();
    metadata.modify_time = metadata.change_time = compound.get_store().get_snapshot_change_time();
  } else if (metadata.type == FileType::kDirectory && compound.get_client().is_linux) {
    // Access depends on current permissions, and Linux caches it until this attribute changes.
    metadata.change = compound.get_store().get_last_position();
  }
  nfs::Attributes attributes = get_attributes(compound, metadata, mask);
  attributes.fileid = attributes.mounted_on_fileid = make_file_id(file);
  if (mask.has(nfs::Attr::kFilehandle)) {
    attributes.filehandle = encode_filehandle(compound.get_server(), file.location);
  }
  return attributes;
}

}  // namespace rangefs
