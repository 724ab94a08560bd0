#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>

#include "base/check.h"
#include "storage/benchmark/measurement.h"
#include "storage/disk.h"

namespace rangefs {

/// A disk with a pool of any size, for loads that read no data and take no snapshot. The log and
/// the checkpoints are real. Blocks are written to the device at their offset modulo `kFoldedSize`,
/// so it gets the requests of the whole pool, but keeps no data. Index nodes are also kept in
/// memory, until the merge that replaces them has read them. Thread-safe.
class FoldedDisk final : public Disk {
 public:
  static constexpr uint64_t kFoldedSize = uint64_t{4} << 30;

  /// Allocates the memory for `node_count` nodes at once.
  FoldedDisk(std::shared_ptr<Disk> base, size_t node_count)
      : base_(std::move(base)), nodes_(node_count) {
    for (Block& node : nodes_) free_nodes_.push_back(&node);
    nodes_by_offset_.reserve(2 * node_count);
    reset_call_times();
  }

  /// Not while a store uses the disk.
  void reset_call_times() {
    times_.clear();
    for (const char* name :
         {"write_log", "sync_log", "write_log_mark_copy", "write_back_blocks", "sync_sealed_blocks",
          "append_checkpoint", "stage_checkpoint", "commit_staged_checkpoints"}) {
      times_.try_emplace(name);
    }
  }
  void print_call_times() const {
    for (const auto& [name, times] : times_) fmt::print("{}: {}\n", name, times.format_times());
  }

  /// While it is false, no block is written to the device.
  void set_writes_device(bool writes_device) { writes_device_ = writes_device; }

  IoResult<> read_blocks(uint64_t offset, std::span<char> output, ReadMode /*mode*/) override {
    // For its cost.
    RANGEFS_RETURN_IF_ERROR(base_->read_blocks(offset % kFoldedSize, output, ReadMode::kBlocking));
    const std::lock_guard lock{mutex_};
    for (size_t start = 0; start < output.size(); start += kBlockSize) {
      const auto node = nodes_by_offset_.extract(offset + start);
      if (!node) return make_io_error(IoErrorKind::kIo, "offset={} has no index node", offset);
      std::ranges::copy(*node.mapped(), output.begin() + start);
      free_nodes_.push_back(node.mapped());
    }
    return {};
  }

  IoResult<> write_blocks(uint64_t offset, std::string_view data) override {
    for (size_t start = 0; start < data.size(); start += kBlockSize) {
      // A node begins with the highest byte of an address. The load's records do not.
      if (data[start] == '\0') keep_node(offset + start, data.substr(start, kBlockSize));
    }
    if (!writes_device_) return {};
    const size_t size = std::min(data.size(), kFoldedSize - offset % kFoldedSize);
    RANGEFS_RETURN_IF_ERROR(base_->write_blocks(offset % kFoldedSize, data.substr(0, size)));
    return base_->write_blocks(0, data.substr(size));
  }

  IoResult<SpaceUsage> query_space() override {
    return base_->query_space().map([](SpaceUsage usage) {
      usage.total_bytes = usage.available_bytes = kHistoryOffset;
      return usage;
    });
  }
  void discard_blocks(DataExtent /*extent*/) override {}
  LegacyFiles* get_legacy_files() override { return nullptr; }

  [[nodiscard]] std::string get_name() const override { return base_->get_name(); }
  IoResult<> resize_reserve(uint64_t size) override { return base_->resize_reserve(size); }
  IoResult<> create_log(uint64_t size) override { return base_->create_log(size); }
  IoResult<> resize_log(uint64_t size) override { return base_->resize_log(size); }
  IoResult<> read_log(uint64_t offset, std::span<char> output) override {
    return base_->read_log(offset, output);
  }
  IoResult<> write_log(uint64_t offset, std::string_view data) override {
    return times_.at("write_log").measure_call([&] { return base_->write_log(offset, data); });
  }
  IoResult<> sync_log() override {
    return times_.at("sync_log").measure_call([&] { return base_->sync_log(); });
  }
  IoResult<> write_log_mark(std::string_view mark) override { return base_->write_log_mark(mark); }
  IoResult<std::string> read_log_mark() override { return base_->read_log_mark(); }
  IoResult<> write_log_mark_copy(std::string_view mark) override {
    return times_.at("write_log_mark_copy").measure_call([&] {
      return base_->write_log_mark_copy(mark);
    });
  }
  std::string read_log_mark_copy() override { return base_->read_log_mark_copy(); }
  void write_back_blocks(ProgressCallback on_progress) override {
    times_.at("write_back_blocks").measure_call([&] { base_->write_back_blocks(on_progress); });
  }
  IoResult<> check_write_back() override { return base_->check_write_back(); }
  IoResult<> sync_blocks() override { return base_->sync_blocks(); }
  void seal_blocks() override { base_->seal_blocks(); }
  IoResult<> sync_sealed_blocks() override {
    return times_.at("sync_sealed_blocks").measure_call([&] {
      return base_->sync_sealed_blocks();
    });
  }
  IoResult<> read_checkpoints(RecordVisitor visitor) override {
    return base_->read_checkpoints(visitor);
  }
  IoResult<> append_checkpoint(std::string_view record) override {
    return times_.at("append_checkpoint").measure_call([&] {
      return base_->append_checkpoint(record);
    });
  }
  IoResult<> replace_checkpoints(std::string_view record) override {
    return base_->replace_checkpoints(record);
  }
  IoResult<> stage_checkpoint(std::string_view record, bool is_first) override {
    return times_.at("stage_checkpoint").measure_call([&] {
      return base_->stage_checkpoint(record, is_first);
    });
  }
  IoResult<> commit_staged_checkpoints() override {
    return times_.at("commit_staged_checkpoints").measure_call([&] {
      return base_->commit_staged_checkpoints();
    });
  }

 private:
  using Block = std::array<char, kBlockSize>;

  void keep_node(uint64_t offset, std::string_view bytes) {
    const std::lock_guard lock{mutex_};
    // After a restart there is no memory for nodes, and nothing reads them.
    if (nodes_.empty()) return;
    RANGEFS_CHECK(!free_nodes_.empty() &&
                  nodes_by_offset_.emplace(offset, free_nodes_.back()).second);
    bytes.copy(free_nodes_.back()->data(), kBlockSize);
    free_nodes_.pop_back();
  }

  const std::shared_ptr<Disk> base_;
  bool writes_device_ = true;
  std::map<std::string_view, CallTimes> times_;
  std::mutex mutex_;
  std::vector<Block> nodes_;
  std::vector<Block*> free_nodes_;
  absl::flat_hash_map<uint64_t, Block*> nodes_by_offset_;
};

}  // namespace rangefs
