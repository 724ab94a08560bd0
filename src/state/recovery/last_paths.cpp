#include "state/recovery/last_paths.h"

namespace rangefs {
namespace {

/// A longer path is replaced by an ancestor, which never has more rights.
constexpr size_t kMaxPathSize = 4096;

/// The `identity` of a ClientRecord. Part of the on-disk format.
struct StoredLastPath {
  /// Distinct from the versions of a client's identity and of a stale page guard.
  static constexpr uint32_t kVersion = 0x20001;

  uint32_t version = kVersion;
  FileId file_id = 0;
  std::string_view path;
};

}  // namespace

LogPosition set_last_path(ServerState& server, FileState& file, std::string_view path) {
  if (path.size() > kMaxPathSize) path = path.substr(0, path.rfind('/', kMaxPathSize));
  file.last_path = std::make_unique<LastPath>(LastPath{std::string{path}});
  if (file.holders.empty()) return 0;
  file.last_path->record_id = server.next_record_id++;
  return server.store.put_client_record(
      file.last_path->record_id, encode_xdr(StoredLastPath{.file_id = file.id, .path = path}));
}

bool load_last_path(ServerState& server, const ClientRecord& record) {
  StoredLastPath stored;
  if (!XdrReader{record.identity}(stored) || stored.version != StoredLastPath::kVersion) {
    return false;
  }
  server.files.lock_file(stored.file_id)->last_path =
      std::make_unique<LastPath>(LastPath{std::string{stored.path}, record.record_id});
  return true;
}

}  // namespace rangefs
