#include "mount/fuse/kernel_channel.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/check.h"

namespace rangefs::mount {
namespace {

/// FUSE_DIRECT_IO_ALLOW_MMAP, in `flags2`.
constexpr uint32_t kAllowSharedMappings = 1U << (36 - 32);
/// The protocol version of Linux 6.16. Earlier kernels write back from temporary pages, for which
/// an invalidation does not wait, so an unlock could overtake stores. See
/// journal/design/mount/mount-mmap.md.
constexpr uint32_t kMinSharedMappingMinorVersion = 44;

/// The protocol version of Linux 6.14. Earlier kernels use the attributes of a LOOKUP even if they
/// have evicted an inode since they sent it.
constexpr uint32_t kMinEvictionCounterMinorVersion = 42;

KernelChannel* instance = nullptr;
/// Added to the reply that this thread is writing, which ends with a fuse_open_out.
thread_local uint32_t additional_open_flags = 0;

}  // namespace

KernelChannel::KernelChannel(fuse_session* session, RequestFilter& filter,
                             bool allows_shared_mappings)
    : session_(session),
      allows_shared_mappings_(allows_shared_mappings),
      filter_(filter),
      reader_(fuse_session_fd(session)),
      writer_(fuse_session_fd(session), [this] { return assist_loop(); }) {
  RANGEFS_CHECK(instance == nullptr);
  instance = this;
  const fuse_custom_io functions{.writev = write_reply, .read = read_request};
  RANGEFS_CHECK(fuse_session_custom_io(session, &functions, fuse_session_fd(session)) == 0);
}

KernelChannel::~KernelChannel() { instance = nullptr; }

bool KernelChannel::assist_loop() {
  bool has_read = false;
  for (size_t count = 0; count < RequestReader::kMaxQueuedCount && reader_.read_ahead(); ++count)
    has_read = true;
  return offload_queue_.run_next_task() || has_read;
}

void KernelChannel::offload_task(OffloadQueue::Task task) {
  if (!instance->writer_.has_active_helper()) return task()();
  instance->offload_queue_.submit_task(std::move(task));
}

ssize_t KernelChannel::refuse_request(uint64_t unique_id, int error_number) {
  fuse_out_header reply{.len = sizeof reply, .error = -error_number, .unique = unique_id};
  iovec part{&reply, sizeof reply};
  return writer_.write_reply(unique_id, {&part, 1});
}

void KernelChannel::add_capabilities(fuse_init_out& init) const {
  init.flags |= FUSE_PARALLEL_DIROPS | FUSE_INIT_EXT;
  if (!allows_shared_mappings_) return;
  if (kernel_minor_version_ >= kMinSharedMappingMinorVersion) {
    init.flags2 |= kAllowSharedMappings;
  } else {
    spdlog::warn("option shared_mappings needs Linux 6.16; MAP_SHARED fails with ENODEV");
  }
}

ssize_t KernelChannel::read_request(int /*descriptor*/, void* buffer, size_t size,
                                    void* /*user_data*/) {
  const auto* header = static_cast<const fuse_in_header*>(buffer);
  ssize_t read_size = 0;
  do {
    read_size = instance->reader_.read_request(buffer, size);
    if (read_size <= 0) return read_size;
  } while (header->opcode == FUSE_NOTIFY_REPLY);  // Caused by `can_invalidate_lookup`.
  instance->writer_.get_colocated_writer().record_request(
      header->unique, static_cast<pid_t>(header->pid), BootClock::now());
  if (header->opcode == FUSE_INIT) {
    instance->kernel_minor_version_ = reinterpret_cast<const fuse_init_in*>(header + 1)->minor;
  }
  if (!instance->filter_.admit_request(*header)) {
    instance->refuse_request(header->unique, EIO);
    errno = EAGAIN;
    return -1;
  }
  return read_size;
}

ssize_t KernelChannel::write_reply(int descriptor, iovec* parts, int part_count,
                                   void* /*user_data*/) {
  // A notification has taken effect when its write returns, so it is never queued.
  const uint64_t unique_id = static_cast<const fuse_out_header*>(parts[0].iov_base)->unique;
  if (unique_id == 0) return writev(descriptor, parts, part_count);
  const void* result = part_count > 1 ? parts[1].iov_base : nullptr;
  if (const int error_number = instance->filter_.finish_request(unique_id, result)) {
    return instance->refuse_request(unique_id, error_number);
  }
  const iovec& last_part = parts[part_count - 1];
  // The kernel sends no other request before it has the INIT reply.
  if (!instance->has_sent_init_reply_) {
    instance->has_sent_init_reply_ = true;
    if (part_count > 1)
      instance->add_capabilities(*static_cast<fuse_init_out*>(last_part.iov_base));
  } else if (additional_open_flags != 0) {
    char* end = static_cast<char*>(last_part.iov_base) + last_part.iov_len;
    (reinterpret_cast<fuse_open_out*>(end) - 1)->open_flags |= additional_open_flags;
  }
  return instance->writer_.write_reply(unique_id, {parts, static_cast<size_t>(part_count)});
}

void KernelChannel::reply_open(fuse_req_t request, uint64_t file_handle,
                               const fuse_entry_param* entry, bool is_cached, bool keeps_pages) {
  const fuse_file_info info{
      .direct_io = is_cached ? 0U : 1U, .keep_cache = keeps_pages ? 1U : 0U, .fh = file_handle};
  additional_open_flags = FOPEN_PARALLEL_DIRECT_WRITES;
  entry != nullptr ? fuse_reply_create(request, entry, &info) : fuse_reply_open(request, &info);
  additional_open_flags = 0;
}

void KernelChannel::invalidate_attributes(fuse_ino_t node_id) {
  fuse_lowlevel_notify_inval_inode(instance->session_, node_id, /*off=*/-1, /*len=*/0);
}

bool KernelChannel::can_invalidate_lookup(fuse_ino_t node_id) {
  if (instance->kernel_minor_version_ < kMinEvictionCounterMinorVersion) return false;
  // Retrieves no bytes. Any other notification would make the kernel discard the reply.
  const struct {
    fuse_out_header header;
    fuse_notify_retrieve_out arguments;
  } probe{{.len = sizeof probe, .error = FUSE_NOTIFY_RETRIEVE}, {.nodeid = node_id}};
  // Newer kernels refuse a directory with EINVAL, once they have found it.
  return write(fuse_session_fd(instance->session_), &probe, sizeof probe) > 0 || errno == EINVAL;
}

bool KernelChannel::store_byte(fuse_ino_t node_id, off_t offset, std::byte byte) {
  fuse_bufvec data{.count = 1, .buf = {{.size = 1, .mem = &byte}}};
  const int result =
      fuse_lowlevel_notify_store(instance->session_, node_id, offset, &data, FUSE_BUF_NO_SPLICE);
  return result == 0 || result == -ENOENT;
}

bool KernelChannel::invalidate_range(fuse_ino_t node_id, off_t offset, off_t size) {
  const int result = fuse_lowlevel_notify_inval_inode(instance->session_, node_id, offset, size);
  return result == 0 || result == -ENOENT;
}

}  // namespace rangefs::mount
