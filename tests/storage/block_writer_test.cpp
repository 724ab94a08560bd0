#include "storage/blocks/block_writer.h"

#include "storage/store_fixture.h"
#include "support/wait.h"

namespace rangefs {
namespace {

class BlockWriterTest : public testing::Test {
 protected:
  static constexpr size_t kBlockCount = 3 * BlockWriter::kBlocksPerBatch + 1;

  static std::string make_block(size_t index) { return fmt::format("{:4096}", index); }

  void store_blocks() {
    writer_.start_early_writes(queue_);
    for (size_t index = 0; index < kBlockCount; ++index) {
      pointers_.push_back(writer_.store_block(make_block(index), 1));
    }
  }

  void expect_blocks(const BlockSource& source) const {
    for (size_t index = 0; index < kBlockCount; ++index) {
      std::string block(kBlockSize, '?');
      ASSERT_TRUE(source.read_block(pointers_[index], block)) << index;
      ASSERT_EQ(block, make_block(index));
    }
  }

  MemoryDisk disk_;
  BlockAllocator allocator_{0};
  BlockWriter writer_{disk_, allocator_};
  TaskQueue queue_{"test-write", 1};
  std::vector<BlockPointer> pointers_;
};

TEST_F(BlockWriterTest, WritesFullBatchesBeforeTheFlush) {
  store_blocks();
  expect_blocks(writer_);
  EXPECT_TRUE(wait_until([&] { return disk_.get_pool_bytes() == (kBlockCount - 1) * kBlockSize; }));
  unwrap(writer_.flush_blocks());
  expect_blocks(BlockSource{disk_, ReadMode::kBlocking});
}

TEST_F(BlockWriterTest, TheFlushReportsAFailedEarlyWriteAndTheNextOneRepeatsIt) {
  disk_.inject_failure(DiskOperation::kWriteData, IoErrorKind::kNoSpace, 1);
  store_blocks();
  wait_for_callback([&](auto callback) { queue_.queue_task(callback); });
  disk_.clear_failures();
  EXPECT_EQ(get_error_kind(writer_.flush_blocks()), IoErrorKind::kNoSpace);
  expect_blocks(writer_);
  unwrap(writer_.flush_blocks());
  expect_blocks(BlockSource{disk_, ReadMode::kBlocking});
}

}  // namespace
}  // namespace rangefs
