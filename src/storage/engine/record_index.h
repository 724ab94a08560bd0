#pragma once

#include <absl/container/btree_map.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/spinning_lock.h"
#include "storage/migration/legacy_records.h"

namespace rangefs {

/// The encoded rows of the record tables, in memory. Not thread-safe, except `prefetch_row`.
class RecordIndex {
 public:
  struct Record {
    std::string value;
    absl::btree_map<uint64_t, std::string> children;
  };
  /// A hash table, because a call record changes with most writes.
  using Table = boost::unordered_flat_map<uint64_t, Record>;

  /// Returns false if a row is malformed, or is a child without a parent.
  bool apply_operation(const Operation& operation);
  /// Loads the row of `key`, or the next child, into the processor's cache. May run at any time,
  /// and does nothing if it would have to wait.
  void prefetch_row(const MetadataKey& key) const;

  [[nodiscard]] const Table& get_table(MetadataTable table) const;
  /// Null if there is none. Ignores legacy records.
  [[nodiscard]] const std::string* find_value(const MetadataKey& key) const;
  /// The parents or the children in `table`, with those that legacy records will become.
  [[nodiscard]] EncodedRows list_rows(MetadataTable table, bool are_children) const;
  /// Visits the rows that replace the legacy record `record_id`, which must exist.
  void visit_converted_rows(uint64_t record_id, ConvertedRowVisitor visitor) const;

 private:
  absl::btree_map<MetadataTable, Table> tables_;
  alignas(64) mutable SpinningMutex prefetch_mutex_;  ///< Excludes changes during `prefetch_row`.
};

}  // namespace rangefs
