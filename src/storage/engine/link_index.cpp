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

void LinkIndex::visit_paths(FileId file_id, const std::function<bool(std::string)>& visit) const {
  if (file_id == kRootFileId) return static_cast<void>(visit("/"));
  for (const Link& link : copy_links(file_id)) {
    // Built backwards, so that the time is linear in the length.
    std::string path{link.name.rbegin(), link.name.rend()};
    FileId directory_id = link.directory_id;
    while (directory_id != kRootFileId) {
      const Links parents = copy_links(directory_id);
      if (parents.empty()) break;
      // A rename adds the new link before it removes the old one.
      path.append("/").append(parents.back().name.rbegin(), parents.back().name.rend());
      directory_id = parents.back().directory_id;
    }
    if (directory_id != kRootFileId) continue;
    path += '/';
    if (!visit({path.rbegin(), path.rend()})) return;
  }
}

}  // namespace rangefs
