#include "storage/engine/quota_table.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

using enum QuotaTarget::Kind;

bool exceeds_limit(std::optional<uint64_t> limit, uint64_t used_count, uint64_t added_count) {
  return limit && added_count > *limit - std::min(*limit, used_count);
}

void insert_sorted(auto& ids, FileId id) {
  const auto position = std::ranges::lower_bound(ids, id);
  if (position == ids.end() || *position != id) ids.insert(position, id);
}

}  // namespace

void QuotaTable::apply_operation(const Operation& operation) {
  const MetadataKey& key = operation.key;
  if (key.table == TreeQuotaRow::kTable) {
    apply_quota_row({kTree, key.id}, operation);
  } else if (key.table == UserQuotaRow::kTable) {
    apply_quota_row({kUser, key.id}, operation);
  } else if (!quotas_.empty() && key.table == MetadataTable::kFiles && !operation.changes_data()) {
    apply_file_row(operation);
  }
}

void QuotaTable::apply_quota_row(QuotaTarget target, const Operation& operation) {
  const size_t previous_count = quotas_.size();
  if (operation.kind == OperationKind::kPutRow) {
    Quota& quota = quotas_[target];
    quota.target = target;
    quota.limits = XdrReader{operation.bytes}.read_value<QuotaLimits>();
  } else {
    quotas_.erase(target);
    refusing_targets_.erase(target);
  }
  if (quotas_.empty()) {
    usages_.clear();
    charges_ = {};
    charged_orphans_.clear();
    is_charging_files_ = false;
  } else if (previous_count == 0 || (target.kind == kTree && quotas_.size() != previous_count)) {
    charges_.reserve(files_.get_file_count());
    ++generation_;
    is_charging_files_ = true;
  }
}

// A mutation that adds or removes an entry also puts the metadata of its file, but in any order.
void QuotaTable::apply_file_row(const Operation& operation) {
  const bool is_put = operation.kind == OperationKind::kPutRow;
  if (operation.key.child_id != 0) {
    if (EntryRow entry; is_put && decode_value(operation.bytes, entry)) {
      const auto charge = charges_.find(entry.file_id);
      if (charge == charges_.end()) return;
      charge->second.generation = 0;
      charge_file(entry.file_id);
      // A rename removes the old entry next.
      charges_.at(entry.file_id).generation = 0;
    }
    return;
  }
  const auto charge = charges_.find(operation.key.id);
  if (!is_put) {
    if (charge == charges_.end()) return;
    add_usage(charge->first, charge->second, -1);
    charges_.erase(charge);
    return;
  }
  const auto file = XdrReader{operation.bytes}.read_value<FileMetadata>();
  if (charge != charges_.end()) {
    Charge& previous = charge->second;
    if (previous.link_count != file.link_count) previous.generation = 0;
    if (previous.generation == generation_) {
      if (previous.byte_count != file.space_used || previous.uid != file.uid) {
        put_charge(file, previous.tree_ids);
      }
      return;
    }
  }
  charge_file(file.file_id);
}

const QuotaTable::Charge* QuotaTable::find_current_charge(FileId file_id) const {
  const auto charge = charges_.find(file_id);
  return charge != charges_.end() && charge->second.generation == generation_ ? &charge->second
                                                                              : nullptr;
}

QuotaTable::TreeIds QuotaTable::find_directory_trees(FileId directory_id) {
  TreeIds tree_ids;
  std::vector<FileMetadata> uncharged_directories;
  while (true) {
    if (const Charge* charge = find_current_charge(directory_id)) {
      tree_ids = charge->tree_ids;
      break;
    }
    const auto directory = files_.get_metadata(directory_id);
    if (directory) uncharged_directories.push_back(*directory);
    // The count ends a cycle in a corrupt store.
    if (directory_id == kRootFileId || uncharged_directories.size() > files_.get_file_count())
      break;
    directory_id = directory ? directory->parent_id : kRootFileId;
  }
  for (; !uncharged_directories.empty(); uncharged_directories.pop_back()) {
    const FileMetadata& directory = uncharged_directories.back();
    if (has_quota({kTree, directory.file_id})) insert_sorted(tree_ids, directory.file_id);
    put_charge(directory, tree_ids);
  }
  return tree_ids;
}

