#include "posix/files/kernel_file_size.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace rangefs::posix {

void KernelFileSize::record_report(uint64_t size) {
  const std::lock_guard lock(mutex_);
  latest_ = size;
  add_size(size);
}

void KernelFileSize::record_short_read(uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (size < sizes_.get_max_size() || is_refreshing_) add_size(size);
}

void KernelFileSize::record_forced_size(uint64_t size) {
  const std::lock_guard lock(mutex_);
  forced_size_ = size;
}

void KernelFileSize::record_locked_request(uint64_t gap_end_offset) {
  const std::lock_guard lock(mutex_);
  if (can_call_undo_refresh()) first_lasting_refresh_ = refresh_count_ + 1;
  if (forced_size_.value_or(latest_) != latest_) add_size(*forced_size_);
  gap_offset_ = get_min_size();
  // The kernel drops the pages that are wholly in the gap.
  const uint64_t page_mask = getpagesize() - 1;
  gap_end_offset_ = std::min(gap_end_offset, (gap_offset_ + page_mask) & ~page_mask);
  forced_size_.reset();
  may_be_resizing_ = false;
}

void KernelFileSize::record_absence_of_writes() {
  const std::lock_guard lock(mutex_);
  if (can_call_undo_refresh()) first_lasting_refresh_ = refresh_count_ + 1;
  replaced_sizes_.clear();
  next_part_offset_.reset();
  write_end_offsets_.clear();
}

void KernelFileSize::begin_write() {
  const std::lock_guard lock(mutex_);
  ++unanswered_write_count_;
}

void KernelFileSize::end_write(bool is_abandoned) {
  const std::lock_guard lock(mutex_);
  --unanswered_write_count_;
  if (is_abandoned) return;
  replaced_sizes_.clear();
  next_part_offset_.reset();
}

void KernelFileSize::record_write(uint64_t end_offset, bool may_be_append) {
  const std::lock_guard lock(mutex_);
  replaced_sizes_.clear();
  next_part_offset_ = may_be_append ? std::optional{end_offset} : std::nullopt;
  write_end_offsets_.add_size(end_offset);
  sizes_.raise_sizes(end_offset);
  refreshed_sizes_.raise_sizes(end_offset);
  latest_ = std::max(latest_, end_offset);
  size_before_refresh_ = std::max(size_before_refresh_, end_offset);
}

void KernelFileSize::record_store(uint64_t end_offset) {
  const std::lock_guard lock(mutex_);
  if (end_offset > gap_offset_) gap_end_offset_ = 0;
}

void KernelFileSize::set_resizing(bool is_resizing) {
  const std::lock_guard lock(mutex_);
  is_resizing_ = is_resizing;
  if (is_resizing) may_be_resizing_ = true;
}

void KernelFileSize::record_truncation(uint64_t size) {
  record_absence_of_writes();
  const std::lock_guard lock(mutex_);
  sizes_.clear();
  refreshed_sizes_.clear();
  add_size(size);
  latest_ = size_before_refresh_ = size;
  forced_size_.reset();
}

bool KernelFileSize::refresh_sizes(const std::function<bool()>& refresh) {
  std::unique_lock lock(mutex_);
  is_refreshing_ = true;
  size_before_refresh_ = latest_;
  ++refresh_count_;
  lock.unlock();
  const bool is_refreshed = refresh();
  lock.lock();
  is_refreshing_ = false;
  SizeSet refreshed_sizes = std::exchange(refreshed_sizes_, {});
  if (!is_refreshed) return false;
  last_successful_refresh_ = refresh_count_;
  if (refreshed_sizes.empty() || refreshed_sizes == sizes_) return true;
  replaced_sizes_.add_sizes(std::exchange(sizes_, std::move(refreshed_sizes)));
  return true;
}

uint64_t KernelFileSize::get_latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

KernelFileSize::UnstableBytes KernelFileSize::get_unstable_bytes() const {
  const std::lock_guard lock(mutex_);
  return {gap_offset_, gap_end_offset_, get_min_size()};
}

bool KernelFileSize::has_unfinished_call() const {
  const std::lock_guard lock(mutex_);
  return can_call_undo_refresh();
}

bool KernelFileSize::may_have_undone_refresh() const {
  const std::lock_guard lock(mutex_);
  return can_call_undo_refresh() || last_successful_refresh_ < first_lasting_refresh_;
}

uint64_t KernelFileSize::get_refresh_count() const {
  const std::lock_guard lock(mutex_);
  return refresh_count_;
}

bool KernelFileSize::has_refreshed_after(uint64_t count) const {
  const std::lock_guard lock(mutex_);
  return last_successful_refresh_ > count;
}

bool KernelFileSize::is_refreshing() const {
  const std::lock_guard lock(mutex_);
  return is_refreshing_;
}

bool KernelFileSize::is_resizing() const {
  const std::lock_guard lock(mutex_);
  return is_resizing_;
}

bool KernelFileSize::may_be_resizing() const {
  const std::lock_guard lock(mutex_);
  return may_be_resizing_;
}

bool KernelFileSize::has_unanswered_write() const {
  const std::lock_guard lock(mutex_);
  return unanswered_write_count_ > 0;
}

bool KernelFileSize::is_exactly(uint64_t size) const {
  const std::lock_guard lock(mutex_);
  return sizes_.get_min_size() == size && sizes_.get_max_size() == size && !is_refreshing_;
}

bool KernelFileSize::may_be_within(uint64_t offset, uint64_t end_offset) const {
  const std::lock_guard lock(mutex_);
  return offset <= sizes_.get_max_size() && sizes_.get_min_size() < end_offset;
}

bool KernelFileSize::may_have_been(uint64_t size) const {
  const std::lock_guard lock(mutex_);
  return sizes_.contains(size) || replaced_sizes_.contains(size) || forced_size_ == size;
}

bool KernelFileSize::may_be_append_offset(uint64_t offset) const {
  const std::lock_guard lock(mutex_);
  return sizes_.contains(offset) || replaced_sizes_.contains(offset) || next_part_offset_ == offset;
}

bool KernelFileSize::needs_barrier() const {
  const std::lock_guard lock(mutex_);
  return !replaced_sizes_.empty() && !is_resizing_ && unanswered_write_count_ == 0;
}

void KernelFileSize::add_size(uint64_t size) {
  const auto add_to = [&](SizeSet& sizes) {
    sizes.add_size(size);
    sizes.add_sizes(write_end_offsets_, size);
  };
  add_to(sizes_);
  if (is_refreshing_) add_to(refreshed_sizes_);
}

bool KernelFileSize::can_call_undo_refresh() const {
  return forced_size_.value_or(latest_) != latest_ || gap_offset_ < gap_end_offset_ ||
         write_end_offsets_.get_max_size() > latest_;
}

uint64_t KernelFileSize::get_min_size() const {
  return std::min(latest_, is_refreshing_ ? size_before_refresh_ : latest_);
}

}  // namespace rangefs::posix
