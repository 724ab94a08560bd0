#include "state/operations/directory_page.h"

#include "state/operations/attributes.h"

namespace rangefs {
namespace {

/// The smallest encoded directory entry with attributes, and the most entries in one reply.
constexpr size_t kMinEntrySize = 28;
constexpr size_t kMaxEntryCount = 512;

}  // namespace

NfsResult<DirectoryPage> plan_directory_page(Compound& compound, const nfs::ReadDirArgs& args) {
  if (compound.current.type != FileType::kDirectory) return Failure{Status::kNotDir};
  if (args.cookie == 1 || args.cookie == 2) return Failure{Status::kBadCookie};
  RANGEFS_RETURN_IF_ERROR(check_readable(args.mask));
  const size_t max_size = std::min<size_t>(args.max_size, compound.get_reply_space());
  if (!try_reserve_memory(compound, max_size)) return Failure{Status::kDelay};
  return DirectoryPage{
      args.mask, max_size,
      std::min(max_size / (kMinEntrySize + 4 * args.mask.bits.count()) + 1, kMaxEntryCount),
      max_size < args.max_size ? Status::kRepTooBig : Status::kTooSmall};
}

nfs::Bitmap restrict_to_listing(const nfs::Bitmap& mask) {
  return mask & nfs::Bitmap{nfs::Attr::kType, nfs::Attr::kFileid, nfs::Attr::kMountedOnFileid};
}

Status reply_directory_page(Compound& compound, const DirectoryPage& page, size_t entry_count,
                            bool is_complete, absl::FunctionRef<ListedEntry(size_t)> get_entry) {
  XdrWriter& reply = compound.reply;
  const size_t end_offset = reply.get_size() + page.max_size;
  reply(nfs::Verifier{});
  if (reply.get_size() + 8 > end_offset) return page.overflow_status;
  for (size_t index = 0; index < entry_count; ++index) {
    const auto [cookie, name, attributes] = get_entry(index);
    if (attributes.rdattr_error != Status::kOk && page.mask.has_any() &&
        !page.mask.has(nfs::Attr::kRdattrError)) {
      return attributes.rdattr_error;
    }
    const size_t entry_offset = reply.get_size();
    reply(true, cookie, name, attributes);
    // The library chooses its size without knowing of ACLs, so those of one entry may exceed it.
    const size_t acl_size =
        (attributes.access_acl.size() + attributes.default_acl.size()) * sizeof(AclEntry);
    if (reply.get_size() + 8 > end_offset + (index == 0 ? acl_size : 0)) {
      if (index == 0) return page.overflow_status;
      reply.truncate(entry_offset);
      is_complete = false;
      break;
    }
  }
  reply(false, is_complete);
  return Status::kOk;
}

}  // namespace rangefs