QuotaTable::TreeIds QuotaTable::find_trees(FileId file_id) {
  if (quotas_.empty()) return {};
  if (const Charge* charge = find_current_charge(file_id)) return charge->tree_ids;
  const auto file = files_.get_metadata(file_id);
  if (!file) return {};
  if (file->type == FileType::kDirectory) return find_directory_trees(file_id);
  TreeIds tree_ids;
  if (file->link_count == 0) tree_ids = find_directory_trees(file->parent_id);
  for (const FileId directory_id : files_.get_links().list_directories(file_id)) {
    for (const FileId tree_id : find_directory_trees(directory_id))
      insert_sorted(tree_ids, tree_id);
  }
  put_charge(*file, tree_ids);
  return tree_ids;
}

void QuotaTable::put_charge(const FileMetadata& file, TreeIds tree_ids) {
  Charge charge{std::move(tree_ids), generation_, file.space_used, file.uid, file.link_count};
  const auto [entry, is_new] = charges_.try_emplace(file.file_id);
  if (!is_new) add_usage(file.file_id, entry->second, -1);
  charge.is_exempt = entry->second.is_exempt && charge.byte_count <= entry->second.byte_count;
  add_usage(file.file_id, charge, 1);
  entry->second = std::move(charge);
}

void QuotaTable::set_exemption(FileId orphan_id, bool is_exempt) {
  charge_file(orphan_id);
  const auto charge = charges_.find(orphan_id);
  if (charge == charges_.end() || charge->second.link_count != 0) return;
  add_usage(orphan_id, charge->second, -1);
  charge->second.is_exempt = is_exempt;
  add_usage(orphan_id, charge->second, 1);
}

std::vector<FileId> QuotaTable::take_blocking_orphans() {
  std::vector<FileId> orphan_ids;
  for (const QuotaTarget target : std::exchange(refusing_targets_, {})) {
    for (auto orphan = charged_orphans_.lower_bound({target, 0});
         orphan != charged_orphans_.end() && orphan->first == target; ++orphan) {
      orphan_ids.push_back(orphan->second);
    }
  }
  return orphan_ids;
}

void QuotaTable::add_usage(FileId file_id, const Charge& charge, int64_t sign) {
  if (charge.is_exempt) return;
  const auto add_to_target = [&](QuotaTarget target) {
    QuotaUsage& usage = usages_[target];
    usage.byte_count += sign * charge.byte_count;
    usage.file_count += sign;
    if (usage.file_count == 0) usages_.erase(target);
    if (charge.link_count != 0) return;
    if (sign > 0) {
      charged_orphans_.insert({target, file_id});
    } else {
      charged_orphans_.erase({target, file_id});
    }
  };
  add_to_target({kUser, charge.uid});
  for (const FileId tree_id : charge.tree_ids) add_to_target({kTree, tree_id});
}

Quota QuotaTable::add_usage_to_quota(Quota quota) const {
  if (const auto usage = usages_.find(quota.target); usage != usages_.end()) {
    quota.usage = usage->second;
  }
  return quota;
}

std::vector<Quota> QuotaTable::list_quotas() const {
  std::vector<Quota> quotas;
  quotas.reserve(quotas_.size());
  for (const auto& [target, quota] : quotas_) quotas.push_back(add_usage_to_quota(quota));
  return quotas;
}

