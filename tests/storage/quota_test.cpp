#include "storage/replica_node.h"

namespace rangefs {
namespace {

using enum QuotaTarget::Kind;

constexpr auto kQuotaExceeded = StoreError::kQuotaExceeded;

/// The usage of a quota, from a walk of the directories.
QuotaUsage compute_usage(const LogStore& store, QuotaTarget target) {
  QuotaUsage usage;
  std::set<FileId> visited_ids;
  for (std::vector<FileId> ids{target.kind == kTree ? target.id : kRootFileId}; !ids.empty();) {
    const FileMetadata file = store.get_metadata(ids.back()).value();
    ids.pop_back();
    if (!visited_ids.insert(file.file_id).second) continue;
    if (target.kind == kTree || file.uid == target.id) {
      usage = {usage.byte_count + file.space_used, usage.file_count + 1};
    }
    if (const auto entries = store.list_directory(file.file_id, 0, SIZE_MAX)) {
      for (const StoredEntry& entry : *entries) ids.push_back(entry.file_id);
    }
  }
  return usage;
}

void expect_exact_usage(const LogStore& store) {
  for (const Quota& quota : store.list_quotas()) {
    EXPECT_EQ(quota.usage, compute_usage(store, quota.target)) << "id=" << quota.target.id;
  }
}

class QuotaTest : public SteppedStoreTest {
 protected:
  void set_quota(QuotaTarget target, QuotaLimits limits) {
    ASSERT_TRUE(store_->set_quota(target, limits));
    store_->run_pending_tasks();
  }
  std::optional<StoreError> write_blocks(FileId file_id, uint64_t index, uint64_t count = 1) {
    return get_error(
        store_->write_file(file_id, index * kBlockSize, std::string(count * kBlockSize, 'x')));
  }
  [[nodiscard]] QuotaUsage get_usage() const { return store_->list_quotas().at(0).usage; }

