#include "transfer/backup_stream.h"

#include "storage/snapshot_format.h"

namespace rangefs {
namespace {

constexpr std::string_view kBackupHeader = "rangefs backup 1\n";

}  // namespace

std::string encode_backup_prefix(std::string_view chunk, bool is_first) {
  return std::string{is_first ? kBackupHeader : ""} +
         encode_value(static_cast<uint32_t>(chunk.size()));
}

IoResult<> produce_backup(
    LogStore& store,
    absl::FunctionRef<IoResult<>(std::string_view bytes, const SnapshotProgress&)> write_bytes) {
  const auto reader = store.create_snapshot({});
  RANGEFS_RETURN_IF_ERROR(reader);
  for (bool is_first = true;; is_first = false) {
    const auto chunk = (*reader)->read_chunk();
    if (!chunk && chunk.error().kind == IoErrorKind::kNotInLog) {
      return make_io_error(IoErrorKind::kNotInLog,
                           "clients wrote faster than the backup was stored; repeat it with a "
                           "faster destination or at a quieter time");
    }
    RANGEFS_RETURN_IF_ERROR(chunk);
    if (chunk->empty()) return {};
    const SnapshotProgress progress = (*reader)->get_progress();
    RANGEFS_RETURN_IF_ERROR(write_bytes(encode_backup_prefix(*chunk, is_first), progress));
    RANGEFS_RETURN_IF_ERROR(write_bytes(*chunk, progress));
  }
}

IoResult<> read_backup_header(FILE* input, std::string_view name) {
  std::string header(kBackupHeader.size(), '\0');
  header.resize(std::fread(header.data(), 1, header.size(), input));
  if (std::ferror(input) != 0) return make_system_error(errno, "read", name);
  if (header == kBackupHeader) return {};
  return make_io_error(IoErrorKind::kInvalid,
                       "{} is not a rangefs backup of format version 1; if it is compressed, "
                       "decompress it first",
                       name);
}

IoResult<> read_backup(FILE* input, std::string_view name,
                       absl::FunctionRef<IoResult<>(std::string_view chunk)> visitor) {
  std::string bytes;
  const auto read_bytes = [&](size_t size) -> IoResult<> {
    bytes.resize(size);
    if (std::fread(bytes.data(), 1, size, input) == size) return {};
    if (std::ferror(input) != 0) return make_system_error(errno, "read", name);
    return make_io_error(IoErrorKind::kCorrupt, "{} is incomplete", name);
  };
  RANGEFS_RETURN_IF_ERROR(read_backup_header(input, name));
  for (uint64_t index = 0;; ++index) {
    RANGEFS_RETURN_IF_ERROR(read_bytes(sizeof(uint32_t)));
    const auto size = XdrReader{bytes}.read_value<uint32_t>();
    // A damaged length fails the checksum.
    RANGEFS_RETURN_IF_ERROR(read_bytes(size <= kMaxSnapshotChunkSize ? size : 0));
    const auto chunk = decode_snapshot_chunk(bytes, index);
    if (!chunk) return make_io_error(chunk.error().kind, "{}: {}", name, chunk.error().message);
    RANGEFS_RETURN_IF_ERROR(visitor(bytes));
    if (chunk->is_last) return {};
  }
}

}  // namespace rangefs