std::vector<Quota> QuotaTable::list_quotas(FileId file_id, uint32_t uid) {
  std::vector<Quota> quotas;
  const auto add_quota = [&](QuotaTarget target) {
    const auto quota = quotas_.find(target);
    if (quota != quotas_.end()) quotas.push_back(add_usage_to_quota(quota->second));
  };
  for (const FileId tree_id : find_trees(file_id)) add_quota({kTree, tree_id});
  add_quota({kUser, uid});
  return quotas;
}

FileId QuotaTable::find_tree_root(FileId directory_id) {
  const TreeIds tree_ids = find_trees(directory_id);
  const auto root_id = std::ranges::find_if(
      tree_ids, [&](FileId tree_id) { return find_trees(tree_id) == tree_ids; });
  return root_id != tree_ids.end() ? *root_id : directory_id;
}

StoreResult<void> QuotaTable::check_limits(const TreeIds& tree_ids, std::optional<uint32_t> uid,
                                           QuotaUsage increase) {
  const auto refuse_if_exceeded = [&](QuotaTarget target) {
    const auto entry = quotas_.find(target);
    if (entry == quotas_.end()) return false;
    const Quota quota = add_usage_to_quota(entry->second);
    const bool is_exceeded =
        exceeds_limit(quota.limits.max_bytes, quota.usage.byte_count, increase.byte_count) ||
        exceeds_limit(quota.limits.max_files, quota.usage.file_count, increase.file_count);
    if (!is_exceeded) return false;
    ++entry->second.refusal_count;
    refusing_targets_.insert(target);
    return true;
  };
  if ((uid && refuse_if_exceeded({kUser, *uid})) || std::ranges::any_of(tree_ids, [&](FileId id) {
        return refuse_if_exceeded({kTree, id});
      })) {
    return tl::make_unexpected(StoreError::kQuotaExceeded);
  }
  return {};
}

StoreResult<void> QuotaTable::check_creation(FileId directory_id, uint32_t uid) {
  return check_limits(find_trees(directory_id), uid, {.file_count = 1});
}

StoreResult<void> QuotaTable::check_growth(const FileMetadata& file, uint64_t byte_count) {
  if (byte_count == 0) return {};
  return check_limits(find_trees(file.file_id), file.uid, {.byte_count = byte_count});
}

StoreResult<void> QuotaTable::check_user_growth(uint32_t uid, QuotaUsage increase) {
  return check_limits({}, uid, increase);
}

StoreResult<void> QuotaTable::check_owner_change(const FileMetadata& file, uint32_t uid) {
  if (uid == file.uid) return {};
  return check_user_growth(uid, {file.space_used, 1});
}

QuotaTable::TreeIds QuotaTable::list_entered_trees(FileId file_id, FileId directory_id) {
  TreeIds tree_ids;
  std::ranges::set_difference(find_trees(directory_id), find_trees(file_id),
                              std::back_inserter(tree_ids));
  return tree_ids;
}

StoreResult<void> QuotaTable::check_tree_entry(const FileMetadata& file, FileId directory_id) {
  return check_limits(list_entered_trees(file.file_id, directory_id), std::nullopt,
                      {file.space_used, 1});
}

// Otherwise anyone who can link a file could stop its growth with a full tree of their own.
StoreResult<void> QuotaTable::check_link(const FileMetadata& file, FileId directory_id) {
  if (list_entered_trees(file.file_id, directory_id).empty()) return {};
  return tl::make_unexpected(StoreError::kCrossVolume);
}

StoreResult<void> QuotaTable::check_rename(const FileMetadata& file, FileId directory_id,
                                           QuotaUsage freed) {
  if (file.type == FileType::kDirectory) {
    if (find_trees(file.parent_id) == find_trees(directory_id)) return {};
    return tl::make_unexpected(StoreError::kCrossVolume);
  }
  if (file.link_count > 1) return check_link(file, directory_id);
  return check_limits(
      list_entered_trees(file.file_id, directory_id), std::nullopt,
      {file.space_used - std::min(file.space_used, freed.byte_count), 1 - freed.file_count});
}

}  // namespace rangefs
