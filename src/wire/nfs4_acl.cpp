#include "wire/nfs4_acl.h"

#include <algorithm>
#include <charconv>

namespace rangefs::nfs {
namespace {

constexpr uint32_t kAllow = 0;
constexpr uint32_t kDeny = 1;

constexpr uint32_t kInheritFlags = 0x3;  ///< FILE_INHERIT and DIRECTORY_INHERIT.
constexpr uint32_t kInheritOnlyFlag = 0x8;
constexpr uint32_t kGroupFlag = 0x40;
constexpr uint32_t kInheritedFlag = 0x80;

constexpr uint32_t kReadData = 0x1;
constexpr uint32_t kWriteData = 0x2;
constexpr uint32_t kAppendData = 0x4;
constexpr uint32_t kExecute = 0x20;
constexpr uint32_t kDeleteChild = 0x40;
/// READ_ATTRIBUTES, READ_ACL and SYNCHRONIZE.
constexpr uint32_t kRightsOfEveryone = 0x120080;
/// WRITE_ATTRIBUTES and WRITE_ACL.
constexpr uint32_t kRightsOfOwner = 0x40100;

/// Each POSIX entry can need an ALLOW and a DENY, in both lists.
constexpr size_t kMaxAceCount = 4 * Acl::kMaxEntryCount;

constexpr std::array<std::pair<AclTag, std::string_view>, 3> kSpecialPrincipals{
    {{AclTag::kOwner, "OWNER@"}, {AclTag::kOwningGroup, "GROUP@"}, {AclTag::kOther, "EVERYONE@"}}};

bool is_group(AclTag tag) { return tag == AclTag::kOwningGroup || tag == AclTag::kGroup; }

Ace make_ace(uint32_t type, const AclEntry& entry, uint32_t permissions, uint32_t flags,
             bool is_directory) {
  Ace ace{.type = type, .flags = flags | (entry.tag == AclTag::kGroup ? kGroupFlag : 0)};
  if ((permissions & 4) != 0) ace.mask |= kReadData;
  if ((permissions & 2) != 0)
    ace.mask |= kWriteData | kAppendData | (is_directory ? kDeleteChild : 0);
  if ((permissions & 1) != 0) ace.mask |= kExecute;
  if (type == kAllow) {
    ace.mask |= kRightsOfEveryone | (entry.tag == AclTag::kOwner ? kRightsOfOwner : 0);
  }
  const auto* special = std::ranges::find_if(
      kSpecialPrincipals, [&](const auto& principal) { return principal.first == entry.tag; });
  ace.who = entry.is_named() ? std::to_string(entry.id) : std::string{special->second};
  return ace;
}

/// Without the mask, which is applied to the entries. Linux ignores named ones under an empty mask.
std::vector<AclEntry> list_effective_entries(const Acl& acl) {
  const uint32_t mask = acl.get_mode() >> 3 & 7;
  std::vector<AclEntry> entries;
  for (AclEntry entry : acl.get_entries()) {
    if (entry.is_named() || entry.tag == AclTag::kOwningGroup) entry.permissions &= mask;
    if (entry.tag != AclTag::kMask && (mask != 0 || !entry.is_named())) entries.push_back(entry);
  }
  return entries;
}

// ALLOW entries add up, whereas only one POSIX class applies to a user. So a DENY keeps each user
// from the later entries. Those of the groups follow all their ALLOWs, because a user can have
// several groups.
void append_aces(const Acl& acl, uint32_t flags, bool is_directory, std::vector<Ace>& aces) {
  const std::vector<AclEntry> entries = list_effective_entries(acl);
  const auto unite_permissions = [&](AclTag first_tag) {
    uint32_t permissions = 0;
    for (const AclEntry& entry : entries)
      permissions |= entry.tag >= first_tag ? entry.permissions : 0;
    return permissions;
  };
  const auto add_denial = [&](const AclEntry& entry, AclTag first_later_tag) {
    if (const uint32_t denied = unite_permissions(first_later_tag) & ~entry.permissions) {
      aces.push_back(make_ace(kDeny, entry, denied, flags, is_directory));
    }
  };
  for (const AclEntry& entry : entries) {
    if (entry.tag == AclTag::kOwner) add_denial(entry, AclTag::kUser);
    if (entry.tag == AclTag::kUser) add_denial(entry, AclTag::kOwningGroup);
    if (entry.tag == AclTag::kOther) {
      for (const AclEntry& group : entries) {
        if (is_group(group.tag)) add_denial(group, AclTag::kOther);
      }
    }
    aces.push_back(make_ace(kAllow, entry, entry.permissions, flags, is_directory));
  }
}

/// An Ace in POSIX terms. EVERYONE@ has the tag kOther.
struct Rule {
  AclEntry entry;
  bool is_denial = false;
};

bool has_same_principal(const AclEntry& first, const AclEntry& second) {
  return first.tag == second.tag && first.id == second.id;
}

tl::expected<Rule, Status> convert_ace(const Ace& ace) {
  const uint32_t inheritance = ace.flags & ~(kGroupFlag | kInheritedFlag);
  if (ace.type > kDeny ||
      (inheritance != 0 && (inheritance & ~kInheritOnlyFlag) != kInheritFlags)) {
    return tl::make_unexpected(Status::kAttrNotSupp);
  }
  Rule rule{.is_denial = ace.type == kDeny};
  const uint32_t write_bits = rule.is_denial ? kWriteData | kAppendData | kDeleteChild : kWriteData;
  rule.entry.permissions = ((ace.mask & kReadData) != 0 ? 4 : 0) |
                           ((ace.mask & write_bits) != 0 ? 2 : 0) |
                           ((ace.mask & kExecute) != 0 ? 1 : 0);
  for (const auto& [tag, who] : kSpecialPrincipals) {
    rule.entry.tag = tag;
    if (ace.who == who) return rule;
  }
  rule.entry.tag = (ace.flags & kGroupFlag) != 0 ? AclTag::kGroup : AclTag::kUser;
  const std::string_view who = ace.who;
  const auto [end, error] = std::from_chars(who.begin(), who.end(), rule.entry.id);
  if (error != std::errc{} || end != who.end()) return tl::make_unexpected(Status::kBadOwner);
  return rule;
}

/// What `rules` allow to every user to whom `principal` applies, whatever its other groups are.
uint32_t evaluate_rules(std::span<const Rule> rules, const AclEntry& principal,
                        uint32_t owner_uid) {
  uint32_t allowed = 0;
  uint32_t denied = 0;
  for (const auto& [entry, is_denial] : rules) {
    const bool is_certain = entry.tag == AclTag::kOther || has_same_principal(entry, principal);
    const bool names_owner =
        principal.tag == AclTag::kOwner && entry.tag == AclTag::kUser && entry.id == owner_uid;
    const bool is_possible =
        is_certain || names_owner || (is_group(entry.tag) && principal.tag != AclTag::kOther);
    if (is_denial && is_possible) denied |= entry.permissions;
    if (!is_denial && is_certain) allowed |= entry.permissions & ~denied;
  }
  return allowed;
}

/// A special principal without a rule gets its permissions from `fallback`, if that is set, less
/// those that a rule may deny to it.
Acl::Result build_acl(std::span<const Rule> rules, const Acl& fallback, uint32_t owner_uid) {
  std::vector<AclEntry> entries{{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOther}};
  for (const Rule& rule : rules) entries.push_back({rule.entry.tag, rule.entry.id});
  std::ranges::sort(entries);
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  uint32_t mask = 0;
  for (AclEntry& entry : entries) {
    entry.permissions = evaluate_rules(rules, entry, owner_uid);
    const bool has_rule = std::ranges::any_of(rules, [&](const Rule& rule) {
      return rule.entry.tag == entry.tag || rule.entry.tag == AclTag::kOther;
    });
    if (fallback && !has_rule) {
      std::vector<Rule> extended_rules{rules.begin(), rules.end()};
      extended_rules.push_back(
          {*std::ranges::find(fallback.get_entries(), entry.tag, &AclEntry::tag)});
      entry.permissions = evaluate_rules(extended_rules, entry, owner_uid);
    }
    if (entry.is_named() || is_group(entry.tag)) mask |= entry.permissions;
  }
  // Under an empty mask, the named users would get the permissions of other users. A new file's
  // mode narrows the mask of a default ACL, so that one has all of those.
  if (fallback) mask |= entries.back().permissions;
  if (entries.size() > kSpecialPrincipals.size()) {
    entries.push_back({AclTag::kMask, 0, mask != 0 ? mask : entries.back().permissions});
  }
  return Acl::create(std::move(entries));
}

}  // namespace

std::vector<Ace> convert_to_aces(const PosixAcls& acls, bool is_directory) {
  std::vector<Ace> aces;
  append_aces(acls.access_acl, 0, is_directory, aces);
  append_aces(acls.default_acl, kInheritFlags | kInheritOnlyFlag, is_directory, aces);
  return aces;
}

tl::expected<PosixAcls, Status> convert_from_aces(std::span<const Ace> aces, uint32_t owner_uid) {
  if (aces.size() > kMaxAceCount) return tl::make_unexpected(Status::kInval);
  std::vector<Rule> access_rules;
  std::vector<Rule> default_rules;
  for (const Ace& ace : aces) {
    const auto rule = convert_ace(ace);
    if (!rule) return tl::make_unexpected(rule.error());
    if ((ace.flags & kInheritOnlyFlag) == 0) access_rules.push_back(*rule);
    if ((ace.flags & kInheritFlags) != 0) default_rules.push_back(*rule);
  }
  const Acl::Result access_acl = build_acl(access_rules, {}, owner_uid);
  const Acl::Result default_acl = access_acl && !default_rules.empty()
                                      ? build_acl(default_rules, *access_acl, owner_uid)
                                      : Acl{};
  if (!access_acl || !default_acl) return tl::make_unexpected(Status::kInval);
  return PosixAcls{*access_acl, *default_acl};
}

}  // namespace rangefs::nfs
