#include "storage/directory/overlay_disk.h"

#include <map>
#include <mutex>
#include <shared_mutex>

namespace rangefs {
namespace {

class OverlayDisk final : public Disk {
 public:
  explicit OverlayDisk(std::shared_ptr<Disk> base) : base_(std::move(base)) {}

  [[nodiscard]] std::string get_name() const override { return base_->get_name(); }
  /// The space of the base does not limit writes.
  IoResult<SpaceUsage> query_space() override {
    return SpaceUsage{.total_bytes = kHistoryOffset,
                      .available_bytes = kHistoryOffset,
                      .available_file_count = UINT32_MAX};
  }
  IoResult<> resize_reserve(uint64_t /*byte_count*/) override { return {}; }

  IoResult<> create_log(uint64_t /*byte_count*/) override { return refuse_write(); }
  IoResult<> resize_log(uint64_t /*byte_count*/) override { return refuse_write(); }
  IoResult<> read_log(uint64_t offset, std::span<char> output) override {
    return base_->read_log(offset, output);
  }
  [[nodiscard]] bool is_read_only() const override { return true; }
  IoResult<> write_log(uint64_t /*offset*/, std::string_view /*data*/) override {
    return refuse_write();
  }
  IoResult<> sync_log() override {
    std::ignore = base_->sync_log();  // A read-only file system may refuse it.
    return {};
  }
  IoResult<> write_log_mark(std::string_view /*mark*/) override { return {}; }
  IoResult<std::string> read_log_mark() override { return base_->read_log_mark(); }
  std::string read_log_mark_copy() override { return base_->read_log_mark_copy(); }

  IoResult<> read_blocks(uint64_t offset, std::span<char> output, ReadMode mode) override {
    const std::shared_lock lock{mutex_};
    for (size_t size = 0; !output.empty(); offset += size, output = output.subspan(size)) {
      const auto block = blocks_.lower_bound(offset);
      size =
          block == blocks_.end() ? output.size() : std::min(output.size(), block->first - offset);
      if (size > 0) {
        RANGEFS_RETURN_IF_ERROR(base_->read_blocks(offset, output.first(size), mode));
      } else {
        size = block->second.copy(output.data(), output.size());
      }
    }
    return {};
  }
  void read_ahead(DataExtent extent) override { base_->read_ahead(extent); }
  IoResult<> write_blocks(uint64_t offset, std::string_view data) override {
    const std::lock_guard lock{mutex_};
    for (size_t start = 0; start < data.size(); start += kBlockSize) {
      blocks_[offset + start] = data.substr(start, kBlockSize);
    }
    return {};
  }
  void discard_blocks(DataExtent /*extent*/) override {}
  IoResult<> check_block_file(uint64_t offset) override { return base_->check_block_file(offset); }
  IoResult<> sync_blocks() override { return {}; }

  IoResult<> read_checkpoints(RecordVisitor visitor) override {
    return base_->read_checkpoints(visitor);
  }
  IoResult<> append_checkpoint(std::string_view /*record*/) override { return {}; }
  IoResult<> replace_checkpoints(std::string_view /*record*/) override { return {}; }
  IoResult<> stage_checkpoint(std::string_view /*record*/, bool /*is_first*/) override {
    return {};
  }
  IoResult<> commit_staged_checkpoints() override { return {}; }
  LegacyFiles* get_legacy_files() override { return base_->get_legacy_files(); }

 private:
  [[nodiscard]] IoResult<> refuse_write() const {
    return make_system_error(EROFS, "write to", get_name());
  }

  const std::shared_ptr<Disk> base_;
  std::shared_mutex mutex_;
  std::map<uint64_t, std::string> blocks_;  ///< By offset.
};

}  // namespace

std::shared_ptr<Disk> make_overlay_disk(std::shared_ptr<Disk> base) {
  return std::make_shared<OverlayDisk>(std::move(base));
}

}  // namespace rangefs
