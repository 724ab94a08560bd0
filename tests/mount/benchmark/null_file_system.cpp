// null_file_system MOUNTPOINT: a FUSE file system that does as little as programs allow. It keeps
// files in memory, grants every lock and syncs nothing. As in `rangefs mount`, the kernel caches no
// file data or attributes and passes locks on, so its times are the cost of FUSE itself.

#include <fuse_lowlevel.h>

#include <array>
#include <cerrno>
#include <deque>
#include <map>
#include <string>

namespace {

struct Node {
  mode_t mode = S_IFDIR | ACCESSPERMS;
  std::string data;
  std::map<std::string, fuse_ino_t> entries;
};

/// By node ID.
std::deque<Node> nodes(FUSE_ROOT_ID + 1);

struct stat make_stat(fuse_ino_t node_id) {
  struct stat status {};
  status.st_ino = node_id;
  status.st_mode = nodes[node_id].mode;
  status.st_nlink = 1;
  status.st_size = std::ssize(nodes[node_id].data);
  status.st_blksize = 128 << 10;
  return status;
}

fuse_entry_param make_entry(fuse_ino_t node_id) {
  return {.ino = node_id, .attr = make_stat(node_id)};
}

fuse_entry_param add_node(fuse_ino_t parent, const char* name, mode_t mode) {
  nodes.push_back({mode});
  return make_entry(nodes[parent].entries[name] = nodes.size() - 1);
}

void reply_attributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* /*info*/) {
  const struct stat status = make_stat(node_id);
  fuse_reply_attr(request, &status, 0);
}

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    const auto found = nodes[parent].entries.find(name);
    fuse_entry_param entry{};
    if (found != nodes[parent].entries.end()) entry = make_entry(found->second);
    if (S_ISDIR(entry.attr.st_mode)) entry.entry_timeout = 1;
    fuse_reply_entry(request, &entry);
  };
  operations.getattr = reply_attributes;
  operations.setattr = [](fuse_req_t request, fuse_ino_t node_id, struct stat* values, int mask,
                          fuse_file_info* info) {
    if (mask & FUSE_SET_ATTR_SIZE) nodes[node_id].data.resize(values->st_size);
    reply_attributes(request, node_id, info);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    const fuse_entry_param entry = add_node(parent, name, S_IFDIR | mode);
    fuse_reply_entry(request, &entry);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    nodes[parent].entries.erase(name);
    fuse_reply_err(request, 0);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* info) {
    const fuse_entry_param entry = add_node(parent, name, mode);
    info->direct_io = 1;
    fuse_reply_create(request, &entry, info);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info) {
    info->direct_io = 1;
    fuse_reply_open(request, info);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset, auto) {
    const std::string_view data = nodes[node_id].data;
    const std::string_view part = data.substr(std::min<size_t>(offset, data.size()), size);
    fuse_reply_buf(request, part.data(), part.size());
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node_id, const char* bytes, size_t size,
                        off_t offset, auto) {
    std::string& data = nodes[node_id].data;
    data.resize(std::max(data.size(), offset + size));
    data.replace(offset, size, bytes, size);
    fuse_reply_write(request, size);
  };
  operations.getlk = [](fuse_req_t request, auto, auto, struct flock* lock) {
    lock->l_type = F_UNLCK;
    fuse_reply_lock(request, lock);
  };
  operations.setlk = [](fuse_req_t request, auto, auto, auto, auto) { fuse_reply_err(request, 0); };
  operations.fsync = [](fuse_req_t request, auto, auto, auto) { fuse_reply_err(request, 0); };
  operations.flush = [](fuse_req_t request, auto, auto) { fuse_reply_err(request, 0); };
  return operations;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::fputs("usage: null_file_system MOUNTPOINT\n", stderr);
    return 2;
  }
  const fuse_lowlevel_ops operations = make_operations();
  fuse_args options{.argc = 1, .argv = arguments};
  fuse_session* session = fuse_session_new(&options, &operations, sizeof operations, nullptr);
  if (session == nullptr || fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, arguments[1]) != 0) {
    return 1;
  }
  fuse_session_loop(session);
  fuse_session_unmount(session);
}
