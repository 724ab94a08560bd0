#include <gmock/gmock.h>

#include "storage/store_fixture.h"

namespace rangefs {
namespace {

using testing::ElementsAre;
using NamespaceTest = SteppedStoreTest;

TEST_F(NamespaceTest, RenameChecksTypesAndAncestry) {
  const FileId parent_id = create_file(*store_, "parent", FileType::kDirectory);
  const FileId child_id = create_file(*store_, "child", FileType::kDirectory, parent_id);
  const FileId file_id = create_file(*store_, "file");
  create_file(*store_, "empty", FileType::kDirectory);
  const FileId volume_root_id =
      store_->create_file(kRootFileId, "volume", {.type = FileType::kDirectory, .volume_id = 7})
          ->metadata.file_id;
  const struct {
    const char* source_name;
    FileId target_directory_id;
    const char* target_name;
    StoreError expected_error;
  } test_cases[] = {
      {"missing", kRootFileId, "new", StoreError::kNotFound},
      {"file", kRootFileId, "empty", StoreError::kExists},
      {"empty", kRootFileId, "file", StoreError::kExists},
      {"empty", kRootFileId, "parent", StoreError::kNotEmpty},
      {"parent", child_id, "new", StoreError::kInvalid},
      {"parent", parent_id, "new", StoreError::kInvalid},
      {"empty", file_id, "new", StoreError::kNotDirectory},
      {"file", 999, "new", StoreError::kStale},
      {"file", volume_root_id, "new", StoreError::kCrossVolume},
      {"volume", kRootFileId, "new", StoreError::kCrossVolume},
      {"empty", kRootFileId, "volume", StoreError::kCrossVolume},
  };
  const LogPosition position = store_->get_last_position();
  for (const auto& [source_name, directory_id, target_name, expected_error] : test_cases) {
    SCOPED_TRACE(fmt::format("{} to {}/{}", source_name, directory_id, target_name));
    EXPECT_EQ(get_error(store_->rename_entry(kRootFileId, source_name, directory_id, target_name)),
              expected_error);
  }
  EXPECT_EQ(store_->get_last_position(), position);
}

TEST_F(NamespaceTest, ListsThePathOfEachLink) {
  const FileId directory_id = create_file(*store_, "clients", FileType::kDirectory);
  const FileId file_id = create_file(*store_, "acme", FileType::kRegular, directory_id);
  const FileId other_id = create_file(*store_, "other");
  ASSERT_TRUE(store_->link_file(file_id, kRootFileId, "link"));
  ASSERT_TRUE(store_->rename_entry(kRootFileId, "clients", kRootFileId, "archive"));
  EXPECT_THAT(store_->list_paths(kRootFileId), ElementsAre("/"));
  EXPECT_THAT(store_->list_paths(file_id), ElementsAre("/archive/acme", "/link"));
  ASSERT_TRUE(store_->rename_entry(kRootFileId, "other", directory_id, "acme"));
  EXPECT_THAT(store_->list_paths(other_id), ElementsAre("/archive/acme"));
  ASSERT_TRUE(store_->remove_entry(kRootFileId, "link"));
  EXPECT_THAT(store_->list_paths(file_id), ElementsAre());
}

TEST_F(NamespaceTest, MovingADirectoryUpdatesItsParentAndLinkCounts) {
  const FileId source_id = create_file(*store_, "source", FileType::kDirectory);
  const FileId target_id = create_file(*store_, "target", FileType::kDirectory);
  const FileId moved_id = create_file(*store_, "moved", FileType::kDirectory, source_id);
  const FileId replaced_id = create_file(*store_, "replaced", FileType::kDirectory, target_id);
  ASSERT_TRUE(store_->rename_entry(source_id, "moved", target_id, "replaced"));
  EXPECT_EQ(store_->lookup_name(target_id, "replaced"), moved_id);
  EXPECT_EQ(store_->get_metadata(moved_id)->parent_id, target_id);
  EXPECT_EQ(store_->get_metadata(source_id)->link_count, 2);
  EXPECT_EQ(store_->get_metadata(target_id)->link_count, 3);
  EXPECT_EQ(get_error(store_->get_metadata(replaced_id)), StoreError::kStale);
}

TEST_F(NamespaceTest, AFileWithoutNamesKeepsItsDataUntilItIsDeleted) {
  const FileId file_id = create_file(*store_, "first");
  ASSERT_TRUE(store_->write_file(file_id, 0, "record"));
  ASSERT_TRUE(store_->link_file(file_id, kRootFileId, "second"));
  ASSERT_TRUE(store_->remove_entry(kRootFileId, "first"));
  store_->delete_orphan(file_id);
  ASSERT_TRUE(store_->remove_entry(kRootFileId, "second"));
  store_->run_pending_tasks();
  restart_after_power_loss();
  EXPECT_THAT(store_->list_orphans(), ElementsAre(file_id));
  EXPECT_EQ(read_all(*store_, file_id), "record");

  store_->delete_orphan(file_id);
  unwrap(store_->write_checkpoint());
  restart_after_power_loss();
  EXPECT_EQ(get_error(store_->get_metadata(file_id)), StoreError::kStale);
  EXPECT_EQ(store_->get_statistics().pool_used_bytes, 0);
  EXPECT_GT(create_file(*store_, "third"), file_id);
}

TEST_F(NamespaceTest, AListingResumesAfterARemovedEntry) {
  for (const char* name : {"c", "a", "b"}) create_file(*store_, name);
  const auto first_page = store_->list_directory(kRootFileId, 0, 2).value();
  ASSERT_EQ(first_page.size(), 2);
  ASSERT_TRUE(store_->remove_entry(kRootFileId, first_page.back().name));
  const auto second_page = store_->list_directory(kRootFileId, first_page.back().cookie, 2).value();
  ASSERT_EQ(second_page.size(), 1);
  EXPECT_EQ(second_page.front().name, "b");
}

TEST_F(NamespaceTest, EnforcesTheMaximumFileSize) {
  const FileId file_id = create_file(*store_, "ledger");
  EXPECT_EQ(get_error(store_->write_file(file_id, Store::kMaxFileSize, "x")),
            StoreError::kFileTooLarge);
  EXPECT_EQ(get_error(store_->write_file(file_id, UINT64_MAX, "x")), StoreError::kFileTooLarge);
  EXPECT_EQ(get_error(store_->update_metadata(file_id, {.size = Store::kMaxFileSize + 1})),
            StoreError::kFileTooLarge);
  ASSERT_TRUE(store_->write_file(file_id, Store::kMaxFileSize - 1, "x"));
  store_->run_pending_tasks();
  EXPECT_EQ(read_range(*store_, file_id, Store::kMaxFileSize - 2, 10), std::string("\0x", 2));
  EXPECT_EQ(store_->get_metadata(file_id)->space_used, 4096);
}

}  // namespace
}  // namespace rangefs
