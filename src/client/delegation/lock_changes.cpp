#include "client/delegation/lock_changes.h"

#include <fmt/compile.h>

#include <charconv>

namespace rangefs::client {
namespace {

constexpr std::string_view kProcessPrefix = "pid ";

}  // namespace

std::string get_owner_name(const CoreState& core, FileState& file, OwnerId owner) {
  if (const auto known = file.owners.find(owner); known != file.owners.end()) {
    return known->second.name;
  }
  const auto& process_ids = file.locks.take_contents().process_ids;
  const auto entry = process_ids.find(owner);
  const uint32_t process_id = entry == process_ids.end() ? core.options.process_id : entry->second;
  fmt::memory_buffer name;  // A std::string would grow twice.
  fmt::format_to(fmt::appender{name}, FMT_COMPILE("{}{} owner {:x}.{:x}{}"), kProcessPrefix,
                 process_id, static_cast<uint64_t>(owner), file.serial,
                 process_id == core.options.process_id
                     ? ""
                     : nfs::format_process_details(core.effects.describe_process(process_id)));
  return fmt::to_string(name);
}

OwnerState& get_or_add_owner(const CoreState& core, FileState& file, OwnerId owner) {
  if (const auto known = file.owners.find(owner); known != file.owners.end()) return known->second;
  std::string name = get_owner_name(core, file, owner);
  OwnerState& state = file.owners[owner];
  state.name = std::move(name);
  return state;
}

uint32_t parse_process_id(std::string_view owner_name) {
  uint32_t process_id = 0;
  if (owner_name.starts_with(kProcessPrefix)) {
    std::from_chars(owner_name.data() + kProcessPrefix.size(),
                    owner_name.data() + owner_name.size(), process_id);
  }
  return process_id;
}

void LockChangeList::add_locks(const LockTable& table) {
  std::vector<HeldLock> locks = table.list_locks();
  // An owner's locks must be adjacent, because all but its first use the current stateid.
  std::sort(locks.begin(), locks.end(), [](const HeldLock& left, const HeldLock& right) {
    return std::tie(left.owner, left.range.first) < std::tie(right.owner, right.range.first);
  });
  changes_.reserve(changes_.size() + locks.size());
  for (const HeldLock& lock : locks)
    add_change({lock.owner, lock.range, get_lock_action(lock.kind)});
}

void LockChangeList::clear() {
  changes_.clear();
  encoded_indexes_.clear();
  next_index_ = end_index_ = 0;
}

bool LockChangeList::encode(CoreState& core, FileState& file, CallBuilder& builder,
                            size_t max_count) {
  if (max_count == 0) max_count = core.session.get_operation_budget(kArgumentSize, kResultSize);
  encoded_indexes_.clear();
  std::optional<OwnerId> current_owner;  // Whose lock stateid is the current stateid.
  if (must_save_open()) builder.add_operations(nfs::SaveFhArgs{});
  for (end_index_ = next_index_;
       end_index_ < changes_.size() && encoded_indexes_.size() < max_count; ++end_index_) {
    const auto& [owner, range, action] = changes_[end_index_];
    const OwnerState& state = get_or_add_owner(core, file, owner);
    std::optional<nfs::Stateid> stateid = state.stateid;
    if (!stateid && current_owner == owner) stateid = nfs::kCurrentStateid;

    if (action == LockAction::kLockShared || action == LockAction::kLockExclusive) {
      const bool is_shared = action == LockAction::kLockShared;
      nfs::LockType type = is_shared ? nfs::LockType::kRead : nfs::LockType::kWrite;
      if (is_blocking) {
        type = is_shared ? nfs::LockType::kBlockingRead : nfs::LockType::kBlockingWrite;
      }
      // RFC 8881 section 16.2.3.1.2: this also restores the current stateid.
      if (follows_open && current_owner.value_or(owner) != owner) {
        builder.add_operations(nfs::RestoreFhArgs{});
      }
      const nfs::Locker locker{
          .is_new_owner = !stateid,
          .stateid = stateid.value_or(follows_open ? nfs::kCurrentStateid : file.open_stateid),
          .owner = {core.session.get_client_id(), state.name}};
      builder.add_operations(
          nfs::LockArgs{type, is_reclaim, range.first, range.get_length(), locker});
    } else if (!stateid) {
      continue;  // The server has nothing to release.
    } else if (action == LockAction::kUnlock) {
      builder.add_operations(
          nfs::LockUArgs{.stateid = *stateid, .offset = range.first, .length = range.get_length()});
    } else {
      builder.add_operations(nfs::FreeStateidArgs{*stateid});
    }
    current_owner = owner;
    encoded_indexes_.push_back(end_index_);
  }
  if (encoded_indexes_.empty()) {
    next_index_ = end_index_;
  } else {
    ++core.statistics.lock_message_count;
  }
  return end_index_ == changes_.size();
}

bool LockChangeList::decode(FileState& file, Reply& reply) {
  if (must_save_open() && !reply.skip_results(1)) return false;
  for (const size_t index : encoded_indexes_) {
    const LockChange& change = changes_[index];
    const bool restores_open = follows_open && changes_[next_index_].owner != change.owner;
    next_index_ = index;
    if (restores_open && !reply.skip_results(1)) return false;
    std::optional<nfs::Stateid> new_stateid;
    if (change.action == LockAction::kFreeStateid) {
      if (!reply.take_result()) return false;
    } else {
      if (!reply.take_result(new_stateid.emplace())) return false;
      new_stateid->seqid = 0;
      file.has_had_server_locks = true;
    }
    if (const auto owner = file.owners.find(change.owner); owner != file.owners.end()) {
      owner->second.stateid = new_stateid;
    }
  }
  next_index_ = end_index_;
  return true;
}

}  // namespace rangefs::client
