#include "mount/handlers/xattr_handler.h"

#include <sys/xattr.h>

#include "base/acl.h"
#include "base/snapshot_directory.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/process/thread_status.h"
#include "mount/process/user_namespace.h"

namespace rangefs::mount {
namespace {

/// Bounds the rate of invalidations, each of which makes the kernel discard the replies in flight.
constexpr Duration kMinRootAclLifetime = std::chrono::milliseconds{10};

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

void reply_acl(fuse_req_t request, Inode& inode, bool is_access_acl, size_t capacity) {
  const std::string text =
      is_access_acl ? inode.acls.take_access_acl() : inode.acls.get_default_acl();
  if (text.empty()) return static_cast<void>(fuse_reply_err(request, ENODATA));
  const Acl acl = Acl::parse_text(text).value();
  std::vector<AclEntry> entries;
  std::ranges::copy_if(acl.get_entries(), std::back_inserter(entries), is_entry_mapped);
  reply_value(request, Acl::create(std::move(entries)).value().encode_xattr(), capacity);
}

/// A program that edits an ACL has not seen the entries that `reply_acl` omits.
Acl::Result add_unmapped_entries(const Acl& acl, const std::string& previous_text) {
  if (!acl.is_extended() || previous_text.empty()) return acl;
  std::vector<AclEntry> entries(acl.get_entries().begin(), acl.get_entries().end());
  const Acl previous = Acl::parse_text(previous_text).value();
  std::ranges::remove_copy_if(previous.get_entries(), std::back_inserter(entries), is_entry_mapped);
  return Acl::create(std::move(entries));
}

/// Whether `result` shows that `inode` is a directory that has been removed. That stays usable.
bool is_removed_directory(const Inode& inode, const auto& result) {
  return !result && is_stale(result.error()) && inode.node_id != FUSE_ROOT_ID &&
         inode.directory_id && (*inode.directory_id & kSnapshotFileIdFlag) == 0;
}

}  // namespace

void XattrHandler::call_with_current_acls(fuse_req_t request, Inode& inode,
                                          std::function<void()> next) {
  if (inode.node_id != FUSE_ROOT_ID || !services_.uses_acls) return next();
  const Thread thread = credentials_.get_thread(request);
  const auto finish = [this, next = std::move(next)](Duration timeout) {
    next();
    if (is_root_invalidation_scheduled_.exchange(true)) return;
    client_.call_after(std::max(timeout, kMinRootAclLifetime), [this] {
      is_root_invalidation_scheduled_ = false;
      KernelChannel::invalidate_attributes(FUSE_ROOT_ID);
    });
  };
  const auto record = [&inode, finish](const DirectoryCache::CachedAttributes& cached) {
    record_acls(inode, cached.attributes);
    finish(cached.timeout);
  };
  if (const auto leased = services_.directory_cache.find_leased_attributes(inode))
    return record(*leased);
  // A GETATTR has preceded a permission check, and the mount's own paths must not need the server.
  if (thread.process_id == getpid() || !may_read_extended_attributes(thread.thread_id))
    return finish({});
  services_.directory_cache.get_attributes(
      inode, credentials_.get_credentials(request),
      interrupts_.make_query_callback<DirectoryCache::CachedAttributes>(request, record));
}

bool XattrHandler::is_acl_name(std::string_view name) const {
  return services_.uses_acls && (name == kAccessAclXattr || name == kDefaultAclXattr);
}

void XattrHandler::get_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name,
                                 size_t size) {
  Inode& inode = inodes_.get_inode(node_id);
  if (is_acl_name(name)) {
    return call_with_current_acls(request, inode,
                                  [=, &inode, is_access_acl = name == kAccessAclXattr] {
                                    reply_acl(request, inode, is_access_acl, size);
                                  });
  }
  // Before a truncation, the kernel asks for "security.capability".
  if (!std::string_view{name}.starts_with("user."))
    return static_cast<void>(fuse_reply_err(request, EOPNOTSUPP));
  const client::Caller caller = credentials_.read_credentials(request);
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  client_.get_extended_attribute_async(
      inode.handle, name, caller, [=, this, &inode](const client::Result<std::string>& value) {
        if (!interrupts_.finish_request(ticket)) return;
        if (value) return reply_value(request, *value, size);
        fuse_reply_err(request, is_removed_directory(inode, value)
                                    ? ENODATA
                                    : client::get_errno(value.error()));
      });
}

void XattrHandler::list_attributes(fuse_req_t request, fuse_ino_t node_id, size_t size) {
  call_with_current_acls(request, inodes_.get_inode(node_id),
                         [=, this] { reply_names(request, node_id, size); });
}

void XattrHandler::reply_names(fuse_req_t request, fuse_ino_t node_id, size_t size) {
  using Names = std::vector<std::string>;
  const std::shared_ptr<Inode> inode = inodes_.get_inode(node_id).shared_from_this();
  const client::Caller caller = credentials_.get_credentials(request);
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
  client_.list_extended_attributes_async(
      inode->handle, caller, [=](const client::Result<Names>& names) {
        reply(is_removed_directory(*inode, names) ? Names{} : names);
      });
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
  const Acl::Result acl = Acl::decode_xattr(value).and_then([&](const Acl& requested) {
    return add_unmapped_entries(requested, name == kAccessAclXattr ? inode.acls.get_access_acl()
                                                                   : inode.acls.get_default_acl());
  });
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
        if (attributes) record_acls(inode, *attributes);
        reply_status(request, attributes.map([](const client::Attributes&) {}));
      });
}

}  // namespace rangefs::mount
