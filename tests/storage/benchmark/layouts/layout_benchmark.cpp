// Two other layouts of file data, behind the production log and write buffer and under the load of
// storage_benchmark. They handle only whole records, and checkpoint no attributes, have no snapshots
// and cannot recover, all of which favors them.

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <CLI/CLI.hpp>

#include "storage/benchmark/layouts/data_files.h"
#include "storage/benchmark/record_load.h"
#include "storage/engine/file_index.h"
#include "storage/log/log_writer.h"
#include "storage/worker.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

class Layout {
 public:
  virtual ~Layout() = default;
  virtual void write_records(FileId file_id, uint64_t offset, std::string_view data) = 0;
  /// False if it would block.
  virtual bool read_record(FileId file_id, uint64_t offset, std::span<char> output, ReadMode mode) = 0;
  virtual void create_file(FileId /*file_id*/, uint64_t /*size*/) {}
  virtual void write_back_data() {}
  virtual void sync_data() = 0;
};

/// The data files of format version 1, and a dense table of their blocks' checksums.
class InPlaceLayout final : public Layout {
 public:
  explicit InPlaceLayout(const BenchmarkSettings& settings)
      : blocks_per_file_(settings.records_per_file * settings.record_spacing),
        files_(settings.directory, open_path(settings.directory, O_RDONLY).value(), 8000) {}

  void create_file(FileId file_id, uint64_t size) override {
    RANGEFS_CHECK(files_.truncate_data(file_id, size));
  }
  void write_records(FileId file_id, uint64_t offset, std::string_view data) override {
    std::string checksums;
    for (size_t index = 0; index < data.size(); index += kBlockSize) {
      checksums += encode_value(compute_checksum(data.substr(index, kBlockSize)));
    }
    RANGEFS_CHECK(files_.write_data(file_id, offset, data));
    RANGEFS_CHECK(files_.write_data(kTableId, get_table_offset(file_id, offset), checksums));
  }
  bool read_record(FileId file_id, uint64_t offset, std::span<char> output, ReadMode mode) override {
    std::string checksum(8, '\0');
    if (!files_.read_data(kTableId, get_table_offset(file_id, offset), checksum, mode)) return false;
    if (checksum == std::string(8, '\0')) return true;
    // A mismatch is a race with a write, which a retry resolves.
    return files_.read_data(file_id, offset, output, mode) &&
           checksum == encode_value(compute_checksum({output.data(), output.size()}));
  }
  void write_back_data() override {
    files_.write_back_files([](double) {});
  }
  void sync_data() override { RANGEFS_CHECK(files_.sync_files()); }

 private:
  static constexpr FileId kTableId = 1;

  [[nodiscard]] uint64_t get_table_offset(FileId file_id, uint64_t offset) const {
    return (file_id * blocks_per_file_ + offset / kBlockSize) * 8;
  }

  const uint64_t blocks_per_file_;
  DataFiles files_;
};

/// One key for each block, with the values in blob files that compaction cleans.
class RocksLayout final : public Layout {
 public:
  explicit RocksLayout(const BenchmarkSettings& settings) {
    rocksdb::BlockBasedTableOptions table;
    table.block_cache = rocksdb::NewLRUCache(256 << 20);
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    rocksdb::Options options;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.write_buffer_size = 160 << 20;
    options.max_write_buffer_number = 3;
    options.max_background_jobs = 4;
    options.bytes_per_sync = 1 << 20;
    options.enable_blob_files = true;
    options.enable_blob_garbage_collection = true;
    options.blob_garbage_collection_age_cutoff = 0.1;
    rocksdb::DB* database = nullptr;
    RANGEFS_CHECK(rocksdb::DB::Open(options, settings.directory / "rocksdb", &database).ok());
    database_.reset(database);
    write_options_.disableWAL = true;
  }

  void write_records(FileId file_id, uint64_t offset, std::string_view data) override {
    for (size_t index = 0; index < data.size(); index += kBlockSize) {
      RANGEFS_CHECK(database_
                        ->Put(write_options_, encode_xdr(file_id, offset + index),
                              {data.data() + index, kBlockSize})
                        .ok());
    }
  }
  // RocksDB cannot read from the page cache without the risk of blocking. This blocks the caller,
  // which a server's loop must not do; the open loop shows what that costs with cold data.
  bool read_record(FileId file_id, uint64_t offset, std::span<char> output, ReadMode) override {
    rocksdb::PinnableSlice value;
    const auto status =
        database_->Get({}, database_->DefaultColumnFamily(), encode_xdr(file_id, offset), &value);
    RANGEFS_CHECK(status.ok() || status.IsNotFound());
    std::copy_n(value.data(), value.size(), output.data());
    return true;
  }
  void sync_data() override { RANGEFS_CHECK(database_->Flush({}).ok()); }

 private:
  std::unique_ptr<rocksdb::DB> database_;
  rocksdb::WriteOptions write_options_;
};

/// The calls of LogStore that RecordLoad makes.
class PrototypeStore {
 public:
  PrototypeStore(const BenchmarkSettings& settings, Layout& layout)
      : layout_(layout),
        disk_(open_data_directory(settings.directory / "log").value()),
        anchor_(make_log_anchor(options_.log_bytes, make_random_source({})()).value()),
        log_(*disk_, anchor_, {}, options_,
             {[this](const Operation& operation, LogPosition position) {
                if (operation.key.table == MetadataTable::kFiles) {
                  RANGEFS_CHECK(files_.apply_operation(operation, position));
                }
                return IoResult<>{};
              },
              [this] { apply_worker_.wake(); }}) {
    RANGEFS_CHECK(disk_->create_log(options_.log_bytes) && log_.become_standalone());
    const uint64_t size = settings.records_per_file * settings.record_spacing * kRecordSize;
    for (FileId file_id = 2; file_id < settings.file_count + 2; ++file_id) {
      const std::string row = encode_value(FileMetadata{.file_id = file_id, .size = size, .space_used = size});
      RANGEFS_CHECK(files_.apply_operation({OperationKind::kPutRow, make_file_key(file_id), 0, row}, 0));
    }
    log_.set_write_limit(options_.log_bytes / 4 * 3);
    log_.start_threads();
    apply_worker_.start("apply", {2ms}, [this] { return apply_frames(); });
    checkpoint_worker_.start("checkpoint", {1ms, 1ms}, [this] { return write_checkpoint(); });
  }

