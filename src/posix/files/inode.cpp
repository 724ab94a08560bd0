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
  if (is_mapped) return inodes_.push_back(inode.shared_from_this());
  std::erase(inodes_, inode.shared_from_this());
}

std::vector<std::shared_ptr<Inode>> MappedInodeList::list_inodes() {
  const std::lock_guard lock(mutex_);
  return inodes_;
}

}  // namespace rangefs::posix
