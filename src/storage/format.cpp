#include "storage/format.h"

#include <xxhash.h>

namespace rangefs {
namespace {

constexpr size_t kHashSize = sizeof(LogCursor::history_hash);

bool is_valid_operation(const Operation& operation) {
  const MetadataKey& key = operation.key;
  switch (operation.kind) {
    case OperationKind::kPutRow:
    case OperationKind::kEraseRow:
      return key.table == MetadataTable::kSettings || key.table == MetadataTable::kFiles ||
             key.table == MetadataTable::kClients;
    case OperationKind::kWrite:
    case OperationKind::kTruncate:
      return key == make_file_key(key.id) && operation.offset <= Store::kMaxFileSize &&
             operation.bytes.size() <= Store::kMaxFileSize - operation.offset;
  }
  return false;
}

}  // namespace

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

bool is_valid_log_size(uint64_t log_bytes) {
  return log_bytes >= (uint64_t{64} << 10) && log_bytes <= (uint64_t{1} << 40) &&
         log_bytes % kLogBlockSize == 0;
}

IoResult<ControlRow> decode_control_row(std::string_view value) {
  const auto format_version = XdrReader{value}.read_value<uint32_t>();
  if (format_version != kFormatVersion) {
    return make_io_error(IoErrorKind::kInvalid,
                         "the store has format version {}, but this program supports version {}",
                         format_version, kFormatVersion);
  }
  ControlRow control;
  if (!decode_value(value, control) || !is_valid_log_size(control.log_bytes) ||
      control.log_offset % kLogBlockSize != 0) {
    return make_io_error(IoErrorKind::kCorrupt, "the checkpoint record is corrupt");
  }
  return control;
}

IoResult<> visit_operations(std::string_view operations, OperationVisitor visitor) {
  XdrReader reader{operations};
  while (!reader.get_remaining().empty()) {
    Operation operation;
    if (!reader(operation) || !is_valid_operation(operation)) {
      return make_io_error(IoErrorKind::kCorrupt, "a log operation is malformed");
    }
    RANGEFS_RETURN_IF_ERROR(visitor(operation));
  }
  return {};
}

std::optional<Mutation> take_mutation(std::string_view& bytes) {
  XdrReader reader{bytes};
  Mutation mutation;
  if (!reader(mutation.cursor.history_hash, mutation.cursor.position, mutation.operations)) {
    return std::nullopt;
  }
  mutation.encoding = bytes.substr(0, bytes.size() - reader.get_remaining().size());
  bytes = reader.get_remaining();
  return mutation;
}

std::optional<LogCursor> verify_mutations(std::string_view bytes, LogCursor previous) {
  while (!bytes.empty()) {
    const auto mutation = take_mutation(bytes);
    if (!mutation || mutation->cursor.position <= previous.position ||
        mutation->cursor.history_hash !=
            compute_checksum(mutation->encoding.substr(kHashSize), previous.history_hash)) {
      return std::nullopt;
    }
    previous = mutation->cursor;
  }
  return previous;
}

IoResult<> visit_mutations(std::string_view bytes,
                           absl::FunctionRef<IoResult<>(const Operation&, LogPosition)> visitor) {
  while (const auto mutation = take_mutation(bytes)) {
    RANGEFS_RETURN_IF_ERROR(visit_operations(mutation->operations, [&](const Operation& operation) {
      return visitor(operation, mutation->cursor.position);
    }));
  }
  return {};
}

Mutation encode_mutation(const LogCursor& previous, LogPosition position,
                         std::string_view operations, char* output) {
  auto* header = reinterpret_cast<unsigned char*>(output);
  boost::endian::store_big_u64(header + kHashSize, position);
  boost::endian::store_big_u32(header + kHashSize + sizeof(position), operations.size());
  std::copy(operations.begin(), operations.end(), output + kMutationHeaderSize);
  const std::string_view encoding{output, kMutationHeaderSize + operations.size()};
  const uint64_t history_hash = compute_checksum(encoding.substr(kHashSize), previous.history_hash);
  boost::endian::store_big_u64(header, history_hash);
  return {{position, history_hash}, encoding.substr(kMutationHeaderSize), encoding};
}

}  // namespace rangefs
