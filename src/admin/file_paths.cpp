#include "admin/file_paths.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <filesystem>

namespace rangefs {
namespace {

/// The path of the result is normalized, and empty for the root.
StoreResult<NamedFile> resolve_path(const Store& store, std::string_view path) {
  NamedFile file{.file_id = kRootFileId};
  const auto normalized = (std::filesystem::path{"/"} / path).lexically_normal();
  for (const auto& component : normalized.relative_path()) {
    if (component.empty()) continue;
    const auto child_id = store.lookup_name(file.file_id, component.native());
    if (!child_id) return tl::make_unexpected(child_id.error());
    file = {*child_id, file.path + "/" + component.native()};
  }
  return file;
}

/// Calls `visit(NamedFile)` for the regular files at or below `start` until it returns false.
template <typename Visitor>
void visit_regular_files(const Store& store, NamedFile start, const Visitor& visit) {
  constexpr size_t kEntriesPerCall = 1024;
  std::vector<NamedFile> pending;
  pending.push_back(std::move(start));
  while (!pending.empty()) {
    NamedFile file = std::move(pending.back());
    pending.pop_back();
    const auto metadata = store.get_metadata(file.file_id);
    if (!metadata) continue;
    if (metadata->type == FileType::kRegular) {
      if (!visit(std::move(file))) return;
      continue;
    }
    for (uint64_t cookie = 0; metadata->type == FileType::kDirectory;) {
      const auto entries = store.list_directory(file.file_id, cookie, kEntriesPerCall);
      if (!entries || entries->empty()) break;
      for (const auto& entry : *entries) {
        pending.push_back({entry.file_id, file.path + "/" + entry.name});
      }
      cookie = entries->back().cookie;
    }
  }
}

}  // namespace

tl::expected<std::vector<NamedFile>, std::string> list_regular_files(const Store& store,
                                                                     std::string_view path) {
  auto start = resolve_path(store, path);
  if (!start) {
    return tl::make_unexpected(
        fmt::format("path={} does not exist; paths start at the root of the export", path));
  }
  std::vector<NamedFile> files;
  absl::flat_hash_set<FileId> visited_ids;
  visit_regular_files(store, std::move(*start), [&](NamedFile file) {
    if (visited_ids.insert(file.file_id).second) files.push_back(std::move(file));
    return true;
  });
  return files;
}

std::vector<std::string> FilePathCache::find_paths(const Store& store,
                                                   std::span<const FileId> file_ids) {
  const std::lock_guard lock{mutex_};
  absl::flat_hash_set<FileId> missing_ids;
  for (const FileId file_id : file_ids) {
    if (const auto cached = paths_.find(file_id); cached != paths_.end()) {
      const auto file = resolve_path(store, cached->second);
      if (file && file->file_id == file_id) continue;
      paths_.erase(cached);
    }
    const auto metadata = store.get_metadata(file_id);
    if (metadata && metadata->link_count > 0) missing_ids.insert(file_id);
  }
  if (!missing_ids.empty()) {
    visit_regular_files(store, {.file_id = kRootFileId}, [&](NamedFile file) {
      if (missing_ids.erase(file.file_id) > 0) paths_[file.file_id] = std::move(file.path);
      return !missing_ids.empty();
    });
  }
  std::vector<std::string> paths;
  paths.reserve(file_ids.size());
  for (const FileId file_id : file_ids) {
    const auto cached = paths_.find(file_id);
    paths.push_back(cached != paths_.end() ? cached->second
                                           : fmt::format("(deleted file {})", file_id));
  }
  if (paths_.size() > kMaxRetainedPaths) paths_ = {};
  return paths;
}

}  // namespace rangefs
