#include "storage/directory/checkpoint_file.h"

#include <fcntl.h>

#include "storage/store_fixture.h"
#include "support/files.h"

namespace rangefs {
namespace {

/// A file that is large enough for its records to be read ahead.
class LargeCheckpointFileTest : public testing::Test {
 protected:
  static constexpr size_t kRecordSize = 5 << 20;

  LargeCheckpointFileTest() {
    CheckpointFile file{path_};
    for (const char letter : {'a', 'b', 'c', 'd'}) {
      unwrap(file.stage_record(std::string(kRecordSize, letter), letter == 'a'));
    }
    unwrap(file.commit_staged_records());
  }

  /// The visitor fails at the record of `last_letter`.
  IoResult<> read_records(char last_letter = 0) {
    return CheckpointFile{path_}.read_records([&](std::string_view record) -> IoResult<> {
      EXPECT_TRUE(record == std::string(kRecordSize, record[0]));
      letters_ += record[0];
      if (record[0] == last_letter) return make_io_error(IoErrorKind::kInvalid, "refused");
      return {};
    });
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path("metadata");
  std::string letters_;
};

TEST_F(LargeCheckpointFileTest, VisitsTheRecordsInOrder) {
  unwrap(read_records());
  EXPECT_EQ(letters_, "abcd");
}

TEST_F(LargeCheckpointFileTest, StopsAtAnErrorOfTheVisitor) {
  EXPECT_EQ(get_error_kind(read_records('b')), IoErrorKind::kInvalid);
  EXPECT_EQ(letters_, "ab");
}

TEST_F(LargeCheckpointFileTest, StopsBeforeADamagedRecord) {
  ASSERT_TRUE(write_fully(unwrap(open_path(path_, O_WRONLY)).get(), kRecordSize * 5 / 2, "?"));
  EXPECT_EQ(get_error_kind(read_records()), IoErrorKind::kCorrupt);
  EXPECT_EQ(letters_, "ab");
}

}  // namespace
}  // namespace rangefs
