#include "base/acl.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <charconv>
#include <optional>

namespace rangefs {
namespace {

constexpr uint32_t kAllPermissions = 7;
constexpr std::string_view kPermissionLetters = "rwx";
constexpr uint32_t kUndefinedId = UINT32_MAX;
constexpr uint32_t kXattrVersion = 2;
constexpr size_t kXattrHeaderSize = 4;
constexpr size_t kXattrEntrySize = 8;

struct TagName {
  std::string_view name;
  AclTag tag;
  std::optional<AclTag> named_tag;
};
constexpr std::array<TagName, 4> kTagNames{{{"user", AclTag::kOwner, AclTag::kUser},
                                            {"group", AclTag::kOwningGroup, AclTag::kGroup},
                                            {"mask", AclTag::kMask, std::nullopt},
                                            {"other", AclTag::kOther, std::nullopt}}};

const TagName* find_tag_name(AclTag tag) {
  const auto* found = std::ranges::find_if(
      kTagNames, [&](const TagName& name) { return name.tag == tag || name.named_tag == tag; });
  return found == kTagNames.end() ? nullptr : found;
}

tl::unexpected<Acl::Error> make_error(std::string message) {
  return tl::make_unexpected(Acl::Error{EINVAL, std::move(message)});
}

tl::unexpected<Acl::Error> make_size_error() {
  return tl::make_unexpected(
      Acl::Error{E2BIG, fmt::format("the ACL has more than {} entries", Acl::kMaxEntryCount)});
}

bool has_tag(std::span<const AclEntry> entries, AclTag tag) {
  return std::ranges::find(entries, tag, &AclEntry::tag) != entries.end();
}

void append_entry(const AclEntry& entry, std::string& text) {
  text.append(find_tag_name(entry.tag)->name).push_back(':');
  if (entry.is_named()) text += std::to_string(entry.id);
  text.push_back(':');
  for (size_t index = 0; index < kPermissionLetters.size(); ++index) {
    text.push_back((entry.permissions & (4U >> index)) != 0 ? kPermissionLetters[index] : '-');
  }
}

/// Removes the text up to the first of `separators`, and that separator, from `text`.
std::string_view take_field(std::string_view& text, std::string_view separators) {
  const std::string_view field = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

std::optional<AclEntry> parse_entry(std::string_view text) {
  const std::string_view name = take_field(text, ":");
  const std::string_view id = take_field(text, ":");
  const auto* tag_name = std::ranges::find_if(kTagNames, [&](const TagName& candidate) {
    return name == candidate.name || name == candidate.name.substr(0, 1);
  });
  if (tag_name == kTagNames.end() || text.empty()) return std::nullopt;
  AclEntry entry{.tag = tag_name->tag};
  if (!id.empty()) {
    const auto [end, error] = std::from_chars(id.begin(), id.end(), entry.id);
    if (!tag_name->named_tag || error != std::errc{} || end != id.end()) return std::nullopt;
    entry.tag = *tag_name->named_tag;
  }
  for (const char letter : text) {
    if (letter == '-') continue;
    const size_t index = kPermissionLetters.find(letter);
    if (index == std::string_view::npos) return std::nullopt;
    entry.permissions |= 4U >> index;
  }
  return entry;
}

}  // namespace

Acl::Acl(std::vector<AclEntry> entries)
    : entries_(std::make_shared<const std::vector<AclEntry>>(std::move(entries))) {}

Acl::Result Acl::create(std::vector<AclEntry> entries) {
  if (entries.empty()) return Acl{};
  if (entries.size() > kMaxEntryCount) return make_size_error();
  for (const AclEntry& entry : entries) {
    if (find_tag_name(entry.tag) == nullptr || entry.permissions > kAllPermissions ||
        (entry.is_named() ? entry.id == kUndefinedId : entry.id != 0)) {
      return make_error(fmt::format("the ACL entry with tag={}, id={}, permissions={} is invalid",
                                    static_cast<uint32_t>(entry.tag), entry.id, entry.permissions));
    }
  }
  std::ranges::sort(entries);
  const auto duplicate = std::ranges::adjacent_find(entries, {}, [](const AclEntry& entry) {
    return std::pair{entry.tag, entry.id};
  });
  if (duplicate != entries.end()) {
    std::string text;
    append_entry(*duplicate, text);
    return make_error(fmt::format("the ACL has a second entry beside {}", text));
  }
  const bool needs_mask = std::ranges::any_of(entries, &AclEntry::is_named);
  for (const TagName& name : kTagNames) {
    if ((name.tag != AclTag::kMask || needs_mask) && !has_tag(entries, name.tag)) {
      return make_error(fmt::format("the ACL has no {}:: entry", name.name));
    }
  }
  return Acl{std::move(entries)};
}

Acl::Result Acl::parse_text(std::string_view text) {
  constexpr size_t kMaxQuotedSize = 64;
  std::vector<AclEntry> entries;
  AclEntry mask{.tag = AclTag::kMask};
  while (!text.empty()) {
    const std::string_view field = take_field(text, ",\n");
    if (field.empty()) continue;
    const std::optional<AclEntry> entry = parse_entry(field);
    if (!entry) {
      return make_error(fmt::format(
          "the ACL entry \"{}\" is not TYPE:[NUMERIC_ID]:PERMISSIONS, as in user:1017:rw-",
          field.substr(0, kMaxQuotedSize)));
    }
    if (entries.size() == kMaxEntryCount) return make_size_error();
    if (entry->is_named() || entry->tag == AclTag::kOwningGroup) {
      mask.permissions |= entry->permissions;
    }
    entries.push_back(*entry);
  }
  if (std::ranges::any_of(entries, &AclEntry::is_named) && !has_tag(entries, AclTag::kMask)) {
    entries.push_back(mask);
  }
  return create(std::move(entries));
}

Acl::Result Acl::decode_xattr(std::string_view value) {
  if (value.empty()) return Acl{};
  const auto* bytes = reinterpret_cast<const unsigned char*>(value.data());
  if (value.size() % kXattrEntrySize != kXattrHeaderSize ||
      boost::endian::load_little_u32(bytes) != kXattrVersion) {
    return make_error(fmt::format("the {} bytes are no ACL of version 2", value.size()));
  }
  if (value.size() / kXattrEntrySize > kMaxEntryCount) return make_size_error();
  std::vector<AclEntry> entries;
  for (size_t offset = kXattrHeaderSize; offset < value.size(); offset += kXattrEntrySize) {
    AclEntry entry{.tag = AclTag{boost::endian::load_little_u16(bytes + offset)},
                   .permissions = boost::endian::load_little_u16(bytes + offset + 2)};
    if (entry.is_named()) entry.id = boost::endian::load_little_u32(bytes + offset + 4);
    entries.push_back(entry);
  }
  return create(std::move(entries));
}

std::string Acl::format_text() const {
  std::string text;
  for (const AclEntry& entry : get_entries()) {
    if (!text.empty()) text.push_back(',');
    append_entry(entry, text);
  }
  return text;
}

std::string Acl::encode_xattr() const {
  if (!entries_) return {};
  std::string value(kXattrHeaderSize + entries_->size() * kXattrEntrySize, '\0');
  auto* bytes = reinterpret_cast<unsigned char*>(value.data());
  boost::endian::store_little_u32(bytes, kXattrVersion);
  bytes += kXattrHeaderSize;
  for (const AclEntry& entry : *entries_) {
    boost::endian::store_little_u16(bytes, static_cast<uint16_t>(entry.tag));
    boost::endian::store_little_u16(bytes + 2, entry.permissions);
    boost::endian::store_little_u32(bytes + 4, entry.is_named() ? entry.id : kUndefinedId);
    bytes += kXattrEntrySize;
  }
  return value;
}

// The last two entries are the mask, or else the owning group's, and that for other users.
uint32_t Acl::get_mode() const {
  if (!entries_) return 0;
  return entries_->front().permissions << 6 | entries_->end()[-2].permissions << 3 |
         entries_->back().permissions;
}

Acl Acl::apply_mode(uint32_t mode) const {
  if (!entries_ || (mode & 0777) == get_mode()) return *this;
  std::vector<AclEntry> entries = *entries_;
  entries.front().permissions = mode >> 6 & kAllPermissions;
  entries.end()[-2].permissions = mode >> 3 & kAllPermissions;
  entries.back().permissions = mode & kAllPermissions;
  return Acl{std::move(entries)};
}

// A named user can be in the owning group or not. A member of a named group keeps the permissions
// of the owning group, but not those of other users.
uint32_t Acl::get_narrowed_mode(uint32_t owner_uid) const {
  const uint32_t mode = get_mode();
  const uint32_t mask = mode >> 3 & kAllPermissions;
  uint32_t group = mask;
  uint32_t other = mode & kAllPermissions;
  for (const AclEntry& entry : get_entries()) {
    const bool is_other_user = entry.tag == AclTag::kUser && entry.id != owner_uid;
    if (is_other_user || entry.tag == AclTag::kOwningGroup) group &= entry.permissions;
    if (is_other_user || entry.tag == AclTag::kGroup) other &= entry.permissions & mask;
  }
  return (mode & 0700) | group << 3 | other;
}

bool Acl::operator==(const Acl& other) const {
  return entries_ == other.entries_ || std::ranges::equal(get_entries(), other.get_entries());
}

Acl make_mode_acl(uint32_t mode) {
  return Acl::create({{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOther}})
      ->apply_mode(mode);
}

}  // namespace rangefs