  const FileId tree_id_ = create_file(*store_, "tree", FileType::kDirectory);
  const FileId inner_id_ = create_file(*store_, "inner", FileType::kDirectory, tree_id_);
  const FileId file_id_ = create_file(*store_, "ledger", FileType::kRegular, inner_id_);
  const FileId outside_id_ = create_file(*store_, "outside");
  const QuotaTarget tree_{kTree, tree_id_};
};

TEST_F(QuotaTest, AFullTreeRefusesOnlyGrowth) {
  ASSERT_FALSE(write_blocks(file_id_, 0));
  set_quota(tree_, {3 * kBlockSize, 4});
  EXPECT_EQ(write_blocks(file_id_, 100, 3), kQuotaExceeded);
  EXPECT_EQ(store_->get_metadata(file_id_)->size, kBlockSize);
  EXPECT_FALSE(write_blocks(file_id_, 100, 2));
  EXPECT_EQ(write_blocks(file_id_, 50), kQuotaExceeded);
  EXPECT_FALSE(write_blocks(outside_id_, 0, 10));
  create_file(*store_, "last", FileType::kFifo, tree_id_);
  EXPECT_EQ(get_error(store_->create_file(inner_id_, "excess", {})), kQuotaExceeded);
  EXPECT_EQ(store_->list_quotas().at(0).refusal_count, 3);

  set_quota(tree_, {0, 0});
  EXPECT_FALSE(write_blocks(file_id_, 100, 2));
  EXPECT_TRUE(store_->update_metadata(file_id_, {.size = 1 << 30}));
  EXPECT_TRUE(store_->rename_entry(inner_id_, "ledger", tree_id_, "last"));
  set_quota(tree_, {});
  EXPECT_FALSE(write_blocks(file_id_, 50));
}

TEST_F(QuotaTest, ALinkThatMayEnterATreeMustFit) {
  ASSERT_FALSE(write_blocks(outside_id_, 0, 2));
  set_quota(tree_, {kBlockSize});
  EXPECT_EQ(get_error(store_->link_file(outside_id_, inner_id_, "link", nullptr, true)),
            kQuotaExceeded);
  set_quota(tree_, {2 * kBlockSize});
  EXPECT_TRUE(store_->link_file(outside_id_, inner_id_, "link", nullptr, true));
  expect_exact_usage(*store_);
}

TEST_F(QuotaTest, AnExemptOrphanCountsAgainOnceItGrows) {
  ASSERT_FALSE(write_blocks(file_id_, 0));
  set_quota(tree_, {3 * kBlockSize});
  store_->set_quota_exemption(file_id_, true);
  EXPECT_EQ(get_usage(), (QuotaUsage{kBlockSize, 3}));
  ASSERT_TRUE(store_->remove_entry(inner_id_, "ledger"));
  store_->set_quota_exemption(file_id_, true);
  EXPECT_EQ(get_usage(), (QuotaUsage{0, 2}));
  store_->set_quota_exemption(file_id_, false);
  EXPECT_EQ(get_usage(), (QuotaUsage{kBlockSize, 3}));
  store_->set_quota_exemption(file_id_, true);
  ASSERT_FALSE(write_blocks(file_id_, 1));
  EXPECT_EQ(get_usage(), (QuotaUsage{2 * kBlockSize, 3}));
  store_->set_quota_exemption(file_id_, true);
  store_->delete_orphan(file_id_);
  EXPECT_EQ(get_usage(), (QuotaUsage{0, 2}));
}

TEST_F(QuotaTest, OnlyTheOrphansOfARefusingQuotaAreBlocking) {
  set_quota(tree_, {kBlockSize});
  set_quota({kTree, kRootFileId}, {100 * kBlockSize});
  ASSERT_TRUE(store_->remove_entry(inner_id_, "ledger"));
  ASSERT_TRUE(store_->remove_entry(kRootFileId, "outside"));
  EXPECT_EQ(store_->take_blocking_orphans(), std::vector<FileId>{});
  EXPECT_EQ(write_blocks(file_id_, 0, 2), kQuotaExceeded);
  EXPECT_EQ(store_->take_blocking_orphans(), std::vector{file_id_});
  EXPECT_EQ(store_->take_blocking_orphans(), std::vector<FileId>{});
}

TEST_F(QuotaTest, AnAllocationIsChargedAndItsWritesAreNot) {
  set_quota(tree_, {4 * kBlockSize});
  EXPECT_EQ(get_error(store_->allocate_range(file_id_, {1, 4 * kBlockSize})), kQuotaExceeded);
  EXPECT_TRUE(store_->allocate_range(file_id_, {kBlockSize, 4 * kBlockSize}));
  EXPECT_EQ(write_blocks(file_id_, 0), kQuotaExceeded);
  EXPECT_FALSE(write_blocks(file_id_, 1, 4));
  EXPECT_TRUE(store_->deallocate_range(file_id_, {kBlockSize, kBlockSize}));
  EXPECT_FALSE(write_blocks(file_id_, 0));
}

TEST_F(QuotaTest, AChangeOfOwnerMovesTheCharge) {
  set_quota({kUser, 1000}, {2 * kBlockSize, 1});
  ASSERT_FALSE(write_blocks(file_id_, 0, 3));
  EXPECT_EQ(get_error(store_->update_metadata(file_id_, {.uid = 1000})), kQuotaExceeded);
  EXPECT_TRUE(store_->update_metadata(outside_id_, {.uid = 1000}));
  EXPECT_EQ(write_blocks(outside_id_, 0, 3), kQuotaExceeded);
  EXPECT_EQ(get_error(store_->create_file(tree_id_, "new", {.metadata = {.uid = 1000}})),
            kQuotaExceeded);
  EXPECT_TRUE(store_->update_metadata(outside_id_, {.uid = 1001}));
  EXPECT_EQ(get_usage(), QuotaUsage{});
}

TEST_F(QuotaTest, RenamesAndLinksCannotBypassATree) {
  const FileId other_id = create_file(*store_, "other", FileType::kDirectory);
  ASSERT_FALSE(write_blocks(outside_id_, 0, 3));
  set_quota(tree_, {2 * kBlockSize});
  const auto move_file_in = [&] {
    return get_error(store_->rename_entry(kRootFileId, "outside", inner_id_, "moved"));
  };
  EXPECT_EQ(move_file_in(), kQuotaExceeded);
  ASSERT_TRUE(store_->update_metadata(outside_id_, {.size = 1}));
  EXPECT_EQ(get_error(store_->link_file(outside_id_, tree_id_, "link")), StoreError::kCrossVolume);
  ASSERT_TRUE(store_->link_file(outside_id_, other_id, "link"));
  EXPECT_EQ(move_file_in(), StoreError::kCrossVolume);
  ASSERT_TRUE(store_->remove_entry(other_id, "link"));
  EXPECT_FALSE(move_file_in());
  EXPECT_TRUE(store_->link_file(outside_id_, other_id, "link"));
  EXPECT_EQ(write_blocks(outside_id_, 1, 2), kQuotaExceeded);

  EXPECT_EQ(get_error(store_->rename_entry(kRootFileId, "other", tree_id_, "other")),
            StoreError::kCrossVolume);
  EXPECT_EQ(get_error(store_->rename_entry(tree_id_, "inner", other_id, "inner")),
            StoreError::kCrossVolume);
  EXPECT_TRUE(store_->rename_entry(kRootFileId, "tree", other_id, "tree"));
  EXPECT_EQ(get_usage(), (QuotaUsage{kBlockSize, 4}));
}

TEST_F(QuotaTest, AnOrphanIsChargedUntilItIsDeleted) {
  set_quota(tree_, {2 * kBlockSize});
  ASSERT_TRUE(store_->remove_entry(inner_id_, "ledger"));
  ASSERT_TRUE(store_->remove_entry(tree_id_, "inner"));
  ASSERT_FALSE(write_blocks(file_id_, 0, 2));
  commit_log();
  restart_after_power_loss();
  EXPECT_EQ(write_blocks(file_id_, 2), kQuotaExceeded);
  store_->delete_orphan(file_id_);
  EXPECT_EQ(get_usage(), (QuotaUsage{0, 1}));
  ASSERT_TRUE(store_->remove_entry(kRootFileId, "tree"));
  EXPECT_TRUE(store_->list_quotas().empty());
}

TEST_F(QuotaTest, UsableSpaceIsThatOfTheTightestQuota) {
  ASSERT_FALSE(write_blocks(file_id_, 0, 2));
  set_quota(tree_, {10 * kBlockSize, 5});
  set_quota({kTree, inner_id_}, {20 * kBlockSize});
  set_quota({kUser, 1000}, {3 * kBlockSize});
  const SpaceUsage space = store_->get_usable_space(file_id_, 1001);
  EXPECT_EQ(space.total_bytes, 10 * kBlockSize);
  EXPECT_EQ(space.available_bytes, 8 * kBlockSize);
  EXPECT_EQ(space.file_count, 3);
  EXPECT_EQ(space.available_file_count, 2);
  EXPECT_EQ(store_->get_usable_space(file_id_, 1000).available_bytes, 3 * kBlockSize);
  EXPECT_EQ(store_->get_usable_space(outside_id_, 1001).total_bytes,
            store_->get_space_usage().total_bytes);
}

TEST_F(QuotaTest, RefusesBadTargetsAndTooManyQuotas) {
  EXPECT_EQ(get_error(store_->set_quota({kTree, file_id_}, {1})), StoreError::kNotDirectory);
  EXPECT_EQ(get_error(store_->set_quota({kTree, 999}, {1})), StoreError::kStale);
  for (uint64_t uid = 0; uid < QuotaStore::kMaxQuotaCount; ++uid) {
    ASSERT_TRUE(store_->set_quota({kUser, uid}, {1}));
  }
  EXPECT_EQ(get_error(store_->set_quota(tree_, {1})), StoreError::kTooManyLinks);
  EXPECT_TRUE(store_->set_quota({kUser, 0}, {2}));
}

/// One random call, which may fail. `ids` has the directories first.
void change_namespace(LogStore& store, std::array<std::vector<FileId>, 2>& ids,
                      std::mt19937_64& random) {
  auto& [directory_ids, file_ids] = ids;
  const auto pick = [&](const std::vector<FileId>& from) { return from[random() % from.size()]; };
  const FileId directory_id = pick(directory_ids);
  const FileId other_id = pick(directory_ids);
  const FileId file_id = pick(file_ids);
  const std::string name = std::to_string(random() % 30);
  const std::string other_name = std::to_string(random() % 30);
  const auto uid = static_cast<uint32_t>(random() % 3);
  const uint64_t choice = random() % 100;
  if (choice < 30) {
    const FileType type = choice < 2 ? FileType::kDirectory : FileType::kRegular;
    if (const auto file = store.create_file(directory_id, name, {type, {.uid = uid}})) {
      ids.at(type == FileType::kRegular ? 1 : 0).push_back(file->metadata.file_id);
    }
  } else if (choice < 50) {
    static_cast<void>(store.write_file(file_id, random() % 8 * kBlockSize, "x"));
  } else if (choice < 70) {
    static_cast<void>(store.rename_entry(directory_id, name, other_id, other_name));
  } else if (choice < 80) {
    static_cast<void>(store.link_file(file_id, directory_id, name));
  } else if (choice < 92) {
    static_cast<void>(store.remove_entry(directory_id, name));
  } else if (choice < 98) {
    static_cast<void>(store.update_metadata(file_id, {.uid = uid, .size = random() % 20000}));
  } else {
    static_cast<void>(store.set_quota(
        random() % 4 == 0 ? QuotaTarget{kUser, uid}
                          : QuotaTarget{kTree, directory_ids[random() % 8 % directory_ids.size()]},
        random() % 2 == 0 ? QuotaLimits{} : QuotaLimits{1 << 20, 300}));
  }
  for (const FileId orphan_id : store.list_orphans()) store.delete_orphan(orphan_id);
}

TEST(RandomQuotaTest, UsageIsExactOnEveryReplicaWhileQuotasChange) {
  Node primary{1};
  Node standby{2};
  unwrap(primary.store->promote(2));
  primary.store->set_replicated_position(UINT64_MAX);
  primary.store->convert_legacy_records();
  copy_snapshot(primary, standby);
  std::array<std::vector<FileId>, 2> ids{{{kRootFileId}, {create_file(*primary.store, "file")}}};
  std::mt19937_64 random{1};
  int check_count = 0;
  for (int step = 1; step <= 5000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    change_namespace(*primary.store, ids, random);
    if (step % 4 != 0) continue;
    for (const StoreTask task : kStoreTasks) primary.store->run_task(task);
    copy_batches(primary, standby);
    if (step % 20 != 0 || primary.store->is_charging_files()) continue;
    ++check_count;
    if (step % 1000 == 0) standby.open_store();
    EXPECT_EQ(standby.store->list_quotas().size(), primary.store->list_quotas().size());
    expect_exact_usage(*primary.store);
    expect_exact_usage(*standby.store);
  }
  EXPECT_GT(check_count, 100);
}

}  // namespace
}  // namespace rangefs
