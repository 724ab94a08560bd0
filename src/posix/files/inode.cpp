#include "posix/files/inode.h"

#include <algorithm>
#include <functional>

namespace rangefs::posix {

void OpenFileList::add_file(const client::File& file) {
  const std::lock_guard lock(mutex_);
  files_.push_back(&file);
}

void OpenFileList::remove_file(const client::File& file) {
  const std::lock_guard lock(mutex_);
  std::erase(files_, &file);
}

bool OpenFileList::is_empty() const {
  const std::lock_guard lock(mutex_);
  return files_.empty();
}

bool OpenFileList::has_lost_file() const {
  const std::lock_guard lock(mutex_);
  return std::any_of(files_.begin(), files_.end(), std::mem_fn(&client::File::is_lost));
}

client::File OpenFileList::get_any_file() const {
  const std::lock_guard lock(mutex_);
  return files_.empty() ? client::File{} : *files_.back();
}

void MappedInodeList::set_mapped(Inode& inode, bool is_mapped) {
  const std::lock_guard lock(mutex_);
  if (inode.is_mapped.exchange(is_mapped) == is_mapped) return;
  const FileKey key = make_file_key(inode.handle);
  if (is_mapped) return static_cast<void>(inodes_.emplace(key, inode.shared_from_this()));
  inodes_.erase(std::find_if(inodes_.lower_bound(key), inodes_.end(),
                             [&](const auto& entry) { return entry.second.get() == &inode; }));
}

std::vector<std::shared_ptr<Inode>> MappedInodeList::list_inodes() {
  std::vector<std::shared_ptr<Inode>> inodes;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, inode] : inodes_) inodes.push_back(inode);
  return inodes;
}

std::vector<std::shared_ptr<Inode>> MappedInodeList::find_inodes(const client::Handle& file) {
  std::vector<std::shared_ptr<Inode>> inodes;
  const std::lock_guard lock(mutex_);
  for (auto [entry, end] = inodes_.equal_range(make_file_key(file)); entry != end; ++entry)
    inodes.push_back(entry->second);
  return inodes;
}

}  // namespace rangefs::posix
