// The FileSystem handlers with which the kernel resolves a path.

#include "mount/file_system.h"
#include "mount/thread_status.h"

namespace rangefs::mount {
namespace {

void reply_absent_entry(fuse_req_t request, TimePoint expiry) {
  const fuse_entry_param entry{.entry_timeout = DirectoryCache::get_kernel_timeout(expiry)};
  fuse_reply_entry(request, &entry);
}

}  // namespace

fuse_entry_param FileSystem::make_entry(fuse_ino_t parent, std::string_view name,
                                        const client::Node& node, TimePoint expiry) {
  Inode& inode = inodes_.add_reference(node);
  WalIndexRegistry::record_name(inode, parent, name);
  if (inode.directory) inodes_.set_location(inode, parent, name);
  const double timeout = DirectoryCache::get_kernel_timeout(expiry);
  return {
      .ino = inode.node_id, .attr = make_stat(inode, node.attributes), .entry_timeout = timeout};
}

void FileSystem::reply_attributes(fuse_req_t request, Inode& inode,
                                  const client::Attributes& attributes, TimePoint expiry) {
  const struct stat status = make_stat(inode, attributes);
  fuse_reply_attr(request, &status, DirectoryCache::get_kernel_timeout(expiry));
}

void FileSystem::look_up_name(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Inode& directory = inodes_.get_inode(parent);
  const DirectoryCache::Ticket lease = directory_cache_.get_ticket(directory);
  if (const auto node = directory_cache_.find_entry(directory, name)) {
    if (node->handle.bytes.empty()) return reply_absent_entry(request, lease.expiry);
    const fuse_entry_param entry = make_entry(parent, name, *node, lease.expiry);
    return static_cast<void>(fuse_reply_entry(request, &entry));
  }
  Lookup lookup{.directory = directory.shared_from_this(),
                .name = name,
                .caller = credentials_.get_credentials(request)};
  lookup.ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  send_lookup(std::make_shared<Lookup>(std::move(lookup)));
}

void FileSystem::send_lookup(const std::shared_ptr<Lookup>& lookup) {
  const DirectoryCache::Ticket lease = directory_cache_.get_ticket(*lookup->directory);
  const auto handle_node = [=, this](const client::Result<client::Node>& node) {
    if (!node && credentials_.should_retry(node.error(), *lookup->caller)) {
      return send_lookup(lookup);
    }
    if (!node || node->attributes.type != client::FileType::kSymlink ||
        !inodes_.get_link_target(node->handle).empty()) {
      return finish_lookup(*lookup, lease, node);
    }
    // By the time of a READLINK, the link may have been replaced.
    client_.read_link_async(node->handle, lookup->caller,
                            [=, this](client::Result<std::string> target) {
                              if (!target && client::get_errno(target.error()) == ESTALE)
                                return send_lookup(lookup);
                              finish_lookup(*lookup, lease, node, std::move(target).value_or(""));
                            });
  };
  client_.lookup_async(lookup->directory->handle, lookup->name, lookup->caller, handle_node);
}

void FileSystem::finish_lookup(const Lookup& lookup, DirectoryCache::Ticket lease,
                               const client::Result<client::Node>& node, std::string link_target) {
  if (!interrupts_.finish_request(lookup.ticket)) return;
  fuse_req_t request = lookup.ticket.request;
  if (!node) {
    if (client::get_errno(node.error()) != ENOENT) return reply_entry_error(request, node.error());
    return reply_absent_entry(request, lease.expiry);
  }
  // Another client has moved the directory. During a rename the kernel cannot move its own entry
  // for it, and would fail with ESTALE.
  if (node->attributes.type == client::FileType::kDirectory &&
      inodes_.has_other_parent(node->handle, lookup.directory->node_id) &&
      is_renaming(fuse_req_ctx(request)->pid)) {
    inodes_.detach_directory(node->handle);
  }
  fuse_entry_param entry = make_entry(lookup.directory->node_id, lookup.name, *node);
  Inode& inode = inodes_.get_inode(entry.ino);
  if (!link_target.empty()) inodes_.set_link_target(inode, std::move(link_target));
  if (inode.directory) {
    directory_cache_.add_subdirectory(*lookup.directory, lookup.name, inode, lease);
    entry.entry_timeout = DirectoryCache::get_kernel_timeout(lease.expiry);
  } else {
    entry.attr_timeout = inodes_.grant_attribute_timeout(inode, fuse_req_ctx(request)->pid);
  }
  fuse_reply_entry(request, &entry);
}

void FileSystem::forget_inode(fuse_req_t request, fuse_ino_t node_id, uint64_t reference_count) {
  inodes_.remove_references(node_id, reference_count);
  fuse_reply_none(request);
}

void FileSystem::get_attributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* /*info*/) {
  const std::shared_ptr<Inode> inode = inodes_.get_inode(node_id).shared_from_this();
  if (inode->directory) return get_directory_attributes(request, inode);
  const client::Caller caller = credentials_.get_credentials(request);
  const auto reply = make_query_callback<client::Attributes>(
      request,
      [=](const client::Attributes& attributes) { reply_attributes(request, *inode, attributes); });
  client_.get_attributes_async(
      inode->handle, caller, [=](client::Result<client::Attributes> result) {
        reply(inode->last_attributes.substitute_if_removed(std::move(result)));
      });
}

void FileSystem::get_directory_attributes(fuse_req_t request, const std::shared_ptr<Inode>& inode) {
  using CachedAttributes = DirectoryCache::CachedAttributes;
  const client::Caller caller = credentials_.get_credentials(request);
  const auto wait = restarted_calls_.take_wait(fuse_req_ctx(request)->pid, inode->node_id);
  const auto reply =
      make_query_callback<CachedAttributes>(request, [=, this](const CachedAttributes& cached) {
        const bool may_cache = !restarted_calls_.is_awaiting_getattr(inode->node_id);
        reply_attributes(request, *inode, cached.attributes,
                         may_cache ? cached.expiry : TimePoint{});
      });
  const auto query = [=, this] {
    directory_cache_.get_attributes(
        *inode, caller, [=](const client::Result<CachedAttributes>& cached) {
          if (cached) return reply(cached);
          reply(inode->last_attributes.substitute_if_removed(tl::make_unexpected(cached.error()))
                    .map([](const client::Attributes& last) { return CachedAttributes{last}; }));
        });
  };
  wait ? wait(query) : query();
}

void FileSystem::read_link(fuse_req_t request, fuse_ino_t node_id) {
  const auto reply = [request](const std::string& target) {
    fuse_reply_readlink(request, target.c_str());
  };
  const client::Handle handle = get_handle(node_id);
  if (const std::string target = inodes_.get_link_target(handle); !target.empty())
    return reply(target);
  const client::Caller caller = credentials_.get_credentials(request);
  client_.read_link_async(handle, caller, make_query_callback<std::string>(request, reply));
}

}  // namespace rangefs::mount
