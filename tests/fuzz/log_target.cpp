#include "base/check.h"
#include "fuzz/targets.h"
#include "fuzz/value_generator.h"
#include "storage/apply/history_format.h"
#include "storage/support/memory_disk.h"

namespace rangefs {
namespace {

constexpr size_t kLogSize = 256 << 10;
constexpr size_t kRecordSize = 1500;

StoreOptions make_options() {
  StoreOptions options = make_stepped_options();
  options.log_bytes = kLogSize;
  return options;
}

std::string make_record(size_t index) { return std::string(kRecordSize, 'a' + index % 26); }

/// Overwrites bytes of the log with input bytes, with zeros or with a copy of another block.
void damage_log(Disk& disk, ValueGenerator& generator) {
  const auto take_block_offset = [&] { return generator.take_index(24) * kBlockSize; };
  const uint64_t offset = take_block_offset();
  std::string block(kBlockSize, '\0');
  const size_t kind = generator.take_index(4);
  if (kind != 0) RANGEFS_CHECK(disk.read_log(kind == 1 ? take_block_offset() : offset, block));
  if (kind > 1) {
    const size_t index = generator.take_index(256) * (kind == 2 ? 1 : 15);
    const std::string_view bytes = generator.take_bytes(1 + generator.take_index(16));
    bytes.copy(&block[index], bytes.size());
  }
  RANGEFS_CHECK(disk.write_log(offset, block));
}

/// Replaces a block of the pool or of a history with zeros, with a copy of another one, or changes
/// one byte of it.
void damage_pool(MemoryDisk& disk, ValueGenerator& generator) {
  const std::vector<uint64_t> offsets = disk.find_blocks("", generator.take_rare_flag(4));
  if (offsets.empty()) return;
  const auto take_offset = [&] { return offsets[generator.take_index(offsets.size())]; };
  const uint64_t offset = take_offset();
  std::string block(kBlockSize, '\0');
  const size_t kind = generator.take_index(3);
  if (kind != 0) {
    RANGEFS_CHECK(disk.read_blocks(kind == 1 ? take_offset() : offset, block, ReadMode::kBlocking));
  }
  if (kind == 2) block[generator.take_index(256) * 16] ^= 1;
  disk.replace_block(offset, block);
}

void recover_damaged_log(ValueGenerator& generator) {
  const auto disk = std::make_shared<MemoryDisk>();
  auto store = LogStore::open(disk, make_options()).value();
  const FileId file_id = store->create_file(kRootFileId, "file", {}).value().metadata.file_id;
  RANGEFS_CHECK(store->write_checkpoint());
  const size_t record_count = generator.take_index(12);
  for (size_t index = 0; index < record_count; ++index) {
    RANGEFS_CHECK(store->write_file(file_id, index * kRecordSize, make_record(index)));
    if (generator.take_rare_flag(4))
      RANGEFS_CHECK(store->create_named_snapshot(std::to_string(index)));
    if (!generator.take_rare_flag(4)) store->run_pending_tasks();
    if (generator.take_rare_flag(8)) RANGEFS_CHECK(store->write_checkpoint());
  }
  store->run_pending_tasks();
  store.reset();
  disk->crash(generator.take_index(256));
  const size_t damage_count = generator.take_index(4);
  for (size_t index = 0; index < damage_count; ++index) damage_log(*disk, generator);
  const bool damages_pool = generator.take_rare_flag(4);
  if (damages_pool) damage_pool(*disk, generator);

  auto recovered = LogStore::open(disk, make_options());
  if (!recovered) {
    RANGEFS_CHECK(damage_count > 0 && recovered.error().kind == IoErrorKind::kCorrupt);
    return;
  }
  const uint64_t size = (*recovered)->get_metadata(file_id).value().size;
  // The log mark has every record, so no damage may pass for a torn write.
  RANGEFS_CHECK(size == record_count * kRecordSize);
  std::string content(kRecordSize, '\0');
  for (size_t index = 0; index < size / kRecordSize; ++index) {
    if (generator.take_rare_flag(4)) (*recovered)->run_pending_tasks();
    const auto read = (*recovered)->read_file_blocking(file_id, index * kRecordSize, content);
    RANGEFS_CHECK(read ? content == make_record(index) : damages_pool);
  }
  for (const NamedSnapshot& snapshot : (*recovered)->list_named_snapshots()) {
    const size_t index = std::stoul(snapshot.name);
    const auto view = (*recovered)->open_view(snapshot.name).value();
    const auto read = view->read_file_blocking(file_id, index * kRecordSize, content);
    RANGEFS_CHECK(read ? content == make_record(index) &&
                             view->get_metadata(file_id).value().size == (index + 1) * kRecordSize
                       : damages_pool);
  }
}

/// Gives `operations` a valid checksum, so that they reach the decoders behind it.
void decode_checksummed_operations(std::string_view operations) {
  std::string bytes(kMutationHeaderSize + operations.size(), '\0');
  encode_mutation({}, 1, operations, bytes.data());
  RANGEFS_CHECK(verify_mutations(bytes, {}));
  const auto result = visit_mutations(bytes, [&](const Operation& operation, LogPosition) {
    RANGEFS_CHECK(operation.bytes.size() <= operations.size());
    RANGEFS_CHECK(!operation.changes_data() || operation.get_end_offset() <= Store::kMaxFileSize);
    return IoResult<>{};
  });
  RANGEFS_CHECK(result || result.error().kind == IoErrorKind::kCorrupt);
}

}  // namespace

void fuzz_log(std::string_view input) {
  static_cast<void>(verify_mutations(input, {}));
  decode_checksummed_operations(input.substr(0, input.size() / 4 * 4));
  FileHistory history;
  static_cast<void>(HistoryCodec{}.decode_versions(kRootFileId, input, history));
  ValueGenerator generator(input);
  recover_damaged_log(generator);
}

}  // namespace rangefs
