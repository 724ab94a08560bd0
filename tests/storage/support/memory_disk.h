#pragma once

#include <map>
#include <mutex>
#include <random>
#include <set>

#include "storage/log_store.h"

namespace rangefs {

enum class DiskOperation : uint8_t {
  kWriteLog,
  kSyncLog,
  kResizeLog,
  kWriteMark,
  kReadData,
  kWriteData,
  kSyncData,
  kCommitMetadata,
  kStageMetadata,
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
  /// Makes the next kCachedOnly read of each block fail with kWouldBlock.
  void evict_cache();
  /// Limits the bytes of the block pool and the reserve; beyond it writes fail with kNoSpace.
  void set_capacity(uint64_t byte_count);
  /// Inverts one byte of the log, durably.
  void corrupt_log(uint64_t offset);
  /// Durably replaces the block of the pool at `offset`, as a faulty device would.
  void replace_block(uint64_t offset, std::string_view block);
  /// The offsets of the blocks that contain `pattern`, in the pool or in the history files.
  std::vector<uint64_t> find_blocks(std::string_view pattern, bool is_in_history = false);
  /// The number of `read_blocks` calls so far, and the size of the checkpoint records.
  uint64_t get_read_count();
  uint64_t get_checkpoint_bytes();
  /// The number of successful `commit_staged_checkpoints` calls.
  uint64_t get_staged_commit_count();
  /// The number of blocking reads of blocks that were neither cached nor read ahead.
  uint64_t get_cold_read_count();
  /// While set, `write_blocks` reports success and does nothing.
  void set_ignores_block_writes(bool ignores_block_writes);
  /// The space that the block pool takes.
  uint64_t get_pool_bytes();
  /// If set before the store is opened, runs as `write_back_blocks`.
  std::function<void(ProgressCallback)> write_back_hook;
  /// If set before the store is opened, runs at the end of `seal_blocks`.
  std::function<void()> seal_hook;
  /// If set before the store is opened, runs at the start of `append_checkpoint`.
  std::function<void()> checkpoint_hook;
  /// If set, tells whether a read of the block at `offset` fails with kIo. Runs under the mutex.
  std::function<bool(uint64_t offset)> is_block_unreadable;
  /// If set before the store is opened, its rows are the checkpoint until there is another.
  std::shared_ptr<LegacyFiles> legacy_files;

  [[nodiscard]] std::string get_name() const override { return "memory disk"; }
  IoResult<SpaceUsage> query_space() override;
  IoResult<> resize_reserve(uint64_t byte_count) override;
  IoResult<> create_log(uint64_t byte_count) override;
  IoResult<> resize_log(uint64_t byte_count) override;
  IoResult<> read_log(uint64_t offset, std::span<char> output) override;
  IoResult<> write_log(uint64_t offset, std::string_view data) override;
  IoResult<> sync_log() override;
  IoResult<> write_log_mark(std::string_view mark) override;
  IoResult<std::string> read_log_mark() override;
  IoResult<> read_blocks(uint64_t offset, std::span<char> output, ReadMode mode) override;
  void read_ahead(DataExtent extent) override;
  IoResult<> write_blocks(uint64_t offset, std::string_view data) override;
  void discard_blocks(DataExtent extent) override;
  void write_back_blocks(ProgressCallback on_progress) override {
    if (write_back_hook) write_back_hook(on_progress);
  }
  IoResult<> sync_blocks() override;
  void seal_blocks() override;
  IoResult<> sync_sealed_blocks() override;
  IoResult<> read_checkpoints(RecordVisitor visitor) override;
  IoResult<> append_checkpoint(std::string_view record) override;
  IoResult<> replace_checkpoints(std::string_view record) override;
  IoResult<> stage_checkpoint(std::string_view record, bool is_first) override;
  IoResult<> commit_staged_checkpoints() override;
  LegacyFiles* get_legacy_files() override { return legacy_files.get(); }

 private:
  /// A sparse file of whole blocks, with the changes made since its last sync.
  class File {
   public:
    using Block = std::array<char, kBlockSize>;
    using Blocks = std::map<uint64_t, std::shared_ptr<const Block>>;

    void read(uint64_t offset, std::span<char> output) const;
    void write(uint64_t offset, std::string_view data);
    void erase(uint64_t offset, uint64_t end_offset);
    /// Persists each unsynced sector with probability `survival_percent`, and forgets the others.
    void persist(std::mt19937_64& random, uint64_t survival_percent);
    void seal() { sealed_count_ = unsynced_changes_.size(); }
    void sync_sealed();
    void sync();
    [[nodiscard]] const Blocks& get_blocks() const { return cached_blocks_; }

   private:
    static constexpr size_t kSectorSize = 512;

    Blocks cached_blocks_;
    Blocks durable_blocks_;
    /// The new contents of the block at an offset; null if it is erased.
    std::vector<Blocks::value_type> unsynced_changes_;
    size_t sealed_count_ = 0;  ///< Of `unsynced_changes_`.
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
  std::string log_mark_;
  File pool_;
  std::set<uint64_t> uncached_offsets_;
  std::vector<std::string> checkpoints_;
  std::vector<std::string> staged_checkpoints_;
  uint64_t staged_commit_count_ = 0;
  uint64_t capacity_bytes_ = uint64_t{1} << 42;
  uint64_t reserve_bytes_ = 0;
  uint64_t read_count_ = 0;
  uint64_t cold_read_count_ = 0;
  std::map<DiskOperation, InjectedFailure> failures_;
  std::optional<uint64_t> remaining_operation_count_;
  bool ignores_log_sync_ = false;
  bool ignores_block_writes_ = false;
};

/// Options for a reproducible store without threads: a 1 MiB log (so writes of up to 64 KiB) and a
/// wall clock that advances by a microsecond at each reading.
StoreOptions make_stepped_options(uint64_t seed = 1);

}  // namespace rangefs
