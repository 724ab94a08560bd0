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

/// Calls `visit(NamedFile)` for the regular files at or below `start`.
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
      visit(std::move(file));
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
  });
  return files;
}

std::string find_path(const Store& store, FileId file_id) {
  const auto paths = store.list_paths(file_id);
  return paths.empty() ? fmt::format("(deleted file {})", file_id) : paths.front();
}

}  // namespace rangefs
