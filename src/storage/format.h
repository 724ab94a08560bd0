#pragma once

// The persistent formats, all in XDR. docs/storage.md describes them.

#include "storage/log_store.h"
#include "wire/xdr.h"

namespace rangefs {

template <typename T>
std::string encode_value(const T& value) {
  XdrWriter writer;
  writer(value);
  return std::string{writer.get_bytes()};
}

[[nodiscard]] uint64_t compute_checksum(std::string_view bytes, uint64_t seed = 0);

/// Reproducible with a seed. Without one, the values come from the kernel's generator.
std::function<uint64_t()> make_random_source(std::optional<uint64_t> seed);
EpochId generate_epoch_id(uint64_t epoch, LogPosition previous_end, std::optional<uint64_t> seed);

// Metadata rows.

inline constexpr MetadataKey kStoreIdKey{MetadataTable::kSettings, 1};       ///< 16 bytes
inline constexpr MetadataKey kNextFileIdKey{MetadataTable::kSettings, 2};    ///< uint64_t
inline constexpr MetadataKey kLeaseSecondsKey{MetadataTable::kSettings, 3};  ///< uint32_t
/// The row of an EpochId. With `epoch` 0, the key that covers all those rows.
constexpr MetadataKey make_epoch_key(uint64_t epoch) {
  return {MetadataTable::kSettings, 4, epoch};
}
/// Absent unless the row is one of `make_epoch_key`.
std::optional<EpochId> decode_epoch_row(const MetadataKey& key, std::string_view value);
inline constexpr uint64_t kSymlinkChildId = 1;
/// The child IDs above it are the cookies of directory entries.
inline constexpr uint64_t kExtensionChildId = 2;

/// The row of the FileMetadata; with a `child_id`, of the symlink target, the ExtensionRow or an
/// EntryRow.
constexpr MetadataKey make_file_key(FileId file_id, uint64_t child_id = 0) {
  return {MetadataTable::kFiles, file_id, child_id};
}

struct EntryRow {
  FileId file_id = 0;
  std::string_view name;
};

/// The row of a SnapshotRow. `position` is that of the mutation that puts it.
constexpr MetadataKey make_snapshot_key(LogPosition position) {
  return {MetadataTable::kSnapshots, position};
}

struct SnapshotRow {
  std::string_view name;
  Timestamp create_time;
};

// The log.

/// Where and how to replay the log after a checkpoint. It differs between replicas.
struct LogAnchor {
  uint64_t log_bytes = 0;
  uint64_t log_salt = 0;    ///< Secret, so that file data cannot imitate a frame header.
  uint64_t log_offset = 0;  ///< Where replay starts. Never wraps: take it modulo `log_bytes`.
  LogCursor cursor;

  [[nodiscard]] bool is_valid() const;
};

[[nodiscard]] bool is_valid_log_size(uint64_t log_bytes);

// Mutations.

enum class OperationKind : uint32_t {
  kPutRow = 1,
  kEraseRow = 2,
  kWrite = 3,
  kTruncate = 4,
  kDeallocate = 5,  ///< `bytes` is the length, as a uint64_t.
};

/// No operation depends on the state that it changes. Replaying the log from any earlier point
/// therefore gives the same result.
struct Operation {
  OperationKind kind = OperationKind::kPutRow;
  MetadataKey key;      ///< For an operation on data, `make_file_key` of the file.
  uint64_t offset = 0;  ///< For kTruncate, the new size.
  std::string_view bytes;

  [[nodiscard]] bool changes_data() const {
    return kind != OperationKind::kPutRow && kind != OperationKind::kEraseRow;
  }
  /// The end of the bytes that change. Precondition: `changes_data()`.
  [[nodiscard]] uint64_t get_end_offset() const;
  [[nodiscard]] bool is_valid() const;
};

using OperationVisitor = absl::FunctionRef<IoResult<>(const Operation&)>;

/// Decodes consecutive operations. Fails with kCorrupt, with kInvalid for an unknown table, or with
/// the visitor's first error.
IoResult<> visit_operations(std::string_view operations, OperationVisitor visitor);

/// One atomic change. `cursor.history_hash` is the checksum of the rest of its encoding, seeded
/// with the previous mutation's.
struct LoggedMutation {
  LogCursor cursor;
  std::string_view operations;
  std::string_view encoding;
};

/// Consumes one mutation from `bytes` without verifying its checksum.
[[nodiscard]] std::optional<LoggedMutation> take_mutation(std::string_view& bytes);

/// The last cursor of `bytes`, if it consists of intact mutations that follow `previous`.
[[nodiscard]] std::optional<LogCursor> verify_mutations(std::string_view bytes, LogCursor previous);

/// Visits each operation of verified mutations.
IoResult<> visit_mutations(std::string_view bytes,
                           absl::FunctionRef<IoResult<>(const Operation&, LogPosition)> visitor);

/// Fails as `visit_operations` would for one of the verified `mutations`.
inline IoResult<> check_operations(std::string_view mutations) {
  return visit_mutations(mutations, [](const Operation&, LogPosition) { return IoResult<>{}; });
}

/// Encodes operations. Reusable. Not thread-safe.
class OperationWriter {
 public:
  void put_row(const MetadataKey& key, std::string_view value) {
    output_(Operation{OperationKind::kPutRow, key, 0, value});
  }
  template <typename T>
  void put_value(const MetadataKey& key, const T& value) {
    value_.truncate(0);
    value_(value);
    put_row(key, value_.get_bytes());
  }
  void put_metadata(const FileMetadata& metadata) {
    put_value(make_file_key(metadata.file_id), metadata);
  }
  void erase_row(const MetadataKey& key) { output_(Operation{OperationKind::kEraseRow, key}); }
  void write_data(FileId file_id, uint64_t offset, std::string_view data) {
    output_(Operation{OperationKind::kWrite, make_file_key(file_id), offset, data});
  }
  void truncate_data(FileId file_id, uint64_t size) {
    output_(Operation{OperationKind::kTruncate, make_file_key(file_id), size});
  }
  void deallocate_data(FileId file_id, DataExtent range) {
    output_(Operation{OperationKind::kDeallocate, make_file_key(file_id), range.offset,
                      encode_value(range.length)});
  }
  void append_encoded(std::string_view operations) { output_.append_bytes(operations); }

  void clear() { output_.truncate(0); }
  [[nodiscard]] std::string_view get_bytes() const { return output_.get_bytes(); }

 private:
  XdrWriter output_;
  XdrWriter value_;
};

inline constexpr size_t kMutationHeaderSize = 20;

/// Writes `kMutationHeaderSize + operations.size()` bytes to `output`.
LoggedMutation encode_mutation(const LogCursor& previous, LogPosition position,
                               std::string_view operations, char* output);

}  // namespace rangefs
