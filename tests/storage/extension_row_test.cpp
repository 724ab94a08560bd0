// ACLs and extended attributes in the store.

#include "storage/store_fixture.h"

namespace rangefs {
namespace {

class ExtensionRowTest : public SteppedStoreTest {
 protected:
  const Acl acl_ = Acl::parse_text("u::rwx,u:7:r-x,g::-,o::-").value();
  const ExtendedAttributes attributes_{{"reviewer", "kim"}, {"empty", ""}};
  const MetadataUpdate update_{
      .access_acl = acl_, .default_acl = acl_, .extended_attributes = attributes_};
  const FileId directory_id_ = create_file(*store_, "books", FileType::kDirectory);
};

TEST_F(ExtensionRowTest, SurvivesPowerLossBeforeAndAfterACheckpoint) {
  ASSERT_TRUE(store_->update_metadata(directory_id_, update_));
  create_file(*store_, "ledger", FileType::kRegular, directory_id_);
  commit_log();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_after_power_loss();
    const FileMetadata directory = store_->get_metadata(directory_id_).value();
    EXPECT_EQ(directory.mode, 0750);
    EXPECT_EQ(directory.acls, (FileAcls{acl_, acl_}));
    EXPECT_EQ(store_->get_extended_attributes(directory_id_), attributes_);
    EXPECT_EQ(store_->list_directory(directory_id_, 0, 10)->size(), 1);
    unwrap(store_->write_checkpoint());
  }
}

TEST_F(ExtensionRowTest, AModeChangesTheMaskAndAMinimalAclOnlyTheMode) {
  ASSERT_TRUE(store_->update_metadata(directory_id_, update_));
  ASSERT_TRUE(store_->update_metadata(directory_id_, {.mode = 02711}));
  EXPECT_EQ(store_->get_metadata(directory_id_)->acls, (FileAcls{acl_.apply_mode(0711), acl_}));
  ASSERT_TRUE(store_->update_metadata(directory_id_, {.access_acl = make_mode_acl(0755)}));
  EXPECT_EQ(get_security(*store_->get_metadata(directory_id_)), (FileSecurity{02755, 0, 0}));
  EXPECT_EQ(store_->get_extended_attributes(directory_id_), attributes_);
}

TEST_F(ExtensionRowTest, ASnapshotKeepsTheRowAndDoesNotListItAsAnEntry) {
  ASSERT_TRUE(store_->update_metadata(directory_id_, update_));
  ASSERT_TRUE(store_->create_named_snapshot("before"));
  ASSERT_TRUE(store_->update_metadata(
      directory_id_,
      {.access_acl = Acl{}, .default_acl = Acl{}, .extended_attributes = ExtendedAttributes{}}));
  commit_log();
  unwrap(store_->write_checkpoint());
  EXPECT_EQ(store_->get_metadata(directory_id_)->acls, FileAcls{});
  const auto view = unwrap(store_->open_view("before"));
  EXPECT_EQ(view->get_metadata(directory_id_)->acls, (FileAcls{acl_, acl_}));
  EXPECT_EQ(view->get_extended_attributes(directory_id_), attributes_);
  EXPECT_TRUE(view->list_directory(directory_id_, 0, 10)->empty());
}

TEST_F(ExtensionRowTest, RefusesAttributesAboveTheLimitOfAFile) {
  const ExtendedAttributes attributes{{"large", std::string(kMaxExtendedAttributesSize, 'x')}};
  EXPECT_EQ(get_error(store_->update_metadata(directory_id_,
                                              {.mode = 0, .extended_attributes = attributes})),
            StoreError::kNoSpace);
  EXPECT_EQ(store_->get_metadata(directory_id_)->mode, 0700);
}

}  // namespace
}  // namespace rangefs
