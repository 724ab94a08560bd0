#pragma once

#include <absl/container/btree_set.h>

#include "storage/engine/file_index.h"
#include "storage/quota_types.h"

namespace rangefs {

/// The limits of the quotas, and the usage that follows from the files. While there is no quota,
/// it holds nothing. Not thread-safe.
///
/// A file is charged to its owner, and to each tree that has one of its links; an orphan to those
/// of its `parent_id`. A new tree begins a generation, in which every file must be charged again.
/// Until then the usage of that tree is too low. No directory moves between trees, so only a change
/// of the file itself changes its charge.
class QuotaTable {
 public:
  /// `files` must outlive the table.
  explicit QuotaTable(const FileIndex& files) : files_(files) {}

  /// Takes each operation, after it has been applied to the files or the records.
  void apply_operation(const Operation& operation);

  [[nodiscard]] size_t get_quota_count() const { return quotas_.size(); }
  [[nodiscard]] bool has_quota(QuotaTarget target) const { return quotas_.contains(target); }
  [[nodiscard]] std::vector<Quota> list_quotas() const;
  /// Those of the file's trees, and that of `uid`.
  [[nodiscard]] std::vector<Quota> list_quotas(FileId file_id, uint32_t uid);
  /// The nearest directory with a quota at or above this one, or else the directory itself.
  [[nodiscard]] FileId find_tree_root(FileId directory_id);
  /// See the RecoveryStore's `set_quota_exemption` and `take_blocking_orphans`.
  void set_exemption(FileId orphan_id, bool is_exempt);
  std::vector<FileId> take_blocking_orphans();

  // These fail with kQuotaExceeded if the change raises a usage above its limit.

  StoreResult<void> check_creation(FileId directory_id, uint32_t uid);
  StoreResult<void> check_growth(const FileMetadata& file, uint64_t byte_count);
  StoreResult<void> check_user_growth(uint32_t uid, QuotaUsage increase);
  StoreResult<void> check_owner_change(const FileMetadata& file, uint32_t uid);
  /// For the trees of the directory that the file is not in yet.
  StoreResult<void> check_tree_entry(const FileMetadata& file, FileId directory_id);
  /// Fails with kCrossVolume if a further link would bring the file into another tree.
  StoreResult<void> check_link(const FileMetadata& file, FileId directory_id);
  /// Also fails as `check_link` does for a file with several links, and with kCrossVolume for a
  /// directory that would enter or leave a tree.
  StoreResult<void> check_rename(const FileMetadata& file, FileId directory_id, QuotaUsage freed);

  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  [[nodiscard]] bool is_charging_files() const { return is_charging_files_; }
  /// Brings the charge of a file up to date, if that exists.
  void charge_file(FileId file_id) { static_cast<void>(find_trees(file_id)); }
  /// Call once every file has been charged in this generation.
  void complete_generation() { is_charging_files_ = false; }

 private:
  /// The directories with a quota that cover a file, ascending.
  using TreeIds = absl::InlinedVector<FileId, 2>;

  struct Charge {
    TreeIds tree_ids;
    uint64_t generation = 0;  ///< Of `tree_ids`; 0 if the links have changed since.
    uint64_t byte_count = 0;
    uint32_t uid = 0;
    uint32_t link_count = 0;
    bool is_exempt = false;
  };

  void apply_quota_row(QuotaTarget target, const Operation& operation);
  void apply_file_row(const Operation& operation);
  /// Null unless its `tree_ids` are up to date.
  [[nodiscard]] const Charge* find_current_charge(FileId file_id) const;
  /// Charges the file and its ancestors if necessary.
  TreeIds find_trees(FileId file_id);
  TreeIds find_directory_trees(FileId directory_id);
  void put_charge(const FileMetadata& file, TreeIds tree_ids);
  void add_usage(FileId file_id, const Charge& charge, int64_t sign);
  /// The trees of the directory that the file is not in.
  TreeIds list_entered_trees(FileId file_id, FileId directory_id);
  StoreResult<void> check_limits(const TreeIds& tree_ids, std::optional<uint32_t> uid,
                                 QuotaUsage increase);
  [[nodiscard]] Quota add_usage_to_quota(Quota quota) const;

  const FileIndex& files_;
  absl::btree_map<QuotaTarget, Quota> quotas_;  ///< Without their `usage`.
  absl::btree_map<QuotaTarget, QuotaUsage> usages_;
  absl::flat_hash_map<FileId, Charge> charges_;
  absl::btree_set<std::pair<QuotaTarget, FileId>> charged_orphans_;
  absl::btree_set<QuotaTarget> refusing_targets_;  ///< Since `take_blocking_orphans`.
  uint64_t generation_ = 0;
  bool is_charging_files_ = false;
};

}  // namespace rangefs
