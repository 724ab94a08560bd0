#include "state/model/parent_restriction_table.h"

#include <algorithm>

namespace rangefs {

ParentRestrictionTable::State ParentRestrictionTable::request_restriction(
    const std::string& path, const FileSecurity& security, LeaseTime now) {
  erase_expired_entries(now);
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.restriction.path == path && other.restriction.security == security;
  });
  if (entry == entries_.end()) {
    if (entries_.size() < kMaxCount) {
      entries_.push_back(
          {{next_id_++, path, security}, now + kConfirmationTimeout, now + kRetention});
    }
    return State::kPending;
  }
  entry->expiry = now + kRetention;
  if (entry->is_confirmed) return State::kConfirmed;
  const bool is_refused = entry->is_refused;
  if (now < entry->confirmation_deadline && !is_refused) return State::kPending;
  entries_.erase(entry);
  return is_refused ? State::kTooLarge : State::kTimedOut;
}

void ParentRestrictionTable::erase_restrictions(const std::string& path) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.restriction.path == path; });
}

std::vector<ParentRestriction> ParentRestrictionTable::list_restrictions(LeaseTime now) {
  erase_expired_entries(now);
  std::vector<ParentRestriction> restrictions;
  restrictions.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    if (!entry.is_refused) restrictions.push_back(entry.restriction);
  }
  return restrictions;
}

void ParentRestrictionTable::confirm_restriction(uint64_t id) {
  for (Entry& entry : entries_) entry.is_confirmed |= entry.restriction.id == id;
}

void ParentRestrictionTable::refuse_restriction(uint64_t id) {
  for (Entry& entry : entries_) entry.is_refused |= entry.restriction.id == id;
}

void ParentRestrictionTable::erase_expired_entries(LeaseTime now) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.expiry <= now; });
}

}  // namespace rangefs