  void stop() {
    log_.stop_threads();
    prefetch_queue_.stop();
    apply_worker_.stop();
    checkpoint_worker_.stop();
  }
  StoreStatistics get_statistics() { return log_.get_statistics(); }
  void call_when_durable(LogPosition position, std::function<void()> callback) {
    log_.call_when_durable(position, std::move(callback));
  }
  void call_when_writable(std::function<void()> callback) {
    log_.call_when_writable(std::move(callback));
  }
  LogPosition add_client_file(uint64_t record_id, FileId file_id) {
    LogWriter::Lock lock{log_};
    operations_.clear();
    operations_.put_row(make_client_file_key(record_id, file_id), {});
    return lock.append_mutation(operations_.get_bytes());
  }
  StoreResult<LogPosition> write_file(FileId file_id, uint64_t offset, std::string_view data) {
    LogWriter::Lock lock{log_};
    if (!lock.admit_write()) return tl::make_unexpected(StoreError::kWouldBlock);
    operations_.clear();
    operations_.write_data(file_id, offset, data);
    operations_.put_metadata(*files_.get_metadata(file_id));
    return lock.append_mutation(operations_.get_bytes());
  }
  StoreResult<void> read_file(FileId file_id, uint64_t offset, std::span<char> output) {
    if (files_.read_buffered_data(file_id, offset, output)->disk_extents.empty() ||
        layout_.read_record(file_id, offset, output, ReadMode::kCachedOnly)) {
      return {};
    }
    return tl::make_unexpected(StoreError::kWouldBlock);
  }
  void prefetch_range(FileId file_id, uint64_t offset, size_t, std::function<void()> callback) {
    prefetch_queue_.queue_task([=, this] {
      std::array<char, kRecordSize> data{};
      layout_.read_record(file_id, offset, data, ReadMode::kBlocking);
      callback();
    });
  }

 private:
  bool apply_frames() {
    const std::vector<Frame> frames = log_.list_unapplied_frames(kMaxBatchBytes);
    for (const Frame& frame : frames) {
      RANGEFS_CHECK(
          visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition position) {
            if (operation.changes_data()) {
              layout_.write_records(operation.key.id, operation.offset, operation.bytes);
              files_.retire_operation(operation, position);
            }
            return IoResult<>{};
          }));
    }
    if (!frames.empty()) log_.release_applied_frames(frames.size());
    return !frames.empty();
  }

  bool write_checkpoint() {
    const LogProgress progress = log_.get_progress();
    if (progress.applied_offset - progress.checkpoint_offset >= 128 << 20) {
      layout_.sync_data();
      log_.set_checkpoint_offset(progress.applied_offset);
      log_.set_write_limit(progress.applied_offset + options_.log_bytes / 4 * 3);
    } else if (progress.applied_offset - written_back_offset_ >= 4 << 20) {
      layout_.write_back_data();
    } else {
      return false;
    }
    written_back_offset_ = progress.applied_offset;
    return true;
  }

  Layout& layout_;
  const StoreOptions options_;
  const std::shared_ptr<Disk> disk_;
  const LogAnchor anchor_;
  FileIndex files_;
  OperationWriter operations_;
  LogWriter log_;
  uint64_t written_back_offset_ = 0;
  TaskQueue prefetch_queue_{"prefetch", 64};
  Worker apply_worker_;
  Worker checkpoint_worker_;
};

int run_benchmark(int argc, char** argv) {
  CLI::App app{"Measures other layouts of file data"};
  BenchmarkSettings settings;
  std::string layout_name;
  app.add_option("layout", layout_name)->check(CLI::IsMember({"in-place", "rocksdb"}))->required();
  app.add_option("--directory", settings.directory)->required();
  app.add_option("--files", settings.file_count);
  app.add_option("--records", settings.records_per_file);
  app.add_option("--spacing", settings.record_spacing);
  app.add_flag("--uniform", settings.is_uniform);
  app.add_flag("--no-reads", settings.skips_reads);
  app.add_option("--rate", settings.update_rate);
  app.add_option("--seconds", settings.seconds);
  CLI11_PARSE(app, argc, argv);

  const bool is_new = std::filesystem::create_directories(settings.directory);
  std::unique_ptr<Layout> layout;
  if (layout_name == "rocksdb") {
    layout = std::make_unique<RocksLayout>(settings);
  } else {
    layout = std::make_unique<InPlaceLayout>(settings);
  }
  const uint64_t size = settings.records_per_file * settings.record_spacing * kRecordSize;
  for (FileId file_id = 2; is_new && file_id < settings.file_count + 2; ++file_id) {
    layout->create_file(file_id, size);
    if (settings.record_spacing == 1) layout->write_records(file_id, 0, std::string(size, 'd'));
    if (file_id % 64 == 0) layout->write_back_data();
  }
  layout->sync_data();
  PrototypeStore store{settings, *layout};
  RecordLoad<PrototypeStore>{store, settings}.run_load();
  return 0;
}

}  // namespace
}  // namespace rangefs

int main(int argc, char** argv) {
  try {
    return rangefs::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
