#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

using SparseFileTest = ClientFixture;

TEST_F(SparseFileTest, AllocationExtendsTheFileAndKeepsItsData) {
  const File file = open_file(connect_client());
  get_value(write_text(file, 0, "data"));
  EXPECT_EQ(get_value(file.get_attributes()).size, 4);
  get_value(file.allocate({0, 2}));
  get_value(file.allocate({2, 4}));
  EXPECT_EQ(get_value(file.get_attributes()).size, 6);
  EXPECT_EQ(read_text(file, 0, 9), std::string("data\0\0", 6));
  EXPECT_EQ(get_result_errno(file.allocate({0, 0})), EINVAL);
  EXPECT_EQ(get_result_errno(file.allocate({uint64_t{1} << 62, 1})), EFBIG);
  EXPECT_EQ(get_result_errno(file.allocate({0, uint64_t{15} << 40})), ENOSPC);
  const File reader = get_value(connect_client().open("ledger", {.access = Access::kRead}));
  EXPECT_EQ(get_result_errno(reader.allocate({0, 9})), EBADF);
  EXPECT_EQ(get_result_errno(reader.deallocate({})), EBADF);
}

TEST_F(SparseFileTest, HoleReplacesCachedAndUnstableDataAndSurvivesARestart) {
  const File file = open_file(connect_client());
  get_value(write_text(file, 0, std::string(4 * kRecordSize, 'x'), Stability::kUnstable));
  EXPECT_EQ(read_text(file, kRecordSize - 2, 2), "xx");
  get_value(file.deallocate({kRecordSize - 1, kRecordSize + 2}));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_EQ(read_text(file, kRecordSize - 2, 2), std::string("x\0", 2));
    EXPECT_EQ(read_text(file, 2 * kRecordSize, 2), std::string("\0x", 2));
    EXPECT_EQ(get_value(file.get_attributes()).size, 4 * kRecordSize);
    server_.restart();
  }
}

TEST_F(SparseFileTest, HoleRecallsTheRangeThatAnotherClientCaches) {
  const File busy = open_file(connect_client());
  const File visitor = open_undelegated();
  get_value(write_text(visitor, 0, std::string(2 * kRecordSize, 'x')));
  ASSERT_TRUE(wait_until([&] {
    const Grantor grantor = get_value(busy.lock({get_record(1)}));
    EXPECT_EQ(read_text(busy, kRecordSize, 1), "x");
    get_value(busy.unlock(get_record(1)));
    return grantor == Grantor::kLocal;
  }));
  get_value(visitor.deallocate({kRecordSize, kToEndOfFile}));
  EXPECT_EQ(read_text(busy, kRecordSize, 1), std::string(1, '\0'));
}

TEST_F(SparseFileTest, FindsDataAndHoles) {
  constexpr uint64_t kDataOffset = 1 << 20;
  constexpr uint64_t kSize = 3 << 20;
  const File file = open_file(connect_client());
  EXPECT_EQ(get_result_errno(file.find_hole(0)), ENXIO);
  get_value(write_text(file, kDataOffset, std::string(kRecordSize, 'x')));
  EXPECT_EQ(get_value(file.find_hole(kDataOffset)), kDataOffset + kRecordSize);
  get_value(file.set_size(kSize));
  EXPECT_EQ(get_value(file.find_hole(5)), 5);
  EXPECT_EQ(get_value(file.find_data(5)), kDataOffset);
  EXPECT_EQ(get_value(file.find_data(kDataOffset + 5)), kDataOffset + 5);
  EXPECT_EQ(get_value(file.find_hole(kDataOffset + 5)), kDataOffset + kRecordSize);
  EXPECT_EQ(get_result_errno(file.find_data(kDataOffset + kRecordSize)), ENXIO);
  EXPECT_EQ(get_result_errno(file.find_hole(kSize)), ENXIO);
}

}  // namespace
}  // namespace rangefs::client
