#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <mutex>

#include "storage/store.h"

namespace rangefs {

/// The inverse of the directories: the entries that name each file. Thread-safe. Its mutexes are
/// taken last.
class LinkIndex {
 public:
  void add_link(FileId file_id, FileId directory_id, std::string_view name);
  void remove_link(FileId file_id, FileId directory_id, std::string_view name);
  /// The directory of each link, in no order. Some are listed more than once.
  [[nodiscard]] absl::InlinedVector<FileId, 1> list_directories(FileId file_id) const;
  /// The name of one link. Empty if there is none.
  [[nodiscard]] std::string find_name(FileId file_id) const;
  /// See `Store::visit_paths`.
  void visit_paths(FileId file_id, std::optional<size_t> max_size,
                   const std::function<bool(std::string)>& visit) const;

 private:
  struct Link {
    FileId directory_id = 0;
    std::string name;
  };
  using Links = absl::InlinedVector<Link, 1>;

  struct alignas(64) Shard {
    mutable std::mutex mutex;
    absl::flat_hash_map<FileId, Links> links_by_file;
  };

  [[nodiscard]] Links copy_links(FileId file_id) const;

  std::array<Shard, 256> shards_;
};

}  // namespace rangefs
