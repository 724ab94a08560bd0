#include "state/recovery/last_paths.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// A longer path is replaced by an ancestor, which never has more rights.
constexpr size_t kMaxPathSize = 4096;

}  // namespace

LogPosition set_last_path(ServerState& server, FileState& file, std::string_view path) {
  if (path.size() > kMaxPathSize) path = path.substr(0, path.rfind('/', kMaxPathSize));
  file.last_path = std::make_unique<LastPath>(LastPath{std::string{path}});
  if (file.holders.empty()) return 0;
  file.last_path->is_stored = true;
  return server.store.put_row({file.id}, LastPathRow{std::string{path}});
}

void load_last_paths(ServerState& server) {
  for (auto& [key, row] : server.store.list_rows<LastPathRow>()) {
    server.files.lock_file(key.id)->last_path =
        std::make_unique<LastPath>(LastPath{.path = std::move(row.path), .is_stored = true});
  }
}

}  // namespace rangefs
