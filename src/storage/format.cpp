#include "storage/format.h"

#include <sys/random.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Makes XXH3 use the widest vector instructions of the processor.
#endif

#include <random>

#include "base/check.h"
#include "storage/schema/table_registry.h"

namespace rangefs {
namespace {

constexpr size_t kHashSize = sizeof(LogCursor::history_hash);

}  // namespace

uint64_t Operation::get_end_offset() const {
  if (kind == OperationKind::kTruncate) return Store::kMaxFileSize;
  return offset +
         (kind == OperationKind::kWrite ? bytes.size() : XdrReader{bytes}.read_value<uint64_t>());
}

bool Operation::is_valid() const {
  switch (kind) {
    case OperationKind::kPutRow:
    case OperationKind::kEraseRow:
      return key.table != MetadataTable::kSnapshots || key.child_id == 0;
    case OperationKind::kWrite:
    case OperationKind::kTruncate:
    case OperationKind::kDeallocate:
      return key == make_file_key(key.id) && offset <= get_end_offset() &&
             get_end_offset() <= Store::kMaxFileSize;
  }
  return false;
}

std::function<uint64_t()> make_random_source(std::optional<uint64_t> seed) {
  if (seed) return std::mt19937_64{*seed};
  return [] {
    uint64_t value = 0;
    RANGEFS_CHECK(getentropy(&value, sizeof(value)) == 0);
    return value;
  };
}

EpochId generate_epoch_id(uint64_t epoch, LogPosition previous_end, std::optional<uint64_t> seed) {
  EpochId id{.epoch = epoch, .previous_end = previous_end};
  if (seed) {
    std::ranges::generate(id.random_value, std::mt19937_64{*seed + epoch});
  } else {
    RANGEFS_CHECK(getentropy(id.random_value.data(), id.random_value.size()) == 0);
  }
  return id;
}

std::optional<EpochId> decode_epoch_row(const MetadataKey& key, std::string_view value) {
  EpochId id;
  const bool is_valid =
      key == make_epoch_key(key.child_id) && decode_value(value, id) && id.epoch == key.child_id;
  return is_valid ? std::optional{id} : std::nullopt;
}

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

bool is_valid_log_size(uint64_t log_bytes) {
  return log_bytes >= (uint64_t{64} << 10) && log_bytes <= (uint64_t{1} << 40) &&
         log_bytes % kBlockSize == 0;
}

bool LogAnchor::is_valid() const {
  return is_valid_log_size(log_bytes) && log_offset % kBlockSize == 0;
}

IoResult<> visit_operations(std::string_view operations, OperationVisitor visitor) {
  XdrReader reader{operations};
  while (!reader.get_remaining().empty()) {
    Operation operation;
    if (!reader(operation) || !operation.is_valid()) {
      return make_io_error(IoErrorKind::kCorrupt, "a log operation is malformed");
    }
    RANGEFS_RETURN_IF_ERROR(check_table_is_known(operation.key.table));
    RANGEFS_RETURN_IF_ERROR(visitor(operation));
  }
  return {};
}

std::optional<LoggedMutation> take_mutation(std::string_view& bytes) {
  XdrReader reader{bytes};
  LoggedMutation mutation;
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

LoggedMutation encode_mutation(const LogCursor& previous, LogPosition position,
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
