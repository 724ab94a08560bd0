#pragma once

#include <map>
#include <mutex>
#include <random>

#include "storage/log_store.h"

namespace rangefs {

enum class DiskOperation : uint8_t {
  kWriteLog,
  kSyncLog,
  kResizeLog,
  kReadData,
  kWriteData,
  kSyncData,
  kCommitMetadata,
};

/// A Disk in memory that models power loss and I/O errors. Deterministic and thread-safe.
class MemoryDisk final : public Disk {
 public:
  /// Power loss: each unsynced 512-byte sector and truncation survives or not, as `seed` decides.
  /// Also ends every injected failure. Destroy the store first. Destroying a store without calling
  /// this models a killed process, whose writes stay in the page cache.
  void crash(uint64_t seed);
  /// The next `skip_count` calls of `operation` succeed; later ones fail until `clear_failures`.
  void inject_failure(DiskOperation operation, IoErrorKind kind, uint64_t skip_count = 0);
  /// After `count` more writes, syncs and commits, all of them fail until `crash`. This places a
  /// power loss inside one task, or inside recovery.
  void fail_after_operations(uint64_t count);
  void clear_failures();
  /// While set, `sync_log` reports success and does nothing.
  void set_ignores_log_sync(bool ignores_log_sync);
  /// Makes the next kCachedOnly read of each data file fail with kWouldBlock.
  void evict_cache();
  /// Limits the bytes of data files and the reserve; beyond it writes fail with kNoSpace.
  void set_capacity(uint64_t byte_count);
  /// Inverts one byte of the log, durably.
  void corrupt_log(uint64_t offset);
  /// If set before the store is opened, runs as `write_back_data`.
  std::function<void(ProgressCallback)> write_back_hook;

  [[nodiscard]] std::string get_name() const override { return "memory disk"; }
  IoResult<SpaceUsage> query_space() override;
  IoResult<> resize_reserve(uint64_t byte_count) override;
  IoResult<> create_log(uint64_t byte_count) override;
  IoResult<> resize_log(uint64_t byte_count) override;
  IoResult<> read_log(uint64_t offset, std::span<char> output) override;
  IoResult<> write_log(uint64_t offset, std::string_view data) override;
  IoResult<> sync_log() override;
  IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output,
                       ReadMode mode) override;
  IoResult<> write_data(FileId file_id, uint64_t offset, std::string_view data) override;
  IoResult<> truncate_data(FileId file_id, uint64_t size) override;
  IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) override;
  IoResult<std::vector<FileId>> list_data_files() override;
  void write_back_data(ProgressCallback on_progress) override {
    if (write_back_hook) write_back_hook(on_progress);
  }
  IoResult<> sync_data() override;
  IoResult<> scan_metadata(RowVisitor visitor) override;
  IoResult<> commit_metadata(const MetadataDelta& delta) override;

 private:
  /// A sparse file, with the changes made since its last sync.
  class File {
   public:
    static constexpr uint64_t kSectorSize = 512;
    using Sector = std::array<char, kSectorSize>;
    using Sectors = std::map<uint64_t, Sector>;

    void read(uint64_t offset, std::span<char> output) const;
    void write(uint64_t offset, std::string_view data);
    void truncate(uint64_t size);
    /// Persists each unsynced change with probability `survival_percent`, and forgets the others.
    void persist(std::mt19937_64& random, uint64_t survival_percent);
    void sync();
    [[nodiscard]] const Sectors& get_sectors() const { return cached_sectors_; }

    bool is_cached = true;

   private:
    /// The new contents of the sector at `offset`, or without them a truncation to `offset`.
    struct Change {
      uint64_t offset = 0;
      std::optional<Sector> sector;
    };
    static void apply_change(Sectors& sectors, const Change& change);

    Sectors cached_sectors_;
    Sectors durable_sectors_;
    std::vector<Change> unsynced_changes_;
  };

  struct InjectedFailure {
    IoErrorKind kind;
    uint64_t skip_count;
  };

  IoResult<> begin_operation(DiskOperation operation);
  [[nodiscard]] uint64_t get_available_bytes() const;

  std::mutex mutex_;
  File log_;
  uint64_t log_bytes_ = 0;
  uint64_t durable_log_bytes_ = 0;
  std::map<FileId, File> data_files_;
  std::mutex rows_mutex_;
  std::map<MetadataKey, std::string> rows_;
  uint64_t capacity_bytes_ = uint64_t{1} << 42;
  uint64_t reserve_bytes_ = 0;
  uint64_t data_sector_count_ = 0;
  std::map<DiskOperation, InjectedFailure> failures_;
  std::optional<uint64_t> remaining_operation_count_;
  bool ignores_log_sync_ = false;
};

/// Options for a reproducible store without threads: a 1 MiB log (so writes of up to 64 KiB) and a
/// wall clock that advances by a microsecond at each reading.
StoreOptions make_stepped_options(uint64_t seed = 1);

}  // namespace rangefs
