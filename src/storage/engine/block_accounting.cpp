#include "storage/engine/block_accounting.h"

namespace rangefs {
namespace {

/// These keep a mutation within the smallest frame.
constexpr size_t kMaxErasedRowCount = 32;
constexpr size_t kMaxPutRowCount = 8;

constexpr MetadataKey make_sparse_key(FileId file_id, uint64_t child_id = 0) {
  return make_row_key<SparseFileRow>({file_id, child_id});
}

bool is_sparse(const FileMetadata& file) {
  return file.space_used > 0 && file.space_used < round_up_to_block(file.size);
}

/// Encodes the first erasures of `pending`, and a parent row with the others if there are any.
/// Returns whether there are.
bool encode_erasures(FileId file_id, const BlockSet& blocks, SparseFileRow pending,
                     OperationWriter& operations) {
  size_t count = 0;
  for (auto row = blocks.lower_bound(pending.first_erased_id);
       row != blocks.end() && row->first < pending.end_erased_id; ++row) {
    if (count++ == kMaxErasedRowCount) {
      operations.put_value(make_sparse_key(file_id), pending);
      return true;
    }
    operations.erase_row(make_sparse_key(file_id, row->first));
  }
  return false;
}

void append_operations(LogWriter::Lock& lock, OperationWriter& operations) {
  lock.append_mutation(operations.get_bytes());
  operations.clear();
}

}  // namespace

bool BlockAccounting::is_counted(FileId file_id) const {
  const std::optional<UncountedFilesRow>& uncounted = state_.uncounted_files;
  return uncounted && (file_id < uncounted->first_file_id || file_id >= uncounted->end_file_id);
}

const RecordIndex::Record* BlockAccounting::find_record(FileId file_id) const {
  const RecordIndex::Table& table = state_.records.get_table(SparseFileRow::kTable);
  const auto record = table.find(file_id);
  return record != table.end() ? &record->second : nullptr;
}

void BlockAccounting::prefetch_blocks(FileId file_id, uint64_t block_index) const {
  state_.records.prefetch_row(make_sparse_key(file_id, get_child_id(block_index)));
}

BlockAccounting::Fill BlockAccounting::plan_change(const FileMetadata& file, BlockRange range,
                                                   bool is_allocated) const {
  range.end = std::max(range.first, range.end);
  const BlockRange inside{range.first, std::clamp(count_blocks(file.size), range.first, range.end)};
  uint64_t allocated_count = inside.get_count();
  if (is_counted(file.file_id) && file.space_used < round_up_to_block(file.size)) {
    const RecordIndex::Record* record = find_record(file.file_id);
    allocated_count = record != nullptr ? count_members(record->children, inside) : 0;
  }
  return {range, is_allocated,
          is_allocated ? range.get_count() - allocated_count : allocated_count};
}

void BlockAccounting::encode_change(const Fill& fill, uint64_t previous_size, FileMetadata& file,
                                    OperationWriter& operations) {
  const FileId file_id = file.file_id;
  if (!is_counted(file_id)) {
    if (file_id == counting_file_id_) concurrent_fills_.push_back(fill);
    if (fill.is_allocated) file.space_used += fill.range.get_count() * kBlockSize;
    file.space_used = std::min(file.space_used, round_up_to_block(file.size));
    return;
  }
  if (fill.changed_count == 0 && count_blocks(previous_size) == count_blocks(file.size)) return;
  const bool had_blocks = file.space_used > 0;
  const uint64_t changed_size = fill.changed_count * kBlockSize;
  file.space_used = fill.is_allocated ? file.space_used + changed_size
                                      : file.space_used - std::min(file.space_used, changed_size);
  if (!is_sparse(file)) return encode_deletion(file_id, operations);

  const RecordIndex::Record* record = find_record(file_id);
  if (record == nullptr) {
    BlockSet blocks;
    if (had_blocks) fill_block_set(blocks, {0, count_blocks(previous_size)}, true);
    fill_block_set(blocks, fill.range, fill.is_allocated);
    operations.put_value(make_sparse_key(file_id), SparseFileRow{});
    for (const auto& [child_id, value] : blocks) {
      operations.put_row(make_sparse_key(file_id, child_id), value);
    }
  } else if (fill.changed_count > 0) {
    const BlockSetEdit edit = plan_fill(record->children, fill.range, fill.is_allocated);
    for (const auto& [child_id, value] : edit.rows) {
      if (value.empty()) {
        operations.erase_row(make_sparse_key(file_id, child_id));
      } else {
        operations.put_row(make_sparse_key(file_id, child_id), value);
      }
    }
    encode_erasures(file_id, record->children, {edit.first_erased_id, edit.end_erased_id},
                    operations);
  }
}

void BlockAccounting::complete_erasure(LogWriter::Lock& lock, FileId file_id) const {
  const RecordIndex::Record* record = find_record(file_id);
  if (record == nullptr || !lock.is_primary()) return;
  const auto pending = XdrReader{record->value}.read_value<SparseFileRow>();
  if (pending.end_erased_id == 0) return;
  OperationWriter operations;
  while (encode_erasures(file_id, find_record(file_id)->children, pending, operations)) {
    append_operations(lock, operations);
  }
  operations.put_value(make_sparse_key(file_id), SparseFileRow{});
  append_operations(lock, operations);
}

void BlockAccounting::complete_all_erasures(LogWriter::Lock& lock) const {
  const std::string complete_value = encode_value(SparseFileRow{});
  std::vector<FileId> file_ids;
  for (const auto& [file_id, record] : state_.records.get_table(SparseFileRow::kTable)) {
    if (record.value != complete_value) file_ids.push_back(file_id);
  }
  std::ranges::sort(file_ids);
  for (const FileId file_id : file_ids) complete_erasure(lock, file_id);
}

void BlockAccounting::encode_deletion(FileId file_id, OperationWriter& operations) const {
  if (find_record(file_id) != nullptr) operations.erase_row(make_sparse_key(file_id));
}

void BlockAccounting::begin_count(FileId file_id) {
  counting_file_id_ = file_id;
  concurrent_fills_ = {};
}

// The rows have no effect before the last mutation, so a crash only repeats the count.
void BlockAccounting::complete_count(LogWriter::Lock& lock, BlockSet blocks) {
  const FileId file_id = std::exchange(counting_file_id_, 0);
  for (const Fill& fill : std::exchange(concurrent_fills_, {})) {
    fill_block_set(blocks, fill.range, fill.is_allocated);
  }
  OperationWriter operations;
  encode_deletion(file_id, operations);
  if (auto file = state_.files.get_metadata(file_id)) {
    const uint64_t previous_size =
        std::exchange(file->space_used, count_members(blocks, kAllBlocks) * kBlockSize);
    if (is_sparse(*file)) {
      operations.put_value(make_sparse_key(file_id), SparseFileRow{});
      size_t count = 0;
      for (const auto& [child_id, value] : blocks) {
        if (++count % kMaxPutRowCount == 0) append_operations(lock, operations);
        operations.put_row(make_sparse_key(file_id, child_id), value);
      }
    }
    if (file->space_used != previous_size) operations.put_metadata(*file);
  }
  operations.put_value(make_row_key<UncountedFilesRow>({}),
                       UncountedFilesRow{file_id + 1, state_.uncounted_files->end_file_id});
  append_operations(lock, operations);
}

}  // namespace rangefs
