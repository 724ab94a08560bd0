#include "base/check.h"
#include "fuzz/targets.h"
#include "fuzz/value_generator.h"
#include "state/authorization/authorizer.h"
#include "storage/extension_row.h"
#include "wire/nfs4_acl.h"

namespace rangefs {
namespace {

constexpr uint32_t kOwner = 1;
constexpr uint32_t kOwningGroup = 1;

/// Users 1 to 3, each with every subset of the groups 1 to 3.
std::vector<Credentials> list_callers() {
  std::vector<Credentials> callers;
  for (uint32_t index = 0; index < 3 * 8; ++index) {
    Credentials& caller = callers.emplace_back(Credentials{1 + index / 8, Credentials::kNoGroup});
    for (uint32_t group = 1; group <= 3; ++group) {
      if ((index >> (group - 1) & 1) != 0) caller.groups.push_back(group);
    }
  }
  return callers;
}

AccessMask get_access(const Credentials& caller, uint32_t mode, const Acl& acl) {
  return Authorizer::get_allowed_access(caller, {mode, kOwner, kOwningGroup, acl}) & S_IRWXO;
}

/// RFC 8881 section 6.2.1: for each bit, the first matching entry decides.
AccessMask evaluate_aces(const Credentials& caller, std::span<const nfs::Ace> aces) {
  uint32_t allowed = 0;
  uint32_t denied = 0;
  for (const nfs::Ace& ace : aces) {
    bool is_match = ace.who == "EVERYONE@" || (ace.who == "OWNER@" && caller.uid == kOwner) ||
                    (ace.who == "GROUP@" && caller.is_in_group(kOwningGroup));
    if (!ace.who.ends_with('@')) {
      const uint32_t id = std::stoul(ace.who);
      is_match = (ace.flags & 0x40) != 0 ? caller.is_in_group(id) : caller.uid == id;
    }
    if (!is_match || (ace.flags & 0x8) != 0) continue;
    (ace.type == 0 ? allowed : denied) |= ace.mask & ~(allowed | denied);
  }
  return ((allowed & 0x1) != 0 ? kMayRead : 0) | ((allowed & 0x2) != 0 ? kMayWrite : 0) |
         ((allowed & 0x20) != 0 ? kMayExecute : 0);
}

bool check_acl(const Acl::Result& result) {
  if (!result || !*result) return false;
  const Acl& acl = *result;
  RANGEFS_CHECK(Acl::parse_text(acl.format_text()).value() == acl);
  RANGEFS_CHECK(Acl::decode_xattr(acl.encode_xattr()).value() == acl);
  const std::vector<nfs::Ace> aces = nfs::convert_to_aces({acl}, false);
  for (const Credentials& caller : list_callers()) {
    const AccessMask access = get_access(caller, acl.get_mode(), acl);
    RANGEFS_CHECK(evaluate_aces(caller, aces) == access);
    RANGEFS_CHECK((get_access(caller, acl.get_narrowed_mode(kOwner), {}) & ~access) == 0);
  }
  return true;
}

std::vector<nfs::Ace> generate_aces(std::string_view input) {
  ValueGenerator generator{input};
  std::vector<nfs::Ace> aces(generator.take_index(8));
  for (nfs::Ace& ace : aces) {
    ace = {generator.pick_value({0U, 1U}), generator.pick_value({0U, 0U, 0x40U, 0x40U, 3U, 0x4bU}),
           static_cast<uint32_t>(generator.take_index(128)),
           generator.pick_value({"OWNER@", "GROUP@", "EVERYONE@", "1", "2", "3"})};
  }
  return aces;
}

bool check_aces(std::span<const nfs::Ace> aces) {
  const auto acls = nfs::convert_from_aces(aces, kOwner);
  if (!acls) return false;
  for (const Credentials& caller : list_callers()) {
    const AccessMask access = get_access(caller, acls->access_acl.get_mode(), acls->access_acl);
    RANGEFS_CHECK((access & ~evaluate_aces(caller, aces)) == 0);
  }
  check_acl(acls->default_acl);
  return check_acl(acls->access_acl) && check_acl(acls->access_acl.apply_mode(aces.size() * 83));
}

}  // namespace

bool fuzz_acls(std::string_view input) {
  check_acl(Acl::parse_text(input));
  check_acl(Acl::decode_xattr(input));
  check_aces(XdrReader{input}.read_value<std::vector<nfs::Ace>>());
  if (ExtensionRow row, copy; decode_value(input, row)) {
    RANGEFS_CHECK(decode_value(encode_value(row), copy) && copy == row);
  }
  return check_aces(generate_aces(input));
}

}  // namespace rangefs
