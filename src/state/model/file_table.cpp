#include "state/model/file_table.h"

#include "base/check.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

void prefetch_holders(const FileState& file) {
  constexpr size_t kMaxHolderCount = 3;
  if (file.holders.size() > kMaxHolderCount) return;
  for (const auto& [client_serial, holder] : file.holders) prefetch_object(*holder);
  for (const Delegation* delegation : file.delegations.list_delegations()) {
    prefetch_object(*delegation);
  }
}

}  // namespace

LockedFile::~LockedFile() {
  if (!file_) return;
  if (file_->has_waits() != file_->is_listed_with_waits) table_->update_wait_listing(*file_);
  if (file_->is_idle()) {
    table_->remove_file(*file_);
  } else if (file_->is_orphan) {
    table_->update_quota_exemption(*file_);
  }
  file_->mutex.unlock();
}

LockedFile FileTable::find_and_lock(FileId file_id, bool may_create) {
  Shard& shard = get_shard(file_id);
  while (true) {
    std::shared_ptr<FileState> file;
    {
      const std::scoped_lock lock{shard.mutex};
      if (const auto iterator = shard.files.find(file_id); iterator != shard.files.end()) {
        prefetch_object(*iterator->second);
        file = iterator->second;
      } else {
        const auto deferred = shard.deferred_files.find(file_id);
        if (!may_create && deferred == shard.deferred_files.end()) return {};
        file = std::make_shared<FileState>();
        file->id = file_id;
        if (deferred != shard.deferred_files.end()) {
          file->grace_count = deferred->second.grace_count;
          file->grace_bounds = std::move(deferred->second.grace_bounds);
          shard.deferred_files.erase(deferred);
        }
        shard.files.emplace(file_id, file);
      }
    }
    file->mutex.lock();
    if (!file->is_removed) {
      prefetch_holders(*file);
      return {*this, std::move(file)};
    }
    file->mutex.unlock();
  }
}

bool FileTable::defer_grace_reference(FileId file_id, const ReclaimBounds& bounds) {
  Shard& shard = get_shard(file_id);
  const std::scoped_lock lock{shard.mutex};
  RANGEFS_CHECK(!shard.files.contains(file_id));
  DeferredGrace& deferred = shard.deferred_files[file_id];
  if (bounds != ReclaimBounds{}) deferred.grace_bounds.push_back(bounds);
  return deferred.grace_count++ == 0;
}

void FileTable::remove_file(FileState& file) {
  if (file.is_orphan) store_.delete_orphan(file.id);
  if (file.last_path && file.last_path->is_stored) store_.erase_row<LastPathRow>({file.id});
  file.is_removed = true;
  Shard& shard = get_shard(file.id);
  const std::scoped_lock lock{shard.mutex};
  shard.files.erase(file.id);
}

void FileTable::update_wait_listing(FileState& file) {
  file.is_listed_with_waits = file.has_waits();
  Shard& shard = get_shard(file.id);
  const std::scoped_lock lock{shard.mutex};
  if (file.is_listed_with_waits) {
    shard.file_ids_with_waits.push_back(file.id);
  } else {
    shard.file_ids_with_waits.erase(std::ranges::find(shard.file_ids_with_waits, file.id));
  }
}

void FileTable::update_quota_exemption(FileState& orphan) {
  const bool is_exempt = !orphan.is_charged_as_orphan();
  if (std::exchange(orphan.is_exempt_from_quotas, is_exempt) != is_exempt) {
    store_.set_quota_exemption(orphan.id, is_exempt);
  }
}

void FileTable::visit_files(const std::function<void(FileState&)>& visit) {
  std::vector<FileId> file_ids;
  for (Shard& shard : shards_) {
    file_ids.clear();
    {
      const std::scoped_lock lock{shard.mutex};
      for (const auto& [file_id, file] : shard.files) file_ids.push_back(file_id);
    }
    for (const FileId file_id : file_ids) {
      if (const LockedFile file = lock_file_if_present(file_id)) visit(*file);
    }
  }
}

void FileTable::visit_files_with_waits(const std::function<void(FileState&)>& visit) {
  std::vector<FileId> file_ids;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock{shard.mutex};
    file_ids.insert(file_ids.end(), shard.file_ids_with_waits.begin(),
                    shard.file_ids_with_waits.end());
  }
  for (const FileId file_id : file_ids) {
    if (const LockedFile file = lock_file_if_present(file_id)) visit(*file);
  }
}

}  // namespace rangefs
