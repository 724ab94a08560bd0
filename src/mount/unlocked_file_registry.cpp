#include "mount/unlocked_file_registry.h"

#include "mount/inode_table.h"
#include "mount/open_handle.h"

namespace rangefs::mount {
namespace {

/// Each listed file costs a request for each lock. Without a limit, a program that opens N files
/// and then locks each would send N * N / 2.
constexpr size_t kMaxFileCount = 16;

}  // namespace

void UnlockedFileRegistry::add_handle(const OpenHandle& handle, Inode& inode) {
  const std::lock_guard lock(mutex_);
  files_by_process_[handle.process_id].emplace(&handle, inode.shared_from_this());
}

void UnlockedFileRegistry::remove_handle(const OpenHandle& handle) {
  const std::lock_guard lock(mutex_);
  const auto files = files_by_process_.find(handle.process_id);
  if (files == files_by_process_.end()) return;
  files->second.erase(&handle);
  if (files->second.empty()) files_by_process_.erase(files);
}

std::vector<std::shared_ptr<Inode>> UnlockedFileRegistry::list_shared_inodes(pid_t process_id) {
  std::vector<std::shared_ptr<Inode>> inodes;
  const std::lock_guard lock(mutex_);
  const auto files = files_by_process_.find(process_id);
  if (files == files_by_process_.end() || files->second.size() > kMaxFileCount) return inodes;
  for (const auto& [handle, inode] : files->second) {
    if (!handle->file.is_delegated() ||
        handle->file.get_delegation_serial() != handle->validated_serial) {
      inodes.push_back(inode);
    }
  }
  return inodes;
}

}  // namespace rangefs::mount
