#include "storage/engine/link_index.h"

namespace rangefs {

void LinkIndex::add_link(FileId file_id, FileId directory_id, std::string_view name) {
  Shard& shard = shards_[file_id % shards_.size()];
  const std::lock_guard lock{shard.mutex};
  shard.links_by_file[file_id].push_back({directory_id, std::string{name}});
}

void LinkIndex::remove_link(FileId file_id, FileId directory_id, std::string_view name) {
  Shard& shard = shards_[file_id % shards_.size()];
  const std::lock_guard lock{shard.mutex};
  Links& links = shard.links_by_file[file_id];
  const auto link = std::find_if(links.begin(), links.end(), [&](const Link& candidate) {
    return candidate.directory_id == directory_id && candidate.name == name;
  });
  if (link != links.end()) links.erase(link);
  if (links.empty()) shard.links_by_file.erase(file_id);
}

LinkIndex::Links LinkIndex::copy_links(FileId file_id) const {
  const Shard& shard = shards_[file_id % shards_.size()];
  const std::lock_guard lock{shard.mutex};
  const auto entry = shard.links_by_file.find(file_id);
  return entry == shard.links_by_file.end() ? Links{} : entry->second;
}

absl::InlinedVector<FileId, 1> LinkIndex::list_directories(FileId file_id) const {
  absl::InlinedVector<FileId, 1> ids;
  const Shard& shard = shards_[file_id % shards_.size()];
  const std::lock_guard lock{shard.mutex};
  const auto entry = shard.links_by_file.find(file_id);
  if (entry == shard.links_by_file.end()) return ids;
  for (const Link& link : entry->second) {
    if (ids.empty() || ids.back() != link.directory_id) ids.push_back(link.directory_id);
  }
  return ids;
}

std::string LinkIndex::find_name(FileId file_id) const {
  const Links links = copy_links(file_id);
  return links.empty() ? "" : links.back().name;
}

void LinkIndex::visit_paths(FileId file_id, std::optional<size_t> max_size,
                            const std::function<bool(std::string)>& visit) const {
  if (file_id == kRootFileId) return static_cast<void>(visit("/"));
  const Links links = copy_links(file_id);
  absl::flat_hash_map<FileId, std::string> cached_paths;
  for (const Link& link : links) {
    // Built backwards, so that the time is linear in the length.
    std::string suffix = std::string{link.name.rbegin(), link.name.rend()} + '/';
    std::vector<std::pair<FileId, size_t>> suffix_sizes;
    FileId directory_id = link.directory_id;
    while (directory_id != kRootFileId && !cached_paths.contains(directory_id)) {
      const Links parents = copy_links(directory_id);
      if (parents.empty()) break;
      if (max_size && links.size() > 1) suffix_sizes.emplace_back(directory_id, suffix.size());
      // A rename adds the new link before it removes the old one.
      suffix.append(parents.back().name.rbegin(), parents.back().name.rend()).append("/");
      directory_id = parents.back().directory_id;
    }
    const auto cached = cached_paths.find(directory_id);
    if (directory_id != kRootFileId && cached == cached_paths.end()) continue;
    std::string path = cached == cached_paths.end() ? "" : cached->second;
    path.append(suffix.rbegin(), suffix.rend());
    if (max_size) {
      for (const auto& [ancestor_id, suffix_size] : suffix_sizes) {
        cached_paths[ancestor_id] = path.substr(0, std::min(*max_size, path.size() - suffix_size));
      }
      path.resize(std::min(*max_size, path.size()));
    }
    if (!visit(std::move(path))) return;
  }
}

}  // namespace rangefs
