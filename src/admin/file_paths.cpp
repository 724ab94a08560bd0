#include "admin/file_paths.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/path_syntax.h"
#include "state/model/server_options.h"

namespace rangefs {
namespace {

/// The path of the result is normalized, and empty for the root. Stops at a remote volume.
StoreResult<NamedFile> resolve_path(const Store& store, std::string_view path) {
  NamedFile file{.file_id = kRootFileId};
  const auto normalized = (std::filesystem::path{"/"} / path).lexically_normal();
  for (const auto& component : normalized.relative_path()) {
    if (component.empty()) continue;
    const auto child_id = store.lookup_name(file.file_id, component.native());
    if (!child_id) return tl::make_unexpected(child_id.error());
    file = {*child_id, file.path + "/" + component.native()};
    if (is_referral(store.get_metadata(file.file_id).value_or(FileMetadata{}))) return file;
  }
  const auto metadata = store.get_metadata(file.file_id);
  if (metadata && metadata->type != FileType::kDirectory && requires_directory(path)) {
    return tl::make_unexpected(StoreError::kNotDirectory);
  }
  return file;
}

tl::unexpected<std::string> describe_absent_path(std::string_view path) {
  return tl::make_unexpected(
      fmt::format("path={} does not exist; paths start at the root of the export", path));
}

}  // namespace

tl::expected<FileMetadata, std::string> find_file(const Store& store, std::string_view path) {
  const auto file = resolve_path(store, path).and_then([&](const NamedFile& named) {
    return store.get_metadata(named.file_id);
  });
  if (!file) return describe_absent_path(path);
  return *file;
}

tl::expected<FileListing, std::string> list_regular_files(const Store& store,
                                                          std::string_view path) {
  auto start = resolve_path(store, path);
  if (!start) return describe_absent_path(path);
  const FileMetadata start_file = store.get_metadata(start->file_id).value_or(FileMetadata{});
  if (start_file.type == FileType::kSymlink) {
    return tl::make_unexpected(fmt::format("path={} is a symbolic link; name its target", path));
  }
  FileListing listing{.is_remote = is_referral(start_file),
                      .is_in_volume = start_file.volume_id != 0};
  absl::flat_hash_set<FileId> visited_ids;
  constexpr size_t kEntriesPerCall = 1024;
  std::vector<NamedFile> pending;
  pending.push_back(std::move(*start));
  while (!pending.empty()) {
    NamedFile file = std::move(pending.back());
    pending.pop_back();
    const auto metadata = store.get_metadata(file.file_id);
    if (!metadata) continue;
    if (metadata->type == FileType::kRegular) {
      if (visited_ids.insert(file.file_id).second) listing.files.push_back(std::move(file));
      continue;
    }
    if (is_referral(*metadata)) listing.remote_volumes.push_back(file.path);
    for (uint64_t cookie = 0; metadata->type == FileType::kDirectory;) {
      const auto entries = store.list_directory(file.file_id, cookie, kEntriesPerCall);
      if (!entries || entries->empty()) break;
      for (const auto& entry : *entries) {
        pending.push_back({entry.file_id, file.path + "/" + entry.name});
      }
      cookie = entries->back().cookie;
    }
  }
  std::ranges::sort(listing.files, {}, &NamedFile::path);
  return listing;
}

std::string find_path(const Store& store, FileId file_id) {
  const auto paths = store.list_paths(file_id);
  return paths.empty() ? fmt::format("(deleted file {})", file_id) : paths.front();
}

}  // namespace rangefs
