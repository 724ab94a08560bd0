#include <gmock/gmock.h>

#include "storage/store_fixture.h"

namespace rangefs {
namespace {

class DeletionRecordTest : public SteppedStoreTest {
 protected:
  std::vector<std::string> list_recorded_names() {
    store_->run_pending_tasks();
    std::vector<std::string> names;
    for (const auto& [key, row] : store_->list_rows<DeletedFileRow>()) {
      names.push_back(store_->find_row<DeletionPathRow>({row.path_id}).value().text + "/" +
                      row.name);
    }
    return names;
  }

  const FileId directory_id_ = create_file(*store_, "team", FileType::kDirectory);
};

TEST_F(DeletionRecordTest, OnlyTheFilesOfASnapshotHaveRows) {
  create_file(*store_, "yearly", FileType::kRegular, directory_id_);
  store_->create_named_snapshot("year").value();
  create_file(*store_, "daily", FileType::kRegular, directory_id_);
  store_->create_named_snapshot("day").value();
  create_file(*store_, "temporary", FileType::kRegular, directory_id_);
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();
  for (const char* name : {"yearly", "daily", "temporary"}) {
    store_->remove_entry(directory_id_, name).value();
  }
  EXPECT_THAT(list_recorded_names(), testing::ElementsAre("/team/yearly", "/team/daily"));
  EXPECT_EQ(store_->list_rows<DeletionPathRow>().size(), 1);

  store_->delete_named_snapshot("day").value();
  EXPECT_THAT(list_recorded_names(), testing::ElementsAre("/team/yearly"));
  store_->create_named_snapshot("later").value();
  store_->delete_named_snapshot("year").value();
  EXPECT_THAT(list_recorded_names(), testing::IsEmpty());
  EXPECT_THAT(store_->list_rows<DeletionPathRow>(), testing::IsEmpty());
}

TEST_F(DeletionRecordTest, ARowHasThePermissionsAtTheDeletion) {
  const FileId file_id = create_file(*store_, "ledger", FileType::kRegular, directory_id_);
  create_file(*store_, "new", FileType::kRegular, directory_id_);
  store_->create_named_snapshot("day").value();
  store_->update_metadata(file_id, {.mode = 0640}).value();
  store_->update_metadata(directory_id_, {.mode = 0750}).value();
  store_->rename_entry(directory_id_, "new", directory_id_, "ledger").value();
  store_->update_metadata(directory_id_, {.mode = 0755}).value();
  const DeletedFileRow row = store_->find_row<DeletedFileRow>({file_id}).value();
  EXPECT_EQ(row.security.mode, 0640);
  EXPECT_THAT(store_->find_row<DeletionPathRow>({row.path_id}).value().restrictions,
              testing::ElementsAre(testing::Field(&FileSecurity::mode, 0750)));
}

}  // namespace
}  // namespace rangefs
