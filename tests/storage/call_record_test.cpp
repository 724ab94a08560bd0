#include "storage/store_fixture.h"

namespace rangefs {
namespace {

class CallRecordTest : public SteppedStoreTest {
 protected:
  static constexpr uint64_t kRecordId = 7;
};

TEST_F(CallRecordTest, SurvivesPowerLossExactlyWhenItsMutationDoes) {
  CallRecord call{.record_id = kRecordId, .serial = 1};
  const FileId file_id = store_->create_file(kRootFileId, "a", {}, &call).value().metadata.file_id;
  commit_log();
  call.serial = 2;
  ASSERT_TRUE(store_->rename_entry(kRootFileId, "a", kRootFileId, "b", &call));
  restart_after_power_loss();
  const CallRecord stored = store_->find_row<CallRecord>({kRecordId}).value_or(CallRecord{});
  EXPECT_EQ(stored.serial, store_->lookup_name(kRootFileId, "b") ? 2 : 1);
  EXPECT_EQ(stored.result, stored.serial == 1 ? file_id : 0);
  EXPECT_TRUE(store_->list_rows<ClientRow>().empty());
}

TEST_F(CallRecordTest, IsNotStoredByAFailedMutation) {
  const CallRecord call{.record_id = kRecordId, .serial = 1};
  EXPECT_FALSE(store_->remove_entry(kRootFileId, "missing", &call));
  create_file(*store_, "other");
  EXPECT_FALSE(store_->find_row<CallRecord>({kRecordId}));
}

TEST_F(CallRecordTest, ExpiresWithoutTouchingNewerOrClientRecords) {
  const FileId file_id = create_file(*store_, "a");
  store_->put_row({1}, ClientRow{.owner = "client"});
  for (const uint64_t time_seconds : {1, 2}) {
    const CallRecord call{kRecordId + time_seconds, 1, 0, static_cast<int64_t>(time_seconds)};
    ASSERT_TRUE(store_->write_file(file_id, 0, "data", &call));
  }
  EXPECT_EQ(store_->erase_call_records_before(2, 10), 1);
  EXPECT_FALSE(store_->find_row<CallRecord>({kRecordId + 1}));
  EXPECT_TRUE(store_->find_row<CallRecord>({kRecordId + 2}));
  EXPECT_EQ(store_->list_rows<ClientRow>().size(), 1);
}

}  // namespace
}  // namespace rangefs
