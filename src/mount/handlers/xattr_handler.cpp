#include "mount/handlers/xattr_handler.h"

#include <sys/xattr.h>

#include "base/acl.h"

namespace rangefs::mount {
namespace {

/// A `capacity` of 0 asks for the size.
void reply_value(fuse_req_t request, std::string_view value, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (value.size() > capacity) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, value.data(), value.size());
  }
}

}  // namespace

bool XattrHandler::is_acl_name(std::string_view name) const {
  return services_.uses_acls && (name == kAccessAclXattr || name == kDefaultAclXattr);
}

void XattrHandler::get_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name,
                                 size_t size) {
  Inode& inode = inodes_.get_inode(node_id);
  if (is_acl_name(name)) {
    const std::string text =
        name == kAccessAclXattr ? inode.acls.take_access_acl() : inode.acls.get_default_acl();
    if (text.empty()) return static_cast<void>(fuse_reply_err(request, ENODATA));
    return reply_value(request, Acl::parse_text(text).value().encode_xattr(), size);
  }
  // Before a truncation, the kernel asks for "security.capability".
  if (!std::string_view{name}.starts_with("user."))
    return static_cast<void>(fuse_reply_err(request, EOPNOTSUPP));
  client_.get_extended_attribute_async(
      inode.handle, name, credentials_.read_credentials(request),
      interrupts_.make_query_callback<std::string>(
          request, [=](const std::string& value) { reply_value(request, value, size); }));
}

void XattrHandler::list_attributes(fuse_req_t request, fuse_ino_t node_id, size_t size) {
  using Names = std::vector<std::string>;
  const std::shared_ptr<Inode> inode = inodes_.get_inode(node_id).shared_from_this();
  const auto reply = interrupts_.make_query_callback<Names>(request, [=](Names names) {
    if (inode->acls.has_access_acl()) names.emplace_back(kAccessAclXattr);
    if (!inode->acls.get_default_acl().empty()) names.emplace_back(kDefaultAclXattr);
    std::string list;
    for (const std::string& name : names) list.append(name).push_back('\0');
    reply_value(request, list, size);
  });
  // `rsync -X`, and `ls -l` in recent coreutils, list the attributes of each file.
  const auto leased = services_.listed_entries.find_attributes(inode->handle);
  if (leased && leased->lacks_extended_attributes) return reply(Names{});
  client_.list_extended_attributes_async(inode->handle, credentials_.get_credentials(request),
                                         reply);
}

void XattrHandler::set_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name,
                                 const char* value, size_t size, int flags) {
  Inode& inode = inodes_.get_inode(node_id);
  if (is_acl_name(name)) return change_acl(request, inode, name, {value, size});
  if (flags == (XATTR_CREATE | XATTR_REPLACE))
    return static_cast<void>(fuse_reply_err(request, EINVAL));
  change_attribute(request, inode,
                   {name, std::string{value, size},
                    flags == 0 ? std::nullopt : std::optional{flags == XATTR_REPLACE}});
}

void XattrHandler::remove_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name) {
  Inode& inode = inodes_.get_inode(node_id);
  is_acl_name(name) ? change_acl(request, inode, name, {})
                    : change_attribute(request, inode, {name});
}

void XattrHandler::change_attribute(fuse_req_t request, Inode& inode,
                                    client::ExtendedAttributeChange change) {
  if (services_.fence.has_stale_request(fuse_req_ctx(request)->pid)) {
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  const client::Caller caller = credentials_.read_credentials(request);
  const auto start = [&](std::function<bool()> may_send, client::Callback<void> finish) {
    change.may_send = std::move(may_send);
    client_.change_extended_attribute_async(inode.handle, change, caller, std::move(finish));
  };
  interrupts_.send_change<void>(request, inode.handle.group_index, start,
                                [=, this, &inode](const client::Result<void>& result) {
                                  if (inode.directory_id)
                                    services_.directory_cache.record_change(inode);
                                  reply_status(request, result);
                                });
}

void XattrHandler::change_acl(fuse_req_t request, Inode& inode, std::string_view name,
                              std::string_view value) {
  const Acl::Result acl = Acl::decode_xattr(value);
  if (!acl) return static_cast<void>(fuse_reply_err(request, acl.error().error_number));
  if (services_.fence.has_stale_request(fuse_req_ctx(request)->pid)) {
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  client::AttributeChanges changes;
  (name == kAccessAclXattr ? changes.access_acl : changes.default_acl) = acl->format_text();
  const client::Caller caller = credentials_.read_credentials(request);
  const auto start = [&](std::function<bool()> may_send,
                         client::Callback<client::Attributes> finish) {
    changes.may_send = std::move(may_send);
    client_.set_attributes_async(inode.handle, changes, caller, std::move(finish));
  };
  // After the reply, the kernel drops its copies of the attributes and the ACLs.
  interrupts_.send_change<client::Attributes>(
      request, inode.handle.group_index, start,
      [=, this, &inode](const client::Result<client::Attributes>& attributes) {
        if (inode.directory_id) services_.directory_cache.record_change(inode);
        if (attributes) inode.acls.record_report(*attributes, BootClock::get_recent_time());
        reply_status(request, attributes.map([](const client::Attributes&) {}));
      });
}

}  // namespace rangefs::mount
