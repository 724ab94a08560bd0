#include "wire/attributes.h"

namespace rangefs::nfs {
namespace {

constexpr size_t kKnownWordCount = 3;
constexpr size_t kUnknownBit = 127;

/// Calls `visit(attribute, field)` in wire order.
void visit_attributes(auto& self, auto visit) {
  visit(Attr::kSupportedAttrs, self.supported_attrs);
  visit(Attr::kType, self.type);
  visit(Attr::kFhExpireType, self.fh_expire_type);
  visit(Attr::kChange, self.change);
  visit(Attr::kSize, self.size);
  visit(Attr::kLinkSupport, self.link_support);
  visit(Attr::kSymlinkSupport, self.symlink_support);
  visit(Attr::kNamedAttr, self.named_attr);
  visit(Attr::kFsid, self.fsid);
  visit(Attr::kUniqueHandles, self.unique_handles);
  visit(Attr::kLeaseTime, self.lease_time);
  visit(Attr::kRdattrError, self.rdattr_error);
  visit(Attr::kAcl, self.acl);
  visit(Attr::kAclSupport, self.acl_support);
  visit(Attr::kCanSetTime, self.can_set_time);
  visit(Attr::kCaseInsensitive, self.case_insensitive);
  visit(Attr::kCasePreserving, self.case_preserving);
  visit(Attr::kChownRestricted, self.chown_restricted);
  visit(Attr::kFilehandle, self.filehandle);
  visit(Attr::kFileid, self.fileid);
  visit(Attr::kFilesAvail, self.files_avail);
  visit(Attr::kFilesFree, self.files_free);
  visit(Attr::kFilesTotal, self.files_total);
  visit(Attr::kFsLocations, self.fs_locations);
  visit(Attr::kHomogeneous, self.homogeneous);
  visit(Attr::kMaxFileSize, self.max_file_size);
  visit(Attr::kMaxLink, self.max_link);
  visit(Attr::kMaxName, self.max_name);
  visit(Attr::kMaxRead, self.max_read);
  visit(Attr::kMaxWrite, self.max_write);
  visit(Attr::kMode, self.mode);
  visit(Attr::kNoTrunc, self.no_trunc);
  visit(Attr::kNumLinks, self.num_links);
  visit(Attr::kOwner, self.owner);
  visit(Attr::kOwnerGroup, self.owner_group);
  visit(Attr::kRawDev, self.raw_dev);
  visit(Attr::kSpaceAvail, self.space_avail);
  visit(Attr::kSpaceFree, self.space_free);
  visit(Attr::kSpaceTotal, self.space_total);
  visit(Attr::kSpaceUsed, self.space_used);
  visit(Attr::kTimeAccess, self.time_access);
  visit(Attr::kTimeAccessSet, self.time_access_set);
  visit(Attr::kTimeDelta, self.time_delta);
  visit(Attr::kTimeMetadata, self.time_metadata);
  visit(Attr::kTimeModify, self.time_modify);
  visit(Attr::kTimeModifySet, self.time_modify_set);
  visit(Attr::kMountedOnFileid, self.mounted_on_fileid);
  visit(Attr::kSuppattrExclcreat, self.suppattr_exclcreat);
  visit(Attr::kModeUmask, self.mode_umask);
  visit(Attr::kXattrSupport, self.xattr_support);
  visit(Attr::kLacksXattrs, self.lacks_xattrs);
  visit(Attr::kAccessAcl, self.access_acl);
  visit(Attr::kDefaultAcl, self.default_acl);
}

void code_values(auto& coder, auto& self) {
  visit_attributes(self, [&](Attr attribute, auto& field) {
    if (self.mask.has(attribute)) coder(field);
  });
}

}  // namespace

void Bitmap::code_fields(XdrWriter& writer, const Bitmap& self) {
  uint32_t word_count = 0;
  while ((self.bits >> (32 * size_t{word_count})).any()) ++word_count;
  writer(word_count);
  for (size_t index = 0; index < word_count; ++index) {
    const auto word = (self.bits >> (32 * index)) & std::bitset<128>{0xffffffff};
    writer(static_cast<uint32_t>(word.to_ulong()));
  }
}

void Bitmap::code_fields(XdrReader& reader, Bitmap& self) {
  self.bits.reset();
  const auto word_count = reader.read_value<uint32_t>();
  for (size_t index = 0; index < word_count && reader.is_valid(); ++index) {
    const auto word = reader.read_value<uint32_t>();
    if (index < kKnownWordCount) {
      self.bits |= std::bitset<128>{word} << (32 * index);
    } else if (word != 0) {
      self.bits.set(kUnknownBit);
    }
  }
}

void Attributes::code_fields(XdrWriter& writer, const Attributes& self) {
  writer(self.mask);
  const size_t length_offset = writer.reserve_word();
  code_values(writer, self);
  writer.set_word(length_offset, writer.get_size() - length_offset - 4);
}

void Attributes::code_fields(XdrReader& reader, Attributes& self) {
  auto decoded = decode_attributes(reader.read_value<EncodedAttributes>());
  if (!decoded) return reader.fail();
  self = std::move(*decoded);
}

const Bitmap& get_known_attributes() {
  static const Bitmap known = [] {
    Bitmap mask;
    const Attributes attributes;
    visit_attributes(attributes, [&](Attr attribute, const auto&) { mask.set(attribute); });
    return mask;
  }();
  return known;
}

tl::expected<Attributes, Status> decode_attributes(const EncodedAttributes& encoded) {
  if ((encoded.mask - get_known_attributes()).has_any()) {
    return tl::make_unexpected(Status::kAttrNotSupp);
  }
  Attributes attributes{.mask = encoded.mask};
  XdrReader reader{encoded.values};
  code_values(reader, attributes);
  if (!reader.is_valid() || !reader.get_remaining().empty()) {
    return tl::make_unexpected(Status::kBadXdr);
  }
  return attributes;
}

std::string encode_attribute_values(const Attributes& attributes) {
  XdrWriter writer;
  code_values(writer, attributes);
  return std::string{writer.get_bytes()};
}

}  // namespace rangefs::nfs
