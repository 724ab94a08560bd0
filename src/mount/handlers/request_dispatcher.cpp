#include "mount/handlers/request_dispatcher.h"

#include <limits>

namespace rangefs::mount {
namespace {

RequestDispatcher& get_dispatcher(fuse_req_t request) {
  return *static_cast<RequestDispatcher*>(fuse_req_userdata(request));
}

template <auto kHandler, auto kMethod, typename... Arguments>
void call_method(fuse_req_t request, Arguments... arguments) {
  ((get_dispatcher(request).*kHandler).*kMethod)(request, arguments...);
}

template <auto kHandler, auto kMethod>
void call_close_method(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  if (!FuseKernelCache::try_answer_close(request, *info))
    call_method<kHandler, kMethod>(request, node_id, info);
}

void configure_connection(void* dispatcher, fuse_conn_info* connection) {
  // Only the server knows whether a default ACL replaces the umask.
  connection->want |= FUSE_CAP_DONT_MASK;
  if (static_cast<RequestDispatcher*>(dispatcher)->services.uses_acls)
    connection->want |= FUSE_CAP_POSIX_ACL;
  // libfuse enables POSIX and flock locks because their handlers exist.
  connection->want &= ~(FUSE_CAP_SPLICE_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_AUTO_INVAL_DATA);
  // The kernel would zero its size without the inode's lock, at a time that no request shows, and
  // then position appends there. Without this, it sends a SETATTR after the OPEN.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  // RELEASE is a background request. Beyond this limit, later lock requests would overtake it.
  connection->max_background = std::numeric_limits<uint16_t>::max();
}

}  // namespace

fuse_lowlevel_ops RequestDispatcher::get_operations() {
  using Self = RequestDispatcher;
  fuse_lowlevel_ops operations{};
  operations.init = configure_connection;
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    RequestDispatcher& self = get_dispatcher(request);
    if (!self.services.kernel_cache.try_answer_lookup(request, parent)) {
      self.lookup_handler.look_up_name(request, parent, name);
    }
  };
  operations.forget = call_method<&Self::lookup_handler, &LookupHandler::forget_inode>;
  operations.getattr = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    RequestDispatcher& self = get_dispatcher(request);
    if (!self.services.kernel_cache.try_answer_getattr(request, node_id)) {
      self.attribute_handler.get_attributes(request, node_id, info);
    }
  };
  operations.setattr = call_method<&Self::attribute_handler, &AttributeHandler::set_attributes>;
  operations.getxattr = call_method<&Self::xattr_handler, &XattrHandler::get_attribute>;
  operations.listxattr = call_method<&Self::xattr_handler, &XattrHandler::list_attributes>;
  operations.setxattr = call_method<&Self::xattr_handler, &XattrHandler::set_attribute>;
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node_id, const char* name) {
    RequestDispatcher& self = get_dispatcher(request);
    name == FuseKernelCache::kBarrierName
        ? self.attribute_handler.handle_inode_lock_barrier(request, node_id, name)
        : self.xattr_handler.remove_attribute(request, node_id, name);
  };
  operations.statfs = call_method<&Self::name_handler, &NameHandler::get_usage>;
  operations.readlink = call_method<&Self::lookup_handler, &LookupHandler::read_link>;
  operations.mknod = call_method<&Self::name_handler, &NameHandler::make_node>;
  operations.mkdir = call_method<&Self::name_handler, &NameHandler::make_directory>;
  operations.symlink = call_method<&Self::name_handler, &NameHandler::make_symlink>;
  operations.link = call_method<&Self::name_handler, &NameHandler::make_link>;
  operations.unlink = call_method<&Self::name_handler, &NameHandler::remove_file>;
  operations.rmdir = call_method<&Self::name_handler, &NameHandler::remove_directory>;
  operations.rename = call_method<&Self::name_handler, &NameHandler::rename_entry>;
  operations.opendir = call_method<&Self::listing_handler, &ListingHandler::open_directory>;
  operations.readdir = call_method<&Self::listing_handler, &ListingHandler::read_directory>;
  operations.releasedir = call_method<&Self::listing_handler, &ListingHandler::release_directory>;
  operations.open = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    RequestDispatcher& self = get_dispatcher(request);
    if (!self.services.kernel_cache.try_answer_open(request))
      self.open_handler.open_file(request, node_id, info);
  };
  operations.create = call_method<&Self::open_handler, &OpenHandler::create_file>;
  operations.read = call_method<&Self::data_handler, &DataHandler::read_file>;
  operations.write = call_method<&Self::write_handler, &WriteHandler::write_file>;
  operations.fsync = call_method<&Self::data_handler, &DataHandler::sync_file>;
  operations.flush = call_close_method<&Self::lock_handler, &LockHandler::flush_file>;
  operations.release = call_close_method<&Self::open_handler, &OpenHandler::release_file>;
  operations.fallocate = call_method<&Self::data_handler, &DataHandler::allocate_range>;
  operations.copy_file_range = call_method<&Self::data_handler, &DataHandler::copy_range>;
  operations.lseek = call_method<&Self::data_handler, &DataHandler::seek_file>;
  operations.getlk = call_method<&Self::lock_handler, &LockHandler::test_lock>;
  operations.setlk = call_method<&Self::lock_handler, &LockHandler::set_lock>;
  operations.flock = call_method<&Self::lock_handler, &LockHandler::set_flock>;
  return operations;
}

void RequestDispatcher::handle_event(const client::Event& event) {
  services.coherence.handle_event(event);
  services.interrupts.handle_event(event);
  services.directory_cache.handle_event(event);
  if (event.type != client::EventType::kLocksLost) return;
  services.fence.handle_lost_file(event);
  page_read_handler.handle_lost_file(event);
}

}  // namespace rangefs::mount
