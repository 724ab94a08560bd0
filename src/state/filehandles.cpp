#include "state/filehandles.h"

#include <boost/nowide/utf/utf.hpp>

#include "state/operations.h"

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

std::array<uint8_t, 8> get_store_tag(const ServerState& server) {
  std::array<uint8_t, 8> tag{};
  std::copy_n(server.store_id.begin(), tag.size(), tag.begin());
  return tag;
}

NfsResult<FileMetadata> get_searchable_directory(Compound& compound, const CurrentFile& directory) {
  if (directory.type != FileType::kDirectory) {
    return Failure{directory.type == FileType::kSymlink ? Status::kSymlink : Status::kNotDir};
  }
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(directory.file_id));
  RANGEFS_RETURN_IF_ERROR(check_permissions(compound.caller, metadata, kMayExecute));
  return metadata;
}

NfsResult<FileMetadata> lookup_parent(Compound& compound) {
  RANGEFS_ASSIGN_OR_RETURN(directory, get_searchable_directory(compound, compound.current));
  if (directory.file_id == kRootFileId) return Failure{Status::kNoEnt};
  RANGEFS_ASSIGN_OR_RETURN(parent, compound.get_store().get_metadata(directory.parent_id));
  return parent;
}

NfsResult<FileMetadata> lookup_in_current_directory(Compound& compound, std::string_view name) {
  RANGEFS_ASSIGN_OR_RETURN(directory, get_parent_directory(compound, compound.current, name));
  return lookup_child(compound, directory.file_id, name);
}

/// Consumes the current filehandle (RFC 8881 section 2.6.3.1.1.8).
Status reply_security_flavors(Compound& compound) {
  compound.reply(std::vector{AuthFlavor::kSys});
  compound.current = {};
  return Status::kOk;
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

Status execute_operation(Compound& compound, const nfs::PutRootFhArgs& /*args*/) {
  RANGEFS_ASSIGN_OR_RETURN(root, compound.get_store().get_metadata(kRootFileId));
  set_current_file(compound, root);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::PutFhArgs& args) {
  Filehandle handle;
  if (args.filehandle.size() != Filehandle::kSize || !XdrReader{args.filehandle}(handle) ||
      handle.version != Filehandle::kVersion) {
    return Status::kBadHandle;
  }
  if (handle.store_tag != get_store_tag(compound.get_server())) return Status::kStale;
  // A file with holders is a regular file that exists, and the next operation needs its state in
  // the processor's cache anyway.
  if (const LockedFile state = compound.get_server().files.lock_file_if_present(handle.file_id);
      state && !state->holders.empty() && state->generation == handle.generation) {
    compound.current = {.file_id = handle.file_id, .generation = handle.generation};
    return Status::kOk;
  }
  RANGEFS_ASSIGN_OR_RETURN(file, compound.get_store().get_metadata(handle.file_id));
  if (file.generation != handle.generation) return Status::kStale;
  set_current_file(compound, file);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::GetFhArgs& /*args*/) {
  compound.reply(encode_filehandle(compound.get_server(), compound.current.file_id,
                                   compound.current.generation));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SaveFhArgs& /*args*/) {
  compound.saved = compound.current;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RestoreFhArgs& /*args*/) {
  if (compound.saved.file_id == 0) return Status::kNoFileHandle;
  compound.current = compound.saved;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LookupArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(file, lookup_in_current_directory(compound, args.name));
  set_current_file(compound, file);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LookupPArgs& /*args*/) {
  RANGEFS_ASSIGN_OR_RETURN(parent, lookup_parent(compound));
  set_current_file(compound, parent);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SecInfoArgs& args) {
  const auto file = lookup_in_current_directory(compound, args.name);
  return file ? reply_security_flavors(compound) : file.error();
}

Status execute_operation(Compound& compound, const nfs::SecInfoNoNameArgs& args) {
  if (args.is_parent) {
    if (const auto parent = lookup_parent(compound); !parent) return parent.error();
  }
  return reply_security_flavors(compound);
}

}  // namespace rangefs
