#include "state/model/filehandles.h"

#include <boost/nowide/utf/utf.hpp>

namespace rangefs {
namespace {

/// The content of a filehandle. Clients keep these across upgrades.
struct Filehandle {
  static constexpr uint32_t kVersion = 1;
  static constexpr size_t kSize = 28;

  uint32_t version = kVersion;
  std::array<uint8_t, 8> store_tag{};
  FileId file_id = 0;
  uint64_t generation = 0;
};

struct SnapshotFilehandle {
  static constexpr uint32_t kVersion = 2;
  static constexpr size_t kSize = 68;

  uint32_t version = kVersion;
  std::array<uint8_t, 8> store_tag{};
  SnapshotLocation location;
};

std::array<uint8_t, 8> get_store_tag(const ServerState& server) {
  std::array<uint8_t, 8> tag{};
  std::copy_n(server.store_id.begin(), tag.size(), tag.begin());
  return tag;
}

}  // namespace

std::string encode_filehandle(const ServerState& server, FileId file_id, uint64_t generation) {
  return encode_xdr(
      Filehandle{.store_tag = get_store_tag(server), .file_id = file_id, .generation = generation});
}

void set_current_file(Compound& compound, const FileMetadata& file) {
  compound.current = {.file_id = file.file_id,
                      .generation = file.generation,
                      .type = file.type,
                      .is_referral = is_referral(file)};
}

std::string encode_filehandle(const ServerState& server, const SnapshotLocation& location) {
  return encode_xdr(SnapshotFilehandle{.store_tag = get_store_tag(server), .location = location});
}

std::optional<SnapshotLocation> decode_snapshot_filehandle(const ServerState& server,
                                                           std::string_view bytes) {
  SnapshotFilehandle handle;
  if (bytes.size() != SnapshotFilehandle::kSize || !XdrReader{bytes}(handle) ||
      handle.version != SnapshotFilehandle::kVersion || handle.store_tag != get_store_tag(server) ||
      (handle.location.position == 0 && handle.location.cookie != 0)) {
    return std::nullopt;
  }
  return handle.location;
}

void set_current_file(Compound& compound, const SnapshotLocation& location) {
  compound.current = {.file_id = kSnapshotFileId,
                      .type = location.cookie == 0 ? FileType::kDirectory : FileType::kRegular,
                      .snapshot = location};
}

bool is_valid_utf8(std::string_view text) {
  namespace utf = boost::nowide::utf;
  for (const auto* cursor = text.begin(); cursor != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(cursor, text.end()))) return false;
  }
  return true;
}

Status check_name(std::string_view name) {
  if (name.empty()) return Status::kInval;
  if (name.size() > kMaxNameSize) return Status::kNameTooLong;
  if (name == "." || name == ".." || name.find('/') != std::string_view::npos) {
    return Status::kBadName;
  }
  return name.find('\0') == std::string_view::npos ? Status::kOk : Status::kBadChar;
}

NfsResult<FileMetadata> get_parent_directory(Compound& compound, const CurrentFile& directory,
                                             std::string_view name) {
  RANGEFS_ASSIGN_OR_RETURN(metadata, get_searchable_directory(compound, directory));
  RANGEFS_RETURN_IF_ERROR(check_name(name));
  return metadata;
}

NfsResult<FileMetadata> lookup_child(Compound& compound, FileId directory_id,
                                     std::string_view name) {
  while (true) {
    RANGEFS_ASSIGN_OR_RETURN(file_id, compound.get_store().lookup_name(directory_id, name));
    const auto metadata = compound.get_store().get_metadata(file_id);
    if (metadata) return *metadata;
    // Look again only if the name was removed or replaced between the two calls.
    if (compound.get_store().lookup_name(directory_id, name) == file_id) {
      return Failure{convert_error(metadata.error())};
    }
  }
}

Status check_not_withheld(ServerState& server, const FileMetadata& directory,
                          const FileMetadata& file) {
  if (!server.has_withheld_paths || directory.volume_id != 0) return Status::kOk;
  const std::vector<std::string> paths = server.store.list_paths(file.file_id, 1);
  const std::shared_lock lock{server.volume_mutex};
  return !paths.empty() && server.withheld_paths.contains(paths.front()) ? Status::kDelay
                                                                         : Status::kOk;
}

Status check_regular_file(FileType type) {
  switch (type) {
    case FileType::kRegular:
      return Status::kOk;
    case FileType::kDirectory:
      return Status::kIsDir;
    case FileType::kSymlink:
      return Status::kSymlink;
    default:
      return Status::kWrongType;
  }
}

NfsResult<FileMetadata> get_searchable_directory(Compound& compound, const CurrentFile& directory) {
  if (directory.type != FileType::kDirectory) {
    return Failure{directory.type == FileType::kSymlink ? Status::kSymlink : Status::kNotDir};
  }
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(directory.file_id));
  RANGEFS_RETURN_IF_ERROR(compound.get_server().authorizer.check_search(compound.caller, metadata));
  return metadata;
}

NfsResult<FileIdentity> decode_filehandle(const ServerState& server, std::string_view bytes) {
  Filehandle handle;
  if (bytes.size() != Filehandle::kSize || !XdrReader{bytes}(handle) ||
      handle.version != Filehandle::kVersion) {
    return Failure{Status::kBadHandle};
  }
  if (handle.store_tag != get_store_tag(server)) return Failure{Status::kStale};
  return FileIdentity{handle.file_id, handle.generation};
}

}  // namespace rangefs
