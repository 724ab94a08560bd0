#include "mount/handlers/file_system.h"

#include <limits>

namespace rangefs::mount {
namespace {

FileSystem& get_file_system(fuse_req_t request) {
  return *static_cast<FileSystem*>(fuse_req_userdata(request));
}

template <auto kMethod, typename... Arguments>
void call_method(fuse_req_t request, Arguments... arguments) {
  (get_file_system(request).*kMethod)(request, arguments...);
}

template <auto kMethod>
void call_close_method(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  if (!SizeRefresher::try_answer_close(request, *info))
    call_method<kMethod>(request, node_id, info);
}

void configure_connection(void* /*file_system*/, fuse_conn_info* connection) {
  // libfuse enables POSIX and flock locks because their handlers exist.
  connection->want &= ~(FUSE_CAP_SPLICE_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_AUTO_INVAL_DATA);
  // The kernel would zero its size without the inode's lock, at a time that no request shows, and
  // then position appends there. Without this, it sends a SETATTR after the OPEN.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  // RELEASE is a background request. Beyond this limit, later lock requests would overtake it.
  connection->max_background = std::numeric_limits<uint16_t>::max();
}

}  // namespace

fuse_lowlevel_ops FileSystem::get_operations() {
  fuse_lowlevel_ops operations{};
  operations.init = configure_connection;
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    FileSystem& self = get_file_system(request);
    if (!self.size_refresher_.try_answer_lookup(request, parent)) {
      self.look_up_name(request, parent, name);
    }
  };
  operations.forget = call_method<&FileSystem::forget_inode>;
  operations.getattr = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    FileSystem& self = get_file_system(request);
    if (!self.size_refresher_.try_answer_getattr(request, node_id)) {
      self.get_attributes(request, node_id, info);
    }
  };
  operations.setattr = call_method<&FileSystem::set_attributes>;
  operations.removexattr = call_method<&FileSystem::handle_inode_lock_barrier>;
  operations.statfs = call_method<&FileSystem::get_usage>;
  operations.readlink = call_method<&FileSystem::read_link>;
  operations.mknod = call_method<&FileSystem::make_node>;
  operations.mkdir = call_method<&FileSystem::make_directory>;
  operations.symlink = call_method<&FileSystem::make_symlink>;
  operations.link = call_method<&FileSystem::make_link>;
  operations.unlink = call_method<&FileSystem::remove_file>;
  operations.rmdir = call_method<&FileSystem::remove_directory>;
  operations.rename = call_method<&FileSystem::rename_entry>;
  operations.opendir = call_method<&FileSystem::open_directory>;
  operations.readdir = call_method<&FileSystem::read_directory>;
  operations.releasedir = call_method<&FileSystem::release_directory>;
  operations.open = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    FileSystem& self = get_file_system(request);
    if (!self.size_refresher_.try_answer_open(request)) self.open_file(request, node_id, info);
  };
  operations.create = call_method<&FileSystem::create_file>;
  operations.read = call_method<&FileSystem::read_file>;
  operations.write = call_method<&FileSystem::write_file>;
  operations.fsync = call_method<&FileSystem::sync_file>;
  operations.flush = call_close_method<&FileSystem::flush_file>;
  operations.release = call_close_method<&FileSystem::release_file>;
  operations.fallocate = call_method<&FileSystem::allocate_range>;
  operations.lseek = call_method<&FileSystem::seek_file>;
  operations.getlk = call_method<&FileSystem::test_lock>;
  operations.setlk = call_method<&FileSystem::set_lock>;
  operations.flock = call_method<&FileSystem::set_flock>;
  return operations;
}

}  // namespace rangefs::mount
