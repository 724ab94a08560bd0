#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using ReadPositionTest = SteppedStoreTest;

// A primary applies a write once its own disk has it, which can precede the group's commit.
TEST_F(ReadPositionTest, AReadDependsOnAWriteThatHasLeftTheBuffer) {
  const FileId file_id = create_file(*store_, "ledger");
  ASSERT_TRUE(store_->write_file(file_id, 0, "old"));
  const LogPosition position = store_->write_file(file_id, 0, "new").value();
  commit_log();
  ASSERT_TRUE(store_->run_task(StoreTask::kApply));
  ASSERT_EQ(store_->get_statistics().buffered_bytes, 0);
  std::string data(3, '?');
  EXPECT_EQ(store_->read_file(file_id, 0, data).value().position, position);
}

}  // namespace
}  // namespace rangefs
