#include "client/cache/file_cache.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

namespace rangefs::client {
namespace {

constexpr size_t kBlockSize = Block::kSize;
constexpr size_t kCapacity = 64;

class FileCacheTest : public testing::Test {
 protected:
  ~FileCacheTest() override {
    cache_.clear();
    other_cache_.clear();
    EXPECT_EQ(pool_.get_used_bytes(), 0);
  }

  static std::span<const std::byte> view_text(std::string_view text) {
    return std::as_bytes(std::span{text});
  }
  static void store_text(FileCache& cache, uint64_t offset, std::string_view text,
                         AccessPattern pattern = AccessPattern::kRandom) {
    PendingIo io;
    cache.track_io(io, offset, text.size());
    cache.store_read(io, view_text(text), pattern);
  }
  std::optional<std::string> read_text(uint64_t offset, size_t size) {
    std::string text(size, '?');
    const auto count =
        cache_.read_data(offset, std::as_writable_bytes(std::span{text}), AccessPattern::kRandom);
    return count ? std::optional{text.substr(0, *count)} : std::nullopt;
  }

  BlockPool pool_{kCapacity * kBlockSize};
  FileCache cache_{pool_};
  FileCache other_cache_{pool_};
};

TEST_F(FileCacheTest, NeverReturnsBytesThatDifferFromTheFile) {
  std::mt19937_64 random{1};
  std::string file(2 * kCapacity * kBlockSize, '0');
  size_t hit_count = 0;
  for (int step = 0; step < 50'000; ++step) {
    const size_t size = 1 + random() % (random() % 4 == 0 ? 3 * kBlockSize : 200);
    const uint64_t offset = random() % (file.size() - size);
    const uint64_t action = random() % 8;
    if (action < 2) file.replace(offset, size, size, static_cast<char>('a' + step % 26));
    PendingIo io;
    if (action == 0) {
      cache_.invalidate_range(offset, size);
    } else if (action == 1) {
      cache_.track_io(io, offset, size);
      cache_.store_write(io, offset, view_text(file).subspan(offset, size));
    } else if (const auto text = read_text(offset, size)) {
      ASSERT_EQ(*text, file.substr(offset, size)) << "step " << step;
      ++hit_count;
    } else {
      store_text(cache_, offset, file.substr(offset, size));
    }
    ASSERT_LE(pool_.get_used_bytes(), pool_.get_capacity_bytes());
  }
  EXPECT_GT(hit_count, 5000);
}

TEST_F(FileCacheTest, ServesNeitherAChangingRangeNorTheEndOfTheFile) {
  PendingIo io;
  cache_.track_io(io, 0, 100);
  cache_.store_read(io, view_text("0123456789"), AccessPattern::kRandom);
  cache_.store_end_of_file(io, 10);
  cache_.begin_change({3, 2});
  EXPECT_EQ(read_text(0, 3), "012");
  EXPECT_EQ(read_text(0, 4), std::nullopt);
  EXPECT_EQ(read_text(4, 2), std::nullopt);
  EXPECT_EQ(read_text(5, 5), "56789");
  EXPECT_EQ(read_text(5, 6), std::nullopt);
  cache_.end_change({3, 2});
  EXPECT_EQ(read_text(0, 100), "0123456789");
}

TEST_F(FileCacheTest, InvalidatesOnlyTheGivenRange) {
  store_text(cache_, 0, std::string(3 * kBlockSize, 'a'));
  cache_.invalidate_range(kBlockSize - 1, kBlockSize + 2);
  EXPECT_TRUE(read_text(0, kBlockSize - 1));
  EXPECT_TRUE(read_text(2 * kBlockSize + 1, kBlockSize - 1));
  for (const uint64_t offset : {kBlockSize - 1, kBlockSize, 2 * kBlockSize}) {
    EXPECT_FALSE(read_text(offset, 1)) << offset;
  }
}

TEST_F(FileCacheTest, DropsRepliesThatAChangeOvertook) {
  PendingIo overtaken_read;
  PendingIo other_read;
  PendingIo first_write;
  PendingIo second_write;
  cache_.track_io(overtaken_read, 0, 4);
  cache_.track_io(other_read, kBlockSize, 4);
  cache_.track_io(first_write, 2, 2);
  cache_.track_io(second_write, 2, 2);
  cache_.store_write(first_write, 2, view_text("11"));
  cache_.store_read(overtaken_read, view_text("0000"), AccessPattern::kRandom);
  cache_.store_read(other_read, view_text("next"), AccessPattern::kRandom);
  cache_.store_end_of_file(other_read, 4);
  EXPECT_EQ(read_text(2, 2), "11");
  EXPECT_EQ(read_text(kBlockSize, 4), "next");
  EXPECT_FALSE(read_text(kBlockSize, 5));
  // The server may have executed the two writes in either order.
  cache_.store_write(second_write, 2, view_text("22"));
  EXPECT_FALSE(read_text(2, 2));
}

TEST_F(FileCacheTest, ServesNeitherTheRangeNorTheSizeThatACallIsChanging) {
  store_text(cache_, 0, "abcdef");
  cache_.store_attributes({{.size = 6}}, cache_.get_version());
  cache_.begin_change({2, 2});
  EXPECT_EQ(read_text(0, 2), "ab");
  EXPECT_EQ(read_text(4, 2), "ef");
  for (const uint64_t offset : {1, 3, 5}) EXPECT_FALSE(read_text(offset, 2)) << offset;
  EXPECT_EQ(cache_.get_attributes(), nullptr);
  cache_.end_change({2, 2});
  EXPECT_EQ(read_text(0, 9), "abcdef");
}

TEST_F(FileCacheTest, MovesTheEndOfTheFileWithAWrite) {
  store_text(cache_, 0, "head");
  cache_.store_attributes({{.size = 4}}, cache_.get_version());
  EXPECT_EQ(read_text(0, 100), "head");
  EXPECT_EQ(read_text(50, 100), "");
  PendingIo write;
  cache_.track_io(write, 4, 4);
  cache_.store_write(write, 4, view_text("tail"));
  EXPECT_EQ(read_text(0, 100), "headtail");
  cache_.invalidate_attributes();
  EXPECT_FALSE(read_text(0, 100));
  EXPECT_EQ(read_text(0, 8), "headtail");
}

TEST_F(FileCacheTest, KeepsTheWorkingSetDuringAScan) {
  for (uint64_t index = 0; index < kCapacity / 2; ++index)
    store_text(cache_, index * kBlockSize, "x");
  for (uint64_t index = 0; index < 10 * kCapacity; ++index) {
    store_text(other_cache_, index * kBlockSize, "s", AccessPattern::kScan);
  }
  for (uint64_t index = 0; index < kCapacity / 2; ++index) {
    EXPECT_TRUE(read_text(index * kBlockSize, 1)) << index;
  }
}

TEST_F(FileCacheTest, KeepsABusyBlockWhileAnotherFileEvictsTheRest) {
  store_text(cache_, 0, "busy");
  store_text(cache_, kBlockSize, "idle");
  for (uint64_t index = 0; index < 10 * kCapacity; ++index) {
    store_text(other_cache_, index * kBlockSize, "x");
    ASSERT_EQ(read_text(0, 4), "busy");
  }
  EXPECT_FALSE(read_text(kBlockSize, 4));
}

TEST(BlockPoolTest, MapsMemoryOnlyWhileItIsUsed) {
  BlockPool pool{kDefaultCacheSize};
  EXPECT_EQ(pool.get_mapped_bytes(), 0);
  std::vector<Block*> blocks(64 + 10 * 512);  // The short first slab, and ten whole ones.
  for (Block*& block : blocks) block = pool.allocate_block(AccessPattern::kScan);
  EXPECT_EQ(pool.get_mapped_bytes(), blocks.size() * kBlockSize);
  for (Block* block : blocks) pool.free_block(*block);
  pool.release_memory();
  EXPECT_LE(pool.get_mapped_bytes(), 8 << 20);
}

TEST(BlockPoolTest, ReusesTheBlocksOfAStreamWhileThereIsRoom) {
  BlockPool pool{kDefaultCacheSize};
  const Block* scanned = pool.allocate_block(AccessPattern::kScan);
  for (int count = 0; count < 20'000; ++count) {
    if (Block* victim = pool.select_victim(AccessPattern::kStream)) {
      ASSERT_NE(victim, scanned);
      pool.free_block(*victim);
    }
    ASSERT_NE(pool.allocate_block(AccessPattern::kStream), nullptr);
  }
  EXPECT_LE(pool.get_mapped_bytes(), 10 << 20);
}

TEST_F(FileCacheTest, ServesAnotherThreadDuringEviction) {
  const auto make_text = [](uint64_t index) { return std::string(100, static_cast<char>(index)); };
  std::jthread reader{[&](const std::stop_token& stop_token) {
    for (uint64_t index = 0; !stop_token.stop_requested(); index = (index + 1) % (2 * kCapacity)) {
      EXPECT_EQ(read_text(index * kBlockSize, 100).value_or(make_text(index)), make_text(index));
    }
  }};
  for (uint64_t step = 0; step < 20'000; ++step) {
    const uint64_t index = step % (2 * kCapacity);
    store_text(cache_, index * kBlockSize, make_text(index));
  }
}

}  // namespace
}  // namespace rangefs::client
