#include "storage/directory/residency_reader.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

TEST(ResidencyReaderTest, KeepsNoBlockThatIsWrittenDuringOrAfterItsLoad) {
  ResidencyReader reader;
  std::string blocks(2 * kBlockSize, 'o');
  ASSERT_TRUE(reader.load_blocks(0, blocks, [&] {
    reader.erase_blocks({0, kBlockSize});
    return IoResult<>{};
  }));
  std::string block(kBlockSize, '?');
  EXPECT_FALSE(reader.read_blocks(0, block));
  ASSERT_TRUE(reader.read_blocks(kBlockSize, block));
  EXPECT_EQ(block, std::string(kBlockSize, 'o'));
  reader.erase_blocks({kBlockSize, kBlockSize});
  EXPECT_FALSE(reader.read_blocks(kBlockSize, block));
}

}  // namespace
}  // namespace rangefs
