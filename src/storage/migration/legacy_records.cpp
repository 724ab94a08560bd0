#include "storage/migration/legacy_records.h"

#include <absl/container/btree_map.h>

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// Set in the ID of a CallRecord, which has no tag.
constexpr uint64_t kCallRecordFlag = uint64_t{1} << 63;
constexpr std::string_view kUnknownClientsText = "restored";
constexpr std::string_view kGraceText = "in grace";

enum class Tag : uint32_t {
  kClient = 1,
  kFencedClient = 2,
  kStalePageExtent = 0x10001,  ///< With an empty range, the guard itself.
  kUntrackedRange = 0x10002,
  kLastPath = 0x20001,
  kWildcard = 0x30001,
  kCoveredFiles = 0x40001,
  kLockUser = 0x50001,
  kDowngrade = 0x60001,
  kRestoreMark = 0xa0001,
};

// A child's ID minus 1 is a file ID with these flags above it.

/// The share access bits that were not granted. Version 0.1.0 set none.
constexpr int kMissingAccessShift = 48;
constexpr uint32_t kFullAccess = 3;
/// The child only marks the file as not delegated.
constexpr uint64_t kUndelegatedFlag = uint64_t{1} << 50;

struct CoveredFile {
  FileId file_id = 0;
  CoveredFileRow row;
};

class RecordConverter {
 public:
  RecordConverter(uint64_t record_id, std::string_view value, ConvertedRowVisitor visitor)
      : record_id_(record_id), value_(value), reader_(value), visitor_(visitor) {}

  void convert_record(std::span<const uint64_t> child_ids) {
    if (record_id_ >= kCallRecordFlag) return convert_fields<CallRecord>(record_id_);
    if (value_ == kGraceText) return put_row({}, GraceRow{});
    // Its children name every regular file, which only version 0.3.0 needed.
    if (value_ == kUnknownClientsText) {
      return put_row({record_id_}, ClientRow{.state = ClientRow::State::kUnknownClients});
    }
    const auto tag = reader_.read_value<Tag>();
    if (tag == Tag::kClient || tag == Tag::kFencedClient || !child_ids.empty()) {
      put_row({record_id_}, read_client(tag));
      return convert_client_files(child_ids);
    }
    switch (tag) {
      case Tag::kStalePageExtent:
      case Tag::kUntrackedRange:
        return convert_stale_page_record(tag);
      case Tag::kLastPath:
        return convert_fields<LastPathRow>(reader_.read_value<FileId>());
      case Tag::kWildcard:
        return convert_fields<WildcardRow>(record_id_);
      case Tag::kCoveredFiles:
        return convert_covered_files();
      case Tag::kLockUser:
        return convert_lock_user();
      case Tag::kDowngrade:
        return convert_fields<DowngradeRow>(record_id_);
      case Tag::kRestoreMark:
        return convert_fields<RestoreMarkRow>(reader_.read_value<FileId>());
      default:
        return;
    }
  }

 private:
  template <typename Row>
  void put_row(RowKey key, const Row& row) {
    visitor_(make_row_key<Row>(key), encode_value(row));
  }

  /// For a record whose remaining fields are those of `Row`.
  template <typename Row>
  void convert_fields(uint64_t id) {
    if (Row row; reader_(row)) put_row({id}, row);
  }

  /// No client matches an unreadable identity, so its files wait for the whole grace period.
  ClientRow read_client(Tag tag) {
    ClientRow client{.state = tag == Tag::kClient ? ClientRow::State::kMayReclaim
                                                  : ClientRow::State::kFenced};
    if ((tag != Tag::kClient && tag != Tag::kFencedClient) ||
        !reader_(client.owner, client.uid, client.peer_identity, client.host, client.address)) {
      return {};
    }
    if (!reader_(client.verifier.emplace())) client.verifier.reset();
    return client;
  }

  /// A file has two children after a crash during a widening of its access.
  void convert_client_files(std::span<const uint64_t> child_ids) {
    absl::btree_map<FileId, ClientFileRow> files;
    for (const uint64_t child_id : child_ids) {
      const uint64_t entry = child_id - 1;
      const FileId file_id = entry & ((uint64_t{1} << kMissingAccessShift) - 1);
      if ((entry & kUndelegatedFlag) != 0) {
        put_row({file_id}, UndelegatedFileRow{});
      } else if (file_id != 0) {
        files[file_id].access |= kFullAccess & ~static_cast<uint32_t>(entry >> kMissingAccessShift);
      }
    }
    for (const auto& [file_id, row] : files) put_row({record_id_, file_id}, row);
  }

  void convert_stale_page_record(Tag tag) {
    StalePageRow row;
    if (!reader_(row.file_id, row.client_record_id, row.returned_size, row.offset, row.end_offset,
                 row.previous_hash)) {
      return;
    }
    if (row.end_offset != 0) {
      row.kind = tag == Tag::kUntrackedRange ? StalePageRow::Kind::kUntrackedRange
                                             : StalePageRow::Kind::kExtent;
    }
    put_row({record_id_}, row);
  }

  void convert_lock_user() {
    if (KernelClientRow row; reader_(row.owner, row.uid, row.peer_identity)) {
      put_row({record_id_}, row);
    }
  }

  void convert_covered_files() {
    std::vector<CoveredFile> files;
    if (!reader_(files)) return;
    for (const auto& [file_id, row] : files) put_row({file_id}, row);
  }

  const uint64_t record_id_;
  const std::string_view value_;
  XdrReader reader_;
  const ConvertedRowVisitor visitor_;
};

}  // namespace

void convert_legacy_record(uint64_t record_id, std::string_view value,
                           std::span<const uint64_t> child_ids, ConvertedRowVisitor visitor) {
  RecordConverter{record_id, value, visitor}.convert_record(child_ids);
}

std::optional<FileId> decode_restore_mark(const MetadataKey& key, std::string_view value) {
  std::optional<FileId> file_id;
  const auto check_row = [&](const MetadataKey& row_key, std::string_view) {
    if (row_key.table == RestoreMarkRow::kTable) file_id = row_key.id;
  };
  if (key == MetadataKey{MetadataTable::kLegacyRecords, key.id}) {
    convert_legacy_record(key.id, value, {}, check_row);
  } else {
    check_row(key, value);
  }
  return file_id;
}

}  // namespace rangefs
