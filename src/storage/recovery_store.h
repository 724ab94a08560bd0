#pragma once

#include <absl/container/btree_map.h>

#include "base/check.h"
#include "storage/epoch_id.h"
#include "storage/schema/metadata_key.h"
#include "storage/store_reader.h"
#include "wire/xdr.h"

namespace rangefs {

/// Whether `bytes` is exactly one T.
template <typename T>
[[nodiscard]] bool decode_value(std::string_view bytes, T& value) {
  XdrReader reader{bytes};
  return reader(value) && reader.get_remaining().empty();
}

/// Proof that a client's call took effect. A mutation that is given one stores it atomically, in
/// place of the earlier record with the same ID.
struct CallRecord {
  static constexpr MetadataTable kTable = MetadataTable::kCallRecords;

  uint64_t record_id = 0;  ///< Also the key.
  uint64_t serial = 0;
  uint64_t result = 0;  ///< `create_file` stores the new file's ID instead.
  int64_t time_seconds = 0;
};

/// In key order.
using EncodedRows = std::vector<std::pair<RowKey, std::string>>;

/// What a server needs to recover after a restart: the tables of schema/tables.h, the lease period
/// and the orphans. Its mutations change no file that has a name, and are accepted even when writes
/// get kNoSpace or kWouldBlock. Each returns the position that includes it.
class RecoveryStore : public StoreReader {
 public:
  /// Creates or replaces the row, and keeps its children. Does nothing for a child whose parent
  /// does not exist. Use `starts_sync` if a reply will wait for the row, but first waits for
  /// something else.
  template <typename Row>
  LogPosition put_row(RowKey key, const Row& row, bool starts_sync = false) {
    RANGEFS_CHECK((key.child_id != 0) == ChildRow<Row>);
    thread_local XdrWriter value;
    value.truncate(0);
    value(row);
    return put_encoded_row(make_row_key<Row>(key), value.get_bytes(), starts_sync);
  }
  /// Also erases the row's children, atomically.
  template <typename Row>
  LogPosition erase_row(RowKey key) {
    RANGEFS_CHECK((key.child_id != 0) == ChildRow<Row>);
    return erase_encoded_row(make_row_key<Row>(key));
  }
  template <typename Row>
  [[nodiscard]] std::optional<Row> find_row(RowKey key) const {
    const auto value = find_encoded_row(make_row_key<Row>(key));
    return value ? std::optional{XdrReader{*value}.read_value<Row>()} : std::nullopt;
  }
  /// In key order. Includes the rows that `convert_legacy_records` will put.
  template <typename Row>
  [[nodiscard]] std::vector<KeyedRow<Row>> list_rows() const {
    const EncodedRows encoded_rows = list_encoded_rows(Row::kTable, ChildRow<Row>);
    std::vector<KeyedRow<Row>> rows;
    rows.reserve(encoded_rows.size());
    for (const auto& [key, value] : encoded_rows) {
      rows.push_back({key, XdrReader{value}.read_value<Row>()});
    }
    return rows;
  }

  /// Moves the records of format versions 1 to 4 into their tables, and returns whether there were
  /// any. Also starts the exact accounting of blocks. Must precede `put_row`, `erase_row`,
  /// `find_row` and changes of data. A standalone store does it when it
  /// opens. These are mutations, which a replica of version 0.4.0 cannot apply, so a primary does
  /// it when it starts to serve.
  virtual bool convert_legacy_records() = 0;

  /// Erases up to `max_count` records with an earlier time, and returns their number.
  virtual size_t erase_call_records_before(int64_t time_seconds, size_t max_count) = 0;

  /// The last value of `put_lease_seconds`, or 0.
  [[nodiscard]] virtual uint32_t get_lease_seconds() const = 0;
  virtual LogPosition put_lease_seconds(uint32_t lease_seconds) = 0;

  /// Gives the current epoch an ID, unless it has one. Returns the ID and a position that includes
  /// it. Like `convert_legacy_records`, it must precede the epoch's changes to files.
  virtual std::pair<EpochId, LogPosition> record_epoch_id() = 0;
  /// No client has seen the current epoch's ID, and none will. Of consecutive such IDs, the log
  /// keeps two, so that they do not evict those that clients have.
  virtual void record_failed_start() = 0;
  /// Whether this log has passed through `point`.
  [[nodiscard]] virtual Ancestry find_ancestry(const HistoryPoint& point) const = 0;
  /// A client has seen a durable position that this log lacks. Only counted, until the store
  /// closes.
  virtual void count_rollback_report() = 0;

  /// Does nothing unless the file is an orphan.
  virtual void delete_orphan(FileId file_id) = 0;
  [[nodiscard]] virtual std::vector<FileId> list_orphans() const = 0;
  /// An exempt orphan counts for no quota, until it grows or the store is opened again.
  virtual void set_quota_exemption(FileId orphan_id, bool is_exempt) = 0;
  /// The orphans that count for a quota that has refused a change since the previous call.
  virtual std::vector<FileId> take_blocking_orphans() = 0;

 private:
  virtual LogPosition put_encoded_row(const MetadataKey& key, std::string_view value,
                                      bool starts_sync) = 0;
  virtual LogPosition erase_encoded_row(const MetadataKey& key) = 0;
  [[nodiscard]] virtual std::optional<std::string> find_encoded_row(
      const MetadataKey& key) const = 0;
  [[nodiscard]] virtual EncodedRows list_encoded_rows(MetadataTable table,
                                                      bool are_children) const = 0;
};

}  // namespace rangefs
