// A preloaded library that withholds one reply of a mount to its kernel. That has the effect of a
// caller that is preempted between the reply and the kernel's use of it.
//
// While the directory $WITHHOLD_DIRECTORY has a file named "armed", the next reply with the
// attributes of a file with the mode kMode and $WITHHOLD_LINK_COUNT links renames it to "withheld".
// That reply is written once "withheld" has been removed. With $WITHHOLD_WRITE_SIZE, the reply is
// instead that to a write of this size.

#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <string>
#include <thread>

namespace {

constexpr uint32_t kMode = S_IFREG | 0765;

bool is_selected(const std::string& reply) {
  const size_t body_size = reply.size() - sizeof(fuse_out_header);
  if (const char* write_size = std::getenv("WITHHOLD_WRITE_SIZE")) {
    fuse_write_out result{};
    if (body_size != sizeof result) return false;
    std::memcpy(&result, reply.data() + sizeof(fuse_out_header), sizeof result);
    return std::to_string(result.size) == write_size;
  }
  if (body_size != sizeof(fuse_attr_out) && body_size != sizeof(fuse_entry_out)) return false;
  fuse_attr attributes{};
  std::memcpy(&attributes, reply.data() + reply.size() - sizeof attributes, sizeof attributes);
  return attributes.mode == kMode &&
         std::to_string(attributes.nlink) == std::getenv("WITHHOLD_LINK_COUNT");
}

bool try_withhold_reply(int descriptor, const std::string& reply) {
  if (!is_selected(reply)) return false;
  const std::string directory = std::getenv("WITHHOLD_DIRECTORY");
  const std::string path = directory + "/withheld";
  if (std::rename((directory + "/armed").c_str(), path.c_str()) != 0) return false;
  std::thread([=] {
    while (access(path.c_str(), F_OK) == 0) usleep(1000);
    syscall(SYS_write, descriptor, reply.data(), reply.size());
  }).detach();
  return true;
}

}  // namespace

extern "C" ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  std::string reply;
  for (int index = 0; index < part_count; ++index) {
    reply.append(static_cast<const char*>(parts[index].iov_base), parts[index].iov_len);
  }
  if (try_withhold_reply(descriptor, reply)) return static_cast<ssize_t>(reply.size());
  return syscall(SYS_writev, descriptor, parts, part_count);
}

extern "C" ssize_t write(int descriptor, const void* data, size_t size) {
  if (try_withhold_reply(descriptor, {static_cast<const char*>(data), size}))
    return static_cast<ssize_t>(size);
  return syscall(SYS_write, descriptor, data, size);
}
